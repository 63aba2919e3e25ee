"""The leader of one term: batches entries into rounds and assembles checkpoints.

The leader keeps no log position for any follower. It broadcasts each round once, and a follower
that misses one fetches it from a peer.
"""

import logging
from collections import Counter, deque
from dataclasses import dataclass, field
from hmac import compare_digest
from math import inf, nextafter

from ruvera.consensus.authentication import sign_leader_message
from ruvera.consensus.campaign import Mandate
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.liveness import QUORUM_TIMEOUT_S, FailureDetector
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import (
    Acknowledgement,
    Append,
    Authority,
    Commit,
    ElectionKind,
    LogRecord,
    RejoinRequest,
)
from ruvera.consensus.payloads import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES
from ruvera.consensus.relay import FanOut
from ruvera.election.checkpoint import (
    Checkpoint,
    ServerSignature,
    compute_checkpoint_digest,
    pack_signatures,
    verify_server_signature,
)
from ruvera.election.entries import Rejoined, encode_entry
from ruvera.errors import VerificationError

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.15
PROBE_INTERVAL_S = 0.25
# A round costs every server an fsync, and the leader a majority of signature checks. An entry
# that finds the leader idle is sent at once. See journal/ledger-fan-out.md.
ROUND_INTERVAL_S = 0.05
# Under heavy load the entries themselves need the leader's CPU, so rounds become less frequent.
ROUND_INTERVAL_PER_ENTRY_S = 0.0013
MAX_ROUND_INTERVAL_S = 0.18
# A round waits this long after the previous one for its checkpoint, and then announces it. That
# saves every server a message. See journal/ledger-rounds.md.
CHECKPOINT_WAIT_S = 0.13
# All servers acknowledge a round at this interval. Only the fastest acknowledge those in between.
FULL_ROUND_INTERVAL_S = 0.25
# Followers may acknowledge heartbeats and yet withhold their signatures.
COMMIT_TIMEOUT_S = 2 * QUORUM_TIMEOUT_S
MAX_UNCOMMITTED_ENTRIES = MAX_BATCH_ENTRIES
MAX_UNCOMMITTED_BYTES = 32 * 1024 * 1024


@dataclass(slots=True)
class _Round:
    """A batch that has no checkpoint yet."""

    payloads: tuple[bytes, ...]
    root: bytes
    digest: bytes
    signatures: dict[int, bytes] = field(default_factory=dict)


class _UncommittedPayloads:
    """Admits payloads within the limits, of which f senders together cannot use all."""

    def __init__(self, fault_limit: int) -> None:
        self._share_count = fault_limit + 1
        self._senders: dict[bytes, int] = {}
        self._total_bytes = 0
        self._entry_counts: Counter[int] = Counter()
        self._byte_counts: Counter[int] = Counter()

    def admit_payload(self, sender: int, payload: bytes) -> bool:
        entry_count = max(len(self._senders), self._share_count * self._entry_counts[sender])
        byte_count = max(self._total_bytes, self._share_count * self._byte_counts[sender])
        if (
            payload in self._senders
            or entry_count >= MAX_UNCOMMITTED_ENTRIES
            or byte_count >= MAX_UNCOMMITTED_BYTES
        ):
            return False
        self._senders[payload] = sender
        self._update_counts(sender, 1, len(payload))
        return True

    def remove_payload(self, payload: bytes) -> None:
        if payload in self._senders:
            self._update_counts(self._senders.pop(payload), -1, -len(payload))

    def _update_counts(self, sender: int, entry_count: int, byte_count: int) -> None:
        self._entry_counts[sender] += entry_count
        self._byte_counts[sender] += byte_count
        self._total_bytes += byte_count


