"""An election whose servers have a fixed share of one core, with probes of its interfaces (Linux).

The servers and the busy loops run on the first core of this process's affinity. The devices, the
trustees and the probes run on the others.
"""

import asyncio
import json
import math
import os
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from datetime import UTC, datetime
from itertools import count
from pathlib import Path
from random import SystemRandom
from typing import NamedTuple, Self

from msgspec.structs import replace

from benchmarks.host_sampler import CALIBRATION_ITERATION_COUNT, fetch_metrics
from ruvera.admin.officer_key import get_default_key_path, load_or_create_officer_key
from ruvera.cli.status import BLOCKED_EXIT_STATUS
from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.manifest import encode_manifest, load_manifest
from ruvera.errors import RuveraError
from ruvera.simulator.election_setup import _TEMPLATE_FILE
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.processes import kill_child
from ruvera.simulator.server_process import ServerProcess
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.tasks import run_with_background, sleep_until
from ruvera.trustee.process import STATUS_FILE

CORES = sorted(os.sched_getaffinity(0))
SAMPLE_INTERVAL_S = 3
MONITOR_INTERVAL_S = 10
PROBE_TIMEOUT_S = 60
# It prints the CPU time of the fixed loop of `measure_loop_ms`.
BUSY_LOOP_CODE = f"""
import os, time
while os.getppid() == {os.getpid()}:
    start_s = time.process_time()
    sum(index * index % 7 for index in range({CALIBRATION_ITERATION_COUNT}))
    print(1000 * (time.process_time() - start_s), flush=True)
"""


class Sample(NamedTuple):
    """The metrics of one server, or the `ledger_entries` and `stored_ballots` of one trustee."""

    time_s: float
    index: int
    values: dict[str, float]


class CpuShortage(NamedTuple):
    """Further busy loops on the servers' core."""

    start_s: float
    duration_s: float
    busy_loop_count: int


def add_officer_key(prepared_directory: Path, key_path: Path) -> None:
    """Make the elections of `prepared_directory` amendable with a new key in `key_path`."""
    key = load_or_create_officer_key(key_path, SystemRandom())
    path = prepared_directory / _TEMPLATE_FILE
    path.write_bytes(encode_manifest(replace(load_manifest(path), officer_key=key.public_key)))


def pin_process(process: ServerProcess, cores: list[int]) -> None:
    """Move every thread of `process` to `cores`, if it is running."""
    if process._process is not None:
        with suppress(ProcessLookupError, FileNotFoundError):
            for thread in Path(f"/proc/{process._process.pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores)


@asynccontextmanager
async def run_busy_loops(loop_count: int) -> AsyncIterator[list[asyncio.StreamReader]]:
    """Compete with the servers for their core, so that few device cores can overload them."""
    async with AsyncExitStack() as stack:
        outputs = []
        for _ in range(loop_count):
            # Each has a session like each server, since Linux may divide a core among sessions.
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-S", "-c", BUSY_LOOP_CODE),
                stdout=asyncio.subprocess.PIPE,
                start_new_session=True,
            )
            os.sched_setaffinity(process.pid, CORES[:1])
            stack.push_async_callback(kill_child, process)
            outputs.append(process.stdout)
        yield outputs


class AmendableCluster(LocalCluster):
    """Has an officer's key."""

    async def __aenter__(self) -> Self:
        await super().__aenter__()
        add_officer_key(self._prepared_directory, get_default_key_path(self.election_directory))
        return self


