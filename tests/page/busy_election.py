"""A local election with a steady stream of Python voters, for web/benchmarks."""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.simulator.local_cluster import LocalCluster
from tests.page.election_controller import ElectionController, cast_ballots

ROLL_SIZE = 20_000
BALLOTS_PER_S = 50
PROCESS_COUNT = 4
LAST_VOTER_TIMEOUT_S = 2


def run_voters(manifest: Manifest, credentials: list[Credential]) -> None:
    """The last voters of the stream give up, since too few of them may be left for a cluster."""
    interval_s = PROCESS_COUNT / BALLOTS_PER_S
    casts = cast_ballots(manifest, credentials, 0, interval_s)
    with suppress(TimeoutError):
        asyncio.run(asyncio.wait_for(casts, len(credentials) * interval_s + LAST_VOTER_TIMEOUT_S))


class StreamController(ElectionController):
    pool: ProcessPoolExecutor

    async def stream_ballots(self, voter_indexes: list[int]) -> None:
        manifest = self.cluster.manifest
        credentials = list(map(self.cluster.get_credential, voter_indexes))
        futures = [
            self.pool.submit(run_voters, manifest, credentials[index::PROCESS_COUNT])
            for index in range(PROCESS_COUNT)
        ]
        await asyncio.gather(*map(asyncio.wrap_future, futures))


async def run_election(server_count: int, option_count: int, duration_s: int) -> None:
    context = multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as path, ProcessPoolExecutor(PROCESS_COUNT, context) as pool:
        async with LocalCluster(Path(path), server_count, ROLL_SIZE, option_count) as cluster:
            await cluster.start(time.time(), time.time() + duration_s)
            await cluster.wait_until_open()
            controller = StreamController(cluster)
            controller.pool = pool
            await controller.serve_commands()


if __name__ == "__main__":
    asyncio.run(run_election(*map(int, sys.argv[1:])))
