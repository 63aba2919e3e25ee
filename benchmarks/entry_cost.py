"""Measures the CPU time that every server spends on each cluster, live and after a restart.

One whole server of 200 runs on its real event loop and SQLite file. It is given the entries of
endorsed rounds directly, so the figures exclude the messages and signatures of each round.

Run from the repository root: python -m benchmarks.entry_cost
"""

import asyncio
import logging
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from time import process_time
from types import SimpleNamespace

import click
import uvloop
from msgspec.structs import replace

from benchmarks.replica_processes import wait_until
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import Lock, LogRecord
from ruvera.consensus.startup.mode import StartupMode
from ruvera.election.checkpoint import Checkpoint, QuorumKind, ServerSignature
from ruvera.election.closing_record import FileKeyDirectoryStore
from ruvera.election.entries import ClusterOpened, SubtotalCommitted, encode_entry
from ruvera.election.limits import compute_holder_count
from ruvera.ledger.state import ElectionState
from ruvera.node.node import TallyNode
from ruvera.server.database import Database
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.loop_runtime import LoopRuntime
from ruvera.server.storage import GroupCommitStorage, initialize_data_directory
from tests.support.elections import TestElection, create_test_election
from tests.support.ledgers import LedgerBuilder, create_subtotal, open_ledger

SERVER_COUNT = 200
ROLL_SIZE = 2_000_000
ROSTER_SIZE = 21
DROPOUT_PROBABILITY = 0.03
# A cluster stays open for about a second.
OPEN_ROUND_COUNT = 10
ROUNDS_PER_SAVE = 40
# A quorum's packed signatures, which each round stores.
SIGNATURES = bytes(103 * 66)


def create_ledger(roll_size: int) -> LedgerBuilder:
    """Return the ledger of an open election with `roll_size` members."""
    election = create_test_election(SERVER_COUNT, 1)
    manifest = replace(election.manifest, roll_size=roll_size)
    return open_ledger(TestElection(manifest, election.roll, election.identities, ()))


def generate_payloads(ledger: LedgerBuilder, cluster_count: int, open_count: int) -> list[bytes]:
    """Return the entries of `cluster_count` clusters, of which `open_count` overlap.

    Their signatures are random bytes, because only endorsers read them.
    """
    manifest, state, rng = ledger.manifest, ledger.state, ledger.rng
    voters = rng.sample(range(manifest.roll_size), cluster_count * ROSTER_SIZE)
    payloads, pending = [], deque()
    for offset in range(0, len(voters), ROSTER_SIZE):
        cluster_id, roster = rng.randbytes(32), tuple(voters[offset : offset + ROSTER_SIZE])
        holders = tuple(rng.sample(range(SERVER_COUNT), compute_holder_count(manifest)))
        opening = ClusterOpened(cluster_id, holders[0], roster, holders, 0, rng.randbytes(64))
        payloads.append(encode_entry(opening))
        members = [voter for voter in roster if rng.random() >= DROPOUT_PROBABILITY]
        subtotal = create_subtotal(manifest, state.election_key, cluster_id, members, [7], rng)
        attestations = tuple(ServerSignature(holder, rng.randbytes(64)) for holder in holders)
        fields = (holders, attestations, 1_800_000_000, rng.randbytes(32), state.prefix_digest)
        pending.append(encode_entry(SubtotalCommitted(subtotal, *fields)))
        if len(pending) > open_count:
            payloads.append(pending.popleft())
    return [*payloads, *pending]


@contextmanager
def start_node(election: TestElection, directory: Path) -> Iterator[TallyNode]:
    """Yield a server whose messages are dropped, and whose services have no timers."""
    manifest = election.manifest
    with (
        closing(Database(directory / "data", manifest.digest)) as database,
        closing(GroupCommitStorage(database)) as storage,
        closing(LoopRuntime(SimpleNamespace(server_index=1, send=lambda *_: None))) as runtime,
    ):
        key_store = FileKeyDirectoryStore(directory, manifest.digest)
        key_store.register_election()
        identity = election.identities[1]
        yield TallyNode(runtime, storage, manifest, election.roll, identity, key_store)


