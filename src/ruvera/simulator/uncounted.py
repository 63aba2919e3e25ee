"""Connected honest voters who cast in time and have no receipt, by cause.

A device's reason is the servers' claim, so it excuses a loss only if the run's record confirms it.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain, pairwise
from math import inf
from statistics import median

from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from ruvera.simulator.report import (
    DEPOSITED,
    DRIVER_LATE,
    DeviceReport,
    InjectedFault,
    ResourceSample,
    ServerReport,
)

LOST_MAJORITY = "lost_majority"
TOO_FEW_VOTERS = "too_few_voters"
# The ledger has the deposit, but no device has verified its proof.
RECORDED = "recorded"
PERMITTED_CAUSES = frozenset({TOO_FEW_VOTERS, LOST_MAJORITY, DRIVER_LATE})
# A shorter time without a leader is an election, not an outage.
_MIN_OUTAGE_S = 10
_UNREACHABLE = "unreachable"
# The timeout of one of the observer's requests.
_MIN_FAULT_S = 5
# A cold start may wait 60 s after the faults have ended.
_RESTART_TIMEOUT_S = 90


def count_causes(
    devices: DeviceReport,
    servers: ServerReport | None,
    faults: Sequence[InjectedFault] | None,
    quorum: int | None,
) -> dict[str, int]:
    """Count the uncounted casts, and the ledger's other uncounted deposits, by cause.

    `faults` is None in a fleet. Without a `quorum`, any outage counts.
    """
    outages = _find_outages(servers) if servers else []
    if servers and quorum is not None:
        faults = _infer_faults(servers) if faults is None else faults
        outages = _limit_outages(outages, faults, len(servers.samples) - quorum)
    depositors = {cast.voter_index for cast in devices.uncounted_casts if cast.reason == DEPOSITED}
    deposit_count = max(len(depositors), servers.uncounted_deposit_count if servers else 0)
    # A shard knows only its own devices. The merged report decides for the fleet.
    voter_count = (
        servers.ballot_count + deposit_count if servers else sum(devices.outcomes.values())
    )
    has_too_few_voters = voter_count < PROMISED_MIN_SET_SIZE
    causes = Counter[str]()
    if unproven_count := deposit_count - len(depositors):
        causes[TOO_FEW_VOTERS if has_too_few_voters else RECORDED] = unproven_count
    for cast in devices.uncounted_casts:
        cause = cast.reason
        if cause == DEPOSITED and has_too_few_voters:
            cause = TOO_FEW_VOTERS
        elif cause == "no_receipt" and any(start <= cast.finish_s <= end for start, end in outages):
            cause = LOST_MAJORITY
        causes[cause] += 1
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
