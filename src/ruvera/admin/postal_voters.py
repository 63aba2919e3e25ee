"""Finds the members of a list in the codes files, and marks them as postal voters."""

import asyncio
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from math import inf
from pathlib import Path
from secrets import token_bytes

from ruvera.admin.amendment_session import AmendmentSession
from ruvera.admin.codes_file import CodeRow, CodesFile
from ruvera.admin.helpdesk import ONLINE_VOTE_FLAGS
from ruvera.admin.member import fold_search_text, split_name
from ruvera.admin.member_list import MemberList, ReadOptions, open_member_list
from ruvera.admin.row_parser import remove_number_format
from ruvera.admin.row_store import decode_row
from ruvera.admin.row_warnings import MAX_LISTED_ROWS
from ruvera.api.officer_responses import VotedFlag
from ruvera.client.amendments import RETRY_DELAY_S, AmendmentRejectedError
from ruvera.client.api import ApiClient
from ruvera.client.electorate_queries import fetch_voted_flags
from ruvera.election.amendments import (
    MAX_MARKS_PER_AMENDMENT,
    NONCE_SIZE,
    Amended,
    AmendmentKind,
    AmendmentLog,
    sign_postal_marks,
)
from ruvera.election.credentials import has_valid_checksum
from ruvera.errors import InputError
from ruvera.text.csv_input import split_at_delimiters

# Halving reaches a single voter after 11 rejections.
MAX_REJECTION_COUNT = 20


@contextmanager
def open_postal_list(path: Path, options: ReadOptions, codes: CodesFile) -> Iterator[MemberList]:
    """Yield the members in `path`, read with the ID rules of the election of `codes`."""
    options = replace(
        options,
        case_sensitive_ids=bool(codes.identity_rule.case_sensitive_ids),
        has_known_member=lambda line: _has_known_member(codes, line),
    )
    with open_member_list(path, options) as members:
        if members.columns.is_email_the_id and not codes.is_email_the_id:
            raise InputError(
                f"{path} has no column member_id, and an address may belong to several members; "
                "name that column with --column member_id=NAME"
            )
        if members.needs_eligibility_statement:
            message = (
                f"{path}: nothing was changed, since these columns may say which rows you mean. "
                "Pass --eligible all, or a condition such as --eligible 'COLUMN=VALUE':"
            )
            raise InputError("\n  ".join([message, *members.summarize_columns()]))
        yield members


def _has_known_member(codes: CodesFile, line: str) -> bool:
    """Return whether a cell or a word of `line` is an ID or an address in `codes`.

    A year in a title may equal an ID, so a word after the first also needs that member's name.
    """
    words = line.split()
    cells = [*split_at_delimiters(line), *words[:1]]
    return any(any(codes.find_near_matches(cell)) for cell in cells) or any(
        row.member.name and _is_same_name(row.member.name, line)
        for word in set(words[1:])
        for row in codes.find_near_matches(word)
    )


def find_listed_members(
    path: Path, members: MemberList, codes: CodesFile, log: AmendmentLog
) -> dict[int, CodeRow]:
    """Return the row of each of `members`, the list at `path`, by voter index.

    Raise an InputError that names the lines of those who are no members, have another name, or
    have the address of another member.
    """
    listed = [(line, decode_row(data).member) for line, data in members.iterate_encoded_rows()]
    rows_by_id = _find_rows_by_id(codes, [member.member_id for _, member in listed])
    rows, errors = {}, []
    for line_number, member in listed:
        item = (line_number, member.member_id)
        if (row := rows_by_id[member.member_id]) is None:
            errors.append((*item, f"is not in {codes.path}"))
        # The checksum covers the voter index, which would otherwise be another member's.
        elif not has_valid_checksum(row.code):
            errors.append((*item, "has a damaged code in the codes files"))
        elif (index := row.find_voter_index(log)) is None or not log.is_member(index):
            errors.append((*item, "was removed, or its addition is not in the ledger"))
        elif not _is_same_name(member.name, row.member.name):
            errors.append((*item, f"has the name {member.name!r}, expected {row.member.name!r}"))
        elif (owner_id := _find_other_address_owner(codes, row, member.email)) is not None:
            errors.append((*item, f"has the address {member.email!r} of member_id {owner_id!r}"))
        else:
            rows[index] = row
    check_listed_members(path, errors)
    return rows


def _find_other_address_owner(codes: CodesFile, row: CodeRow, address: str) -> str | None:
    """Return the ID of a member with `address`, unless the member of `row` has or had it."""
    address = address.casefold()
    if not address or any(
        item.member.email.casefold() == address for item in row.iterate_versions()
    ):
        return None
    members = (item.member for item in codes.find_near_matches(address))
    return next((item.member_id for item in members if item.email.casefold() == address), None)


def _find_rows_by_id(codes: CodesFile, member_ids: Sequence[str]) -> dict[str, CodeRow | None]:
    """Return the row of each ID. 3.0 means 3 only if no ID of the roll has a number format."""
    fold_id = codes.identity_rule.fold_id
    keys = {fold_id(item) for item in member_ids} | set(map(remove_number_format, member_ids))
    rows, keeps_decimals = {}, False
    for row in codes.iterate_rows():
        member_id = row.member.member_id
        keeps_decimals = keeps_decimals or remove_number_format(member_id) != member_id
        if (key := fold_id(member_id)) in keys:
            rows[key] = row
    return {
        item: rows.get(fold_id(item if keeps_decimals else remove_number_format(item) or item))
        for item in member_ids
    }


