"""The figures of a `ProbedSimulation`."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate
from statistics import median

import numpy as np

from benchmarks.host_sampler import GAUGES
from benchmarks.overload_simulation import ProbedSimulation, Sample
from ruvera.simulator.history import DeviceHistory
from ruvera.simulator.simulation import SimulationResult
from ruvera.simulator.workload import TraceRow

MAX_ANSWER_TIME_S = 10


def list_maxima(samples: Sequence[Sample], name: str) -> list[float]:
    """Return, for each sample, the highest value of the metric `name` up to it."""
    return list(accumulate((sample.values.get(name, 0) for sample in samples), max))


def compute_goodput(simulation: ProbedSimulation, start_s: float, end_s: float) -> float:
    """Return the ballots that the ledger stored each second, as any server or trustee saw it."""
    samples = sorted(
        [*simulation.server_samples, *simulation.trustee_samples], key=lambda item: item.time_s
    )
    times_s = [sample.time_s for sample in samples]
    first, last = np.interp([start_s, end_s], times_s, list_maxima(samples, "stored_ballots"))
    return float(last - first) / (end_s - start_s)


def compute_loop_ms(simulation: ProbedSimulation, start_s: float, end_s: float) -> float:
    """Return the CPU time of a fixed loop on the servers' core, whose speed may vary."""
    samples = simulation.loop_samples
    return median([ms for time_s, ms in samples if start_s <= time_s < end_s] or [math.nan])


def format_window(
    simulation: ProbedSimulation, rows: Sequence[TraceRow], start_s: float, end_s: float
) -> str:
    """Return the rates of one window, and GAUGES at its end."""
    latest = {item.index: item.values for item in simulation.server_samples if item.time_s <= end_s}
    cast_count = sum(start_s <= row.arrival_s < end_s for row in rows)
    gauges = ", ".join(
        f"{title} {combine([0, *(values.get(name, 0) for values in latest.values())]):.0f}"
        for title, (name, combine) in GAUGES.items()
    )
    return (
        f"{start_s:3.0f} to {end_s:3.0f} s: cast {cast_count / (end_s - start_s):5.1f}/s, "
        f"stored {compute_goodput(simulation, start_s, end_s):5.1f}/s; {gauges}; "
        f"loop {compute_loop_ms(simulation, start_s, end_s):.0f} ms"
    )


def list_trustee_lags(simulation: ProbedSimulation) -> list[tuple[float, float]]:
    """Return each sample's time, and how long a server had had an entry that its trustee lacked."""
    samples = simulation.server_samples
    sizes, lags = list_maxima(samples, "ledger_entries"), []
    for sample in simulation.trustee_samples:
        index = bisect_left(sizes, sample.values["ledger_entries"] + 1)
        first_seen_s = samples[index].time_s if index < len(samples) else math.inf
        lags.append((sample.time_s, max(0, sample.time_s - first_seen_s)))
    return lags


def check_probes(simulation: ProbedSimulation) -> bool:
    """Print each interface's slowest answer. Return whether the operators' were all timely."""
    is_timely = True
    for name, probes in {**simulation.probes, "trustees": list_trustee_lags(simulation)}.items():
        late_count = sum(duration_s > MAX_ANSWER_TIME_S for _, duration_s in probes)
        time_s, duration_s = max(probes, key=lambda probe: probe[1])
        print(
            f"{name}: {late_count} of {len(probes)} failed or took over {MAX_ANSWER_TIME_S} s; "
            f"the slowest took {duration_s:.1f} s, at {time_s:.0f} s"
        )
        # The voter page shows its ballot without waiting for the Welcome.
        is_timely &= not late_count or name == "welcome"
    return is_timely


def compute_counted_share(
    result: SimulationResult, rows: Mapping[int, TraceRow], *, has_left: bool
) -> float:
    """Print and return the counted share of the members who leave, or of those who stay."""
    counted = {index for item in result.subtotals for index in item.voter_indexes}
    histories = [
        history
        for history in result.histories
        if (rows[history.row_index].leave_after_s is not None) == has_left
    ]
    uncounted = [history for history in histories if history.voter_index not in counted]
    reasons = Counter(item.reason + (" with a proof" * bool(item.deposit_s)) for item in uncounted)
    print(
        f"members who {'leave' if has_left else 'stay'}: {len(histories) - len(uncounted)} of "
        f"{len(histories)} counted; the others: {dict(reasons)}"
    )
    return 1 - len(uncounted) / max(len(histories), 1)


def print_uncounted_frames(simulation: ProbedSimulation, result: SimulationResult) -> None:
    """Print which frames the uncounted members who left had exchanged, with an example."""
    counted = {index for item in result.subtotals for index in item.voter_indexes}
    examples = defaultdict(list)
    for record in simulation.records:
        if record.history.vanished and record.history.voter_index not in counted:
            # Earlier releases do not record them.
            times_s = getattr(record, "frame_times_s", {})
            examples[" ".join(times_s)].append({"cast": record.history.cast_s, **times_s})
    for tags, items in sorted(examples.items(), key=lambda item: -len(item[1]))[:6]:
        print(f"{len(items)} uncounted after [{tags}], such as {items[len(items) // 2]}")


def compute_median_latency_s(
    histories: Iterable[DeviceHistory], start_s: float, end_s: float
) -> float:
    """Return the median time to a receipt of the connected devices that cast in one window."""
    latencies_s = [
        item.finish_s - item.cast_s if item.cluster_id else math.inf
        for item in histories
        if start_s <= item.cast_s < end_s and not item.vanished
    ]
    return median(latencies_s or [math.nan])


def check_count(result: SimulationResult) -> bool:
    """Print the checker's verdict and the driver's load. Return whether the count is exact."""
    summary = result.summary
    # P4 also limits the time of an answer. A voter who is counted twice breaks P3 as well.
    is_exact = set(summary["broken_promises"]) <= {"P4"}
    print(
        f"count: {'exact' if is_exact else 'NOT EXACT'}, {summary['stored_ballot_count']} ballots, "
        f"{summary['peer_share']:.0%} by peers; result {summary['close_to_result_s']:.0f} s after "
        f"the manifest's close; violations: {summary['violations'][:2]}\n"
        f"driver: lateness p99 {summary['driver_lateness_p99_s']:.2f} s, "
        f"max {summary['driver_lateness_max_s']:.2f} s; the busiest worker used "
        f"{summary['worker_peak_cpu_share']:.0%} of a core; "
        f"{summary['connections_per_device']:.1f} connections for a device"
    )
    return is_exact
