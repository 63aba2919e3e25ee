"""Feeds the ledger signed clusters, and measures its servers' CPU time and the commit latency.

Each server is one process with the production replica, election rules, TLS transport and storage,
but without gateways or evidence. Regions are 30 to 90 ms apart. Every server opens clusters at
Poisson times, and submits each subtotal once its opening has committed and OPEN_DURATION_S has
passed. Latency is from an entry's due time to its commit on the server that submitted it.

Run from the repository root: python -m benchmarks.cluster_feed
"""

import asyncio
import gc
from dataclasses import dataclass, field
from functools import partial
from random import Random
from statistics import mean, median, quantiles
from time import monotonic, process_time
from unittest.mock import patch

import click
from msgspec.structs import replace

from benchmarks import replica_processes
from benchmarks.replica_processes import Worker, start_workers, wait_until
from ruvera.consensus.replica import Replica
from ruvera.election.entries import ClusterOpened, Entry, Verdict, encode_entry
from ruvera.election.limits import compute_holder_count
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import ElectionState
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.storage import initialize_data_directory
from tests.support.elections import TestElection, create_test_election
from tests.support.ledgers import add_signature, attest_subtotal, create_subtotal, open_ledger

ROLL_SIZE = 2_000_000
CLUSTER_SIZE = 24
OPEN_DURATION_S = 1.0
WARM_UP_S = 3.0
TIMEOUT_S = 120.0


@dataclass(frozen=True)
class Cluster:
    """The two entries of one cluster, which opens `offset_s` after the start."""

    offset_s: float
    cluster_id: bytes
    opening: bytes
    subtotal: bytes


@dataclass
class Report:
    """What one server observed. The CPU share and the latencies exclude WARM_UP_S."""

    cluster_count: int
    term: int
    is_leader: bool
    cpu_share: float = 0.0
    latencies_s: list[float] = field(default_factory=list)


def create_clusters(
    worker: Worker, state: ElectionState, clusters_per_s: float, duration_s: float
) -> list[Cluster]:
    """Return the clusters that `worker` coordinates. No two servers share a voter."""
    election, manifest, rng = worker.election, state.manifest, Random(worker.index)
    voters = range(worker.index, ROLL_SIZE, manifest.server_count)
    voters = rng.sample(voters, len(voters))
    holders = tuple(range(compute_holder_count(manifest)))
    clusters, offset_s = [], 0.0
    while (offset_s := offset_s + rng.expovariate(clusters_per_s)) < duration_s:
        cluster_id, members = rng.randbytes(32), tuple(voters.pop() for _ in range(CLUSTER_SIZE))
        opening = ClusterOpened(cluster_id, worker.index, members, holders)
        subtotal = create_subtotal(manifest, state.election_key, cluster_id, members, [7], rng)
        entries = (
            add_signature(election, opening, worker.index),
            attest_subtotal(election, subtotal, state.prefix_digest),
        )
        clusters.append(Cluster(offset_s, cluster_id, *map(encode_entry, entries)))
    return clusters


class FedServer:
    """One process's replica, which lasts across the tasks of a run."""

    instance: "FedServer"

    def __init__(self, worker: Worker) -> None:
        data_directory = worker.directory / "data"
        initialize_data_directory(data_directory, worker.election.manifest)
        self.machine = ElectionMachine(worker.election.manifest)
        self.clusters: list[Cluster] = []
        self._replica_context = worker.run_replica(data_directory, self.machine)
        self.replica: Replica = self._replica_context.__enter__()
        self._commit_events: dict[bytes, asyncio.Event] = {}
        self.machine.subscribe(self._handle_entry)

    async def commit_entry(self, cluster_id: bytes, payload: bytes, due_s: float) -> float:
        """Submit `payload` at the monotonic time `due_s`, and return its latency."""
        await asyncio.sleep(due_s - monotonic())
        self._commit_events[cluster_id] = event = asyncio.Event()
        self.replica.submit(payload)
        await event.wait()
        return monotonic() - due_s

    def _handle_entry(self, _index: int, entry: Entry, _verdict: Verdict) -> None:
        cluster_id = getattr(getattr(entry, "subtotal", entry), "cluster_id", None)
        if event := self._commit_events.pop(cluster_id, None):
            event.set()


async def start_server(worker: Worker) -> None:
    """Start the replica of `worker`, and wait until it is live."""
    FedServer.instance = server = FedServer(worker)
    await wait_until(lambda: server.replica.is_live, TIMEOUT_S)


