"""Background re-replication of evidence that this server lost or whose holder stays down."""

import logging
from collections.abc import Sequence
from math import inf

from ruvera.election.entries import Entry, PagePrepared, SubtotalCommitted, Verdict
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.node.context import NodeContext
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.evidence.fetcher import MAX_FETCH_DURATION_S, EvidenceFetcher, Search
from ruvera.node.evidence.holders import HolderDirectory
from ruvera.node.evidence.messages import EvidenceMissing
from ruvera.node.evidence.scan_cursor import SUBTOTAL_CURSOR_KEY, ScanCursor
from ruvera.node.live_clock import LiveClock
from ruvera.node.timing import ROUND_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol.evidence import decode_evidence, has_committed_digests
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.protocol.sizes import compute_max_evidence_bytes, count_clusters_within
from ruvera.runtime import call_periodically

logger = logging.getLogger(__name__)

SUBTOTALS_PER_TICK = 160
# The first scan is faster, because an operator waits for it before replacing another disk.
FIRST_SCAN_SUBTOTALS_PER_TICK = 4000
MAX_CONCURRENT_FETCH_COUNT = 64
# Their responses fit into the send buffer of one holder.
MAX_CONCURRENT_FETCH_BYTES = 8 * 2**20
# In a bare quorum, the number of concurrent fetches only decreases for this time after a late one.
CONGESTION_BACKOFF_S = ROUND_TIMEOUT_S / 4
HOLDER_LOSS_TIMEOUT_S = ROUND_TIMEOUT_S
# A server that is live for less, as in a crash loop, does not restart that timeout.
MIN_UPTIME_S = HOLDER_LOSS_TIMEOUT_S / 3
RESCAN_DELAY_S = ROUND_TIMEOUT_S / 2
# Bounds the mirrors' copies that wait for the disk.
MAX_UNSTORED_COUNT = 4 * MAX_CONCURRENT_FETCH_COUNT


