"""Opens the sets that the ledger allows, a few at a time.

A set's evidence has up to 4 MiB, and shares its connections with the ledger's messages. Each server
takes over every set that is late, so dozens of open sets would cost the quorum.
"""

from math import inf

from ruvera.election.deposit_entries import SetOpened
from ruvera.election.entries import encode_entry
from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.deposits.upload import compute_max_upload_count
from ruvera.node.live_clock import LiveClock
from ruvera.node.submission import RetryingSubmitter
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.runtime import call_periodically

POLL_INTERVAL_S = PEER_TIMEOUT_S / 5
# Other servers take over a step of a set after this time, one after the other.
TAKEOVER_DELAY_S = 5 * PEER_TIMEOUT_S


class SetOpener:
    """The leader submits SetOpened at once, and any other server after TAKEOVER_DELAY_S."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._live_clock = LiveClock(context)
        self._submitter = RetryingSubmitter(context)
        self._set_count = 0
        self._possible_since_s = inf
        # The result of `_create_entry`, for the ledger with this size and recovery digest.
        self._ledger_version: tuple[int, bytes] | None = None
        self._entry: SetOpened | None = None

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, POLL_INTERVAL_S, self._advance_sets)

    def _advance_sets(self) -> None:
        state, replica = self._context.state, self._context.replica
        if not replica.is_ready or replica.leader_index is None:
            return
        now_s = self._live_clock.get_time_s()
        if (version := (state.size, state.recovery_digest)) != self._ledger_version:
            self._ledger_version, self._entry = version, self._create_entry()
        if self._entry is None:
            self._possible_since_s = inf
        else:
            self._submit_if_due(self._entry, now_s)

    def _create_entry(self) -> SetOpened | None:
        state = self._context.state
        min_count = MIN_SET_SIZE + (RESERVE_SIZE if state.grace_ended_index is None else 0)
        if state.phase is not Phase.OPEN or state.deposits.pending.exclusive_count < min_count:
            return None
        trustees = state.deposits.choose_trustees()
        # Trustees may refuse a set until it is abandoned. So the limit applies neither to sets from
        # before a recovery, nor to the last set.
        open_sets = state.deposits.open_sets.values()
        open_count = sum(item.recovery_digest == state.recovery_digest for item in open_sets)
        is_last = state.grace_ended_index is not None and state.can_unlock_reserve(trustees)
        may_open = is_last or open_count < compute_max_upload_count(state.manifest)
        return SetOpened(trustees) if may_open and state.count_set_members(trustees) else None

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
