"""The election clock: the only reader of the opening and closing times on a server."""

from collections.abc import Iterable

from ruvera.election.closing_record import KeyDirectoryStore
from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import MAX_GRACE_PAUSE_S, VOTING_TICK_INTERVAL_S, TimeRange
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.majority_time import MajorityTime
from ruvera.node.lifecycle.statements import TICK_INTERVAL_S, StatementExchange
from ruvera.node.lifecycle.ticker import Ticker
from ruvera.protocol.frames import Period
from ruvera.runtime import call_periodically

__all__ = ["ElectionClock", "Period"]

# The close is irreversible, so after an outage a waiting extension gets this time to commit.
EXTENSION_WINDOW_S = 60
# Further outages after the grace delay the close no more.
MAX_EXTENSION_WINDOW_COUNT = 5


class ElectionClock:
    """The period, as a function of the committed ledger, the live time and the majority's time."""

    def __init__(
        self, context: NodeContext, key_store: KeyDirectoryStore, exchange: StatementExchange
    ) -> None:
        self._context = context
        self._time = MajorityTime(context)
        self._ticker = Ticker(context, self._time, exchange)
        # A restored ledger may end before the close that this server has signed.
        record = key_store.read_record()
        self._has_signed_close = record.root is not None or record.decrypted_root is not None

    def start(self) -> None:
        """Start the timers."""
        self._time.start()
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._ticker.measure_time)

    @property
    def period(self) -> Period:
        """The current period. It is CLOSED only once a committed entry proves that."""
        state = self._context.state
        if state.grace_ended_index is not None or state.closed_index is not None:
            return Period.CLOSED
        if state.grace_started_index is not None:
            return Period.GRACE
        if state.phase is Phase.KEY_GENERATION or self.get_time_until_opening_s() > 0:
            return Period.BEFORE_OPENING
        return Period.OPEN if self.get_time_until_close_s() > 0 else Period.GRACE

    def get_time_s(self) -> float:
        """Return the majority's Unix time, as far as this server has read the peers' clocks."""
        return self._time.get_time_s()

    def get_passed_time_s(self) -> float:
        """Return the Unix time by which ticks are dated. No minority's clocks make it too late."""
        return self._time.get_passed_time_s()

    def get_uncertainty_s(self) -> float:
        """Return by how much the true time may be later than `get_time_s`, or inf if unbounded."""
        return self._time.uncertainty_s

    def get_time_until_opening_s(self) -> float:
        """Return the seconds until the opening time, which are negative afterwards."""
        return self._context.manifest.opens_at_s - self.get_time_s()

    def get_time_until_close_s(self) -> float:
        """Return the seconds until the extended closing time, which are negative afterwards."""
        return self._context.state.closes_at_s - self.get_time_s()

    def get_remaining_grace_s(self) -> float:
        """Return the unused part of `grace_s`. It stays constant while the ledger is down."""
        if self.period is Period.CLOSED:
            return 0.0
        state, grace_s = self._context.state, self._context.manifest.grace_s
        limit_s = state.closes_at_s + grace_s + MAX_GRACE_PAUSE_S
        remaining_s = grace_s - self._ticker.get_used_grace_s()
        return max(min(remaining_s, limit_s - self._time.get_passed_time_s()), 0.0)

    def is_waiting_for_backlog(self) -> bool:
        """Return whether a majority's queues pause the grace."""
        return self._ticker.is_waiting_for_backlog()

    def has_grace_expired(self) -> bool:
        """Return whether no voter may be admitted or seated. An extension can reverse that."""
        return self._has_signed_close or self.get_remaining_grace_s() == 0

    def may_attest_ballots(self) -> bool:
        """Return whether voting is open. Every ballot needs an honest server's attestation.

        The entry that ends the grace can be late, and a sender may ignore the deadline.
        """
        return self.period is not Period.BEFORE_OPENING and not self.has_grace_expired()

    def is_opening_ahead(self) -> bool:
        """Return whether a majority's clocks are before the opening time, as a refusal requires."""
        return self._time.is_majority_before(self._context.manifest.opens_at_s)

    def list_outages(self) -> list[TimeRange]:
        """Return the sorted times in which the ticks show that the ledger may have been down."""
        state, margin_s = self._context.state, VOTING_TICK_INTERVAL_S
        outages = [
            TimeRange(start_s - margin_s, min(end_s + margin_s, state.closes_at_s))
            for start_s, end_s in state.voting_ticks.list_gaps()
            # A majority's clocks that were briefly fast leave a tick in the future.
            if start_s < state.closes_at_s and end_s <= self.get_time_s()
        ]
        return outages + state.grace_ticks.list_pauses(state.closes_at_s)

    def is_transition_due(self) -> bool:
        """Return whether this server may state that the grace starts or, once started, ends."""
        state = self._context.state
        if state.grace_started_index is None:
            return self.is_transition_overdue(0.0)
        is_due = self._are_clocks_past_end(state.compute_grace_end_s(), 0.0)
        return is_due and not self._ticker.has_unrecorded_downtime()

    def is_transition_overdue(self, delay_s: float) -> bool:
        """Return whether enough clocks are `delay_s` past the grace's start or expected end."""
        state, manifest = self._context.state, self._context.manifest
        if state.grace_started_index is None:
            # More clocks than can be fast. The end is final, and needs a majority of all.
            clock_count = manifest.server_count - manifest.clock_majority + 1
            clock_count -= self._time.slow_clock_count
            return self._time.are_clocks_past(state.closes_at_s + delay_s, clock_count)
        return self._are_clocks_past_end(self._estimate_grace_end_s(), delay_s)

    def get_extension_deadline_s(self) -> float:
        """Return the Unix time at which the servers are expected to record the end of the grace."""
        return self._compute_deadline_s(self._estimate_grace_end_s())

    def _estimate_grace_end_s(self) -> float:
        """Return the ledger's end or, while it lacks ticks, that of this server's own live time."""
        state, grace_s = self._context.state, self._context.manifest.grace_s
        end_s = state.compute_grace_end_s()
        if state.has_used_grace:
            return end_s
        own_end_s = self.get_time_s() + grace_s - self._ticker.get_used_grace_s()
        return min(end_s, max(own_end_s, state.closes_at_s + grace_s))

    def _are_clocks_past_end(self, end_s: float, delay_s: float) -> bool:
        return self.get_time_s() >= end_s and self._time.are_clocks_past(
            self._compute_deadline_s(end_s) + delay_s, self._context.manifest.clock_majority
        )

    def _compute_deadline_s(self, end_s: float) -> float:
        # A late opening before the closing time leaves the officer the whole grace.
        opens_at_s = self._context.manifest.opens_at_s
        outages = [item for item in self.list_outages() if item.started_at_s >= opens_at_s]
        return compute_extension_deadline_s(end_s, outages)


def compute_extension_deadline_s(grace_end_s: float, outages: Iterable[TimeRange]) -> float:
    """Return until when the servers keep an extension possible, given the sorted `outages`."""
    deadline_s, late_outage_count = grace_end_s, 0
    for outage in outages:
        late_outage_count += outage.ended_at_s > grace_end_s
        if late_outage_count <= MAX_EXTENSION_WINDOW_COUNT:
            deadline_s = max(deadline_s, outage.ended_at_s + EXTENSION_WINDOW_S)
    return deadline_s
