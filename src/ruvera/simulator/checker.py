"""Judges the promises P1 to P8 from a history. Pure functions, with no I/O.

The limits are those of the promises. They are deliberately not imported from the code under test.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

from ruvera.simulator.history import DeviceHistory, Probe, ServerResult, StoredSubtotal
from ruvera.simulator.workload import parse_choice

PROMISED_MIN_SET_SIZE = 10
PROMISED_ANSWER_TIME_S = 300
# The key of a selection is its option index, plus this multiple of its question index.
_QUESTION_KEY_STRIDE = 1000

PROMISES = {
    "P1": "every receipted ballot is stored",
    "P2": "no commitment repeats, and no server stores a share",
    "P3": "subtotals are disjoint and hold at least 10 ballots",
    "P4": "every voter is answered within 5 minutes and counted at most once",
    "P5": "no count is visible before close",
    "P6": "every server reports the sum of the stored subtotals",
    "P7": "the tally equals the choices of the counted devices",
    "P8": "no server answers from an old ledger",
}


class Violation(msgspec.Struct, frozen=True):
    """Evidence that `promise`, a key of PROMISES, was broken."""

    promise: str
    description: str


class StoredBallot(NamedTuple):
    """The subtotal that holds a voter's ballot, and the ballot's commitment digest."""

    cluster_id: str
    commitment: str


def check_history(
    histories: Sequence[DeviceHistory],
    subtotals: Sequence[StoredSubtotal],
    results: Sequence[ServerResult],
    close_s: float,
    probes: Sequence[Probe] = (),
    grace_s: float = 0.0,
) -> list[Violation]:
    """Return every violation in a finished election. `histories` must cover all its devices."""
    ballots = index_ballots(subtotals)
    counted = select_counted(histories, ballots)
    ballot_count = sum(len(subtotal.voter_indexes) for subtotal in subtotals)
    unknown_voters = sorted(ballots.keys() - {history.voter_index for history in counted})
    return [
        *check_devices(histories, ballots, close_s),
        *check_subtotals(subtotals),
        *check_probes(probes, close_s + grace_s),
        *check_agreement(results, ballot_count),
        *check_tally(results, count_selections(counted)),
        *(
            Violation("P7", f"no device cast the stored ballot of voter {voter_index}")
            for voter_index in unknown_voters
        ),
    ]


def index_ballots(subtotals: Iterable[StoredSubtotal]) -> dict[int, StoredBallot]:
    """Return the stored ballots by voter index."""
    return {
        voter_index: StoredBallot(subtotal.cluster_id, digest)
        for subtotal in subtotals
        for voter_index, digest in zip(subtotal.voter_indexes, subtotal.commitments, strict=False)
    }


def select_counted(
    histories: Iterable[DeviceHistory], ballots: Mapping[int, StoredBallot]
) -> list[DeviceHistory]:
    """Return the devices that made the commitment stored for their voter."""
    return [
        history
        for history in histories
        if (ballot := ballots.get(history.voter_index)) and ballot.commitment in history.commitments
    ]


def check_devices(
    histories: Iterable[DeviceHistory], ballots: Mapping[int, StoredBallot], close_s: float
) -> Iterator[Violation]:
    """Check that each device's answer came in time and agrees with the stored `ballots`."""
    for history in histories:
        ballot = ballots.get(history.voter_index)
        for promise, problem in (*_check_answer(history, close_s), *_check_ballot(history, ballot)):
            yield Violation(
                promise, f"row {history.row_index} (voter {history.voter_index}): {problem}"
            )


def check_subtotals(subtotals: Iterable[StoredSubtotal]) -> Iterator[Violation]:
    """Check set sizes, disjointness, and that no commitment repeats."""
    seen_voters: set[int] = set()
    seen_commitments: set[str] = set()
    for subtotal in subtotals:
        name = f"subtotal {subtotal.cluster_id}"
        if len(subtotal.voter_indexes) < PROMISED_MIN_SET_SIZE:
            yield Violation("P3", f"{name} has only {len(subtotal.voter_indexes)} ballots")
        if len(subtotal.voter_indexes) != len(subtotal.commitments):
            yield Violation("P6", f"{name} has different numbers of voters and commitments")
        for voter_index, digest in zip(subtotal.voter_indexes, subtotal.commitments, strict=False):
            if voter_index in seen_voters:
                yield Violation("P3", f"{name} overlaps a stored set in voter {voter_index}")
                yield Violation("P4", f"voter {voter_index} is counted twice")
            if digest in seen_commitments:
                yield Violation("P2", f"{name} repeats the commitment {digest}")
            seen_voters.add(voter_index)
            seen_commitments.add(digest)


