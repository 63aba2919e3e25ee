"""The `ruvera demo` command."""

import tempfile
import time
from pathlib import Path
from random import Random

import click

from ruvera.cli import simulation_support as support
from ruvera.cli.path_types import DIRECTORY
from ruvera.election.credentials import format_code, format_link
from ruvera.election.manifest import Manifest
from ruvera.election.question import Question
from ruvera.page.local_server import serve_local_site
from ruvera.simulator.history import DeviceHistory, ServerResult, StoredSubtotal
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.monitor import Monitor
from ruvera.simulator.neighbors import count_neighbors, run_neighbors
from ruvera.simulator.observation import compute_result_timeout_s
from ruvera.simulator.schedule import SHORT_GRACE_S
from ruvera.simulator.simulation import Simulation, SimulationOptions
from ruvera.simulator.tasks import run_interruptibly
from ruvera.simulator.trace_generator import RateStep, TrafficProfile, generate_trace
from ruvera.simulator.workload import TraceRow

# Two cores sustain these rates.
_VOTERS_PER_SECOND = 40
_LONG_BALLOTS_PER_SECOND = 10
_PERSONAL_LINK_COUNT = 3
_LONE_STAY_S = 4
_LONE_RTT_MS = 70


@click.command(context_settings={"show_default": True})
@click.option(
    "--servers", "server_count", type=support.SERVER_COUNT, default=5, help="Servers to start."
)
@support.trustees_option
@click.option(
    "--voters", "voter_count", type=support.ROLL_SIZE, default=1000, help="Simulated voters."
)
@click.option(
    "--output", "output_directory", type=DIRECTORY, help="Keep the record and history here."
)
@click.option("--interactive", "is_interactive", is_flag=True, help="Vote from your own browser.")
@click.option(
    "--close-s",
    type=support.DURATION,
    default=600,
    help="With --interactive: seconds until voting closes.",
)
@support.grace_option(default=SHORT_GRACE_S)
@support.questions_option
def run_demo(
    server_count: int,
    trustee_count: int,
    voter_count: int,
    output_directory: Path | None,
    is_interactive: bool,
    close_s: float,
    grace_s: float,
    questions: tuple[Question, ...],
) -> None:
    """Run a whole referendum on this machine and verify its result."""
    if is_interactive and output_directory:
        raise click.UsageError("--output cannot be used with --interactive")
    with tempfile.TemporaryDirectory(prefix="ruvera-demo-") as directory:
        if is_interactive:
            run_interruptibly(
                _run_interactive_demo(
                    Path(directory), server_count, trustee_count, close_s, grace_s, questions
                )
            )
        else:
            _run_simulated_demo(
                output_directory or Path(directory),
                server_count,
                trustee_count,
                voter_count,
                grace_s,
                questions,
            )


def _run_simulated_demo(
    output_directory: Path,
    server_count: int,
    trustee_count: int,
    voter_count: int,
    grace_s: float,
    questions: tuple[Question, ...],
) -> None:
    profile = TrafficProfile(max_return_delay_s=3, repeat_share=0, questions=questions)
    steps = [
        RateStep(
            voter_count,
            voter_count / (_LONG_BALLOTS_PER_SECOND if questions else _VOTERS_PER_SECOND),
        )
    ]
    rows = dict(enumerate(generate_trace(steps, profile, Random())))
    click.echo(f"{voter_count} devices will vote, and about {profile.dropout_share:.0%} vanish.")
    rows[len(rows)] = _build_lone_row(rows[len(rows) - 1], voter_count, profile)
    click.echo(f"One more member votes alone afterwards, and leaves after {_LONE_STAY_S} s.")
    options = SimulationOptions(
        server_count=server_count,
        trustee_count=trustee_count,
        rows=rows,
        output_directory=output_directory,
        grace_s=grace_s,
        questions=questions,
    )
    result = run_interruptibly(Simulation(options, click.echo).run())
    _print_results(result.manifest, result.results)
    _print_lone_outcome(result.histories[-1], result.subtotals)
    support.print_figures(result.summary)
    click.echo()
    support.print_verdict(result.summary)
    click.echo(f"\nThe record is verified: {result.summary['stored_ballot_count']} ballots.")


def _build_lone_row(last_row: TraceRow, voter_index: int, profile: TrafficProfile) -> TraceRow:
    """Return a member who casts once the others have their answers."""
    return TraceRow(
        arrival_s=last_row.arrival_s + profile.max_return_delay_s + _LONE_STAY_S,
        voter_index=voter_index,
        region=0,
        choice=last_row.choice,
        rtt_ms=_LONE_RTT_MS,
        leave_after_s=_LONE_STAY_S,
    )


def _print_lone_outcome(history: DeviceHistory, subtotals: list[StoredSubtotal]) -> None:
    if history.deposit_s is not None:
        click.echo(f"The lone voter could leave after {history.deposit_s - history.cast_s:.1f} s.")
    subtotal = next((item for item in subtotals if history.voter_index in item.voter_indexes), None)
    if subtotal is None:
        click.echo("The lone ballot is not counted.\n")
    else:
        click.echo(f"The lone ballot is counted, in a sum of {len(subtotal.voter_indexes)}.\n")


async def _run_interactive_demo(
    directory: Path,
    server_count: int,
    trustee_count: int,
    close_s: float,
    grace_s: float,
    questions: tuple[Question, ...],
) -> None:
    click.echo(f"Starting {server_count} servers and {trustee_count} trustees.")
    roll_size = _PERSONAL_LINK_COUNT + count_neighbors(close_s)
    async with LocalCluster(
        directory, server_count, roll_size, questions=questions, trustee_count=trustee_count
    ) as cluster:
        await cluster.start(int(time.time()), time.time() + close_s, grace_s)
        await cluster.wait_until_open()
        async with serve_local_site(cluster.manifest, port=0) as site_url:
            click.echo("Each of these links can vote once:")
            for voter_index in range(_PERSONAL_LINK_COUNT):
                code = format_code(cluster.get_credential(voter_index))
                click.echo(f"  {format_link(site_url, code)}")
            click.echo(f"Status page: {site_url}status.html")
            click.echo(f"Simulated neighbors vote until close in {close_s:g} s. Ctrl-C stops.")
            await run_neighbors(cluster, _PERSONAL_LINK_COUNT)
            async with Monitor(cluster.manifest) as monitor:
                timeout_s = compute_result_timeout_s(cluster.manifest)
                _print_results(cluster.manifest, await monitor.wait_for_results(timeout_s))
            click.echo("The status page shows the result and the record. Ctrl-C stops.")
            await cluster.watch_for_crashes()


def _print_results(manifest: Manifest, results: list[ServerResult]) -> None:
    for index, question in enumerate(manifest.questions):
        click.echo(f"\n{question.text}")
        for result in results:
            counts = result.list_question_counts()[index] if result.counts else []
            pairs = zip(question.options, counts, strict=False)
            tally = ", ".join(f"{option} {count}" for option, count in pairs)
            click.echo(f"  server {result.server}: {tally or 'no result'}")
    click.echo()
