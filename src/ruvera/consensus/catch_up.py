"""Fetches missed entries and checkpoints from a peer, and serves such requests.

One request is outstanding at a time, so the receiver sets the rate. The peer is not trusted: it
proves each slice under a root that the leader signed.
"""

from collections import deque

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.follower import Follower
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import (
    MAX_FETCH_BYTES,
    FetchReply,
    FetchRequest,
    LogRecord,
    VerdictProof,
)
from ruvera.consensus.payloads import verify_payload_sizes
from ruvera.consensus.tree import LogTree
from ruvera.election.checkpoint import Checkpoint, hash_ledger_leaf, verify_checkpoint
from ruvera.errors import VerificationError

MAX_FETCH_ENTRIES = 1024
MIN_FETCH_BYTES = 2 * 1024
INITIAL_FETCH_BYTES = 16 * 1024
# Other messages wait behind a slice, and a broken connection loses all of it.
TARGET_SLICE_DURATION_S = 1.0
FETCH_TIMEOUT_S = 0.4
# The reply to a request that has timed out is still used, unless this many others followed it.
MAX_RECENT_REQUESTS = 8
# Most gaps are rounds that were only reordered, and close within this time.
REORDER_DELAY_S = 0.02
# With many entries in flight, relays are slower. Fetching meanwhile would add to the load.
REORDER_DELAY_PER_ENTRY_S = 0.005
MAX_REORDER_DELAY_S = 0.4
# From this size on, the next slice is requested while the current one is merged.
LARGE_GAP_ENTRIES = 512
# If relays failed, only the leader has a round. For a larger gap it is the last resort.
SMALL_GAP_ENTRIES = 64
# Judging fewer entries costs less than verifying a checkpoint of 200 servers.
MIN_PROVED_VERDICTS = 32


