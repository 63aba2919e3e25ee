"""Finds members in the codes files, and lists those who have not voted."""

from collections import Counter
from collections.abc import Iterator
from enum import Enum
from pathlib import Path

from ruvera.admin.codes_file import CodeRow, CodesFile, remove_secrets
from ruvera.admin.csv_output import format_rows, write_csv_parts
from ruvera.admin.member import fold_text, normalize_text, split_name
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import parse_code
from ruvera.errors import InputError

MAX_MATCH_COUNT = 20


class CodeStatus(Enum):
    """Whether a member without a counted ballot can vote with the code in the codes files."""

    VALID = "valid"
    REVOKED = "revoked"
    REMOVED = "member removed"
    OUTDATED = "reissued with another copy of the codes files"


def search_members(codes: CodesFile, query: str) -> tuple[list[CodeRow], int]:
    """Return the first rows that match `query`, and the number of all matches.

    These are the rows with that ID or email, or else the rows that contain each of its words.
    """
    expected_text = fold_text(normalize_text(query))
    words = sorted((word.lstrip("0") or word for word in split_name(query)), key=len, reverse=True)
    if not words:
        raise InputError(f"query {query!r} has no letter or digit")
    rows: dict[bool, list[CodeRow]] = {True: [], False: []}
    match_counts: Counter[bool] = Counter()
    for row in codes.iterate_rows():
        text = fold_text(" ".join(remove_secrets(row.cells)))
        if words[0] in text and all(word in text for word in words):
            member = row.member
            is_exact = expected_text in (fold_text(member.member_id), fold_text(member.email))
            match_counts[is_exact] += 1
            if match_counts[is_exact] <= MAX_MATCH_COUNT:
                rows[is_exact].append(row)
    has_exact_match = bool(rows[True])
    return rows[has_exact_match], match_counts[has_exact_match]


def get_code_status(log: AmendmentLog, row: CodeRow) -> CodeStatus:
    """Return the status of the code in `row` after the amendments in `log`."""
    history = log.get_history(row.voter_index)
    if not history:
        return CodeStatus.VALID
    if not log.has_key(row.voter_index):
        return CodeStatus.REVOKED if log.is_member(row.voter_index) else CodeStatus.REMOVED
    is_current = parse_code(row.code).derive_signing_key().public_key == history[-1].public_key
    return CodeStatus.VALID if is_current else CodeStatus.OUTDATED


def write_non_voters(
    codes: CodesFile, log: AmendmentLog, voted_flags: bytes, path: Path, *, includes_codes: bool
) -> tuple[list[Path], Counter[CodeStatus]]:
    """Write the uncounted members with a valid code. Return the paths and all uncounted ones."""
    status_counts: Counter[CodeStatus] = Counter()

    def generate_rows() -> Iterator[list[str]]:
        for row in codes.iterate_all_rows(log.manifest.roll_size):
            voter_index = row.voter_index
            # A member who was added after `voted_flags` was fetched has no flag.
            if not any(voted_flags[voter_index : voter_index + 1]):
                status = get_code_status(log, row)
                status_counts[status] += 1
                if status is CodeStatus.VALID:
                    yield row.cells if includes_codes else remove_secrets(row.cells)

    columns = codes.columns if includes_codes else remove_secrets(codes.columns)
    return write_csv_parts(path, columns, format_rows(generate_rows())), status_counts
