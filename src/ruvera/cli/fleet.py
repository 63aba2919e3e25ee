"""The `ruvera fleet` commands, for a simulation on many machines."""

from pathlib import Path

import click

from ruvera.cli import simulation_support as support
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE, EXISTING_PATH
from ruvera.election.manifest import DEFAULT_GRACE_S, load_current_manifest
from ruvera.election.question import Question
from ruvera.election.roll import ROLL_FILE
from ruvera.simulator import election_setup
from ruvera.simulator.checker import Violation
from ruvera.simulator.fleet import run_observer
from ruvera.simulator.fleet_report import FLEET_PROMISES, merge_fleet_reports, read_fleet_reports
from ruvera.simulator.output import create_output_directory
from ruvera.simulator.questions import build_default_question
from ruvera.simulator.server_process import watch_for_crashes
from ruvera.simulator.tasks import run_interruptibly, run_with_background
from ruvera.simulator.trustee_processes import start_fleet_trustees
from ruvera.simulator.workload import read_rows

_output_option = click.option(
    "--output", "output_directory", type=DIRECTORY, required=True, help="Output directory."
)
_prepared_option = click.option(
    "--prepared",
    "prepared_directory",
    type=EXISTING_DIRECTORY,
    required=True,
    help="Output directory of `ruvera fleet prepare`.",
)


@click.group(context_settings={"show_default": True})
def manage_fleet() -> None:
    """Simulate an election on many machines."""


@manage_fleet.command("prepare")
@click.option(
    "--hosts",
    "hosts_path",
    type=EXISTING_FILE,
    required=True,
    help="CSV with the columns host, region (0 to 3), port and peer_port; one row a server.",
)
@support.trustees_option
@click.option("--roll-size", type=support.ROLL_SIZE, required=True, help="Voters on the roll.")
@support.option_count_option
@support.questions_option
@support.seed_option
@_output_option
def prepare_fleet(
    hosts_path: Path,
    trustee_count: int,
    roll_size: int,
    option_count: int,
    questions: tuple[Question, ...],
    seed: int,
    output_directory: Path,
) -> None:
    """Write a test roll and the servers' and trustees' keys, for any number of runs."""
    addresses = [address for _, address in read_rows(hosts_path, election_setup.ServerAddress)]
    roll = election_setup.derive_roll(seed, roll_size)
    questions = questions or (build_default_question(option_count),)
    election_setup.prepare_election(output_directory, addresses, roll, questions, trustee_count)
    click.echo(f"Prepared {len(addresses)} servers and {roll_size} voters in {output_directory}")


@manage_fleet.command("roll")
@_prepared_option
@support.seed_option
def restore_roll(prepared_directory: Path, seed: int) -> None:
    """Derive roll.bin again, in a prepared directory copied without it."""
    if not (prepared_directory / ROLL_FILE).exists():
        election_setup.restore_roll(prepared_directory, seed)


@manage_fleet.command("stamp")
@_prepared_option
@click.option("--opens-at", "opens_at_s", type=int, required=True, help="Unix time of opening.")
@click.option("--close-s", type=support.DURATION, required=True, help="Seconds until close.")
@support.grace_option(default=DEFAULT_GRACE_S)
@_output_option
def stamp_manifest(
    prepared_directory: Path,
    opens_at_s: int,
    close_s: float,
    grace_s: float,
    output_directory: Path,
) -> None:
    """Write the election directory of one run, identical on every machine."""
    manifest = election_setup.stamp_election(
        prepared_directory, output_directory, opens_at_s, opens_at_s + close_s, grace_s
    )
    click.echo(manifest.digest.hex())


@manage_fleet.command("observe")
@click.option(
    "--election", "election_path", type=EXISTING_PATH, required=True, help="Election directory."
)
@click.option(
    "--without-trustees", "omits_trustees", is_flag=True, help="The trustees run elsewhere."
)
@support.seed_option
@_output_option
def observe_fleet(
    election_path: Path, omits_trustees: bool, seed: int, output_directory: Path
) -> None:
    """Run the trustees, and probe all servers until they have a result. Run it on one machine."""
    manifest = load_current_manifest(election_path)
    election_directory = election_path if election_path.is_dir() else election_path.parent
    trustee_count = 0 if omits_trustees else manifest.trustee_count
    create_output_directory(output_directory)

    async def observe_with_trustees() -> list[Violation]:
        async with start_fleet_trustees(
            trustee_count, election_directory, seed, output_directory
        ) as trustees:
            observer = run_observer(manifest, output_directory, click.echo)
            return await run_with_background(observer, watch_for_crashes(trustees))

    support.exit_on_violations(run_interruptibly(observe_with_trustees()))


@manage_fleet.command("merge")
@click.argument("directories", type=EXISTING_DIRECTORY, nargs=-1, required=True)
@_output_option
def merge_reports(directories: tuple[Path, ...], output_directory: Path) -> None:
    """Check the count and merge every report.json.gz below DIRECTORIES."""
    summary = merge_fleet_reports(read_fleet_reports(directories), output_directory)
    support.print_figures(summary)
    support.print_verdict(summary, FLEET_PROMISES)
