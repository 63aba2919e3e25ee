"""Connected honest voters who cast in time and have no receipt, by cause."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, pairwise
from statistics import median

from ruvera.simulator.report import ResourceSample, UncountedCast

LOST_MAJORITY = "lost_majority"
PERMITTED_CAUSES = frozenset({"too_few_voters", "exposed", LOST_MAJORITY})
# A shorter time without a leader is an election, not an outage.
_MIN_OUTAGE_S = 10


def count_causes(
    casts: Iterable[UncountedCast], samples: Sequence[Sequence[ResourceSample]]
) -> dict[str, int]:
    """Return the number of `casts` for each cause. `samples` has one list for each server."""
    outages = _find_outages(samples)
    causes = Counter[str]()
    for cast in casts:
        is_in_outage = any(start_s <= cast.finish_s <= end_s for start_s, end_s in outages)
        causes[LOST_MAJORITY if is_in_outage else cast.reason] += 1
    return dict(causes)


def select_unpermitted_causes(causes: Mapping[str, int]) -> dict[str, int]:
    """Return the items of `causes` that fail a run."""
    return {cause: count for cause, count in causes.items() if cause not in PERMITTED_CAUSES}


def _find_outages(samples: Sequence[Sequence[ResourceSample]]) -> list[tuple[float, float]]:
    """Return the intervals without a leader, which steps down when it loses its majority."""
    intervals_s = [last.time_s - first.time_s for item in samples for first, last in pairwise(item)]
    if not intervals_s:
        return []
    min_gap_s = _MIN_OUTAGE_S + 2 * median(intervals_s)
    leader_times_s = sorted(item.time_s for item in chain.from_iterable(samples) if item.is_leader)
    gaps = pairwise([0.0, *leader_times_s])
    return [(start_s, end_s) for start_s, end_s in gaps if end_s - start_s > min_gap_s]
