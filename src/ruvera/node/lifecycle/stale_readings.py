"""Decides which readings of the servers' clocks may predate a suspension of the machines.

A suspension stops the monotonic clocks, so every earlier reading is then too low. It appears as a
forward step of each correct wall clock, and no server can distinguish the two. A wrong wall clock
may have stopped too, so its server learns of the suspension only from its peers' steps.
"""

from math import inf

from ruvera.node.context import NodeContext


class StaleReadings:
    """A forward step invalidates the readings of that clock and of the servers that are not live.

    A step of this server's own clock invalidates all readings. All times are monotonic.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._request_times_s: dict[int, float] = {}
        self._step_times_s: dict[int, float] = {}
        self.last_step_at_s = -inf
        self.own_step_at_s = -inf

    def record_reading(self, server: int, requested_at_s: float) -> None:
        """Record a reading of the clock of `server`."""
        self._request_times_s[server] = requested_at_s

    def record_step(self, server: int, step_at_s: float) -> None:
        """Record a forward step of the clock of `server`, no later than `step_at_s`."""
        self._step_times_s[server] = step_at_s
        self.last_step_at_s = max(self.last_step_at_s, step_at_s)
        if server == self._context.runtime.server_index:
            self.own_step_at_s = step_at_s

    def find_stale_servers(self) -> set[int]:
        """Return the peers whose last reading is no upper bound of their clock."""
        if not self._step_times_s:
            return set()
        replica = self._context.replica
        # Without a quorum, the list is that of a past leader.
        live_servers = set(replica.live_servers if replica.is_live else ())
        return {
            server
            for server, requested_at_s in self._request_times_s.items()
            if requested_at_s < self.last_step_at_s
            and (
                server not in live_servers
                or requested_at_s < max(self.own_step_at_s, self._step_times_s.get(server, -inf))
            )
        }
