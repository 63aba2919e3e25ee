"""The follower: merges the leader's rounds into the log, in order, and acknowledges them."""

from collections.abc import Sequence
from math import inf

from ruvera.election.checkpoint import Checkpoint
from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.errors import CorruptLedgerError
from ruvera.ledger.log import NO_VERDICT
from ruvera.ledger.messages import AcknowledgementBatch, Append, LogRecord, RejoinRequest

MAX_BUFFERED_ROUNDS = 64


class Follower:
    """Rounds take different relays and so arrive out of order; early ones are buffered."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self.reset_term_state()

    def reset_term_state(self) -> None:
        """Drop what was known of the previous term's leader."""
        self.leader_size = 0
        self.leader_committed_size = 0
        self._latest_round_s = -inf
        # Keyed by (previous_size, size); the value has the server to send the reply to.
        self._buffer: dict[tuple[int, int], tuple[int, Append]] = {}
        self._pending_checkpoint: Checkpoint | None = None

    def handle_append(self, sender: int, append: Append) -> None:
        """Handle a round that `sender`, the leader or a relay, delivered."""
        context = self._context
        if append.term < context.term:
            stale_leader = append.term % context.manifest.server_count
            context.runtime.send(stale_leader, AcknowledgementBatch(context.term, ()))
            return
        context.observe_term(append.term)
        if context.term_owner == context.server_index:
            return  # A delayed round of this server's previous incarnation.
        if append.sent_at_s >= self._latest_round_s:
            self._latest_round_s = append.sent_at_s
            context.record_leader_contact()
            context.live_servers = append.live_servers
            context.round_entry_count = len(append.payloads)
            context.lagging_servers = append.lagging_servers
        self._record_leader_progress(append.size, append.committed_size)
        self._buffer[append.previous_size, append.size] = (sender, append)
        if len(self._buffer) > MAX_BUFFERED_ROUNDS:
            del self._buffer[min(self._buffer)]
        self.apply_buffered_rounds()

    def handle_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Commit up to the leader's `checkpoint`, at once or when its entries have arrived."""
        if checkpoint.term != self._context.term:
            return
        self._record_leader_progress(checkpoint.size, checkpoint.size)
        if checkpoint.size <= self._context.matched_size:
            self._context.commit(checkpoint)
        elif checkpoint.size == self.leader_committed_size:
            self._pending_checkpoint = checkpoint

    def find_gap_end(self, first_index: int) -> int:
        """Return the index at which the missing entries from `first_index` on end."""
        if first_index < self._context.log.size:
            return self.leader_size  # The suffix of this log may conflict with the leader's.
        buffered_starts = [start for start, _ in self._buffer if start > first_index]
        return min(buffered_starts, default=self.leader_size)

    def merge_records(
        self, first_index: int, previous_term: int, records: Sequence[LogRecord]
    ) -> bool:
        """Merge a slice of the leader's log. Return False if it does not connect to this log."""
        context, log = self._context, self._context.log
        if first_index > log.size or log.is_backlogged:
            return False
        if log.get_last_term(first_index) != previous_term:
            if first_index <= log.committed_size:
                raise CorruptLedgerError(
                    f"committed entry {first_index - 1} differs from the leader's"
                )
            return False
        log.merge_records(first_index, records)
        context.matched_size = max(context.matched_size, first_index + len(records))
        return True

    def apply_buffered_rounds(self) -> None:
        """Merge and answer each buffered round that connects to the log."""
        for key in sorted(self._buffer):
            sender, append = self._buffer[key]
            records = [LogRecord(append.term, payload, NO_VERDICT) for payload in append.payloads]
            if not self.merge_records(append.previous_size, append.previous_term, records):
                break
            del self._buffer[key]
            self._send_reply(sender, append)
        checkpoint = self._pending_checkpoint
        if checkpoint is not None and checkpoint.size <= self._context.matched_size:
            self._pending_checkpoint = None
            self._context.commit(checkpoint)

    def _record_leader_progress(self, size: int, committed_size: int) -> None:
        self.leader_size = max(self.leader_size, size)
        self.leader_committed_size = max(self.leader_committed_size, committed_size)

    def _send_reply(self, sender: int, append: Append) -> None:
        context = self._context
        if not context.log.incarnations.is_current(context.server_index, context.nonce):
            request = RejoinRequest(context.term, append.size, context.nonce)
            context.runtime.send(context.term_owner, request)
        elif context.is_member or context.is_cold_start_voter:
            context.acknowledge_append(sender, append)
