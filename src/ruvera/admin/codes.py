"""Issues voting codes: writes the public roll, and the registrar's private mail-merge files."""

from array import array
from collections.abc import Generator
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

from ruvera.admin.codes_file import CodesFile, build_columns, build_row, get_amendments_path
from ruvera.admin.csv_output import format_rows, write_csv_parts
from ruvera.admin.import_options import get_options_path, write_import_options
from ruvera.admin.member import decode_member
from ruvera.admin.member_list import MemberList
from ruvera.admin.roll_source import ROLL_SOURCE_FILE, RollSource, write_roll_source
from ruvera.election.credentials import SECRET_SIZE, Credential
from ruvera.election.files import create_directory
from ruvera.election.manifest import ELECTION_ID_SIZE
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.election.roll import KEYS_PER_TASK, ROLL_FILE, Roll, compute_process_count
from ruvera.errors import InputError

_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def check_private_path(path: Path, election_directory: Path) -> None:
    """Raise InputError if `path` would be published with `election_directory`."""
    if path.resolve().is_relative_to(election_directory.resolve()):
        raise InputError(
            f"{path} is private, and must be outside the election directory "
            f"{election_directory}, which is copied to every server"
        )


def check_output_paths(election_directory: Path, codes_path: Path) -> None:
    """Raise InputError if `issue_codes` would overwrite a file or publish the codes."""
    for path in (election_directory / ROLL_FILE, codes_path, get_amendments_path(codes_path)):
        if path.exists():
            raise InputError(
                f"{path} already exists; a new import issues new codes, so it needs new paths"
            )
    check_private_path(codes_path, election_directory)


def validate_page_url(page_url: str) -> None:
    """Raise InputError unless `page_url` can be the start of a personal link."""
    try:
        parts = urlsplit(page_url)
    except ValueError as error:
        raise InputError(f"page URL {page_url!r} is malformed: {error}") from error
    schemes = ("http", "https") if parts.hostname in _LOOPBACK_HOSTS else ("https",)
    if parts.scheme not in schemes or not parts.hostname or "#" in page_url or " " in page_url:
        raise InputError(f"page URL {page_url!r} must start with https:// and have no '#' or space")


def issue_codes(
    members: MemberList,
    election_directory: Path,
    codes_path: Path,
    page_url: str | None,
    rng: Random,
) -> tuple[Roll, list[Path]]:
    """Write the roll and the codes, or neither. Return the roll and the paths of the codes."""
    create_directory(election_directory)
    create_directory(codes_path.parent)
    election_id = rng.randbytes(ELECTION_ID_SIZE)
    public_keys = [b""] * len(members)
    with closing(_generate_lines(members, election_id, page_url, rng, public_keys)) as lines:
        paths = write_csv_parts(codes_path, build_columns(members.other_columns), lines)
    source_path, options_path = election_directory / ROLL_SOURCE_FILE, get_options_path(codes_path)
    with ExitStack() as cleanup:
        for path in (*paths, source_path, options_path):
            cleanup.callback(path.unlink, missing_ok=True)
        options_path.unlink(missing_ok=True)
        first_code = next(CodesFile(codes_path).iterate_rows()).code
        write_import_options(codes_path, first_code, members.case_sensitive_ids, len(members))
        roll = Roll.from_public_keys(public_keys, election_id)
        source = RollSource(
            election_id=election_id,
            member_list_digest=members.compute_digest(),
            case_sensitive_ids=members.case_sensitive_ids,
        )
        write_roll_source(election_directory, source)
        # The roll is written last, so that a roll implies complete and durable codes files.
        roll.write(election_directory / ROLL_FILE)
        cleanup.pop_all()
    return roll, paths


def _generate_lines(
    members: MemberList,
    election_id: bytes,
    page_url: str | None,
    rng: Random,
    public_keys: list[bytes],
) -> Generator[bytes, None, None]:
    """Yield each member's line in file order, and fill `public_keys` by voter index."""
    # The ledger publishes who voted by voter index, so an index must not reveal the member's row.
    voter_indexes = array("I", range(len(members)))
    rng.shuffle(voter_indexes)
    secrets = (rng.randbytes(SECRET_SIZE) for _ in voter_indexes)
    assignments = zip(
        members.encoded_members, members.encoded_other_cells, voter_indexes, secrets, strict=True
    )
    for lines, keys_by_index in map_in_processes(
        partial(_issue_batch, election_id, page_url),
        split_into_batches(assignments, KEYS_PER_TASK),
        compute_process_count(len(members)),
    ):
        for voter_index, public_key in keys_by_index.items():
            public_keys[voter_index] = public_key
        yield from lines


def _issue_batch(
    election_id: bytes, page_url: str | None, assignments: list[tuple[bytes, bytes, int, bytes]]
) -> tuple[list[bytes], dict[int, bytes]]:
    """Return the CSV lines and public keys of (member, other cells, voter index, secret)."""
    rows, keys_by_index = [], {}
    for encoded_member, encoded_cells, voter_index, secret in assignments:
        credential = Credential(voter_index, secret)
        other_cells = encoded_cells.decode().split("\n")[1:]
        rows.append(build_row(decode_member(encoded_member), other_cells, credential, page_url))
        keys_by_index[voter_index] = credential.derive_signing_key(election_id).public_key
    return list(format_rows(rows)), keys_by_index
