"""The latest checkpoint that a command has verified, with which the next detects a rollback."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import asdict, astuple

from ruvera.api.responses import ROLLBACK_MESSAGE
from ruvera.audit.server_ledger import compare_with_servers
from ruvera.cli.client_support import get_election_directory, print_line
from ruvera.client.api import DEFAULT_TIMEOUT_S, ApiClient
from ruvera.client.rollback import commit_report, fetch_checkpoint_response
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, is_valid_checkpoint
from ruvera.election.files import encode_json_document, lock_path, read_bounded_file, replace_file
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, RuveraError


class _CheckpointDocument(Checkpoint, frozen=True):
    """The file's content. f + 1 servers have stated the `closed_root` of the checkpoint, if any."""

    closed_root: bytes = b""


class SavedCheckpoint(NamedTuple):
    """The file at `path`, and how the ledger relates to its `checkpoint`, or None if unknown."""

    path: Path
    checkpoint: Checkpoint | None = None
    status: CheckpointStatus | None = None
    is_damaged: bool = False
    has_read_error: bool = False
    closed_root: bytes = b""

    @property
    def is_rollback(self) -> bool:
        """Whether it proves a rollback that no recovery has followed."""
        return self.status is not None and self.status.is_rollback

    @property
    def is_unchecked(self) -> bool:
        """Whether a checkpoint has yet to be compared with the ledger."""
        return self.checkpoint is not None and self.status is None

    @property
    def is_defect(self) -> bool:
        """Whether a rollback is proved, or the file could not rule one out."""
        return self.is_rollback or self.is_unchecked or self.is_damaged or self.has_read_error

    def print_warning(
        self, remedy: str = "Start a quorum of the servers, and repeat this command."
    ) -> None:
        """Say if `checkpoint` proves a rollback, or could not be compared."""
        if self.is_rollback:
            print_line(f"Warning: by {self.path}, {ROLLBACK_MESSAGE}", err=True)
        elif self.is_unchecked:
            print_line(
                f"Warning: {self.path} could not be compared with the ledger, so a rollback is not "
                f"ruled out. {remedy}",
                err=True,
            )


def detect_rollback(manifest: Manifest) -> bool:
    """Report the stored checkpoint, and return whether it proves a rollback. Warn of any doubt."""
    saved = report_saved_checkpoint(manifest)
    saved.print_warning()
    return saved.is_rollback


def require_no_rollback(manifest: Manifest, action: str) -> None:
    """Guard an irreversible step, which `action` names like "voting can resume"."""
    saved = check_saved_checkpoint(manifest)
    if saved.is_rollback:
        raise RuveraError(f"{action} only after the operators' recovery")
    if saved.is_unchecked or saved.has_read_error:
        raise RuveraError(f"{action} only once a quorum of servers has confirmed {saved.path}")


def check_saved_checkpoint(manifest: Manifest) -> SavedCheckpoint:
    """Do `report_saved_checkpoint`, read the ledger itself if no quorum runs, and warn."""
    saved = report_saved_checkpoint(manifest)
    if saved.checkpoint is not None and saved.status is None:
        with suppress(RuveraError, OSError):
            status = asyncio.run(
                compare_with_servers(manifest, saved.checkpoint, saved.closed_root)
            )
            saved = saved._replace(status=status)
    saved.print_warning()
    return saved


def read_saved_checkpoint(manifest: Manifest) -> SavedCheckpoint:
    """Return the stored checkpoint without a status. Warn if its file is unusable."""
    directory = get_election_directory().resolve().parent
    path = directory / f"checkpoint-{manifest.digest.hex()[:16]}.json"
    try:
        if not path.exists():
            return SavedCheckpoint(path)
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            data = read_bounded_file(path, "checkpoint")
            *fields, closed_root = astuple(msgspec.json.decode(data, type=_CheckpointDocument))
            checkpoint = Checkpoint(*fields)
            if is_valid_checkpoint(manifest, checkpoint):
                return SavedCheckpoint(path, checkpoint, closed_root=closed_root)
        print_line(f"Warning: {path} is damaged, and the latest checkpoint replaces it.", err=True)
        return SavedCheckpoint(path, is_damaged=True)
    except (InputError, OSError) as error:
        print_line(f"Warning: {path} cannot detect a rollback: {error}", err=True)
        return SavedCheckpoint(path, has_read_error=True)


def report_saved_checkpoint(manifest: Manifest) -> SavedCheckpoint:
    """Return the stored checkpoint with the status that a quorum gives it, if one runs.

    Only once the ledger has included or retired it does a later checkpoint replace it.
    """
    saved = read_saved_checkpoint(manifest)
    if saved.checkpoint is not None:
        status = asyncio.run(commit_report(manifest, saved.checkpoint, DEFAULT_TIMEOUT_S))
        saved = saved._replace(status=status)
    # A file that could not be read may hold the only proof, unlike a damaged one.
    if not (saved.is_rollback or saved.is_unchecked or saved.has_read_error):
        try:
            asyncio.run(_update_file(manifest, saved))
        except (RuveraError, OSError) as error:
            print_line(
                f"Warning: {saved.path} was not updated, so it cannot detect a rollback of the "
                f"latest entries: {error}",
                err=True,
            )
    return saved


async def _update_file(manifest: Manifest, saved: SavedCheckpoint) -> None:
    path, stored, status = saved.path, saved.checkpoint, saved.status
    # A server's own copy of the election directory is often read-only.
    if not os.access(path.parent, os.W_OK):
        return
    async with ApiClient(manifest) as api:
        latest = await api.get_checkpoint()
        is_later = status is not CheckpointStatus.INCLUDED or (
            stored is not None and latest.size > stored.size
        )
        if not is_later:
            return
        response = await fetch_checkpoint_response(api, latest)
        if response.status is CheckpointStatus.INCLUDED:
            document = _CheckpointDocument(**asdict(latest), closed_root=response.closed_root)
            # `ruvera amend` locks the file's own directory for as long as it runs.
            with lock_path(get_election_directory()):
                replace_file(path, encode_json_document(document))
