"""Latency from cast to receipt in virtual time, with the production servers, trustees and client.

The figures include network delays, fsync, timers and queueing in lobbies. They exclude CPU time,
so they are the same on any machine. Each trace is replayed once for each --fault and
--leader-region, and its position is the seed. Other members fill the reserve before the trace.
Every run ends with a check of the count.

Run from the repository root:

    ruvera trace --step 40000:12 --step 10000:5 --seed 1 --output trace-1.csv
    python -m benchmarks.virtual_latency trace-1.csv
    python -m benchmarks.virtual_latency trace-1.csv --servers 200 \\
        --fault kill --fault pause --fault cut --leader-region 0 --leader-region 1
"""

import asyncio
import gc
import json
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise, product
from math import ceil, inf
from pathlib import Path
from random import Random
from typing import Any

import click
from msgspec.structs import replace

from benchmarks.virtual_replay import (
    FAULT_KINDS,
    TRACE_START_S,
    Disturbance,
    Replay,
    TimedDevice,
    memoize_verification,
)
from ruvera.election.entries import (
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    Entry,
    SubtotalCommitted,
)
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.simulator.workload import TraceRow, read_trace
from tests.simulation.harness.event_loop import VirtualEventLoop

RESERVE_SIZE = 12
RESERVE_ARRIVAL_S = -8.0
MAX_RTT_MS = 5000
SLOW_RTT_MS = 1000
# The casts that are measured around a fault, by their start relative to it.
FAULT_WINDOWS_S = {"before_fault_s": (-3.0, 0.0), "during_fault_s": (0.0, 5.0)}
PERCENTS = (50, 90, 99, 99.9, 100)
# The gateway's view: a step ends when it receives or sends the first frame of this type.
STEP_ENDS = {
    "connect": frames.Hello,
    "lobby": frames.Roster,
    "deal": frames.Proposal,
    "confirm": frames.Certificate,
    "commit": frames.Counted,
}


@dataclass(frozen=True)
class Scenario:
    """The command's options."""

    server_count: int
    window_s: tuple[float, float]
    close_s: float
    pareto_shape: float | None
    browser_share: float
    liar_share: float
    liar_response_time_ms: int
    fault_s: float
    fault_duration_s: float
    fault_region: int
    loss_share: float
    jitter_ms: float
    mean_stall_ms: float
    region_delay_factor: float


@dataclass(frozen=True)
class Run:
    """The parameters that differ between the runs of one command."""

    trace_path: Path
    seed: int
    fault: str | None
    leader_region: int


def create_device(row: TraceRow, scenario: Scenario, rng: Random) -> TimedDevice:
    """Return the device of `row`, with the round trip and compute time that `scenario` gives it."""
    if shape := scenario.pareto_shape:
        rtt_ms = 70 * rng.paretovariate(shape) / 2 ** (1 / shape)
        row = replace(row, rtt_ms=min(rtt_ms, MAX_RTT_MS))
    device = TimedDevice(row)
    if rng.random() < scenario.browser_share:
        device.deal_compute_ms = rng.randint(300, 2000)
    if rng.random() < scenario.liar_share:
        device.row = replace(row, vanish_at=2 / 8, return_after_s=None)
        device.false_response_time_ms = scenario.liar_response_time_ms
    return device


def create_reserve(first_voter_index: int) -> list[TimedDevice]:
    """Return the members whose deposits precede the first peer cluster."""
    columns = {"region": 0, "choice": 0, "rtt_ms": 70, "leave_after_s": 5}
    return [
        TimedDevice(TraceRow(arrival_s=RESERVE_ARRIVAL_S, voter_index=index, **columns))
        for index in range(first_voter_index, first_voter_index + RESERVE_SIZE)
    ]


