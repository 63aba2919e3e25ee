"""Compares direct fan-out (group size 1) with relays: CPU, latency and the loss of a region.

Every server submits 750-byte entries at Poisson times. The state machine only records times, so
the figures are those of replication alone; benchmarks/state_machine.py has the rest.

Run from the repository root: python -m benchmarks.ledger_fan_out
"""

import asyncio
import struct
from array import array
from collections import deque
from dataclasses import dataclass, field
from functools import partial
from itertools import count, product
from random import Random
from statistics import mean, quantiles
from time import monotonic, process_time

import click

from benchmarks.ledger_messages import VARIANTS, apply_variant
from benchmarks.replica_processes import Worker, start_workers
from ruvera.runtime import SnapshotWriter
from ruvera.server.storage import initialize_data_directory
from tests.support.elections import create_test_election

PAYLOAD = struct.Struct("dI738x")  # submission time, server index
STARTUP_S = 4.0
DRAIN_S = 2.0
SAMPLES_PER_S = 50


@dataclass(frozen=True)
class Run:
    """The parameters of one measurement. All processes share the monotonic clock."""

    number: int
    start_s: float
    duration_s: float
    entries_per_s: int
    group_size: int
    variant: str
    loses_region: bool
    judge_us: int


@dataclass
class Report:
    """What one server observed. It is also the replica's state machine."""

    sample_interval: int
    judge_us: int
    uncommitted: deque[bytes] = field(default_factory=deque)
    latencies_s: array = field(default_factory=lambda: array("f"))
    size: int = 0
    submitted_count: int = 0
    committed_count: int = 0
    last_commit_s: float = 0.0
    max_commit_gap_s: float = 0.0
    cpu_fraction: float = 0.0
    has_term_changed: bool = False
    root: bytes | None = None

    def is_admissible(self, payload: bytes) -> bool:
        """Admit every payload."""
        return True

    def append(
        self, payload: bytes, known_verdict: bytes | None = None, is_prevalidated: bool = False
    ) -> bytes:
        end_s = monotonic() + self.judge_us / 1e6
        while monotonic() < end_s:
            pass
        self.uncommitted.append(payload)
        return b"accepted"

    def create_snapshot(self, root: bytes) -> SnapshotWriter:
        """Return no snapshot, since these servers never restart."""
        return lambda _write: None

    def truncate(self, size: int) -> None:
        while self.size + len(self.uncommitted) > size:
            self.uncommitted.pop()

    def commit(self, size: int) -> None:
        now_s = monotonic()
        if self.committed_count:
            self.max_commit_gap_s = max(self.max_commit_gap_s, now_s - self.last_commit_s)
        for index in range(self.size, size):
            payload = self.uncommitted.popleft()
            if len(payload) == PAYLOAD.size:
                self.committed_count += 1
                if index % self.sample_interval == 0:
                    self.latencies_s.append(now_s - PAYLOAD.unpack(payload)[0])
        self.size, self.last_commit_s = size, now_s


async def measure_server(run: Run, worker: Worker) -> Report | None:
    """Run one server under open-loop load. Return None if its region was stopped."""
    manifest, rng = worker.election.manifest, Random(f"{run.number}/{worker.index}")
    data_directory = worker.directory / f"data-{run.number}"
    initialize_data_directory(data_directory, manifest)
    report = Report(max(run.entries_per_s // SAMPLES_PER_S, 1), run.judge_us)
    with (
        apply_variant(run.variant),
        worker.run_replica(data_directory, report, run.group_size) as replica,
    ):
        await asyncio.sleep(run.start_s - monotonic())
        if replica.leader_index is None:
            raise RuntimeError(f"server {worker.index}: {replica.describe_blocker()}")
        term, start_cpu_s = replica.term, process_time()
        is_lost = run.loses_region and replica.leader_index % 4 == worker.index % 4
        end_s = run.start_s + run.duration_s / (3 if is_lost else 1)
        due_s, rate = run.start_s, run.entries_per_s / manifest.server_count
        while (due_s := due_s + rng.expovariate(rate)) < end_s:
            await asyncio.sleep(due_s - monotonic())
            replica.submit(PAYLOAD.pack(due_s, worker.index))
            report.submitted_count += 1
        await asyncio.sleep(end_s - monotonic())
        if is_lost:
            return None
        report.cpu_fraction = (process_time() - start_cpu_s) / run.duration_s
        await asyncio.sleep(DRAIN_S)
        report.has_term_changed = replica.term != term
        report.root = replica.checkpoint.root
    return report


def format_result(run: Run, reports: list[Report]) -> str:
    """Check that the servers agree, and return one line of figures."""
    if len({report.root for report in reports}) != 1:
        raise click.ClickException("the servers ended with different checkpoints")
    submitted_count = sum(report.submitted_count for report in reports)
    if not run.loses_region and reports[0].committed_count != submitted_count:
        raise click.ClickException(f"{reports[0].committed_count} of {submitted_count} committed")
    percentiles = quantiles([value for report in reports for value in report.latencies_s], n=100)
    return (
        f"{run.entries_per_s:5} entries/s, group size {run.group_size:2}, {run.variant}: "
        f"busiest CPU {max(report.cpu_fraction for report in reports):5.1%}, "
        f"mean CPU {mean(report.cpu_fraction for report in reports):5.2%}, "
        f"p50 {percentiles[49] * 1000:4.0f} ms, p99 {percentiles[98] * 1000:4.0f} ms, "
        f"longest commit gap {max(report.max_commit_gap_s for report in reports):.2f} s, "
        f"new term: {any(report.has_term_changed for report in reports)}"
    )


@click.command()
@click.option("--servers", "server_count", default=200, show_default=True)
@click.option("--rate", "rates", multiple=True, default=(55, 1100), show_default=True)
@click.option("--group-size", "group_sizes", multiple=True, default=(1, 17), show_default=True)
@click.option(
    "--variant",
    "variants",
    multiple=True,
    default=("all-enabled",),
    type=click.Choice(list(VARIANTS)),
)
@click.option("--duration-s", default=8.0, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
@click.option("--lose-region", "loses_region", is_flag=True, help="Stop the leader's region.")
@click.option("--judge-us", default=0, help="CPU time to spend on each entry, as rules would.")
def run_benchmark(
    server_count: int,
    rates: tuple[int, ...],
    group_sizes: tuple[int, ...],
    variants: tuple[str, ...],
    duration_s: float,
    repeat_count: int,
    loses_region: bool,
    judge_us: int,
) -> None:
    """Measure each group size in turn. Latency is from submission to the commit on each server."""
    numbers = count()
    with start_workers(create_test_election(server_count, 1)) as run_task:
        for rate, _, *design in product(rates, range(repeat_count), group_sizes, variants):
            start_s = monotonic() + STARTUP_S
            run = Run(next(numbers), start_s, duration_s, rate, *design, loses_region, judge_us)
            reports = run_task(partial(measure_server, run))
            click.echo(format_result(run, [report for report in reports if report is not None]))


if __name__ == "__main__":
    run_benchmark()
