"""The `ruvera simulate` command."""

from pathlib import Path

import click
from click.core import ParameterSource

from ruvera.cli import simulation_support as support
from ruvera.cli.path_types import DIRECTORY, EXISTING_FILE, EXISTING_PATH
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.election.question import Question
from ruvera.server.worker_pool import MAX_WORKER_COUNT
from ruvera.simulator.fleet import ShardOptions, run_shard
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.tasks import run_interruptibly
from ruvera.simulator.workload import parse_shard, read_faults, read_trace


@click.command(context_settings={"show_default": True})
@click.option("--servers", "server_count", type=support.SERVER_COUNT, help="Servers to start.")
@support.trustees_option
@support.trustee_key_option
@click.option("--trace", "trace_path", type=EXISTING_FILE, required=True, help="trace.csv.")
@support.questions_option
@click.option("--faults", "faults_path", type=EXISTING_FILE, help="faults.csv.")
@click.option(
    "--close-s",
    type=support.DURATION,
    help="Seconds from the start to close.  [default: soon after the last arrival]",
)
@support.grace_option(show_default=f"{DEFAULT_GRACE_S} with --close-s, otherwise about 20")
@click.option(
    "--roll-size",
    type=support.ROLL_SIZE,
    help="Voters on the roll.  [default: the largest voter_index plus 1]",
)
@click.option(
    "--output", "output_directory", type=DIRECTORY, required=True, help="Output directory."
)
@click.option(
    "--election",
    "election_directory",
    type=EXISTING_PATH,
    help="Run devices alone, against the servers of this election directory or manifest.",
)
@click.option("--shard", metavar="I/K", help="With --election: run rows I, I+K, ... (0 <= I < K).")
@click.option(
    "--workers",
    "worker_count",
    type=click.IntRange(1, 256),
    help="Device processes.  [default: by the peak arrival rate, at most one for each core]",
)
@click.option(
    "--server-workers",
    "server_worker_count",
    type=click.IntRange(0, MAX_WORKER_COUNT),
    default=0,
    help="`ruvera server --workers` for each server.",
)
@support.seed_option
def run_simulation(
    server_count: int | None,
    trustee_count: int,
    has_trustee_key: bool,
    trace_path: Path,
    questions: tuple[Question, ...],
    faults_path: Path | None,
    close_s: float | None,
    grace_s: float | None,
    roll_size: int | None,
    output_directory: Path,
    election_directory: Path | None,
    shard: str | None,
    worker_count: int | None,
    server_worker_count: int,
    seed: int,
) -> None:
    """Replay a trace of voters, inject faults and check the promises.

    The exit status is 1 if a promise was broken, a server or trustee exited by itself, or an
    honest voter who deposited, or cast in time and stayed, is uncounted for any cause but too few
    voters, exposure, a lost majority or a late driver. The record must confirm that cause.
    """
    if election_directory is not None:
        trustees_source = click.get_current_context().get_parameter_source("trustee_count")
        has_trustees = has_trustee_key or trustees_source is not ParameterSource.DEFAULT
        if server_count or has_trustees or faults_path or close_s or grace_s or roll_size:
            raise click.UsageError(
                "--servers, --trustees, --trustee-key, --faults, --close-s, --grace-s and "
                "--roll-size cannot be used with --election"
            )
        if server_worker_count:
            raise click.UsageError("with --election, give --workers to each `ruvera server`")
        shard_options = ShardOptions(
            election_directory=election_directory,
            trace_path=trace_path,
            questions=questions,
            shard=parse_shard(shard or "0/1"),
            output_directory=output_directory,
            worker_count=worker_count,
            seed=seed,
        )
        summary = run_interruptibly(run_shard(shard_options, click.echo))
        support.print_figures(summary)
        support.exit_on_failure(summary)
        return
    if shard is not None:
        raise click.UsageError("--shard needs --election, the directory of a running election")
    if server_count is None:
        raise click.UsageError("give --servers, or --election for servers started elsewhere")
    options = SimulationOptions(
        server_count=server_count,
        trustee_count=trustee_count,
        has_trustee_key=has_trustee_key,
        rows=read_trace(trace_path),
        questions=questions,
        output_directory=output_directory,
        faults=read_faults(faults_path, server_count, trustee_count) if faults_path else (),
        close_s=close_s,
        grace_s=grace_s,
        roll_size=roll_size,
        worker_count=worker_count,
        server_worker_count=server_worker_count,
        seed=seed,
    )
    summary = run_interruptibly(Simulation(options, click.echo).run()).summary
    support.print_figures(summary)
    support.print_verdict(summary)
