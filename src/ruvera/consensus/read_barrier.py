"""Confirms, without an entry and without trusting the leader, that no commit is unknown here.

A quorum locked every commit before it was made, so any quorum's replies include such a lock.
The same replies *confirm the branch*: they show that no recovery has dropped this server's commits.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from ruvera.consensus.context import MAX_CONTACT_GAP_S, ReplicaContext
from ruvera.consensus.liveness import MAX_WRITE_WAIT_S
from ruvera.consensus.messages import Nonce
from ruvera.consensus.witnesses import Witnesses
from ruvera.election.manifest import Manifest
from ruvera.runtime import Runtime
from ruvera.serialization import Index, Record, Term

# All callers of one interval share a barrier, which costs two messages for each server.
BARRIER_INTERVAL_S = 1.0
# Until a lock commits, a leader election may intervene.
BARRIER_TIMEOUT_S = 2.0
RESEND_INTERVAL_S = 0.4
# A server that is not live is most likely cut off, and must not delay the client's next attempt.
OUTAGE_CONFIRMATION_TIMEOUT_S = 0.5


class BarrierRequest(Record, frozen=True, tag="ledger.barrier"):
    """Asks a member for the rank of its lock."""

    request_id: int


class BarrierReply(Record, frozen=True, tag="ledger.barrier_reply"):
    """The rank of the sender's lock when the request arrived."""

    request_id: int
    nonce: Nonce
    term: Term
    size: Index


@dataclass(slots=True)
class _Barrier:
    callbacks: list[Callable[[bool], None]]
    started_s: float
    replies: dict[int, BarrierReply] = field(default_factory=dict)


def count_required_confirmations(manifest: Manifest) -> int:
    """Return how many running members leave too few other servers for a recovery.

    A server consents to a recovery only in a new process, unless it is malicious.
    """
    return manifest.server_count - manifest.quorum + manifest.fault_limit + 1


