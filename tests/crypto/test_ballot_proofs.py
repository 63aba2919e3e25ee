"""Provers that cheat in a ballot's validity proof or pad proof, and the bindings that stop them."""

import copy
from itertools import product
from operator import mul
from random import Random

import pytest
from msgspec.structs import asdict, astuple, replace

from ruvera.crypto import sealed_pad, validity_proof
from ruvera.crypto.ballot import PreparedBallot, SealedBallot, compute_ballot_sizes, verify_ballot
from ruvera.crypto.challenges import derive_challenge, expand_challenge
from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.group import (
    BASE,
    ENDOMORPHISM_SCALAR,
    ORDER,
    POINT_SIZE,
    VALUE_GENERATOR,
    Point,
    decode_points,
    decode_scalars,
    encode_scalars,
    generate_scalar,
    generate_scalars,
    multiply_base,
)
from ruvera.crypto.opening_claims import find_false_claim
from ruvera.election.ballot_layout import BallotLayout
from ruvera.errors import InvariantError, VerificationError
from tests.support.questions import (
    BOUNDED,
    LARGEST,
    REFERENCE,
    YES_NO,
    build_question,
    generate_answers,
)

SECRET_KEY = 3**150
CONTEXT, OTHER_CONTEXT = bytes(32), b"\x01" * 32
each_ballot = pytest.mark.parametrize(
    "questions", [YES_NO, BOUNDED, REFERENCE], ids=["yes_no", "bounded", "reference"]
)


def is_accepted(verify, *arguments) -> bool:
    try:
        verify(*arguments)
    except VerificationError:
        return False
    return True


class Prover:
    """Runs the honest provers on any input. It knows the election's secret key."""

    def __init__(self, questions):
        self.questions, self.layout, self.rng = questions, BallotLayout(questions), Random(0)
        self.constraints = self.layout.constraints
        self.key = get_commitment_key(multiply_base(SECRET_KEY), self.layout.witness_size)
        self.parameters = self.key, self.constraints, CONTEXT

    def prepare_ballot(self, context=CONTEXT):
        return PreparedBallot(self.key, self.constraints, context, self.rng)

    def generate_slots(self):
        return self.layout.encode_answers(generate_answers(self.questions, self.rng))

    def seal_ballot(self, context=CONTEXT):
        return self.prepare_ballot(context).seal_slots(self.generate_slots())[0]

    def accepts_ballot(self, ballot):
        return is_accepted(verify_ballot, *self.parameters, ballot)

    def accepts_witness(self, witness):
        opening = [*witness, generate_scalar(self.rng)]
        commitment = self.key.commit_vector(opening).encode_compressed()
        nonces = validity_proof.generate_validity_nonces(self.key, self.rng)
        proof = validity_proof.prove_validity(*self.parameters, commitment, opening, nonces)
        return self.accepts_validity_proof(commitment, proof)

    def accepts_validity_proof(self, commitment, proof):
        return is_accepted(
            self.verify_proof, validity_proof.reduce_validity_proof, commitment, proof
        )

    def create_pad(self):
        """Return a sealed pad, its opening and the secret of each slot."""
        rng = copy.deepcopy(self.rng)
        pad = sealed_pad.generate_pad(*self.parameters, self.rng)
        scalars = generate_scalars(rng, self.key.opening_size + self.layout.slot_count)
        secrets = scalars[self.key.opening_size :] if self.key.opening_size > 2 else pad.opening[1:]
        return pad.sealed_pad, pad.opening, secrets

    def accepts_pad(self, data, opening, secrets):
        proof = sealed_pad.prove_pad(*self.parameters, data, opening, secrets, self.rng)
        return is_accepted(self.verify_proof, sealed_pad.reduce_pad_proof, data, proof)

    def verify_proof(self, reduce_proof, statement, proof):
        _, claims = reduce_proof(*self.parameters, statement, proof)
        if find_false_claim(self.key, claims) is not None:
            raise VerificationError("a claim is false")

    def derive_weights(self, data):
        return sealed_pad._derive_weights(*self.parameters, data)[1]

    def replace_pad_commitment(self, data, opening):
        return data[:-33] + self.key.commit_vector(opening).encode_compressed()


