"""Retrieval of a cluster's evidence from whichever server has a copy, or from its fragments."""

from collections.abc import Callable
from dataclasses import dataclass, field

from ruvera.election.entries import SubtotalCommitted
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fragment_fetcher import FragmentFetcher
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.node.evidence.messages import EvidenceRequest, EvidenceResponse
from ruvera.node.evidence.segments import find_segment
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.evidence import Evidence, encode_evidence, has_committed_digests

REQUEST_TIMEOUT_S = 2 * PEER_TIMEOUT_S
# A slower fetch has waited in a link's queue, as the ledger's messages then do.
MAX_FETCH_DURATION_S = PEER_TIMEOUT_S / 2
MAX_SEARCH_COUNT = 4096


@dataclass(slots=True, eq=False)
class Search:
    """Asks `candidates` one at a time, until `accept` returns True for a response.

    After the last candidate, it asks all `fallback_servers` at once. Meanwhile it decodes the
    segment of the subtotal at `ledger_index`, if there is one.
    """

    cluster_id: bytes
    candidates: list[int]
    accept: Callable[[EvidenceResponse], bool]
    on_failure: Callable[[], None]
    draft_digest: bytes | None = None
    completion_digest: bytes | None = None
    fallback_servers: set[int] = field(default_factory=set)
    ledger_index: int | None = None
    is_decoding: bool = False
    has_ended: bool = False
    # The search continues once each of these has answered, or after their timeout.
    current_servers: set[int] = field(default_factory=set)
    # The servers that were asked and have not answered. Each may answer once, however late.
    pending_servers: set[int] = field(default_factory=set)

    def list_silent_servers(self) -> list[int]:
        """Return the servers that have not answered, or that MAX_SEARCH_COUNT left unasked."""
        return sorted(self.pending_servers.union(self.candidates, self.fallback_servers))


class EvidenceFetcher:
    """Runs a bounded number of searches. Callbacks never run inside the call that starts one."""

    def __init__(self, context: NodeContext) -> None:
        self.fragments = FragmentFetcher(context)
        self._context = context
        self._searches: dict[bytes, list[Search]] = {}
        self._search_count = 0
        self._holders = HolderDirectory(context.manifest)
        context.runtime.subscribe(EvidenceResponse, self._handle_response)

    def fetch(self, entry: SubtotalCommitted, callback: Callable[[bytes | None], None]) -> Search:
        """Call `callback` with the evidence of `entry`, or with None if no server sent it."""
        context, subtotal = self._context, entry.subtotal

        def accept_response(response: EvidenceResponse) -> bool:
            if response.draft is None or response.completion is None:
                return False
            if not has_committed_digests(entry, response.draft, response.completion):
                return False
            callback(encode_evidence(response.draft, response.completion))
            return True

        holders = self._holders.list_holders(entry)
        candidates = [server for server in holders if server in context.replica.live_servers]
        search = Search(
            subtotal.cluster_id,
            candidates,
            accept_response,
            lambda: callback(None),
            subtotal.draft_digest,
            entry.completion_digest,
            # Any server may once have been a holder's substitute.
            set(range(context.manifest.server_count)).difference(candidates),
            context.state.get_cluster_end_index(subtotal.cluster_id),
        )
        self.start_search(search)
        return search

    def start_search(self, search: Search) -> None:
        """Ask this server first, then live servers, and those of this region before others."""
        context = self._context
        has_servers = search.candidates or search.fallback_servers
        if self._search_count >= MAX_SEARCH_COUNT or not has_servers:
            context.runtime.call_later(0, search.on_failure)
            return
        own_index, servers = context.runtime.server_index, context.manifest.servers
        search.candidates.sort(
            key=lambda server: (
                server != own_index,
                server not in context.replica.live_servers,
                servers[server].region != servers[own_index].region,
            )
        )
        self._searches.setdefault(search.cluster_id, []).append(search)
        self._search_count += 1
        self._ask_next_candidate(search)

    def _ask_next_candidate(self, search: Search) -> None:
        if not search.candidates and self._decode_segment(search):
            return
        if search.candidates:
            servers = {search.candidates.pop(0)}
        elif search.fallback_servers:
            servers, search.fallback_servers = search.fallback_servers, set()
        else:
            search.current_servers = set()
            if not search.is_decoding:
                self._end_search(search)
                search.on_failure()
            return
        search.current_servers = servers

        def handle_timeout() -> None:
            if search.current_servers is servers:
                for server in sorted(servers):
                    self._context.liveness.probe_server(server)
                self._ask_next_candidate(search)

        search.pending_servers |= servers
        request = EvidenceRequest(search.cluster_id, search.draft_digest, search.completion_digest)
        for server in sorted(servers):
            self._context.runtime.send(server, request)
        self._context.runtime.call_later(REQUEST_TIMEOUT_S, handle_timeout)

    def _decode_segment(self, search: Search) -> bool:
        """Start the decoding, once. Return whether the segment is cached, so nobody is asked."""
        index, search.ledger_index = search.ledger_index, None
        if index is None or (found := find_segment(self._context, index)) is None:
            return False
        segment, offset = found

        def handle_segment(evidence: list[Evidence] | None) -> None:
            search.is_decoding = False
            if search.has_ended:
                return
            parts = evidence and evidence[offset]
            if parts and search.accept(
                EvidenceResponse(search.cluster_id, parts.draft, parts.completion)
            ):
                self._end_search(search)
            elif not search.current_servers:
                self._ask_next_candidate(search)

        search.is_decoding, search.current_servers = True, set()
        if cached_evidence := self.fragments.get_cached_segment(segment):
            self._context.runtime.call_later(0, lambda: handle_segment(cached_evidence))
            return True
        self.fragments.fetch_segment(segment, handle_segment)
        return False

    def _handle_response(self, sender: int, response: EvidenceResponse) -> None:
        for search in list(self._searches.get(response.cluster_id, ())):
            if sender not in search.pending_servers:
                continue
            search.pending_servers.remove(sender)
            if search.accept(response):
                self._end_search(search)
            elif search.current_servers == {sender}:
                self._ask_next_candidate(search)
            else:
                search.current_servers.discard(sender)

    def _end_search(self, search: Search) -> None:
        search.current_servers, search.has_ended = set(), True
        self._search_count -= 1
        self._searches[search.cluster_id].remove(search)
        if not self._searches[search.cluster_id]:
            del self._searches[search.cluster_id]
