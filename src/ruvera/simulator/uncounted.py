"""Connected honest voters who cast in time and have no receipt, by cause.

A device's reason is the servers' claim, so it excuses a loss only if the run's record confirms it.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain, pairwise
from math import ceil, floor, inf
from statistics import median

from ruvera.election.exposure import compute_exposure_weight
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from ruvera.simulator.report import (
    DEPOSITED,
    DRIVER_LATE,
    DeviceReport,
    InjectedFault,
    ResourceSample,
    ServerReport,
    UncountedCast,
)

LOST_MAJORITY = "lost_majority"
PERMITTED_CAUSES = frozenset({"too_few_voters", "exposed", LOST_MAJORITY, DRIVER_LATE})
# A shorter time without a leader is an election, not an outage.
_MIN_OUTAGE_S = 10
_UNREACHABLE = "unreachable"
# The timeout of one of the observer's requests.
_MIN_FAULT_S = 5
# A cold start may wait 60 s after the faults have ended.
_RESTART_TIMEOUT_S = 90
# A voter who casts has a ticket within this time, and a roster has its receipts.
_SEATING_TIMEOUT_S = 5
_PROMISED_AUTOMATIC_SUM_COUNT = 2


def count_causes(
    devices: DeviceReport,
    servers: ServerReport | None,
    faults: Sequence[InjectedFault] | None,
    quorum: int | None,
) -> dict[str, int]:
    """Count the uncounted casts by cause. An unconfirmed one ends in `_unproved`.

    `faults` is None in a fleet. Without a `quorum`, any outage counts.
    """
    outages = _find_outages(servers) if servers else []
    if servers and quorum is not None:
        faults = _infer_faults(servers) if faults is None else faults
        outages = _limit_outages(outages, faults, len(servers.samples) - quorum)
    waiting_counts = _count_waiting_voters(devices.uncounted_casts)
    depositors = {cast.voter_index for cast in devices.uncounted_casts if cast.reason == DEPOSITED}
    causes = Counter[str]()
    for cast in devices.uncounted_casts:
        cause, is_proved = cast.reason, True
        if cause == "too_few_voters":
            is_proved = _lacks_voters(cast, devices, waiting_counts)
        elif cause == DEPOSITED and len(depositors) < PROMISED_MIN_SET_SIZE:
            cause = "too_few_voters"
        elif cause == "exposed":
            is_proved = cast.exposure_count >= _PROMISED_AUTOMATIC_SUM_COUNT
        elif cause == "no_receipt" and any(start <= cast.finish_s <= end for start, end in outages):
            cause = LOST_MAJORITY
        causes[cause if is_proved else f"{cause}_unproved"] += 1
    return dict(causes)


def _infer_faults(servers: ServerReport) -> list[InjectedFault]:
    """Return the intervals in which a server restarted, or did not answer the observer."""
    min_gap_s = _MIN_FAULT_S + _compute_sample_interval_s(servers)
    faults = []
    for index, (samples, result) in enumerate(zip(servers.samples, servers.results, strict=False)):
        for first, last in pairwise([ResourceSample(0.0, 0.0, 0, False), *samples]):
            if last.time_s - first.time_s > min_gap_s or last.cpu_s < first.cpu_s:
                faults.append(InjectedFault(_UNREACHABLE, [index], first.time_s, last.time_s))
        if result.counts is None:
            last_s = samples[-1].time_s if samples else 0.0
            faults.append(InjectedFault(_UNREACHABLE, [index], last_s, inf))
    return faults


def select_unpermitted_causes(causes: Mapping[str, int]) -> dict[str, int]:
    """Return the items of `causes` that fail a run."""
    return {cause: count for cause, count in causes.items() if cause not in PERMITTED_CAUSES}


def _list_waiting_seconds(cast: UncountedCast) -> range:
    return range(
        ceil(cast.joined_s + _SEATING_TIMEOUT_S), floor(cast.finish_s - _SEATING_TIMEOUT_S)
    )


def _count_waiting_voters(casts: Sequence[UncountedCast]) -> Counter[int]:
    """Return for each second how many unexposed voters waited in vain."""
    casts_by_voter = {cast.voter_index: cast for cast in casts if not cast.exposure_count}
    return Counter(chain.from_iterable(map(_list_waiting_seconds, casts_by_voter.values())))


def _lacks_voters(cast: UncountedCast, devices: DeviceReport, waiting_counts: Counter[int]) -> bool:
    """Return whether too few for a cluster waited with `cast`, or cast later and got a receipt."""
    seconds, weight = _list_waiting_seconds(cast), compute_exposure_weight(cast.exposure_count)
    if any(waiting_counts[second] >= max(PROMISED_MIN_SET_SIZE, weight) for second in seconds):
        return False
    later_count = sum(devices.unexposed_receipt_counts.get(second, 0) for second in seconds)
    if weight:
        later_count -= devices.totals.get("companions", 0)  # Other exposed voters needed these.
    # The record does not show whether a later set was large enough for a greater weight.
    return later_count < PROMISED_MIN_SET_SIZE or weight > PROMISED_MIN_SET_SIZE


def _limit_outages(
    outages: list[tuple[float, float]], faults: Sequence[InjectedFault], tolerated_count: int
) -> list[tuple[float, float]]:
    """Return the parts of `outages` in which over `tolerated_count` servers had a recent fault."""
    intervals = [(fault.start_s, fault.end_s + _RESTART_TIMEOUT_S, fault) for fault in faults]
    times_s = sorted(time_s for interval in intervals for time_s in interval[:2])
    limited: list[tuple[float, float]] = []
    for first_s, last_s in pairwise(times_s):
        active = (
            fault.servers for start_s, end_s, fault in intervals if start_s <= first_s < end_s
        )
        if len(set(chain.from_iterable(active))) > tolerated_count:
            limited += ((max(first_s, start_s), min(last_s, end_s)) for start_s, end_s in outages)
    return limited


def _compute_sample_interval_s(servers: ServerReport) -> float:
    pairs = chain.from_iterable(map(pairwise, servers.samples))
    return median([last.time_s - first.time_s for first, last in pairs] or [0.0])


def _find_outages(servers: ServerReport) -> list[tuple[float, float]]:
    """Return the intervals without a leader, which steps down when it loses its quorum."""
    samples = servers.samples
    min_gap_s = _MIN_OUTAGE_S + 2 * _compute_sample_interval_s(servers)
    leader_times_s = sorted(item.time_s for item in chain.from_iterable(samples) if item.is_leader)
    # The samples end with the result. Without one, no leader followed the last that they show.
    if all(result.counts is None for result in servers.results):
        leader_times_s.append(inf)
    gaps = pairwise([0.0, *leader_times_s])
    return [(start_s, end_s) for start_s, end_s in gaps if end_s - start_s > min_gap_s]