def add_to_pad_point(data: bytes, index: int, addend: Point) -> bytes:
    """Return the sealed pad `data` with `addend` added to item `index` of A_1, D_1, A_2, ..."""
    start, end = index * POINT_SIZE, (index + 1) * POINT_SIZE
    return data[:start] + (Point.decode(data[start:end]) + addend).encode() + data[end:]


def add_to_pad_values(data: bytes, errors) -> bytes:
    for slot, error in enumerate(errors):
        data = add_to_pad_point(data, 2 * slot + 1, VALUE_GENERATOR * error)
    return data


def hash_only_part_of_pad(monkeypatch, part: slice):
    derive_weights = sealed_pad._derive_weights
    monkeypatch.setattr(
        sealed_pad, "_derive_weights", lambda *items: derive_weights(*items[:-1], items[-1][part])
    )


@pytest.mark.parametrize("questions", [YES_NO, BOUNDED, REFERENCE, LARGEST])
def test_honest_ballot_verifies_and_its_remainder_opens_the_result(questions):
    prover = Prover(questions)
    ballot, remainder = prover.prepare_ballot().seal_slots(prover.generate_slots())
    assert verify_ballot(*prover.parameters, ballot) == prover.key.commit_vector(remainder)
    assert tuple(map(len, astuple(ballot))) == compute_ballot_sizes(prover.constraints)


def test_exactly_the_valid_witnesses_are_accepted():
    """One of three, and then two to four of four candidates or the exclusive option alone."""
    prover = Prover((build_question(3), build_question(5, 2, 4, (4,))))
    witnesses = product((0, 1), repeat=prover.layout.witness_size)
    accepted = {witness[:7] for witness in witnesses if prover.accepts_witness(witness)}
    assert accepted == {
        slots
        for slots in product((0, 1), repeat=7)
        if sum(slots[:2]) <= 1 and (sum(slots[2:6]) == 0 if slots[6] else sum(slots[2:6]) >= 2)
    }


@pytest.mark.parametrize("max_choices", range(1, 17))
def test_slack_covers_exactly_the_allowed_selection_counts(max_choices):
    for min_choices in range(max_choices + 1):
        constraints = BallotLayout([build_question(17, min_choices, max_choices)]).constraints
        for selected_count in range(18) if constraints.slot_count == 17 else ():
            witness = constraints.build_witness([1] * selected_count + [0] * (17 - selected_count))
            is_valid = constraints.evaluate_constraints(witness, 1, 3**100) == 0
            assert is_valid == (min_choices <= selected_count <= max_choices)


