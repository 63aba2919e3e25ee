"""Sends away the devices that a gateway cannot serve now, and expects them back."""

from collections import deque

from ruvera.node.gateway.expected_voters import ExpectedVoters
from ruvera.node.gateway.session import Session
from ruvera.node.gateway.voting_period import VotingPeriod
from ruvera.protocol.frames import Hello, RetryAfter
from ruvera.runtime import Runtime

# Clients double any nonzero retry delay each time. An unavailable gateway sends this one above
# MAX_REDIRECT_COUNT connections in REDIRECT_WINDOW_S: it barely delays a failover, and slows down
# many devices that find no live server. A few devices keep retrying quickly, to return together.
OUTAGE_RETRY_MS = 100
MAX_REDIRECT_COUNT = 20
REDIRECT_WINDOW_S = 5.0
OUTAGE_BACKOFF_AFTER_S = 20.0
# One voter in this many never backs off, so that clusters form as soon as the ledger is live.
EXEMPT_VOTER_STRIDE = 10
OVERLOAD_RETRY_MS = 2000
# The client's longest backoff after each retry delay. Under overload, a reset may follow.
MAX_BACKOFFS_S = {0: 6.0, OUTAGE_RETRY_MS: 20.0, OVERLOAD_RETRY_MS: 40.0}
RECONNECT_ROUND_TRIP_COUNT = 3


class Redirector:
    """Chooses the retry delay of each device."""

    def __init__(
        self, runtime: Runtime, period: VotingPeriod, expected_voters: ExpectedVoters
    ) -> None:
        self._runtime = runtime
        self._period = period
        self._expected_voters = expected_voters
        self._redirect_times_s: deque[float] = deque(maxlen=MAX_REDIRECT_COUNT)

    def redirect_session(self, session: Session, hello: Hello, delay_ms: int = 0) -> None:
        """End `session` with a retry delay of `delay_ms`."""
        self._expected_voters.add_voter(
            self._period.issue_token(session, hello),
            RECONNECT_ROUND_TRIP_COUNT,
            MAX_BACKOFFS_S[delay_ms],
            is_new_voter=delay_ms == OVERLOAD_RETRY_MS,
        )
        session.finish(RetryAfter(delay_ms))

    def redirect_in_overload(self, session: Session, hello: Hello) -> None:
        """End the `session` of a voter for whom this gateway has no capacity."""
        self.redirect_session(session, hello, OVERLOAD_RETRY_MS)

    def redirect_in_outage(self, session: Session, hello: Hello, outage_s: float) -> None:
        """End the new `session` of a gateway whose ledger has not been live for `outage_s`."""
        now_s, times_s = self._runtime.get_monotonic_s(), self._redirect_times_s
        times_s.append(now_s)
        is_busy = len(times_s) == MAX_REDIRECT_COUNT and now_s - times_s[0] < REDIRECT_WINDOW_S
        is_exempt = hello.join.header.voter_index % EXEMPT_VOTER_STRIDE == 0
        # After close, the last lobby may not learn that a device is in a long backoff.
        is_exempt |= self._period.is_close_within(MAX_BACKOFFS_S[OUTAGE_RETRY_MS])
        should_back_off = is_busy and outage_s >= OUTAGE_BACKOFF_AFTER_S and not is_exempt
        self.redirect_session(session, hello, OUTAGE_RETRY_MS if should_back_off else 0)
