"""Whether this server still reaches another region, known before the leader could tell it."""

from collections import deque
from collections.abc import Callable
from math import inf

from ruvera.consensus.replica import Replica
from ruvera.election.manifest import Manifest
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.probes import MIN_TIMEOUT_TICK_COUNT, ProbeWait, RegionProbe, RegionReply
from ruvera.node.timing import (
    DEVICE_TIMEOUT_S,
    FAILURE_DETECTION_S,
    PEER_TIMEOUT_S,
    TICK_INTERVAL_S,
)
from ruvera.runtime import ConditionalTimer, Runtime

# Above the usual time between two commits at peak, so that a busy server sends no probes.
CONTACT_LIFETIME_S = 2 * TICK_INTERVAL_S
# A busy server still probes at this interval, so that its timeout follows the network.
CALIBRATION_INTERVAL_S = 3 * DEVICE_TIMEOUT_S
MAX_CALLBACK_COUNT = 256
# Commits are late when the leader is busy, so the first probes must not add to its load.
LEADER_PROBE_TICK_COUNT = 2


class ConnectivityMonitor:
    """Takes every commit as contact with the other regions, and probes them only between commits.

    A lost leader stops the commits too, but the probes are then answered.
    """

    def __init__(
        self, runtime: Runtime, manifest: Manifest, replica: Replica, machine: ElectionMachine
    ) -> None:
        # The region whose reply to the latest probes came first.
        self.nearest_region: int | None = None
        self._runtime = runtime
        self._replica = replica
        self._regions = [server.region for server in manifest.servers]
        self._own_region = self._regions[runtime.server_index]
        self._contact_s = self._next_calibration_s = -inf
        self._last_commit_s = self._backlog_end_s = -inf
        self._wait = ProbeWait(runtime)
        self._callbacks: deque[Callable[[], None]] = deque(maxlen=MAX_CALLBACK_COUNT)
        self._timer = ConditionalTimer(
            runtime, TICK_INTERVAL_S, self._handle_tick, lambda: self._wait.is_pending
        )
        runtime.subscribe(RegionProbe, self._handle_probe)
        runtime.subscribe(RegionReply, lambda sender, _: self._handle_reply(sender))
        machine.subscribe_commits(self._handle_commit)

    def is_isolated(self) -> bool:
        """Return whether the probes have timed out. A call starts them if contact is not recent."""
        return not self._confirm_contact() and self._wait.count_remaining_ticks() <= 0

    def is_silent(self) -> bool:
        """Return `is_isolated` for a timeout of at least PEER_TIMEOUT_S, which allows for lag.

        With one region there is nothing to probe, so this is the lack of a leader's rounds.
        """
        if len(set(self._regions)) == 1:
            return self._replica.contact_age_s >= 2 * FAILURE_DETECTION_S
        return self.is_isolated() and self._wait.tick_count * TICK_INTERVAL_S >= PEER_TIMEOUT_S

    def call_when_connected(self, callback: Callable[[], None]) -> None:
        """Run `callback` now if contact is recent, and otherwise after a probe's reply.

        It is dropped a tick before `is_isolated` becomes true, so that it never runs while some
        of the region's gateways have already released their devices.
        """
        if self._confirm_contact():
            callback()
        elif self._wait.count_remaining_ticks() > 1:
            self._callbacks.append(callback)

    def _confirm_contact(self) -> bool:
        if self._runtime.get_monotonic_s() - self._contact_s < CONTACT_LIFETIME_S:
            return True
        self._start_probes()
        return not self._wait.is_pending

    def _start_probes(self) -> None:
        if not self._wait.is_pending:
            self._next_calibration_s = self._runtime.get_monotonic_s() + CALIBRATION_INTERVAL_S
            self._wait.start()
            self._timer.start()
            self._send_probes()

    def _handle_tick(self) -> None:
        self._wait.record_tick()
        if self._wait.count_remaining_ticks() <= 1:
            self._callbacks.clear()
        self._send_probes()

    def _send_probes(self) -> None:
        """Probe one server of each other region, then also the leader, which may reach them."""
        replica, runtime = self._replica, self._runtime
        servers = replica.live_servers if replica.is_live else range(len(self._regions))
        remote_servers: dict[int, list[int]] = {}
        for server in servers:
            if self._regions[server] != self._own_region:
                remote_servers.setdefault(self._regions[server], []).append(server)
        if not remote_servers:
            self._handle_reply(runtime.server_index)  # This region is a quorum by itself.
            return
        receivers = {runtime.rng.choice(group) for group in remote_servers.values()}
        is_overdue = self._wait.tick_count >= LEADER_PROBE_TICK_COUNT
        if is_overdue and replica.leader_index is not None and not replica.is_leader:
            receivers.add(replica.leader_index)
        runtime.broadcast(sorted(receivers), RegionProbe())

    def _handle_probe(self, sender: int, _message: RegionProbe) -> None:
        if self._regions[sender] != self._own_region:
            self._runtime.send(sender, RegionReply())
        elif self._replica.is_leader:
            self.call_when_connected(lambda: self._runtime.send(sender, RegionReply()))

    def _handle_commit(self) -> None:
        # After a pause, old commits precede the round that says whether this server was replaced.
        now_s = self._runtime.get_monotonic_s()
        if now_s - self._last_commit_s >= MIN_TIMEOUT_TICK_COUNT * TICK_INTERVAL_S:
            self._backlog_end_s = now_s + TICK_INTERVAL_S
        self._last_commit_s = now_s
        if now_s < self._backlog_end_s:
            return
        self._record_contact()
        self._wait.tick_count = 0
        if self._contact_s >= self._next_calibration_s and self._replica.is_ready:
            self._start_probes()

    def _handle_reply(self, sender: int) -> None:
        if self._wait.is_pending and self._regions[sender] != self._own_region:
            self.nearest_region = self._regions[sender]
        self._record_contact()
        self._wait.record_reply()

    def _record_contact(self) -> None:
        self._contact_s = self._runtime.get_monotonic_s()
        while self._callbacks:
            self._runtime.call_later(0, self._callbacks.popleft())
