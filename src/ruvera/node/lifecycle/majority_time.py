"""The Unix time of a majority of the servers, so that a minority's wrong clocks have no effect."""

from typing import Annotated, NamedTuple

import msgspec

from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.runtime import call_periodically
from ruvera.serialization import Record

POLL_INTERVAL_S = timing.PEER_TIMEOUT_S
# A later reply has waited in a queue, and bounds the sender's clock too loosely.
MAX_ROUND_TRIP_S = 2 * timing.PEER_TIMEOUT_S


class TimeRequest(Record, frozen=True, tag="time_request"):
    """Asks for the receiver's Unix time. `sent_at_s` is the sender's monotonic time."""

    sent_at_s: float


class TimeReply(Record, frozen=True, tag="time_reply"):
    """The sender's Unix time when it read the request with `sent_at_s`."""

    sent_at_s: float
    wall_time_s: Annotated[float, msgspec.Meta(ge=0, le=2**40)]


class _Offset(NamedTuple):
    """Bounds on one server's Unix time minus this server's monotonic time."""

    min_s: float
    max_s: float


class MajorityTime:
    """Reads the peers' clocks directly and in turn, so a server can misstate only its own.

    A reading never expires: the clock of a server that is down still counts.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._runtime = context.runtime
        self._offsets: dict[int, _Offset] = {}
        self._median_offset_s = 0.0
        self._polled_server = context.runtime.server_index
        self._read_own_clock()
        context.runtime.subscribe(TimeRequest, self._handle_request)
        context.runtime.subscribe(TimeReply, self._handle_reply)

    def start(self) -> None:
        """Start to poll the peers."""
        self._runtime.call_later(0.0, self._poll_peers)
        call_periodically(self._runtime, POLL_INTERVAL_S, self._poll_peers)

    def get_time_s(self) -> float:
        """Return the median of the known clocks."""
        return self._runtime.get_monotonic_s() + self._median_offset_s

    def is_majority_before(self, time_s: float) -> bool:
        """Return whether a majority of all clocks is known to be before `time_s`."""
        offset_s = time_s - self._runtime.get_monotonic_s()
        server_count = sum(item.max_s < offset_s for item in self._offsets.values())
        return server_count >= self._context.manifest.majority

    def is_majority_past(self, time_s: float) -> bool:
        """Return whether a majority of all clocks is known to have reached `time_s`."""
        offset_s = time_s - self._runtime.get_monotonic_s()
        server_count = sum(item.min_s >= offset_s for item in self._offsets.values())
        return server_count >= self._context.manifest.majority

    def _poll_peers(self) -> None:
        self._read_own_clock()
        server_count = self._context.manifest.server_count
        self._polled_server = (self._polled_server + 1) % server_count
        servers = set(self._context.replica.live_servers or range(server_count))
        receivers = servers.difference(self._offsets) | {self._polled_server}
        self._runtime.broadcast(sorted(receivers), TimeRequest(self._runtime.get_monotonic_s()))

    def _read_own_clock(self) -> None:
        offset_s = self._runtime.get_wall_time_s() - self._runtime.get_monotonic_s()
        self._record_offset(self._runtime.server_index, _Offset(offset_s, offset_s))

    def _handle_request(self, sender: int, request: TimeRequest) -> None:
        self._runtime.send(sender, TimeReply(request.sent_at_s, self._runtime.get_wall_time_s()))

    def _handle_reply(self, sender: int, reply: TimeReply) -> None:
        now_s, time_s = self._runtime.get_monotonic_s(), reply.wall_time_s
        if 0 <= now_s - reply.sent_at_s <= MAX_ROUND_TRIP_S:
            self._record_offset(sender, _Offset(time_s - now_s, time_s - reply.sent_at_s))

    def _record_offset(self, server: int, offset: _Offset) -> None:
        self._offsets[server] = offset
        offsets_s = sorted(item.max_s for item in self._offsets.values())
        # An even count has no median. The peers decide, as when only the leader is reachable.
        if len(offsets_s) % 2 == 0:
            offsets_s.remove(self._offsets[self._runtime.server_index].max_s)
        self._median_offset_s = offsets_s[len(offsets_s) // 2]