class ReadBarrier:
    """Both sides of the exchange."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._next_callbacks: list[Callable[[bool], None]] = []
        self._branch_callbacks: dict[object, Callable[[bool], None]] = {}
        self._barriers: dict[int, _Barrier] = {}
        self._next_start_s = -inf
        self._is_scheduled = False
        # The monotonic start of the latest barrier, own or reported, that confirmed the branch.
        self._confirmed_at_s = -inf
        self.witnesses = Witnesses(context, self._schedule_barrier, self._record_confirmation)
        # Called with the monotonic start of each barrier that passes, whatever its purpose.
        self.on_passed: Callable[[float], None] = lambda _started_s: None
        self._network = context.runtime
        self._probe_server: Callable[[int], None] = lambda _server: None

    @property
    def is_branch_confirmed(self) -> bool:
        """Whether the branch was confirmed so recently that no recovery can have followed."""
        return self._context.runtime.get_monotonic_s() - self._confirmed_at_s < MAX_CONTACT_GAP_S

    def set_routing(self, network: Runtime, probe_server: Callable[[int], None]) -> None:
        """Send through `network`, which avoids the links that `probe_server` finds broken."""
        self._network, self._probe_server = network, probe_server

    def add_callback(self, callback: Callable[[bool], None]) -> None:
        """Pass `callback` the result of a barrier that starts after this call."""
        self._next_callbacks.append(callback)
        self._schedule_barrier()

    def add_branch_callback(self, callback: Callable[[bool], None], is_live: bool) -> None:
        """Call `callback(True)` at the next confirmation, or `callback(False)` on a timeout."""
        key = object()
        self._branch_callbacks[key] = callback
        if is_live:
            self.witnesses.request_reports()
        else:
            self._schedule_barrier()
        self._context.runtime.call_later(
            BARRIER_INTERVAL_S + BARRIER_TIMEOUT_S if is_live else OUTAGE_CONFIRMATION_TIMEOUT_S,
            lambda: self._finish_branch_callback(key, is_confirmed=False),
        )

    def handle_request(self, sender: int, request: BarrierRequest) -> None:
        """Reply as a member. Another process may have lost its lock."""
        context = self._context
        if context.is_ready:
            reply = BarrierReply(request.request_id, context.nonce, *context.safety.lock.rank)
            self._network.send(sender, reply)

    def handle_reply(self, sender: int, reply: BarrierReply) -> None:
        """Count `reply`."""
        barrier = self._barriers.get(reply.request_id)
        if barrier is not None:
            barrier.replies[sender] = reply
            manifest = self._context.manifest
            if len(barrier.replies) in (manifest.quorum, count_required_confirmations(manifest)):
                self.handle_tick()

    def handle_tick(self) -> None:
        """Pass each barrier in which a quorum's locks are committed here."""
        for request_id, barrier in list(self._barriers.items()):
            is_new = barrier.started_s > self.witnesses.barrier_started_s
            if is_new and self._confirms_branch(barrier):
                self.witnesses.record_barrier(barrier.started_s)
                self._record_confirmation(barrier.started_s)
            if self._has_passed(barrier):
                self._finish_barrier(request_id, has_passed=True)

    def _record_confirmation(self, started_s: float) -> None:
        self._confirmed_at_s = max(self._confirmed_at_s, started_s)
        for key in list(self._branch_callbacks):
            self._finish_branch_callback(key, is_confirmed=self.is_branch_confirmed)

    def _confirms_branch(self, barrier: _Barrier) -> bool:
        """A leader could append another branch's Rejoined entries, so only committed ones count."""
        log = self._context.log
        reply_count = sum(
            log.get_nonce(server, log.committed_size) == reply.nonce
            for server, reply in barrier.replies.items()
        )
        return reply_count >= count_required_confirmations(self._context.manifest)

    def _has_passed(self, barrier: _Barrier) -> bool:
        log = self._context.log
        committed_rank = (log.checkpoint.term, log.checkpoint.size) if log.checkpoint else (0, 0)
        reply_count = sum(
            (reply.term, reply.size) <= committed_rank
            and log.incarnations.is_current(server, reply.nonce)
            for server, reply in barrier.replies.items()
        )
        return reply_count >= self._context.manifest.quorum

    def _schedule_barrier(self) -> None:
        runtime = self._context.runtime
        if not self._is_scheduled:
            self._is_scheduled = True
            delay_s = max(0.0, self._next_start_s - runtime.get_monotonic_s())
            runtime.call_later(delay_s, self._start_barrier)

    def _start_barrier(self) -> None:
        context, runtime = self._context, self._context.runtime
        self._is_scheduled = False
        is_awaited = self._branch_callbacks or self.witnesses.has_unanswered_requests
        if not (self._next_callbacks or is_awaited):
            return  # The previous barrier has confirmed the branch meanwhile.
        request_id = runtime.rng.getrandbits(63)
        self._barriers[request_id] = _Barrier(self._next_callbacks, runtime.get_monotonic_s())
        self._next_callbacks = []
        self._next_start_s = runtime.get_monotonic_s() + BARRIER_INTERVAL_S
        self._network.broadcast(range(context.manifest.server_count), BarrierRequest(request_id))
        runtime.call_later(RESEND_INTERVAL_S, lambda: self._resend_request(request_id))
        runtime.call_later(BARRIER_TIMEOUT_S, lambda: self._handle_timeout(request_id))

    def _handle_timeout(self, request_id: int) -> None:
        """Fail the barrier, unless it lacks only a commit that slow disks delay."""
        context, barrier = self._context, self._barriers.get(request_id)
        if barrier and len(barrier.replies) >= context.manifest.quorum > self._count_fast_servers():
            context.runtime.call_later(
                MAX_WRITE_WAIT_S, lambda: self._finish_barrier(request_id, has_passed=False)
            )
        else:
            self._finish_barrier(request_id, has_passed=False)

    def _count_fast_servers(self) -> int:
        return len(set(self._context.live_servers).difference(self._context.lagging_servers))

    def _resend_request(self, request_id: int) -> None:
        context, barrier = self._context, self._barriers.get(request_id)
        if barrier and (barrier.callbacks or barrier.started_s > self.witnesses.barrier_started_s):
            servers = [server for server in context.live_servers if server not in barrier.replies]
            for server in servers:
                self._probe_server(server)
            self._network.broadcast(servers, BarrierRequest(request_id))
            context.runtime.call_later(RESEND_INTERVAL_S, lambda: self._resend_request(request_id))

    def _finish_barrier(self, request_id: int, *, has_passed: bool) -> None:
        barrier = self._barriers.pop(request_id, None)
        if barrier and has_passed:
            self.on_passed(barrier.started_s)
        for callback in barrier.callbacks if barrier else ():
            callback(has_passed)

    def _finish_branch_callback(self, key: object, *, is_confirmed: bool) -> None:
        if callback := self._branch_callbacks.pop(key, None):
            callback(is_confirmed)
