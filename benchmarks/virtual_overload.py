"""Latency and goodput of one-core servers at their limit, in virtual time with a CPU cost model.

The servers' speeds differ by a factor of two. It prints one row for each window of casts, and ends
with a check of the count. Run from the repository root:

    ruvera trace --step 9000:30 --leavers 0.3 --output trace.csv
    python -m benchmarks.virtual_overload trace.csv --servers 28 --slowdown 10
"""

import gc
from collections import Counter
from math import inf
from pathlib import Path
from random import Random

import click

from benchmarks.cpu_model import LoadedReplay, install_costs
from benchmarks.virtual_latency import compute_percentiles_s, create_reserve, list_connected
from benchmarks.virtual_replay import TRACE_START_S, TimedDevice
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.gateway import cast_scheduler
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.simulator.workload import read_trace
from tests.simulation.harness.event_loop import VirtualEventLoop

SPEED_RATIO = 2.0
WARM_UP_S = 5


def count_ballots(replay: LoadedReplay) -> int:
    """Return the number of ballots that the most advanced server has counted."""
    return max(context.state.ballot_count for context in replay.contexts)


def run_window(replay: LoadedReplay, window_s: float) -> str:
    """Advance by `window_s`, and return the rates of that time and the state of the servers."""
    busy_times_s = [core.busy_s for core in replay.cores]
    ballot_count, connection_counts = count_ballots(replay), replay.connection_counts.copy()
    replay.run_for(window_s)
    shares_by_region: dict[int, list[float]] = {}
    for core, busy_s in zip(replay.cores, busy_times_s, strict=True):
        if core.is_alive:
            share = (core.busy_s - busy_s) / window_s
            shares_by_region.setdefault(core.host.region, []).append(share)
    shares = " ".join(
        f"{sum(items) / len(items):.2f}/{max(items):.2f}" for items in shares_by_region.values()
    )
    counts = replay.connection_counts - connection_counts
    gateways = [node.gateway for node in replay.list_programs()]
    return (
        f"{(count_ballots(replay) - ballot_count) / window_s:5.1f} counted/s, CPU {shares}, "
        f"lag {max(item.load.event_loop_lag_s for item in gateways):.2f} s, "
        f"handshakes {counts['accepted'] / window_s:.0f}/s, "
        f"resets {counts['reset'] / window_s:.0f}/s, "
        f"sessions {sum(item.session_count for item in gateways)}, "
        f"queued {sum(item.queued_count for item in gateways)}, "
        f"held {sum(item.deferred_deposit_count for item in gateways)}, "
        f"pending {replay.contexts[-1].state.deposits.waiting_count}, "
        f"evictions {replay.eviction_count}, elections {replay.leader_change_count}"
    )


def describe_outcomes(replay: LoadedReplay, devices: list[TimedDevice]) -> str:
    """Return how many of the members who stayed, and of those who left, are not counted."""
    state, connected = replay.contexts[0].state, set(list_connected(devices))
    counts = Counter(
        (device in connected, state.get_receipt_index(device.row.voter_index) is None)
        for device in devices
    )
    return (
        f"uncounted: {counts[True, True]} of {len(connected)} who stayed, "
        f"{counts[False, True]} of {len(devices) - len(connected)} who left"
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
@click.option("--cut-region-s", default=inf, help="Cut the busiest region off at this time.")
@click.option("--cut-duration-s", default=30.0)
@click.option("--close-s", default=inf, help="The closing time. By default it follows the drain.")
@click.option("--grace-s", default=DEFAULT_GRACE_S)
@click.option("--sessions", "max_session_count", default=cast_scheduler.MAX_SESSION_COUNT)
@click.option("--stop-s", default=inf, help="Stop at this time, without a count.")
@click.option("--window-s", default=5.0)
@click.option("--seed", default=1)
def main(
    trace_path: Path,
    server_count: int,
    slowdown: float,
    kill_region_s: float,
    kill_leader_s: float,
    cut_region_s: float,
    cut_duration_s: float,
    close_s: float,
    grace_s: int,
    max_session_count: int,
    stop_s: float,
    window_s: float,
    seed: int,
) -> None:
    """Replay the two-option trace at TRACE_PATH."""
    install_costs()
    cast_scheduler.MAX_SESSION_COUNT = max_session_count
    gc.disable()  # Full collections would take a third of the run.
    rng = Random(seed)
    devices = [TimedDevice(row) for row in read_trace(trace_path).values()]
    end_s = max(device.cast_s for device in devices)
    reserve = create_reserve(1 + max(device.row.voter_index for device in devices))
    roll_size = 1 + reserve[-1].row.voter_index
    replay = LoadedReplay(seed, server_count, roll_size, TRACE_START_S + close_s, grace_s=grace_s)
    replay.open_election(leader_region=1)
    trustees, loop = replay.start_trustees(), VirtualEventLoop(replay)
    for device in devices + reserve:
        task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
        task.add_done_callback(lambda task: task.cancelled() or task.result())
    replay.run_for(TRACE_START_S - WARM_UP_S - replay.now_s)
    # The same speeds in each run, so that the capacity depends on neither the seed nor the trace.
    factors = [SPEED_RATIO ** ((index + 0.5) / server_count - 0.5) for index in range(server_count)]
    Random(0).shuffle(factors)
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
    replay.schedule_at(TRACE_START_S + cut_region_s, replay.inject_fault, "cut", 0)
    replay.schedule_at(TRACE_START_S + cut_region_s + cut_duration_s, replay.end_fault)
    replay.run_for(WARM_UP_S)
    samples = {}
    while replay.now_s < min(end_s + CAST_TIMEOUT_S, TRACE_START_S + stop_s) and (
        replay.now_s < end_s or not all(device.finish_s for device in list_connected(devices))
    ):
        start_s = replay.now_s
        samples[start_s] = run_window(replay, window_s)
        gc.collect(0)
    for start_s, sample in samples.items():
        casts = describe_casts(devices, start_s, start_s + window_s)
        click.echo(f"{start_s - TRACE_START_S:3.0f} s: {casts}, {sample}")
    print_costs(replay, devices)
    if stop_s == inf:
        if close_s == inf:
            replay.set_slowdowns([0.0] * server_count)
        replay.verify_count(devices + reserve)
        click.echo(describe_outcomes(replay, devices))
        click.echo("The count is exact.")
    trustees.close()
    loop.close()


if __name__ == "__main__":
    main()
