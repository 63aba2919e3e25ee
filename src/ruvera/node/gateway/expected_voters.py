"""The voters whose tickets a gateway expects soon. The root lobby holds its remainder for them."""

from math import inf
from typing import NamedTuple

from ruvera.node.context import NodeContext
from ruvera.node.gateway.slow_voters import get_response_time_ms
from ruvera.node.gateway.voting_period import VotingPeriod
from ruvera.node.lobby.messages import ExpectVoters
from ruvera.node.lobby.placement import Placement
from ruvera.protocol.frames import Hello
from ruvera.runtime import call_periodically

REPORT_INTERVAL_S = 0.4
# More than a remainder holds, so a truncated report still names a voter who is missing there.
MAX_REPORTED_COUNT = 64
# Covers the device's computation of a join, and the ticket's wait in a regional lobby.
SLACK_S = 1.5
# Under overload every gateway has a truncated report, and sends it less often.
TRUNCATED_REPORT_INTERVAL_S = 1.0
# Before close, the arrivals behind this rate hold the remainder anyway.
MIN_STEADY_CLUSTERS_PER_S = 2.0


class Expectation(NamedTuple):
    """A new voter has no ticket yet, so a reservation shows that the voter has returned."""

    deadline_s: float
    is_new_voter: bool


class ExpectedVoters:
    """Reports each voter until a deadline, or until the ledger shows that the voter returned."""

    def __init__(self, context: NodeContext, placement: Placement, period: VotingPeriod) -> None:
        self._context = context
        self._placement = placement
        self._period = period
        self._expectations: dict[int, Expectation] = {}
        self._has_reported_voters = False
        self._next_report_s = -inf

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, REPORT_INTERVAL_S, self._send_report)

    def add_voter(
        self,
        hello: Hello,
        round_trip_count: int,
        backoff_s: float = 0.0,
        is_new_voter: bool = False,
    ) -> None:
        """Expect the sender of `hello` after `backoff_s` and `round_trip_count` round trips."""
        if not self._period.is_in_time(hello):
            return
        voter = hello.join.header.voter_index
        delay_s = backoff_s + round_trip_count * get_response_time_ms(hello) / 1000 + SLACK_S
        deadline_s = self._context.runtime.get_monotonic_s() + delay_s
        # Reinsertion keeps the oldest entries first, where `_send_report` removes them.
        self._expectations.pop(voter, None)
        self._expectations[voter] = Expectation(deadline_s, is_new_voter)

    def _send_report(self) -> None:
        runtime, state = self._context.runtime, self._context.state
        now_s = runtime.get_monotonic_s()
        voters: list[int] = []
        expired_voters: list[int] = []
        for voter, (deadline_s, is_new_voter) in self._expectations.items():
            if len(voters) == MAX_REPORTED_COUNT:
                break
            is_counted = state.get_receipt_index(voter) is not None
            if deadline_s <= now_s or is_counted or (is_new_voter and state.was_reserved(voter)):
                expired_voters.append(voter)
            else:
                voters.append(voter)
        for voter in expired_voters:
            del self._expectations[voter]
        if (voters or self._has_reported_voters) and self._is_report_due(now_s):
            self._has_reported_voters = bool(voters)
            if len(voters) == MAX_REPORTED_COUNT:
                self._next_report_s = now_s + TRUNCATED_REPORT_INTERVAL_S
            runtime.send(self._placement.get_root_lobby(), ExpectVoters(tuple(voters)))

    def _is_report_due(self, now_s: float) -> bool:
        context = self._context
        is_redundant = (
            context.runtime.get_wall_time_s() < context.manifest.closes_at_s
            and self._placement.get_cluster_rate() >= MIN_STEADY_CLUSTERS_PER_S
        )
        return context.replica.is_live and now_s >= self._next_report_s and not is_redundant
