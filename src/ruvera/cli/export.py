"""`ruvera export`: download the record."""

import asyncio
from pathlib import Path

import click

from ruvera.audit.export import export_record
from ruvera.cli.client_support import manifest_option
from ruvera.cli.path_types import DIRECTORY
from ruvera.election.manifest import Manifest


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
    asyncio.run(export_record(manifest, output_directory, include_result=not without_result))
    click.echo(f"Wrote the record. Check it with: ruvera verify {output_directory}")
