"""Latency and goodput of one-core servers at their limit, in virtual time with a CPU cost model.

The servers' speeds differ by a factor of two. It prints one row for each window of casts, and ends
with a check of the count. Run from the repository root:

    ruvera trace --step 9000:30 --leavers 0.3 --output trace.csv
    python -m benchmarks.virtual_overload trace.csv --servers 28 --slowdown 10
"""

import asyncio
import gc
from collections import Counter
from math import inf, sqrt
from pathlib import Path
from random import Random

import click

from benchmarks.cpu_model import LoadedReplay, install_costs
from benchmarks.virtual_latency import compute_percentiles_s, create_reserve, list_connected
from benchmarks.virtual_replay import TRACE_START_S, TimedDevice
from ruvera.simulator.workload import read_trace
from tests.simulation.harness.event_loop import VirtualEventLoop

SPEED_RATIO = 2.0
MAX_DRAIN_S = 60


def sample_servers(replay: LoadedReplay, window_s: float, previous_s: list[float]) -> str:
    """Return the state of the servers, and update `previous_s` to each one's busy time."""
    shares_by_region: dict[int, list[float]] = {}
    for index, core in enumerate(replay.cores):
        if core.is_alive:
            share = (core.busy_s - previous_s[index]) / window_s
            shares_by_region.setdefault(core.host.region, []).append(share)
        previous_s[index] = core.busy_s
    shares = " ".join(
        f"{sum(items) / len(items):.2f}/{max(items):.2f}" for items in shares_by_region.values()
    )
    nodes = replay.list_programs()
    return (
        f"CPU {shares}, queued {sum(node.gateway.queued_count for node in nodes)}, "
        f"evictions {replay.eviction_count}, elections {replay.leader_change_count}"
    )


def describe_casts(devices: list[TimedDevice], start_s: float, end_s: float) -> str:
    """Return the goodput from `start_s` to `end_s`, and the latency of the casts of that time."""
    receipt_count = sum(item.has_receipt and start_s <= item.finish_s < end_s for item in devices)
    group = [item for item in list_connected(devices) if start_s <= item.cast_s < end_s]
    latencies_s = (item.finish_s - item.cast_s if item.has_receipt else inf for item in group)
    median_s, p90_s, p99_s = compute_percentiles_s(latencies_s, 50, 90, 99)
    return (
        f"{len(group) / (end_s - start_s):4.0f} casts/s, "
        f"{receipt_count / (end_s - start_s):4.0f} receipts/s, "
        f"p50/90/99 {median_s:5.1f} {p90_s:5.1f} {p99_s:5.1f} s"
    )


def print_costs(replay: LoadedReplay, devices: list[TimedDevice]) -> None:
    """Print the CPU time and the messages for one receipt."""
    count = max(1, sum(device.has_receipt for device in devices))
    costs_s = sum((core.costs_s for core in replay.cores), Counter())
    entry_counts = Counter(type(entry).__name__ for entry in replay.entries)
    for title, counts, factor in (
        ("CPU ms", costs_s, 1000),
        ("messages", replay.message_counts, 1),
        ("connections", replay.connection_counts, 1),
    ):
        items = (f"{name} {factor * value / count:.2f}" for name, value in counts.most_common(16))
        click.echo(f"{title} {factor * counts.total() / count:.2f}: {', '.join(items)}")
    click.echo(f"entries: {dict(entry_counts.most_common(8))}")


@click.command(context_settings={"show_default": True})
@click.argument("trace_path", type=click.Path(exists=True, path_type=Path))
@click.option("--servers", "server_count", default=40)
@click.option("--slowdown", default=2.0, help="The factor of the median server on every cost.")
@click.option("--kill-region-s", default=inf, help="Kill the busiest region at this time.")
@click.option("--kill-leader-s", default=inf)
@click.option("--window-s", default=5.0)
@click.option("--seed", default=1)
def main(
    trace_path: Path,
    server_count: int,
    slowdown: float,
    kill_region_s: float,
    kill_leader_s: float,
    window_s: float,
    seed: int,
) -> None:
    """Replay the two-option trace at TRACE_PATH."""
    install_costs()
    gc.disable()  # Full collections would take a third of the run.
    rng = Random(seed)
    devices = [TimedDevice(row) for row in read_trace(trace_path).values()]
    end_s = max(device.cast_s for device in devices)
    reserve = create_reserve(1 + max(device.row.voter_index for device in devices))
    replay = LoadedReplay(seed, server_count, 1 + reserve[-1].row.voter_index)
    replay.open_election(leader_region=1)
    trustees, loop = replay.start_trustees(), VirtualEventLoop(replay)
    for device in devices + reserve:
        task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
        task.add_done_callback(asyncio.Task.result)
    replay.run_for(TRACE_START_S - window_s - replay.now_s)
    factors = [SPEED_RATIO ** rng.random() / sqrt(SPEED_RATIO) for _ in replay.cores]
    replay.set_slowdowns([slowdown * factor for factor in factors])
    replay.count_suspicions()
    replay.message_counts.clear()
    for host in replay.hosts:
        if host.region == 0:
            replay.schedule_at(TRACE_START_S + kill_region_s, replay.kill_server, host.index)
    replay.schedule_at(
        TRACE_START_S + kill_leader_s,
        lambda: replay.kill_server(replay.contexts[-1].replica.leader_index),
    )
    samples, busy_times_s = {}, [0.0] * server_count
    while replay.now_s < end_s or (
        replay.now_s < end_s + MAX_DRAIN_S
        and sum(not device.finish_s for device in list_connected(devices)) > len(devices) / 100
    ):
        start_s = replay.now_s
        replay.run_for(window_s)
        samples[start_s] = sample_servers(replay, window_s, busy_times_s)
        gc.collect(0)
    for start_s, sample in samples.items():
        casts = describe_casts(devices, start_s, start_s + window_s)
        click.echo(f"{start_s - TRACE_START_S:3.0f} s: {casts}, {sample}")
    print_costs(replay, devices)
    replay.set_slowdowns([0.0] * server_count)
    replay.verify_count(devices + reserve)
    click.echo("The count is exact.")
    trustees.close()
    loop.close()


if __name__ == "__main__":
    main()
