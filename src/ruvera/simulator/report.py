"""Measurements of a run. Device reports of several shards merge without loss of precision."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Sequence
from typing import TypeVar

import msgspec

from ruvera.simulator.checker import PROMISED_ANSWER_TIME_S, StoredBallot
from ruvera.simulator.history import DeviceHistory, ServerResult

KeyT = TypeVar("KeyT")

DRIVER_LATE = "driver_late"
DEPOSITED = "deposited"


class CastTimeline(msgspec.Struct, array_like=True, gc=False):
    """Where one cast's time went. `step_ends_ms` counts from the cast to each step's first end."""

    cast_s: float
    latency_ms: int
    lateness_ms: int
    round_trip_ms: int
    server_name: str
    attempt_count: int
    connection_count: int
    has_deposited: bool
    step_ends_ms: list[int | None]


class DeviceRecord(msgspec.Struct, tag=True, kw_only=True, gc=False):
    """One device's history and measurements.

    `ballot` is what its receipt names, and `lateness_s` the driver's delay in starting it.
    `has_stayed` is False for a dropout, and for a member who left before a deposit was due.
    `frame_times_s` is set for a vanished device: when it first sent or received each kind of frame.
    """

    history: DeviceHistory
    ballot: StoredBallot | None
    is_cold: bool
    is_slow: bool
    is_cast_in_time: bool
    lateness_s: float
    step_durations_s: dict[str, float]
    connection_count: int
    frame_count: int
    byte_count: int
    has_stayed: bool = True
    is_started_after_grace: bool = False
    share_sample: bytes = b""
    timeline: CastTimeline | None = None
    frame_times_s: dict[str, float] = msgspec.field(default_factory=dict)


class UncountedCast(msgspec.Struct, array_like=True):
    """An honest device that deposited, or cast in time and stayed connected, without a receipt."""

    finish_s: float
    reason: str
    voter_index: int = 0


class WorkerUsage(msgspec.Struct, tag=True):
    """The CPU time of one worker process, and its highest share of a core over 2 s."""

    cpu_s: float
    peak_cpu_share: float


class ResourceSample(msgspec.Struct, array_like=True):
    """One reading of a server's /metrics. `cpu_s` starts again at 0 after a restart."""

    time_s: float
    cpu_s: float
    peak_rss_mb: int
    is_leader: bool


class InjectedFault(msgspec.Struct, omit_defaults=True):
    """A fault with its actual targets and times."""

    action: str
    servers: list[int]
    start_s: float
    end_s: float
    trustees: tuple[int, ...] = ()


class ServerReport(msgspec.Struct, kw_only=True):
    """What the public API showed. `samples` has one list for each server."""

    samples: list[list[ResourceSample]]
    results: list[ServerResult]
    ballot_count: int
    subtotal_count: int
    probe_count: int
    key_generation_s: float | None
    close_to_result_s: float
    grace_s: float = 0
    set_ballot_count: int = 0
    uncounted_deposit_count: int = 0


class DeviceReport(msgspec.Struct, kw_only=True):
    """What a set of devices measured.

    `latencies_ms` is keyed by the second of the cast, and `receipt_counts` by that of the receipt.
    Each histogram maps milliseconds to a number of devices.
    """

    totals: dict[str, int]
    outcomes: dict[str, int]
    reasons: dict[str, int]
    latencies_ms: dict[int, list[int]]
    receipt_counts: dict[int, int]
    lateness_histogram: dict[int, int]
    step_histograms: dict[str, dict[int, int]]
    first_cast_s: float | None
    last_receipt_s: float
    worker_usages: list[WorkerUsage]
    slow_latency_histogram: dict[int, int] = msgspec.field(default_factory=dict)
    uncounted_casts: list[UncountedCast] = msgspec.field(default_factory=list)
    stay_histogram: dict[int, int] = msgspec.field(default_factory=dict)


