"""The latest checkpoint that a command has verified, with which the next detects a rollback."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

import msgspec

from ruvera.api.responses import ROLLBACK_MESSAGE
from ruvera.cli.client_support import get_election_directory, print_line
from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.rollback import commit_report, report_checkpoint
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, is_valid_checkpoint
from ruvera.election.files import encode_json_document, lock_path, read_bounded_file, replace_file
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

# The command's own work must not wait long for an update that the next command repeats.
UPDATE_TIMEOUT_S = 3.0


def detect_rollback(manifest: Manifest) -> bool:
    """Report the stored checkpoint, and return whether it proves a rollback. If so, say so.

    Only once the ledger has included or retired it does a later checkpoint replace it.
    """
    directory = get_election_directory().resolve().parent
    path = directory / f"checkpoint-{manifest.digest.hex()[:16]}.json"
    try:
        status = asyncio.run(_synchronize_file(manifest, path))
    except (InputError, OSError) as error:
        print_line(f"Warning: {path} cannot detect a rollback: {error}", err=True)
        return False
    is_rolled_back = status is not None and status.is_rollback
    if is_rolled_back:
        print_line(f"Warning: by {path}, {ROLLBACK_MESSAGE}", err=True)
    return is_rolled_back


async def _synchronize_file(manifest: Manifest, path: Path) -> CheckpointStatus | None:
    stored, status = _read_checkpoint(manifest, path), None
    if stored is not None:
        status = await commit_report(manifest, stored)
        if status is None or status.is_rollback:
            return status
    # A server's own copy of the election directory is often read-only.
    if os.access(path.parent, os.W_OK):
        with suppress(ApiError, UnreachableError, TimeoutError):
            async with asyncio.timeout(UPDATE_TIMEOUT_S), ApiClient(manifest) as api:
                latest = await api.get_checkpoint()
                is_later = status is not CheckpointStatus.INCLUDED or (
                    stored is not None and latest.size > stored.size
                )
                if is_later and await report_checkpoint(api, latest) is CheckpointStatus.INCLUDED:
                    # `ruvera amend` locks the file's own directory for as long as it runs.
                    with lock_path(get_election_directory()):
                        replace_file(path, encode_json_document(latest))
    return status


def _read_checkpoint(manifest: Manifest, path: Path) -> Checkpoint | None:
    if not path.exists():
        return None
    with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        checkpoint = msgspec.json.decode(read_bounded_file(path, "checkpoint"), type=Checkpoint)
        if is_valid_checkpoint(manifest, checkpoint):
            return checkpoint
    print_line(f"Warning: {path} is damaged, and the latest checkpoint replaces it.", err=True)
    return None
