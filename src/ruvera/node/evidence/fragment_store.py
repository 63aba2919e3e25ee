"""Keeps this server's fragment of every segment, and sends it on request.

The server asks a new segment's attesters for its fragment. If none sends it, and after a wiped disk
or a corrupt row, the server fetches the segment's evidence and encodes it again. If some
of that is lost, it proposes replacements for the rest.
"""

import logging
from collections import deque
from collections.abc import Callable
from functools import partial

from ruvera.election.segment_entries import SegmentEncoded
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.gathering import Gathering
from ruvera.node.evidence.repair import MAX_CONCURRENT_FETCH_COUNT, RESCAN_DELAY_S, EvidenceRepair
from ruvera.node.evidence.scan_cursor import SEGMENT_CURSOR_KEY, ScanCursor
from ruvera.node.evidence.segment_checker import SegmentChecker
from ruvera.node.evidence.segment_encoder import SegmentEncoder
from ruvera.node.evidence.segment_messages import FragmentRequest, FragmentResponse
from ruvera.node.evidence.segment_schedule import SegmentSchedule
from ruvera.node.evidence.segments import read_segment_entry, read_subtotal_entries
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol.fragment_table import build_fragment_write, read_fragment
from ruvera.protocol.fragments import ErasureCode, Fragment

logger = logging.getLogger(__name__)

MAX_REQUEST_COUNT = 16
SEGMENTS_PER_TICK = 256
MAX_SCAN_DURATION_S = TICK_INTERVAL_S / 5


