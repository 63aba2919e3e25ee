"""Options and output that the simulation commands share."""

import math
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from ruvera.cli.path_types import EXISTING_FILE
from ruvera.election.manifest import (
    MAX_GRACE_S,
    MAX_OPTION_COUNT,
    MAX_ROLL_SIZE,
    MAX_TRUSTEE_COUNT,
    MIN_TRUSTEE_COUNT,
)
from ruvera.election.question import MIN_OPTION_COUNT, Question
from ruvera.simulator.checker import PROMISES, Violation
from ruvera.simulator.election_setup import DEFAULT_TRUSTEE_COUNT
from ruvera.simulator.questions import read_questions
from ruvera.simulator.summary import Summary
from ruvera.simulator.uncounted import select_unpermitted_causes
from ruvera.simulator.workload import MAX_DURATION_S
from ruvera.text.count_format import format_count

MAX_LOCAL_SERVER_COUNT = 400


class FiniteRange(click.FloatRange):
    """A FloatRange that also rejects NaN, which passes every comparison with a bound."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        number = super().convert(value, param, ctx)
        if math.isnan(number):
            self.fail(f"{value!r} is not a number.", param, ctx)
        return number


SERVER_COUNT = click.IntRange(1, MAX_LOCAL_SERVER_COUNT)
ROLL_SIZE = click.IntRange(1, MAX_ROLL_SIZE)
DURATION = FiniteRange(0.1, MAX_DURATION_S)
DELAY = FiniteRange(0, MAX_DURATION_S)


def _read_questions_option(
    _context: click.Context, _parameter: click.Parameter, path: Path | None
) -> tuple[Question, ...]:
    return () if path is None else read_questions(path)


def _reject_options_with_questions(
    context: click.Context, _parameter: click.Parameter, option_count: int
) -> int:
    if (
        context.params["questions"]
        and context.get_parameter_source("option_count") is not ParameterSource.DEFAULT
    ):
        raise click.UsageError("--options and --questions are mutually exclusive")
    return option_count


questions_option = click.option(
    "--questions",
    type=EXISTING_FILE,
    is_eager=True,  # The callback of --options reads it.
    callback=_read_questions_option,
    help="CSV with the columns option_count, min_choices and max_choices; one row a question.",
)
option_count_option = click.option(
    "--options",
    "option_count",
    type=click.IntRange(MIN_OPTION_COUNT, MAX_OPTION_COUNT),
    default=MIN_OPTION_COUNT,
    callback=_reject_options_with_questions,
    help="Without --questions: number of options of the only question.",
)
trustees_option = click.option(
    "--trustees",
    "trustee_count",
    type=click.IntRange(MIN_TRUSTEE_COUNT, MAX_TRUSTEE_COUNT),
    default=DEFAULT_TRUSTEE_COUNT,
    help="Trustees, who count the ballots of members who find no cluster.",
)
trustee_key_option = click.option(
    "--trustee-key",
    "has_trustee_key",
    is_flag=True,
    help="Give the trustees a part of the election key. They confirm any turnout by themselves.",
)
grace_option = partial(
    click.option,
    "--grace-s",
    type=FiniteRange(0.1, MAX_GRACE_S),
    help="Seconds after close in which servers still admit voters.",
)
seed_option = click.option(
    "--seed",
    type=click.IntRange(0, 2**32 - 1),
    default=0,
    help="Seed of the test voting codes and of random fault targets.",
)


def print_figures(summary: Summary) -> None:
    """Print the main figures of `summary`."""
    templates = [
        "{receipt_count} receipts for {device_count} devices, {ballots_per_minute:.0f} a minute "
        "({sustained_ballots_per_minute:.0f} sustained)",
        "{honest_connected_without_receipt_count} connected honest devices have no receipt",
        "Latency: p50 {latency_p50_s} s, p99 {latency_p99_s} s, p99.9 {latency_p999_s} s, "
        "max {latency_max_s} s, on {connection_mode} connections",
        "Stay until a receipt or a deposit's proof: p99 {stay_p99_s} s",
        "Device, per ballot: {device_cpu_ms_per_ballot:.1f} ms CPU, "
        "{frames_per_ballot:.1f} frames, {bytes_per_ballot:.0f} bytes",
        "Driver: lateness p99 {driver_lateness_p99_s} s, "
        "busiest of {worker_count} workers {worker_peak_cpu_share:.0%} of a core",
    ]
    if summary["server_cpu_ms_per_ballot"] is not None:
        templates.append(
            "Servers: {server_cpu_ms_per_ballot:.1f} ms CPU per ballot, busiest "
            "{busiest_server_cpu_share:.0%} of a core, {server_max_rss_mb} MB, "
            "result {grace_to_result_s} s after the grace"
        )
        templates.append("{peer_share:.1%} of the counted ballots are in peer subtotals")
    for template in templates:
        click.echo(template.format_map(summary))


def print_verdict(summary: Summary, promises: Mapping[str, str] = PROMISES) -> None:
    """Print whether each of `promises` held, and exit with status 1 if one did not."""
    for promise, description in promises.items():
        verdict = "BROKEN" if promise in summary["broken_promises"] else "held"
        click.echo(f"{promise} {verdict}: {description}")
    exit_on_failure(summary)


def exit_on_failure(summary: Summary) -> None:
    """Exit with status 1 after a violation, or if a voter is uncounted for no permitted cause."""
    for cause, count in summary["uncounted_by_cause"].items():
        click.echo(
            f"{format_count(count, 'voter')} cast in time and went uncounted: {cause}", err=True
        )
    exit_on_violations(summary["violations"])
    if select_unpermitted_causes(summary["uncounted_by_cause"]):
        raise click.exceptions.Exit(1)


def exit_on_violations(violations: list[Violation]) -> None:
    """Print `violations` and exit with status 1, unless there are none."""
    for violation in violations:
        click.echo(f"{violation.promise} violation: {violation.description}", err=True)
    if violations:
        raise click.exceptions.Exit(1)