def summarize_count(devices: list[TimedDevice], replay: Replay) -> dict[str, object]:
    """Return the figures of `devices` that are final after the close."""
    state = replay.contexts[0].state
    peer_ids = {item.cluster_id for item in replay.entries if isinstance(item, ClusterOpened)}
    subtotals = [item.subtotal for item in replay.entries if isinstance(item, SubtotalCommitted)]
    peers = {
        voter for item in subtotals if item.cluster_id in peer_ids for voter in item.voter_indexes
    }
    voters = {item.row.voter_index for item in devices}
    counted = {voter for voter in voters if state.get_receipt_index(voter) is not None}
    depositors = [item for item in devices if item.deposit_s is not None]
    promised = {item.row.voter_index for item in list_connected(devices) + depositors}
    return {
        "deposited": len(depositors),
        "uncounted": len(promised - counted),
        "peer_share": round(len(counted & peers) / len(counted), 4),
    }


def compute_percentiles_s(durations_s: Iterable[float], *percents: float) -> list[float]:
    """Return the given percentiles of `durations_s`, or zeros if it is empty."""
    values_s = sorted(durations_s) or [0.0]
    return [round(values_s[ceil(len(values_s) * percent / 100) - 1], 3) for percent in percents]


def list_connected(devices: list[TimedDevice]) -> list[TimedDevice]:
    """Return the `devices` that follow the protocol and have not vanished."""
    return [item for item in devices if item.row.behavior == "honest" and not item.has_vanished]


def summarize_run(groups: dict[str, list[TimedDevice]], entries: list[Entry]) -> dict[str, object]:
    """Return the figures of the connected devices, with each group's latency at PERCENTS."""
    groups = {name: list_connected(group) for name, group in groups.items()}
    devices = [device for group in groups.values() for device in group]
    summary: dict[str, object] = {
        "devices": len(devices),
        "without_receipt": sum(not device.has_receipt for device in devices),
        "retried": sum(len(device.commitment_digests) > 1 for device in devices),
        "committed_clusters": sum(isinstance(entry, SubtotalCommitted) for entry in entries),
        "aborted_clusters": sum(isinstance(entry, ClusterAborted) for entry in entries),
        "reassigned_clusters": sum(isinstance(entry, ClusterReassigned) for entry in entries),
    }
    if slow_devices := [device for device in devices if device.row.rtt_ms >= SLOW_RTT_MS]:
        groups["slow_latency_s"] = slow_devices
        groups["other_latency_s"] = [item for item in devices if item.row.rtt_ms < SLOW_RTT_MS]
    for name, group in groups.items():
        latencies_s = (device.finish_s - device.cast_s for device in group)
        summary[name] = compute_percentiles_s(latencies_s, *PERCENTS)
    intervals = [
        pairwise([device.cast_s, *map(device.frame_times_s.get, STEP_ENDS.values())])
        for device in devices
        if device.frame_times_s.keys() >= set(STEP_ENDS.values())
    ]
    summary["step_p50_s"] = {
        step: compute_percentiles_s((end_s - start_s for start_s, end_s in column), 50)[0]
        for step, *column in zip(STEP_ENDS, *intervals, strict=True)
    }
    return summary


