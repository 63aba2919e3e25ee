"""A test election whose servers and trustees are processes on this machine."""

import asyncio
import shutil
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.election.question import Question
from ruvera.net.descriptor_limit import raise_descriptor_limit
from ruvera.server.storage import initialize_data_directory
from ruvera.simulator.election_setup import (
    DEFAULT_TRUSTEE_COUNT,
    ServerAddress,
    derive_credential,
    derive_roll,
    get_key_directory,
    prepare_election,
    stamp_election,
)
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.processes import reserve_port
from ruvera.simulator.questions import build_default_question
from ruvera.simulator.schedule import SHORT_GRACE_S
from ruvera.simulator.server_process import LOOPBACK_HOST, ServerProcess, watch_for_crashes
from ruvera.simulator.tasks import run_with_background
from ruvera.simulator.trustee_processes import create_trustee_processes
from ruvera.simulator.workload import REGION_COUNT

_OPEN_TIMEOUT_S = 600


class LocalCluster:
    """Keys, roll and processes in `directory`. Server i is in region i mod 4.

    Use it with `async with`, which kills the processes on exit:

        async with LocalCluster(directory, server_count=5, roll_size=100) as cluster:
            await cluster.start(opens_at_s=time.time(), closes_at_s=time.time() + 600)
            await cluster.wait_until_open()
    """

    manifest: Manifest
    server_module = "ruvera.simulator.server_main"

    def __init__(
        self,
        directory: Path,
        server_count: int,
        roll_size: int,
        option_count: int = 2,
        seed: int = 0,
        log_directory: Path | None = None,
        questions: Sequence[Question] = (),
        trustee_count: int = DEFAULT_TRUSTEE_COUNT,
        has_trustee_key: bool = False,
        worker_count: int = 0,
    ) -> None:
        self.directory = directory
        self.election_directory = directory / "election"
        self._prepared_directory = directory / "prepared"
        self._log_directory = log_directory or directory / "logs"
        self._roll_size = roll_size
        self._questions = questions or (build_default_question(option_count),)
        self._seed = seed
        self._has_trustee_key = has_trustee_key
        self._port_reservations = ExitStack()
        self.servers = [
            ServerProcess(
                self.server_module,
                self.election_directory,
                get_key_directory(self._prepared_directory, index),
                directory / "data" / str(index),
                self._log_directory / f"server-{index}.log",
                worker_count,
            )
            for index in range(server_count)
        ]
        self.trustees = create_trustee_processes(
            trustee_count,
            self._prepared_directory,
            self.election_directory,
            directory / "data",
            self._log_directory,
        )
        self.processes = [*self.servers, *self.trustees]

    async def __aenter__(self) -> Self:
        raise_descriptor_limit()
        with ExitStack() as stack:
            ports = [
                stack.enter_context(reserve_port(LOOPBACK_HOST)).getsockname()[1]
                for _ in range(2 * len(self.servers))
            ]
            addresses = [
                ServerAddress(LOOPBACK_HOST, index % REGION_COUNT, ports.pop(), ports.pop())
                for index in range(len(self.servers))
            ]
            roll = derive_roll(self._seed, self._roll_size)
            prepare_election(
                self._prepared_directory,
                addresses,
                roll,
                self._questions,
                len(self.trustees),
                self._has_trustee_key,
            )
            self._log_directory.mkdir(parents=True, exist_ok=True)
            self._port_reservations = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        with self._port_reservations:
            await self._kill_processes()

    def get_credential(self, voter_index: int) -> Credential:
        """Return the test credential of `voter_index`."""
        return derive_credential(self._seed, voter_index)

    async def start(
        self, opens_at_s: float, closes_at_s: float, grace_s: float = SHORT_GRACE_S
    ) -> None:
        """Write `manifest` with these Unix times, then initialize and start every process."""
        self.manifest = stamp_election(
            self._prepared_directory, self.election_directory, opens_at_s, closes_at_s, grace_s
        )
        for server in self.servers:
            initialize_data_directory(server.data_directory, self.manifest)
        for trustee in self.trustees:
            trustee.data_directory.mkdir()
        for process in self.processes:
            await process.start()

    async def discard_election(self) -> None:
        """Kill the processes and delete their data, so that `start` can be called again."""
        await self._kill_processes()
        shutil.rmtree(self.election_directory)
        shutil.rmtree(self.directory / "data")

    async def wait_until_open(self) -> float:
        """Wait until every server is live and has the election key; return key generation time."""
        async with Monitor(self.manifest) as monitor:
            opening = monitor.wait_until_open(_OPEN_TIMEOUT_S)
            return await run_with_background(opening, self.watch_for_crashes())

    async def watch_for_crashes(self) -> None:
        """Run until cancelled, or raise RuveraError when a process exits by itself."""
        await watch_for_crashes(self.processes)

    async def _kill_processes(self) -> None:
        await asyncio.gather(*(process.kill() for process in self.processes))
