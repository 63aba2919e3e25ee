"""Measures one server's CPU time for key generation, replay and decryption.

Run from the repository root: python -m benchmarks.state_machine
"""

from collections.abc import Iterator
from contextlib import contextmanager
from time import process_time

import click
from msgspec.structs import replace

from ruvera.crypto.sharing import compute_lagrange_weights
from ruvera.crypto.threshold import combine_dealings
from ruvera.ledger.machine import ElectionMachine
from tests.support.elections import TestElection, create_test_election
from tests.support.ledgers import LedgerBuilder

CLUSTER_SIZE = 25
MODES = ("all rules", "prevalidated", "known verdicts")
SLOT_VALUES = (12, 4, 3, 2, 1, 1, 0)


@contextmanager
def measure_cpu_time(label: str, cluster_count: int = 0) -> Iterator[None]:
    """Print the CPU time of the block under `label`, and for each of `cluster_count` clusters."""
    start_s = process_time()
    yield
    duration_s = process_time() - start_s
    suffix = f"{duration_s / cluster_count * 1e6:9.1f} us a cluster" if cluster_count else ""
    click.echo(f"{label:<44}{duration_s:9.3f} s{suffix}")


def build_ledger(server_count: int, subtotal_count: int, option_count: int) -> LedgerBuilder:
    """Return a whole election in which each subtotal has SLOT_VALUES for the options from 1 on."""
    base = create_test_election(server_count, 1, option_count)
    # The state machine reads only the size of the roll, so no voter keys are generated.
    manifest = replace(base.manifest, roll_size=subtotal_count * CLUSTER_SIZE)
    ledger = LedgerBuilder(TestElection(manifest, base.roll, base.identities, ()))
    ledger.open_election()
    voters = ledger.rng.sample(range(manifest.roll_size), manifest.roll_size)
    for offset in range(0, len(voters), CLUSTER_SIZE):
        ledger.count_ballots(
            voters[offset : offset + CLUSTER_SIZE], SLOT_VALUES[: manifest.slot_count]
        )
    ledger.close_election()
    ledger.decrypt_total()
    return ledger


def replay_ledger(ledger: LedgerBuilder, mode: str) -> tuple[int, ...] | None:
    """Replay `ledger` on a new machine with empty caches, and return the counts."""
    combine_dealings.cache_clear()
    compute_lagrange_weights.cache_clear()
    machine = ElectionMachine(ledger.manifest)
    phase_sizes = {
        "key generation": ledger.state.opened_index + 1,
        "voting": ledger.state.closed_index,
        "close and decryption": len(ledger.log),
    }
    for phase_name, size in phase_sizes.items():
        cluster_count = len(ledger.state.subtotal_indexes) if phase_name == "voting" else 0
        with measure_cpu_time(f"{phase_name}, {mode}", cluster_count):
            for payload, verdict in ledger.log[machine.size : size]:
                known_verdict = verdict if mode == "known verdicts" else None
                machine.append(payload, known_verdict, is_prevalidated=mode == "prevalidated")
                machine.commit(machine.size)
    machine.append(b"")
    with measure_cpu_time("truncation"):
        machine.truncate(machine.size - 1)
    return machine.committed.counts


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--subtotals", "subtotal_count", default=80_000, show_default=True)
@click.option("--options", "option_count", default=2, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def run_benchmark(
    server_count: int, subtotal_count: int, option_count: int, repeat_count: int
) -> None:
    """Build one election's ledger, then replay it in each of MODES in turn."""
    ledger = build_ledger(server_count, subtotal_count, option_count)
    byte_count = sum(len(payload) + len(verdict) for payload, verdict in ledger.log)
    click.echo(f"{len(ledger.log)} entries, {byte_count / 1e6:.1f} MB")
    with measure_cpu_time("create a dealing"):
        ledger.create_dealing(0)
    combine_dealings.cache_clear()
    with measure_cpu_time("recover a key share"):
        ledger.recover_key_share(server_count - 1)
    slot_totals = [value * subtotal_count for value in SLOT_VALUES[: option_count - 1]]
    expected = (subtotal_count * CLUSTER_SIZE - sum(slot_totals), *slot_totals)
    for mode in MODES * repeat_count:
        counts = replay_ledger(ledger, mode)
        if counts != expected:
            raise click.ClickException(f"counts are {counts}, expected {expected}")


if __name__ == "__main__":
    run_benchmark()
