"""The leader of one term: batches entries into rounds and assembles their certificates.

Each round carries the latest certificate, so its own certificate prepares its entries and commits
the earlier ones. The leader keeps no log position for any follower. It broadcasts each round once,
and a follower that misses one fetches it from a peer.
"""

import logging
from collections.abc import Iterable
from dataclasses import dataclass, field
from hmac import compare_digest
from math import inf, nextafter

from msgspec.structs import replace

from ruvera.consensus.authentication import sign_append
from ruvera.consensus.campaign import FirstRound
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.endorsement import uses_endorsers
from ruvera.consensus.endorsement_collector import PREVIEW_SHARE, Batch, EndorsementCollector
from ruvera.consensus.links import LinkMonitor
from ruvera.consensus.liveness import MAX_WRITE_WAIT_S, QUORUM_TIMEOUT_S, FailureDetector
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import (
    Acknowledgement,
    Append,
    LogRecord,
    RejoinRequest,
    View,
    WritePending,
)
from ruvera.consensus.pacing import RoundPacer
from ruvera.consensus.payloads import is_submittable
from ruvera.consensus.relay import FanOut
from ruvera.consensus.safety import Prefix, build_statement
from ruvera.consensus.submission_queue import SubmissionQueue
from ruvera.election.checkpoint import (
    Checkpoint,
    ServerSignature,
    compute_checkpoint_digest,
    count_required_signers,
    pack_signatures,
    verify_server_signature,
)
from ruvera.election.entries import Rejoined, encode_entry
from ruvera.errors import VerificationError

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.15
PROBE_INTERVAL_S = 0.25
# A round costs every server an fsync, and the leader a quorum of signature checks. An entry that
# finds the leader idle is sent at once. See journal/decisions/ledger-fan-out.md.
BATCH_INTERVAL_S = 0.05
# A round waits this long after the previous one for that one's certificate.
CERTIFICATE_WAIT_S = 0.2
# A large round takes longer. If the next one leaves without its certificate, all later ones do too,
# and a commit takes twice as many. The followers' lease grows faster than this wait.
CERTIFICATE_WAIT_PER_ENTRY_S = 0.0025
MAX_CERTIFICATE_WAIT_S = 0.6
# All servers acknowledge a round at this interval. Only the fastest acknowledge those in between.
FULL_ROUND_INTERVAL_S = 0.25
# Followers may acknowledge heartbeats and yet withhold their signatures.
CERTIFICATE_TIMEOUT_S = 2 * QUORUM_TIMEOUT_S


@dataclass(slots=True)
class _PendingRound:
    """A round that has no certificate yet."""

    statement: Checkpoint
    digest: bytes
    sent_at_s: float
    has_entries: bool
    signatures: dict[int, bytes] = field(default_factory=dict)
    is_previewed: bool = False

    def build_certificate(self) -> Checkpoint:
        """Return the statement with the signatures so far."""
        items = (ServerSignature(*pair) for pair in self.signatures.items())
        return replace(self.statement, signatures=pack_signatures(items))


