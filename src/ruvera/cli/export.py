"""`ruvera export`: download the record."""

from pathlib import Path

import click

from ruvera.audit.export import export_record
from ruvera.cli.checkpoint_file import detect_rollback
from ruvera.cli.data_export import export_data_directories
from ruvera.cli.election_format import any_manifest_option
from ruvera.cli.kept_root import kept_root_option
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.cli.termination import run_until_terminated
from ruvera.election.manifest import Manifest, validate_manifest_version
from ruvera.text.count_format import format_count


@click.command("export")
@any_manifest_option
@click.option(
    "--output",
    "output_directory",
    required=True,
    type=DIRECTORY,
    help="New or empty directory for the record.",
)
@click.option(
    "--without-result",
    is_flag=True,
    help="Export an election that has no result, to find a forged subtotal.",
)
@click.option(
    "--declare-lost",
    "declared_lost_count",
    type=click.IntRange(min=0),
    default=0,
    metavar="COUNT",
    help="Write the record without the evidence of up to COUNT subtotals that cannot be obtained.",
)
@click.option(
    "--data",
    "reads_directories",
    is_flag=True,
    help="Use no network, and read the data DIRECTORY of each stopped server or mirror.",
)
@click.argument("data_directories", metavar="[DIRECTORY]...", nargs=-1, type=EXISTING_DIRECTORY)
@click.option(
    "--receipt",
    "receipt_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="With --data: a receipt that confirms the entries up to its own. May be repeated.",
)
@kept_root_option("With --data: the root of the branch to confirm, if the directories differ.")
def export_election(
    manifest: Manifest,
    output_directory: Path,
    without_result: bool,
    declared_lost_count: int,
    reads_directories: bool,
    data_directories: tuple[Path, ...],
    receipt_paths: tuple[Path, ...],
    kept_root: bytes | None,
) -> None:
    """Download the record of a finished election, or read it from stopped servers' directories."""
    needs_data = bool(data_directories or receipt_paths or kept_root)
    if (reads_directories and not data_directories) or (needs_data and not reads_directories):
        raise click.UsageError(
            "--data needs a DIRECTORY, and DIRECTORY, --keep and --receipt need --data"
        )
    if reads_directories:
        export_data_directories(
            manifest,
            data_directories,
            receipt_paths,
            output_directory,
            include_result=not without_result,
            declared_lost_count=declared_lost_count,
            kept_root=kept_root,
        )
        return
    validate_manifest_version(manifest)
    detect_rollback(manifest)
    entries = run_until_terminated(
        export_record(
            manifest,
            output_directory,
            include_result=not without_result,
            declared_lost_count=declared_lost_count,
        )
    )
    if entries:
        click.echo(
            f"Warning: the evidence of {format_count(len(entries), 'subtotal')} is declared lost, "
            "so their ballots cannot be verified.",
            err=True,
        )
    click.echo(f"Wrote the record. Check it with: ruvera verify {output_directory}")
