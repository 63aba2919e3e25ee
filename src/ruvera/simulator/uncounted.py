"""Connected honest voters who cast in time and have no receipt, by cause."""

from collections import Counter
from collections.abc import Iterable, Mapping
from itertools import chain, pairwise
from math import inf
from statistics import median

from ruvera.simulator.report import DRIVER_LATE, ServerReport, UncountedCast

LOST_MAJORITY = "lost_majority"
PERMITTED_CAUSES = frozenset({"too_few_voters", "exposed", LOST_MAJORITY, DRIVER_LATE})
# A shorter time without a leader is an election, not an outage.
_MIN_OUTAGE_S = 10


def count_causes(casts: Iterable[UncountedCast], servers: ServerReport | None) -> dict[str, int]:
    """Return the number of `casts` for each cause."""
    outages = _find_outages(servers) if servers else []
    causes = Counter[str]()
    for cast in casts:
        is_in_outage = any(start_s <= cast.finish_s <= end_s for start_s, end_s in outages)
        causes[LOST_MAJORITY if is_in_outage else cast.reason] += 1
    return dict(causes)


def select_unpermitted_causes(causes: Mapping[str, int]) -> dict[str, int]:
    """Return the items of `causes` that fail a run."""
    return {cause: count for cause, count in causes.items() if cause not in PERMITTED_CAUSES}


def _find_outages(servers: ServerReport) -> list[tuple[float, float]]:
    """Return the intervals without a leader, which steps down when it loses its quorum."""
    samples = servers.samples
    intervals_s = [last.time_s - first.time_s for item in samples for first, last in pairwise(item)]
    min_gap_s = _MIN_OUTAGE_S + 2 * median(intervals_s or [0.0])
    leader_times_s = sorted(item.time_s for item in chain.from_iterable(samples) if item.is_leader)
    # The samples end with the result. Without one, no leader followed the last that they show.
    if all(result.counts is None for result in servers.results):
        leader_times_s.append(inf)
    gaps = pairwise([0.0, *leader_times_s])
    return [(start_s, end_s) for start_s, end_s in gaps if end_s - start_s > min_gap_s]
