"""Valid proofs verify; proofs of false, altered or other statements do not."""

from functools import reduce
from operator import and_, or_
from random import Random

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from ruvera.crypto.elgamal import Ciphertext, commit, seal
from ruvera.crypto.group import (
    BASE,
    ENDOMORPHISM_SCALAR,
    ORDER,
    SCALAR_SIZE,
    VALUE_GENERATOR,
    decode_scalars,
    encode_scalars,
    generate_scalar,
    multiply_base,
)
from ruvera.crypto.proofs import (
    CHALLENGE_SIZE,
    expand_challenge,
    prove_ballot,
    prove_sealed,
    verify_ballot,
    verify_sealed,
)
from ruvera.errors import VerificationError
from tests.support.strategies import reproducible, rngs, scalars
from tests.support.version_1_proofs import prove_version_1_ballot, prove_version_1_sealed

KEY = multiply_base(3**150)
CONTEXT = bytes(range(32))
each_proof_type = pytest.mark.parametrize(
    ("encrypt", "prove", "verify"),
    [(commit, prove_ballot, verify_ballot), (seal, prove_sealed, verify_sealed)],
)


def create_proof(encrypt, prove, values, rng):
    openings = [(value, generate_scalar(rng)) for value in values]
    statement = [encrypt(KEY, *opening) for opening in openings]
    return statement, prove(KEY, CONTEXT, statement, openings, rng)


@pytest.mark.parametrize("slot_count", range(1, 8))
def test_every_choice_has_a_valid_proof_of_equal_size(slot_count):
    sizes = set()
    for choice in range(slot_count + 1):
        values = [int(choice == slot + 1) for slot in range(slot_count)]
        commitments, proof = create_proof(commit, prove_ballot, values, Random(choice))
        verify_ballot(KEY, CONTEXT, commitments, proof)
        sizes.add(len(proof))
    assert len(sizes) == 1


@reproducible
@given(st.lists(scalars, min_size=1, max_size=7).filter(lambda values: sum(values) > 1), rngs)
@example([2], Random(0))
@example([1, 0, 1], Random(0))
@example([2, ORDER - 1], Random(0))
def test_invalid_ballot_is_rejected(values, rng):
    commitments, proof = create_proof(commit, prove_ballot, values, rng)
    with pytest.raises(VerificationError, match="validity proof"):
        verify_ballot(KEY, CONTEXT, commitments, proof)


@pytest.mark.parametrize("claimed_value", [0, 1])
def test_ballot_proof_from_a_false_opening_is_rejected(claimed_value):
    commitments = [commit(KEY, 1000, 7)]
    proof = prove_ballot(KEY, CONTEXT, commitments, [(claimed_value, 7)], Random(0))
    with pytest.raises(VerificationError):
        verify_ballot(KEY, CONTEXT, commitments, proof)


@reproducible
@given(st.lists(st.tuples(scalars, scalars), min_size=1, max_size=7), rngs)
def test_sealed_proof_covers_both_halves(openings, rng):
    ciphertexts = [seal(KEY, *opening) for opening in openings]
    verify_sealed(KEY, CONTEXT, ciphertexts, prove_sealed(KEY, CONTEXT, ciphertexts, openings, rng))
    ephemeral, commitment = ciphertexts.pop()
    for altered in (
        Ciphertext(ephemeral + BASE, commitment),
        Ciphertext(ephemeral, commitment + KEY),
    ):
        statement = [*ciphertexts, altered]
        proof = prove_sealed(KEY, CONTEXT, statement, openings, rng)
        with pytest.raises(VerificationError, match="sealed share proof"):
            verify_sealed(KEY, CONTEXT, statement, proof)


def test_sealed_proof_cannot_be_shifted_to_a_related_ciphertext():
    """This forgery succeeds if the challenge omits the statement (weak Fiat-Shamir)."""
    [ciphertext], proof = create_proof(seal, prove_sealed, [5], Random(0))
    challenge = proof[:CHALLENGE_SIZE]
    value, blinding = decode_scalars(proof[CHALLENGE_SIZE:], 2)
    responses = encode_scalars([value + expand_challenge(int.from_bytes(challenge)), blinding])
    shifted = Ciphertext(ciphertext.ephemeral, ciphertext.commitment + VALUE_GENERATOR)
    with pytest.raises(VerificationError, match="sealed share proof is invalid"):
        verify_sealed(KEY, CONTEXT, [shifted], challenge + responses)


