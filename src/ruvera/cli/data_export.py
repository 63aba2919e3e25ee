"""`ruvera export --data`: write the record from the data directories of stopped servers."""

import shutil
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from ruvera.archive.database import ArchivedStorage
from ruvera.audit.data_export import UNCONFIRMED_DIRECTORY, DataExport
from ruvera.cli.client_support import get_election_directory
from ruvera.cli.election_format import is_archived, select_format
from ruvera.cli.termination import interrupt_on_termination
from ruvera.election.files import encode_json_document, lock_path, stage_directory, write_new_file
from ruvera.election.manifest import Manifest
from ruvera.election.record import RESULT_FILE
from ruvera.errors import InputError, RuveraError
from ruvera.server.database import DATABASE_FILE_NAME, LOCK_FILE_NAME, LOG_FILE_NAME
from ruvera.server.storage import BlockingStorage
from ruvera.text.count_format import format_count


def export_data_directories(
    manifest: Manifest,
    data_directories: Sequence[Path],
    receipt_paths: Sequence[Path],
    output_directory: Path,
    *,
    include_result: bool,
    declared_lost_count: int,
    kept_root: bytes | None,
) -> bool:
    """Write the record, and report what it lacks. Return whether that includes a commit."""
    election_format = select_format(manifest)
    if any(output_directory.resolve().is_relative_to(path.resolve()) for path in data_directories):
        raise InputError("--output must be outside the data directories")
    roll = election_format.open_roll(get_election_directory())
    result = None
    storage_class = ArchivedStorage if is_archived(manifest) else BlockingStorage
    interrupt_on_termination()
    with stage_directory(output_directory) as directory, ExitStack() as stack:
        export = stack.enter_context(closing(DataExport(election_format, manifest, directory)))
        for path in data_directories:
            copy_path = Path(stack.enter_context(TemporaryDirectory(dir=directory)))
            _copy_database(path, copy_path)
            try:
                export.add_storage(
                    stack.enter_context(closing(storage_class(copy_path, manifest.digest))),
                    str(path),
                )
            except RuveraError as error:
                # The advice after the semicolon is for the operator of a running server.
                cause = str(error).replace(str(copy_path), str(path)).partition("; ")[0]
                raise InputError(f"cannot export {path}: {cause}. Omit that directory") from error
        for path in receipt_paths:
            try:
                export.add_receipt(election_format.load_receipt(path))
            except RuveraError as error:
                raise InputError(f"--receipt {path}: {error}") from error
        summary = export.write_record(roll, directory, kept_root)
        if summary.lost_count > declared_lost_count:
            raise InputError(
                f"nothing was written: these directories lack the evidence of "
                f"{format_count(summary.lost_count, 'subtotal')}. Add those of other servers or, "
                f"if they are lost, pass --declare-lost {summary.lost_count}"
            )
        if include_result and summary.confirmed_count:
            result = election_format.compute_result(directory)
        if result is not None:
            write_new_file(directory / RESULT_FILE, encode_json_document(result))
    click.echo(f"Ledger entries that a certificate confirms: {summary.confirmed_count:,}")
    if summary.unconfirmed_count:
        click.echo(
            f"Unconfirmed entries: {summary.unconfirmed_count:,}, in "
            f"{output_directory / UNCONFIRMED_DIRECTORY}. Their ballots may have receipts. Another "
            "server's directory or a --receipt can confirm them."
        )
    if summary.lost_count:
        click.echo(f"Subtotals whose evidence is declared lost: {summary.lost_count:,}")
    if include_result and result is None:
        click.echo("The confirmed entries hold no result. Only running servers can decrypt one.")
    if summary.confirmed_count:
        click.echo(f"Wrote the record. Check it with: ruvera verify {output_directory}")
    if summary.has_rollback:
        click.echo(
            "Warning: the directories prove a rollback that no recovery has named. The ballots of "
            f"the other branch, in {output_directory / UNCONFIRMED_DIRECTORY}, may have receipts.",
            err=True,
        )
    return summary.has_rollback


def _copy_database(data_directory: Path, copy_path: Path) -> None:
    """Copy the database and both logs. Opening the originals would rewrite them."""

    def refuse_running_server() -> None:
        raise InputError(f"data directory {data_directory} is in use; stop its server first")

    with ExitStack() as stack:
        with suppress(FileNotFoundError):  # A backup may lack the lock file.
            stack.enter_context(lock_path(data_directory / LOCK_FILE_NAME, refuse_running_server))
        shutil.copyfile(data_directory / DATABASE_FILE_NAME, copy_path / DATABASE_FILE_NAME)
        # A clean stop leaves no write-ahead log, and earlier releases have no log file.
        for name in (f"{DATABASE_FILE_NAME}-wal", LOG_FILE_NAME):
            with suppress(FileNotFoundError):
                shutil.copyfile(data_directory / name, copy_path / name)
