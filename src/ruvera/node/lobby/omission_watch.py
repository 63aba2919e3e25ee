"""Deposes a leader whose lists of live servers keep selecting the root, or keep moving voters.

No server can check one omission, and f malicious servers can make an honest leader omit them. Both
rules therefore need repeated omissions of different servers.
"""

from collections import Counter
from typing import NamedTuple

from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S, ROUND_TIMEOUT_S
from ruvera.runtime import call_periodically

INTERVAL_S = DEVICE_TIMEOUT_S
RETURN_WINDOW_S = ROUND_TIMEOUT_S
# Servers that return together count once, so a rolling restart or a region's return has fewer.
MAX_RETURN_COUNT = 12


class _Promotion(NamedTuple):
    turn: int
    root: int
    omitted_server: int


class OmissionWatch:
    """Judges the leader at multiples of INTERVAL_S, so that all servers suspect it at once."""

    def __init__(self, context: NodeContext, placement: Placement, clock: ElectionClock) -> None:
        self._context = context
        self._placement = placement
        self._clock = clock
        self._interval_index = 0
        self._reset_history(None)

    def start(self) -> None:
        """Start the timer, unless the election tolerates no malicious leader."""
        if self._context.manifest.fault_limit:
            call_periodically(self._context.runtime, PEER_TIMEOUT_S, self._handle_tick)

    def _reset_history(self, leader: int | None) -> None:
        self._leader = leader
        # The servers that any list of `leader` has named, and those that its latest one omits.
        self._listed_servers: set[int] = set()
        self._omitted_servers: set[int] = set()
        self._returns: list[tuple[float, int]] = []
        self._promotions: set[_Promotion] = set()

    def _handle_tick(self) -> None:
        context, replica = self._context, self._context.replica
        interval_index = int(self._clock.get_time_s() // INTERVAL_S)
        is_due, self._interval_index = interval_index != self._interval_index, interval_index
        if (
            not replica.is_ready
            or replica.leader_index is None
            or len(replica.live_servers) < context.manifest.quorum
            or context.state.grace_ended_index is not None
        ):
            return
        # Overloaded servers leave and return too. In heavy traffic, other lobbies seat the voters.
        if replica.leader_index != self._leader or self._placement.traffic.is_heavy():
            self._reset_history(replica.leader_index)
        if returned_servers := self._omitted_servers.intersection(replica.live_servers):
            self._returns.append((context.runtime.get_monotonic_s(), min(returned_servers)))
        self._listed_servers.update(replica.live_servers)
        self._omitted_servers = self._listed_servers.difference(replica.live_servers)
        if is_due and (reason := self._check_returns() or self._check_root()):
            self._reset_history(None)
            replica.suspect_leader(reason)

    def _check_returns(self) -> str | None:
        """Detect a leader that omits each gateway to which a voter moves."""
        oldest_s = self._context.runtime.get_monotonic_s() - RETURN_WINDOW_S
        self._returns = [item for item in self._returns if item[0] > oldest_s]
        counts = Counter(server for _, server in self._returns).values()
        return_count = sum(sorted(counts, reverse=True)[self._context.manifest.fault_limit :])
        if return_count < MAX_RETURN_COUNT:
            return None
        return f"it omitted and listed servers again {return_count} times in {RETURN_WINDOW_S:g} s"

    def _check_root(self) -> str | None:
        """Detect a server that different omissions have made the root in two of f + 1 turns."""
        placement = self._placement
        turn, root = placement.get_turn(), placement.get_root_lobby()
        candidates = self._omitted_servers - self._context.state.suspended_servers | {root}
        omitted_server = placement.select_root(turn, candidates)
        if omitted_server == root:
            return None
        first_turn = turn - self._context.manifest.fault_limit
        self._promotions = {item for item in self._promotions if first_turn <= item.turn <= turn}
        self._promotions.add(_Promotion(turn, root, omitted_server))
        is_repeated = any(
            item.root == root and item.turn != turn and item.omitted_server != omitted_server
            for item in self._promotions
        )
        return f"its omissions made server {root} the root lobby twice" if is_repeated else None