class ProbedSimulation(Simulation):
    """`probes` has the (start_s, duration_s) of each probe by name. A failed one lasts forever.

    Each `amend extend` moves the closing time by one second. None starts after the close.
    """

    cluster_class = AmendableCluster

    def __init__(
        self,
        options: SimulationOptions,
        busy_loop_count: int,
        shortage: CpuShortage | None,
        on_sample: Callable[[float], None],
    ) -> None:
        super().__init__(options, lambda line: None if "devices finished" in line else print(line))
        self.probes = defaultdict[str, list[tuple[float, float]]](list)
        self.server_samples: list[Sample] = []
        self.trustee_samples: list[Sample] = []
        # The time of each fixed loop on the servers' core, and its CPU time in milliseconds.
        self.loop_samples: list[tuple[float, float]] = []
        self._busy_loop_count = busy_loop_count
        self._shortage = shortage
        self._on_sample = on_sample

    async def _run_election(self, cluster, pool, monitor):
        self._cluster, self._get_time_s = cluster, monitor.get_elapsed_s
        self.records = pool.records
        # At its default interval, the monitor would take a tenth of a server's share.
        monitor._probe_interval_s = MONITOR_INTERVAL_S
        other_cores = CORES[1:] or CORES
        for process_id in (0, *(process.pid for process in pool._processes)):
            os.sched_setaffinity(process_id, other_cores)
        for trustee in cluster.trustees:
            pin_process(trustee, other_cores)
        async with run_busy_loops(self._busy_loop_count) as outputs:
            return await run_with_background(
                super()._run_election(cluster, pool, monitor),
                *map(self._sample_server, range(len(cluster.servers))),
                *map(self._sample_busy_loop, outputs),
                self._sample_trustees(),
                self._inject_shortage(),
                self._repeat_probe("welcome", self._fetch_welcome, 5, math.inf),
                self._repeat_probe("status", self._run_status, 10, math.inf),
                self._repeat_probe("amend extend", self._run_extension, 25, self._close_s),
            )

    async def _inject_shortage(self) -> None:
        if shortage := self._shortage:
            start_s = self._cluster.manifest.opens_at_s + shortage.start_s
            await sleep_until(start_s)
            async with run_busy_loops(shortage.busy_loop_count):
                await sleep_until(start_s + shortage.duration_s)

    async def _sample_server(self, index: int) -> None:
        """Also pin the server, which after a restart runs on the other cores until it answers."""
        server = self._cluster.servers[index]
        pin_process(server, CORES[:1])
        await asyncio.sleep(SAMPLE_INTERVAL_S * index / len(self._cluster.servers))
        async with ApiClient(self._cluster.manifest, index) as client:
            while True:
                if values := await fetch_metrics(client, PROBE_TIMEOUT_S):
                    pin_process(server, CORES[:1])
                    self.server_samples.append(Sample(self._get_time_s(), index, values))
                await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def _sample_busy_loop(self, output: asyncio.StreamReader) -> None:
        async for line in output:
            self.loop_samples.append((self._get_time_s(), float(line)))

    async def _sample_trustees(self) -> None:
        while True:
            for index, trustee in enumerate(self._cluster.trustees):
                with suppress(FileNotFoundError):
                    copy = json.loads((trustee.data_directory / STATUS_FILE).read_bytes())["mirror"]
                    values = {
                        "ledger_entries": copy["ledger_size"],
                        "stored_ballots": copy["ballot_count"],
                    }
                    self.trustee_samples.append(Sample(self._get_time_s(), index, values))
            self._on_sample(self._get_time_s())
            await asyncio.sleep(1)

    async def _repeat_probe(
        self, name: str, probe: Callable[[int], Awaitable[None]], interval_s: float, end_s: float
    ) -> None:
        for index in count(1):
            await sleep_until(self._cluster.manifest.opens_at_s + index * interval_s)
            start_s = self._get_time_s()
            if start_s < (index + 1) * interval_s and start_s < end_s:
                try:
                    await asyncio.wait_for(probe(index), PROBE_TIMEOUT_S)
                    self.probes[name].append((start_s, self._get_time_s() - start_s))
                except (OSError, RuveraError) as error:
                    print(f"{name} at {start_s:.0f} s failed: {error!r}")
                    self.probes[name].append((start_s, math.inf))

    async def _fetch_welcome(self, index: int) -> None:
        manifest = self._cluster.manifest
        credential = self._cluster.get_credential(index % manifest.roll_size)
        async with VoterClient(manifest, None, credential, MemoryStateStore()) as client:
            await client.wait_for_status()

    async def _run_status(self, _index: int) -> None:
        await self._run_command(["status"], (0, BLOCKED_EXIT_STATUS))

    async def _run_extension(self, index: int) -> None:
        closes_at_s = math.ceil(max(self._cluster.manifest.closes_at_s, time.time() + 10)) + index
        closing = datetime.fromtimestamp(closes_at_s, UTC).isoformat()
        await self._run_command(["amend", "extend", closing, "--yes"], (0,))

    async def _run_command(self, arguments: list[str], exit_statuses: tuple[int, ...]) -> None:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "ruvera", *arguments),
            *("--election", self._cluster.election_directory),
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            start_new_session=True,
        )
        try:
            _, error_output = await process.communicate()
        finally:
            await kill_child(process)
        if process.returncode not in exit_statuses:
            raise RuveraError(f"exit status {process.returncode}: {error_output.decode()[-300:]}")
