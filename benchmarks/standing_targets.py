"""Whether members who stay 3 s are counted: python -m benchmarks.standing_targets --output runs.

Each case is an election on real processes, whose members leave 3 to 60 s after their cast. The base
is every honest voter whose device stayed for 3 s plus six round trips. The figures are in
journal/measurements/two-lobbies.md.
"""

import asyncio
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from fnmatch import fnmatch
from functools import partial
from math import inf
from pathlib import Path
from random import Random

import click
from msgspec.structs import replace

from ruvera.client.api import ApiClient
from ruvera.errors import RuveraError
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import Monitor, retry_request
from ruvera.simulator.processes import signal_child
from ruvera.simulator.simulation import Simulation, SimulationOptions, SimulationResult
from ruvera.simulator.tasks import run_with_background, sleep_until
from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from ruvera.simulator.worker_pool import WorkerPool
from ruvera.simulator.workload import Fault, TraceRow

PROFILE = TrafficProfile(leave_share=1, repeat_share=0)
NO_DROPOUTS = TrafficProfile(leave_share=1, repeat_share=0, dropout_share=0)
DURATIONS_BY_RATE_S = {0.5: 1320, 6: 360, 20: 300, 35: 300, 200: 180, 1400: 60, 5000: 40}
MIN_STAY_S = 3
MIN_STAY_ROUND_TRIP_COUNT = 6
MAX_FETCHED_RECEIPT_COUNT = 100
RECEIPT_TIMEOUT_S = 30
PAUSED_SHARE = 0.17
MAX_PAUSE_S = 4


@dataclass(frozen=True, kw_only=True)
class Case:
    """An election. With `is_starved`, every process is paused for PAUSED_SHARE of the time."""

    rows: Sequence[TraceRow]
    close_s: float
    grace_s: float = 30
    server_count: int = 5
    faults: Sequence[Fault] = ()
    is_starved: bool = False


def create_rows(
    rng: Random, rate_per_minute: float, duration_s: float, profile: TrafficProfile = PROFILE
) -> list[TraceRow]:
    """Return the rows of members who are half of the roll."""
    voter_count = round(rate_per_minute * duration_s / 60)
    return generate_trace([RateStep(voter_count, duration_s)], profile, rng, 2 * voter_count)


def create_rate_case(rate_per_minute: float, rng: Random) -> Case:
    duration_s = DURATIONS_BY_RATE_S[rate_per_minute]
    profile = PROFILE if rate_per_minute >= 1 else NO_DROPOUTS
    return Case(rows=create_rows(rng, rate_per_minute, duration_s, profile), close_s=duration_s + 3)


def create_disjoint_case(voter_count: int, rng: Random) -> Case:
    """One member at a time. Between two visits all servers restart, and one loses its disk."""
    rows, faults, time_s = [], [], 1.0
    for index, row in enumerate(create_rows(rng, voter_count, 60, NO_DROPOUTS)):
        if index == voter_count // 2:
            faults = [Fault(time_s, 3, "kill", "random:5"), Fault(time_s, 3, "wipe", "server:1")]
            time_s += 75  # A cold start may wait 60 s for the server with the empty disk.
        stay_s = MIN_STAY_S + MIN_STAY_ROUND_TRIP_COUNT * row.rtt_ms / 1000 + rng.uniform(0.01, 3)
        rows.append(replace(row, arrival_s=time_s, reading_s=None, leave_after_s=stay_s))
        time_s += stay_s + 1
    return Case(rows=rows, faults=faults, close_s=time_s)


def create_grace_case(rng: Random) -> Case:
    """Members open the ballot before the close, and cast until 5 s before the end of the grace."""
    close_s, grace_s = 30, 260
    rows = [
        replace(row, reading_s=max(row.reading_s or 0, row.arrival_s - rng.uniform(1, close_s - 5)))
        for row in create_rows(rng, 20, close_s + grace_s - 5)
    ]
    return Case(rows=rows, close_s=close_s, grace_s=grace_s)


def create_starvation_case(profile: TrafficProfile, rng: Random) -> Case:
    rows = create_rows(rng, 5400, 10, profile)
    return Case(rows=rows, close_s=27, grace_s=15, server_count=8, is_starved=True)


def create_rush_case(rng: Random) -> Case:
    """Half of the devices of the last 40 s vanish at a random frame, and region 0 is lost."""
    rows = [
        replace(row, vanish_at=rng.random(), return_after_s=None)
        if row.arrival_s >= 20 and rng.random() < 0.5
        else row
        for row in create_rows(rng, 3000, 60)
    ]
    return Case(rows=rows, close_s=61, server_count=8, faults=[Fault(40, 60, "kill", "region:0")])


CASES: dict[str, Callable[[Random], Case]] = {
    **{f"rate-{rate}": partial(create_rate_case, rate) for rate in DURATIONS_BY_RATE_S},
    **{f"disjoint-{count}": partial(create_disjoint_case, count) for count in (10, 26, 40)},
    "grace": create_grace_case,
    "starvation": partial(create_starvation_case, PROFILE),
    "starvation-connected": partial(create_starvation_case, TrafficProfile(repeat_share=0)),
    "rush": create_rush_case,
}


def generate_pauses(rng: Random, end_s: float) -> Iterator[tuple[float, float]]:
    """Yield the start and the end of each pause of one process."""
    mean_pause_s, time_s = MAX_PAUSE_S / 3, 0.0
    while time_s < end_s:
        start_s = time_s + rng.expovariate(PAUSED_SHARE / (1 - PAUSED_SHARE) / mean_pause_s)
        time_s = start_s + min(MAX_PAUSE_S, rng.expovariate(1 / mean_pause_s))
        if time_s < end_s:
            yield start_s, time_s


