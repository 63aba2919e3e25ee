"""`ruvera export`: download the record."""

from pathlib import Path

import click

from ruvera.audit.export import export_record
from ruvera.cli.client_support import manifest_option
from ruvera.cli.path_types import DIRECTORY
from ruvera.cli.termination import run_until_terminated
from ruvera.election.manifest import Manifest
from ruvera.text.count_format import format_count


@click.command("export")
@manifest_option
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
def export_election(
    manifest: Manifest, output_directory: Path, without_result: bool, declared_lost_count: int
) -> None:
    """Download the record of a finished election."""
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
