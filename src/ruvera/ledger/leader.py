"""The leader of one term: batches entries into rounds and assembles checkpoints.

The leader keeps no log position for any follower. It broadcasts each round once, without waiting
for earlier rounds, and a follower that misses one fetches it from a peer.
"""

import logging
from collections import deque
from dataclasses import dataclass, field
from math import inf

from ruvera.election.checkpoint import (
    Checkpoint,
    ServerSignature,
    compute_checkpoint_digest,
    pack_signatures,
    verify_server_signature,
)
from ruvera.election.entries import Rejoined, TermStarted, encode_entry
from ruvera.errors import VerificationError
from ruvera.ledger.context import ReplicaContext
from ruvera.ledger.liveness import FailureDetector
from ruvera.ledger.log import NO_VERDICT
from ruvera.ledger.messages import (
    Acknowledgement,
    Append,
    Commit,
    LogRecord,
    RejoinRequest,
    VoterStatus,
)
from ruvera.ledger.relay import FanOut

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.15
PROBE_INTERVAL_S = 0.25
# A round costs every server an fsync, and the leader a majority of signature checks. An entry
# that finds the leader idle is sent at once. See journal/ledger-fan-out.md.
ROUND_INTERVAL_S = 0.05
# Under heavy load the entries themselves need the leader's CPU, so rounds become less frequent.
ROUND_INTERVAL_PER_ENTRY_S = 0.0013
MAX_ROUND_INTERVAL_S = 0.18
MAX_BATCH_BYTES = 256 * 1024
MAX_UNCOMMITTED_ENTRIES = 8192
MAX_UNCOMMITTED_BYTES = 32 * 1024 * 1024


@dataclass(slots=True)
class _Round:
    """A batch that has no checkpoint yet."""

    payloads: tuple[bytes, ...]
    root: bytes
    digest: bytes
    signatures: dict[int, bytes] = field(default_factory=dict)


