"""Proves to queued devices that their queue is real, so that they keep their gateway.

A device otherwise leaves after a third of the grace, since its gateway may lie and its clock may be
slow. In a long overload, those moves double the handshakes and the deposits.
See journal/decisions/retry-budget.md.
"""

from collections.abc import Collection
from functools import partial
from math import inf

from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.gateway.admission_queue import AdmissionQueue
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_state import CastState
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S, TICKET_REFRESH_INTERVAL_S
from ruvera.protocol.frames import OverloadProven, Period
from ruvera.protocol.reserve_proof import Claim, pack_join_keys
from ruvera.runtime import ConditionalTimer
from ruvera.serialization import encode

# Half of the share of the grace after which a device without the proof leaves.
PROOF_AGE_SHARE = 1 / 6
MAX_BATCHES_PER_INTERVAL = 4


class OverloadProver:
    """Collects one proof for each batch of casts, the oldest first, and repeats a failed one."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        clock: ElectionClock,
        queue: AdmissionQueue,
    ) -> None:
        self._context = context
        self._placement = placement
        self._clock = clock
        self._queue = queue
        # When the proof of a queued cast is requested again, or inf once it was sent.
        self._retry_times_s: dict[Cast, float] = {}
        self.timer = ConditionalTimer(
            context.runtime,
            PEER_TIMEOUT_S,
            self._request_proofs,
            lambda: bool(queue or self._retry_times_s),
        )
        context.reserve.is_overloaded = self._is_overloaded

    def _is_overloaded(self) -> bool:
        """Return the claim that this server signs."""
        context = self._context
        return (
            context.replica.is_ready
            and context.loads.has_backlog
            and self._clock.period is Period.OPEN
        )

    def _request_proofs(self) -> None:
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        self._retry_times_s = retry_times_s = {
            cast: time_s
            for cast, time_s in self._retry_times_s.items()
            if cast.state is CastState.QUEUED
        }
        if not self._is_overloaded():
            return
        # No server signs after the closing time, so casts get their proof earlier as it nears.
        min_age_s = min(
            PROOF_AGE_SHARE * context.manifest.grace_s, self._clock.get_time_until_close_s() / 2
        )
        casts = [
            cast
            for cast in self._queue
            if now_s - cast.started_s >= min_age_s
            and retry_times_s.get(cast, now_s) <= now_s
            and cast.hello.cluster_id is None
            and cast.state is CastState.QUEUED
        ][: MAX_BATCHES_PER_INTERVAL * MAX_CLUSTER_SIZE]
        retry_times_s.update(dict.fromkeys(casts, now_s + TICKET_REFRESH_INTERVAL_S))
        for start in range(0, len(casts), MAX_CLUSTER_SIZE):
            batch = casts[start : start + MAX_CLUSTER_SIZE]
            join_keys = pack_join_keys(cast.hello.join.header for cast in batch)
            on_proof = partial(self._send_proof, batch, join_keys)
            context.reserve.collect_proof(join_keys, self._select_signers, on_proof, Claim.OVERLOAD)

    def _select_signers(self, count: int, excluded: Collection[int]) -> list[int]:
        """Spare the leader, whose lag delays every voter."""
        leader = self._context.replica.leader_index
        return self._placement.select_nearest_servers(
            count, excluded if leader is None else {leader, *excluded}
        )

    def _send_proof(self, casts: list[Cast], join_keys: bytes, proof: bytes) -> None:
        frame = encode(OverloadProven(join_keys, proof))
        drain_s = self._queue.estimate_drain_s(self._context.runtime.get_monotonic_s())
        for cast in casts:
            if cast.state is CastState.QUEUED and self._retry_times_s.get(cast) != inf:
                self._retry_times_s[cast] = inf
                cast.session.send_frame(frame)
                cast.session.announce_wait(drain_s)  # The frame has made heartbeats frequent again.
