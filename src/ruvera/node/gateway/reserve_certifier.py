"""Collects the reserve's certificate once, and sends it to the devices that lack it.

Without it, a device deposits exclusively and forgoes its cluster. See `protocol.reserve_proof`.
"""

from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_state import CastState
from ruvera.node.gateway.cast_table import CastTable
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.frames import ReserveCertified
from ruvera.protocol.reserve_proof import CERTIFICATE_JOIN_KEYS
from ruvera.runtime import call_periodically
from ruvera.serialization import encode


class ReserveCertifier:
    """Withholds the certificate while this ledger lacks the reserve."""

    def __init__(self, context: NodeContext, placement: Placement, casts: CastTable) -> None:
        self._context = context
        self._placement = placement
        self._casts = casts
        self._certificate = b""
        self._has_waiting_casts = False
        context.machine.subscribe(lambda *_: self._refresh_certificate(), DepositsRecorded)

    def start(self) -> None:
        """Start the timer, which repeats a collection that has failed."""
        call_periodically(self._context.runtime, PEER_TIMEOUT_S, self._refresh_certificate)

    def get_certificate(self) -> bytes:
        """Return the certificate, or nothing."""
        return self._certificate if self._has_reserve() else b""

    def send_certificate(self, cast: Cast) -> None:
        """Send the certificate if `cast` needs it, now or once there is one."""
        if not cast.deposit.needs_certificate:
            return
        if not (certificate := self.get_certificate()):
            self._has_waiting_casts = True
            return
        cast.deposit.needs_certificate = False
        cast.session.send_frame(encode(ReserveCertified(certificate)))
        if cast.state is CastState.QUEUED:  # The frame has made the heartbeats frequent again.
            now_s = self._context.runtime.get_monotonic_s()
            cast.session.announce_wait(self._casts.queue.estimate_drain_s(now_s))

    def _has_reserve(self) -> bool:
        return self._context.count_usable_reserve() >= RESERVE_SIZE

    def _refresh_certificate(self) -> None:
        context = self._context
        if self._has_waiting_casts and self.get_certificate():
            self._has_waiting_casts = False
            for cast in list(self._casts.by_session.values()):
                self.send_certificate(cast)
        elif not self._certificate and context.replica.is_live and self._has_reserve():
            select_servers = self._placement.select_nearest_servers
            context.reserve.collect_proof(CERTIFICATE_JOIN_KEYS, select_servers, self._handle_proof)

    def _handle_proof(self, certificate: bytes) -> None:
        self._certificate = certificate
        self._refresh_certificate()