class Leader:
    """Exists from the election of this server until `stop`."""

    def __init__(
        self,
        context: ReplicaContext,
        voters: dict[int, VoterStatus],
        is_cold_start: bool,
        relay_group_size: int,
    ) -> None:
        self._context = context
        self._detector = FailureDetector(context, voters)
        self._fan_out = FanOut(context, relay_group_size)
        # The voters of a cold start count toward checkpoints before they are members.
        self._cold_start_nonces = (
            {server: status.nonce for server, status in voters.items()} if is_cold_start else {}
        )
        self._invalid_signer_nonces: dict[int, bytes] = {}
        self._silent_servers: frozenset[int] = frozenset()
        self._queue: deque[bytes] = deque()
        self._rejoin_queue: dict[int, bytes] = {}
        self._uncommitted_payloads: set[bytes] = set()
        self._uncommitted_bytes = 0
        self._rounds: dict[int, _Round] = {}
        self._next_batch_s = self._last_probe_s = -inf
        self._is_batch_scheduled = False
        self._is_stopped = False

    def start(self) -> None:
        """Append the term's first entries and send them directly, since no relay is proven yet."""
        context = self._context
        payloads = [encode_entry(TermStarted(context.term, context.server_index))]
        payloads += [
            encode_entry(Rejoined(server, nonce))
            for server, nonce in sorted(self._cold_start_nonces.items())
            if not context.log.incarnations.is_current(server, nonce)
        ]
        append = self._build_append(tuple(payloads))
        context.runtime.broadcast(context.peers, append)
        self._append_locally(append)

    def stop(self) -> None:
        """Send no further round."""
        self._is_stopped = True
        self._context.has_leader = False

    def has_quorum(self) -> bool:
        """Return whether a majority still acknowledges this leader."""
        return self._detector.has_quorum(self._context.clock.get_time_s())

    def handle_tick(self) -> None:
        """Update the live servers, and send the heartbeats that are due."""
        context = self._context
        now_s = context.clock.get_time_s()
        previous_live_servers = context.live_servers
        context.live_servers = self._detector.list_live_servers(now_s)
        context.lagging_servers = self._detector.list_lagging_servers(context.live_servers)
        self._silent_servers = frozenset(self._detector.list_silent_servers(now_s))
        is_idle = not self._is_batch_scheduled
        is_due = is_idle and now_s - context.last_append_s >= HEARTBEAT_INTERVAL_S
        if is_due or context.live_servers != previous_live_servers:
            self._send_round(())
        if self._silent_servers and now_s - self._last_probe_s >= PROBE_INTERVAL_S:
            self._last_probe_s = now_s
            self._fan_out.send_probe(self._build_append(()), self._silent_servers)

    def enqueue_payload(self, payload: bytes) -> None:
        """Queue `payload`, unless it is a retry of an uncommitted one or the queue is full."""
        if (
            payload in self._uncommitted_payloads
            or len(self._uncommitted_payloads) >= MAX_UNCOMMITTED_ENTRIES
            or self._uncommitted_bytes >= MAX_UNCOMMITTED_BYTES
        ):
            return
        self._uncommitted_payloads.add(payload)
        self._uncommitted_bytes += len(payload)
        self._queue.append(payload)
        self._schedule_batch()

    def handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        """Queue a Rejoined entry for `sender`."""
        incarnations = self._context.log.incarnations
        # A delayed request of an earlier incarnation has not seen its successor's entry, and
        # must not supersede it.
        is_outdated = request.size <= incarnations.get_rejoin_index(sender)
        if not is_outdated and not incarnations.is_current(sender, request.nonce):
            self._rejoin_queue[sender] = encode_entry(Rejoined(sender, request.nonce))
            self._schedule_batch()

    def handle_acknowledgements(self, items: tuple[Acknowledgement, ...]) -> None:
        """Count `items` of this term, and commit each round that gets a majority."""
        now_s = self._context.clock.get_time_s()
        for item in items:
            if self._is_eligible(item):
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

    def _add_signature(self, pending: _Round, item: Acknowledgement) -> None:
        manifest = self._context.manifest
        try:
            verify_server_signature(manifest, item.server, pending.digest, item.signature)
        except VerificationError:
            logger.warning(
                "server %d sent an invalid signature for size %d and is ignored until it restarts",
                item.server,
                item.size,
            )
            self._invalid_signer_nonces[item.server] = item.nonce
            self._detector.evict_server(item.server)
            return
        pending.signatures[item.server] = item.signature
        if len(pending.signatures) >= manifest.majority:
            self._commit_round(item.size, pending)

    def _commit_round(self, size: int, pending: _Round) -> None:
        signatures = pack_signatures(ServerSignature(*pair) for pair in pending.signatures.items())
        checkpoint = Checkpoint(self._context.term, size, pending.root, signatures)
        for round_size in [round_size for round_size in self._rounds if round_size <= size]:
            for payload in self._rounds.pop(round_size).payloads:
                if payload in self._uncommitted_payloads:
                    self._uncommitted_payloads.remove(payload)
                    self._uncommitted_bytes -= len(payload)
        self._send_to_followers(Commit(checkpoint))
        self._context.commit(checkpoint)

    def _schedule_batch(self) -> None:
        if not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            delay_s = max(self._next_batch_s - self._context.clock.get_time_s(), 0.0)
            self._context.runtime.call_later(delay_s, self._send_batch)

    def _send_batch(self) -> None:
        self._is_batch_scheduled = False
        if self._is_stopped:
            return
        payloads = list(self._rejoin_queue.values())
        self._rejoin_queue.clear()
        byte_count = 0
        while self._queue and byte_count < MAX_BATCH_BYTES:
            payloads.append(self._queue.popleft())
            byte_count += len(payloads[-1])
        interval_s = ROUND_INTERVAL_S + ROUND_INTERVAL_PER_ENTRY_S * len(payloads)
        now_s = self._context.clock.get_time_s()
        self._next_batch_s = now_s + min(interval_s, MAX_ROUND_INTERVAL_S)
        self._send_round(tuple(payloads))
        if self._queue:
            self._schedule_batch()

    def _send_round(self, payloads: tuple[bytes, ...]) -> None:
        # Sent first, so that the followers judge and fsync in parallel with the leader.
        append = self._build_append(payloads)
        self._send_to_followers(append)
        self._append_locally(append)

    def _send_to_followers(self, message: Append | Commit) -> None:
        self._fan_out.send_message(message, self._detector.last_round_s, self._silent_servers)

    def _build_append(self, payloads: tuple[bytes, ...]) -> Append:
        context, log = self._context, self._context.log
        return Append(
            term=context.term,
            sent_at_s=context.clock.get_time_s(),
            previous_size=log.size,
            previous_term=log.get_last_term(log.size),
            payloads=payloads,
            committed_size=log.committed_size,
            live_servers=context.live_servers,
            lagging_servers=context.lagging_servers,
        )

    def _append_locally(self, append: Append) -> None:
        context, log = self._context, self._context.log
        context.record_leader_contact()
        if append.payloads:
            log.append_records([LogRecord(append.term, p, NO_VERDICT) for p in append.payloads])
            context.matched_size = log.size
            root = log.get_root(log.size)
            digest = compute_checkpoint_digest(context.manifest.digest, append.term, log.size, root)
            self._rounds[log.size] = _Round(append.payloads, root, digest)
        context.acknowledge_append(context.server_index, append)
