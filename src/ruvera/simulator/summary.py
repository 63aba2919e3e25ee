"""The figures of a run: summary.json and latency_series.csv."""

import csv
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import accumulate, chain, islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from ruvera.simulator.checker import PROMISES, Violation
from ruvera.simulator.history import write_json
from ruvera.simulator.report import DeviceReport, InjectedFault, ResourceSample, ServerReport
from ruvera.simulator.uncounted import count_causes

SUMMARY_VERSION = 1
_MAX_VIOLATIONS_PER_PROMISE = 20

Summary = dict[str, Any]


class _CpuInterval(NamedTuple):
    middle_s: float
    duration_s: float
    cpu_s: float
    is_leader: bool


class CpuShares(NamedTuple):
    """Mean shares of one core."""

    by_server: list[float]
    leader: float


def compute_cpu_shares(servers: ServerReport, start_s: float, end_s: float) -> CpuShares:
    """Return the servers' CPU use from `start_s` to `end_s`."""
    intervals = [
        [item for item in _compute_intervals(samples) if start_s <= item.middle_s <= end_s]
        for samples in servers.samples
    ]
    leader_intervals = [item for item in chain.from_iterable(intervals) if item.is_leader]
    return CpuShares(list(map(_compute_cpu_share, intervals)), _compute_cpu_share(leader_intervals))


def compute_percentile_s(histogram_ms: Mapping[int, int], percent: float) -> float:
    """Return the nearest-rank percentile in seconds, or 0 for an empty histogram."""
    return _compute_percentile(histogram_ms, percent) / 1000


def limit_violations(violations: Sequence[Violation]) -> list[Violation]:
    """Return the first few violations of each promise."""
    limited: list[Violation] = []
    for promise in PROMISES:
        matching = (violation for violation in violations if violation.promise == promise)
        limited.extend(islice(matching, _MAX_VIOLATIONS_PER_PROMISE))
    return limited


def write_summary(
    output_directory: Path,
    devices: DeviceReport,
    servers: ServerReport | None,
    violations: Sequence[Violation],
    faults: Sequence[InjectedFault] | None = (),
    quorum: int | None = None,
) -> Summary:
    """Write summary.json and latency_series.csv. `servers` is None in a run of devices alone."""
    receipt_count = devices.outcomes.get("receipt", 0)
    summary = {
        "version": SUMMARY_VERSION,
        **_summarize_devices(devices, receipt_count),
        "server_cpu_ms_per_ballot": None,
        "server_max_rss_mb": None,
        "peer_share": None,
        **(_summarize_servers(servers, devices, receipt_count) if servers else {}),
        "uncounted_by_cause": count_causes(devices, servers, faults, quorum),
        "faults": () if faults is None else faults,
        "broken_promises": sorted({violation.promise for violation in violations}),
        "violations": limit_violations(violations),
    }
    write_json(output_directory / "summary.json", summary)
    _write_latency_series(output_directory / "latency_series.csv", devices)
    return summary


def _summarize_devices(devices: DeviceReport, receipt_count: int) -> Summary:
    latencies = Counter(chain.from_iterable(devices.latencies_ms.values()))
    totals, usages = devices.totals, devices.worker_usages
    duration_s = devices.last_receipt_s - (devices.first_cast_s or 0)
    worker_cpu_s = sum(usage.cpu_s for usage in usages)
    device_count = sum(devices.outcomes.values())
    modes_by_open_count = {device_count: "open", 0: "cold"}
    return {
        "connection_mode": modes_by_open_count.get(totals.get("open_devices", 0), "mixed"),
        "receipt_count": receipt_count,
        "ballots_per_minute": _divide(60 * receipt_count, duration_s),
        "sustained_ballots_per_minute": _compute_sustained_rate(devices.receipt_counts),
        "latency_p50_s": compute_percentile_s(latencies, 50),
        "latency_p99_s": compute_percentile_s(latencies, 99),
        "latency_p999_s": compute_percentile_s(latencies, 99.9),
        "latency_max_s": compute_percentile_s(latencies, 100),
        "stay_p99_s": compute_percentile_s(devices.stay_histogram, 99),
        "slow_device_latency_p99_s": compute_percentile_s(devices.slow_latency_histogram, 99),
        "device_cpu_ms_per_ballot": _divide(1000 * worker_cpu_s, receipt_count),
        "frames_per_ballot": _divide(totals["frames"], receipt_count),
        "bytes_per_ballot": _divide(totals["bytes"], receipt_count),
        "attempts_per_ballot": _divide(totals["attempts"], receipt_count),
        "attempts_per_device": _divide(totals["attempts"], device_count),
        "connections_per_device": _divide(totals["connections"], device_count),
        "device_count": device_count,
        "honest_connected_count": latencies.total(),
        "honest_connected_without_receipt_count": latencies.total() - totals["connected_receipts"],
        "outcomes": devices.outcomes,
        "reasons": devices.reasons,
        "step_latency_s": {
            step: {f"p{percent}": compute_percentile_s(histogram, percent) for percent in (50, 99)}
            for step, histogram in devices.step_histograms.items()
        },
        "driver_lateness_p99_s": compute_percentile_s(devices.lateness_histogram, 99),
        "driver_lateness_max_s": compute_percentile_s(devices.lateness_histogram, 100),
        "worker_count": len(usages),
        "worker_mean_cpu_share": _divide(worker_cpu_s, len(usages) * duration_s),
        "worker_peak_cpu_share": round(max(usage.peak_cpu_share for usage in usages), 3),
    }


