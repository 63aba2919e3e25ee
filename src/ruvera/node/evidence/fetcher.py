"""Retrieval of a cluster's evidence from whichever server has a copy."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from ruvera.election.entries import Entry, SubtotalCommitted, Verdict
from ruvera.election.limits import compute_holder_count
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.copies import has_committed_digests
from ruvera.node.evidence.messages import EvidenceMissing, EvidenceRequest, EvidenceResponse
from ruvera.node.evidence.store import verify_cluster_draft
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.evidence import encode_evidence

REQUEST_TIMEOUT_S = 2 * PEER_TIMEOUT_S
MAX_SEARCH_COUNT = 4096
# Evidence then survives the loss of every disk in two regions.
MIN_REGION_COUNT = 3


def find_substitutes(
    holders: Sequence[int], live_servers: Collection[int], server_count: int
) -> dict[int, int]:
    """Return for each holder that is not live the next live server that has no copy yet."""
    substitutes: dict[int, int] = {}
    for holder in holders:
        if holder in live_servers:
            continue
        for offset in range(1, server_count):
            server = (holder + offset) % server_count
            if server in live_servers and server not in (*holders, *substitutes.values()):
                substitutes[holder] = server
                break
    return substitutes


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
        self._regions = [server.region for server in context.manifest.servers]
        self._holder_count = compute_holder_count(context.manifest)
        self._servers_outside: dict[frozenset[int], list[int]] = {}
        context.runtime.subscribe(EvidenceResponse, self._handle_response)
        context.machine.subscribe(self._handle_entry, SubtotalCommitted)

    def find_backup(self, entry: SubtotalCommitted) -> int | None:
        """Return the server that copies the evidence of `entry` into a further region, if any.

        It does so after the commit, so that no receipt waits for a distant region.
        """
        regions = frozenset(map(self._regions.__getitem__, entry.holders))
        if len(regions) >= MIN_REGION_COUNT:
            return None
        if regions not in self._servers_outside:
            self._servers_outside[regions] = [
                server for server, region in enumerate(self._regions) if region not in regions
            ]
        servers = self._servers_outside[regions]
        return (
            servers[int.from_bytes(entry.subtotal.cluster_id) % len(servers)] if servers else None
        )

    def list_holders(self, entry: SubtotalCommitted) -> tuple[int, ...]:
        """Return the holders that `entry` names, their backup, and others if those are too few."""
        backup = self.find_backup(entry)
        holders = entry.holders if backup is None else (*entry.holders, backup)
        server = int.from_bytes(entry.subtotal.cluster_id)
        while len(holders) < self._holder_count:
            server = (server + 1) % len(self._regions)
            holders += () if server in holders else (server,)
        return holders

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

        holders = self.list_holders(entry)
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

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        """Have a holder check its copy, since only an attestation shows that it was sent one.

        The repair's first scan covers the entries of a replay.
        """
        runtime = self._context.runtime
        if (
            isinstance(entry, SubtotalCommitted)
            and verdict.is_accepted
            and self._context.replica.is_ready
            and runtime.server_index in self.list_holders(entry)
            and all(item.server_index != runtime.server_index for item in entry.attestations)
        ):
            runtime.send(runtime.server_index, EvidenceMissing(entry.subtotal.cluster_id))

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
