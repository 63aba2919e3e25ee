"""Selects, by the manifest's version, between today's formats and the archive's."""

from pathlib import Path

import msgspec

from ruvera.archive.election_format import ARCHIVED_FORMAT
from ruvera.archive.manifest import decode_manifest as decode_archived_manifest
from ruvera.audit.election_format import CURRENT_FORMAT, ElectionFormat
from ruvera.audit.record_reader import open_record_files
from ruvera.audit.result_proof import read_result_proof
from ruvera.cli.client_support import create_manifest_option
from ruvera.election.manifest import (
    MIN_MANIFEST_VERSION,
    Manifest,
    OlderManifestError,
    decode_manifest,
    load_manifest,
)


class _ProofManifest(msgspec.Struct):
    manifest: bytes


def load_any_manifest(path: Path) -> Manifest:
    """Read a manifest of any version. An earlier one is only for commands that use no server."""
    return load_manifest(path, _decode_any_manifest)


any_manifest_option = create_manifest_option(load_any_manifest)


def is_archived(manifest: Manifest) -> bool:
    """Return whether `manifest` has a version that only the archive reads."""
    return manifest.version < MIN_MANIFEST_VERSION


def select_format(manifest: Manifest) -> ElectionFormat:
    """Return the format of the files of the election `manifest`."""
    return ARCHIVED_FORMAT if is_archived(manifest) else CURRENT_FORMAT


def select_record_format(record_path: Path) -> ElectionFormat:
    """Return the format of the record directory or archive at `record_path`."""
    with open_record_files(record_path) as files:
        return select_format(files.read_manifest(_decode_any_manifest))


def select_proof_format(proof_path: Path) -> ElectionFormat:
    """Return the format of the result proof at `proof_path`."""
    return select_format(
        _decode_any_manifest(read_result_proof(proof_path, _ProofManifest).manifest)
    )


def _decode_any_manifest(data: bytes) -> Manifest:
    try:
        return decode_manifest(data)
    except OlderManifestError:
        return decode_archived_manifest(data)
