"""Issues voting codes: writes the public roll, and the registrar's private mail-merge files."""

from array import array
from collections.abc import Callable, Generator
from contextlib import ExitStack, closing
from functools import partial
from hashlib import blake2s
from operator import itemgetter
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

from ruvera.admin.codes_file import CodesFile, build_columns, build_row, get_amendments_path
from ruvera.admin.csv_output import format_rows, write_csv_parts
from ruvera.admin.import_options import get_options_path, write_import_options
from ruvera.admin.member_list import MemberList
from ruvera.admin.roll_source import ROLL_SOURCE_FILE, RollSource, write_roll_source
from ruvera.admin.row_store import decode_row
from ruvera.crypto.signing import SEED_SIZE
from ruvera.election.credentials import SECRET_SIZE, Credential
from ruvera.election.files import create_directory, create_file
from ruvera.election.manifest import ELECTION_ID_SIZE
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.election.roll import (
    KEYS_PER_TASK,
    ROLL_FILE,
    Roll,
    compute_process_count,
    derive_public_keys,
    write_roll,
)
from ruvera.errors import InputError

LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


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
    schemes = ("http", "https") if parts.hostname in LOOPBACK_HOSTS else ("https",)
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
    # Secrets are derived from a seed that is never stored, so that the codes can be written in
    # file order and the keys in voter index order, without a table of either.
    election_id = rng.randbytes(ELECTION_ID_SIZE)
    derive_credential = partial(_derive_credential, rng.randbytes(SEED_SIZE))
    with closing(_generate_lines(members, derive_credential, page_url, rng)) as lines:
        paths = write_csv_parts(codes_path, build_columns(members.columns.other_names), lines)
    case_sensitive_ids, options_path = (
        members.options.case_sensitive_ids,
        get_options_path(codes_path),
    )
    with ExitStack() as cleanup:
        for path in (*paths, election_directory / ROLL_SOURCE_FILE, options_path):
            cleanup.callback(path.unlink, missing_ok=True)
        options_path.unlink(missing_ok=True)
        first_code = next(CodesFile(codes_path).iterate_rows()).code
        write_import_options(codes_path, first_code, case_sensitive_ids, len(members))
        source = RollSource(
            election_id=election_id,
            member_list_digest=members.digest,
            case_sensitive_ids=case_sensitive_ids,
        )
        write_roll_source(election_directory, source)
        # The roll is written last, so that a roll implies complete and durable codes files.
        with (
            create_file(election_directory / ROLL_FILE) as stream,
            closing(derive_public_keys(derive_credential, len(members), election_id)) as keys,
        ):
            write_roll(stream, keys, election_id)
        cleanup.pop_all()
    return Roll.open(election_directory), paths


def _derive_credential(seed: bytes, voter_index: int) -> Credential:
    secret = blake2s(voter_index.to_bytes(4), key=seed, digest_size=SECRET_SIZE).digest()
    return Credential(voter_index, secret)


def _generate_lines(
    members: MemberList,
    derive_credential: Callable[[int], Credential],
    page_url: str | None,
    rng: Random,
) -> Generator[bytes, None, None]:
    """Yield each member's line in file order."""
    # The ledger publishes who voted by voter index, so an index must not reveal the member's row.
    voter_indexes = array("I", range(len(members)))
    rng.shuffle(voter_indexes)
    encoded_rows = map(itemgetter(1), members.iterate_encoded_rows())
    tasks = split_into_batches(zip(encoded_rows, voter_indexes, strict=True), KEYS_PER_TASK)
    format_batch = partial(_format_batch, derive_credential, page_url)
    for lines in map_in_processes(format_batch, tasks, compute_process_count(len(members))):
        yield from lines


def _format_batch(
    derive_credential: Callable[[int], Credential],
    page_url: str | None,
    assignments: list[tuple[bytes, int]],
) -> list[bytes]:
    """Return the CSV line of each (encoded row, voter index)."""
    rows = []
    for encoded_row, voter_index in assignments:
        row = decode_row(encoded_row)
        rows.append(
            build_row(row.member, row.other_cells, derive_credential(voter_index), page_url)
        )
    return list(format_rows(rows))
