"""Commit latency of 200 busy one-core servers, in virtual time with a CPU cost model.

Bare replicas share their cores with random background jobs. The costs are those of machines whose
network runs through tunnels. Latency is from a submission to its commit on the same server.

Run from the repository root: python -m benchmarks.loaded_rounds
"""

from collections import Counter, deque
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise, product
from statistics import mean, quantiles
from typing import Any

import click

from benchmarks.virtual_replay import REGION_ROUND_TRIPS_MS
from ruvera.consensus.endorsement_collector import Batch
from ruvera.consensus.leader import Leader
from ruvera.consensus.messages import URGENT_MESSAGE_TYPES
from ruvera.crypto.signing import VerifyingKey
from ruvera.election.checkpoint import Checkpoint
from ruvera.node.server_loads import IDLE_LOAD
from ruvera.serialization import Record, encode
from tests.simulation.harness import world
from tests.simulation.harness.world import Host, SimulatedRuntime
from tests.support.replicas import Server, start_cluster

WARM_UP_S = 4.0
DURATION_S = 6.0
PAYLOAD_BYTES = 700
CALLBACK_COST_S = 6e-5
# Of sending or receiving one write, with its TCP acknowledgement.
WRITE_COST_S = 3.2e-4
BYTE_COST_S = 1e-8
VERIFICATION_COST_S = 1e-4
ADMISSIBILITY_COST_S = 6e-4
ENTRY_COST_S = 7e-5
FSYNC_COST_S = 5e-4
# Nine of ten background jobs are short, and the others verify a cluster's evidence.
JOB_DURATIONS_S = (*[0.001] * 9, 0.015)
# The leader and the endorsers have no role, but still redirect devices.
EXEMPT_LOAD = 0.2
# An entry's serial waits. Round 1 prepares it, round 2 commits it, and round 3 announces that.
WAIT_NAMES = (
    *("submission", "queue", "endorsement 1", "quorum 1"),
    *("pacing 2", "endorsement 2", "quorum 2"),
    *("pacing 3", "endorsement 3", "delivery"),
)


class Core(SimulatedRuntime):
    """Runs one callback at a time, and writes to its peers after the callbacks that are queued."""

    cost_s = 0.0

    def __init__(self, host: Host[Any]) -> None:
        super().__init__(host)
        self.slowdown = self.busy_s = 0.0
        self.write_count = 0
        self._queue: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._is_busy = False
        self._outbox: dict[int, list[Record]] = {}

    def execute(self, callback: Callable[..., None], arguments: tuple[Any, ...] = ()) -> None:
        self._queue.append((callback, arguments))
        if not self._is_busy:
            self._run_next_callback()

    def broadcast(self, receiver_indexes: Any, message: Record) -> None:
        for receiver in receiver_indexes:
            if not self.slowdown or receiver == self.server_index:
                super().broadcast([receiver], message)
                continue
            self._outbox.setdefault(receiver, []).append(message)
            if type(message) in URGENT_MESSAGE_TYPES:
                self._write_messages(receiver)
            else:
                self._queue.append((self._write_messages, (receiver,)))

    def run_background_jobs(self, get_load: Callable[[], float]) -> None:
        """Keep this core busy for the share `get_load()` of the time."""
        self.execute(charge_core, (self.rng.choice(JOB_DURATIONS_S) / self.slowdown,))
        delay_s = self.rng.expovariate(get_load() / mean(JOB_DURATIONS_S))
        self.world.schedule(delay_s, self.run_background_jobs, get_load)

    def _write_messages(self, receiver: int) -> None:
        messages, peer = self._outbox.pop(receiver, None), self.world.hosts[receiver]
        if messages is None:
            return
        items = [(item.__struct_config__.tag, encode(item)) for item in messages]
        cost_s = WRITE_COST_S + BYTE_COST_S * sum(len(data) for _, data in items)
        charge_core(cost_s)
        self.write_count += 1
        delay_s = max(REGION_ROUND_TRIPS_MS[self.host.region][peer.region], 1) / 2000
        delay_s += self.slowdown * Core.cost_s
        peer.runtime.schedule(
            delay_s, peer.runtime._read_messages, self.server_index, items, cost_s
        )

    def _read_messages(self, sender: int, items: list[tuple[str, bytes]], cost_s: float) -> None:
        charge_core(cost_s)
        self.write_count += 1
        for tag, data in items:
            self.handle_message(sender, tag, data)

    def _run_next_callback(self) -> None:
        self._is_busy = bool(self._queue)
        if self._queue:
            callback, arguments = self._queue.popleft()
            is_fsync = getattr(callback, "__name__", "") == "_finish_fsync"
            Core.cost_s = FSYNC_COST_S if is_fsync else CALLBACK_COST_S
            super().execute(callback, arguments)
            self.busy_s += self.slowdown * Core.cost_s
            self.world.schedule(self.slowdown * Core.cost_s, self._run_next_callback)


