"""The services that take an election from key generation to the result."""

from ruvera.election.closing_record import ClosingStore
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.aborts import AbortConsent
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.closing import Closing
from ruvera.node.lifecycle.decryption import Decryption
from ruvera.node.lifecycle.key_generation import KeyGeneration
from ruvera.node.lifecycle.leader_monitor import LeaderMonitor
from ruvera.node.lifecycle.officer_waiver import OfficerWaiver
from ruvera.node.lifecycle.outage_monitor import OutageMonitor
from ruvera.node.lifecycle.statements import StatementExchange


class Lifecycle:
    """One server's election clock, key generation, closing and decryption."""

    def __init__(self, context: NodeContext, closing_store: ClosingStore) -> None:
        self._context = context
        self.clock = ElectionClock(context)
        self.exchange = StatementExchange(context)
        self.key_generation = KeyGeneration(context, self.clock, self.exchange)
        self.closing = Closing(context, self.clock, self.exchange, closing_store)
        self.officer_waiver = OfficerWaiver(context, self.clock, self.exchange)
        self.leader_monitor = LeaderMonitor(context, self.clock)
        self.outage_monitor = OutageMonitor(context)
        self.abort_consent = AbortConsent(context, self.exchange)
        self.decryption = Decryption(context, self.key_generation, closing_store)

    def start(self) -> None:
        """Start the timers."""
        self.clock.start()
        self.exchange.start()
        self.key_generation.start()
        self.leader_monitor.start()
        self.outage_monitor.start()

    def describe_blocker(self) -> str | None:
        """Return what keeps the election from its next phase, or None."""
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
