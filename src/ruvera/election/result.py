"""The published result: the counts and the outcome of each question."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from ruvera.election.manifest import Manifest
from ruvera.election.outcome import (
    DecidingFigure,
    ElectionOutcome,
    QuestionResult,
    decide_question,
    verify_counts,
)
from ruvera.errors import VerificationError

RESULT_VERSION = 4


class Tally(NamedTuple):
    """All that the rules need from the ballots. The tallies of disjoint ballots add up."""

    ballot_count: int
    # For each question, the count of each option.
    counts: tuple[tuple[int, ...], ...]


class ElectionResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`manifest_digest` is hexadecimal, and `member_count` includes the amendments.

    The optional fields repeat those of the only question, and are None if there are several.
    """

    version: int
    manifest_digest: str
    ballot_count: int
    member_count: int
    questions: tuple[QuestionResult, ...]
    question: str | None = None
    options: tuple[str, ...] | None = None
    counts: tuple[int, ...] | None = None
    quorum_ballot_count: int | None = None
    deciding_figure: DecidingFigure | None = None
    outcome: ElectionOutcome | None = None

    @property
    def tally(self) -> Tally:
        """The figures from which `build_result` derives the rest."""
        return Tally(self.ballot_count, tuple(result.counts for result in self.questions))


def build_tally(manifest: Manifest, slot_totals: Sequence[int], ballot_count: int) -> Tally:
    """Return the tally of `slot_totals`. Raises VerificationError if no valid ballots give them."""
    counts = manifest.layout.count_options(slot_totals, ballot_count)
    for question, question_counts in zip(manifest.questions, counts, strict=True):
        verify_counts(question, question_counts, ballot_count)
    return Tally(ballot_count, counts)


def build_result(manifest: Manifest, tally: Tally, member_count: int) -> ElectionResult:
    """Return the result of `tally`. Raises VerificationError if no valid ballots can give it."""
    if len(tally.counts) != len(manifest.questions):
        raise VerificationError(
            f"tally has counts for {len(tally.counts)} questions, "
            f"expected {len(manifest.questions)}"
        )
    results = tuple(
        decide_question(
            question,
            counts,
            tally.ballot_count,
            member_count,
            has_version_4_rules=manifest.has_version_4_rules,
        )
        for question, counts in zip(manifest.questions, tally.counts, strict=True)
    )
    flat_fields = msgspec.structs.asdict(*results) if len(results) == 1 else {}
    return ElectionResult(
        RESULT_VERSION,
        manifest.digest.hex(),
        tally.ballot_count,
        member_count,
        results,
        **flat_fields,
    )
