"""What `roll import` passes to `manifest create`, beside the roll."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from ruvera.election import files
from ruvera.election.manifest import Manifest
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.errors import InputError
from ruvera.serialization import Bytes32

ROLL_SOURCE_FILE = "roll-source.json"
ROLL_SOURCE_VERSION = 2


class RollSource(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The manifest's fields that the roll with `election_id` does not hold.

    `opens_at_s` is that of the latest manifest that was created for the roll.
    """

    version: int = ROLL_SOURCE_VERSION
    election_id: bytes
    member_list_digest: Bytes32
    case_sensitive_ids: bool
    opens_at_s: float | None = None


def write_roll_source(election_directory: Path, source: RollSource) -> None:
    """Durably create or replace the file."""
    files.replace_file(election_directory / ROLL_SOURCE_FILE, files.encode_json_document(source))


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


def reserve_roll(
    election_directory: Path, manifest: Manifest, now_s: float, *, has_never_opened: bool
) -> None:
    """Record the opening time of `manifest`, or raise InputError if an earlier one has passed.

    Key directories refuse a second election too, but new server keys have no such record.
    """
    source = load_roll_source(election_directory, Roll.open(election_directory))
    if source.opens_at_s is not None and source.opens_at_s <= now_s and not has_never_opened:
        raise InputError(
            "an earlier manifest of this roll has passed its opening time, and a code must work "
            "in one election only. Import the member list again, into a new election directory "
            "and a new codes file. Pass --never-opened only if its servers never accepted votes"
        )
    write_roll_source(election_directory, replace(source, opens_at_s=manifest.opens_at_s))
