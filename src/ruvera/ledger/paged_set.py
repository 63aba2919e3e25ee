"""The last set, if its deposits exceed the evidence of one subtotal.

A ballot is a public sealed pad plus a secret remainder. A page's subtotal sums only pads, and so
decrypts to random values. The trustees release one sum of remainders for the whole set, which the
subtotal of the head adds. The total needs all of these subtotals or none, hence their order:

1. The opening freezes the pending deposits. Ten exclusive ones are the head.
2. Each page is prepared: the ledger stores its attested subtotal, and counts nobody.
3. The last of those entries determines the set's ID. The trustees confirm and release it.
4. The head is counted. Its ID covers the sum of the pages' commitments.
5. Each page is then due, and any server submits its subtotal from the ledger alone.

Only a restoration opens one before the grace has ended. Apart from hashing the page IDs and
freeing memory, no step does work for more deposits than those of one page.
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain
from math import ceil
from typing import NamedTuple

from ruvera.crypto.group import decode_points, encode_points
from ruvera.crypto.vector_sharing import sum_commitments
from ruvera.election.deposit_entries import (
    compute_head_id,
    compute_page_id,
    compute_page_prefix_digest,
    compute_paged_set_id,
    compute_pages_digest,
)
from ruvera.election.entries import PagePrepared, SubtotalCommitted
from ruvera.election.limits import compute_max_subtotal_size
from ruvera.election.manifest import Manifest
from ruvera.ledger.pending_deposits import RecordedDeposit


class SetPart(NamedTuple):
    """The deposits of one subtotal: a whole set, a page, or a head.

    A page has a `page_index` and no `set_id`. Only a head has the last two fields.
    """

    cluster_id: bytes
    members: tuple[RecordedDeposit, ...]
    recovery_digest: bytes
    prefix_digest: bytes
    set_id: bytes = b""
    page_index: int | None = None
    pages_digest: bytes = b""
    page_commitments: bytes = b""

    @property
    def voter_indexes(self) -> tuple[int, ...]:
        """The voters of the part's subtotal, in order."""
        return tuple(deposit.voter_index for deposit in self.members)


class PreparedPage(NamedTuple):
    """The PagePrepared at `ledger_index`. Only `entry` can count the page."""

    ledger_index: int
    page_index: int
    entry: SubtotalCommitted


@dataclass(frozen=True, slots=True, eq=False)
class FrozenDeposits(Collection[RecordedDeposit]):
    """The members of a paged set. They never change, so all copies of a state share them."""

    head: tuple[RecordedDeposit, ...]
    others: Sequence[RecordedDeposit]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, FrozenDeposits) and tuple(self) == tuple(other)

    def __hash__(self) -> int:
        return hash(self.head)

    def __len__(self) -> int:
        return len(self.head) + len(self.others)

    def __iter__(self) -> Iterator[RecordedDeposit]:
        return chain(self.head, self.others)

    def __contains__(self, item: object) -> bool:
        return item in self.head or item in self.others


@dataclass(slots=True)
class PagedSet:
    """Exists from the opening until its last page is counted. Only DepositState modifies it.

    A restored set keeps its first `recovery_digest`, and names no `trustees`.
    """

    manifest: Manifest
    members: FrozenDeposits
    trustees: tuple[int, ...]
    opened_index: int
    recovery_digest: bytes
    prefix_digest: bytes
    # The `prefix_digest` of the pages' attestations, which no recovery survives.
    page_prefix_digest: bytes = b""
    # By page ID. A page leaves it when it is counted.
    prepared_pages: dict[bytes, PreparedPage] = field(default_factory=dict)
    # It awaits its subtotal while all pages are prepared, and they are not due.
    head: SetPart | None = None
    are_pages_due: bool = False
    _page_ids: dict[int, bytes] = field(default_factory=dict)  # By page index.
    _page_commitments: bytes = b""

    def __copy__(self) -> "PagedSet":
        pages, page_ids = self.prepared_pages.copy(), self._page_ids.copy()
        return replace(self, prepared_pages=pages, _page_ids=page_ids)

    @property
    def page_count(self) -> int:
        """The fewest pages that hold all deposits but the head."""
        return ceil(len(self.members.others) / compute_max_subtotal_size(self.manifest))

    def is_page_open(self, page_index: int) -> bool:
        """Return whether the untrusted `page_index` is that of a page that is not prepared."""
        return 0 <= page_index < self.page_count and page_index not in self._page_ids

    def iterate_open_pages(self) -> Iterator[int]:
        """Yield the index of each page that is not prepared."""
        return (index for index in range(self.page_count) if index not in self._page_ids)

    def get_page_members(self, page_index: int) -> tuple[RecordedDeposit, ...]:
        """Return the deposits of a page. The split is even, so that none has under ten."""
        others, page_count = self.members.others, self.page_count
        start, end = (index * len(others) // page_count for index in (page_index, page_index + 1))
        return tuple(others[start:end])

    def build_page(self, page_index: int) -> SetPart:
        """Return the page with `page_index`, whose ID it computes."""
        members = self.get_page_members(page_index)
        digests = (deposit.digest for deposit in members)
        page_id = compute_page_id(self.manifest.digest, self.recovery_digest, digests)
        fields = (page_id, members, self.recovery_digest, self.page_prefix_digest)
        return SetPart(*fields, page_index=page_index)

    def iterate_uncounted(self) -> Iterator[RecordedDeposit]:
        """Yield the members that no subtotal has."""
        if not self.are_pages_due:
            return iter(self.members)
        pages = self.prepared_pages.values()
        return chain.from_iterable(self.get_page_members(page.page_index) for page in pages)

    def open_pages(self, current_recovery_digest: bytes) -> None:
        """Require new attestations for all pages, since a recovery may have lost their evidence."""
        self.page_prefix_digest = compute_page_prefix_digest(
            self.prefix_digest, current_recovery_digest
        )
        self.prepared_pages, self._page_ids, self._page_commitments, self.head = {}, {}, b"", None

    def prepare_page(self, entry: PagePrepared, ledger_index: int) -> None:
        """Store the subtotal of an open page. The last one sets `head`."""
        page_id, point_count = entry.subtotal.cluster_id, self.manifest.release_threshold
        self._page_ids[entry.page_index] = page_id
        self.prepared_pages[page_id] = PreparedPage(ledger_index, entry.page_index, entry.due_entry)
        sums = filter(None, (self._page_commitments, entry.completion))
        rows = [decode_points(data, point_count) for data in sums]
        self._page_commitments = encode_points(sum_commitments(rows))
        if len(self._page_ids) == self.page_count:
            self.head = self._build_head()

    def count_part(self, cluster_id: bytes) -> bool:
        """Note a subtotal of any set. Return whether this one still has an uncounted part."""
        if self.head is not None and self.head.cluster_id == cluster_id:
            self.head, self.are_pages_due = None, True
        elif self.are_pages_due:
            self.prepared_pages.pop(cluster_id, None)
        return not self.are_pages_due or bool(self.prepared_pages)

    def _build_head(self) -> SetPart:
        members, commitments = self.members.head, self._page_commitments
        pages_digest = compute_pages_digest(map(self._page_ids.__getitem__, range(self.page_count)))
        digests = (deposit.digest for deposit in members)
        set_id = compute_paged_set_id(
            self.manifest.digest, self.recovery_digest, digests, pages_digest
        )
        fields = (members, self.recovery_digest, self.prefix_digest, set_id)
        return SetPart(
            compute_head_id(set_id, commitments), *fields, None, pages_digest, commitments
        )
