"""Finds the members of a list in the codes files, and marks them as postal voters."""

import asyncio
from collections.abc import Callable, Collection, Mapping
from dataclasses import replace
from pathlib import Path
from secrets import token_bytes

from ruvera.admin.amendment_session import AmendmentSession
from ruvera.admin.codes_file import CodeRow, CodesFile
from ruvera.admin.member import fold_search_text, split_name
from ruvera.admin.member_list import ReadOptions, open_member_list
from ruvera.admin.row_store import decode_row
from ruvera.admin.row_warnings import MAX_LISTED_ROWS
from ruvera.client.amendments import RETRY_DELAY_S, AmendmentRejectedError
from ruvera.client.api import ApiClient
from ruvera.client.electorate_queries import fetch_voted_flags
from ruvera.election.amendments import (
    MAX_MARKS_PER_AMENDMENT,
    NONCE_SIZE,
    Amended,
    AmendmentLog,
    sign_postal_marks,
)
from ruvera.election.credentials import has_valid_checksum
from ruvera.errors import InputError

# Halving reaches a single voter after 11 rejections.
MAX_REJECTION_COUNT = 20


def find_listed_members(
    path: Path, options: ReadOptions, codes: CodesFile, log: AmendmentLog
) -> dict[int, CodeRow]:
    """Return the row of each member in the list at `path`, by voter index.

    Raise an InputError that names the lines of those who are no members, or have another name.
    """
    fold_id = codes.identity_rule.fold_id
    options = replace(options, case_sensitive_ids=log.manifest.case_sensitive_ids)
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
        listed_ids = {
            fold_id((member := decode_row(data).member).member_id): (line_number, member)
            for line_number, data in members.iterate_encoded_rows()
        }
    codes.check_parts(log.manifest.roll_size)
    rows, errors = {}, []
    for row in codes.iterate_rows():
        if (listed := listed_ids.pop(fold_id(row.member.member_id), None)) is None:
            continue
        item, name = (listed[0], listed[1].member_id), listed[1].name
        # The checksum covers the voter index, which would otherwise be another member's.
        if not has_valid_checksum(row.code):
            errors.append((*item, "has a damaged code in the codes files"))
        elif (index := row.find_voter_index(log)) is None or not log.is_member(index):
            errors.append((*item, "was removed, or its addition is not in the ledger"))
        elif not _is_same_name(name, row.member.name):
            errors.append((*item, f"has the name {name!r}, expected {row.member.name!r}"))
        else:
            rows[index] = row
    errors += [
        (line, item.member_id, f"is not in {codes.path}") for line, item in listed_ids.values()
    ]
    check_listed_members(path, errors)
    return rows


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
    session: AmendmentSession, voters: Collection[int], on_progress: Callable[[int], None]
) -> Mapping[int, int]:
    """Inside `open_step`, mark `voters`. Return the VotedFlag of those who voted online instead.

    The ledger rejects a whole batch for one such voter, after which the batch is halved.
    """
    remaining = sorted(set(voters) - session.log.postal_voters)
    online_flags: dict[int, int] = {}
    batch_size, rejection_count = MAX_MARKS_PER_AMENDMENT, 0

    def skip_online_voters(voter_count: int, delay_s: float = 0.0) -> None:
        candidates = remaining[:voter_count]
        flags = asyncio.run(fetch_flags(candidates[0], candidates[-1] + 1, delay_s))
        online_flags.update(
            (voter, flag) for voter in candidates if (flag := flags[voter - candidates[0]])
        )
        remaining[:voter_count] = [voter for voter in candidates if voter not in online_flags]

    async def fetch_flags(start: int, end: int, delay_s: float) -> bytes:
        await asyncio.sleep(delay_s)
        async with ApiClient(session.log.manifest) as api:
            return await fetch_voted_flags(api, end, start)

    def sign_batch(log: AmendmentLog) -> Amended:
        arguments = (log.next_sequence, remaining[:batch_size], token_bytes(NONCE_SIZE))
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
