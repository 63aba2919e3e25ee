"""Bare replicas, one process each, on the production TLS transport and SQLite storage."""

import asyncio
import multiprocessing
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from socket import socket
from tempfile import TemporaryDirectory
from typing import Any

import uvloop
from msgspec.structs import replace

from ruvera.consensus.log import StateMachine
from ruvera.consensus.relay import RELAY_GROUP_SIZE
from ruvera.consensus.replica import Replica
from ruvera.election.identity import save_identity
from ruvera.election.manifest import Manifest
from ruvera.serialization import Record
from ruvera.server.database import Database
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.sockets import create_listening_socket
from ruvera.server.storage import GroupCommitStorage
from ruvera.server.tls import create_peer_contexts
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.elections import HOST, TestElection

ROUND_TRIPS_S = (
    (0.0, 0.03, 0.06, 0.09),
    (0.03, 0.0, 0.06, 0.09),
    (0.06, 0.06, 0.0, 0.03),
    (0.09, 0.09, 0.03, 0.0),
)


class DelayedRuntime(LoopRuntime):
    """Delays each message by half of ROUND_TRIPS_S. Server i is in region i mod 4."""

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        receivers_by_delay: dict[float, list[int]] = {}
        for receiver in receiver_indexes:
            delay_s = ROUND_TRIPS_S[self.server_index % 4][receiver % 4] / 2
            receivers_by_delay.setdefault(delay_s, []).append(receiver)
        for delay_s, receivers in receivers_by_delay.items():
            if delay_s:
                self.call_later(delay_s, partial(super().broadcast, receivers, message))
            else:
                super().broadcast(receivers, message)


@dataclass
class Worker:
    """One server process. Its connections outlive the replicas that run in it."""

    election: TestElection
    index: int
    directory: Path
    transport: PeerTransport
    runtime: DelayedRuntime | None = None

    @contextmanager
    def run_replica(
        self, data_directory: Path, machine: StateMachine, relay_group_size: int = RELAY_GROUP_SIZE
    ) -> Iterator[Replica]:
        """Run a replica for the duration of the block."""
        manifest = self.election.manifest
        signing_key = self.election.identities[self.index].signing_key
        with (
            closing(Database(data_directory, manifest.digest)) as database,
            closing(GroupCommitStorage(database)) as storage,
            closing(DelayedRuntime(self.transport)) as runtime,
        ):
            replica = Replica(
                runtime,
                storage,
                manifest,
                signing_key,
                machine,
                MemoryKeyDirectoryStore(),
                relay_group_size,
            )
            self.runtime = runtime
            replica.start()
            yield replica

    def dispatch_frame(self, sender: int, payload: memoryview) -> None:
        """Pass a frame to the current replica."""
        if self.runtime is not None:
            self.runtime.dispatch_frame(sender, payload)


Task = Callable[[Worker], Awaitable[Any]]


async def wait_until(predicate: Callable[[], bool], timeout_s: float) -> None:
    """Poll `predicate`, or raise TimeoutError after `timeout_s`."""
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(0.02)


@contextmanager
def start_workers(election: TestElection) -> Iterator[Callable[[Task], list[Any]]]:
    """Yield a function that runs a task in every server's process and returns the results."""
    sockets = [create_listening_socket(HOST, 0) for _ in election.identities]
    servers = tuple(
        replace(server, peer_port=listener.getsockname()[1])
        for server, listener in zip(election.manifest.servers, sockets, strict=True)
    )
    addresses = replace(election.manifest, servers=servers)
    fork = multiprocessing.get_context("fork")
    pipes, processes = [], []

    def run_task(task: Task) -> list[Any]:
        for pipe in pipes:
            pipe.send(task)
        return [pipe.recv() for pipe in pipes]

    with TemporaryDirectory(prefix="ruvera-ledger-") as root:
        try:
            for index, listener in enumerate(sockets):
                pipe, child_pipe = fork.Pipe()
                arguments = (election, addresses, index, Path(root), listener, child_pipe)
                process = fork.Process(target=lambda a=arguments: uvloop.run(_serve_tasks(*a)))
                process.start()
                child_pipe.close()
                pipes.append(pipe)
                processes.append(process)
            run_task(_wait_for_connections)
            yield run_task
        finally:
            for process in processes:
                process.kill()
            for process in processes:
                process.join()


async def _wait_for_connections(worker: Worker) -> None:
    peer_count = worker.election.manifest.server_count - 1
    await wait_until(lambda: worker.transport.connected_peer_count == peer_count, 180)


async def _serve_tasks(
    election: TestElection,
    addresses: Manifest,
    index: int,
    root: Path,
    listener: socket,
    pipe: Connection,
) -> None:
    directory = root / str(index)
    save_identity(election.identities[index], directory / "keys")
    transport = PeerTransport(addresses, index, create_peer_contexts(addresses, directory / "keys"))
    worker = Worker(election, index, directory, transport)
    transport.start(listener, worker.dispatch_frame)
    while True:
        task = await asyncio.to_thread(pipe.recv)
        await asyncio.to_thread(pipe.send, await task(worker))
