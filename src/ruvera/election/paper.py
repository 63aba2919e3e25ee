"""The paper ballots of the postal voters: how they enter the count, and what is published.

No sum of under MIN_SET_SIZE ballots is ever revealed. So fewer paper ballots are encrypted, and
added to the online total. That total has no ballot or at least MIN_SET_SIZE, and in the first case
those paper ballots stay uncounted.
"""

from collections.abc import Sequence
from enum import StrEnum
from itertools import cycle
from random import Random

import msgspec
from msgspec.structs import replace

from ruvera.crypto.ballot import PreparedBallot, sum_ballots, verify_ballot
from ruvera.crypto.commitments import get_commitment_key
from ruvera.crypto.elgamal import encode_ciphertexts
from ruvera.crypto.group import ORDER, Point, decode_scalars, encode_scalars, sum_points
from ruvera.crypto.hashing import hash_fields
from ruvera.election.decision_entries import PaperCounted
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.outcome import verify_counts
from ruvera.election.question import Question
from ruvera.election.result import Tally
from ruvera.errors import VerificationError


class PaperStatus(StrEnum):
    """Whether and how the paper ballots are in the result."""

    AWAITED = "awaited"
    PUBLIC = "public"
    ENCRYPTED = "encrypted"
    TOO_FEW = "too_few"
    WAIVED = "waived"


class PaperReport(msgspec.Struct, frozen=True):
    """`ballot_count` paper ballots of `voter_count` postal voters. Only PUBLIC has `counts`."""

    status: PaperStatus
    voter_count: int
    ballot_count: int = 0
    counts: tuple[tuple[int, ...], ...] = ()

    @property
    def counted_ballot_count(self) -> int:
        """The number of paper ballots in the result."""
        return 0 if self.status is PaperStatus.TOO_FEW else self.ballot_count


def select_paper_status(paper_ballot_count: int, online_ballot_count: int) -> PaperStatus:
    """Return the only form in which `paper_ballot_count` ballots may be entered."""
    if not 0 < paper_ballot_count < MIN_SET_SIZE:
        return PaperStatus.PUBLIC
    return PaperStatus.ENCRYPTED if online_ballot_count else PaperStatus.TOO_FEW


def verify_paper_tally(manifest: Manifest, tally: Tally) -> None:
    """Raise VerificationError unless valid ballots can give `tally`."""
    if len(tally.counts) != len(manifest.questions):
        raise VerificationError(
            f"got counts for {len(tally.counts)} questions, expected {len(manifest.questions)}"
        )
    for question, counts in zip(manifest.questions, tally.counts, strict=True):
        verify_counts(question, counts, tally.ballot_count)


def fill_paper_entry(
    manifest: Manifest,
    election_key: Point,
    entry: PaperCounted,
    counts: tuple[tuple[int, ...], ...],
    online_ballot_count: int,
    rng: Random,
) -> PaperCounted:
    """Return `entry` with the valid `counts`, in the form of `select_paper_status`."""
    status = select_paper_status(entry.ballot_count, online_ballot_count)
    if status is not PaperStatus.ENCRYPTED:
        return replace(entry, counts=counts if status is PaperStatus.PUBLIC else ())
    layout = manifest.layout
    key = get_commitment_key(election_key, layout.witness_size)
    answers_by_question = [
        distribute_counts(*item, entry.ballot_count)
        for item in zip(manifest.questions, counts, strict=True)
    ]
    ballots, remainders = [], []
    for index, answers in enumerate(zip(*answers_by_question, strict=True)):
        prepared = PreparedBallot(key, layout.constraints, _compute_context(manifest, index), rng)
        ballot, remainder = prepared.seal_slots(layout.encode_answers(answers))
        ballots.append(ballot)
        remainders.append(remainder)
    opening = encode_scalars([sum(column) % ORDER for column in zip(*remainders, strict=True)])
    return replace(entry, ballots=tuple(ballots), opening=opening)


def distribute_counts(
    question: Question, counts: Sequence[int], ballot_count: int
) -> list[list[int]]:
    """Return `ballot_count` valid answers whose sum is `counts`, which `verify_counts` accepts."""
    selections = [option for option, count in enumerate(counts) for _ in range(count)]
    exclusive_answers = [[item] for item in selections if item in question.exclusive_options]
    answers: list[list[int]] = [[] for _ in range(ballot_count - len(exclusive_answers))]
    # In a round robin, the sizes differ by at most 1, and no answer gets an option twice.
    other_selections = (item for item in selections if item not in question.exclusive_options)
    for option, answer in zip(other_selections, cycle(answers)):
        answer.append(option)
    return exclusive_answers + answers


def verify_paper_entry(
    manifest: Manifest, election_key: Point, entry: PaperCounted, online_ballot_count: int
) -> None:
    """Require the form of `select_paper_status`, and possible counts or valid proofs."""
    status = select_paper_status(entry.ballot_count, online_ballot_count)
    is_public, is_encrypted = status is PaperStatus.PUBLIC, status is PaperStatus.ENCRYPTED
    form = (bool(entry.counts), len(entry.ballots), bool(entry.opening))
    if form != (is_public, entry.ballot_count if is_encrypted else 0, is_encrypted):
        raise VerificationError(f"the fields do not fit {entry.ballot_count} {status} ballots")
    if is_public:
        verify_paper_tally(manifest, Tally(entry.ballot_count, entry.counts))
    elif is_encrypted:
        key = get_commitment_key(election_key, manifest.layout.witness_size)
        remainders = [
            verify_ballot(key, manifest.layout.constraints, _compute_context(manifest, index), item)
            for index, item in enumerate(entry.ballots)
        ]
        opening = decode_scalars(entry.opening, key.opening_size)
        if key.commit_vector(opening) != sum_points(remainders):
            raise VerificationError("opening does not open the sum of the paper ballots")


def sum_paper_ballots(manifest: Manifest, election_key: Point, entry: PaperCounted) -> bytes:
    """Return the encoded ciphertexts of the sum of the verified `entry.ballots`."""
    key = get_commitment_key(election_key, manifest.layout.witness_size)
    opening = decode_scalars(entry.opening, key.opening_size)
    return encode_ciphertexts(sum_ballots(key, manifest.layout.constraints, entry.ballots, opening))


def add_public_counts(tally: Tally, report: PaperReport | None) -> Tally:
    """Return the decrypted `tally` plus the paper ballots that are not part of it."""
    if report is None or report.status is not PaperStatus.PUBLIC:
        return tally
    counts = (
        tuple(map(sum, zip(*pair, strict=True)))
        for pair in zip(tally.counts, report.counts, strict=True)
    )
    return Tally(tally.ballot_count + report.ballot_count, tuple(counts))


def _compute_context(manifest: Manifest, ballot_index: int) -> bytes:
    return hash_fields("paper-ballot-context", manifest.digest, ballot_index)