class FragmentStore:
    """`is_restored` becomes true once this server has each fragment that live servers can yield."""

    def __init__(
        self,
        context: NodeContext,
        fetcher: EvidenceFetcher,
        repair: EvidenceRepair,
        checker: SegmentChecker,
        encoder: SegmentEncoder,
        schedule: SegmentSchedule,
        start_timer: Callable[[], None],
    ) -> None:
        self.is_restored = False
        self._context = context
        self._fetcher = fetcher
        self._repair = repair
        self._checker = checker
        self._encoder = encoder
        self._schedule = schedule
        self._start_timer = start_timer
        self._code = ErasureCode(context.manifest)
        self._own_index = self._code.get_fragment_index(context.runtime.server_index)
        # Positions in the ledger's list of segments. The old ones precede the first tick.
        self._next_position: int | None = None
        self._unscanned = range(0)
        # The scan runs backward. Readiness does not wait for the positions below this one.
        self._first_required_position = 0
        self._cursor = ScanCursor(context.storage, SEGMENT_CURSOR_KEY)
        self._missing_old_roots: set[bytes] = set()
        # The arrival time of each missing fragment's first subtotal, by root.
        self._missing: dict[bytes, float] = {}
        self._request_count = 0
        self._encoding_queue: deque[SegmentEncoded] = deque()
        self._is_encoding = False
        self._fetch_limit = ConcurrencyLimit(MAX_CONCURRENT_FETCH_COUNT)
        context.runtime.subscribe(FragmentRequest, self._handle_request)

    @property
    def has_work(self) -> bool:
        """Whether `handle_tick` must still be called."""
        is_current = self._next_position == len(self._context.state.segments.ledger_indexes)
        return bool(self._missing or self._unscanned) or not (is_current and self.is_restored)

    def list_arrival_times_s(self) -> list[float]:
        """Return when this server first saw the subtotals of each fragment that it lacks."""
        return list(self._missing.values())

    def handle_tick(self) -> None:
        """Look for missing fragments, and fetch them. Call it only while the ledger is live."""
        context, indexes = self._context, self._context.state.segments.ledger_indexes
        if self._next_position is None:
            self._next_position, self._unscanned = len(indexes), range(len(indexes))[::-1]
            self._first_required_position = self._cursor.read_count(context.state, len(indexes))
        self._advance_cursor()
        while self._next_position < len(indexes) and self._request_count < MAX_REQUEST_COUNT:
            segment = read_segment_entry(context, indexes[self._next_position])
            self._next_position += 1
            if self._record_if_missing(segment):
                self._request_fragment(segment)
        self._scan_old_segments()
        self._start_next_encoding()
        is_scanned = len(self._unscanned) <= self._first_required_position
        self.is_restored = is_scanned and not self._missing_old_roots

    def _advance_cursor(self) -> None:
        if self._next_position and not self._unscanned and not self._missing:
            self._cursor.record_count(self._context.state, self._next_position)

    def _scan_old_segments(self) -> None:
        context = self._context
        end_s = context.runtime.get_monotonic_s() + MAX_SCAN_DURATION_S
        for position in self._unscanned[:SEGMENTS_PER_TICK]:
            if context.runtime.get_monotonic_s() >= end_s:
                return
            segment = read_segment_entry(context, context.state.segments.ledger_indexes[position])
            self._unscanned = self._unscanned[1:]
            if self._record_if_missing(segment):
                self._missing_old_roots.add(segment.root)
                self._encoding_queue.append(segment)

    def _record_if_missing(self, segment: SegmentEncoded) -> bool:
        """Return whether the caller must now restore this server's fragment of `segment`."""
        context = self._context
        if (
            context.runtime.server_index in segment.absent_servers
            or segment.root in self._missing
            or self._has_own_fragment(segment.root)
        ):
            return False
        self._missing[segment.root] = self._schedule.get_arrival_s(segment.first_ordinal)
        return True

    def _has_own_fragment(self, root: bytes) -> bool:
        """A copy of another server's data directory has that server's fragment."""
        fragment = read_fragment(self._context.storage, self._code, root)
        return fragment is not None and fragment.index == self._own_index

    def _request_fragment(self, segment: SegmentEncoded) -> None:
        context, own_index = self._context, self._context.runtime.server_index
        servers, signers = context.manifest.servers, [i.server_index for i in segment.attestations]
        offset = own_index % len(signers)
        signers = sorted(
            filter(context.replica.live_servers.__contains__, signers[offset:] + signers[:offset]),
            key=lambda item: (item != own_index, servers[item].region != servers[own_index].region),
        )
        self._request_count += 1
        self._handle_fragments(segment, signers, [])

    def _handle_fragments(
        self, segment: SegmentEncoded, signers: list[int], fragments: list[Fragment]
    ) -> None:
        """Store the fragment that has arrived, or else ask the next of `signers`."""
        if signers and not fragments:
            callback = partial(self._handle_fragments, segment, signers[1:])
            self._fetcher.fragments.fetch_own_fragment(segment, signers[0], callback)
            return
        self._request_count -= 1
        if fragments:
            self._store_fragment(segment, fragments[0])
        else:
            self._encoding_queue.appendleft(segment)
            self._start_next_encoding()

    def _start_next_encoding(self) -> None:
        # Evidence that this server must hold anyway is fetched only once.
        may_fetch = self._repair.is_restored or self._repair.missing_clusters
        if self._encoding_queue and may_fetch and not self._is_encoding:
            self._is_encoding, segment = True, self._encoding_queue.popleft()
            entries = read_subtotal_entries(self._context, segment.ordinals)
            callback = partial(self._encode_fragment, segment)
            Gathering(self._context, self._fetcher, entries, callback, self._fetch_limit)

    def _encode_fragment(self, segment: SegmentEncoded, gathering: Gathering) -> None:
        self._is_encoding = False
        if gathering.failed_searches:
            if all(map(self._repair.is_exhaustive, gathering.failed_searches)):
                self._missing_old_roots.discard(segment.root)
                self._encoder.replace_segment(segment, gathering)
            retry = partial(self._encoding_queue.append, segment)
            self._context.runtime.call_later(RESCAN_DELAY_S, retry)
        else:
            evidence = list(filter(None, gathering.evidence))
            encoding = self._code.encode_segment(evidence, len(segment.absent_servers))
            if encoding.root == segment.root:
                self._store_fragment(segment, encoding.fragments[self._own_index])
            else:
                logger.error("the evidence of segment %s has another root", segment.root.hex())
                self._missing_old_roots.discard(segment.root)
        self._start_next_encoding()

    def _store_fragment(self, segment: SegmentEncoded, fragment: Fragment) -> None:
        def record_fragment() -> None:
            del self._missing[segment.root]
            self._missing_old_roots.discard(segment.root)
            self._advance_cursor()

        self._context.storage.write([build_fragment_write(segment.root, fragment)], record_fragment)

    def _handle_request(self, sender: int, request: FragmentRequest) -> None:
        context = self._context
        if request.index is not None:
            fragment = self._checker.get_fragment(request.root, request.index)
        elif (fragment := read_fragment(context.storage, self._code, request.root)) is None:
            self._check_own_fragment(request.first_ordinal)
        context.runtime.send(sender, FragmentResponse(request, fragment))

    def _check_own_fragment(self, ordinal: int) -> None:
        index = self._context.state.segments.find_ledger_index(ordinal)
        if index is not None and self.is_restored:
            segment = read_segment_entry(self._context, index)
            if self._record_if_missing(segment):
                self._encoding_queue.append(segment)
                self._start_timer()
