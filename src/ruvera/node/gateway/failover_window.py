"""The period after a server fault during which devices are still moving to other gateways."""

from math import inf

from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext

# Covers the client's longest backoff and a new connection.
FAILOVER_DURATION_S = 7.0
# Every server learns of another's failure within this time.
FAULT_DETECTION_S = 2.0
# A ledger that is not live for this long is not merely electing a leader.
MIN_OUTAGE_S = 2.5


class FailoverWindow:
    """Watches for the loss of a live server and for ledger outages."""

    def __init__(self, context: NodeContext) -> None:
        self.last_server_loss_s = self.last_outage_s = -inf
        self._context = context
        self._last_live_s = -inf
        self._live_servers: tuple[int, ...] = ()

    @property
    def last_fault_s(self) -> float:
        """The monotonic time at which a server loss or an outage was last observed."""
        return max(self.last_server_loss_s, self.last_outage_s)

    @property
    def is_open(self) -> bool:
        """Whether a fault was observed within FAILOVER_DURATION_S."""
        return self._context.runtime.get_monotonic_s() - self.last_fault_s < FAILOVER_DURATION_S

    @property
    def is_in_outage(self) -> bool:
        """Whether the ledger was not seen live for MIN_OUTAGE_S, or since this server started."""
        return self._context.runtime.get_monotonic_s() - self._last_live_s >= MIN_OUTAGE_S

    def detect_fault(self) -> None:
        """Compare the live servers with those at the previous call. Call it on every tick."""
        replica, now_s = self._context.replica, self._context.runtime.get_monotonic_s()
        live_count = len(replica.live_servers) if replica.is_live else 0
        if self.is_in_outage and self._context.state.phase is Phase.OPEN:
            self.last_outage_s = now_s
        if live_count < len(self._live_servers):
            self.last_server_loss_s = now_s
        if replica.is_live:
            self._live_servers, self._last_live_s = replica.live_servers, now_s
