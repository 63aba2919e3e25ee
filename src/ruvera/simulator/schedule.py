"""Planning of the opening and closing times, which the manifest fixes before any server starts."""

import math
import os
from collections import Counter
from collections.abc import Collection, Iterable, Sequence

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.simulator.workload import TraceRow

SHORT_GRACE_S = 15
_GRACE_ROUND_TRIP_COUNT = 8
_CLOSE_MARGIN_S = 2.5
# Connection set-up, the join and one spare.
_JOIN_ROUND_TRIP_COUNT = 4
# A device's CPU time with about 40% headroom. Spare workers raise the CPU time of every ballot;
# see journal/decisions/device-cpu.md.
_BALLOT_CPU_S = 0.0145
_SLOT_CPU_S = 0.0015
_RECEIPT_CPU_PER_SERVER_S = 0.00008
# With too few workers, a backlog forms and devices compete with the servers for cores.
_SATURATION_SLOWDOWN = 1.75
_PROCESS_START_CPU_S = 0.8
# The TLS connection and the key generation messages between two servers.
_SERVER_PAIR_CPU_S = 0.015
_MIN_STARTUP_S = 4.0
_MAX_SLOWDOWN = 3.0


def estimate_startup_s(server_count: int, client_count: int, core_count: int) -> float:
    """Return the time that starting all processes and generating the key should take."""
    cpu_s = (server_count + client_count) * _PROCESS_START_CPU_S
    cpu_s += server_count**2 * _SERVER_PAIR_CPU_S
    return (_MIN_STARTUP_S + cpu_s / core_count) * _estimate_slowdown() + server_count / 20


def estimate_ballot_cpu_s(slot_count: int, server_count: int) -> float:
    """Return the worker time to plan for one ballot."""
    return _BALLOT_CPU_S + slot_count * _SLOT_CPU_S + server_count * _RECEIPT_CPU_PER_SERVER_S


def choose_worker_count(rows: Iterable[TraceRow], ballot_cpu_s: float, core_count: int) -> int:
    """Return the number of workers that the busiest second needs, at most `core_count`."""
    return min(_count_required_workers(rows, ballot_cpu_s), core_count)


def estimate_lead_s(rows: Iterable[TraceRow], worker_count: int, ballot_cpu_s: float) -> float:
    """Return the time that the workers need for the ballots that are opened before voting."""
    return sum(row.start_s < 0 for row in rows) * ballot_cpu_s / worker_count


def compute_start_times_s(rows: Sequence[TraceRow], lead_s: float) -> list[float]:
    """Return when to start each of `rows`, which are sorted, from `lead_s` before the opening on.

    Rows that should have started earlier are spread over `lead_s`, so that they form no burst.
    """
    early_count = sum(row.start_s < 0 for row in rows)
    return [
        max(row.start_s, lead_s * (index / early_count - 1)) if row.start_s < 0 else row.start_s
        for index, row in enumerate(rows)
    ]


def compute_default_grace_s(rows: Iterable[TraceRow]) -> float:
    """Return a short grace in which the slowest device can repeat the last cluster."""
    slowest_round_trip_s = max(row.rtt_ms for row in rows) / 1000
    return min(
        round(SHORT_GRACE_S + _GRACE_ROUND_TRIP_COUNT * slowest_round_trip_s), DEFAULT_GRACE_S
    )


def compute_default_close_s(
    rows: Collection[TraceRow], worker_count: int, ballot_cpu_s: float
) -> float:
    """Return a time shortly after the last arriving or returning device can have joined.

    A burst takes time to start, so the workers are modelled as one first-in, first-out queue.
    """
    if worker_count < _count_required_workers(rows, ballot_cpu_s):
        ballot_cpu_s *= _SATURATION_SLOWDOWN
    started_s = last_join_s = 0.0
    for row in sorted(rows, key=lambda row: row.arrival_s):
        started_s = max(started_s, row.arrival_s) + ballot_cpu_s / worker_count
        join_duration_s = _JOIN_ROUND_TRIP_COUNT * row.rtt_ms / 1000
        join_s = started_s + join_duration_s
        may_vanish = row.vanish_at is not None or row.leave_after_s is not None
        if may_vanish and row.return_after_s is not None:
            join_s += (row.leave_after_s or 0) + row.return_after_s + 2 * join_duration_s
        last_join_s = max(last_join_s, join_s)
    return round(last_join_s + _CLOSE_MARGIN_S * _estimate_slowdown(), 1)


def _count_required_workers(rows: Iterable[TraceRow], ballot_cpu_s: float) -> int:
    peak_arrival_count = max(Counter(int(row.arrival_s) for row in rows).values(), default=1)
    return math.ceil(peak_arrival_count * ballot_cpu_s)


def _estimate_slowdown() -> float:
    """Return the factor by which other load on this machine slows a process."""
    load_per_core = os.getloadavg()[0] / (os.cpu_count() or 1)
    return min(max(1.0, 2 * load_per_core), _MAX_SLOWDOWN)