class SliceSize:
    """The number of bytes to request, adapted to what the link delivers."""

    def __init__(self, byte_count: int = INITIAL_FETCH_BYTES) -> None:
        self.byte_count = byte_count

    def record_reply(self, duration_s: float) -> None:
        """Record that a slice arrived `duration_s` after its request."""
        if duration_s < TARGET_SLICE_DURATION_S:
            self.byte_count = min(2 * self.byte_count, MAX_FETCH_BYTES)
        elif duration_s > 2 * TARGET_SLICE_DURATION_S and self.byte_count > INITIAL_FETCH_BYTES:
            self.byte_count //= 2  # Smaller slices would mostly carry certificates.

    def record_failure(self) -> None:
        """Record that a slice did not arrive."""
        self.byte_count = max(self.byte_count // 2, MIN_FETCH_BYTES)


class CatchUp:
    """Both sides of the transfer of a log slice."""

    def __init__(self, context: ReplicaContext, follower: Follower) -> None:
        self._context = context
        self._follower = follower
        self._is_check_scheduled = False
        self._source = context.server_index
        self._slice_size = SliceSize(MAX_FETCH_BYTES)
        self._verified_checkpoint: Checkpoint | None = None
        self.reset_term_state()

    def reset_term_state(self) -> None:
        """Drop the previous term's request."""
        self._request: FetchRequest | None = None
        self._recent_requests: deque[FetchRequest] = deque(maxlen=MAX_RECENT_REQUESTS)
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
        """Reply with the requested entries if this log has the requested root."""
        context, log, first_index = self._context, self._context.log, request.first_index
        if first_index > request.end_index or not log.is_stored(
            request.end_index, request.end_root
        ):
            context.runtime.send(sender, FetchReply(request))
            return
        max_end_index = min(request.end_index, first_index + MAX_FETCH_ENTRIES)
        if log.has_prefix(request.end_index, request.end_root):
            all_records, tree = log.read_records(first_index, max_end_index), log.tree
        else:  # A malicious leader could otherwise hide a lock from a recovery.
            all_records, tree = log.read_locked_slice(first_index, max_end_index)
        records = tuple(limit_record_bytes(all_records, request.max_bytes))
        end_index = first_index + len(records)
        proof = tree.prove_slice(first_index, end_index, request.end_index)
        verdict_proof, verified = None, log.checkpoint
        if len(records) >= MIN_PROVED_VERDICTS and verified and verified.size >= end_index:
            verdict_proof = VerdictProof(
                verified, log.tree.prove_slice(first_index, end_index, verified.size)
            )
        checkpoint = log.find_checkpoint(request.committed_size + 1, end_index)
        context.runtime.send(sender, FetchReply(request, records, proof, verdict_proof, checkpoint))

    def handle_fetch_reply(self, sender: int, reply: FetchReply) -> None:
        """Merge a slice, even a late one, and request the next. An invalid one times out."""
        log, first_index = self._context.log, reply.request.first_index
        if reply.request not in self._recent_requests:
            return
        is_connected = bool(reply.records) and verify_slice(log.tree, reply)
        if reply.verdict_proof is not None:
            self._verify_checkpoint(reply.verdict_proof.checkpoint)
        if (checkpoint := reply.checkpoint) is not None:
            self._verify_checkpoint(checkpoint)
        is_usable = self._is_complete(reply) and not log.is_backlogged
        if reply.request == self._request and sender == self._source:
            self._request = None
            self._failure_count = 0 if is_usable else self._failure_count + 1
            if is_usable and is_connected and self._should_continue(reply):
                # Requested before the merge, so that the transfer overlaps with it.
                self._send_request(first_index + len(reply.records))
        if reply.records:
            self._slice_size.record_reply(
                0.0
            )  # Also a late one, so that only losses shrink slices.
            self._follower.merge_records(first_index, is_connected, list_trusted_records(reply))
        if checkpoint is not None:
            self._context.adopt_certificate(checkpoint)
            self._context.apply_commits()
        self._follower.apply_buffered_rounds()
        self.schedule_gap_check()

    def _verify_checkpoint(self, checkpoint: Checkpoint) -> None:
        if checkpoint != self._verified_checkpoint:
            verify_checkpoint(self._context.manifest, checkpoint)
            self._verified_checkpoint = checkpoint

    def _is_complete(self, reply: FetchReply) -> bool:
        """Return whether the verified `reply` has all that a source that is caught up would send.

        Any less counts as a failure, so that no source can remain selected without progress.
        """
        request, checkpoint = reply.request, reply.checkpoint
        if request.first_index < request.end_index:
            end_index = request.first_index + len(reply.records)
            return end_index == request.end_index or is_full_slice(reply)
        return (
            checkpoint is not None
            and checkpoint.size > request.committed_size
            and self._context.log.has_prefix(checkpoint.size, checkpoint.root)
        )

    def _should_continue(self, reply: FetchReply) -> bool:
        """Return whether a large gap remains after a full slice."""
        gap_size = self._follower.leader_size - reply.request.first_index - len(reply.records)
        return is_full_slice(reply) and gap_size >= LARGE_GAP_ENTRIES

    def _start_transfer(self) -> None:
        first_index, log_size = self._context.matched_size, self._context.log.size
        gap_end = self._follower.find_gap_end(first_index)
        if not self._has_tried_log_end and gap_end is not None and gap_end[0] > log_size:
            # The uncommitted suffix can be long after a restart, and rarely conflicts.
            self._has_tried_log_end = True
            first_index = log_size
        self._source = self._choose_source()
        self._send_request(first_index)

    def _should_fetch(self, size: int, committed_size: int) -> bool:
        context = self._context
        if context.log.is_backlogged or not context.has_leader:
            return False  # A later Append resumes the transfer.
        return context.matched_size < size or context.log.committed_size < committed_size

    def _is_far_behind(self) -> bool:
        """Return whether this log lacks many committed entries, which any live peer has."""
        gap_size = self._follower.leader_committed_size - self._context.matched_size
        return gap_size >= LARGE_GAP_ENTRIES

    def _choose_source(self) -> int:
        """Return a live peer of this region; after failures, another one or the leader."""
        context = self._context
        leader, region = context.term_owner, context.get_region(context.server_index)
        peers = [i for i in context.live_servers if i not in (leader, context.server_index)]
        nearby_peers = [peer for peer in peers if context.get_region(peer) == region]
        if self._follower.leader_size - context.matched_size <= SMALL_GAP_ENTRIES:
            tiers = [nearby_peers, [leader], peers]
        elif self._is_far_behind():
            # A whole region may have restarted, and would saturate the leader.
            tiers = [nearby_peers or peers, nearby_peers or peers, peers, [leader]]
        else:
            tiers = [nearby_peers, nearby_peers, peers, [leader]]
        tiers = [tier for tier in tiers if tier]
        return context.runtime.rng.choice(tiers[self._failure_count % len(tiers)])

    def _send_request(self, first_index: int) -> None:
        log = self._context.log
        gap_end = self._follower.find_gap_end(first_index)
        if gap_end is None:  # The request is only for a checkpoint.
            first_index = min(first_index, log.size)
            gap_end = first_index, log.get_root(first_index)
        request = FetchRequest(
            first_index, *gap_end, log.committed_size, self._slice_size.byte_count
        )
        self._request = request
        self._recent_requests.append(request)
        self._context.runtime.send(self._source, request)
        # The timeout grows with each failure, so that a slow link is not sent duplicates forever.
        timeout_s = FETCH_TIMEOUT_S * min(1 + self._failure_count, 8)
        if self._is_far_behind():  # TCP's slow start needs about seven round trips for a slice.
            timeout_s = max(timeout_s, TARGET_SLICE_DURATION_S)
        self._context.runtime.call_later(timeout_s, lambda: self._expire_request(request))

    def _expire_request(self, request: FetchRequest) -> None:
        if request is self._request:
            self._request = None
            self._failure_count += 1
            self._slice_size.record_failure()
            self.schedule_gap_check()


def verify_slice(tree: LogTree, reply: FetchReply) -> bool:
    """Verify both Merkle proofs of `reply`, and return whether its records connect to `tree`.

    The caller verifies the signatures of the checkpoint in `verdict_proof`.
    """
    request, first_index = reply.request, reply.request.first_index
    verify_payload_sizes(record.payload for record in reply.records)
    leaves = [hash_ledger_leaf(record.payload, record.verdict) for record in reply.records]
    shared_size = tree.verify_slice(
        first_index, leaves, request.end_index, reply.proof, request.end_root
    )
    if reply.verdict_proof is not None:
        checkpoint, proof = reply.verdict_proof.checkpoint, reply.verdict_proof.proof
        size = tree.verify_slice(first_index, leaves, checkpoint.size, proof, checkpoint.root)
        # A verdict depends on every earlier entry.
        if shared_size == first_index and size != first_index:
            raise VerificationError(f"verdict_proof has another prefix before {first_index}")
    return shared_size == first_index


def list_trusted_records(reply: FetchReply) -> list[LogRecord]:
    """Return the records of a verified `reply`, with verdicts only if they are committed."""
    if reply.verdict_proof is not None:
        return list(reply.records)
    return [LogRecord(record.term, record.payload, NO_VERDICT) for record in reply.records]


def is_full_slice(reply: FetchReply) -> bool:
    """Return whether the records of `reply` reach the limit of its request."""
    records = reply.records
    byte_count = sum(len(record.payload) + len(record.verdict) for record in records)
    return len(records) >= MAX_FETCH_ENTRIES or byte_count >= reply.request.max_bytes


def limit_record_bytes(records: list[LogRecord], max_bytes: int) -> list[LogRecord]:
    """Return the leading `records`, up to the one that reaches `max_bytes`."""
    byte_count = 0
    for record_count, record in enumerate(records, 1):
        byte_count += len(record.payload) + len(record.verdict)
        if byte_count >= max_bytes:
            return records[:record_count]
    return records