class Leader:
    """Exists from the election of this server until `stop`."""

    def __init__(self, context: ReplicaContext, mandate: Mandate, relay_group_size: int) -> None:
        self._context = context
        self._mandate = mandate
        self._detector = FailureDetector(context, mandate.voter_nonces)
        self._fan_out = FanOut(context, relay_group_size)
        # The voters of a cold start or recovery count toward checkpoints before they are members.
        is_by_members = mandate.authority.kind is ElectionKind.MEMBERS
        self._cold_start_nonces = {} if is_by_members else mandate.voter_nonces
        self._invalid_signer_nonces: dict[int, bytes] = {}
        self._silent_servers: frozenset[int] = frozenset()
        self._queue: deque[bytes] = deque()
        self._rejoin_queue: dict[int, bytes] = {}
        self._uncommitted = _UncommittedPayloads(context.manifest.fault_limit)
        self._rounds: dict[int, _Round] = {}
        self._last_batch_s = self._next_batch_s = self._last_probe_s = self._last_sent_s = -inf
        self._next_full_round_s = -inf
        self._commit_deadline_s = self._batch_timer_s = inf
        # Whether a round has been sent that this server's own log does not hold yet.
        self._is_appending = False
        self._is_stopped = False

    def start(self) -> None:
        """Append the term's first entries and send them directly, since no relay is proven yet."""
        context = self._context
        append = self._build_append(self._mandate.first_payloads, self._mandate.authority)
        context.runtime.broadcast(context.peers, append)
        self._append_locally(append)

    def stop(self) -> None:
        """Send no further round."""
        self._is_stopped = True
        self._context.has_leader = False

    def has_quorum(self) -> bool:
        """Return whether a majority still acknowledges this leader and signs its rounds."""
        now_s = self._context.clock.get_time_s()
        return self._detector.has_quorum(now_s) and now_s < self._commit_deadline_s

    def send_authority(self, receiver: int) -> None:
        """Send `receiver` a heartbeat with the votes that elected this leader."""
        self._context.runtime.send(receiver, self._build_append((), self._mandate.authority))

    def handle_tick(self) -> None:
        """Update the live servers, and send the heartbeats that are due."""
        context = self._context
        now_s = context.clock.get_time_s()
        previous_live_servers = context.live_servers
        context.live_servers = self._detector.list_live_servers(now_s)
        context.lagging_servers = self._detector.list_lagging_servers(context.live_servers, now_s)
        self._silent_servers = frozenset(self._detector.list_silent_servers(now_s))
        is_idle = self._batch_timer_s == inf and not self._is_appending
        is_due = is_idle and now_s - context.last_append_s >= HEARTBEAT_INTERVAL_S
        if is_due or context.live_servers != previous_live_servers:
            self._send_round(())
        if self._silent_servers and now_s - self._last_probe_s >= PROBE_INTERVAL_S:
            self._last_probe_s = now_s
            self._fan_out.send_probe(self._build_append(()), self._silent_servers)

    def enqueue_payload(self, sender: int, payload: bytes) -> None:
        """Queue `payload`, unless it is a retry of an uncommitted one or the queue is full."""
        if self._uncommitted.admit_payload(sender, payload):
            self._queue.append(payload)
            self._schedule_batch()

    def handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        """Queue a Rejoined entry for `sender`."""
        incarnations = self._context.log.incarnations
        # A retry, or a delayed request of an earlier incarnation, names an outdated nonce.
        if request.previous_nonce == incarnations.get_nonce(sender):
            entry = Rejoined(sender, request.nonce, request.previous_nonce, request.signature)
            incarnations.verify_entry(entry)
            self._rejoin_queue[sender] = encode_entry(entry)
            self._schedule_batch()

    def handle_acknowledgements(self, items: tuple[Acknowledgement, ...]) -> None:
        """Count `items` of this term, and commit each round that gets a majority."""
        now_s = self._context.clock.get_time_s()
        for item in items:
            if self._is_eligible(item) and self._is_authentic(item):
                self._detector.record_acknowledgement(item, now_s)
                pending = self._rounds.get(item.size)
                if pending is not None and item.server not in pending.signatures:
                    self._add_signature(pending, item)

    def _is_eligible(self, item: Acknowledgement) -> bool:
        return (
            self._context.log.incarnations.is_current(item.server, item.nonce)
            and (item.is_member or self._cold_start_nonces.get(item.server) == item.nonce)
            and self._invalid_signer_nonces.get(item.server) != item.nonce
        )

    def _is_authentic(self, item: Acknowledgement) -> bool:
        mac = self._context.peer_keys.compute_mac(item.server, self._context.term, item)
        # A send time in the future would make its server the relay of every round.
        return compare_digest(mac, item.mac) and item.sent_at_s <= self._last_sent_s

    def _add_signature(self, pending: _Round, item: Acknowledgement) -> None:
        manifest, signature = self._context.manifest, item.signature or b""
        try:
            verify_server_signature(manifest, item.server, pending.digest, signature)
        except VerificationError:
            logger.warning(
                "server %d sent an invalid signature for size %d and is ignored until it restarts",
                item.server,
                item.size,
            )
            self._invalid_signer_nonces[item.server] = item.nonce
            self._detector.evict_server(item.server)
            return
        pending.signatures[item.server] = signature
        if len(pending.signatures) >= manifest.majority:
            self._commit_round(item.size, pending)

    def _commit_round(self, size: int, pending: _Round) -> None:
        signatures = pack_signatures(ServerSignature(*pair) for pair in pending.signatures.items())
        checkpoint = Checkpoint(self._context.term, size, pending.root, signatures)
        for round_size in [round_size for round_size in self._rounds if round_size <= size]:
            for payload in self._rounds.pop(round_size).payloads:
                self._uncommitted.remove_payload(payload)
        context = self._context
        deadline_s = context.clock.get_time_s() + COMMIT_TIMEOUT_S
        self._commit_deadline_s = deadline_s if self._rounds else inf
        if self._has_batch() and context.clock.get_time_s() >= self._next_batch_s:
            self._send_batch(checkpoint)
        else:
            commit = sign_leader_message(context.manifest, context.signing_key, Commit(checkpoint))
            self._send_to_followers(commit)
            self._schedule_batch()
        context.commit(checkpoint, is_verified=True)

    def _has_batch(self) -> bool:
        return bool(self._queue or self._rejoin_queue) and not self._is_appending

    def _schedule_batch(self) -> None:
        wait_s = CHECKPOINT_WAIT_S if self._rounds else 0.0
        now_s = self._context.clock.get_time_s()
        due_s = max(now_s, self._next_batch_s, self._last_batch_s + wait_s)
        if self._has_batch() and due_s < self._batch_timer_s:
            self._batch_timer_s = due_s
            self._context.runtime.call_later(due_s - now_s, lambda: self._handle_batch_timer(due_s))

    def _handle_batch_timer(self, due_s: float) -> None:
        if due_s == self._batch_timer_s and not self._is_stopped:
            self._send_batch(None)

    def _send_batch(self, checkpoint: Checkpoint | None) -> None:
        payloads = list(self._rejoin_queue.values())
        self._rejoin_queue.clear()
        byte_count = 0
        while self._queue and byte_count < MAX_BATCH_BYTES:
            payloads.append(self._queue.popleft())
            byte_count += len(payloads[-1])
        interval_s = ROUND_INTERVAL_S + ROUND_INTERVAL_PER_ENTRY_S * len(payloads)
        self._last_batch_s = self._context.clock.get_time_s()
        self._next_batch_s = self._last_batch_s + min(interval_s, MAX_ROUND_INTERVAL_S)
        self._batch_timer_s, self._is_appending = inf, True
        # If a checkpoint is overdue, the fastest servers may have failed.
        is_steady = checkpoint is not None and not self._rounds
        if is_steady and self._last_batch_s < self._next_full_round_s:
            passive_servers = self._detector.list_passive_servers(self._silent_servers)
        else:
            passive_servers = ()
            self._next_full_round_s = self._last_batch_s + FULL_ROUND_INTERVAL_S
        append = self._build_append(tuple(payloads), None, checkpoint, passive_servers)
        self._send_to_followers(append)
        # Messages leave only when this callback returns. Deferring the local append lets the
        # followers judge and fsync in parallel with the leader.
        self._context.runtime.call_later(0.0, lambda: self._finish_batch(append))

    def _finish_batch(self, append: Append) -> None:
        if not self._is_stopped:
            self._is_appending = False
            self._append_locally(append)
            self._schedule_batch()

    def _send_round(self, payloads: tuple[bytes, ...]) -> None:
        append = self._build_append(payloads)
        self._send_to_followers(append)
        self._append_locally(append)

    def _send_to_followers(self, message: Append | Commit) -> None:
        self._fan_out.send_message(message, self._detector.relay_ranks_s, self._silent_servers)

    def _build_append(
        self,
        payloads: tuple[bytes, ...],
        authority: Authority | None = None,
        checkpoint: Checkpoint | None = None,
        passive_servers: tuple[int, ...] = (),
    ) -> Append:
        context, log = self._context, self._context.log
        # Followers recognize a replay by its send time, so no two rounds may share one.
        self._last_sent_s = max(context.clock.get_time_s(), nextafter(self._last_sent_s, inf))
        append = Append(
            term=context.term,
            sent_at_s=self._last_sent_s,
            previous_size=log.size,
            previous_root=log.get_root(log.size),
            payloads=payloads,
            committed_size=log.committed_size,
            live_servers=context.live_servers,
            lagging_servers=context.lagging_servers,
            authority=authority,
            checkpoint=checkpoint,
            passive_servers=passive_servers,
        )
        return sign_leader_message(context.manifest, context.signing_key, append)

    def _append_locally(self, append: Append) -> None:
        context, log = self._context, self._context.log
        context.record_leader_contact()
        if append.payloads:
            log.append_records([LogRecord(append.term, p, NO_VERDICT) for p in append.payloads])
            context.matched_size = log.size
            root = log.get_root(log.size)
            digest = compute_checkpoint_digest(context.manifest.digest, append.term, log.size, root)
            self._rounds[log.size] = _Round(append.payloads, root, digest)
            deadline_s = append.sent_at_s + COMMIT_TIMEOUT_S
            self._commit_deadline_s = min(self._commit_deadline_s, deadline_s)
        context.acknowledge_append(context.server_index, append)
