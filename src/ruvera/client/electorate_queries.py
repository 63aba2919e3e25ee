"""Reads the amendments and who has voted, such that no malicious server changes the answer.

Both change during voting, so honest servers' pages may differ. Each item needs its own agreement.
"""

from functools import cache, partial

from ruvera.api.officer_responses import VOTERS_PER_PAGE, AmendmentPage, VotedFlag, VotedPage
from ruvera.client.api import ApiClient
from ruvera.election.amendments import Amended, AmendmentLog, verify_amendment
from ruvera.election.receipt import verify_proven_entry
from ruvera.errors import VerificationError


async def fetch_amendments(api: ApiClient, log: AmendmentLog) -> None:
    """Append the committed amendments that `log` lacks."""
    is_complete = False
    while not is_complete:
        start = len(log.entries)
        amendments, is_complete = await api.fetch_agreed_value(
            f"/v1/amendments?start={start}",
            AmendmentPage,
            partial(_verify_amendment_page, log),
            partial(_find_agreed_amendments, api.required_agreement_count, start),
        )
        for amendment in amendments:
            log.append(amendment)


async def fetch_voted_flags(api: ApiClient, index_count: int, first_index: int = 0) -> bytes:
    """Return the VotedFlag of each voter from `first_index` to `index_count`, exclusive."""
    flags = bytearray()
    for start in range(first_index, index_count, VOTERS_PER_PAGE):
        flags += await api.fetch_agreed_value(
            f"/v1/voted?start={start}",
            VotedPage,
            partial(_check_voted_page, min(VOTERS_PER_PAGE, index_count - start)),
            partial(_find_agreed_flags, api.required_agreement_count),
        )
    return bytes(flags[: index_count - first_index])


def _verify_amendment_page(log: AmendmentLog, page: AmendmentPage) -> None:
    if not page.amendments:
        return
    for sequence, amendment in enumerate(page.amendments, log.next_sequence):
        verify_amendment(log.manifest, amendment)
        if amendment.sequence != sequence:
            raise VerificationError(f"got amendment {amendment.sequence}, expected {sequence}")
    proven_entry = page.last_entry and verify_proven_entry(log.manifest, page.last_entry)
    if proven_entry != page.amendments[-1]:
        raise VerificationError(f"the commit of amendment {sequence} is not proved")


def _find_agreed_amendments(
    required_count: int, start: int, pages: list[AmendmentPage]
) -> tuple[list[Amended], bool] | None:
    """Return a list with which `required_count` pages begin, and which as many do not exceed.

    The proof does not suffice: a server can omit the latest amendments, or replace an earlier one
    with another that the officer signed and the ledger rejected. Also return whether as many
    pages state that no amendment follows the list, which saves a further read barrier.
    """
    lists = [page.amendments for page in pages]
    for candidate in lists:
        prefix_count = sum(items[: len(candidate)] == candidate for items in lists)
        end_count = sum(len(items) <= len(candidate) for items in lists)
        if min(prefix_count, end_count) >= required_count:
            last_count = sum(page.total_count <= start + len(candidate) for page in pages)
            return candidate, not candidate or last_count >= required_count
    return None


def _check_voted_page(min_voter_count: int, page: VotedPage) -> None:
    if not min_voter_count <= len(page.flags) <= VOTERS_PER_PAGE or max(page.flags) > max(
        VotedFlag
    ):
        raise VerificationError(
            f"got {len(page.flags)} flags, expected {min_voter_count} of at most {max(VotedFlag)}"
        )


def _find_agreed_flags(required_count: int, pages: list[VotedPage]) -> bytes | None:
    """Return the flags if `required_count` pages agree on each of them."""

    @cache
    def find_agreed_flag(flags: tuple[int, ...]) -> int | None:
        # Honest servers may differ, and then the latest state wins.
        candidates = (
            VotedFlag.COUNTED,
            VotedFlag.DEPOSITED,
            VotedFlag.MISSING,
            VotedFlag.UNCOUNTED,
            VotedFlag.NONE,
        )
        return next((flag for flag in candidates if flags.count(flag) >= required_count), None)

    agreed_flags = list(map(find_agreed_flag, zip(*(page.flags for page in pages), strict=False)))
    if None in agreed_flags:
        return None
    return bytes(flag or 0 for flag in agreed_flags)