def _summarize_servers(servers: ServerReport, devices: DeviceReport, receipt_count: int) -> Summary:
    intervals = [_compute_intervals(samples) for samples in servers.samples]
    total_cpu_s = sum(interval.cpu_s for interval in chain.from_iterable(intervals))
    # The idle time before the first and after the last cast would understate the shares.
    start_s, end_s = devices.first_cast_s or 0, max(devices.latencies_ms, default=0) + 1
    peer_ballot_count = servers.ballot_count - servers.set_ballot_count
    shares, leader_share = compute_cpu_shares(servers, start_s, end_s)
    return {
        "server_cpu_ms_per_ballot": _divide(1000 * total_cpu_s, receipt_count),
        "server_max_rss_mb": max(
            (sample.peak_rss_mb for sample in chain.from_iterable(servers.samples)), default=0
        ),
        "server_mean_cpu_share": _divide(sum(shares), len(shares)),
        "busiest_server_cpu_share": max(shares),
        "leader_cpu_share": leader_share,
        "stored_ballot_count": servers.ballot_count,
        "peer_share": _divide(peer_ballot_count, servers.ballot_count, digit_count=5),
        "mean_subtotal_size": _divide(servers.ballot_count, servers.subtotal_count),
        "key_generation_s": servers.key_generation_s and round(servers.key_generation_s, 2),
        "close_to_result_s": round(servers.close_to_result_s, 2),
        "grace_to_result_s": round(servers.close_to_result_s - servers.grace_s, 2),
        "probe_count": servers.probe_count,
    }


def _compute_percentile(histogram: Mapping[int, int], percent: float) -> int:
    if not histogram:
        return 0
    values = sorted(histogram)
    ranks = list(accumulate(histogram[value] for value in values))
    return values[bisect_left(ranks, math.ceil(round(ranks[-1] * percent / 100, 6)))]


def _compute_sustained_rate(receipt_counts: Mapping[int, int]) -> float:
    """Return receipts a minute without the idle tail, in which the last lobby waits for close."""
    first_second, last_second = (_compute_percentile(receipt_counts, rank) for rank in (5, 95))
    seconds = range(first_second, last_second + 1)
    return _divide(60 * sum(receipt_counts.get(second, 0) for second in seconds), len(seconds))


def _compute_intervals(samples: Sequence[ResourceSample]) -> list[_CpuInterval]:
    return [
        _CpuInterval(
            middle_s=(first.time_s + second.time_s) / 2,
            duration_s=second.time_s - first.time_s,
            cpu_s=second.cpu_s - (first.cpu_s if second.cpu_s >= first.cpu_s else 0),
            is_leader=first.is_leader and second.is_leader,
        )
        for first, second in pairwise(samples)
    ]


def _compute_cpu_share(intervals: Sequence[_CpuInterval]) -> float:
    return _divide(
        sum(item.cpu_s for item in intervals), sum(item.duration_s for item in intervals)
    )


def _write_latency_series(path: Path, devices: DeviceReport) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["second", "cast_count", "receipt_count", "p50_s", "p99_s", "max_s"])
        for second in range(max([*devices.latencies_ms, *devices.receipt_counts], default=0) + 1):
            latencies = Counter(devices.latencies_ms.get(second, ()))
            percentiles = [
                compute_percentile_s(latencies, percent) if latencies else None
                for percent in (50, 99, 100)
            ]
            receipt_count = devices.receipt_counts.get(second, 0)
            writer.writerow([second, latencies.total(), receipt_count, *percentiles])


def _divide(numerator: float, denominator: float, digit_count: int = 3) -> float:
    return round(numerator / denominator, digit_count) if denominator > 0 else 0.0