def select_cleared_voters(session: AmendmentSession, rows: Mapping[int, CodeRow]) -> set[int]:
    """Return the voters of `rows` whose mark a later amendment of that member may have cleared."""
    log = session.log
    # A recovery can lose a batch of marks, and still restore the reissue that followed it.
    positions = {nonce: index for index, nonce in enumerate(session.document.seen_nonces)}
    lost_positions = {
        voter: positions.get(item.nonce, -1)
        for item in session.document.lost
        if item.kind is AmendmentKind.POSTAL
        for voter in item.list_voters()
    }

    def is_cleared(voter: int) -> bool:
        # A member who was removed and added again has had several voter indexes.
        versions = rows[voter].iterate_versions()
        indexes = {row.voter_index for row in versions if row.is_granted(log)}
        history = (item for index in indexes for item in log.get_history(index))
        lost_position = lost_positions.get(voter, -1)
        kinds = {item.kind for item in history if positions.get(item.nonce, inf) > lost_position}
        return AmendmentKind.POSTAL in kinds or (
            voter in lost_positions and AmendmentKind.REISSUE in kinds
        )

    return set(filter(is_cleared, log.select_amended_voters(rows) - log.postal_voters))


def _is_same_name(first: str, second: str) -> bool:
    """Return whether one name has all words of the other, in any order, case and accents."""
    if first == second:
        return True
    first_words, second_words = (
        set(split_name(fold_search_text(item))) for item in (first, second)
    )
    return first_words <= second_words or second_words <= first_words


def check_listed_members(path: Path, errors: Collection[tuple[int, str, str]]) -> None:
    """Raise InputError if there are `errors`: each a line number, a member_id and its defect."""
    lines = [
        f"line {line_number}: member_id {member_id!r} {defect}"
        for line_number, member_id, defect in sorted(errors)[:MAX_LISTED_ROWS]
    ]
    if len(errors) > MAX_LISTED_ROWS:
        lines.append(f"and {len(errors) - MAX_LISTED_ROWS:,} more")
    if lines:
        raise InputError("\n  ".join([f"{path}: nothing was changed; correct these rows:", *lines]))


def mark_postal_voters(
    session: AmendmentSession,
    voters: Collection[int],
    excluded_voters: Collection[int],
    on_progress: Callable[[int], None],
) -> Mapping[int, int]:
    """Inside `open_step`, mark `voters` other than `excluded_voters`.

    Return the VotedFlag of those of `voters` who voted online instead.
    The ledger rejects a whole batch for one such voter, after which the batch is halved.
    """
    remaining = sorted(set(voters) - session.log.postal_voters)
    online_flags: dict[int, int] = {}
    batch_size, rejection_count = MAX_MARKS_PER_AMENDMENT, 0
    checked_count = len(session.log.entries)

    def skip_online_voters(voter_count: int, delay_s: float = 0.0) -> None:
        candidates = remaining[:voter_count]
        flags = asyncio.run(fetch_flags(candidates[0], candidates[-1] + 1, delay_s))
        online_flags.update(
            (voter, flag)
            for voter in candidates
            if (flag := flags[voter - candidates[0]]) in ONLINE_VOTE_FLAGS | {VotedFlag.MISSING}
        )
        remaining[:voter_count] = [
            voter
            for voter in candidates
            if voter not in online_flags and voter not in excluded_voters
        ]

    async def fetch_flags(start: int, end: int, delay_s: float) -> bytes:
        await asyncio.sleep(delay_s)
        async with ApiClient(session.log.manifest) as api:
            return await fetch_voted_flags(api, end, start)

    def sign_batch(log: AmendmentLog) -> Amended:
        batch = remaining[:batch_size]
        for item in log.entries[checked_count:]:
            if item.kind is AmendmentKind.REISSUE and item.voter_index in batch:
                raise InputError(
                    f"amendment {item.sequence} has reissued the code of a listed member while "
                    "this command ran; check the list, and repeat the command"
                )
        arguments = (log.next_sequence, batch, token_bytes(NONCE_SIZE))
        return sign_postal_marks(log.manifest, session.officer_key, *arguments)

    if remaining:
        skip_online_voters(len(remaining))
    while remaining:
        try:
            session.commit_amendment(sign_batch)
        except AmendmentRejectedError as error:
            rejection_count += 1
            if not error.has_voted_member or rejection_count > MAX_REJECTION_COUNT:
                raise
            skip_online_voters(batch_size, RETRY_DELAY_S)
            batch_size = max(1, batch_size // 2)
        else:
            del remaining[:batch_size]
            batch_size, rejection_count = min(2 * batch_size, MAX_MARKS_PER_AMENDMENT), 0
        on_progress(len(voters) - len(remaining))
    # A rejected batch can still commit, if the deposit that it conflicted with is deleted.
    postal_voters = session.log.postal_voters
    return {voter: flag for voter, flag in online_flags.items() if voter not in postal_voters}
