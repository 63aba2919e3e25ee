"""The `ruvera trace` command."""

import sys
from contextlib import nullcontext
from pathlib import Path
from random import Random
from typing import Any

import click

from ruvera.cli import simulation_support as support
from ruvera.simulator.trace_generator import (
    RateStep,
    TrafficProfile,
    generate_trace,
    parse_rate_step,
)
from ruvera.simulator.workload import TraceRow, write_rows

_SHARE = support.FiniteRange(0, 1)


_PROFILE_OPTIONS = [
    ("--dropouts", "dropout_share", _SHARE, "Share of devices that vanish."),
    ("--returns", "return_share", _SHARE, "Share of vanished devices that return."),
    ("--return-delay-s", "max_return_delay_s", support.DURATION, "Longest delay of a return."),
    ("--leavers", "leave_share", _SHARE, "Share of members who leave 3 to 60 s after the cast."),
    ("--malicious", "malicious_share", _SHARE, "Share of malicious devices."),
    ("--slow-share", "slow_share", _SHARE, "Share of devices with round trips of 1 to 3 s."),
    ("--repeaters", "repeat_share", _SHARE, "Share of voters who cast again on other devices."),
    ("--repeats", "repeat_count", click.IntRange(0, 1000), "Extra devices of each such voter."),
]


@click.command(
    context_settings={"show_default": True},
    params=[
        click.Option([flag, name], type=kind, default=getattr(TrafficProfile(), name), help=text)
        for flag, name, kind, text in _PROFILE_OPTIONS
    ],
)
@click.option("--voters", "voter_count", type=support.ROLL_SIZE, help="Number of distinct voters.")
@click.option(
    "--rate",
    "rate_per_minute",
    type=support.FiniteRange(0, min_open=True),
    default=40_000,
    help="With --voters: mean arrivals a minute.",
)
@click.option(
    "--step",
    "steps",
    metavar="RATE:SECONDS",
    multiple=True,
    help="Instead of --voters: a period with RATE arrivals a minute. Repeat it for rate steps.",
)
@click.option(
    "--roll-size",
    type=support.ROLL_SIZE,
    help="Sample voter indexes from a roll of this size.  [default: the number of voters]",
)
@support.option_count_option
@support.questions_option
@click.option("--cold", "is_cold", is_flag=True, help="Devices connect only when they cast.")
@click.option("--seed", default=0, help="The same seed and options give the same trace.")
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="New file to write.  [default: standard output]",
)
def write_trace(
    voter_count: int | None,
    rate_per_minute: float,
    steps: tuple[str, ...],
    roll_size: int | None,
    seed: int,
    output_path: Path | None,
    **profile_fields: Any,
) -> None:
    """Generate an open-loop, bursty trace for `ruvera simulate`."""
    if bool(steps) == bool(voter_count):
        raise click.UsageError("give either --voters or --step")
    rate_steps = (
        [RateStep(voter_count, 60 * voter_count / rate_per_minute)]
        if voter_count
        else [parse_rate_step(step) for step in steps]
    )
    rows = generate_trace(rate_steps, TrafficProfile(**profile_fields), Random(seed), roll_size)
    with output_path.open("x", newline="") if output_path else nullcontext(sys.stdout) as file:
        write_rows(file, TraceRow, rows)