def build_device_report(
    records: Sequence[DeviceRecord], usages: list[WorkerUsage], counted_voters: Container[int] = ()
) -> DeviceReport:
    """Reduce `records` to the figures that the summary needs.

    A depositor may end without its receipt, so `counted_voters` decides whether it is uncounted.
    """
    honest_records = [item for item in records if item.history.behavior == "honest"]
    histories = [record.history for record in records]
    connected_records = [item for item in honest_records if not item.history.vanished]
    uncounted_records = [
        item
        for item in honest_records
        if (
            _is_uncounted(item) and not item.history.vanished
            if item.history.deposit_s is None
            else item.history.voter_index not in counted_voters
        )
    ]
    connected = [record.history for record in connected_records]
    latencies_ms = defaultdict(list)
    for record in connected_records:
        latencies_ms[int(record.history.cast_s)].append(_compute_latency_ms(record))
    step_histograms: dict[str, Counter[int]] = defaultdict(Counter)
    for record in records:
        for step, duration_s in record.step_durations_s.items():
            step_histograms[step][round(duration_s * 1000)] += 1
    return DeviceReport(
        totals={
            "attempts": sum(len(history.commitments) for history in histories),
            "connections": sum(record.connection_count for record in records),
            "frames": sum(record.frame_count for record in records),
            "bytes": sum(record.byte_count for record in records),
            "open_devices": sum(not record.is_cold for record in records),
            "connected_receipts": sum(history.cluster_id is not None for history in connected),
        },
        outcomes=dict(Counter(history.outcome for history in histories)),
        reasons=dict(Counter(history.reason for history in histories)),
        latencies_ms=dict(latencies_ms),
        receipt_counts=dict(
            Counter(int(item.finish_s) for item in histories if item.outcome == "receipt")
        ),
        lateness_histogram=dict(Counter(round(record.lateness_s * 1000) for record in records)),
        step_histograms={step: dict(histogram) for step, histogram in step_histograms.items()},
        first_cast_s=min((history.cast_s for history in histories), default=None),
        last_receipt_s=max(
            (item.finish_s for item in connected if item.outcome == "receipt"), default=0.0
        ),
        worker_usages=usages,
        slow_latency_histogram=dict(
            Counter(_compute_latency_ms(item) for item in connected_records if item.is_slow)
        ),
        uncounted_casts=[
            UncountedCast(item.history.finish_s, _get_reason(item), item.history.voter_index)
            for item in uncounted_records
        ],
        stay_histogram=dict(
            Counter(_compute_stay_ms(item) for item in honest_records if item.has_stayed)
        ),
    )


def merge_device_reports(reports: Sequence[DeviceReport]) -> DeviceReport:
    """Return the report of all devices of `reports` together."""
    latencies_ms = defaultdict(list)
    for report in reports:
        for second, values in report.latencies_ms.items():
            latencies_ms[second].extend(values)
    steps = dict.fromkeys(step for report in reports for step in report.step_histograms)
    return DeviceReport(
        totals=add_counts(report.totals for report in reports),
        outcomes=add_counts(report.outcomes for report in reports),
        reasons=add_counts(report.reasons for report in reports),
        latencies_ms=dict(latencies_ms),
        receipt_counts=add_counts(report.receipt_counts for report in reports),
        lateness_histogram=add_counts(report.lateness_histogram for report in reports),
        step_histograms={
            step: add_counts(report.step_histograms.get(step, {}) for report in reports)
            for step in steps
        },
        first_cast_s=min(
            (item.first_cast_s for item in reports if item.first_cast_s is not None), default=None
        ),
        last_receipt_s=max(report.last_receipt_s for report in reports),
        worker_usages=[usage for report in reports for usage in report.worker_usages],
        slow_latency_histogram=add_counts(report.slow_latency_histogram for report in reports),
        uncounted_casts=[cast for report in reports for cast in report.uncounted_casts],
        stay_histogram=add_counts(report.stay_histogram for report in reports),
    )


def add_counts(mappings: Iterable[dict[KeyT, int]]) -> dict[KeyT, int]:
    """Return the sum of `mappings`, key by key."""
    total = Counter[KeyT]()
    for mapping in mappings:
        total.update(mapping)
    return dict(total)


def _get_reason(record: DeviceRecord) -> str:
    if record.history.deposit_s is not None:
        return DEPOSITED
    is_late = record.is_started_after_grace and record.history.outcome == "closed"
    return DRIVER_LATE if is_late else record.history.reason


def _is_uncounted(record: DeviceRecord) -> bool:
    return record.is_cast_in_time and record.history.cluster_id is None


def _compute_stay_ms(record: DeviceRecord) -> int:
    history = record.history
    if history.deposit_s is not None:
        return round(1000 * (history.deposit_s - history.cast_s))
    return 1000 * PROMISED_ANSWER_TIME_S if history.vanished else _compute_latency_ms(record)


def _compute_latency_ms(record: DeviceRecord) -> int:
    if record.history.outcome == "vote_again" or _is_uncounted(record):
        return 1000 * PROMISED_ANSWER_TIME_S
    return round(1000 * (record.history.finish_s - record.history.cast_s))