class EvidenceRepair:
    """Scans the subtotals after each start, a server's loss, and a failed or skipped fetch.

    `is_restored` becomes true once a scan has fetched each of this server's copies that a live
    server has. `missing_clusters` are those that no server sent in their last search. That is no
    proof of a loss: later scans try them again, and mirrors supply them.

    The first scan starts at the stored cursor, and every later one at the first subtotal.
    Each ends with the prepared pages, which the ledger can count without another attestation.
    """

    def __init__(self, context: NodeContext, fetcher: EvidenceFetcher) -> None:
        self.is_restored = False
        self.missing_clusters: set[bytes] = set()
        self._context = context
        self._fetcher = fetcher
        self._holders = HolderDirectory(context.manifest)
        self._clock = LiveClock(context)
        # When each server was first and last seen down, with no MIN_UPTIME_S in between.
        self._down_times_s: dict[int, tuple[float, float]] = {}
        self._lost_servers: set[int] = set()
        # Down ever since this server started, so it may have been their substitute.
        self._absent_servers: set[int] | None = None
        self._unscanned = range(0)
        # The ordinals from this one on stand for `_page_indexes`, the ledger indexes of pages.
        self._first_page_ordinal = 0
        self._page_indexes: list[int] = []
        self._cursor = ScanCursor(context.storage, SUBTOTAL_CURSOR_KEY)
        self._is_first_scan = True
        # The subtotals at the last tick, whose EvidenceMissing messages have been delivered.
        self._previous_count = 0
        # The second scan covers clusters that were still open when this server lost its disk.
        self._scan_times_s = [0.0, RESCAN_DELAY_S]
        self._fetching_clusters: set[bytes] = set()
        # The largest response of each unanswered fetch. A set can be as large as many clusters.
        self._requested_bytes = 0
        fitting_count = count_clusters_within(context.manifest, MAX_CONCURRENT_FETCH_BYTES)
        self._max_fetch_count = min(MAX_CONCURRENT_FETCH_COUNT, fitting_count)
        self._fetch_limit = ConcurrencyLimit(self._max_fetch_count)
        self._backoff_end_s = -inf
        self._is_scan_successful = False
        # On the runtime's clock, and None while the ledger is live.
        self._outage_scan_s: float | None = None
        context.runtime.subscribe(EvidenceMissing, self._handle_missing_evidence)
        context.machine.subscribe_subtotals(self._handle_subtotals)
        context.machine.subscribe(self._handle_page, PagePrepared)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def restore_copy(self, cluster_id: bytes, draft: bytes, completion: bytes) -> None:
        """Store a mirror's evidence if it is missing, and has the digests in the ledger."""
        context, fetching_clusters = self._context, self._fetching_clusters
        is_due = cluster_id in self.missing_clusters and cluster_id not in fetching_clusters
        if is_due and len(fetching_clusters) < MAX_UNSTORED_COUNT:
            entry = context.read_attested_entry(context.state.get_evidence_index(cluster_id))
            if entry is not None and has_committed_digests(entry, draft, completion):
                fetching_clusters.add(cluster_id)
                self._store_copy(cluster_id, draft, completion)

    def is_exhaustive(self, search: Search) -> bool:
        """Return False if a silent server may have the last copy, so its disk must be kept."""
        return all(map(self._is_down, search.list_silent_servers()))

    def _handle_tick(self) -> None:
        now_s, context = self._clock.get_time_s(), self._context
        if context.replica.is_live:
            self._update_lost_servers(now_s)
            self._start_due_scan(now_s)
            self._advance_cursor()
        else:
            self._start_outage_scan()
        if self._unscanned:
            self._scan_subtotals()

    def _scan_subtotals(self) -> None:
        scan_count = SUBTOTALS_PER_TICK if self.is_restored else FIRST_SCAN_SUBTOTALS_PER_TICK
        get_time_s = self._context.runtime.get_monotonic_s
        # Reads that miss the page cache must not keep the ledger's messages waiting.
        end_s = get_time_s() + TICK_INTERVAL_S / 2
        for ordinal in self._unscanned[:scan_count]:
            if len(self._fetching_clusters) >= self._fetch_limit.count or get_time_s() >= end_s:
                return
            if not self._repair_subtotal(self._get_ledger_index(ordinal)):
                return
            self._unscanned = self._unscanned[1:]

    def _get_ledger_index(self, ordinal: int) -> int:
        if ordinal < self._first_page_ordinal:
            return self._context.state.subtotal_indexes[ordinal]
        return self._page_indexes[ordinal - self._first_page_ordinal]

    def _start_scan(self, first_ordinal: int) -> None:
        state = self._context.state
        self._first_page_ordinal = len(state.subtotal_indexes)
        self._page_indexes = [page.ledger_index for page in state.deposits.prepared_pages.values()]
        self._unscanned = range(first_ordinal, self._first_page_ordinal + len(self._page_indexes))
        # A recovery or an abandonment drops prepared pages.
        self.missing_clusters.difference_update(
            [item for item in self.missing_clusters if state.get_evidence_index(item) is None]
        )

    def _start_due_scan(self, now_s: float) -> None:
        self._outage_scan_s = None
        if not self._unscanned and not self._fetching_clusters:
            self.is_restored |= self._is_scan_successful
        if not self._unscanned and self._scan_times_s and self._scan_times_s[0] <= now_s:
            self._scan_times_s.pop(0)
            self._is_scan_successful = True
            state, first_ordinal = self._context.state, 0
            if self._is_first_scan and not self.missing_clusters:
                first_ordinal = self._cursor.read_count(state, len(state.subtotal_indexes))
            self._is_first_scan = False
            self._start_scan(first_ordinal)

    def _advance_cursor(self) -> None:
        state = self._context.state
        if not (
            self._scan_times_s
            or self._unscanned
            or self._fetching_clusters
            or self.missing_clusters
        ):
            self._cursor.record_count(state, self._previous_count)
        self._previous_count = len(state.subtotal_indexes)

    def _start_outage_scan(self) -> None:
        """Scan at intervals during an outage, which may last until a recovery.

        The scheduled scans stay due, since this server may lack the latest commits.
        """
        context = self._context
        now_s = context.runtime.get_monotonic_s()
        if self._outage_scan_s is None or context.replica.is_replaying:
            self._outage_scan_s = now_s + RESCAN_DELAY_S
        elif now_s >= self._outage_scan_s and self._scan_times_s and not self._unscanned:
            self._outage_scan_s = now_s + RESCAN_DELAY_S
            self._start_scan(0)

    def _handle_subtotals(self, entries: Sequence[SubtotalCommitted]) -> None:
        """Have a holder check its copy, since only an attestation shows that it was sent one.

        The first scan covers the entries of a replay.
        """
        runtime = self._context.runtime
        for entry in entries if self._context.replica.is_ready else ():
            if self._is_holder(entry) and all(
                item.server_index != runtime.server_index for item in entry.attestations
            ):
                runtime.send(runtime.server_index, EvidenceMissing(entry.subtotal.cluster_id))

    def _handle_page(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted and isinstance(entry, PagePrepared):
            self._handle_subtotals([entry.due_entry])

    def _handle_missing_evidence(self, sender: int, message: EvidenceMissing) -> None:
        context = self._context
        index = context.state.get_evidence_index(message.cluster_id)
        if (
            sender != context.runtime.server_index
            or index is None
            or message.cluster_id in self.missing_clusters
        ):
            return
        is_full = len(self._fetching_clusters) >= self._max_fetch_count
        if is_full or not self._repair_subtotal(index):
            self._schedule_scan(self._clock.get_time_s() + RESCAN_DELAY_S)

    def _update_lost_servers(self, now_s: float) -> None:
        context = self._context
        is_everyone_live = len(context.replica.live_servers) == context.manifest.server_count
        if is_everyone_live and self._absent_servers == set() and not self._lost_servers:
            return
        servers = set(range(context.manifest.server_count)).difference(context.replica.live_servers)
        self._absent_servers = (
            servers if self._absent_servers is None else servers & self._absent_servers
        )
        lost_servers = set()
        for server in servers:
            first_s, last_s = self._down_times_s.get(server, (now_s, now_s))
            first_s = first_s if now_s - last_s < MIN_UPTIME_S else now_s
            self._down_times_s[server] = (first_s, now_s)
            if now_s - first_s >= HOLDER_LOSS_TIMEOUT_S:
                lost_servers.add(server)
        if lost_servers - self._lost_servers:
            self._schedule_scan(now_s)
        if self.missing_clusters and self._lost_servers - lost_servers:
            # The server that has returned may have the last copy.
            self.is_restored = self._is_scan_successful = False
            self._scan_times_s = [now_s, *self._scan_times_s[-1:]]
        self._lost_servers = lost_servers

    def _schedule_scan(self, time_s: float) -> None:
        self._scan_times_s = self._scan_times_s or [time_s]

    def _is_holder(self, entry: SubtotalCommitted) -> bool:
        own_index = self._context.runtime.server_index
        if not self._lost_servers and not self._absent_servers:
            return own_index in self._holders.list_holders(entry)
        replaced_servers = self._lost_servers.union(self._absent_servers or ())
        return own_index in self._holders.list_current_holders(entry, replaced_servers)

    def _repair_subtotal(self, index: int) -> bool:
        """Return False if its fetch must wait, since it could exceed MAX_CONCURRENT_FETCH_BYTES."""
        context = self._context
        if (entry := context.read_attested_entry(index)) is None:
            return True
        if not self._is_holder(entry):
            self.missing_clusters.discard(entry.subtotal.cluster_id)
            return True
        subtotal = entry.subtotal
        stored = read_evidence(
            context.storage, subtotal.cluster_id, subtotal.draft_digest, entry.completion_digest
        )
        if stored.is_complete:
            self.missing_clusters.discard(subtotal.cluster_id)
        elif subtotal.cluster_id not in self._fetching_clusters:
            max_bytes = compute_max_evidence_bytes(context.manifest, len(subtotal.voter_indexes))
            total_bytes = self._requested_bytes + max_bytes
            if self._requested_bytes and total_bytes > MAX_CONCURRENT_FETCH_BYTES:
                return False
            self._fetch_copy(entry, max_bytes)
        return True

    def _fetch_copy(self, entry: SubtotalCommitted, max_bytes: int) -> None:
        context, cluster_id = self._context, entry.subtotal.cluster_id
        due_s = context.runtime.get_monotonic_s() + MAX_FETCH_DURATION_S

        def store_copy(evidence: bytes | None) -> None:
            self._requested_bytes -= max_bytes
            if evidence is None:
                self._record_fetch(search.pending_servers.isdisjoint(context.replica.live_servers))
                self._record_failure(search)
                return
            self._record_fetch(context.runtime.get_monotonic_s() <= due_s)
            parts = decode_evidence(evidence)
            self._store_copy(cluster_id, parts.draft, parts.completion)

        self._fetching_clusters.add(cluster_id)
        self._requested_bytes += max_bytes
        search = self._fetcher.fetch(entry, store_copy)

    def _record_fetch(self, is_timely: bool) -> None:
        """Back off in a bare quorum, where one source's congested uplink stops the ledger.

        Fast answers of other servers and of the segment cache do not show that it has drained.
        """
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        if not is_timely and len(context.replica.live_servers) <= context.manifest.quorum:
            self._backoff_end_s = now_s + CONGESTION_BACKOFF_S
        self._fetch_limit.record_download(is_timely and now_s >= self._backoff_end_s)

    def _store_copy(self, cluster_id: bytes, draft: bytes, completion: bytes) -> None:
        self.missing_clusters.discard(cluster_id)
        writes = build_evidence_writes(cluster_id, draft, completion)
        self._context.storage.write(writes, lambda: self._fetching_clusters.remove(cluster_id))

    def _record_failure(self, search: Search) -> None:
        cluster_id = search.cluster_id
        if cluster_id not in self.missing_clusters:
            logger.warning("no server sent the evidence of cluster %s", cluster_id.hex())
        self.missing_clusters.add(cluster_id)
        self._fetching_clusters.remove(cluster_id)
        if not self.is_exhaustive(search):
            self._is_scan_successful = False
        self._schedule_scan(self._clock.get_time_s() + RESCAN_DELAY_S)

    def _is_down(self, server: int) -> bool:
        """A server on a congested link is not live either, but it answers pings."""
        pong_age_s = self._context.liveness.get_pong_age_s(server)
        return server in self._lost_servers and pong_age_s >= HOLDER_LOSS_TIMEOUT_S
