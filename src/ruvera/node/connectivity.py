"""Whether this server still reaches another region, known before the leader could tell it."""

from collections import deque
from collections.abc import Callable
from math import inf

from ruvera.consensus.replica import Replica
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.timing import FAILURE_DETECTION_S, TICK_INTERVAL_S
from ruvera.runtime import ConditionalTimer, Runtime
from ruvera.serialization import Record

# Above the usual time between two commits at peak, so that a busy server sends no probes.
CONTACT_LIFETIME_S = 2 * TICK_INTERVAL_S
# Three sets of probes, since TCP may have to resend any one of them.
MIN_PROBE_TIMEOUT_S = 3 * TICK_INTERVAL_S
# On a slow network or under overload, the timeout is a multiple of the longest recent round trip.
ROUND_TRIP_FACTOR = 3
ROUND_TRIP_DECAY_FACTOR = 0.8
MAX_CALLBACK_COUNT = 256


class RegionProbe(Record, frozen=True, tag="region_probe"):
    """Asks for a RegionReply. A server of the sender's region answers only if it is connected."""


class RegionReply(Record, frozen=True, tag="region_reply"):
    """Shows that its receiver reaches another region."""


class ConnectivityMonitor:
    """Takes every commit as contact with the other regions, and probes them only between commits.

    A lost leader stops the commits too, but the probes are then answered.
    """

    def __init__(
        self, runtime: Runtime, manifest: Manifest, replica: Replica, machine: ElectionMachine
    ) -> None:
        self._runtime = runtime
        self._replica = replica
        self._regions = [server.region for server in manifest.servers]
        self._own_region = self._regions[runtime.server_index]
        self._contact_s = self._probe_start_s = -inf
        # Summed over ticks, so that this server's own stalls do not count. None without probes.
        self._wait_s: float | None = None
        self._peak_round_trip_s = 0.0
        self._callbacks: deque[Callable[[], None]] = deque(maxlen=MAX_CALLBACK_COUNT)
        self._timer = ConditionalTimer(
            runtime, TICK_INTERVAL_S, self._handle_tick, lambda: self._wait_s is not None
        )
        runtime.subscribe(RegionProbe, self._handle_probe)
        runtime.subscribe(RegionReply, lambda *_: self._handle_reply())
        machine.subscribe(lambda *_: self._handle_commit())

    def is_isolated(self) -> bool:
        """Return whether the probes have timed out. A call starts them if contact is not recent."""
        return not self._confirm_contact() and (self._wait_s or 0.0) >= self._get_timeout_s()

    def call_when_connected(self, callback: Callable[[], None]) -> None:
        """Run `callback` now if contact is recent, and otherwise after a probe's reply.

        It is dropped a tick before `is_isolated` becomes true, so that it never runs while some
        of the region's gateways have already released their devices.
        """
        if self._confirm_contact():
            callback()
        elif not self._is_timeout_near():
            self._callbacks.append(callback)

    def _confirm_contact(self) -> bool:
        if self._runtime.get_monotonic_s() - self._contact_s < CONTACT_LIFETIME_S:
            return True
        self._start_probes()
        return self._wait_s is None

    def _start_probes(self) -> None:
        if self._wait_s is None:
            self._wait_s, self._probe_start_s = 0.0, self._runtime.get_monotonic_s()
            self._timer.start()
            self._send_probes()

    def _get_timeout_s(self) -> float:
        timeout_s = max(MIN_PROBE_TIMEOUT_S, ROUND_TRIP_FACTOR * self._peak_round_trip_s)
        return min(timeout_s, FAILURE_DETECTION_S)

    def _is_timeout_near(self) -> bool:
        return (self._wait_s or 0.0) + TICK_INTERVAL_S >= self._get_timeout_s()

    def _handle_tick(self) -> None:
        self._wait_s = (self._wait_s or 0.0) + TICK_INTERVAL_S
        if self._is_timeout_near():
            self._callbacks.clear()
        self._send_probes()

    def _send_probes(self) -> None:
        """Probe one server of each other region, and the leader, in case only it reaches them."""
        replica, runtime = self._replica, self._runtime
        servers = replica.live_servers if replica.is_live else range(len(self._regions))
        remote_servers: dict[int, list[int]] = {}
        for server in servers:
            if self._regions[server] != self._own_region:
                remote_servers.setdefault(self._regions[server], []).append(server)
        if not remote_servers:
            self._handle_reply()  # This region is a quorum by itself.
            return
        receivers = {runtime.rng.choice(group) for group in remote_servers.values()}
        if replica.leader_index is not None and not replica.is_leader:
            receivers.add(replica.leader_index)
        runtime.broadcast(sorted(receivers), RegionProbe())

    def _handle_probe(self, sender: int, _message: RegionProbe) -> None:
        if self._regions[sender] != self._own_region:
            self._runtime.send(sender, RegionReply())
        elif self._replica.is_leader:
            self.call_when_connected(lambda: self._runtime.send(sender, RegionReply()))

    def _handle_commit(self) -> None:
        self._record_contact()
        if self._wait_s is not None:
            self._wait_s = 0.0
        elif self._probe_start_s == -inf and self._replica.is_ready:
            self._start_probes()  # Measures the round trip before a timeout depends on it.

    def _handle_reply(self) -> None:
        self._record_contact()
        round_trip_s = self._contact_s - self._probe_start_s
        # A longer wait was an outage, not a delay.
        if self._wait_s is not None and round_trip_s < FAILURE_DETECTION_S:
            decayed_s = ROUND_TRIP_DECAY_FACTOR * self._peak_round_trip_s
            self._peak_round_trip_s = max(round_trip_s, decayed_s)
        self._wait_s = None

    def _record_contact(self) -> None:
        self._contact_s = self._runtime.get_monotonic_s()
        while self._callbacks:
            self._runtime.call_later(0, self._callbacks.popleft())
