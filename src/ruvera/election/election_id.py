"""A key directory's record of the election IDs that have opened, each under one manifest.

A second manifest with that ID would accept the first one's codes, also the revoked ones.
"""

from pathlib import Path

from ruvera.election.files import lock_path, read_bounded_file, replace_file
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError


def get_opening_path(key_directory: Path, manifest: Manifest) -> Path:
    """Return the path of the file that holds the fingerprint of the manifest that opened."""
    return key_directory / f"opened-{manifest.election_id.hex()}"


def check_election_id(key_directory: Path, manifest: Manifest) -> None:
    """Raise InputError if the election ID of `manifest` has opened under another manifest."""
    path = get_opening_path(key_directory, manifest)
    if not path.exists():
        return
    fingerprint = read_bounded_file(path, "manifest fingerprint").decode(errors="replace").strip()
    if fingerprint != manifest.digest.hex():
        raise InputError(
            f"{path} shows that this roll's codes were already used in the election with the "
            f"manifest fingerprint {fingerprint[:64]!r}. Use that manifest, or have the officer "
            "run `ruvera roll import` again for a new election"
        )


def record_opening(key_directory: Path, manifest: Manifest) -> None:
    """Durably bind the election ID to `manifest`, or raise InputError if another one has it."""
    with lock_path(key_directory):
        check_election_id(key_directory, manifest)
        replace_file(
            get_opening_path(key_directory, manifest), f"{manifest.digest.hex()}\n".encode()
        )
