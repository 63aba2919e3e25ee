"""The voters who have left the root lobby uncounted, and may return for the last cluster."""

from dataclasses import dataclass
from math import inf

from ruvera.election.limits import MIN_SET_SIZE
from ruvera.node.context import NodeContext
from ruvera.node.live_clock import MAX_STEP_S
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.messages import HandOverLapses
from ruvera.node.lobby.tickets import MAX_TICKET_COUNT, TicketPool
from ruvera.node.timing import ARRIVAL_SPREAD_S, CAST_DEADLINE_S, DEVICE_TIMEOUT_S, QUIET_PERIOD_S

# A cast outlasts its last ticket by DEVICE_TIMEOUT_S, and only then can its voter vote again.
LAPSE_TIMEOUT_S = DEVICE_TIMEOUT_S + QUIET_PERIOD_S
# The total for one roster, since several voters could leave in turns.
MAX_LAPSE_HOLD_S = 2 * LAPSE_TIMEOUT_S


@dataclass(slots=True)
class _Lapse:
    remaining_s: float
    expires_s: float


class LapseWatch:
    """Follows each voter from the removal of its ticket until its return, receipt or timeout.

    `hold_s` is how long the waiting voters have been held for nothing but lapses.
    """

    def __init__(self, context: NodeContext, pool: TicketPool, clusters: ClusterWatch) -> None:
        self.hold_s = 0.0
        self._context = context
        self._pool = pool
        self._clusters = clusters
        self._lapses: dict[int, _Lapse] = {}
        self._waiting_voters: set[int] = set()
        self._updated_s = -inf
        self._is_holding = False

    def record_departures(self, now_s: float, seated_timeout_s: float) -> None:
        """Compare the root's voters with those of the last call.

        `seated_timeout_s` applies to a voter who has left for a roster, if that omits the voter.
        """
        waiting_voters = set(self._pool.voters)
        for voter_index in sorted(self._waiting_voters - waiting_voters):
            if self._is_absent(voter_index):
                self.record_lapse(now_s, voter_index)
            else:
                self.record_lapse(now_s, voter_index, seated_timeout_s)
                self.hold_s = 0.0
        self._waiting_voters = waiting_voters

    def record_lapse(
        self, now_s: float, voter_index: int, timeout_s: float = LAPSE_TIMEOUT_S
    ) -> None:
        """Wait up to `timeout_s` for the next ticket of `voter_index`."""
        if timeout_s and len(self._lapses) < MAX_TICKET_COUNT:
            self._lapses[voter_index] = _Lapse(timeout_s, now_s + CAST_DEADLINE_S)

    def check_timers(self, now_s: float, is_root: bool) -> None:
        """Advance the timeouts. Call it on every tick with a live ledger."""
        step_s, self._updated_s = min(now_s - self._updated_s, MAX_STEP_S), now_s
        absent = []
        for voter_index, lapse in self._lapses.items():
            if self._is_absent(voter_index):
                absent.append(lapse)
            elif lapse.remaining_s > ARRIVAL_SPREAD_S:
                lapse.remaining_s -= step_s  # The voter's cluster is waiting for it too.
        present_count = sum(not voter.ticket.is_silent for voter in self._pool.voters.values())
        # Voters who lost their network together return together, however late that is.
        is_paused = present_count < MIN_SET_SIZE <= len(self._pool.voters) + len(absent)
        if not (is_root and is_paused):
            for lapse in absent:
                lapse.remaining_s -= step_s
        get_receipt_index = self._context.state.get_receipt_index
        self.hold_s += step_s * self._is_holding
        self._is_holding = False
        self._lapses = {
            voter: lapse
            for voter, lapse in self._lapses.items()
            if voter not in self._pool.voters
            and get_receipt_index(voter) is None
            and lapse.remaining_s > 0
            and now_s < lapse.expires_s
        }

    def has_absent_voters(self) -> bool:
        """Return whether a voter without a ticket, a seat and a receipt is expected to return."""
        return any(map(self._is_absent, self._lapses))

    def extend_hold(self) -> bool:
        """Return whether to hold the last roster during this tick, which then adds to `hold_s`."""
        self._is_holding = self.hold_s < MAX_LAPSE_HOLD_S and self.has_absent_voters()
        return self._is_holding

    def send_handover(self, now_s: float, root: int) -> None:
        """Tell the new `root` whom to expect. While the ledger is unstable, the role may return."""
        for voter_index in self._pool.voters:
            self.record_lapse(now_s, voter_index)
        remaining_ms = tuple(int(1000 * lapse.remaining_s) for lapse in self._lapses.values())
        if self._lapses or self.hold_s:
            message = HandOverLapses(tuple(self._lapses), remaining_ms, int(1000 * self.hold_s))
            self._context.runtime.send(root, message)
        self._waiting_voters, self.hold_s = set(), 0.0

    def apply_handover(self, now_s: float, message: HandOverLapses) -> None:
        """Continue the previous root's waits."""
        self.hold_s = max(self.hold_s, min(message.hold_ms / 1000, MAX_LAPSE_HOLD_S))
        for voter, remaining_ms in zip(message.voter_indexes, message.remaining_ms, strict=False):
            if voter < self._context.state.amendments.index_count:
                self.record_lapse(now_s, voter, min(remaining_ms / 1000, LAPSE_TIMEOUT_S))

    def _is_absent(self, voter_index: int) -> bool:
        return (
            voter_index not in self._pool.voters
            and self._clusters.find_seat(voter_index) is None
            and self._context.state.is_free(voter_index)
        )
