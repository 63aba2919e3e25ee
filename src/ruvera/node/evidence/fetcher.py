"""Retrieval of a cluster's evidence from whichever server has a copy."""

from collections.abc import Callable
from dataclasses import dataclass, field

from ruvera.election.entries import SubtotalCommitted
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.copies import has_committed_digests
from ruvera.node.evidence.holders import HolderDirectory, find_substitutes
from ruvera.node.evidence.messages import EvidenceRequest, EvidenceResponse
from ruvera.node.evidence.store import verify_cluster_draft
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.evidence import encode_evidence

REQUEST_TIMEOUT_S = 2 * PEER_TIMEOUT_S
MAX_SEARCH_COUNT = 4096


@dataclass(slots=True, eq=False)
class Search:
    """Asks `candidates` one at a time, until `accept` returns True for a response."""

    cluster_id: bytes
    candidates: list[int]
    accept: Callable[[EvidenceResponse], bool]
    on_failure: Callable[[], None]
    draft_digest: bytes | None = None
    completion_digest: bytes | None = None
    current_server: int | None = None
    # The servers that were asked and have not answered. Each may answer once, however late.
    pending_servers: set[int] = field(default_factory=set)


class EvidenceFetcher:
    """Runs a bounded number of searches. Callbacks never run inside the call that starts one."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._searches: dict[bytes, list[Search]] = {}
        self._search_count = 0
        self._holders = HolderDirectory(context.manifest)
        context.runtime.subscribe(EvidenceResponse, self._handle_response)

    def fetch(self, entry: SubtotalCommitted, callback: Callable[[bytes | None], None]) -> Search:
        """Call `callback` with the evidence of `entry`, or with None if no copy is reachable."""
        context, subtotal = self._context, entry.subtotal

        def accept_response(response: EvidenceResponse) -> bool:
            if response.draft is None or response.completion is None:
                return False
            if not self._is_evidence_of(entry, response.draft, response.completion):
                return False
            callback(encode_evidence(response.draft, response.completion))
            return True

        holders = self._holders.list_holders(entry)
        substitutes = find_substitutes(
            holders, context.replica.live_servers, context.manifest.server_count
        )
        candidates = [*holders, *substitutes.values()]
        search = Search(
            subtotal.cluster_id,
            candidates,
            accept_response,
            lambda: callback(None),
            subtotal.draft_digest,
            entry.completion_digest,
        )
        self.start_search(search)
        return search

    def start_search(self, search: Search) -> None:
        """Ask this server first, then live servers, and those of this region before others."""
        context = self._context
        if self._search_count >= MAX_SEARCH_COUNT or not search.candidates:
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

    def _is_evidence_of(self, entry: SubtotalCommitted, draft: bytes, completion: bytes) -> bool:
        if not has_committed_digests(entry, draft, completion):
            return False
        if entry.completion_digest is not None:
            return True
        try:
            verified = verify_cluster_draft(self._context, entry.subtotal.cluster_id, draft)
            return verified.verify_completion(completion) == entry.subtotal
        except VerificationError:
            return False

    def _ask_next_candidate(self, search: Search) -> None:
        if not search.candidates:
            self._end_search(search)
            search.on_failure()
            return
        server = search.current_server = search.candidates.pop(0)

        def handle_timeout() -> None:
            if search.current_server == server:
                self._context.liveness.probe_server(server)
                self._ask_next_candidate(search)

        search.pending_servers.add(server)
        request = EvidenceRequest(search.cluster_id, search.draft_digest, search.completion_digest)
        self._context.runtime.send(server, request)
        self._context.runtime.call_later(REQUEST_TIMEOUT_S, handle_timeout)

    def _handle_response(self, sender: int, response: EvidenceResponse) -> None:
        for search in list(self._searches.get(response.cluster_id, ())):
            if sender not in search.pending_servers:
                continue
            search.pending_servers.remove(sender)
            if search.accept(response):
                self._end_search(search)
            elif search.current_server == sender:
                self._ask_next_candidate(search)

    def _end_search(self, search: Search) -> None:
        search.current_server = None
        self._search_count -= 1
        self._searches[search.cluster_id].remove(search)
        if not self._searches[search.cluster_id]:
            del self._searches[search.cluster_id]
