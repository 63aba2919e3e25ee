"""Overloads servers that share one core: python -m benchmarks.overload CASE (Linux, 3 cores).

Loads are multiples of the servers' capacity, which is their highest goodput over 30 s under a
rising load. Goodput is the rate at which the ledger stores ballots. Each case checks the count,
and probes `status`, `amend extend` and the trustees. The exit status is 1 if a target is missed.
The figures are in docs/performance.md.
"""

import json
import math
import os
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import click
import msgspec
import uvloop

from benchmarks import overload_figures as figures
from benchmarks.overload_simulation import CORES, CpuShortage, ProbedSimulation
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.simulator.simulation import SimulationOptions, SimulationResult
from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from ruvera.simulator.workload import Fault, TraceRow, read_faults, read_trace

LOAD_START_S = 20
WINDOW_S = 30
# The rising load spans 0.6 to 2 times this estimate for a whole core, in ballots a second.
ESTIMATED_CORE_CAPACITY = 70
RAMP_MULTIPLES = [0.6 * 1.13**index for index in range(11)]
RAMP_STEP_S = 12
RAMP_GRACE_S = 60
MIN_GOODPUT_SHARE = 0.8
MIN_LEAVER_SHARE = 0.999
SHORTAGE_START_S, SHORTAGE_S, SHORTAGE_FACTOR, RECOVERY_S = 50, 10, 8, 30
# The medians of two windows of an undisturbed run differ by up to this factor.
MAX_MEDIAN_RATIO = 1.25
KILL_S, KILL_DURATION_S, KILL_STAY_S = 50, 5, 8


@dataclass(frozen=True)
class Case:
    """`multiple` times the capacity for `duration_s`, after `warm_up_multiple` times it."""

    multiple: float
    duration_s: float
    leave_share: float = 0.25
    warm_up_multiple: float = 0.5
    close_delay_s: float = 1


CASES = {
    "sustained": Case(2, 300),
    "twice": Case(2, 120),
    "threefold": Case(3, 60),
    "rush": Case(6, 6, leave_share=0.5, warm_up_multiple=0, close_delay_s=45),
    "shortage": Case(0.6, 100, leave_share=0, close_delay_s=60),
    "kill": Case(3, 40, leave_share=0.5),
}


@dataclass(frozen=True, kw_only=True)
class Setup:
    """The options that all cases share."""

    output_directory: Path
    server_count: int
    busy_loop_count: int
    grace_s: float
    is_cold: bool
    seed: int


def generate_rows(
    setup: Setup, steps: list[tuple[float, float]], leave_share: float = 0
) -> list[TraceRow]:
    """Return the rows of `steps`, which are (casts a second, seconds)."""
    profile = TrafficProfile(
        dropout_share=0, repeat_share=0, leave_share=leave_share, is_cold=setup.is_cold
    )
    rate_steps = [RateStep(round(rate * duration_s), duration_s) for rate, duration_s in steps]
    rows = generate_trace(rate_steps, profile, Random(setup.seed))
    # Pages that wait for the opening would overload the servers before the case begins.
    return [
        msgspec.structs.replace(row, reading_s=row.reading_s % row.arrival_s)
        if row.start_s < 0 < row.arrival_s
        else row
        for row in rows
    ]


def adapt_row(name: str, row: TraceRow) -> TraceRow:
    """Return `row` with the departure that the case `name` needs."""
    is_leaver = row.leave_after_s is not None
    if name == "rush":
        return msgspec.structs.replace(row, rtt_ms=0, leave_after_s=3 if is_leaver else None)
    if name == "kill":
        is_leaver &= row.arrival_s + KILL_STAY_S + 2 < KILL_S
        return msgspec.structs.replace(row, leave_after_s=KILL_STAY_S if is_leaver else None)
    return row


def run_election(
    setup: Setup,
    rows: list[TraceRow],
    faults: list[Fault],
    shortage: CpuShortage | None = None,
    window_s: float = WINDOW_S,
    close_delay_s: float = 1,
) -> tuple[ProbedSimulation, SimulationResult]:
    """Run one election, print each window as it ends, and write samples.json."""
    options = SimulationOptions(
        server_count=setup.server_count,
        rows=dict(enumerate(rows)),
        faults=faults,
        output_directory=setup.output_directory,
        close_s=math.ceil(max(row.arrival_s for row in rows)) + close_delay_s,
        grace_s=setup.grace_s,
        worker_count=max(1, len(CORES) - 1),
    )
    start_s = LOAD_START_S

    def print_ended_window(time_s: float) -> None:
        nonlocal start_s
        if time_s > start_s + window_s + 2:
            print(figures.format_window(simulation, rows, start_s, start_s + window_s), flush=True)
            start_s += window_s

    os.sched_setaffinity(0, CORES)
    simulation = ProbedSimulation(options, setup.busy_loop_count, shortage, print_ended_window)
    result = uvloop.run(simulation.run())
    samples = {"servers": simulation.server_samples, "trustees": simulation.trustee_samples}
    (setup.output_directory / "samples.json").write_text(json.dumps(samples | simulation.probes))
    return simulation, result


