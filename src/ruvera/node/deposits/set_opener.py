"""Opens the sets that the ledger allows, and states when its reserve is no longer needed."""

from collections.abc import Iterator
from math import inf

from ruvera.election.deposit_entries import SetOpened
from ruvera.election.entries import encode_entry
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.deposits.reserve_history import ReserveHistory
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.statements import StatementDraft, StatementExchange
from ruvera.node.live_clock import LiveClock
from ruvera.node.submission import RetryingSubmitter
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S, TICK_INTERVAL_S

# Other servers take over a step of a set after this time, one after the other.
TAKEOVER_DELAY_S = 5 * PEER_TIMEOUT_S
# The reserve is unlocked only after this time without a new deposit or cluster.
MIN_IDLE_S = DEVICE_TIMEOUT_S
# With this much voting time and this many expected voters left, a new reserve will form.
MIN_REMAINING_S = 30 * 60.0
MIN_EXPECTED_VOTER_COUNT = 1000


class SetOpener:
    """The leader submits SetOpened at once, and any other server after TAKEOVER_DELAY_S."""

    def __init__(
        self,
        context: NodeContext,
        clock: ElectionClock,
        exchange: StatementExchange,
        history: ReserveHistory,
    ) -> None:
        self._context = context
        self._clock = clock
        self._history = history
        self._live_clock = LiveClock(context)
        self._submitter = RetryingSubmitter(context)
        self._set_count = 0
        self._possible_since_s = inf
        self._totals: tuple[int, int] | None = None
        self._idle_since_s = 0.0
        exchange.add_source(self._advance_sets)

    def _advance_sets(self) -> Iterator[StatementDraft]:
        """Submit the entry that needs no statements, or yield the draft of one that does."""
        state, now_s = self._context.state, self._live_clock.get_time_s()
        deposits = state.deposits
        if (totals := (deposits.recorded_count, state.opened_cluster_count)) != self._totals:
            self._totals, self._idle_since_s = totals, now_s
        # The reserve is nearly always there, and no set takes it while a cluster is open.
        min_count = MIN_SET_SIZE + (deposits.reserve_size if state.open_clusters else 0)
        has_deposits = state.phase is Phase.OPEN and deposits.pending.exclusive_count >= min_count
        may_open = has_deposits and not self._history.should_defer_set()
        trustees = deposits.choose_trustees() if may_open else ()
        if trustees and state.count_set_members(trustees):
            self._submit_if_due(SetOpened(trustees), now_s)
            return
        self._possible_since_s = inf
        if trustees and state.count_set_members(trustees, has_statements=True):
            is_endorsed = now_s - self._idle_since_s >= MIN_IDLE_S and self._is_reserve_spare()
            yield StatementDraft(state.create_unlocking_entry(trustees), is_endorsed)

    def _submit_if_due(self, entry: SetOpened, now_s: float) -> None:
        context, deposits = self._context, self._context.state.deposits
        if (set_count := deposits.set_count + len(deposits.open_sets)) != self._set_count:
            # The next set's entry may have the same bytes, and is no retry.
            self._set_count, self._possible_since_s = set_count, inf
            self._submitter = RetryingSubmitter(context)
        self._possible_since_s = min(self._possible_since_s, now_s)
        delay_s = TAKEOVER_DELAY_S + context.runtime.server_index * 2 * TICK_INTERVAL_S
        if context.replica.is_leader or now_s - self._possible_since_s >= delay_s:
            self._submitter.submit_if_due(encode_entry(entry))

    def _is_reserve_spare(self) -> bool:
        """Return whether no member can still vote, or so many that they will form a new reserve."""
        state = self._context.state
        amendments = state.amendments
        member_count = amendments.index_count - len(amendments.keyless_voters)
        other_count = member_count - state.ballot_count - state.deposits.waiting_count
        remaining_s = self._clock.get_time_until_close_s()
        window_s = state.closes_at_s - state.manifest.opens_at_s
        return other_count <= 0 or (
            remaining_s >= MIN_REMAINING_S
            and other_count * remaining_s >= MIN_EXPECTED_VOTER_COUNT * window_s
        )
