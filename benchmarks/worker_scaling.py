"""Runs `ruvera simulate`, and splits the servers' CPU time between main processes and workers.

The arguments are those of `ruvera simulate`, with --server-workers. It prints the window of
WINDOW_S with the most ballots, from WINDOW_START_S to WINDOW_END_S after the opening. Linux only.

With PINNED_CORE_COUNT=K, each server gets K cores of its own and the devices get the others. A
trace above the servers' capacity then measures that capacity, as in worker_scaling.sh.

    ruvera trace --step 4000:20 --output trace.csv
    python -m benchmarks.worker_scaling --servers 8 --server-workers 3 --trace trace.csv --output r
"""

import asyncio
import os
import sys
import time
from functools import partial

from ruvera.cli.main import main as run_command
from ruvera.client.api import ApiClient
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import retry_request
from ruvera.simulator.simulation import Simulation

WINDOW_START_S = 6
WINDOW_END_S = int(os.environ.get("WINDOW_END_S", "18"))
WINDOW_S = int(os.environ.get("WINDOW_S", "12"))
SAMPLE_INTERVAL_S = 3
PINNED_CORE_COUNT = int(os.environ.get("PINNED_CORE_COUNT", "0"))
CORES = sorted(os.sched_getaffinity(0))
METRIC_NAMES = (
    "process_cpu_seconds_total",
    "ruvera_worker_cpu_seconds_total",
    "ruvera_stored_ballots",
)


class MeasuredCluster(LocalCluster):
    """Pins its servers, and prints the figures of the window."""

    _measurement: asyncio.Task[None] | None = None

    async def start(self, *arguments, **options) -> None:
        if PINNED_CORE_COUNT:
            os.sched_setaffinity(0, CORES[PINNED_CORE_COUNT * len(self.servers) :])
            for index, server in enumerate(self.servers):
                cores = CORES[PINNED_CORE_COUNT * index : PINNED_CORE_COUNT * (index + 1)]
                server.start = partial(start_on_cores, type(server).start, server, cores)
        await super().start(*arguments, **options)
        if self._measurement is not None:
            self._measurement.cancel()
        self._measurement = asyncio.create_task(self._measure_window())

    async def _measure_window(self) -> None:
        times_s = range(WINDOW_START_S, WINDOW_END_S + 1, SAMPLE_INTERVAL_S)
        samples = [await self._sum_metrics(time_s) for time_s in times_s]
        windows = [
            [end - start for start, end in zip(first, last, strict=True)]
            for first, last in zip(samples, samples[WINDOW_S // SAMPLE_INTERVAL_S :], strict=False)
        ]
        main_s, worker_s, count_sum, duration_s = max(windows, key=lambda row: row[2] / row[3])
        ballot_count = max(count_sum / len(self.servers), 1)
        print(
            f"window: {ballot_count / duration_s:.1f} ballots/s; ms a ballot: "
            f"{1000 * main_s / ballot_count:.2f} main, {1000 * worker_s / ballot_count:.2f} workers"
        )

    async def _sum_metrics(self, time_s: float) -> list[float]:
        await asyncio.sleep(self.manifest.opens_at_s + time_s - time.time())
        rows = await asyncio.gather(*map(self._fetch_metrics, range(len(self.servers))))
        return [*(sum(column) for column in zip(*rows, strict=True)), time.monotonic()]

    async def _fetch_metrics(self, server_index: int) -> list[float]:
        async with ApiClient(self.manifest, server_index) as client:
            body = await retry_request(partial(client.get_bytes, "/metrics"), 5, 0.1)
        metrics = dict(line.split(" ", 1) for line in body.decode().splitlines())
        return [float(metrics[name]) for name in METRIC_NAMES]


async def start_on_cores(start, server, cores: list[int]) -> None:
    """Start `server`, whose workers inherit `cores`."""
    own_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    await start(server)
    os.sched_setaffinity(0, own_cores)


if __name__ == "__main__":
    Simulation.cluster_class = MeasuredCluster
    run_command(["simulate", *sys.argv[1:]])
