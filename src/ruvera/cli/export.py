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
def export_election(manifest: Manifest, output_directory: Path, without_result: bool) -> None:
    """Download the record of a finished election."""
    entries = run_until_terminated(
        export_record(manifest, output_directory, include_result=not without_result)
    )
    if entries:
        holders = sorted({holder for entry in entries for holder in entry.holders})
        click.echo(
            "Warning: no reachable server has the evidence of "
            f"{format_count(len(entries), 'subtotal')}, so their ballots cannot be verified. "
            "If one of these servers is stopped and has its disk, start it and export again, "
            "into a new directory: "
            f"{', '.join(manifest.servers[holder].name for holder in holders)}",
            err=True,
        )
    click.echo(f"Wrote the record. Check it with: ruvera verify {output_directory}")
