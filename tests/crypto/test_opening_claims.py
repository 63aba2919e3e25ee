"""Provers that cheat only in the equations that a batch combines."""

from random import Random

import pytest
from msgspec.structs import replace

from ruvera.crypto import opening_claims, sealed_pad, validity_proof
from ruvera.crypto.ballot import InvalidBallotError, PreparedBallot, verify_ballots
from ruvera.crypto.challenges import derive_weights
from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.group import ORDER, encode_points, generate_scalar, multiply_base
from ruvera.crypto.opening_claims import OpeningClaim, find_false_claim
from ruvera.election.ballot_layout import BallotLayout
from tests.support.questions import BOUNDED, REFERENCE, YES_NO, generate_answers


class Batch:
    """Four honest ballots, each with its own context."""

    def __init__(self, questions):
        self.layout, self.rng = BallotLayout(questions), Random(0)
        self.key = get_commitment_key(multiply_base(3**150), self.layout.witness_size)
        self.parameters = self.key, self.layout.constraints
        self.contexts = [bytes([index]) * 32 for index in range(4)]
        self.slots = self.layout.encode_answers(generate_answers(questions, self.rng))
        sealed = [
            PreparedBallot(*self.parameters, context, self.rng).seal_slots(self.slots)
            for context in self.contexts
        ]
        self.ballots, self.remainders = map(list, zip(*sealed, strict=True))

    def verify_ballots(self):
        return verify_ballots(*self.parameters, list(zip(self.contexts, self.ballots, strict=True)))

    def shift_blinding_response(self, index, field_name, offset):
        """Change z_r or z_s. With several bits, no challenge depends on either."""
        proof = getattr(self.ballots[index], field_name)
        response = (int.from_bytes(proof[-64:-32]) + offset) % ORDER
        proof = proof[:-64] + response.to_bytes(32) + proof[-32:]
        self.ballots[index] = replace(self.ballots[index], **{field_name: proof})

    def add_hidden_votes(self, index, vote_count):
        """Prove a valid witness for a P with `vote_count` more votes."""
        witness = self.layout.constraints.build_witness(self.slots)
        opening = [*witness, generate_scalar(self.rng)]
        point = self.key.commit_vector([opening[0] + vote_count, *opening[1:]]).encode_compressed()
        nonces = validity_proof.generate_validity_nonces(self.key, self.rng)
        statement = *self.parameters, self.contexts[index], point
        proof = validity_proof.prove_validity(*statement, opening, nonces)
        self.ballots[index] = replace(self.ballots[index], commitment=point, validity_proof=proof)


def derive_claim_weights(key, claims):
    return derive_weights("opening-weight", opening_claims._hash_claims(key, claims), len(claims))


@pytest.mark.parametrize("questions", [YES_NO, BOUNDED, REFERENCE])
def test_batch_returns_the_remainder_commitment_of_each_ballot(questions):
    batch = Batch(questions)
    assert batch.verify_ballots() == list(map(batch.key.commit_vector, batch.remainders))


@pytest.mark.parametrize("questions", [YES_NO, BOUNDED])
@pytest.mark.parametrize("index", range(4))
@pytest.mark.parametrize("field_name", ["validity_proof", "pad_proof"])
def test_batch_names_the_ballot_and_the_proof_with_a_false_response(questions, index, field_name):
    batch = Batch(questions)
    batch.shift_blinding_response(index, field_name, 1)
    with pytest.raises(InvalidBallotError, match=field_name.replace("_", " ")) as error:
        batch.verify_ballots()
    assert error.value.index == index


@pytest.mark.parametrize("index", range(4))
def test_commitment_with_hidden_votes_fails_only_its_claim(monkeypatch, index):
    batch = Batch(BOUNDED)
    batch.add_hidden_votes(index, 1000)
    with pytest.raises(InvalidBallotError, match="validity proof") as error:
        batch.verify_ballots()
    assert error.value.index == index
    monkeypatch.setattr(opening_claims, "_is_combination_true", lambda *_: True)
    batch.verify_ballots()


@pytest.mark.parametrize("other", [(0, "pad_proof"), (1, "validity_proof"), (3, "pad_proof")])
def test_errors_that_cancel_in_an_unweighted_sum_are_rejected(monkeypatch, other):
    batch = Batch(BOUNDED)
    batch.shift_blinding_response(0, "validity_proof", 1)
    batch.shift_blinding_response(*other, -1)
    with pytest.raises(InvalidBallotError):
        batch.verify_ballots()
    monkeypatch.setattr(opening_claims, "derive_weights", lambda _domain, _seed, count: [1] * count)
    batch.verify_ballots()


@pytest.mark.parametrize("forged_field", ["opening", "commitment"])
def test_errors_that_cancel_under_earlier_weights_are_rejected(monkeypatch, forged_field):
    key = get_commitment_key(multiply_base(3**150), 2)
    claims = [OpeningClaim("", item, key.commit_vector(item)) for item in ([1, 2, 3], [4, 5, 6])]

    def is_forgery_accepted():
        errors, forged_claims = (derive_claim_weights(key, claims)[1], -1), []
        for claim, error in zip(claims, errors, strict=True):
            opening = [claim.opening[0] + error, *claim.opening[1:]]
            fields = {"opening": opening, "commitment": key.commit_vector(opening)}
            forged_claims.append(claim._replace(**{forged_field: fields[forged_field]}))
        return find_false_claim(key, forged_claims) is None

    def hash_only_other_field(_key, items):
        if forged_field == "opening":
            return encode_points(item.commitment for item in items)
        return repr([item.opening for item in items]).encode()

    assert find_false_claim(key, claims) is None
    assert not is_forgery_accepted()
    monkeypatch.setattr(opening_claims, "_hash_claims", hash_only_other_field)
    assert is_forgery_accepted()


@pytest.mark.parametrize(
    ("module", "field_name", "offset"),
    [(validity_proof, "validity_proof", 49), (sealed_pad, "pad_proof", 16)],
)
def test_announcement_that_is_chosen_after_the_challenge_is_rejected(
    monkeypatch, module, field_name, offset
):
    """The changed announcement makes the claim of a changed response true."""
    batch = Batch(BOUNDED)
    batch.shift_blinding_response(2, field_name, 1)
    proof = getattr(batch.ballots[2], field_name)
    point = module.Point.decode(proof[offset : offset + 65])
    forged_point = point + batch.key.election_key
    proof = proof[:offset] + forged_point.encode() + proof[offset + 65 :]
    batch.ballots[2] = replace(batch.ballots[2], **{field_name: proof})
    with pytest.raises(InvalidBallotError):
        batch.verify_ballots()
    derive_challenge = module.derive_challenge
    monkeypatch.setattr(
        module,
        "derive_challenge",
        lambda domain, statement, points: derive_challenge(
            domain, statement, [point if item == forged_point else item for item in points]
        ),
    )
    batch.verify_ballots()