def measure_capacity(setup: Setup) -> float:
    """Return the highest goodput of any WINDOW_S under a rising load."""
    core_share = setup.server_count / (setup.server_count + setup.busy_loop_count)
    rates = [ESTIMATED_CORE_CAPACITY * core_share * multiple for multiple in RAMP_MULTIPLES]
    steps = [(rates[0] / 2, LOAD_START_S), *((rate, RAMP_STEP_S) for rate in rates)]
    setup = replace(setup, grace_s=RAMP_GRACE_S)
    simulation, result = run_election(setup, generate_rows(setup, steps), [], None, RAMP_STEP_S)
    end_s = LOAD_START_S + len(rates) * RAMP_STEP_S
    capacity = max(
        figures.compute_goodput(simulation, start_s, start_s + WINDOW_S)
        for start_s in range(LOAD_START_S, end_s - WINDOW_S + 1)
    )
    if not figures.check_count(result):
        raise click.ClickException("the count of the capacity's election is not exact")
    loop_ms = figures.compute_loop_ms(simulation, LOAD_START_S, end_s)
    print(f"capacity: {capacity:.1f} ballots/s, while a fixed loop took {loop_ms:.0f} ms")
    if capacity > rates[-3]:
        raise click.ClickException("the load did not exceed the capacity; add --busy-loops")
    return capacity


