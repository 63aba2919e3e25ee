"""Requests fragments from other servers, and restores segments from them."""

from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from ruvera.election.segment_entries import SegmentEncoded
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.segment_messages import FragmentRequest, FragmentResponse
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.evidence import Evidence
from ruvera.protocol.fragments import ErasureCode, Fragment

REQUEST_TIMEOUT_S = 2 * PEER_TIMEOUT_S
# Readers take subtotals in ledger order, or in its reverse.
MAX_CACHED_SEGMENT_COUNT = 8

SegmentCallback = Callable[[list[Evidence] | None], None]


@dataclass(slots=True)
class _Query:
    """Ends with `required_count` fragments, which None takes from their threshold."""

    pending_servers: set[int]
    required_count: int | None
    callback: Callable[[list[Fragment]], None]
    fragments: dict[int, Fragment]
    # A query continues while fragments arrive, since they may queue on a slow link.
    has_progress: bool = False


class FragmentFetcher:
    """Callbacks never run inside the call that registers them."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._code = ErasureCode(context.manifest)
        self._queries: dict[FragmentRequest, _Query] = {}
        self._segment_callbacks: dict[bytes, list[SegmentCallback]] = {}
        self._segments: dict[bytes, list[Evidence]] = {}
        context.runtime.subscribe(FragmentResponse, self._handle_response)

    def fetch_own_fragment(
        self, segment: SegmentEncoded, server: int, callback: Callable[[list[Fragment]], None]
    ) -> None:
        """Call `callback` with this server's fragment from `server`, or with an empty list."""
        index = self._code.get_fragment_index(self._context.runtime.server_index)
        request = FragmentRequest(segment.first_ordinal, segment.root, index)
        self._start_query(request, [server], 1, callback)

    def get_cached_segment(self, segment: SegmentEncoded) -> list[Evidence] | None:
        """Return the evidence of `segment` if it was decoded recently."""
        return self._segments.get(segment.root)

    def fetch_segment(self, segment: SegmentEncoded, callback: SegmentCallback) -> None:
        """Call `callback` with the evidence of `segment`, or None if too few fragments arrive."""
        context, root = self._context, segment.root
        if root not in self._segment_callbacks:
            request = FragmentRequest(segment.first_ordinal, root, None)
            servers = set(range(context.manifest.server_count)).difference(segment.absent_servers)
            self._start_query(request, servers, None, partial(self._decode_segment, root))
        self._segment_callbacks.setdefault(root, []).append(callback)

    def _decode_segment(self, root: bytes, fragments: list[Fragment]) -> None:
        evidence = None
        with suppress(VerificationError):
            evidence = self._segments[root] = self._code.decode_segment(fragments)
            if len(self._segments) > MAX_CACHED_SEGMENT_COUNT:
                del self._segments[next(iter(self._segments))]
        for callback in self._segment_callbacks.pop(root):
            callback(evidence)

    def _start_query(
        self,
        request: FragmentRequest,
        servers: Collection[int],
        required_count: int | None,
        callback: Callable[[list[Fragment]], None],
    ) -> None:
        runtime = self._context.runtime
        query = self._queries[request] = _Query(set(servers), required_count, callback, {})

        def handle_timeout() -> None:
            if self._queries.get(request) is not query:
                return
            if query.has_progress:
                query.has_progress = False
                runtime.call_later(REQUEST_TIMEOUT_S, handle_timeout)
            else:
                self._queries.pop(request).callback([])

        runtime.broadcast(sorted(servers), request)
        runtime.call_later(REQUEST_TIMEOUT_S, handle_timeout)

    def _handle_response(self, sender: int, response: FragmentResponse) -> None:
        request, fragment = response.request, response.fragment
        query = self._queries.get(request)
        if query is None or sender not in query.pending_servers:
            return
        query.pending_servers.remove(sender)
        if fragment is not None:
            self._code.verify_fragment(fragment, request.root)
            if request.index not in (None, fragment.index):
                raise VerificationError(f"it sent fragment {fragment.index} for {request.index}")
            query.fragments[fragment.index] = fragment
            query.has_progress = True
            if len(query.fragments) >= (query.required_count or fragment.threshold):
                self._queries.pop(request).callback(list(query.fragments.values()))
                return
        if not query.pending_servers:
            self._queries.pop(request).callback([])
