"""An attester's side of erasure coding: it recomputes a root, and hands out the fragments."""

import logging
from collections import Counter, deque
from collections.abc import Sequence

from ruvera.election.segment_entries import SegmentEncoded, compute_segment_digest
from ruvera.errors import VerificationError
from ruvera.ledger.rules.segments import judge_segment_encoded
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.gathering import Gathering
from ruvera.node.evidence.segment_messages import CheckSegment, SegmentChecked
from ruvera.node.evidence.segments import read_subtotal_entries
from ruvera.node.timing import DEVICE_TIMEOUT_S
from ruvera.protocol.evidence import Evidence, has_committed_digests
from ruvera.protocol.fragments import Encoding, ErasureCode, Fragment

logger = logging.getLogger(__name__)

# A server that asks later for its fragment encodes the segment itself.
CACHE_TIMEOUT_S = 3 * DEVICE_TIMEOUT_S
MAX_CACHED_BYTES = 64 * 2**20
MAX_DEFERRED_REQUEST_COUNT = 8
# Of one encoder at a time.
MAX_PROPOSAL_COUNT = 4


class SegmentChecker:
    """Attests a root only for the committed evidence, and for about its own list of servers."""

    def __init__(self, context: NodeContext, fetcher: EvidenceFetcher) -> None:
        self._context = context
        self._fetcher = fetcher
        # The replacements for which a search is running, by sender.
        self._search_counts = Counter[int]()
        self._code = ErasureCode(context.manifest)
        self._encodings: dict[bytes, Encoding] = {}
        self._deferred: deque[tuple[int, CheckSegment]] = deque(maxlen=MAX_DEFERRED_REQUEST_COUNT)
        context.runtime.subscribe(CheckSegment, self._handle_request)
        context.machine.subscribe_commits(self._handle_commit)

    def get_fragment(self, root: bytes, index: int) -> Fragment | None:
        """Return a fragment of a segment that this server has encoded recently."""
        encoding = self._encodings.get(root)
        return encoding.fragments[index] if encoding and index < len(encoding.fragments) else None

    def encode_segment(self, evidence: Sequence[Evidence], absent_count: int) -> bytes:
        """Return the root of the fragments of `evidence`, and cache them."""
        encoding, encodings = self._code.encode_segment(evidence, absent_count), self._encodings
        root = encoding.root

        def evict_encoding() -> None:
            encodings.pop(root, None)

        encodings[root] = encoding
        self._context.runtime.call_later(CACHE_TIMEOUT_S, evict_encoding)
        while len(encodings) > 1 and self._count_cached_bytes() > MAX_CACHED_BYTES:
            del encodings[next(iter(encodings))]
        return root

    def attest_segment(self, entry: SegmentEncoded) -> bytes:
        """Return this server's signature on `entry`, whose root it has computed."""
        context = self._context
        digest = compute_segment_digest(context.manifest.digest, entry)
        return context.identity.signing_key.sign(digest)

    def _count_cached_bytes(self) -> int:
        return sum(item.fragments.byte_count for item in self._encodings.values())

    def _handle_request(
        self, sender: int, request: CheckSegment, lost_ordinals: Sequence[int] = ()
    ) -> None:
        """Answer `request`. This server has just failed to fetch the subtotals `lost_ordinals`."""
        context, entry = self._context, request.entry
        if not context.replica.is_live:
            return
        if entry.ordinals.stop > len(context.state.subtotal_indexes):
            self._deferred.append((sender, request))
            return
        if not judge_segment_encoded(context.state, entry).is_accepted:
            return
        # Too few absent servers would weaken the code, and too many would enlarge the fragments.
        live_servers, absent_servers = set(context.replica.live_servers), set(entry.absent_servers)
        if (
            len(live_servers | absent_servers) < context.manifest.server_count
            or len(live_servers & absent_servers) > context.manifest.fault_limit
        ):
            return
        run = context.state.segments.find_run(entry.first_ordinal)
        borders = [item for item in (entry.first_ordinal - 1, entry.ordinals.stop) if item in run]
        if not set(borders).issubset(lost_ordinals):
            self._search_borders(sender, request, borders)
            return
        subtotals = read_subtotal_entries(context, entry.ordinals)
        if len(request.evidence) != len(subtotals) or not all(
            has_committed_digests(subtotal, item.draft, item.completion)
            for subtotal, item in zip(subtotals, request.evidence, strict=True)
        ):
            raise VerificationError("its segment does not have the digests in the ledger")
        if self.encode_segment(request.evidence, len(absent_servers)) != entry.root:
            raise VerificationError(f"its segment does not have the root {entry.root.hex()}")
        context.runtime.send(sender, SegmentChecked(entry.root, self.attest_segment(entry)))

    def _search_borders(self, sender: int, request: CheckSegment, ordinals: list[int]) -> None:
        """Continue with the replacement in `request` only if all of `ordinals` are lost."""

        def handle_results(gathering: Gathering) -> None:
            self._search_counts[sender] -= 1
            if not any(gathering.evidence):
                self._resume_request(sender, request, ordinals)

        if self._search_counts[sender] < MAX_PROPOSAL_COUNT:
            self._search_counts[sender] += 1
            entries = read_subtotal_entries(self._context, ordinals)
            Gathering(self._context, self._fetcher, entries, handle_results)

    def _handle_commit(self) -> None:
        if self._deferred:
            self._context.runtime.call_later(0, self._retry_deferred_requests)

    def _retry_deferred_requests(self) -> None:
        for _ in range(len(self._deferred)):
            self._resume_request(*self._deferred.popleft())

    def _resume_request(
        self, sender: int, request: CheckSegment, lost_ordinals: Sequence[int] = ()
    ) -> None:
        try:
            self._handle_request(sender, request, lost_ordinals)
        except VerificationError as error:
            logger.warning("dropped a segment from server %d: %s", sender, error)