class CaseSimulation(Simulation):
    """Also starves the processes, and fetches receipts while the servers still run."""

    def __init__(self, case: Case, options: SimulationOptions, print_line: Callable[[str], None]):
        super().__init__(options, print_line)
        self._case = case
        self.fetched_receipts: list[bool] = []

    async def _run_election(
        self, cluster: LocalCluster, pool: WorkerPool, monitor: Monitor
    ) -> SimulationResult:
        setters = [
            *(process.set_paused for process in cluster.processes),
            *(partial(set_worker_paused, process) for process in pool._processes),
        ]
        rng = Random(self._options.seed)
        end_s = self._case.close_s + self._case.grace_s + 8 if self._case.is_starved else 0

        async def pause_process(
            set_paused: Callable[[bool], None], pauses: list[tuple[float, float]]
        ) -> None:
            for pause in pauses:
                for time_s, is_paused in zip(pause, (True, False), strict=True):
                    await sleep_until(cluster.manifest.opens_at_s + time_s)
                    set_paused(is_paused)

        result = await run_with_background(
            super()._run_election(cluster, pool, monitor),
            *(pause_process(item, list(generate_pauses(rng, end_s))) for item in setters),
        )
        voter_indexes = list(select_base_voters(self._case.rows))[:MAX_FETCHED_RECEIPT_COUNT]
        async with ApiClient(cluster.manifest) as api:
            for index in voter_indexes:
                receipt = await retry_request(partial(api.get_receipt, index), RECEIPT_TIMEOUT_S)
                self.fetched_receipts.append(receipt is not None)
        return result


def set_worker_paused(process: asyncio.subprocess.Process, is_paused: bool) -> None:
    signal_child(process, signal.SIGSTOP if is_paused else signal.SIGCONT)


def select_base_voters(rows: Sequence[TraceRow]) -> set[int]:
    return {
        row.voter_index
        for row in rows
        if row.vanish_at is None
        and (row.leave_after_s or inf) >= MIN_STAY_S + MIN_STAY_ROUND_TRIP_COUNT * row.rtt_ms / 1000
    }


def run_case(name: str, seed: int, trustee_count: int, directory: Path, delay_s: float) -> bool:
    """Run one case, print its table row, and return whether the whole base was counted."""
    time.sleep(delay_s)
    case, label = CASES[name](Random(f"{name}/{seed}")), f"{name}-seed-{seed}"
    options = SimulationOptions(
        server_count=case.server_count,
        rows=dict(enumerate(case.rows)),
        output_directory=directory / label,
        faults=case.faults,
        close_s=case.close_s,
        grace_s=case.grace_s,
        roll_size=2 * len(case.rows),
        trustee_count=trustee_count,
        seed=seed,
    )
    with (directory / f"{label}.log").open("w", buffering=1) as log:
        simulation = CaseSimulation(case, options, partial(print, file=log))
        try:
            result = asyncio.run(simulation.run())
        except (RuveraError, ExceptionGroup) as error:
            click.echo(f"| {name} | {seed} | FAIL: {error!r} |")
            return False
    base, summary, fetched = (
        select_base_voters(case.rows),
        result.summary,
        simulation.fetched_receipts,
    )
    counted = base & {index for item in result.subtotals for index in item.voter_indexes}
    click.echo(
        f"| {name} | {seed} | {len(counted)} of {len(base)} | {sum(fetched)} of {len(fetched)} "
        f"| {summary['stay_p99_s']:.2f} | {summary['peer_share']:.3f} "
        f"| {summary['driver_lateness_p99_s']:.2f} | {' '.join(summary['broken_promises'])} |"
    )
    return counted == base and all(fetched) and not summary["broken_promises"]


@click.command(context_settings={"show_default": True})
@click.argument("patterns", nargs=-1)
@click.option("--output", "output_directory", type=click.Path(path_type=Path), required=True)
@click.option("--seed", "seeds", multiple=True, default=[1], help="Repeat it for several runs.")
@click.option("--trustees", "trustee_count", default=4)
@click.option("--jobs", "job_count", default=1, help="Elections to run at once.")
def main(
    patterns: tuple[str, ...],
    output_directory: Path,
    seeds: tuple[int, ...],
    trustee_count: int,
    job_count: int,
) -> None:
    """Run the cases whose names match the glob PATTERNS, or all of them."""
    names = [name for name in CASES if any(fnmatch(name, item) for item in patterns or ["*"])]
    if not names:
        raise click.UsageError(f"no case matches {patterns}; the cases are {', '.join(CASES)}")
    output_directory.mkdir(parents=True)
    click.echo(
        "| Case | Seed | Counted | Receipts fetched | `stay_p99_s` | `peer_share` "
        "| Driver lateness p99 (s) | Broken promises |\n" + "| --- " * 8 + "|"
    )
    runs = [(name, seed) for name in names for seed in seeds]
    with ProcessPoolExecutor(job_count) as executor:
        # The first elections start 5 s apart, so that their processes do not load at once.
        futures = [
            executor.submit(run_case, *run, trustee_count, output_directory, 5 * index * is_first)
            for index, run in enumerate(runs)
            for is_first in [index < job_count]
        ]
    raise SystemExit(not all(future.result() for future in futures))


if __name__ == "__main__":
    main()
