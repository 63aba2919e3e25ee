"""Fetches missed entries and checkpoints from a peer, and serves such requests.

One request is outstanding at a time, so the receiver sets the rate.
"""

from ruvera.election.checkpoint import verify_checkpoint
from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.follower import Follower
from ruvera.ledger.log import NO_VERDICT
from ruvera.ledger.messages import FetchReply, FetchRequest, LogRecord

MAX_FETCH_ENTRIES = 1024
MAX_FETCH_BYTES = 1024 * 1024
FETCH_TIMEOUT_S = 0.4
# Most gaps are rounds that were only reordered, and close within this time.
REORDER_DELAY_S = 0.02
# With many entries in flight, relays are slower. Fetching meanwhile would add to the load.
REORDER_DELAY_PER_ENTRY_S = 0.005
MAX_REORDER_DELAY_S = 0.4
# From this size on, the next slice is requested while the current one is merged.
LARGE_GAP_ENTRIES = 512
# If relays failed, only the leader has a round. For a larger gap it is the last resort.
SMALL_GAP_ENTRIES = 64


class CatchUp:
    """Both sides of the transfer of a log slice."""

    def __init__(self, context: ReplicaContext, follower: Follower) -> None:
        self._context = context
        self._follower = follower
        self._is_check_scheduled = False
        self._source = context.server_index
        self.reset_term_state()

    def reset_term_state(self) -> None:
        """Drop the previous term's request."""
        self._request: FetchRequest | None = None
        self._failure_count = 0
        self._has_tried_log_end = False

    def schedule_gap_check(self) -> None:
        """Fetch what the leader is now known to have, unless it was only reordered."""
        size, committed_size = self._follower.leader_size, self._follower.leader_committed_size
        if self._is_check_scheduled or self._request is not None:
            return
        if not self._should_fetch(size, committed_size):
            self._failure_count = 0
            return
        self._is_check_scheduled = True
        term = self._context.term

        def check_gap() -> None:
            self._is_check_scheduled = False
            if term == self._context.term and self._should_fetch(size, committed_size):
                self._start_transfer()
            self.schedule_gap_check()

        delay_s = REORDER_DELAY_S
        if self._failure_count == 0:
            delay_s += REORDER_DELAY_PER_ENTRY_S * (size - self._context.log.committed_size)
        self._context.runtime.call_later(min(delay_s, MAX_REORDER_DELAY_S), check_gap)

    def handle_fetch_request(self, sender: int, request: FetchRequest) -> None:
        """Reply with the requested entries that are known to be in the leader's log."""
        context, log, first_index = self._context, self._context.log, request.first_index
        if request.term != context.term or first_index > context.matched_size:
            context.runtime.send(sender, FetchReply(request.term, first_index, 0, (), 0, None))
            return
        end_index = min(context.matched_size, request.end_index, first_index + MAX_FETCH_ENTRIES)
        records = _limit_bytes(log.read_records(first_index, end_index))
        reply = FetchReply(
            term=context.term,
            first_index=first_index,
            previous_term=log.get_last_term(first_index),
            records=tuple(records),
            committed_size=log.committed_size,
            checkpoint=log.find_checkpoint(request.committed_size + 1, first_index + len(records)),
        )
        context.runtime.send(sender, reply)

    def handle_fetch_reply(self, sender: int, reply: FetchReply) -> None:
        """Merge a slice, even a late one, and request the next."""
        if reply.term != self._context.term:
            return
        if reply.checkpoint is not None:
            verify_checkpoint(self._context.manifest, reply.checkpoint)
        has_content = bool(reply.records) or reply.checkpoint is not None
        is_usable = has_content and not self._context.log.is_backlogged
        request = self._request
        if request and sender == self._source and reply.first_index == request.first_index:
            self._request = None
            self._failure_count = 0 if is_usable else self._failure_count + 1
            end_index = reply.first_index + len(reply.records)
            if is_usable and self._follower.leader_size - end_index >= LARGE_GAP_ENTRIES:
                # Requested before the merge, so that the transfer overlaps with it.
                self._send_request(end_index)
        if is_usable:
            self._merge_reply(reply)
        self.schedule_gap_check()

    def _start_transfer(self) -> None:
        first_index = self._context.matched_size
        if not self._has_tried_log_end:
            # The uncommitted suffix is long after a restart, and rarely conflicts.
            self._has_tried_log_end = True
            first_index = min(self._context.log.size, self._follower.leader_size)
        self._source = self._choose_source()
        self._send_request(first_index)

    def _merge_reply(self, reply: FetchReply) -> None:
        # A majority has computed the verdicts of committed entries. This server may be among the
        # first to sign the others, and so judges those itself.
        records = [
            record
            if index < reply.committed_size
            else LogRecord(record.term, record.payload, NO_VERDICT)
            for index, record in enumerate(reply.records, reply.first_index)
        ]
        if self._follower.merge_records(reply.first_index, reply.previous_term, records):
            if reply.checkpoint is not None and reply.checkpoint.size <= self._context.matched_size:
                self._context.commit(reply.checkpoint)
            self._follower.apply_buffered_rounds()
        else:
            self._request = None  # The slice after this one would not connect either.

    def _should_fetch(self, size: int, committed_size: int) -> bool:
        context = self._context
        if context.log.is_backlogged or not context.has_leader:
            return False  # A later Append resumes the transfer.
        return context.matched_size < size or context.log.committed_size < committed_size

    def _choose_source(self) -> int:
        """Return a live peer of this region; after failures, another one or the leader."""
        context = self._context
        leader, region = context.term_owner, context.get_region(context.server_index)
        peers = [i for i in context.live_servers if i not in (leader, context.server_index)]
        nearby_peers = [peer for peer in peers if context.get_region(peer) == region]
        if self._follower.leader_size - context.matched_size <= SMALL_GAP_ENTRIES:
            tiers = [nearby_peers, [leader], peers]
        else:
            tiers = [nearby_peers, nearby_peers, peers, [leader]]
        tiers = [tier for tier in tiers if tier]
        return context.runtime.rng.choice(tiers[self._failure_count % len(tiers)])

    def _send_request(self, first_index: int) -> None:
        committed_size = self._context.log.committed_size
        end_index = max(first_index, self._follower.find_gap_end(first_index))
        request = FetchRequest(self._context.term, first_index, end_index, committed_size)
        self._request = request
        self._context.runtime.send(self._source, request)
        # The timeout grows with each failure, so that a slow link is not sent duplicates forever.
        timeout_s = FETCH_TIMEOUT_S * min(1 + self._failure_count, 8)
        self._context.runtime.call_later(timeout_s, lambda: self._expire_request(request))

    def _expire_request(self, request: FetchRequest) -> None:
        if request is self._request:
            self._request = None
            self._failure_count += 1
            self.schedule_gap_check()


def _limit_bytes(records: list[LogRecord]) -> list[LogRecord]:
    byte_count = 0
    for record_count, record in enumerate(records, 1):
        byte_count += len(record.payload) + len(record.verdict)
        if byte_count >= MAX_FETCH_BYTES:
            return records[:record_count]
    return records
