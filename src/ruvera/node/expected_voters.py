"""The voters whose tickets a gateway expects soon. The root lobby holds its remainder for them."""

from typing import NamedTuple

from ruvera.node.arrival_log import get_response_time_ms
from ruvera.node.context import NodeContext
from ruvera.node.messages import ExpectVoters
from ruvera.node.placement import Placement
from ruvera.node.voting_period import VotingPeriod
from ruvera.protocol.frames import Hello
from ruvera.runtime import call_periodically

REPORT_INTERVAL_S = 0.4
# More than a remainder holds, so a truncated report still names a voter who is missing there.
MAX_REPORTED_COUNT = 64
# Covers the device's computation of a join, and the ticket's wait in a regional lobby.
SLACK_S = 1.5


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
            elif self._period.is_in_time(voter):
                voters.append(voter)
        for voter in expired_voters:
            del self._expectations[voter]
        if self._context.replica.is_live and (voters or self._has_reported_voters):
            self._has_reported_voters = bool(voters)
            runtime.send(self._placement.get_root_lobby(), ExpectVoters(tuple(voters)))
