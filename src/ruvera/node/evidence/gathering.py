"""Fetches the evidence of all subtotals of a segment."""

from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from ruvera.election.entries import SubtotalCommitted
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import MAX_FETCH_DURATION_S, EvidenceFetcher, Search
from ruvera.protocol.evidence import Evidence, decode_evidence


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
        self._queued_entries = deque(enumerate(entries))
        self._searches: dict[int, Search] = {}
        self._start_searches()

    def _start_searches(self) -> None:
        limit, due_s = self._limit, self._runtime.get_monotonic_s() + MAX_FETCH_DURATION_S
        while self._queued_entries and (limit is None or len(self._searches) < limit.count):
            offset, entry = self._queued_entries.popleft()
            handle_result = partial(self._handle_result, offset, due_s)
            self._searches[offset] = self._fetcher.fetch(entry, handle_result)

    def _handle_result(self, offset: int, due_s: float, evidence: bytes | None) -> None:
        search = self._searches.pop(offset)
        if evidence is None:
            self.failed_searches.append(search)
        else:
            self.evidence[offset] = decode_evidence(evidence)
        if self._limit is not None:
            self._limit.record_download(self._runtime.get_monotonic_s() <= due_s)
        self._start_searches()
        if not self._searches:
            self._callback(self)
