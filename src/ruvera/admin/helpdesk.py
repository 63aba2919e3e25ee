"""Finds members in the codes files, and lists those who have not voted."""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from enum import Enum
from functools import cache, partial
from itertools import filterfalse, islice
from pathlib import Path

from ruvera.admin.codes_file import CodeRow, CodesFile, remove_secrets
from ruvera.admin.csv_output import format_rows, write_csv_parts
from ruvera.admin.member import fold_search_text, split_name
from ruvera.admin.new_member import list_unknown_additions
from ruvera.api.officer_responses import VotedFlag
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog
from ruvera.election.credentials import has_valid_checksum
from ruvera.errors import InputError

MAX_MATCH_COUNT = 20
_MAX_WORD_COUNT = 50
# An UNCOUNTED deposit is no vote.
ONLINE_VOTE_FLAGS = frozenset({VotedFlag.COUNTED, VotedFlag.DEPOSITED})


class CodeStatus(Enum):
    """Whether a member without a counted ballot can vote with the code in the codes files."""

    VALID = "valid"
    REVOKED = "revoked"
    POSTAL = "disabled, since the member votes by post"
    REMOVED = "member removed"
    POSSIBLY_ADDED = "withdrawn, but another copy of the files may have added the member again"
    UNKNOWN_ADDITION = "added with another copy of the codes files, or by an interrupted command"
    DAMAGED = "damaged in the codes files; restore its row from a backup"
    OUTDATED = "reissued with another copy of the codes files, or by an interrupted command"
    NOT_GRANTED = "issued for another election, or dropped by a recovery"


def search_members(codes: CodesFile, query: str) -> tuple[list[CodeRow], bool]:
    """Return the first rows that match `query`, and whether there are more.

    These are the rows with that email or that ID in any format, or else those with all its words.
    """
    words = {word.lstrip("0") or word for word in split_name(fold_search_text(query))}
    if not 0 < len(words) <= _MAX_WORD_COUNT:
        raise InputError(f"query has {len(words)} words, expected 1 to {_MAX_WORD_COUNT}")
    rows = list(islice(codes.find_near_matches(query), MAX_MATCH_COUNT + 1))
    if not rows:
        # The longest word is likely to exclude the most rows.
        locations = codes.index.find_by_words(sorted(words, key=len, reverse=True))
        matches = (
            row
            for row in codes.read_candidates(locations)
            if all(word in row.search_text for word in words)
        )
        rows = list(islice(matches, MAX_MATCH_COUNT + 1))
    # Only a look-up by ID is certain to include the imported row among the versions.
    member_ids = [row.member.member_id for row in rows[:MAX_MATCH_COUNT]]
    return codes.find_members(member_ids), len(rows) > MAX_MATCH_COUNT


def get_code_status(
    log: AmendmentLog, row: CodeRow, list_unknown_indexes: Callable[[], Sequence[int]]
) -> CodeStatus:
    """Return the status of the code in `row` after the amendments in `log`.

    `list_unknown_indexes` returns the ascending indexes of the added members who have no row.
    """
    voter_index = row.find_voter_index(log)
    if voter_index is None:
        return CodeStatus.NOT_GRANTED
    if not log.is_member(voter_index):
        removal, unknown_indexes = log.get_history(voter_index)[-1], list_unknown_indexes()
        if unknown_indexes and log.get_history(unknown_indexes[-1])[0].sequence > removal.sequence:
            return CodeStatus.POSSIBLY_ADDED
        return CodeStatus.REMOVED
    if voter_index in log.postal_voters:
        return CodeStatus.POSTAL
    if not log.has_key(voter_index):
        return CodeStatus.REVOKED
    if not row.is_granted(log):
        return CodeStatus.NOT_GRANTED
    history = log.get_history(row.voter_index)
    is_current = not history or row.derive_public_key(log.manifest) == history[-1].public_key
    return CodeStatus.VALID if is_current else CodeStatus.OUTDATED


