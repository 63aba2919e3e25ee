"""Vectors of the form (questions, slot values, random scalars) -> the ballot and its deal."""

from hashlib import sha256
from random import Random

from msgspec.structs import astuple, replace

from ruvera.crypto.ballot import PreparedBallot, decode_remainder_commitment
from ruvera.crypto.commitments import CommitmentKey
from ruvera.crypto.group import encode_points, encode_scalars, generate_scalars
from ruvera.crypto.vector_sharing import PreparedPolynomial
from ruvera.election.ballot_layout import BallotLayout
from ruvera.election.manifest import encode_manifest
from ruvera.page.site import pin_manifest
from ruvera.protocol.join import get_ballot_key
from tests.support.ledgers import LedgerBuilder
from tests.support.questions import BOUNDED, REFERENCE, YES_NO

THRESHOLDS = {11: 8, 20: 12, 23: 14}
REFERENCE_MOTIONS = [[index % 3] for index in range(13)]
# For each ballot: its questions, valid answers with a member count, invalid slots, invalid answers.
BALLOTS = {
    "yes/no": (YES_NO, [([[0]], 20), ([[1]], 11)], [], [[[2]], [[]], [[0, 1]], [[0], [0]]]),
    "reference": (
        REFERENCE,
        [([*REFERENCE_MOTIONS, [0, 7, 25]], 20)],
        [],
        [[*REFERENCE_MOTIONS, list(range(8))], REFERENCE_MOTIONS],
    ),
    "bounded": (
        BOUNDED,
        [
            ([[0, 5], [0, 2], []], 23),
            ([[1, 2, 3, 4], [1, 2], [1]], 11),
            ([[6], [0, 1], [0, 1]], 20),
        ],
        [
            [1, 0, 0, 0, 0, 0, 0, 1, 1, 0, 0, 0],
            [1, 1, 1, 1, 1, 0, 0, 1, 1, 0, 0, 0],
            [1, 0, 0, 0, 0, 0, 1, 1, 1, 0, 0, 0],
            [1, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0],
        ],
        [[[0], [0, 1], []], [[0, 6], [0, 1], []], [[0, 0], [0, 1], []], [[0, 1], [0, 1, 2], []]],
    ),
}


def seal_and_split(
    key: CommitmentKey, layout: BallotLayout, context: bytes, slot_values, member_count: int
) -> dict:
    """Prepare a ballot and a polynomial for 20 members, and deal to `member_count` members."""
    rng, constraints = Random(0), layout.constraints
    prepared = PreparedBallot(key, constraints, context, rng)
    polynomial = PreparedPolynomial(key, THRESHOLDS[20], rng)
    ballot, remainder = prepared.seal_slots(slot_values)
    commitments, shares = polynomial.split_remainder(
        remainder,
        decode_remainder_commitment(constraints, ballot),
        member_count,
        THRESHOLDS[member_count],
    )
    return {
        "witness": constraints.build_witness(slot_values),
        "ballot": list(astuple(ballot)),
        "remainder": encode_scalars(remainder),
        "commitments": encode_points(commitments),
        "sharesSha256": sha256(b"".join(map(encode_scalars, shares))).digest(),
    }


def generate_ballot_vectors(ledger: LedgerBuilder) -> list[dict]:
    """Every case draws `scalars` from the start. One without `answers` is an invalid ballot."""
    vectors = []
    for name, (questions, valid_cases, invalid_slots, invalid_answers) in BALLOTS.items():
        manifest, context = replace(ledger.manifest, questions=questions), ledger.rng.randbytes(32)
        key, layout = get_ballot_key(manifest, ledger.state.election_key), manifest.layout
        cases = [(answers, layout.encode_answers(answers), count) for answers, count in valid_cases]
        cases += [(None, slot_values, 11) for slot_values in invalid_slots]
        max_threshold = max(THRESHOLDS[20], *(THRESHOLDS[count] for *_, count in cases))
        scalars = generate_scalars(Random(0), (max_threshold + 3) * key.opening_size + 4)
        vectors.append(
            {
                "name": name,
                "manifestFile": encode_manifest(manifest).decode(),
                "manifest": pin_manifest(manifest, [item.name for item in manifest.servers]),
                "context": context,
                "scalars": encode_scalars(scalars),
                "cases": [
                    {"answers": answers, "slotValues": slot_values, "memberCount": count}
                    | seal_and_split(key, layout, context, slot_values, count)
                    for answers, slot_values, count in cases
                ],
                "invalidAnswers": invalid_answers,
            }
        )
    return vectors
