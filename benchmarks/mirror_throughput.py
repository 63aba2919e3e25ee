"""Prints a mirror's delay during voting, and the rate at which an empty one catches up.

The servers are real processes, and the election is open, so their budget for readers applies.
Run from the repository root: python -m benchmarks.mirror_throughput
"""

import asyncio
import time
from collections.abc import AsyncIterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import asynccontextmanager, closing
from multiprocessing import get_context
from pathlib import Path
from random import SystemRandom
from statistics import quantiles
from tempfile import TemporaryDirectory

import click

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import Credential
from ruvera.election.entries import Entry, Verdict
from ruvera.election.manifest import Manifest, load_manifest
from ruvera.server.database import Database
from ruvera.server.storage import GroupCommitStorage
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.trustee.http_network import open_http_network
from ruvera.trustee.ledger_copy import LedgerCopy
from ruvera.trustee.mirror import Mirror

CONCURRENT_CAST_COUNT = 60
# The last voters would wait for companions.
SURPLUS_VOTER_COUNT = 100


class EntryTimes(dict[int, float]):
    """A MirrorListener that records the Unix time of each ledger index."""

    def handle_load(self, ledger: LedgerCopy) -> None:
        pass

    def handle_entry(self, index: int, entry: Entry, verdict: Verdict) -> None:
        self[index] = time.time()


def cast_ballots(directory: Path, credentials: list[Credential]) -> list[tuple[int, float]]:
    """Return the ledger index and the Unix time of each receipt, but for the last ones."""
    manifest, slots = load_manifest(directory), asyncio.Semaphore(CONCURRENT_CAST_COUNT)

    async def cast_ballot(credential: Credential) -> tuple[int, float]:
        async with slots:
            result = await VoterClient(manifest, None, credential, MemoryStateStore()).cast(0)
        if result.receipt is None:
            raise RuntimeError(f"a cast ended with {result.outcome}")
        return result.receipt.entry.index, time.time()

    async def cast_all() -> list[tuple[int, float]]:
        casts = asyncio.as_completed([asyncio.create_task(cast_ballot(c)) for c in credentials])
        return [await next(casts) for _ in range(len(credentials) - SURPLUS_VOTER_COUNT)]

    return asyncio.run(cast_all())


@asynccontextmanager
async def start_mirror(
    manifest: Manifest, directory: Path, times_s: EntryTimes
) -> AsyncIterator[Mirror]:
    with (
        closing(Database(directory, manifest.digest)) as database,
        closing(GroupCommitStorage(database)) as storage,
    ):
        async with open_http_network(manifest) as network, asyncio.TaskGroup() as group:
            mirror = Mirror(manifest, storage, network, SystemRandom(), [times_s])
            task = group.create_task(mirror.run_forever())
            yield mirror
            task.cancel()


async def wait_for_ballots(mirror: Mirror, ballot_count: int) -> None:
    while not (
        mirror.is_loaded
        and (status := mirror.get_status()).ballot_count >= ballot_count
        and not status.missing_evidence_count
    ):
        await asyncio.sleep(0.01)


async def measure_mirror(directory: Path, servers: int, ballots: int, processes: int) -> None:
    voter_count = ballots + processes * SURPLUS_VOTER_COUNT
    async with LocalCluster(directory, servers, voter_count) as cluster:
        await cluster.start(time.time(), time.time() + 86_400)
        await cluster.wait_until_open()
        credentials = [cluster.get_credential(index) for index in range(voter_count)]
        times_s, start_s = EntryTimes(), time.monotonic()
        async with start_mirror(cluster.manifest, directory / "mirror", times_s) as mirror:
            with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
                futures = [
                    pool.submit(cast_ballots, cluster.election_directory, credentials[i::processes])
                    for i in range(processes)
                ]
                receipts = await asyncio.gather(*map(asyncio.wrap_future, futures))
            rate = 60 * ballots / (time.monotonic() - start_s)
            await wait_for_ballots(mirror, ballots)
            await asyncio.sleep(2)
        delays_s = [times_s[index] - time_s for items in receipts for index, time_s in items]
        percentiles = quantiles(delays_s, n=100)
        click.echo(
            f"At {rate:,.0f} ballots a minute, an entry is durable {percentiles[49]:.2f} s (p50), "
            f"{percentiles[98]:.2f} s (p99) and at most {max(delays_s):.2f} s after its receipt."
        )
        for run in range(3):
            start_s, start_cpu_s = time.monotonic(), time.process_time()
            async with start_mirror(cluster.manifest, directory / str(run), EntryTimes()) as mirror:
                await wait_for_ballots(mirror, ballots)
                count = mirror.get_status().ballot_count
            click.echo(
                f"An empty mirror copies {60 * count / (time.monotonic() - start_s):,.0f} ballots "
                f"a minute, with {1e3 * (time.process_time() - start_cpu_s) / count:.3f} ms of CPU "
                "time for each."
            )


@click.command()
@click.option("--servers", default=5, show_default=True)
@click.option("--ballots", default=10_000, show_default=True)
@click.option("--processes", default=4, show_default=True, help="Processes that cast ballots.")
def main(servers: int, ballots: int, processes: int) -> None:
    with TemporaryDirectory() as directory:
        asyncio.run(measure_mirror(Path(directory), servers, ballots, processes))


if __name__ == "__main__":
    main()