def charge_core(cost_s: float) -> None:
    """Add `cost_s` to the running callback."""
    Core.cost_s += cost_s


def install_costs(on_commit: Callable[[Server, bytes], None]) -> None:
    """Charge signatures and entries. No signature is verified, since all servers are honest."""

    def append_entry(server: Server, payload: bytes, *arguments: Any) -> bytes:
        is_prevalidated = len(arguments) > 1 and arguments[1]
        charge_core(ENTRY_COST_S + (0 if is_prevalidated or arguments[0] else ADMISSIBILITY_COST_S))
        server.entries.append((payload, b"accepted"))
        return b"accepted"

    def commit_entries(server: Server, size: int) -> None:
        for payload, _ in server.entries[server.committed_size : size]:
            charge_core(ENTRY_COST_S)
            on_commit(server, payload)
        server.committed_size = size

    VerifyingKey.verify = lambda *_: charge_core(VERIFICATION_COST_S)
    Server.is_admissible = lambda *_: charge_core(ADMISSIBILITY_COST_S) or True
    Server.append, Server.commit = append_entry, commit_entries


def trace_entries(leader: Leader, get_time_s: Callable[[], float]) -> dict[bytes, list[float]]:
    """Return a table that receives the end time of each entry's waits on `leader`."""
    times_s: dict[bytes, list[float]] = {}
    log, collector = leader._context.log, leader.endorsements

    def record_end(wait_name: str, payloads: Iterable[bytes]) -> None:
        for payload in payloads:
            if len(times_s.setdefault(payload, [])) == WAIT_NAMES.index(wait_name):
                times_s[payload].append(get_time_s())

    def record_certificate(certificate: Checkpoint | None, prepared: str, committed: str) -> None:
        if certificate is not None:
            for name, end in (committed, certificate.size), (prepared, certificate.next_size):
                records = log.read_records(max(0, end - 1000), end)
                record_end(name, [record.payload for record in records])

    def record_request(certificate: Checkpoint | None, payloads: tuple[bytes, ...], _: Any) -> None:
        record_end("queue", payloads)
        record_certificate(certificate, "pacing 2", "pacing 3")

    def record_round(batch: Batch) -> None:
        record_end("endorsement 1", batch.payloads)
        record_certificate(batch.certificate, "endorsement 2", "endorsement 3")

    def call_before(owner: object, name: str, observer: Callable[..., None]) -> None:
        method = getattr(owner, name)
        setattr(owner, name, lambda *arguments: observer(*arguments) or method(*arguments))

    call_before(leader, "enqueue_payload", lambda _, payload: record_end("submission", [payload]))
    call_before(collector, "request_endorsements", record_request)
    call_before(leader, "_send_round", record_round)
    call_before(
        leader,
        "_certify_round",
        lambda _, pending: record_certificate(pending.statement, "quorum 1", "quorum 2"),
    )
    return times_s


