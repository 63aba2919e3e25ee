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
SLOT_VALUES = (12, 4, 3, 2, 1, 1, 0)


@contextmanager
def measure_cpu_time(label: str) -> Iterator[None]:
    """Print the CPU time of the block under `label`."""
    start_s = process_time()
    yield
    click.echo(f"{label:<44}{process_time() - start_s:9.3f} s")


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


def replay_ledger(ledger: LedgerBuilder, *, uses_known_verdicts: bool) -> tuple[int, ...] | None:
    """Replay `ledger` on a new machine with empty caches, and return the counts."""
    combine_dealings.cache_clear()
    compute_lagrange_weights.cache_clear()
    machine = ElectionMachine(ledger.manifest)
    mode = "known verdicts" if uses_known_verdicts else "all rules"
    phase_sizes = {
        "key generation": ledger.state.opened_index + 1,
        "voting": ledger.state.closed_index,
        "close and decryption": len(ledger.log),
    }
    for phase_name, size in phase_sizes.items():
        with measure_cpu_time(f"{phase_name}, {mode}"):
            for payload, verdict in ledger.log[machine.size : size]:
                machine.append(payload, verdict if uses_known_verdicts else None)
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
    """Build one election's ledger, then replay it alternately with and without the rules."""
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
    for uses_known_verdicts in [False, True] * repeat_count:
        counts = replay_ledger(ledger, uses_known_verdicts=uses_known_verdicts)
        if counts != expected:
            raise click.ClickException(f"counts are {counts}, expected {expected}")


if __name__ == "__main__":
    run_benchmark()
