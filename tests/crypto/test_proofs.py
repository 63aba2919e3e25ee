"""Valid proofs verify; proofs of false, altered or other statements do not."""

from random import Random

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from ruvera.crypto.elgamal import Ciphertext, commit, seal
from ruvera.crypto.group import (
    BASE,
    ORDER,
    SCALAR_SIZE,
    VALUE_GENERATOR,
    decode_scalars,
    encode_scalars,
    generate_scalar,
    multiply_base,
)
from ruvera.crypto.proofs import prove_ballot, prove_sealed, verify_ballot, verify_sealed
from ruvera.errors import VerificationError
from tests.support.strategies import reproducible, rngs, scalars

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
    challenge, value, blinding = decode_scalars(proof, 3)
    shifted = Ciphertext(ciphertext.ephemeral, ciphertext.commitment + VALUE_GENERATOR)
    with pytest.raises(VerificationError):
        verify_sealed(
            KEY, CONTEXT, [shifted], encode_scalars([challenge, value + challenge, blinding])
        )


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
    for offset in range(SCALAR_SIZE - 1, len(proof), SCALAR_SIZE):
        altered_proofs.append(proof[:offset] + bytes([proof[offset] ^ 1]) + proof[offset + 1 :])
    for altered_proof in altered_proofs:
        with pytest.raises(VerificationError):
            verify(KEY, CONTEXT, statement, altered_proof)


@each_proof_type
def test_proof_of_zero_slots_is_rejected(encrypt, prove, verify):
    with pytest.raises(VerificationError, match="no slot"):
        verify(KEY, CONTEXT, *create_proof(encrypt, prove, [], Random(0)))
