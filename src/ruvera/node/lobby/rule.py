"""When the root lobby seats its voters: the five lines of docs/lobby-and-close.md, without I/O."""

from dataclasses import dataclass
from math import ceil, inf

from ruvera.election.limits import MIN_SET_SIZE
from ruvera.node.lobby.messages import LobbyWaitReason
from ruvera.node.timing import (
    ARRIVAL_SPREAD_S,
    CAST_DEADLINE_S,
    CLOSING_PERIOD_S,
    MAX_HOLD_AGE_S,
    QUIET_PERIOD_S,
    ROSTER_TIMEOUT_S,
)

# Sizes that are divisible by 4 need the smallest share of confirmations.
ROSTER_SIZE = 20
SPARE_COUNT = 2
RESERVE_COUNT = MIN_SET_SIZE + SPARE_COUNT
HOLD_FACTOR = 2
# A wait that outlasts a burst may span a few groups of voters, whose next pause can be far longer.
SLOW_HOLD_FACTOR = 2 * HOLD_FACTOR
# After traffic stops, line 4 should precede line 5, whose halves may have no spare member.
MAX_TICKET_HOLD_S = CAST_DEADLINE_S / 2
# A hold leaves enough of the grace to repeat a cluster that dissolves.
MAX_GRACE_SHARE = 1 / 4


@dataclass(slots=True)
class SeatingRule:
    """All times are monotonic. The caller keeps the close current with `set_close_times`."""

    hold_until_s: float = -inf
    closes_at_s: float = inf
    grace_ends_at_s: float = inf

    def set_close_times(self, now_s: float, closes_at_s: float, grace_ends_at_s: float) -> None:
        """Move the close. A corrected clock may make it earlier than the hold allowed for."""
        self.closes_at_s, self.grace_ends_at_s = closes_at_s, grace_ends_at_s
        self.hold_until_s = min(self.hold_until_s, self._compute_hold_limit_s(now_s))

    def compute_reserve_count(self, now_s: float, companion_count: int) -> int:
        """Line 1: return how many voters must stay when the oldest ROSTER_SIZE are seated."""
        # Before the close, later arrivals are the companions. A new root may not know the hold yet.
        is_last = max(self.hold_until_s, now_s + CLOSING_PERIOD_S) >= self.closes_at_s
        return max(RESERVE_COUNT, companion_count if is_last else 0)

    def record_ticket(self, arrived_s: float, longest_wait_s: float) -> None:
        """Line 2: a new ticket raises the hold, and by more if the voters arrive slowly."""
        factor = SLOW_HOLD_FACTOR if longest_wait_s > ARRIVAL_SPREAD_S else HOLD_FACTOR
        until_s = arrived_s + min(max(ARRIVAL_SPREAD_S, factor * longest_wait_s), MAX_TICKET_HOLD_S)
        if until_s >= self.closes_at_s - CLOSING_PERIOD_S:
            grace_wait_s = min(longest_wait_s, arrived_s - self.closes_at_s)
            until_s = arrived_s + max(ARRIVAL_SPREAD_S, HOLD_FACTOR * grace_wait_s)
            until_s = max(until_s, self.closes_at_s + QUIET_PERIOD_S)
        self.raise_hold(arrived_s, until_s)

    def record_fault(self, now_s: float) -> None:
        """Line 3: a server fault, a failed cluster or the ledger's return raises the hold."""
        self.raise_hold(now_s, now_s + QUIET_PERIOD_S)

    def find_wait_reason(
        self, now_s: float, voter_count: int, is_cluster_open: bool
    ) -> LobbyWaitReason | None:
        """Line 4: return None to seat everyone, after the hold and once no cluster is open."""
        if voter_count < MIN_SET_SIZE:
            return LobbyWaitReason.TOO_FEW_VOTERS
        if now_s < self.closes_at_s <= self.hold_until_s:
            return LobbyWaitReason.BEFORE_CLOSE
        if now_s < self.hold_until_s:
            return LobbyWaitReason.RECENT_ARRIVAL
        return LobbyWaitReason.OPEN_CLUSTER if is_cluster_open and self.can_wait(now_s) else None

    def count_overdue_voters(self, voter_count: int, oldest_cast_age_s: float) -> int:
        """Line 5: return how many of the oldest voters to seat before a cast times out."""
        if oldest_cast_age_s < MAX_HOLD_AGE_S or voter_count < MIN_SET_SIZE:
            return 0
        return ceil(voter_count / 2) if voter_count >= 2 * MIN_SET_SIZE else voter_count

    def raise_hold(self, now_s: float, until_s: float) -> None:
        """Raise the hold to `until_s`, but by at most a share of the grace left at `now_s`."""
        self.hold_until_s = max(self.hold_until_s, min(until_s, self._compute_hold_limit_s(now_s)))

    def is_hold_allowed(self, now_s: float, duration_s: float) -> bool:
        """Return whether a hold that has lasted `duration_s` is within its share of the grace."""
        return now_s < self._compute_hold_limit_s(now_s - duration_s) and self.can_wait(now_s)

    def can_wait(self, now_s: float) -> bool:
        """Return whether a roster that forms after `now_s` can still open in the grace."""
        return self.grace_ends_at_s - now_s > ROSTER_TIMEOUT_S

    def _compute_hold_limit_s(self, now_s: float) -> float:
        start_s = max(now_s, self.closes_at_s)
        return (1 - MAX_GRACE_SHARE) * start_s + MAX_GRACE_SHARE * self.grace_ends_at_s