async def apply_rounds(
    node: TallyNode, payloads: list[bytes], round_size: int, interval_s: float
) -> None:
    """Append, store and commit `payloads` as a follower does, two rounds behind."""
    context = node.context.replica._context
    log, sizes = context.log, deque([context.log.size] * 2)
    batches = [payloads[i : i + round_size] for i in range(0, len(payloads), round_size)]
    for round_index, batch in enumerate([*batches, [], []]):
        log.append_records([LogRecord(1, payload, NO_VERDICT) for payload in batch], True)
        sizes.append(log.size)
        is_durable, size = asyncio.Event(), sizes.popleft()
        root = log.get_root(size)
        certificate = Checkpoint(1, size, root, SIGNATURES, QuorumKind.MEMBERS, size, root)
        log.set_lock(Lock(1, size, root, certificate))
        context.store.call_when_durable(is_durable.set)
        log.commit(certificate)
        if round_index % ROUNDS_PER_SAVE == 0:
            log.save_checkpoint()
        await is_durable.wait()
        await asyncio.sleep(interval_s)
    log.save_checkpoint()
    is_durable = asyncio.Event()
    context.store.call_when_durable(is_durable.set)
    await is_durable.wait()


async def follow_ledger(
    ledger: LedgerBuilder,
    directory: Path,
    payloads: list[bytes],
    round_size: int,
    interval_s: float = 0,
) -> tuple[float, ElectionState]:
    """Follow `payloads` on a new server in `directory`. Return the CPU seconds and the state."""
    initialize_data_directory(directory / "data", ledger.manifest)
    with start_node(ledger.election, directory) as node:
        context = node.context.replica._context
        context.log.append_records([LogRecord(1, *item) for item in ledger.log])
        await apply_rounds(node, [b""], 1, 0)
        context.mode, start_s = StartupMode.READY, process_time()
        await apply_rounds(node, payloads, round_size, interval_s)
        return process_time() - start_s, node.context.state


async def measure_costs(
    ledger: LedgerBuilder, payloads: list[bytes], round_size: int, interval_s: float
) -> tuple[float, float]:
    """Return the CPU seconds to follow `payloads`, and to replay them."""
    with TemporaryDirectory(prefix="ruvera-entries-") as name:
        directory = Path(name)
        live_s, state = await follow_ledger(ledger, directory, payloads, round_size, interval_s)
        if 2 * len(state.subtotal_indexes) != len(payloads):
            raise click.ClickException(f"{len(state.subtotal_indexes)} subtotals were counted")
        with start_node(ledger.election, directory) as node:
            start_s = process_time()
            node.context.replica.start()
            await wait_until(lambda: not node.context.replica.is_replaying, 300)
            replay_s = process_time() - start_s
            if node.context.state.compute_closing_root() != state.compute_closing_root():
                raise click.ClickException("the replayed total differs from the live one")
    return live_s, replay_s


@click.command()
@click.option("--clusters", "cluster_count", default=95_000, show_default=True)
@click.option("--round-size", default=90, show_default=True, help="Entries; 6 at 40,000 a minute.")
@click.option("--interval-s", default=0.0, show_default=True, help="Idle time after each round.")
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--roll-size", default=ROLL_SIZE, show_default=True)
def run_benchmark(
    cluster_count: int, round_size: int, interval_s: float, repeat_count: int, roll_size: int
) -> None:
    """Build one ledger, then follow it and replay it in turn."""
    ledger = create_ledger(roll_size)
    payloads = generate_payloads(ledger, cluster_count, OPEN_ROUND_COUNT * round_size // 2)
    click.echo(f"{sum(map(len, payloads)) / cluster_count:.0f} bytes a cluster")
    logging.disable(logging.WARNING)  # No peer answers a request for evidence.
    reduce_collection_pauses()
    for _ in range(repeat_count):
        live_s, replay_s = uvloop.run(measure_costs(ledger, payloads, round_size, interval_s))
        click.echo(
            f"live: {live_s / cluster_count * 1e6:.1f} us a cluster; replay: {replay_s:.2f} s"
        )


if __name__ == "__main__":
    run_benchmark()