def check_goodput(simulation: ProbedSimulation, case: Case, capacity: float) -> bool:
    """Return whether every whole window of the load has MIN_GOODPUT_SHARE of `capacity`."""
    shares = [
        figures.compute_goodput(simulation, start_s, start_s + WINDOW_S) / capacity
        for index in range(int(case.duration_s // WINDOW_S))
        for start_s in [LOAD_START_S + index * WINDOW_S]
    ]
    print(f"goodput of each {WINDOW_S} s, of the capacity:", *(f"{item:.0%}" for item in shares))
    return all(share >= MIN_GOODPUT_SHARE for share in shares)


def check_recovery(result: SimulationResult, end_s: float) -> bool:
    """Return whether the casts from RECOVERY_S after the shortage on have the earlier median."""
    recovered_s = SHORTAGE_START_S + SHORTAGE_S + RECOVERY_S
    before_s, after_s = (
        figures.compute_median_latency_s(result.histories, *window)
        for window in ((LOAD_START_S, SHORTAGE_START_S - 5), (recovered_s, end_s))
    )
    print(f"median cast: {before_s:.2f} s before the shortage, {after_s:.2f} s after the recovery")
    return after_s <= MAX_MEDIAN_RATIO * before_s


def check_held_deposits(simulation: ProbedSimulation) -> bool:
    """Return whether server 0 held deposits at its last sample before its kill."""
    samples = [item for item in simulation.server_samples if item.time_s < KILL_S]
    sample = [item for item in samples if item.index == 0][-1]
    held_count = sum(
        sample.values.get(f"{kind}_deposits", 0) for kind in ("deferred", "unrecorded")
    )
    print(f"the killed server held {held_count:.0f} deposits at {sample.time_s:.0f} s")
    return held_count > 0


def check_election(
    simulation: ProbedSimulation, result: SimulationResult, rows: list[TraceRow]
) -> tuple[dict[str, bool], float]:
    """Return the verdicts that every case has, and the counted share of the members who leave."""
    window_s = 10 * math.ceil(rows[-1].arrival_s / 120)
    medians = (
        f"{figures.compute_median_latency_s(result.histories, start_s, start_s + window_s):.1f}"
        for start_s in range(LOAD_START_S, int(rows[-1].arrival_s), window_s)
    )
    print(f"median cast of each {window_s} s:", *medians)
    verdicts = {"exact count": figures.check_count(result)}
    verdicts["every promise of the checker"] = not result.summary["broken_promises"]
    verdicts["answers within 10 s"] = figures.check_probes(simulation)
    stayer_share, leaver_share = (
        figures.compute_counted_share(result, dict(enumerate(rows)), has_left=has_left)
        for has_left in (False, True)
    )
    figures.print_uncounted_frames(simulation, result)
    return verdicts | {"all who stay are counted": stayer_share == 1}, leaver_share


def run_case(setup: Setup, name: str, case: Case, capacity: float) -> dict[str, bool]:
    """Run one case, and return the verdict on each of its targets."""
    print(f"{name}: {case.multiple:g} times {capacity:.1f} casts/s for {case.duration_s:g} s")
    steps = [(case.warm_up_multiple, LOAD_START_S), (case.multiple, case.duration_s)]
    steps = [(multiple * capacity, duration_s) for multiple, duration_s in steps]
    rows = [adapt_row(name, row) for row in generate_rows(setup, steps, case.leave_share)]
    faults = [Fault(KILL_S, KILL_DURATION_S, "kill", "server:0")] if name == "kill" else []
    loop_count = (SHORTAGE_FACTOR - 1) * (setup.server_count + setup.busy_loop_count)
    shortage = CpuShortage(SHORTAGE_START_S, SHORTAGE_S, loop_count) if name == "shortage" else None
    simulation, result = run_election(setup, rows, faults, shortage, WINDOW_S, case.close_delay_s)
    verdicts, leaver_share = check_election(simulation, result, rows)
    if name == "sustained":
        verdicts["goodput"] = check_goodput(simulation, case, capacity)
    elif name == "rush":
        verdicts["99.9% of those who leave are counted"] = leaver_share >= MIN_LEAVER_SHARE
    elif name == "shortage":
        verdicts["the earlier median"] = check_recovery(result, LOAD_START_S + case.duration_s)
    elif name == "kill":
        verdicts["the kill hit held deposits"] = check_held_deposits(simulation)
        verdicts["all who left before the kill are counted"] = leaver_share == 1
    return verdicts


@click.command(context_settings={"show_default": True})
@click.argument("name", type=click.Choice(["capacity", *CASES, "trace"]))
@click.option("--output", "output_directory", type=click.Path(path_type=Path), required=True)
@click.option("--capacity", type=float, help="Ballots a second. Without it, it is measured first.")
@click.option("--multiple", type=float, help="Replaces the case's multiple of the capacity.")
@click.option("--duration-s", type=float, help="Replaces the duration of the case's load.")
@click.option("--leavers", "leave_share", type=float, help="Replaces the share who leave.")
@click.option("--trace", "trace_path", type=click.Path(exists=True, path_type=Path))
@click.option("--faults", "faults_path", type=click.Path(exists=True, path_type=Path))
@click.option("--servers", "server_count", default=5)
@click.option("--busy-loops", "busy_loop_count", default=5, help="On the servers' core.")
@click.option("--grace-s", default=float(DEFAULT_GRACE_S))
@click.option(
    "--close-delay-s", type=float, help="Replaces the time from the last cast to the close."
)
@click.option("--cold", "is_cold", is_flag=True, help="Devices connect only when they cast.")
@click.option("--seed", default=1)
def main(
    name: str,
    capacity: float | None,
    trace_path: Path | None,
    faults_path: Path | None,
    **options,
) -> None:
    """Run one case. Only the case `trace` takes --trace and --faults, which it replays.

    \b
    sustained  Twice the capacity for 300 s. A quarter of the members leave after 3 to 60 s.
    twice      The same for 120 s.
    threefold  Three times the capacity for 60 s.
    rush       Six times for 6 s on an empty reserve. Half of the members leave after 3 s.
    shortage   0.6 times the capacity. For 10 s the servers have an eighth of their share.
    kill       Three times for 40 s. A gateway is killed after members have left it.
    """
    if (name == "trace") != (trace_path is not None) or (faults_path and not trace_path):
        raise click.UsageError("the case `trace` needs --trace, and only it takes those files")
    case_keys = ("multiple", "duration_s", "leave_share", "close_delay_s")
    changes = {key: options.pop(key) for key in case_keys}
    setup = Setup(**options)
    if name == "capacity":
        measure_capacity(setup)
        return
    if trace_path:
        rows = sorted(read_trace(trace_path).values(), key=lambda row: row.arrival_s)
        faults = read_faults(faults_path, setup.server_count) if faults_path else []
        verdicts, _ = check_election(*run_election(setup, rows, faults), rows)
    else:
        if capacity is None:
            directory = setup.output_directory
            capacity = measure_capacity(replace(setup, output_directory=directory / "capacity"))
            setup = replace(setup, output_directory=directory / name)
        changes = {key: value for key, value in changes.items() if value is not None}
        verdicts = run_case(setup, name, replace(CASES[name], **changes), capacity)
    for target, is_met in verdicts.items():
        print(f"{'met' if is_met else 'MISSED'}: {target}")
    raise SystemExit(not all(verdicts.values()))


if __name__ == "__main__":
    main()