def measure_case(case: tuple[int, float, int]) -> str:
    """Return the figures for entries a second, a median load and a seed. Use a fresh process."""
    entries_per_s, median_load, seed = case
    start_times_s, latencies_s, waits_s, counts = {}, [], [], Counter()

    def record_commit(server: Server, payload: bytes) -> None:
        if start_s := start_times_s.pop((server.index, payload), None):
            latencies_s.append(cluster.world.now_s - start_s)
            times_s = [start_s, *end_times_s[payload], cluster.world.now_s]
            if len(times_s) == len(WAIT_NAMES) + 1:  # The leader's own entries commit earlier.
                waits_s.append([end - start for start, end in pairwise(times_s)])

    world.SimulatedRuntime = Core
    VerifyingKey.verify = lambda *_: None
    cluster = start_cluster(200, seed)
    install_costs(record_commit)
    rng, cores = cluster.world.rng, [host.runtime for host in cluster.hosts]
    leader_index = cluster.find_leader()
    leader = cluster.get_replica(leader_index)
    end_times_s = trace_entries(
        leader._leader, lambda: cluster.world.now_s + cores[leader_index].slowdown * Core.cost_s
    )
    start_s = cluster.world.now_s - 0.01
    leader.set_load_source(
        lambda index: max(IDLE_LOAD, cores[index].busy_s / (cluster.world.now_s - start_s))
    )
    for index, core in enumerate(cores):
        core.slowdown = 1.1 if index == leader_index else rng.uniform(0.7, 1.4)
        load = min(median_load * core.slowdown * rng.uniform(0.8, 1.2), 0.8)
        core.run_background_jobs(
            lambda index=index, load=load: (
                min(EXEMPT_LOAD, load)
                if index == leader_index or index in leader.surge_endorsers
                else load
            )
        )

    def submit_entries(duration_s: float, is_timed: bool) -> None:
        for _ in range(int(duration_s * entries_per_s)):
            payload, server = cluster.create_payload().ljust(PAYLOAD_BYTES), rng.randrange(200)
            start_times_s[server, payload] = is_timed and cluster.world.now_s
            cores[server].schedule(0, cluster.get_replica(server).submit, payload)
            cluster.world.run_for(1 / entries_per_s)

    def read_counters() -> Counter:
        core, rounds = cores[leader_index], leader._leader._round_number
        writes = mean(item.write_count for item in cores)
        return Counter(busy=core.busy_s, writes=core.write_count, rounds=rounds, mean=writes)

    submit_entries(WARM_UP_S, is_timed=False)
    counts.subtract(read_counters())
    submit_entries(DURATION_S, is_timed=True)
    counts.update(read_counters())
    cluster.world.run_until(lambda: not start_times_s, 20)
    percentiles_s = quantiles(latencies_s, n=100)
    waits = zip(WAIT_NAMES, zip(*waits_s, strict=True), strict=True)
    return (
        f"{entries_per_s} entries/s, load {median_load}, seed {seed}: "
        f"p50 {1000 * percentiles_s[49]:.0f} ms, p99 {1000 * percentiles_s[98]:.0f} ms, "
        f"{counts['rounds'] / DURATION_S:.1f} rounds/s, "
        f"leader {counts['busy'] / DURATION_S:.0%} busy; reads and writes a second: "
        f"leader {counts['writes'] / DURATION_S:.0f}, mean {counts['mean'] / DURATION_S:.1f}\n"
        f"  mean waits, ms: {', '.join(f'{name} {1000 * mean(x):.0f}' for name, x in waits)}"
    )


@click.command()
@click.option(
    "--case",
    "cases",
    type=(int, float),
    multiple=True,
    default=((70, 0.15), (220, 0.35), (450, 0.55)),
    help="Entries a second, and the median server's background load.",
)
@click.option("--seeds", "seed_count", default=2, show_default=True)
@click.option("--processes", "process_count", default=6, show_default=True)
def run_benchmark(
    cases: tuple[tuple[int, float], ...], seed_count: int, process_count: int
) -> None:
    """Measure each case. A run fails unless every entry commits."""
    runs = [(*case, seed) for case, seed in product(cases, range(seed_count))]
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as executor:
        for line in executor.map(measure_case, runs):
            click.echo(line)


if __name__ == "__main__":
    run_benchmark()
