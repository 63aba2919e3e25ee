"""Replays a trace on servers that share one core: python -m benchmarks.overload (Linux).

It reports goodput, the order of service, and how many status requests and Open frames have no
answer within PROBE_TIMEOUT_S. The voter page shows its ballot without waiting for that Welcome.
"""

import asyncio
import json
import os
import time
from collections.abc import Awaitable, Callable
from itertools import count, pairwise
from multiprocessing import get_context
from pathlib import Path
from statistics import median

import click
import uvloop

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.errors import RuveraError
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.tasks import run_with_background
from ruvera.simulator.workload import read_faults, read_trace

PROBE_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 10.0
GROUP_COUNT = 6
CORES = sorted(os.sched_getaffinity(0))


class PinnedCluster(LocalCluster):
    """Runs every server on the first of this process's cores, and the rest on the others."""

    async def start(self, *arguments, **options) -> None:
        await super().start(*arguments, **options)
        for processes, cores in ((self.trustees, CORES[1:] or CORES), (self.servers, CORES[:1])):
            for item in processes:
                for thread in Path(f"/proc/{item._process.pid}/task").iterdir():
                    os.sched_setaffinity(int(thread.name), cores)
        os.sched_setaffinity(0, CORES[1:] or CORES)


class ProbedSimulation(Simulation):
    """`probe_durations_s` has the duration of each probe by name, or None for a failed one."""

    cluster_class = PinnedCluster

    def __init__(self, options: SimulationOptions, busy_loop_count: int) -> None:
        super().__init__(options, print)
        self._busy_loop_count = busy_loop_count
        self.probe_durations_s: dict[str, list[float | None]] = {"status": [], "welcome": []}

    async def _run_election(self, cluster, *arguments):
        for _ in range(self._busy_loop_count):
            process_class = get_context("spawn").Process
            process_class(target=run_busy_loop, args=(os.getpid(), CORES[0]), daemon=True).start()
        election = super()._run_election(cluster, *arguments)
        return await run_with_background(election, self._run_probes(cluster))

    async def _run_probes(self, cluster: LocalCluster) -> None:
        async def fetch_status(_index: int) -> None:
            async with ApiClient(cluster.manifest) as client:
                await client.get_status()

        async def fetch_welcome(index: int) -> None:
            credential = cluster.get_credential(index % cluster.manifest.roll_size)
            async with VoterClient(
                cluster.manifest, None, credential, MemoryStateStore()
            ) as client:
                await client.wait_for_status()

        async with asyncio.TaskGroup() as probes:
            for index in count():
                probes.create_task(self._time_probe("status", fetch_status, index))
                probes.create_task(self._time_probe("welcome", fetch_welcome, index))
                await asyncio.sleep(PROBE_INTERVAL_S)

    async def _time_probe(
        self, name: str, probe: Callable[[int], Awaitable[None]], index: int
    ) -> None:
        start_s = time.monotonic()
        try:
            await asyncio.wait_for(probe(index), PROBE_TIMEOUT_S)
            self.probe_durations_s[name].append(time.monotonic() - start_s)
        except (OSError, RuveraError):
            self.probe_durations_s[name].append(None)


def run_busy_loop(parent_id: int, core: int) -> None:
    """Compete with the servers for their core, so that few device cores can overload them."""
    os.setsid()  # Like each server, since Linux may divide a core among sessions.
    os.sched_setaffinity(0, [core])
    while os.getppid() == parent_id:
        pass


def print_service_order(history_path: Path) -> None:
    """Print the goodput, and the receipt times of equal groups in the order of their casts."""
    histories = map(json.loads, history_path.read_text().splitlines())
    casts = sorted(
        (item["cast_s"], item["finish_s"], item["outcome"] in ("receipt", "already_voted"))
        for item in histories
        if not item["vanished"]
    )
    # The last receipts are those of the lobby's reserve, which waits for a quiet period.
    receipt_times_s = sorted(finish_s for _, finish_s, has_receipt in casts if has_receipt)
    receipt_count = max(len(receipt_times_s) - 100, 0)
    print(f"goodput: {receipt_count / receipt_times_s[receipt_count]:.1f} receipts/s")
    end_s = casts[-1][0]
    surge_times_s = [time_s for time_s in receipt_times_s if time_s <= end_s]
    gap_s = max(later - earlier for earlier, later in pairwise([0.0, *surge_times_s, end_s]))
    print(
        f"until the last cast: {len(surge_times_s) / end_s:.1f} receipts/s, "
        f"at most {gap_s:.1f} s apart"
    )
    for index in range(GROUP_COUNT):
        group = casts[index * len(casts) // GROUP_COUNT : (index + 1) * len(casts) // GROUP_COUNT]
        times_s = sorted(finish_s for _, finish_s, _ in group)
        print(
            f"cast at {group[0][0]:.0f} to {group[-1][0]:.0f} s: answered at "
            f"{times_s[len(times_s) // 20]:.0f} / {median(times_s):.0f} / "
            f"{times_s[-len(times_s) // 20]:.0f} s (p5 / p50 / p95), "
            f"{sum(not item[2] for item in group)} of {len(group)} without a receipt"
        )


@click.command()
@click.option("--trace", "trace_path", type=click.Path(exists=True, path_type=Path), required=True)
@click.option("--faults", "faults_path", type=click.Path(exists=True, path_type=Path))
@click.option("--output", "output_directory", type=click.Path(path_type=Path), required=True)
@click.option("--servers", "server_count", default=4)
@click.option("--busy-loops", "busy_loop_count", default=6, help="Other load on the servers' core.")
@click.option("--workers", "worker_count", default=3)
@click.option("--grace-s", default=float(DEFAULT_GRACE_S))
def main(
    trace_path: Path,
    faults_path: Path | None,
    output_directory: Path,
    server_count: int,
    busy_loop_count: int,
    worker_count: int,
    grace_s: float,
) -> None:
    """Replay the trace, and close right after its last cast."""
    rows = read_trace(trace_path)
    options = SimulationOptions(
        server_count=server_count,
        rows=rows,
        faults=read_faults(faults_path, server_count) if faults_path else (),
        output_directory=output_directory,
        close_s=max(row.arrival_s for row in rows.values()) + 1,
        grace_s=grace_s,
        worker_count=worker_count,
    )
    simulation = ProbedSimulation(options, busy_loop_count)
    summary = uvloop.run(simulation.run()).summary
    print(", ".join(f"{key}: {value}" for key, value in summary.items() if "_p99_" in key))
    print_service_order(output_directory / "history.jsonl")
    for name, durations_s in simulation.probe_durations_s.items():
        print(
            f"{name}: {durations_s.count(None)} of {len(durations_s)} failed, "
            f"the slowest took {max(filter(None, durations_s), default=0):.2f} s"
        )


if __name__ == "__main__":
    main()