@each_ballot
@pytest.mark.parametrize("values", [[2], [-1], [2, -1], [(ORDER + 1) // 2] * 2])
def test_values_other_than_bits_are_rejected(questions, values):
    prover = Prover(questions)
    witness = prover.constraints.build_witness(prover.generate_slots())
    assert prover.accepts_witness(witness)
    assert not prover.accepts_witness([*values, *witness[len(values) :]][: len(witness)])


@pytest.mark.parametrize("slack", [[0, 0, 0], [-1, 0, 0], [1, -1, 0], [1, 0, -1], [1, 1, 1]])
def test_eight_of_seven_candidates_are_rejected(slack):
    assert not Prover(REFERENCE).accepts_witness([0] * 26 + [1] * 8 + [0] * 18 + slack)


@pytest.mark.parametrize(
    ("slots", "slack"),
    [([1, 0, 0, 0, 0, 0, 0], 2), ([0] * 7, 3), ([1, 0, 0, 0, 0, 0, 1], -1)],
    ids=["undervote", "empty", "exclusive_with_another"],
)
def test_slack_beyond_a_bit_excuses_no_invalid_answer(slots, slack):
    prover, other_slots = Prover(BOUNDED), [1, 1, 0, 0, 0]
    assert prover.accepts_witness([1, 1, 0, 0, 0, 0, 0, *other_slots, 1])
    assert not any(prover.accepts_witness([*slots, *other_slots, item]) for item in (0, 1, slack))


@each_ballot
@pytest.mark.parametrize("index", [0, 1, -2, -1])
def test_altered_ciphertext_is_rejected(questions, index):
    prover = Prover(questions)
    data, *secrets = prover.create_pad()
    assert prover.accepts_pad(data, *secrets)
    last_generator = prover.key.commit_vector([0] * (prover.layout.witness_size - 1) + [1, 0])
    for addend in (BASE, VALUE_GENERATOR, last_generator, prover.key.election_key):
        altered = add_to_pad_point(data, index % (2 * prover.layout.slot_count), addend)
        assert not prover.accepts_pad(altered, *secrets)


def test_pad_errors_that_cancel_under_earlier_weights_are_rejected(monkeypatch):
    prover = Prover(BOUNDED)
    data, *secrets = prover.create_pad()

    def is_forgery_accepted():
        altered = add_to_pad_values(data, [-prover.derive_weights(data)[1], 1])
        return prover.accepts_pad(altered, *secrets)

    assert not prover.accepts_pad(add_to_pad_values(data, [1, -1]), *secrets)
    assert not is_forgery_accepted()
    hash_only_part_of_pad(monkeypatch, slice(-33, None))
    assert is_forgery_accepted()


def test_pad_commitment_to_other_values_is_rejected(monkeypatch):
    prover = Prover(BOUNDED)
    data, opening, secrets = prover.create_pad()
    other_opening = [opening[0] - 1, *opening[1:]]
    altered = prover.replace_pad_commitment(data, other_opening)
    assert not any(prover.accepts_pad(altered, item, secrets) for item in (opening, other_opening))

    def is_forgery_accepted():
        forged = [opening[0] + prover.derive_weights(data)[1], opening[1] - 1, *opening[2:]]
        return prover.accepts_pad(prover.replace_pad_commitment(data, forged), forged, secrets)

    assert not is_forgery_accepted()
    hash_only_part_of_pad(monkeypatch, slice(-33))
    assert is_forgery_accepted()


def test_short_weights_can_be_forged_by_search(monkeypatch):
    """With 6-bit weights, a search over the blinding of M finds g_2 = g_3, which moves a vote."""
    prover, derive_weights = Prover((build_question(4),)), sealed_pad._derive_weights

    def derive_short_weights(*arguments):
        seed, weights = derive_weights(*arguments)
        return seed, [weight % 64 for weight in weights]

    monkeypatch.setattr(sealed_pad, "_derive_weights", derive_short_weights)
    data, opening, secrets = prover.create_pad()
    data = add_to_pad_values(data, [0, 1, -1])
    while len(set(prover.derive_weights(data)[1:])) > 1:
        opening[-1] += 1
        data = prover.replace_pad_commitment(data, opening)
    assert prover.accepts_pad(data, opening, secrets)
    monkeypatch.undo()
    assert not prover.accepts_pad(data, opening, secrets)


@each_ballot
def test_key_holder_cannot_alter_a_plaintext(questions):
    """The key expresses B by H, but relates neither of them to a slot generator."""
    prover, inverse = Prover(questions), pow(SECRET_KEY, -1, ORDER)
    data, opening, secrets = prover.create_pad()
    data = add_to_pad_point(data, 1, BASE)
    other_opening = [*opening[:-1], opening[-1] + inverse * (questions == YES_NO)]
    other_secrets = [secrets[0] + inverse, *secrets[1:]]
    assert not prover.accepts_pad(data, opening, secrets)
    assert not prover.accepts_pad(data, other_opening, other_secrets)
    reencrypted = add_to_pad_point(data, 0, BASE * inverse)
    assert prover.accepts_pad(reencrypted, other_opening, other_secrets)


@pytest.mark.parametrize("questions", [YES_NO, BOUNDED])
def test_altered_encodings_are_rejected(questions):
    prover = Prover(questions)
    ballot = prover.seal_ballot()
    for name, data in asdict(ballot).items():
        variants = [data[:-1], data + b"\x00", data + bytes(32), b"", bytes(len(data))]
        for offset in range(0, len(data), 1 + len(data) // 70):
            variants.append(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
        assert not any(prover.accepts_ballot(replace(ballot, **{name: item})) for item in variants)


@each_ballot
def test_copied_pad_or_commitment_is_rejected(questions):
    prover = Prover(questions)
    victim, own = astuple(prover.seal_ballot(OTHER_CONTEXT)), astuple(prover.seal_ballot())
    for fields in (victim, (*victim[:2], *own[2:]), (*own[:2], *victim[2:])):
        assert not prover.accepts_ballot(SealedBallot(*fields))
    data, *secrets = prover.create_pad()
    for index, point in enumerate(decode_points(victim[2][: 2 * POINT_SIZE], 2)):
        data = add_to_pad_point(data, index, point)
    assert not prover.accepts_pad(data, *secrets)


@each_ballot
def test_rerandomized_commitment_with_an_adjusted_response_is_rejected(questions):
    prover = Prover(questions)
    commitment, proof, *_ = astuple(prover.seal_ballot())
    point = Point.decode_compressed(commitment) + prover.key.election_key
    response = int.from_bytes(proof[-64:-32]) + expand_challenge(proof)
    proof = proof[:-64] + encode_scalars([response]) + proof[-32:]
    assert not prover.accepts_validity_proof(point.encode_compressed(), proof)


def test_violations_that_cancel_under_a_known_combiner_are_rejected(monkeypatch):
    """For the witness (2, x), the constraints are -2 * y + x * (1 - x), so x = 5 fixes y."""
    prover, digest = Prover((build_question(2, 0, 2),)), encode_scalars([-10])
    assert not prover.accepts_witness([2, 5])
    monkeypatch.setattr(validity_proof, "_derive_combiner", lambda *_: digest)
    assert prover.accepts_witness([2, 5])


def test_combiner_depends_on_the_commitment_the_context_and_the_key():
    key, other_key = Prover(YES_NO).key, get_commitment_key(BASE, 1)
    inputs = product((key, other_key), (CONTEXT, OTHER_CONTEXT), (bytes(33), b"\x02" * 33))
    assert len({validity_proof._derive_combiner(*item) for item in inputs}) == 8


def test_linear_term_that_is_chosen_after_the_challenge_is_rejected(monkeypatch):
    prover = Prover(YES_NO)
    opening, nonces = [5, 7], validity_proof.generate_validity_nonces(prover.key, prover.rng)
    commitment = prover.key.commit_vector(opening).encode_compressed()
    digest = validity_proof._derive_combiner(prover.key, CONTEXT, commitment)
    challenge = derive_challenge("ballot-proof-3", digest, [nonces.commitment, VALUE_GENERATOR])
    scalar = expand_challenge(challenge)
    responses = [mask + scalar * item for mask, item in zip(nonces.opening, opening, strict=True)]
    value = prover.constraints.evaluate_constraints(responses[:1], scalar, int.from_bytes(digest))
    linear_point = VALUE_GENERATOR * ((value - 1) * pow(scalar, -1, ORDER))
    proof = challenge + linear_point.encode_compressed() + encode_scalars([*responses, 0])
    assert not prover.accepts_validity_proof(commitment, proof)
    monkeypatch.setattr(
        validity_proof,
        "derive_challenge",
        lambda domain, statement, points: derive_challenge(domain, statement, points[:2]),
    )
    assert prover.accepts_validity_proof(commitment, proof)


def test_distinct_challenges_have_distinct_scalars():
    """A collision is a vector (a, b) with a + b * ENDOMORPHISM_SCALAR = 0, both below 2**64."""
    shortest, other = (ORDER, 0), (-ENDOMORPHISM_SCALAR, 1)
    while True:  # Gauss's lattice reduction.
        norm = sum(map(mul, other, other))
        factor = (2 * sum(map(mul, shortest, other)) + norm) // (2 * norm)
        shortest, other = other, (shortest[0] - factor * other[0], shortest[1] - factor * other[1])
        if sum(map(mul, other, other)) >= norm:
            break
    assert sum(map(mul, shortest, shortest)) > 2**250


def test_generators_are_distinct():
    key = Prover(LARGEST).key
    points = [BASE, *(generator.point for generator in key._generators)]
    assert len({point.encode()[1:33] for point in points}) == 192 + 2


def test_prepared_ballot_serves_once_because_a_second_proof_reveals_the_choice():
    prover = Prover(BOUNDED)
    prepared, slots = prover.prepare_ballot(), prover.generate_slots()
    restored = copy.copy(prepared)
    restored._nonces = prepared._nonces._replace(linear_blinding=1)
    proofs = [item.seal_slots(slots)[0].validity_proof for item in (prepared, restored)]
    first, second = (
        decode_scalars(proof[49 + POINT_SIZE :][: 32 * len(slots)], len(slots)) for proof in proofs
    )
    inverse = pow(expand_challenge(proofs[0]) - expand_challenge(proofs[1]), -1, ORDER)
    assert [(a - b) * inverse % ORDER for a, b in zip(first, second, strict=True)] == slots
    with pytest.raises(InvariantError, match="already called"):
        prepared.seal_slots(slots)