def find_amended_members(
    codes: CodesFile, log: AmendmentLog, lost_amendments: Collection[Amended]
) -> dict[Amended, str]:
    """Return the member_id of each amendment of `log` or `lost_amendments` that has a row."""
    kinds = set(AmendmentKind) - {AmendmentKind.EXTEND, AmendmentKind.POSTAL}
    amendments = [item for item in (*log.entries, *lost_amendments) if item.kind in kinds]
    indexes = {item.voter_index for item in amendments}
    ids_by_index: dict[int, str] = {}
    ids_by_key: dict[bytes, str] = {}
    for latest_row in codes.iterate_rows():
        for row in latest_row.iterate_versions():
            if row.is_amended:
                ids_by_key[row.derive_public_key(log.manifest)] = row.member.member_id
            elif row.voter_index in indexes and row.is_granted(log):
                ids_by_index[row.voter_index] = row.member.member_id
    # An added member is known by any key that the index has had since the addition.
    chains: list[list[Amended]] = []
    chains_by_index: dict[int, list[Amended]] = {}
    for item in amendments:
        if item.kind is AmendmentKind.ADD or item.voter_index not in chains_by_index:
            chains.append([])
            chains_by_index[item.voter_index] = chains[-1]
        chains_by_index[item.voter_index].append(item)
    member_ids: dict[Amended, str] = {}
    for chain in chains:
        known_ids = (ids_by_key[item.public_key] for item in chain if item.public_key in ids_by_key)
        if member_id := ids_by_index.get(chain[0].voter_index) or next(known_ids, None):
            member_ids |= dict.fromkeys(chain, member_id)
    return member_ids


class NonVoterFilter:
    """Selects the members with neither a counted ballot nor a waiting deposit in `voted_flags`."""

    def __init__(self, codes: CodesFile, log: AmendmentLog, voted_flags: bytes) -> None:
        self._log = log
        self._voted_flags = voted_flags
        self._list_unknown_indexes = cache(partial(list_unknown_additions, codes, log))

    def get_status(self, row: CodeRow, *, checks_code: bool) -> CodeStatus | None:
        """Return the status of a non-voter's code, or None if the member has voted."""
        # The voter index in a damaged code may be another member's.
        if checks_code and not has_valid_checksum(row.code):
            return CodeStatus.DAMAGED
        voter_index = row.find_voter_index(self._log)
        if voter_index is not None and self._has_voted(voter_index):
            return None
        return get_code_status(self._log, row, self._list_unknown_indexes)

    def list_unknown_additions(self) -> list[int]:
        """Return the voter indexes of the non-voters who have no row in the codes files."""
        return list(filterfalse(self._has_voted, self._list_unknown_indexes()))

    def _has_voted(self, voter_index: int) -> bool:
        # A member who was added after `voted_flags` was fetched has no flag.
        flags = self._voted_flags[voter_index : voter_index + 1]
        return not ONLINE_VOTE_FLAGS.isdisjoint(flags)


def write_non_voters(
    codes: CodesFile, log: AmendmentLog, voted_flags: bytes, path: Path, *, includes_codes: bool
) -> tuple[list[Path], Counter[CodeStatus]]:
    """Write the non-voters with a valid code. Return the paths and all non-voters' statuses."""
    codes.check_parts(log.manifest.roll_size)
    non_voters = NonVoterFilter(codes, log, voted_flags)
    status_counts = Counter(
        CodeStatus.UNKNOWN_ADDITION for _ in non_voters.list_unknown_additions()
    )

    def generate_rows() -> Iterator[list[str]]:
        for row in codes.iterate_rows():
            if status := non_voters.get_status(row, checks_code=includes_codes):
                status_counts[status] += 1
                if status is CodeStatus.VALID:
                    yield row.cells if includes_codes else remove_secrets(row.cells)

    columns = codes.columns if includes_codes else remove_secrets(codes.columns)
    return write_csv_parts(path, columns, format_rows(generate_rows())), status_counts
