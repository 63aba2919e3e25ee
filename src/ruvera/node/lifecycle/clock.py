"""The election clock: the only reader of the opening and closing times on a server."""

from ruvera.election.closing_record import ClosingStore
from ruvera.election.entries import convert_to_ms
from ruvera.ledger.outages import compute_extension_deadline_s, merge_periods
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.downtime import DowntimeReporter
from ruvera.node.lifecycle.majority_time import MajorityTime
from ruvera.protocol.frames import Period

__all__ = ["ElectionClock", "Period"]


class ElectionClock:
    """The period, as a function of the committed ledger and the majority's time."""

    def __init__(self, context: NodeContext, closing_store: ClosingStore) -> None:
        self._context = context
        self._time = MajorityTime(context)
        self._downtime = DowntimeReporter(context, self._time, closing_store)
        # A record of 0.3.0 has no certificate, so a restored ledger can reopen despite its root.
        record = closing_store.read_record()
        self._has_signed_close = record.root is not None or record.decrypted_root is not None

    def start(self) -> None:
        """Start the timers."""
        self._time.start()
        self._downtime.start()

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
        if self.get_time_until_close_s() > 0:
            return self._context.manifest.grace_s
        outages = self._downtime.list_pending_outages()
        if downtime := self._downtime.get_recent_downtime():
            outages.append(downtime)
        end_s = self._context.state.compute_grace_end_s(outages)
        return min(max(end_s - self.get_time_s(), 0.0), self._context.manifest.grace_s)

    def has_grace_expired(self) -> bool:
        """Return whether no voter may be admitted or seated. An extension can reverse that."""
        return self._has_signed_close or self.get_remaining_grace_s() == 0

    def is_opening_ahead(self) -> bool:
        """Return whether a majority's clocks are before the opening time, as a refusal requires."""
        return self._time.is_majority_before(self._context.manifest.opens_at_s)

    def is_transition_due(self) -> bool:
        """Return whether this server may state that the grace starts or, once started, ends."""
        if (
            self._context.state.grace_started_index is not None
            and self._downtime.get_recent_downtime()
        ):
            return False
        return self.is_transition_overdue(0.0)

    def is_transition_overdue(self, delay_s: float) -> bool:
        """Return whether enough clocks are `delay_s` past the grace's start or recorded end."""
        state, manifest = self._context.state, self._context.manifest
        if state.grace_started_index is None:
            # Half of all clocks exceed any minority. The end is final, and needs a majority.
            clock_count = manifest.server_count - manifest.clock_majority + 1
            return self._time.are_clocks_past(state.closes_at_s + delay_s, clock_count)
        time_s = self.get_extension_deadline_s() + delay_s
        return self._time.are_clocks_past(time_s, manifest.clock_majority)

    def get_extension_deadline_s(self) -> float:
        """Return the Unix time at which the servers record the end of the grace."""
        state = self._context.state
        # A late opening before the closing time leaves the officer the whole grace.
        outages = [
            item
            for item in state.outages
            if convert_to_ms(item.started_at_s) > convert_to_ms(state.manifest.opens_at_s)
            or item.ended_at_s > state.closes_at_s
        ]
        # Wrong clocks of a majority, or of an earlier release, may have dated one in the future.
        outages = [item for item in outages if item.started_at_s <= self.get_time_s()]
        pending_outages = self._downtime.list_pending_outages()
        end_s = state.compute_grace_end_s(pending_outages)
        outages += [item for item in pending_outages if item.started_at_s < end_s]
        return compute_extension_deadline_s(end_s, merge_periods(outages))
