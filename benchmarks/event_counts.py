"""Counts what a mean server and the leader handle each second: messages, timers, entries and syncs.

The production servers, trustees and devices run in virtual time, so the counts are the same on any
machine. The CPU times exclude sockets, disks and the event loop, and come from warm caches.

Run from the repository root:

    ruvera trace --step 20000:13 --seed 1 --output trace.csv
    python -m benchmarks.event_counts trace.csv
"""

import gc
from collections import Counter, defaultdict
from collections.abc import Callable
from math import inf
from pathlib import Path
from random import Random
from time import thread_time
from unittest.mock import patch

import click

from benchmarks.server_profile import describe_callback
from benchmarks.virtual_latency import RESERVE_SIZE, create_reserve
from benchmarks.virtual_replay import TRACE_START_S, Replay, TimedDevice
from ruvera.simulator.workload import read_trace
from tests.simulation.harness.event_loop import VirtualEventLoop
from tests.simulation.harness.world import SimulatedRuntime, SimulatedStorage

execute_event = SimulatedRuntime.execute


class EventCounter:
    """The count, bytes and CPU seconds of each event, by server."""

    def __init__(self) -> None:
        self.totals: defaultdict[int, defaultdict[str, Counter]] = defaultdict(
            lambda: defaultdict(Counter)
        )

    def execute(
        self, runtime: SimulatedRuntime, callback: Callable[..., None], arguments: tuple = ()
    ) -> None:
        """Replace SimulatedRuntime.execute."""
        name, byte_count = describe_callback(callback), 0
        if callback == runtime.handle_message:
            sender, tag, data = arguments
            origin = "self" if sender == runtime.server_index else "peer"
            name, byte_count = f"{origin}: {tag}", len(data)
        elif getattr(callback, "__func__", None) is SimulatedStorage._finish_fsync:
            writes = callback.__self__._unsynced
            has_rows = any(hasattr(item, "table") for write, _ in writes for item in write)
            name = "sync of the database" if has_rows else "sync of the log file"
        start_s = thread_time()
        execute_event(runtime, callback, arguments)
        totals = self.totals[runtime.server_index][name]
        totals.update(count=1, bytes=byte_count, cpu_s=thread_time() - start_s)

    def print_rates(self, servers: list[int], duration_s: float, row_count: int) -> None:
        """Print the mean of `servers`, in descending order of CPU time."""
        sums: defaultdict[str, Counter] = defaultdict(Counter)
        for server in servers:
            for name, totals in self.totals[server].items():
                sums[name].update(totals)
                sums["all"].update(totals)
                if name.startswith("peer: "):
                    sums["all peer messages"].update(totals)
        divisor = len(servers) * duration_s
        for name, item in sorted(sums.items(), key=lambda pair: -pair[1]["cpu_s"])[:row_count]:
            click.echo(
                f"{1000 * item['cpu_s'] / divisor:7.2f} ms/s {item['count'] / divisor:7.2f} /s "
                f"{item['bytes'] / 1000 / divisor:7.1f} KB/s  {name}"
            )


@click.command()
@click.argument("trace_path", type=click.Path(exists=True, path_type=Path))
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--window-s", type=(float, float), default=(8, 12), help="Times in the trace.")
@click.option("--close-s", default=inf, help="The closing time in the trace.")
@click.option("--rows", "row_count", default=70, show_default=True)
def run_benchmark(
    trace_path: Path,
    server_count: int,
    window_s: tuple[float, float],
    close_s: float,
    row_count: int,
) -> None:
    """Replay the start of TRACE_PATH, and print the rates in the window."""
    rows = read_trace(trace_path).values()
    voter_count = max(row.voter_index for row in rows) + 1
    replay = Replay(0, server_count, voter_count + RESERVE_SIZE, TRACE_START_S + close_s)
    counter, duration_s = EventCounter(), window_s[1] - window_s[0]
    devices = [*map(TimedDevice, rows), *create_reserve(voter_count)]

    replay.open_election(leader_region=1)
    with replay.start_trustees():
        loop = VirtualEventLoop(replay)
        for index, device in enumerate(devices):
            loop.create_task(replay.run_device(device, Random(index)))
        replay.run_for(TRACE_START_S + window_s[0] - replay.now_s)
        first_index = len(replay.entries)
        gc.disable()
        with patch.object(SimulatedRuntime, "execute", lambda *item: counter.execute(*item)):
            replay.run_for(duration_s)
        counts = Counter(type(entry).__name__ for entry in replay.entries[first_index:])
    loop.close()
    leader = replay.contexts[0].replica.leader_index
    click.echo("The leader:")
    counter.print_rates([leader], duration_s, row_count // 4)
    click.echo("A mean follower:")
    counter.print_rates([i for i in range(server_count) if i != leader], duration_s, row_count)
    click.echo(f"Entries/s: { {name: count / duration_s for name, count in counts.items()} }")


if __name__ == "__main__":
    run_benchmark()
