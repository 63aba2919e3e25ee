"""The services that take an election from key generation to the result."""

from ruvera.api.responses import ROLLBACK_MESSAGE
from ruvera.election.closing_record import KeyDirectoryStore, SegmentKind
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.aborts import AbortConsent
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.closing import Closing
from ruvera.node.lifecycle.decryption import Decryption
from ruvera.node.lifecycle.key_generation import KeyGeneration
from ruvera.node.lifecycle.leader_monitor import LeaderMonitor
from ruvera.node.lifecycle.live_list_monitor import LiveListMonitor
from ruvera.node.lifecycle.officer_waiver import OfficerWaiver
from ruvera.node.lifecycle.rollback_reporter import RollbackReporter
from ruvera.node.lifecycle.statements import TICK_INTERVAL_S, StatementExchange
from ruvera.runtime import ConditionalTimer


class Lifecycle:
    """One server's election clock, key generation, closing and decryption."""

    def __init__(self, context: NodeContext, key_store: KeyDirectoryStore) -> None:
        self._context = context
        self.exchange = StatementExchange(context)
        self.clock = ElectionClock(context, key_store, self.exchange)
        self.key_generation = KeyGeneration(context, self.clock, self.exchange)
        self.closing = Closing(context, self.clock, self.exchange, key_store)
        self.officer_waiver = OfficerWaiver(context, self.clock, self.exchange)
        self.leader_monitor = LeaderMonitor(context, self.clock)
        self.live_list_monitor = LiveListMonitor(context)
        self.abort_consent = AbortConsent(context, self.exchange)
        self.decryption = Decryption(context, self.key_generation, key_store)
        self.rollback_reporter = RollbackReporter(context)
        self._is_opening_saved = False

    def start(self) -> None:
        """Start the timers."""
        self.clock.start()
        self.exchange.start()
        self.key_generation.start()
        self.leader_monitor.start()
        self.live_list_monitor.start()
        ConditionalTimer(
            self._context.runtime,
            TICK_INTERVAL_S,
            self._save_opening,
            lambda: not self._is_opening_saved,
        ).start()

    def _save_opening(self) -> None:
        replica, opened_index = self._context.replica, self._context.state.opened_index
        if replica.is_ready and opened_index is not None:
            self._is_opening_saved = True
            replica.save_segment(SegmentKind.OPENING, opened_index + 1)

    def describe_blocker(self) -> str | None:
        """Return what keeps the election from its next phase, or None."""
        if self._context.state.is_awaiting_recovery:
            return ROLLBACK_MESSAGE
        if self._context.state.is_grace_blocked and self.officer_waiver.has_consent:
            return (
                "voting is paused after a recovery, and this server's operator has waived the "
                f"officer. If {self._context.manifest.quorum} operators have, the stored ballots "
                "are counted after the closing time; until then `ruvera amend resume` still works"
            )
        if self._context.state.is_grace_blocked:
            return (
                "a recovery may have dropped amendments, so voting and the grace are paused until "
                "the election officer runs `ruvera amend resume`"
            )
        if self._context.state.unconfirmed_recovery is not None:
            return (
                "voting stays paused, and the election closes without the officer after the grace"
            )
        return (
            self.key_generation.describe_blocker()
            or self.closing.describe_blocker()
            or self.decryption.describe_blocker()
        )
