"""The Unix time of a majority of the servers, so that a minority's wrong clocks have no effect."""

from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Set
from itertools import takewhile
from math import inf
from typing import Annotated, NamedTuple

import msgspec

from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.stale_readings import StaleReadings
from ruvera.runtime import call_periodically
from ruvera.serialization import Record

POLL_INTERVAL_S = timing.PEER_TIMEOUT_S
# A later reply has waited in a queue, and bounds the sender's clock too loosely.
MAX_ROUND_TRIP_S = 2 * timing.PEER_TIMEOUT_S
# A correct clock can lag this far behind a tick: by its own error, by that of the clock which dated
# the tick, and by the round trip of that reading.
MAX_CORRECT_LAG_S = 3 * MAX_ROUND_TRIP_S
# A clock has passed a time once this many consecutive readings imply it. They span three turns of
# the poll, so the readings of different clocks overlap in time.
LASTING_READING_COUNT = 4
# After a start, every peer is read at each poll. One that falls silent counts after this time.
MIN_READING_AGE_S = (LASTING_READING_COUNT - 1) * POLL_INTERVAL_S
# After clocks have stepped, additional polls read all of them within this time. They move only the
# median, so that they do not shorten how long a majority's error must last to close the election.
FAST_TURN_S = 20.0

UnixSeconds = Annotated[float, msgspec.Meta(ge=0, le=2**40)]


class TimeRequest(Record, frozen=True, tag="time_request"):
    """Asks for the receiver's Unix time. `sent_at_s` is the sender's monotonic time."""

    sent_at_s: float
    # The sender's Unix time, which shows a forward step before the receiver's next poll does.
    wall_time_s: UnixSeconds


class TimeReply(Record, frozen=True, tag="time_reply"):
    """The sender's Unix time when it read the request with `sent_at_s`."""

    sent_at_s: float
    wall_time_s: UnixSeconds
    # Whether the sender's readings of a majority of all clocks agree with `wall_time_s`.
    is_confirmed: bool = False


class _Reading(NamedTuple):
    """One server's `wall_time_s`, read between two monotonic times of this server."""

    sent_at_s: float
    received_at_s: float
    wall_time_s: float

    @property
    def min_offset_s(self) -> float:
        return self.wall_time_s - self.received_at_s

    @property
    def max_offset_s(self) -> float:
        return self.wall_time_s - self.sent_at_s


class _Median(NamedTuple):
    """The median's offset, and the result of `is_confirmed`, at one server's last reading."""

    computed_at_s: float
    offset_s: float
    is_confirmed: bool
    reading_offset_s: float