def check_probes(probes: Iterable[Probe], close_s: float) -> Iterator[Violation]:
    """Check the answers that servers gave during the run. `close_s` includes the grace."""
    roots: dict[int, str | None] = {}
    for probe in probes:
        name = f"server {probe.server} at {probe.time_s:.2f} s"
        if probe.shows_counts and probe.time_s < close_s:
            yield Violation("P5", f"{name} showed a result before close at {close_s:.2f} s")
        if (size := probe.ledger_size) is None:
            continue
        if size < (required_size := probe.required_ledger_size):
            yield Violation("P8", f"{name} answered from {size} entries; expected {required_size}")
        if roots.setdefault(size, probe.ledger_root) != probe.ledger_root:
            yield Violation("P1", f"{name} has a different committed ledger of {size} entries")


def check_agreement(results: Sequence[ServerResult], ballot_count: int) -> Iterator[Violation]:
    """Check that all servers report equal counts, and that flat ones add up to `ballot_count`."""
    first_counts = next((result.counts for result in results if result.counts is not None), None)
    if not results:
        yield Violation("P6", "no server's result was recorded")
    for result in results:
        name = f"server {result.server}"
        if result.counts is None:
            yield Violation("P6", f"{name} published no result")
        elif result.counts != first_counts:
            yield Violation("P6", f"{name} reports {result.counts}, another {first_counts}")
        elif (flat_counts := [item for item in result.counts if isinstance(item, int)]) and sum(
            flat_counts
        ) != ballot_count:
            yield Violation("P6", f"{name} reports {result.counts} for {ballot_count} ballots")


def count_selections(histories: Iterable[DeviceHistory]) -> Counter[int]:
    """Return how many of `histories` selected each option of each question."""
    return Counter(
        _QUESTION_KEY_STRIDE * question_index + option
        for history in histories
        for question_index, answer in enumerate(parse_choice(history.choice))
        for option in answer
    )


def check_tally(results: Iterable[ServerResult], selections: Counter[int]) -> Iterator[Violation]:
    """Check each published result against `selections`, which `count_selections` returns."""
    for result in results:
        published = {
            _QUESTION_KEY_STRIDE * question_index + option: count
            for question_index, counts in enumerate(result.list_question_counts())
            for option, count in enumerate(counts)
        }
        if result.counts is not None and Counter(published) != selections:
            chosen = {
                divmod(key, _QUESTION_KEY_STRIDE): selections[key] for key in sorted(selections)
            }
            yield Violation(
                "P7",
                f"server {result.server} reports {result.counts}; "
                f"by question and option, the counted devices chose {chosen}",
            )


def _check_answer(history: DeviceHistory, close_s: float) -> Iterator[tuple[str, str]]:
    if history.outcome == "vanished":
        if not history.vanished or history.return_s is not None:
            yield "P4", "a connected device got no answer"
        return
    if history.behavior != "honest":
        return
    wait_s = history.finish_s - (history.return_s or history.cast_s)
    if wait_s > PROMISED_ANSWER_TIME_S:
        yield "P4", f"the answer took {wait_s:.1f} s"
    if history.outcome == "rejected":
        yield "P4", f"an honest ballot was rejected with reason {history.reason!r}"
    if history.outcome == "closed" and history.finish_s < close_s:
        yield "P4", f"refused as closed at {history.finish_s:.2f} s; close is at {close_s:.2f} s"


def _check_ballot(history: DeviceHistory, ballot: StoredBallot | None) -> Iterator[tuple[str, str]]:
    is_counted = ballot is not None and ballot.commitment in history.commitments
    if is_counted and history.behavior == "invalid_ballot":
        yield "P7", "an invalid ballot is counted"
    if is_counted and history.behavior == "honest" and history.outcome in ("rejected", "closed"):
        yield "P1", f"the ballot is counted, but its outcome is {history.outcome}"
    if history.outcome not in ("receipt", "already_voted"):
        return
    if ballot is None:
        yield "P1", f"the outcome is {history.outcome}, but no subtotal holds the voter"
    elif history.cluster_id != ballot.cluster_id:
        yield "P1", f"the receipt names cluster {history.cluster_id}, not {ballot.cluster_id}"
    elif history.outcome == "receipt" and not is_counted:
        yield "P1", "the device has a receipt, but the stored commitment is not its own"