def replay_trace(scenario: Scenario, run: Run) -> dict[str, object]:
    """Run one election in a fresh process, verify its count and return its figures."""
    memoize_verification()
    gc.set_threshold(100_000)
    rng = Random(f"devices/{run.seed}")
    devices = [create_device(row, scenario, rng) for row in read_trace(run.trace_path).values()]
    devices += create_reserve(1 + max(device.row.voter_index for device in devices))
    roll_size = 1 + devices[-1].row.voter_index
    close_s, delay_factor = TRACE_START_S + scenario.close_s, scenario.region_delay_factor
    replay = Replay(run.seed, scenario.server_count, roll_size, close_s, delay_factor)
    replay.open_election(run.leader_region)
    trustees = replay.start_trustees()
    if (early_s := replay.now_s - min(device.cast_s for device in devices)) > 0:
        raise click.ClickException(f"a device casts {early_s:.1f} s before the election opens")
    loop = VirtualEventLoop(replay)
    for device in devices:
        task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
        task.add_done_callback(asyncio.Task.result)
    disturbance = Disturbance(scenario.loss_share, scenario.jitter_ms, scenario.mean_stall_ms)
    replay.schedule_at(TRACE_START_S, replay.start_disturbance, disturbance)
    replay.schedule_at(TRACE_START_S, replay.count_suspicions)
    start_s, end_s = scenario.window_s
    groups = {"latency_s": [item for item in devices if start_s <= item.row.arrival_s < end_s]}
    if run.fault:
        fault_s = TRACE_START_S + scenario.fault_s
        replay.schedule_at(fault_s, replay.inject_fault, run.fault, scenario.fault_region)
        replay.schedule_at(fault_s + scenario.fault_duration_s, replay.end_fault)
    if run.fault and scenario.close_s == inf:
        groups = {
            name: [device for device in devices if start_s <= device.cast_s - fault_s < end_s]
            for name, (start_s, end_s) in FAULT_WINDOWS_S.items()
        }
    measured = [device for group in groups.values() for device in group]
    timeout_s = TRACE_START_S + end_s + 2 * CAST_TIMEOUT_S
    replay.run_until(
        lambda: all(item.finish_s for item in list_connected(measured)), timeout_s, 0.5
    )
    summary = summarize_run(groups, replay.entries)
    summary |= {"evictions": replay.eviction_count, "leader_changes": replay.leader_change_count}
    replay.end_fault()
    replay.start_disturbance(Disturbance())
    replay.verify_count(devices)
    summary |= summarize_count(measured, replay)
    trustees.close()
    loop.close()
    labels = {"seed": run.seed, "fault": run.fault, "leader_region": run.leader_region}
    return labels | {"exposed": sum(device.is_exposed for device in devices)} | summary


@click.command()
@click.argument("traces", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--servers", "server_count", default=20, show_default=True)
@click.option("--window-s", type=(float, float), default=(1, 9.5), help="Arrivals to measure.")
@click.option("--close-s", default=inf, help="The closing time in the trace.")
@click.option("--pareto-shape", type=float, help="Draw Pareto round trips with a median of 70 ms.")
@click.option("--liar-share", default=0.0, help="Share that misstates its speed and never deals.")
@click.option("--liar-response-time-ms", default=60_000, help="The response time that they state.")
@click.option("--browser-share", default=0.0, help="Share that computes a deal in 0.3 to 2 s.")
@click.option(
    "--fault",
    "faults",
    multiple=True,
    type=click.Choice(FAULT_KINDS),
    help="Measure the casts of the 3 s before and the 5 s after it, unless --close-s is given.",
)
@click.option("--fault-s", default=7.0, show_default=True, help="The fault's time in the trace.")
@click.option("--fault-duration-s", default=inf, help="End a pause or a cut after this time.")
@click.option("--fault-region", default=0, type=click.IntRange(0, 3), help="0 is the busiest.")
@click.option(
    "--leader-region", "leader_regions", multiple=True, default=[1], type=click.IntRange(0, 1)
)
@click.option("--loss-share", default=0.0, help="Share of peer messages that TCP must resend.")
@click.option("--jitter-ms", default=0.0, help="Largest random extra delay between regions.")
@click.option("--mean-stall-ms", default=0.0, help="Stall each server about once a second.")
@click.option("--region-delay-factor", default=1.0, help="Scale the round trips between regions.")
@click.option("--processes", "process_count", default=4, show_default=True)
def main(
    traces: tuple[Path, ...],
    faults: tuple[str, ...],
    leader_regions: tuple[int, ...],
    process_count: int,
    **options: Any,
) -> None:
    """Replay each two-option trace of TRACES, and print one JSON line for each run."""
    combinations = product(enumerate(traces, 1), faults or [None], leader_regions)
    runs = [Run(path, seed, fault, region) for (seed, path), fault, region in combinations]
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as pool:
        for summary in pool.map(partial(replay_trace, Scenario(**options)), runs):
            click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()
