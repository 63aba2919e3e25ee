"""The period after a server fault during which devices are still moving to other gateways."""

from math import inf

from ruvera.node.context import NodeContext

# Covers the client's longest backoff and a new connection.
FAILOVER_DURATION_S = 7.0
# Every server learns of another's failure within this time.
FAULT_DETECTION_S = 2.0


class FailoverWindow:
    """Watches for the loss of a live server and for ledger outages."""

    def __init__(self, context: NodeContext) -> None:
        self.last_fault_s = -inf
        self._context = context
        self._live_servers: tuple[int, ...] = ()

    @property
    def is_open(self) -> bool:
        """Whether a fault was observed within FAILOVER_DURATION_S."""
        return self._context.runtime.get_monotonic_s() - self.last_fault_s < FAILOVER_DURATION_S

    def detect_fault(self) -> None:
        """Compare the live servers with those at the previous call. Call it on every tick."""
        replica = self._context.replica
        live_count = len(replica.live_servers) if replica.is_live else 0
        if live_count < len(self._live_servers):
            self.last_fault_s = self._context.runtime.get_monotonic_s()
        if replica.is_live:
            self._live_servers = replica.live_servers