class Leader:
    """Exists from the election of this server until `stop`."""

    def __init__(
        self, context: ReplicaContext, first_round: FirstRound, relay_group_size: int
    ) -> None:
        self._context = context
        self._first_round = first_round
        self._voter_nonces = {vote.server: vote.nonce for vote in first_round.view.votes}
        self._fan_out = FanOut(context, relay_group_size)
        self.links = LinkMonitor(
            context.runtime, self._fan_out.list_relayed_servers(), context.clock.get_time_s()
        )
        self._detector = FailureDetector(context, self._voter_nonces, self.links)
        self._queue = SubmissionQueue(context.manifest.fault_limit)
        self.endorsements = EndorsementCollector(context, self._queue, self._list_endorsers)
        self._pacer = RoundPacer(context.manifest.server_count)
        self._invalid_signer_nonces: dict[int, bytes] = {}
        self._silent_servers: frozenset[int] = frozenset()
        self._rounds: dict[int, _PendingRound] = {}
        self._round_number = 0
        # The latest certificate of this term, and the latest that a round has carried.
        self._certificate: Checkpoint | None = None
        self._announced_certificate: Checkpoint | None = None
        self._last_round_s = self._next_batch_s = self._last_probe_s = self._last_sent_s = -inf
        self._next_full_round_s = -inf
        self._certificate_deadline_s = self._round_timer_s = inf
        self._round_duration_s = 0.0
        self._certificate_wait_s = CERTIFICATE_WAIT_S
        # From the start of a round until this server's own log holds it.
        self._is_round_starting = False
        self._is_stopped = False

    def start(self) -> None:
        """Append the term's first entries and send them, by default without the unproven relays."""
        context, log, view = self._context, self._context.log, self._first_round.view
        unprepared_records = log.read_records(view.base.size, log.size)
        log.truncate(view.base.size)
        self._round_number = 1
        silent_servers = set(context.peers).difference(self._voter_nonces)
        self.endorsements.resume_surge(self._detector.list_endorser_candidates(silent_servers))
        append = self._build_append(self._first_round.payloads, self._round_number, view=view)
        if context.is_ready or context.last_append_s == -inf:
            context.runtime.broadcast(context.peers, append)
        else:  # An earlier cold start failed, perhaps since this large round saturated an uplink.
            self._fan_out.send_message(append, self._detector.relay_ranks_s, silent_servers)
        self._last_round_s = append.sent_at_s
        self._append_locally(append)
        for record in unprepared_records:
            if is_submittable(record.payload):
                self.enqueue_payload(context.server_index, record.payload)

    def stop(self) -> None:
        """Send no further round."""
        self._is_stopped = True
        self._context.has_leader = False

    def has_quorum(self) -> bool:
        """Return whether a quorum still acknowledges this leader and signs its rounds."""
        now_s = self._context.clock.get_time_s()
        return self._detector.has_quorum(now_s) and (
            now_s < self._certificate_deadline_s or self._is_waiting_for_writes(now_s)
        )

    def _is_waiting_for_writes(self, now_s: float) -> bool:
        """Return whether an overdue round lacks only the signatures of servers in an fsync."""
        if now_s >= self._certificate_deadline_s - CERTIFICATE_TIMEOUT_S + MAX_WRITE_WAIT_S:
            return False
        writing_servers = self._detector.list_writing_servers(now_s)
        return any(
            len(writing_servers.union(pending.signatures))
            >= count_required_signers(self._context.manifest, pending.statement.kind)
            for pending in self._rounds.values()
        )

    def handle_write_pending(self, sender: int, message: WritePending) -> None:
        """Record that `sender` waits for its disk."""
        if (
            self._context.log.incarnations.is_current(sender, message.nonce)
            and self._invalid_signer_nonces.get(sender) != message.nonce
        ):
            now_s = self._context.clock.get_time_s()
            self._detector.record_pending_write(sender, message.is_ready, now_s)

    def send_view(self, receiver: int) -> None:
        """Send `receiver` a heartbeat with the votes that elected this leader."""
        self._context.runtime.send(receiver, self._build_heartbeat(self._first_round.view))

    def handle_tick(self) -> None:
        """Update the live servers, and send the heartbeats that are due."""
        context = self._context
        now_s = context.clock.get_time_s()
        self.links.send_probes(now_s)
        previous_live_servers = context.live_servers
        context.live_servers = self._detector.list_live_servers(now_s)
        context.lagging_servers = self._detector.list_lagging_servers(context.live_servers, now_s)
        context.is_quorum_stalled = self._detector.is_quorum_stalled(context.live_servers, now_s)
        silent_servers = self._detector.list_silent_servers(now_s, self._round_duration_s)
        self._silent_servers = frozenset(silent_servers)
        self.endorsements.update_surge(now_s)
        is_idle = self._round_timer_s == inf
        is_due = is_idle and now_s - context.last_append_s >= HEARTBEAT_INTERVAL_S
        if is_due or context.live_servers != previous_live_servers:
            heartbeat = self._build_heartbeat()
            self._send_to_followers(heartbeat)
            context.record_leader_contact()
            context.acknowledge_append(context.server_index, heartbeat)
        if self._silent_servers and now_s - self._last_probe_s >= PROBE_INTERVAL_S:
            self._last_probe_s = now_s
            failed_servers = self._fan_out.list_failed_servers(self._silent_servers)
            if failed_servers:
                # Without a certificate, which each of them would have to verify after a pause.
                self._fan_out.send_probe(self._build_append((), 0), failed_servers)
            if late_servers := self._silent_servers - failed_servers:
                self._fan_out.send_probe(self._build_heartbeat(), late_servers)

    def evict_servers(self, servers: Iterable[int]) -> None:
        """Remove `servers` from the live ones, and announce that at once."""
        for server in servers:
            self._detector.evict_server(server)
        self.handle_tick()

    def handle_disconnect(self, server: int) -> None:
        """Use `server` as no relay from now on. The next tick announces its eviction."""
        self._detector.record_disconnect(server, self._context.clock.get_time_s())
        self._silent_servers |= {server}

    def enqueue_payload(self, sender: int, payload: bytes) -> None:
        """Queue `payload`, unless it is a retry or inadmissible, or the queue is full."""
        if self._queue.has_capacity(sender, payload) and self.endorsements.admit_payload(payload):
            self._queue.add_payload(sender, payload)
            self._schedule_round()

    def handle_rejoin_request(self, sender: int, request: RejoinRequest) -> None:
        """Queue a Rejoined entry for `sender`."""
        entry = Rejoined(sender, request.nonce, request.previous_nonce, request.signature)
        # A retry, or a delayed request of an earlier process, names an outdated nonce.
        if self._context.log.incarnations.is_valid_entry(entry):
            self._queue.add_rejoin(sender, encode_entry(entry))
            self._schedule_round()

    def handle_acknowledgements(self, items: tuple[Acknowledgement, ...]) -> None:
        """Count `items` of this term, and certify each round that gets its quorum."""
        now_s = self._context.clock.get_time_s()
        for item in items:
            if self._is_eligible(item) and self._is_authentic(item):
                self._detector.record_acknowledgement(item, now_s)
                pending = self._rounds.get(item.round_number)
                if pending is not None and item.signature and item.server not in pending.signatures:
                    self._add_signature(pending, item, item.signature)
        if (pending := self._rounds.get(self._round_number)) and not pending.is_previewed:
            self._preview_signatures(pending)

    def _preview_signatures(self, pending: _PendingRound) -> None:
        manifest = self._context.manifest
        if uses_endorsers(manifest) and len(pending.signatures) >= PREVIEW_SHARE * manifest.quorum:
            pending.is_previewed = True
            self.endorsements.send_preview(pending.build_certificate())

    def _list_endorsers(self) -> list[int]:
        return self._detector.list_endorser_candidates(self._silent_servers)

    def _is_eligible(self, item: Acknowledgement) -> bool:
        log = self._context.log
        return (
            log.incarnations.is_current(item.server, item.nonce)
            and (item.is_ready or self._voter_nonces.get(item.server) == item.nonce)
            and self._invalid_signer_nonces.get(item.server) != item.nonce
        )

    def _is_authentic(self, item: Acknowledgement) -> bool:
        mac = self._context.peer_keys.compute_mac(item.server, self._context.term, item)
        # A send time in the future would make its server the relay of every round.
        return compare_digest(mac, item.mac) and item.sent_at_s <= self._last_sent_s

    def _add_signature(
        self, pending: _PendingRound, item: Acknowledgement, signature: bytes
    ) -> None:
        manifest = self._context.manifest
        try:
            verify_server_signature(manifest, item.server, pending.digest, signature)
        except VerificationError:
            logger.warning(
                "server %d sent an invalid signature for round %d and is ignored until it restarts",
                item.server,
                item.round_number,
            )
            self._invalid_signer_nonces[item.server] = item.nonce
            self._detector.evict_server(item.server)
            return
        pending.signatures[item.server] = signature
        if len(pending.signatures) >= count_required_signers(manifest, pending.statement.kind):
            self._certify_round(item.round_number, pending)

    def _certify_round(self, round_number: int, pending: _PendingRound) -> None:
        context, log = self._context, self._context.log
        self._certificate = certificate = pending.build_certificate()
        self._rounds = {key: item for key, item in self._rounds.items() if key > round_number}
        now_s = context.clock.get_time_s()
        self._round_duration_s = now_s - pending.sent_at_s
        if pending.has_entries:  # Another round may take no fsync.
            self._detector.record_certified_batch(self._round_duration_s)
        self._certificate_deadline_s = now_s + CERTIFICATE_TIMEOUT_S if self._rounds else inf
        first_index = max(log.committed_size, self._first_round.view.base.size)
        records = log.read_records(first_index, certificate.size)
        self._queue.release_payloads(record.payload for record in records)
        context.adopt_certificate(certificate)
        if self._compute_due_time_s() <= now_s:
            self._start_round(now_s)
        else:
            self._schedule_round()
        context.apply_commits()

    def _compute_due_time_s(self) -> float:
        """Return when the next round starts, which may be in the past or never."""
        has_new_certificate = self._certificate is not self._announced_certificate
        if self._is_round_starting or not (has_new_certificate or self._queue.has_batch):
            return inf
        due_s = self._last_round_s + self._certificate_wait_s if self._rounds else -inf
        due_s = max(due_s, self._pacer.next_round_s)
        # A certificate waits for the next batch only if its own round would delay that batch.
        batch_delay_s = self._next_batch_s - self._context.clock.get_time_s()
        if self._queue.has_batch and (
            not has_new_certificate or batch_delay_s < self._round_duration_s
        ):
            return max(due_s, self._next_batch_s)
        return due_s

    def _schedule_round(self) -> None:
        now_s = self._context.clock.get_time_s()
        due_s = max(now_s, self._compute_due_time_s())
        if due_s < self._round_timer_s:
            self._round_timer_s = due_s
            self._context.runtime.call_later(due_s - now_s, lambda: self._handle_round_timer(due_s))

    def _handle_round_timer(self, due_s: float) -> None:
        if due_s == self._round_timer_s and not self._is_stopped:
            self._start_round(max(due_s, self._context.clock.get_time_s()))

    def _start_round(self, now_s: float) -> None:
        payloads = self._queue.take_batch() if now_s >= self._next_batch_s else ()
        if payloads:
            self._next_batch_s = now_s + BATCH_INTERVAL_S
        wait_s = CERTIFICATE_WAIT_S + CERTIFICATE_WAIT_PER_ENTRY_S * len(payloads)
        self._certificate_wait_s = min(wait_s, MAX_CERTIFICATE_WAIT_S)
        self._pacer.record_round(now_s)
        self._last_round_s, self._round_timer_s, self._is_round_starting = now_s, inf, True
        self.endorsements.request_endorsements(self._certificate, payloads, self._send_round)

    def _send_round(self, batch: Batch) -> None:
        if self._is_stopped:
            return
        context, certificate, payloads = self._context, batch.certificate, batch.payloads
        now_s = context.clock.get_time_s()
        # If a certificate is overdue, the fastest servers may have failed.
        is_steady = certificate is not self._announced_certificate and not self._rounds
        if is_steady and now_s < self._next_full_round_s:
            passive_servers = self._detector.list_passive_servers(self._silent_servers)
        else:
            passive_servers = ()
            self._next_full_round_s = now_s + FULL_ROUND_INTERVAL_S
        self._announced_certificate = certificate
        needs_signatures = payloads or certificate is None or certificate.size < context.log.size
        self._round_number += 1
        append = self._build_append(
            payloads,
            self._round_number if needs_signatures else 0,
            certificate=certificate,
            endorsements=batch.endorsements,
            passive_servers=passive_servers,
        )
        self._send_to_followers(self.endorsements.attach_macs(append, batch))
        # Deferred, so that the rest of this callback sees the log as it was before this round.
        context.runtime.call_later(0.0, lambda: self._finish_round(append))

    def _finish_round(self, append: Append) -> None:
        if not self._is_stopped:
            self._is_round_starting = False
            self._append_locally(append)
            self._schedule_round()

    def _append_locally(self, append: Append) -> None:
        context, log = self._context, self._context.log
        context.record_leader_contact()
        records = [LogRecord(append.term, payload, NO_VERDICT) for payload in append.payloads]
        log.append_records(records, is_prevalidated=True)
        context.matched_size = log.size
        if append.round_number:
            prefix = Prefix(log.size, log.get_root(log.size))
            statement = build_statement(self._first_round.view, prefix, append.certificate, log)
            digest = compute_checkpoint_digest(context.manifest.digest, statement)
            self._rounds[append.round_number] = _PendingRound(
                statement, digest, append.sent_at_s, has_entries=bool(records)
            )
            deadline_s = append.sent_at_s + CERTIFICATE_TIMEOUT_S
            self._certificate_deadline_s = min(self._certificate_deadline_s, deadline_s)
        context.acknowledge_append(context.server_index, append)

    def _send_to_followers(self, append: Append) -> None:
        self._fan_out.send_message(append, self._detector.relay_ranks_s, self._silent_servers)

    def _build_heartbeat(self, view: View | None = None) -> Append:
        """Return an Append without entries, which repeats the request for missing signatures."""
        if self._round_number not in self._rounds:
            return self._build_append((), 0, view=view)
        certificate = self._announced_certificate
        return self._build_append((), self._round_number, view=view, certificate=certificate)

    def _build_append(
        self,
        payloads: tuple[bytes, ...],
        round_number: int,
        *,
        view: View | None = None,
        certificate: Checkpoint | None = None,
        endorsements: bytes | None = None,
        passive_servers: tuple[int, ...] = (),
    ) -> Append:
        context, log = self._context, self._context.log
        # Followers recognize a replay by its send time, so no two rounds may share one.
        self._last_sent_s = max(context.clock.get_time_s(), nextafter(self._last_sent_s, inf))
        announced = self._announced_certificate
        append = Append(
            term=context.term,
            sent_at_s=self._last_sent_s,
            previous_size=log.size,
            previous_root=log.get_root(log.size),
            payloads=payloads,
            round_number=round_number,
            committed_size=announced.size if announced else 0,
            live_servers=context.live_servers,
            lagging_servers=context.lagging_servers,
            view=view,
            certificate=certificate,
            endorsements=endorsements,
            passive_servers=passive_servers,
            is_quorum_stalled=context.is_quorum_stalled,
            surge_endorsers=context.surge_endorsers,
        )
        return sign_append(context.manifest, context.signing_key, append)
