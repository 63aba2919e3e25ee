"""Whether a gateway admits a voter at this time.

A voter who reaches any gateway before close gets an arrival token, which every gateway accepts
while clusters drain. That needs no majority, no storage and no message between servers.
"""

from msgspec.structs import replace

from ruvera.election.checkpoint import verify_server_signature
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.gateway.admission import RefusalError, UndecidedError
from ruvera.node.gateway.failover_window import (
    FAILOVER_DURATION_S,
    FAULT_DETECTION_S,
    FailoverWindow,
)
from ruvera.node.gateway.session import Session
from ruvera.node.lifecycle.majority_clock import MAX_BOUNDS_LAG_S, MajorityClock
from ruvera.protocol.digests import compute_arrival_digest
from ruvera.protocol.frames import ArrivalToken, Hello, RefusalReason
from ruvera.runtime import call_periodically
from ruvera.serialization import encode

TICK_INTERVAL_S = 0.2
# A device whose first Hello went to a failed gateway has no token. It reaches another gateway
# within this time, which cannot tell it from a late one.
FAILOVER_GRACE_S = 5.0
# A server whose failure is first observed this long after close was still running at close.
MAX_DETECTION_DELAY_S = FAULT_DETECTION_S + 1.0
# A cast lasts at most five minutes, so no earlier one is in progress at close.
TOKEN_WINDOW_S = 300.0


class VotingPeriod:
    """Admits any voter from opening to close, and then those who arrived before close."""

    def __init__(self, context: NodeContext, clock: MajorityClock) -> None:
        self._context = context
        self._clock = clock
        self._failover = FailoverWindow(context)
        self._has_recent_server_loss = False

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def issue_token(
        self, session: Session, hello: Hello, window_s: float = TOKEN_WINDOW_S
    ) -> Hello:
        """Send a token if close is within `window_s` and the voter needs one.

        `hello` must be authenticated. The result is `hello` with the token that its device holds.
        """
        context, voter = self._context, hello.join.header.voter_index
        if (
            hello.arrival_token is not None
            or context.state.was_reserved(voter)
            or not self.is_close_within(window_s)
            or not self._admits_any_voter()
        ):
            return hello
        digest = compute_arrival_digest(context.manifest.digest, voter)
        signature = context.identity.signing_key.sign(digest)
        token = ArrivalToken(context.runtime.server_index, signature)
        session.send_frame(encode(token))
        return replace(hello, arrival_token=token)

    def is_close_within(self, duration_s: float) -> bool:
        """Return whether the closing time has passed or is at most `duration_s` ahead."""
        return self._get_upper_time_after_close_s() >= -duration_s

    def is_in_time(self, hello: Hello) -> bool:
        """Return whether the closing time is ahead, or the sender of `hello` arrived before it."""
        return (
            self._admits_any_voter()
            or self._context.state.was_reserved(hello.join.header.voter_index)
            or self._has_valid_token(hello)
        )

    def verify_admission(self, hello: Hello) -> None:
        """Verify that the sender may join. A refusal needs this clock and a majority's."""
        manifest, bounds = self._context.manifest, self._clock.get_bounds()
        wall_time_s = self._context.runtime.get_wall_time_s()
        if self._context.state.closed_index is not None:
            raise RefusalError(RefusalReason.CLOSED)
        if max(wall_time_s, bounds.latest_s) < manifest.opens_at_s:
            raise RefusalError(RefusalReason.NOT_OPEN)
        if min(wall_time_s, bounds.latest_s + MAX_BOUNDS_LAG_S) < manifest.opens_at_s:
            raise UndecidedError
        if self.is_in_time(hello):
            return
        # Until then, another server may have detected a fault and still admit any voter.
        undecided_s = FAILOVER_GRACE_S if self._failover.is_open else FAULT_DETECTION_S
        if min(wall_time_s, bounds.earliest_s - undecided_s) < manifest.closes_at_s:
            raise UndecidedError
        raise RefusalError(RefusalReason.CLOSED)

    def _get_upper_time_after_close_s(self) -> float:
        return self._clock.get_upper_time_s() - self._context.manifest.closes_at_s

    def _admits_any_voter(self) -> bool:
        has_grace = self._has_recent_server_loss and not self._failover.is_in_outage
        return self._get_upper_time_after_close_s() < (FAILOVER_GRACE_S if has_grace else 0.0)

    def _has_valid_token(self, hello: Hello) -> bool:
        manifest, token = self._context.manifest, hello.arrival_token
        if token is None:
            return False
        digest = compute_arrival_digest(manifest.digest, hello.join.header.voter_index)
        try:
            verify_server_signature(manifest, token.server_index, digest, token.signature)
        except VerificationError:
            return False
        return True

    def _handle_tick(self) -> None:
        self._failover.detect_fault()
        if self._get_upper_time_after_close_s() < MAX_DETECTION_DELAY_S:
            loss_age_s = self._context.runtime.get_monotonic_s() - self._failover.last_server_loss_s
            self._has_recent_server_loss = loss_age_s < FAILOVER_DURATION_S