async def prepare_server(
    key_payloads: list[bytes], clusters_per_s: float, duration_s: float, worker: Worker
) -> None:
    """Commit the key generation in `key_payloads`, and sign this server's clusters."""
    server = FedServer.instance
    if server.replica.is_leader:
        for payload in key_payloads:
            server.replica.submit(payload)
            await asyncio.sleep(0.02)
    await wait_until(lambda: server.machine.committed.election_key is not None, TIMEOUT_S)
    server.clusters = await asyncio.to_thread(
        create_clusters, worker, server.machine.committed, clusters_per_s, duration_s
    )
    gc.collect()
    reduce_collection_pauses()


async def feed_clusters(start_s: float, duration_s: float, _worker: Worker) -> Report:
    """Submit this server's clusters from the monotonic time `start_s` on."""
    server = FedServer.instance
    report = Report(len(server.clusters), server.replica.term, server.replica.is_leader)

    async def commit_cluster(cluster: Cluster) -> None:
        due_s = start_s + cluster.offset_s
        for payload in (cluster.opening, cluster.subtotal):
            latency_s = await server.commit_entry(cluster.cluster_id, payload, due_s)
            if due_s >= start_s + WARM_UP_S:
                report.latencies_s.append(latency_s)
            due_s += max(OPEN_DURATION_S, latency_s)

    async with asyncio.timeout(duration_s + TIMEOUT_S), asyncio.TaskGroup() as tasks:
        for cluster in server.clusters:
            tasks.create_task(commit_cluster(cluster))
        await asyncio.sleep(start_s + WARM_UP_S - monotonic())
        first_s, first_cpu_s = monotonic(), process_time()
        await asyncio.sleep(start_s + duration_s - monotonic())
        report.cpu_share = (process_time() - first_cpu_s) / (monotonic() - first_s)
    return report


async def read_outcome(ballot_count: int, _worker: Worker) -> tuple[int, bytes]:
    """Wait until this server has counted `ballot_count` ballots. Return its term and its root."""
    server = FedServer.instance
    await wait_until(lambda: server.machine.committed.ballot_count == ballot_count, TIMEOUT_S)
    return server.replica.term, server.replica.checkpoint.root


def format_result(reports: list[Report], has_term_changed: bool) -> str:
    """Return the figures of one run."""
    shares = sorted(item.cpu_share for item in reports if not item.is_leader)
    (leader_share,) = (item.cpu_share for item in reports if item.is_leader)
    percentiles_s = quantiles([value for item in reports for value in item.latencies_s], n=100)
    return (
        f"{sum(item.cluster_count for item in reports)} clusters counted on all "
        f"{len(reports)} servers; new term: {has_term_changed}\n"
        f"CPU: leader {leader_share:.1%}, busiest follower {shares[-1]:.1%}, "
        f"median follower {median(shares):.2%}, mean follower {mean(shares):.2%}\n"
        f"commit p50 {percentiles_s[49]:.3f} s, p99 {percentiles_s[98]:.3f} s"
    )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--rate", "clusters_per_s", default=350.0, show_default=True, help="Clusters/s.")
@click.option("--duration-s", default=23.0, show_default=True, help="Including the warm-up.")
@click.option("--delay-factor", default=1.0, show_default=True, help="Scales the round trips.")
def run_benchmark(
    server_count: int, clusters_per_s: float, duration_s: float, delay_factor: float
) -> None:
    """Run the feed once. It fails unless every server counts every ballot, under one root."""
    election = create_test_election(server_count, 1)
    manifest = replace(election.manifest, roll_size=ROLL_SIZE)
    election = TestElection(manifest, election.roll, election.identities, ())
    key_payloads = [payload for payload, _ in open_ledger(election).log]
    round_trips_s = [
        [delay_factor * value_s for value_s in row] for row in replica_processes.ROUND_TRIPS_S
    ]
    with (
        patch.object(replica_processes, "ROUND_TRIPS_S", round_trips_s),
        start_workers(election) as run_task,
    ):
        run_task(start_server)
        run_task(partial(prepare_server, key_payloads, clusters_per_s / server_count, duration_s))
        reports = run_task(partial(feed_clusters, monotonic() + 1, duration_s))
        ballot_count = CLUSTER_SIZE * sum(item.cluster_count for item in reports)
        terms, roots = zip(*run_task(partial(read_outcome, ballot_count)), strict=True)
    if len(set(roots)) != 1:
        raise click.ClickException("the servers ended with different roots")
    click.echo(format_result(reports, max(terms) != min(item.term for item in reports)))


if __name__ == "__main__":
    run_benchmark()
