"""`ruvera export`: download the record."""

from contextlib import suppress
from pathlib import Path

import click

from ruvera.audit.export import export_record
from ruvera.audit.record_reader import open_record
from ruvera.audit.saved_checkpoint import compare_checkpoint
from ruvera.audit.verify import replay_ledger
from ruvera.cli.checkpoint_file import (
    SavedCheckpoint,
    read_saved_checkpoint,
    report_saved_checkpoint,
)
from ruvera.cli.client_support import DEFECT_EXIT_CODE
from ruvera.cli.data_export import export_data_directories
from ruvera.cli.election_format import any_manifest_option, is_archived
from ruvera.cli.kept_root import kept_root_option
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.cli.termination import run_until_terminated
from ruvera.election.checkpoint import CheckpointStatus
from ruvera.election.files import encode_json_document, write_new_file
from ruvera.election.manifest import Manifest, validate_manifest_version
from ruvera.election.record import SAVED_CHECKPOINT_FILE
from ruvera.errors import VerificationError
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
    """Download the record of a finished election, or read it from stopped servers' directories.

    Exits with status 3 if the saved checkpoint proves a rollback, or cannot rule one out.
    """
    needs_data = bool(data_directories or receipt_paths or kept_root)
    if (reads_directories and not data_directories) or (needs_data and not reads_directories):
        raise click.UsageError(
            "--data needs a DIRECTORY, and DIRECTORY, --keep and --receipt need --data"
        )
    if reads_directories:
        has_rollback = export_data_directories(
            manifest,
            data_directories,
            receipt_paths,
            output_directory,
            include_result=not without_result,
            declared_lost_count=declared_lost_count,
            kept_root=kept_root,
        )
        if has_rollback:
            click.get_current_context().exit(DEFECT_EXIT_CODE)
        if not is_archived(manifest):
            _check_record(read_saved_checkpoint(manifest), output_directory)
        return
    validate_manifest_version(manifest)
    saved = report_saved_checkpoint(manifest)
    if saved.is_rollback:
        saved.print_warning()  # Also if no record can be written.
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
    _check_record(saved, output_directory)


def _check_record(saved: SavedCheckpoint, directory: Path) -> None:
    """Add the checkpoint to the record unless either a quorum or that ledger accounts for it."""
    if saved.checkpoint is not None and (saved.is_unchecked or saved.is_rollback):
        status = None
        # `ruvera verify` names any fault of the record.
        with suppress(VerificationError), open_record(directory) as reader:
            replay = replay_ledger(reader, None)
            status = compare_checkpoint(
                replay.state, saved.checkpoint, replay.tree.get_root, saved.closed_root
            )
        if status in (None, CheckpointStatus.CONTRADICTING):
            write_new_file(
                directory / SAVED_CHECKPOINT_FILE, encode_json_document(saved.checkpoint)
            )
        if saved.is_unchecked:
            saved = saved._replace(status=status)
            saved.print_warning(
                "The record may end before it. Export from a running quorum of the servers, or "
                "with --data and a server's latest data directory."
            )
    if saved.is_defect:
        click.get_current_context().exit(DEFECT_EXIT_CODE)