class MajorityTime:
    """Reads the peers' clocks in turn, so a server can misstate only its own.

    The clock of a silent server still counts, but without an error that the others showed.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._runtime = context.runtime
        self._readings: defaultdict[int, deque[_Reading]] = defaultdict(
            lambda: deque(maxlen=LASTING_READING_COUNT)
        )
        # The servers with fewer than LASTING_READING_COUNT readings.
        self._new_servers = set(range(context.manifest.server_count))
        # Each clock minus this server's monotonic time: the latest upper bound, and the lowest
        # lower bound in `_readings`.
        self._max_offsets_s: dict[int, float] = {}
        self._min_offsets_s: dict[int, float] = {}
        self._median_offset_s, self._passed_offset_s = 0.0, -inf
        # By how much the true time may exceed `get_passed_time_s`: 0, or above MAX_ROUND_TRIP_S.
        self.uncertainty_s = inf
        # The clocks that the ledger proves slow. Fewer of the others can then be wrong.
        self.slow_clock_count = 0
        self._last_medians: dict[int, _Median] = {}  # The oldest is first.
        self._silent_offsets_s: dict[int, float] = {}
        self._confirming_servers: set[int] = set()
        # It outlasts a restart of the peers that confirmed it.
        self._confirmed_offset_s: float | None = None
        self._poll_index = context.runtime.server_index
        self._stepped_servers: set[int] = set()
        self._fast_poll_until_s = -inf
        self._stale_readings = StaleReadings(context)
        # By server, `sent_at_s` of the last additional poll.
        self._fast_poll_times_s: dict[int, float] = {}
        self._read_own_clock()
        context.runtime.subscribe(TimeRequest, self._handle_request)
        context.runtime.subscribe(TimeReply, self._handle_reply)

    def start(self) -> None:
        """Start to poll the peers."""
        self._runtime.call_later(0.0, self._poll_peers)
        call_periodically(self._runtime, POLL_INTERVAL_S, self._poll_peers)

    def get_time_s(self) -> float:
        """Return the median of all clocks or, if unread ones would decide it, its lower bound.

        Without such a bound, an unread clock counts as this server's own.
        """
        return self._runtime.get_monotonic_s() + self._median_offset_s

    def get_passed_time_s(self) -> float:
        """Return the latest time that has passed whichever minority is wrong, or else -inf.

        Unlike the median, it takes no unread clock for right.
        """
        return self._runtime.get_monotonic_s() + self._passed_offset_s

    def get_max_time_s(self) -> float:
        """Return a time that has not passed whichever minority is wrong, or else inf."""
        return self.get_passed_time_s() + self.uncertainty_s if self.uncertainty_s < inf else inf

    def get_last_step_s(self) -> float:
        """Return the monotonic time of the last forward step of any clock, or -inf."""
        return self._stale_readings.last_step_at_s

    def is_awaiting_readings(self) -> bool:
        """Return whether this server's clock has stepped forward, and replies are outstanding.

        The machines may have been suspended, so call it before dating anything.
        """
        self._detect_own_step()
        age_s = self._runtime.get_monotonic_s() - self._stale_readings.own_step_at_s
        return age_s <= MAX_ROUND_TRIP_S and bool(self._find_stale_live_servers())

    def is_confirmed(self) -> bool:
        """Return whether a majority of all clocks has been read, and agrees with the median."""
        offsets_s, median_s = sorted(self._list_current_offsets_s()), self._median_offset_s
        start = bisect_left(offsets_s, -MAX_ROUND_TRIP_S, key=lambda item: item - median_s)
        stop = bisect_right(offsets_s, MAX_ROUND_TRIP_S, key=lambda item: item - median_s)
        return stop - start >= self._context.manifest.clock_majority

    def is_majority_before(self, time_s: float) -> bool:
        """Return whether a majority of all clocks is known to be before `time_s`."""
        offset_s = time_s - self._runtime.get_monotonic_s()
        server_count = sum(item < offset_s for item in self._max_offsets_s.values())
        return server_count >= self._context.manifest.clock_majority

    def are_clocks_past(self, time_s: float, clock_count: int) -> bool:
        """Return whether the median and all recent readings of `clock_count` clocks are past."""
        if self.get_time_s() < time_s:  # This spares all but the last ticks a scan of all clocks.
            return False
        now_s = self._runtime.get_monotonic_s()
        server_count = sum(
            now_s + offset_s >= time_s
            and now_s - self._readings[server][0].sent_at_s >= MIN_READING_AGE_S
            for server, offset_s in self._min_offsets_s.items()
        )
        return server_count >= clock_count

    def _list_current_offsets_s(self) -> list[float]:
        if not (stale_servers := self._stale_readings.find_stale_servers()):
            return list(self._max_offsets_s.values())
        return [item for i, item in self._max_offsets_s.items() if i not in stale_servers]

    def _find_stale_live_servers(self) -> set[int]:
        stale_servers = self._stale_readings.find_stale_servers()
        return stale_servers and stale_servers.intersection(self._context.replica.live_servers)

    def _poll_peers(self) -> None:
        self._detect_own_step()
        self._replace_silent_readings()
        self._read_own_clock()
        context, server_count = self._context, self._context.manifest.server_count
        # A failed probe routes the requests through the leader.
        if len(self._max_offsets_s) < server_count:
            for server in set(context.replica.live_servers).difference(self._max_offsets_s):
                context.liveness.probe_server(server)
        servers = context.replica.live_servers or range(server_count)
        receivers = self._new_servers.intersection(servers) if self._new_servers else set()
        self._poll_index += 1
        receivers.add(self._poll_index % server_count)
        now_s, turn_poll_count = (
            self._runtime.get_monotonic_s(),
            round(FAST_TURN_S / POLL_INTERVAL_S),
        )
        indexes = self._find_stale_live_servers()
        if now_s < self._fast_poll_until_s and turn_poll_count < server_count:
            indexes.update(range(self._poll_index % turn_poll_count, server_count, turn_poll_count))
        self._send_requests(receivers, indexes - receivers)

    def _send_requests(self, receivers: Set[int], additional_receivers: Set[int]) -> None:
        request = TimeRequest(self._runtime.get_monotonic_s(), self._runtime.get_wall_time_s())
        self._fast_poll_times_s.update(dict.fromkeys(additional_receivers, request.sent_at_s))
        self._runtime.broadcast(sorted(receivers | additional_receivers), request)

    def _replace_silent_readings(self) -> None:
        """Keep a silent server's clock error from adding up with later errors of other servers."""
        turn_s = self._context.manifest.server_count * POLL_INTERVAL_S
        oldest_s = self._runtime.get_monotonic_s() - turn_s - MAX_ROUND_TRIP_S
        items = self._last_medians.items()
        if not (medians := dict(takewhile(lambda x: x[1].computed_at_s < oldest_s, items))):
            return
        agreed_s = _find_agreed_offset_s(
            [item for server, item in self._max_offsets_s.items() if server not in medians],
            self._context.manifest.clock_majority,
        )
        for server, median in medians.items():
            # That median may have been the wrong one, so a majority of the others decides again.
            if agreed_s is not None:
                self._silent_offsets_s[server] = sorted(
                    [median.offset_s, median.reading_offset_s, agreed_s]
                )[1]
            offset_s = self._silent_offsets_s.get(server, median.offset_s)
            if median.is_confirmed or agreed_s is not None:
                self._max_offsets_s[server] = offset_s
            if readings := self._readings[server]:
                self._min_offsets_s[server] = min(
                    offset_s, *(item.min_offset_s for item in readings)
                )

    def _get_own_offset_s(self) -> float:
        return self._runtime.get_wall_time_s() - self._runtime.get_monotonic_s()

    def _read_own_clock(self) -> None:
        self._update_median(self._runtime.server_index, self._get_own_offset_s())

    def _detect_own_step(self) -> None:
        """After a forward step of this server's clock, announce it and read all peers' clocks."""
        own_index, now_s = self._runtime.server_index, self._runtime.get_monotonic_s()
        if not self._is_forward_step(own_index, self._get_own_offset_s()):
            return
        self._invalidate_readings(own_index, now_s)
        self._read_own_clock()
        self._send_requests(set(), set(range(self._context.manifest.server_count)) - {own_index})

    def _is_forward_step(self, server: int, offset_s: float) -> bool:
        return offset_s - self._max_offsets_s.get(server, inf) > MAX_ROUND_TRIP_S

    def _are_steps_known(self, monotonic_s: float) -> bool:
        """Return whether all steps and failures of the last suspension had reached every server."""
        return monotonic_s > self.get_last_step_s() + MAX_ROUND_TRIP_S

    def _invalidate_readings(self, stepped_server: int, step_at_s: float) -> None:
        self._stale_readings.record_step(stepped_server, step_at_s)
        self._confirming_servers.clear()
        self._confirmed_offset_s = None

    def _handle_request(self, sender: int, request: TimeRequest) -> None:
        self._detect_own_step()
        now_s, wall_time_s = self._runtime.get_monotonic_s(), self._runtime.get_wall_time_s()
        if self._is_forward_step(sender, request.wall_time_s - now_s):
            # Two servers must not answer each other's requests with requests without end.
            is_known = sender in self._stale_readings.find_stale_servers()
            self._invalidate_readings(sender, now_s)
            self._read_own_clock()
            self._send_requests(set(), set() if is_known else {sender})
        is_median = abs(wall_time_s - self.get_time_s()) <= MAX_ROUND_TRIP_S
        is_confirmed = is_median and self._are_steps_known(now_s) and self.is_confirmed()
        reply = TimeReply(request.sent_at_s, wall_time_s, is_confirmed)
        self._runtime.send(sender, reply)

    def _handle_reply(self, sender: int, reply: TimeReply) -> None:
        self._detect_own_step()
        now_s, readings = self._runtime.get_monotonic_s(), self._readings[sender]
        # The server that routes a reply can repeat it.
        is_new = not readings or reply.sent_at_s > readings[-1].sent_at_s
        if not (is_new and 0 <= now_s - reply.sent_at_s <= MAX_ROUND_TRIP_S):
            return
        reading = _Reading(reply.sent_at_s, now_s, reply.wall_time_s)
        if self._is_forward_step(sender, reading.max_offset_s):
            self._invalidate_readings(sender, reply.sent_at_s)
        if sender != self._runtime.server_index:
            self._stale_readings.record_reading(sender, reply.sent_at_s)
        self._confirming_servers.discard(sender)
        if reply.is_confirmed and self._are_steps_known(reply.sent_at_s):
            self._confirming_servers.add(sender)
        if reply.sent_at_s == self._fast_poll_times_s.get(sender):
            self._update_median(sender, reading.max_offset_s)
        else:
            self._record_reading(sender, reading)
        self._last_medians.pop(sender, None)
        self._last_medians[sender] = _Median(
            now_s, self._median_offset_s, self.is_confirmed(), reading.max_offset_s
        )
        self._silent_offsets_s.pop(sender, None)

    def _record_reading(self, server: int, reading: _Reading) -> None:
        readings = self._readings[server]
        readings.append(reading)
        if len(readings) == LASTING_READING_COUNT:
            self._new_servers.discard(server)
        self._min_offsets_s[server] = min(item.min_offset_s for item in readings)
        self._update_median(server, reading.max_offset_s)

    def _record_step(self, server: int) -> None:
        self._stepped_servers.add(server)
        is_credible = len(self._stepped_servers) > self._context.manifest.fault_limit
        if is_credible or server == self._runtime.server_index:
            self._stepped_servers.clear()
            duration_s = LASTING_READING_COUNT * FAST_TURN_S
            self._fast_poll_until_s = self._runtime.get_monotonic_s() + duration_s

    def _find_confirmed_offset_s(self) -> float | None:
        """Return the time of f + 1 peers that confirm it. They may know stopped servers' clocks."""
        peers = self._confirming_servers - {self._runtime.server_index}
        offsets_s = [self._max_offsets_s[server] for server in peers]
        agreed_s = _find_agreed_offset_s(offsets_s, self._context.manifest.fault_limit + 1)
        return agreed_s or self._confirmed_offset_s

    def _update_median(self, server: int, max_offset_s: float) -> None:
        if abs(max_offset_s - self._max_offsets_s.get(server, max_offset_s)) > MAX_ROUND_TRIP_S:
            self._record_step(server)
        self._max_offsets_s[server] = max_offset_s
        own_offset_s = self._max_offsets_s[self._runtime.server_index]
        # Otherwise the first peer to reply after a start would set the time alone.
        unread_count = self._context.manifest.server_count - len(self._max_offsets_s)
        self._confirmed_offset_s = self._find_confirmed_offset_s() if unread_count else None
        unread_offset_s = self._confirmed_offset_s or own_offset_s
        offsets_s = sorted([*self._max_offsets_s.values(), *[unread_offset_s] * unread_count])
        # An even count has no median, so the peers decide.
        if len(offsets_s) % 2 == 0:
            offsets_s.remove(own_offset_s)
        self._median_offset_s = offsets_s[len(offsets_s) // 2]
        self._update_bounds()

    def _update_bounds(self) -> None:
        """Bound the true time: of any `minority + 1` clocks, at least one is right."""
        manifest, offsets_s = self._context.manifest, sorted(self._max_offsets_s.values())
        proved_s = self._context.state.voting_ticks.get_proved_time_s() - MAX_CORRECT_LAG_S
        slow_count = bisect_left(offsets_s, proved_s - self._runtime.get_monotonic_s())
        minority = manifest.server_count - manifest.clock_majority
        # With more, the ticks are wrong.
        self.slow_clock_count = slow_count if slow_count <= minority else 0
        # The malicious servers of a bare quorum may never answer.
        min_count = min(
            minority - self.slow_clock_count + 1, manifest.quorum - manifest.fault_limit
        )
        current_s = sorted(self._list_current_offsets_s())
        max_offset_s = current_s[minority] if len(current_s) > minority else inf
        offsets_s = offsets_s[self.slow_clock_count - minority - 1 :]
        passed_offset_s = offsets_s[0] if len(offsets_s) >= min_count else -inf
        self._passed_offset_s = max(passed_offset_s, self._confirmed_offset_s or -inf)
        uncertainty_s = min(max_offset_s, self._confirmed_offset_s or inf) - self._passed_offset_s
        self.uncertainty_s = uncertainty_s if uncertainty_s > MAX_ROUND_TRIP_S else 0.0
        if self._passed_offset_s > -inf and (self.uncertainty_s or self.slow_clock_count):
            self._median_offset_s = self._passed_offset_s


def _find_agreed_offset_s(offsets_s: list[float], min_count: int) -> float | None:
    """Return the lowest offset with which `min_count` of `offsets_s` agree, if any."""
    offsets_s = sorted(offsets_s)
    pairs = zip(offsets_s, offsets_s[min_count - 1 :], strict=False)
    return next((low for low, high in pairs if high - low <= MAX_ROUND_TRIP_S), None)
