"""Finds members in the codes files, and lists those who have not voted."""

from collections import Counter
from collections.abc import Iterator
from enum import Enum
from itertools import islice
from pathlib import Path

from ruvera.admin.codes_file import CodeRow, CodesFile, remove_secrets
from ruvera.admin.csv_output import format_rows, write_csv_parts
from ruvera.admin.member import compute_id_key, fold_search_text, normalize_text, split_name
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import parse_code
from ruvera.errors import InputError

MAX_MATCH_COUNT = 20
_MAX_WORD_COUNT = 50


class CodeStatus(Enum):
    """Whether a member without a counted ballot can vote with the code in the codes files."""

    VALID = "valid"
    REVOKED = "revoked"
    REMOVED = "member removed"
    OUTDATED = "reissued with another copy of the codes files"


def search_members(codes: CodesFile, query: str) -> tuple[list[CodeRow], bool]:
    """Return the first rows that match `query`, and whether there are more.

    These are the rows with that email or that ID in any format, or else those with all its words.
    """
    text = normalize_text(query).casefold()
    words = {word.lstrip("0") or word for word in split_name(fold_search_text(query))}
    if not 0 < len(words) <= _MAX_WORD_COUNT:
        raise InputError(f"query has {len(words)} words, expected 1 to {_MAX_WORD_COUNT}")
    id_key = compute_id_key(text)
    exact_matches = (
        row
        for row in codes.read_candidates(codes.index.find_by_keys(text, text))
        if text == row.member.email.casefold()
        or id_key == compute_id_key(row.member.member_id.casefold())
    )
    rows = list(islice(exact_matches, MAX_MATCH_COUNT + 1))
    if not rows:
        # The longest word is likely to exclude the most rows.
        locations = codes.index.find_by_words(sorted(words, key=len, reverse=True))
        matches = (
            row
            for row in codes.read_candidates(locations)
            if all(word in row.search_text for word in words)
        )
        rows = list(islice(matches, MAX_MATCH_COUNT + 1))
    return rows[:MAX_MATCH_COUNT], len(rows) > MAX_MATCH_COUNT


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
    codes.check_parts(log.manifest.roll_size)
    status_counts: Counter[CodeStatus] = Counter()

    def generate_rows() -> Iterator[list[str]]:
        for row in codes.iterate_rows():
            voter_index = row.voter_index
            # A member who was added after `voted_flags` was fetched has no flag.
            if not any(voted_flags[voter_index : voter_index + 1]):
                status = get_code_status(log, row)
                status_counts[status] += 1
                if status is CodeStatus.VALID:
                    yield row.cells if includes_codes else remove_secrets(row.cells)

    columns = codes.columns if includes_codes else remove_secrets(codes.columns)
    return write_csv_parts(path, columns, format_rows(generate_rows())), status_counts
