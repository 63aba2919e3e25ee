"""Issues voting codes: writes the public roll, and the registrar's private mail-merge file."""

import csv
import io
from array import array
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from random import Random
from typing import BinaryIO, NamedTuple
from urllib.parse import urlsplit

from ruvera.admin.member_list import MemberList, decode_member, normalize_text
from ruvera.election.credentials import SECRET_SIZE, Credential, format_code, format_link
from ruvera.election.files import create_file
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.election.roll import KEYS_PER_TASK, ROLL_FILE, Roll, compute_process_count
from ruvera.errors import InputError

# Spreadsheets need the byte order mark to recognize UTF-8.
_CODES_ENCODING = "utf-8-sig"
_FORMULA_PREFIXES = ("=", "+", "-", "@")
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


class CodeRow(NamedTuple):
    """One row of the mail-merge file. The field names are its header."""

    member_id: str
    name: str
    email: str
    code: str
    link: str


def check_output_paths(election_directory: Path, codes_path: Path) -> None:
    """Raise InputError if `issue_codes` would overwrite a file or publish the codes."""
    for path in (election_directory / ROLL_FILE, codes_path):
        if path.exists():
            raise InputError(
                f"{path} already exists; a new import issues new codes, so it needs new paths"
            )
    if codes_path.resolve().is_relative_to(election_directory.resolve()):
        raise InputError(
            f"{codes_path} is private, and must be outside the election directory "
            f"{election_directory}, which is copied to every server"
        )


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
) -> Roll:
    """Write the roll to `election_directory` and the codes to `codes_path`, or neither."""
    election_directory.mkdir(parents=True, exist_ok=True)
    codes_path.parent.mkdir(parents=True, exist_ok=True)
    with create_file(codes_path, is_private=True) as stream:
        roll = Roll.from_public_keys(_write_codes(stream, members, page_url, rng))
    # The roll is written last, so that a roll implies a complete and durable codes file.
    try:
        roll.write(election_directory / ROLL_FILE)
    except BaseException:
        codes_path.unlink()
        raise
    return roll


def find_codes(codes_path: Path, member_id: str) -> list[CodeRow]:
    """Return the row of `member_id`, or else the rows that differ from it only in case."""
    expected_id = _escape_formula(normalize_text(member_id))
    try:
        with codes_path.open(encoding=_CODES_ENCODING, newline="") as stream:
            reader = csv.reader(stream)
            if tuple(next(reader, ())) != CodeRow._fields:
                raise csv.Error(f"expected the header {','.join(CodeRow._fields)}")
            key = expected_id.casefold()
            rows = [CodeRow._make(row) for row in reader if row and row[0].casefold() == key]
    except (csv.Error, TypeError, UnicodeError) as error:
        raise InputError(
            f"{codes_path} is not an unmodified codes file of `ruvera roll import`: {error}"
        ) from error
    return [row for row in rows if row.member_id == expected_id] or rows


def _write_codes(
    stream: BinaryIO, members: MemberList, page_url: str | None, rng: Random
) -> list[bytes]:
    """Write each member's row in file order, and return the public keys in voter index order."""
    # The ledger publishes who voted by voter index, so an index must not reveal the member's row.
    voter_indexes = array("I", range(len(members)))
    rng.shuffle(voter_indexes)
    secrets = (rng.randbytes(SECRET_SIZE) for _ in voter_indexes)
    assignments = zip(members.encoded_members, voter_indexes, secrets, strict=True)
    public_keys = [b""] * len(members)
    stream.write(_format_csv([CodeRow._fields]).encode(_CODES_ENCODING))
    for rows, keys_by_index in map_in_processes(
        partial(_issue_batch, page_url),
        split_into_batches(assignments, KEYS_PER_TASK),
        compute_process_count(len(members)),
    ):
        stream.write(rows)
        for voter_index, public_key in keys_by_index.items():
            public_keys[voter_index] = public_key
    return public_keys


def _issue_batch(
    page_url: str | None, assignments: list[tuple[bytes, int, bytes]]
) -> tuple[bytes, dict[int, bytes]]:
    """Return the CSV rows and public keys of (encoded member, voter index, secret) triples."""
    rows, keys_by_index = [], {}
    for encoded_member, voter_index, secret in assignments:
        member, credential = decode_member(encoded_member), Credential(voter_index, secret)
        code = format_code(credential)
        member_cells = map(_escape_formula, (member.member_id, member.name, member.email))
        rows.append((*member_cells, code, format_link(page_url, code) if page_url else ""))
        keys_by_index[voter_index] = credential.derive_signing_key().public_key
    return _format_csv(rows).encode(), keys_by_index


def _format_csv(rows: Iterable[Iterable[str]]) -> str:
    text = io.StringIO()
    csv.writer(text).writerows(rows)
    return text.getvalue()


def _escape_formula(cell: str) -> str:
    """Prefix an apostrophe to a `cell` that a spreadsheet would evaluate."""
    return f"'{cell}" if cell.startswith(_FORMULA_PREFIXES) else cell