def test_ballot_proof_cannot_be_shifted_to_a_rerandomized_commitment():
    """This forgery copies a vote if the challenge omits the statement (weak Fiat-Shamir)."""
    [commitment], proof = create_proof(commit, prove_ballot, [1], Random(0))
    challenges, responses = proof[:32], decode_scalars(proof[32:], 2)
    challenge, zero_challenge = divmod(int.from_bytes(challenges), 2**128)
    responses[0] += expand_challenge(zero_challenge)
    responses[1] += expand_challenge(zero_challenge ^ challenge)
    with pytest.raises(VerificationError, match="validity proof is invalid"):
        verify_ballot(KEY, CONTEXT, [commitment + KEY], challenges + encode_scalars(responses))


@pytest.mark.parametrize("value", [0, 1])
def test_every_bit_of_each_branch_challenge_varies_for_either_vote(value):
    proofs = [create_proof(commit, prove_ballot, [value], Random(seed))[1] for seed in range(40)]
    pairs = [divmod(int.from_bytes(proof[:32]), 2**128) for proof in proofs]
    for challenges in ([zero for _, zero in pairs], [zero ^ total for total, zero in pairs]):
        assert reduce(or_, challenges) == 2**128 - 1
        assert reduce(and_, challenges) == 0


def test_distinct_challenges_have_distinct_scalars():
    """A collision a + b * scalar = 0 implies a*a - a*b + b*b = 0, which is below ORDER."""
    assert (ENDOMORPHISM_SCALAR**2 + ENDOMORPHISM_SCALAR + 1) % ORDER == 0
    assert expand_challenge(2**128 - 2) == (2**64 - 1) * ENDOMORPHISM_SCALAR + 2**64 - 2


@pytest.mark.parametrize(
    ("encrypt", "prove", "verify"),
    [
        (commit, prove_version_1_ballot, verify_ballot),
        (seal, prove_version_1_sealed, verify_sealed),
    ],
)
def test_version_1_proof_is_verified_only_on_request(encrypt, prove, verify):
    statement, proof = create_proof(encrypt, prove, [1], Random(0))
    verify(KEY, CONTEXT, statement, proof, accepts_version_1=True)
    with pytest.raises(VerificationError):
        verify(KEY, CONTEXT, statement, proof)
    for offset in range(SCALAR_SIZE - 1, len(proof), SCALAR_SIZE):
        altered_proof = proof[:offset] + bytes([proof[offset] ^ 1]) + proof[offset + 1 :]
        with pytest.raises(VerificationError, match="proof is invalid"):
            verify(KEY, CONTEXT, statement, altered_proof, accepts_version_1=True)


def test_version_1_proof_of_an_invalid_ballot_is_rejected():
    commitments, proof = create_proof(commit, prove_version_1_ballot, [2], Random(0))
    with pytest.raises(VerificationError, match="validity proof is invalid"):
        verify_ballot(KEY, CONTEXT, commitments, proof, accepts_version_1=True)


@each_proof_type
def test_proof_is_bound_to_key_context_and_statement(encrypt, prove, verify):
    statement, proof = create_proof(encrypt, prove, [0, 1, 0], Random(0))
    verify(KEY, CONTEXT, statement, proof)
    for arguments in [
        (KEY + BASE, CONTEXT, statement),
        (KEY, bytes(32), statement),
        (KEY, CONTEXT, statement[::-1]),
        (KEY, CONTEXT, statement[:2]),
    ]:
        with pytest.raises(VerificationError):
            verify(*arguments, proof)


@each_proof_type
def test_altered_proof_is_rejected(encrypt, prove, verify):
    statement, proof = create_proof(encrypt, prove, [0, 1, 0], Random(0))
    altered_proofs = [b"", proof[:-1], proof + bytes(SCALAR_SIZE), bytes(len(proof))]
    for offset in range(7, len(proof), 8):
        altered_proofs.append(proof[:offset] + bytes([proof[offset] ^ 1]) + proof[offset + 1 :])
    for altered_proof in altered_proofs:
        with pytest.raises(VerificationError):
            verify(KEY, CONTEXT, statement, altered_proof)


@each_proof_type
def test_proof_of_zero_slots_is_rejected(encrypt, prove, verify):
    with pytest.raises(VerificationError, match="no slot"):
        verify(KEY, CONTEXT, *create_proof(encrypt, prove, [], Random(0)))
