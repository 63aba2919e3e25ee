"""What `roll import` passes to `manifest create`, beside the roll."""

from pathlib import Path

import msgspec

from ruvera.admin.staged_file import StagedFile
from ruvera.election import files
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

ROLL_SOURCE_FILE = "roll-source.json"
ROLL_SOURCE_VERSION = 2


class RollSource(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The manifest's fields that the roll with `election_id` does not hold."""

    version: int = ROLL_SOURCE_VERSION
    election_id: bytes
    member_list_digest: Bytes32
    case_sensitive_ids: bool


def write_roll_source(election_directory: Path, source: RollSource) -> None:
    """Durably create or replace the file."""
    staged_file = StagedFile(election_directory / ROLL_SOURCE_FILE)
    staged_file.stage_content(files.encode_json_document(source))
    staged_file.publish_content()


def load_roll_source(election_directory: Path, roll: Roll) -> RollSource:
    """Return the source of `roll`, or raise InputError."""
    path = election_directory / ROLL_SOURCE_FILE
    if not path.exists():
        raise InputError(
            f"{path} is missing; use the directory that `ruvera roll import` wrote. Each election "
            "needs its own import"
        )
    data = files.read_bounded_file(path, "roll source")
    source = files.decode_versioned_json(data, RollSource, ROLL_SOURCE_VERSION, str(path))
    if source.election_id != roll.election_id:
        raise InputError(f"{path} and {ROLL_FILE} come from different imports")
    return source
