"""The follower: merges a proved leader's rounds into the log, in order, and acknowledges them."""

from collections.abc import Callable, Sequence
from math import inf

from ruvera.consensus.authentication import verify_authority, verify_leader_message
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import SupersededError
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    AuthorityRequest,
    Commit,
    LogRecord,
    RejoinRequest,
)
from ruvera.consensus.payloads import read_started_term, verify_round_size
from ruvera.election.checkpoint import Checkpoint
from ruvera.errors import VerificationError

MAX_BUFFERED_ROUNDS = 64
PEAK_DECAY_FACTOR = 0.98
# The budget for announced checkpoints: one in 4 s with 200 servers, which is 0.2% of a core.
VERIFIED_SIGNATURES_PER_S = 25


class Follower:
    """Rounds take different relays and so arrive out of order; early ones are buffered.

    Each message must first pass `verify_message`. `on_conflict` is called if the
    leader's log differs from the prefix that is committed, or that it has sent before.
    """

    def __init__(self, context: ReplicaContext, on_conflict: Callable[[], None]) -> None:
        self._context = context
        self._on_conflict = on_conflict
        self.reset_term_state()

    def reset_term_state(self) -> None:
        """Drop what was known of the previous term's leader."""
        self.leader_size = 0
        self.leader_committed_size = 0
        self._is_leader_proved = False
        self._latest_round_s = -inf
        # Keyed by (previous_size, size); the value has the server to send the reply to.
        self._buffer: dict[tuple[int, int], tuple[int, Append]] = {}
        self._pending_checkpoint: Checkpoint | None = None
        self._next_verification_s = -inf

    def handle_tick(self) -> None:
        """Verify the latest checkpoint if the budget did not allow it on arrival."""
        log = self._context.log
        if log.checkpoint is not log.verified_checkpoint and self._use_verification_budget():
            self._context.verify_latest_checkpoint()

    def verify_message(self, message: Append | Commit) -> None:
        """Require that `message` is well formed and signed by the owner of its term."""
        context = self._context
        verify_leader_message(context.manifest, message)
        if isinstance(message, Append):
            verify_round_size(message.payloads)
            self._verify_server_list(message.live_servers, context.live_servers)
            self._verify_server_list(message.lagging_servers, context.lagging_servers)

    def handle_append(self, sender: int, append: Append) -> None:
        """Handle a round that `sender`, the leader or a relay, delivered."""
        context = self._context
        if not self._accept_leader(sender, append):
            return
        if append.sent_at_s > self._latest_round_s:  # A replay is no sign of life.
            self._latest_round_s = append.sent_at_s
            context.record_leader_contact()
            context.live_servers = append.live_servers
            context.round_entry_count = len(append.payloads)
            context.peak_round_entry_count = max(
                len(append.payloads), PEAK_DECAY_FACTOR * context.peak_round_entry_count
            )
            context.lagging_servers = append.lagging_servers
        if append.checkpoint is not None:
            self.handle_checkpoint(append.checkpoint)
        self._record_leader_progress(append.size, append.committed_size)
        self._buffer[append.previous_size, append.size] = (sender, append)
        if len(self._buffer) > MAX_BUFFERED_ROUNDS:
            del self._buffer[min(self._buffer)]
        self.apply_buffered_rounds()

    def handle_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Commit up to the leader's `checkpoint`, at once or when its entries have arrived."""
        context = self._context
        if checkpoint.term != context.term or not self._is_following():
            return
        self._record_leader_progress(checkpoint.size, checkpoint.size)
        if checkpoint.size <= context.matched_size:
            self._commit_announced(checkpoint)
        elif checkpoint.size == self.leader_committed_size:
            self._pending_checkpoint = checkpoint

    def find_gap_end(self, first_index: int) -> tuple[int, bytes] | None:
        """Return the first size after `first_index` whose root the leader signed, and that root."""
        ends = [(item.previous_size, item.previous_root) for _, item in self._buffer.values()]
        if self._pending_checkpoint is not None:
            ends.append((self._pending_checkpoint.size, self._pending_checkpoint.root))
        return min((end for end in ends if end[0] > first_index), default=None)

    def merge_records(
        self,
        first_index: int,
        is_connected: bool,
        records: Sequence[LogRecord],
        may_defer: bool = False,
    ) -> bool:
        """Merge an authentic slice of the leader's log, and return whether that was possible.

        `is_connected` says whether this log equals the leader's up to `first_index`.
        """
        context, log = self._context, self._context.log
        if log.is_backlogged or not self._is_following():
            return False
        if not is_connected:
            if first_index <= context.matched_size:
                self._handle_conflict()
            return False
        known_count = log.count_known_records(first_index, records)
        if known_count < len(records):
            if first_index + known_count < context.matched_size:
                self._handle_conflict()
                return False
            if max(read_started_term(record.payload) for record in records) > context.term:
                context.suspect_leader("its log starts a later term than its own")
                return False
            log.replace_suffix(first_index + known_count, records[known_count:], may_defer)
            if log.incarnations.is_superseded(context.server_index, context.nonce):
                raise SupersededError(context.manifest.servers[context.server_index].name)
        context.matched_size = max(context.matched_size, first_index + len(records))
        return True

    def apply_buffered_rounds(self) -> None:
        """Merge and answer each buffered round that connects to the log."""
        log = self._context.log
        for key in sorted(self._buffer):
            sender, append = self._buffer[key]
            records = [LogRecord(append.term, payload, NO_VERDICT) for payload in append.payloads]
            is_connected = log.has_prefix(append.previous_size, append.previous_root)
            is_passive = self._is_passive(append)
            if not self.merge_records(append.previous_size, is_connected, records, is_passive):
                break
            del self._buffer[key]
            if not is_passive:
                self._send_reply(sender, append)
        checkpoint = self._pending_checkpoint
        if checkpoint is not None and checkpoint.size <= self._context.matched_size:
            self._pending_checkpoint = None
            self._commit_announced(checkpoint)

    def _is_following(self) -> bool:
        context = self._context
        return self._is_leader_proved and not context.suspicions.is_ignored(context.term_owner)

    def _is_passive(self, append: Append) -> bool:
        context = self._context
        return context.server_index in append.passive_servers and not context.deferred_payloads

    def _accept_leader(self, sender: int, append: Append) -> bool:
        """Return whether to follow the signer of `append`, and enter its term if it is proved."""
        context = self._context
        leader = append.term % context.manifest.server_count
        # A round in this server's own name is from another of its incarnations.
        if leader == context.server_index or context.suspicions.is_ignored(leader):
            return False
        if append.term < context.term:
            context.runtime.send(leader, AcknowledgementBatch(context.term, ()))
            return False
        if append.term == context.term and self._is_leader_proved:
            return True
        # Another peer could replay all rounds of a past term to a server that has restarted.
        if append.authority is None or sender != leader:
            context.runtime.send(leader, AuthorityRequest(append.term))
            return False
        verify_authority(context.manifest, append.term, append.authority)
        context.observe_term(append.term)
        if context.vote_kind is not append.authority.kind:
            context.vote_kind = None
        self._is_leader_proved = True
        return True

    def _verify_server_list(self, servers: tuple[int, ...], known: tuple[int, ...]) -> None:
        all_servers = range(self._context.manifest.server_count)
        if servers != known and list(servers) != sorted(set(servers).intersection(all_servers)):
            raise VerificationError("a round's server indexes must be valid, distinct and sorted")

    def _handle_conflict(self) -> None:
        self._buffer.clear()
        self._pending_checkpoint = None
        self._on_conflict()

    def _commit_announced(self, checkpoint: Checkpoint) -> None:
        context, log = self._context, self._context.log
        if not log.has_prefix(checkpoint.size, checkpoint.root):
            self._handle_conflict()
        elif checkpoint.size > log.committed_size:
            if not (self._use_verification_budget() or log.should_store(checkpoint)):
                context.commit(checkpoint, is_verified=False)
            elif context.check_announced_checkpoint(checkpoint):
                context.commit(checkpoint, is_verified=True)

    def _use_verification_budget(self) -> bool:
        context = self._context
        now_s = context.clock.get_time_s()
        # Membership must not rest on the leader's word.
        if now_s < self._next_verification_s and context.is_member:
            return False
        self._next_verification_s = now_s + context.manifest.majority / VERIFIED_SIGNATURES_PER_S
        return True

    def _record_leader_progress(self, size: int, committed_size: int) -> None:
        self.leader_size = max(self.leader_size, size)
        self.leader_committed_size = max(self.leader_committed_size, committed_size)

    def _send_reply(self, sender: int, append: Append) -> None:
        context = self._context
        current_nonce = context.log.incarnations.get_nonce(context.server_index)
        if current_nonce == context.nonce:
            if context.may_acknowledge:
                context.acknowledge_append(sender, append)
        elif signature := context.sign_rejoin(current_nonce):
            request = RejoinRequest(context.nonce, current_nonce, signature)
            context.runtime.send(context.term_owner, request)
