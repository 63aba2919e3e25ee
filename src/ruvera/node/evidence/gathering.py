"""Fetches the evidence of all subtotals of a segment."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import groupby

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.election.entries import SubtotalCommitted
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import MAX_FETCH_DURATION_S, EvidenceFetcher, Search
from ruvera.protocol.evidence import Evidence, decode_evidence, has_committed_digests


class Gathering:
    """Calls `callback` once every search has ended. Without a `limit`, all run at once."""

    def __init__(
        self,
        context: NodeContext,
        fetcher: EvidenceFetcher,
        entries: Sequence[SubtotalCommitted],
        callback: Callable[["Gathering"], None],
        limit: ConcurrencyLimit | None = None,
    ) -> None:
        # In the order of `entries`, with None for each of `failed_searches`.
        self.evidence: list[Evidence | None] = [None] * len(entries)
        self.failed_searches: list[Search] = []
        self._runtime = context.runtime
        self._fetcher = fetcher
        self._callback = callback
        self._limit = limit
        self._queued_entries: deque[tuple[int, SubtotalCommitted]] = deque()
        self._searches: dict[int, Search] = {}
        for offset, entry in enumerate(entries):
            copy = read_subtotal_evidence(context.storage, entry)
            if copy and has_committed_digests(entry, copy.draft, copy.completion):
                self.evidence[offset] = Evidence(copy.draft, copy.completion)
            else:
                self._queued_entries.append((offset, entry))
        context.runtime.call_later(0, self._start_searches)

    def iterate_runs(self) -> Iterator[tuple[int, tuple[Evidence, ...]]]:
        """Yield the offset and the evidence of each maximal run of subtotals that were found."""
        offset = 0
        for is_missing, group in groupby(self.evidence, lambda item: item is None):
            items = list(group)
            if not is_missing:
                yield offset, tuple(filter(None, items))
            offset += len(items)

    def _start_searches(self) -> None:
        limit, due_s = self._limit, self._runtime.get_monotonic_s() + MAX_FETCH_DURATION_S
        while self._queued_entries and (limit is None or len(self._searches) < limit.count):
            offset, entry = self._queued_entries.popleft()
            handle_result = partial(self._handle_result, offset, due_s)
            self._searches[offset] = self._fetcher.fetch(entry, handle_result)
        if not self._searches:
            self._callback(self)

    def _handle_result(self, offset: int, due_s: float, evidence: bytes | None) -> None:
        search = self._searches.pop(offset)
        if evidence is None:
            self.failed_searches.append(search)
        else:
            self.evidence[offset] = decode_evidence(evidence)
        if self._limit is not None:
            self._limit.record_download(self._runtime.get_monotonic_s() <= due_s)
        self._start_searches()
