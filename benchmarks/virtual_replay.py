"""An election of production servers, trustees and voter clients in virtual time, with faults."""

import asyncio
import sys
from collections.abc import Callable, Hashable, Iterable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any

from msgspec.structs import replace

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.consensus.replica import initialize_storage
from ruvera.crypto.signing import verify_signature
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.entries import Entry, SubtotalCommitted, Verdict
from ruvera.election.manifest import ServerInfo
from ruvera.errors import InvariantError
from ruvera.node.node import TallyNode
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S
from ruvera.protocol.evidence import verify_draft
from ruvera.protocol.roster import derive_cluster, verify_certificate, verify_members
from ruvera.runtime import Runtime, Storage
from ruvera.serialization import Record, encode
from ruvera.simulator.behaviors import DEVICE_CLASSES
from ruvera.simulator.device_runner import run_until_departure
from ruvera.simulator.election_setup import DEFAULT_TRUSTEE_COUNT
from ruvera.simulator.link import DeviceLink, DeviceVanishedError
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.election import SimulatedDevice, step_wall_clocks
from tests.simulation.harness.trustees import SimulatedTrustee
from tests.simulation.harness.world import START_WALL_TIME_S, Conditions, Host, World
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.elections import create_test_election

REGION_ROUND_TRIPS_MS = ((0, 30, 60, 90), (30, 0, 50, 70), (60, 50, 0, 40), (90, 70, 40, 0))
GRACE_S = 30
TRACE_START_S = 25.0
VOTING_PERIOD_S = 86_400
FAULT_KINDS = ("kill", "pause", "cut")
# Linux adds this to the round trip, and doubles the sum each time that a segment is lost again.
MIN_RETRANSMISSION_TIMEOUT_S = 0.2
MEAN_STALL_INTERVAL_S = 1.0
SUSPICION_POLL_INTERVAL_S = 0.02


@dataclass(frozen=True)
class Disturbance:
    """Delays of working servers. None of them should be mistaken for a failure."""

    loss_share: float = 0.0
    jitter_ms: float = 0.0
    mean_stall_ms: float = 0.0


@dataclass(eq=False)
class TimedDevice(SimulatedDevice):
    """A device with the times of its cast and of the first frame of each type."""

    deal_compute_ms: int = 0
    false_response_time_ms: int | None = None
    exposure_counts: set[int] = field(default_factory=set)
    frame_times_s: dict[type, float] = field(default_factory=dict)

    @property
    def is_exposed(self) -> bool:
        """Whether an abort has raised the exposure count. A repeated cast may begin with one."""
        return len(self.exposure_counts) > 1

    @property
    def cast_s(self) -> float:
        """The time from which the Hello reaches the gateway at the row's arrival time.

        Otherwise the slowest devices of a short trace would join after all others have left.
        """
        round_trip_count = 1 if self.row.reading_s else CONNECT_ROUND_TRIP_COUNT + 1
        return TRACE_START_S + self.row.arrival_s - round_trip_count * self.row.rtt_ms / 1000


class TimedSocket(DeviceSocket):
    """Applies the compute time of `device`, and its false response time if it has one."""

    device: TimedDevice

    async def send(self, frame: bytes) -> None:
        compute_ms, false_time_ms = self.device.deal_compute_ms, self.device.false_response_time_ms
        match decoded := (compute_ms or false_time_ms) and frames.decode_device_frame(frame):
            case frames.Hello():
                response_time_ms = false_time_ms or decoded.response_time_ms + compute_ms
                frame = encode(replace(decoded, response_time_ms=response_time_ms))
            case frames.Deal():
                await asyncio.sleep(compute_ms / 1000)
        await super().send(frame)


class Replay(World[TallyNode]):
    """One election in four regions, without the simulation tests' expensive monitors."""

    def __init__(
        self,
        seed: int,
        server_count: int,
        roll_size: int,
        close_s: float = VOTING_PERIOD_S,
        region_delay_factor: float = 1.0,
        grace_s: int = GRACE_S,
    ) -> None:
        self._region_delay_factor = region_delay_factor
        self.election = create_test_election(
            server_count,
            roll_size,
            closes_at_s=START_WALL_TIME_S + min(close_s, VOTING_PERIOD_S),
            grace_s=grace_s,
            trustee_count=DEFAULT_TRUSTEE_COUNT,
        )
        regions = [server.region for server in self.election.manifest.servers]
        super().__init__(seed, regions, self._boot_node, Conditions(jitter_fraction=0.05))
        for host in self.hosts:
            initialize_storage(host.disk, self.election.manifest)
            host.start()
        self.disturbance = Disturbance()
        self.leader_change_count = self.eviction_count = 0
        self.entries: list[Entry] = []
        self.contexts = [node.context for node in self.list_programs()]
        self._sockets: list[DeviceSocket] = []
        self._paused_hosts: list[Host[TallyNode]] = []
        self._entry_count = 0
        for context in self.contexts[-2:]:  # One of two regions survives.
            context.machine.subscribe(self._record_entry)

    def start_trustees(self) -> ExitStack:
        """Run the trustees until the returned context exits."""
        stack, election = ExitStack(), self.election
        for identity in election.trustee_identities:
            stack.enter_context(SimulatedTrustee(self, election.manifest, election.roll, identity))
        return stack

    def transmit_message(self, sender: int, receiver: int, message: Record, data: bytes) -> None:
        """Delay `message` as TCP does: a lost segment also holds back the link's later ones."""
        regions, disturbance = (
            (self.hosts[sender].region, self.hosts[receiver].region),
            self.disturbance,
        )
        round_trip_ms = self._region_delay_factor * REGION_ROUND_TRIPS_MS[regions[0]][regions[1]]
        round_trip_s = max(round_trip_ms, 1) / 1000
        delay_s = round_trip_s / 2
        if disturbance.jitter_ms and regions[0] != regions[1]:
            delay_s += self.rng.uniform(0, disturbance.jitter_ms / 1000)
        timeout_s = MIN_RETRANSMISSION_TIMEOUT_S + round_trip_s
        while disturbance.loss_share and self.rng.random() < disturbance.loss_share:
            delay_s, timeout_s = delay_s + timeout_s, 2 * timeout_s
        self.conditions.local_delay_s = self.conditions.remote_delay_s = delay_s
        super().transmit_message(sender, receiver, message, data)

    def open_election(self, leader_region: int) -> None:
        """Run until every server has the election key, under a leader in region 0 or 1."""
        self.run_until(lambda: all(context.state.election_key for context in self.contexts), 30)
        while (leader := self.hosts[self.contexts[0].replica.leader_index]).region != leader_region:
            leader.pause()
            self.run_for(3)
            leader.resume()
            self.run_for(2)

    def start_disturbance(self, disturbance: Disturbance) -> None:
        """Apply `disturbance` to every server from now on."""
        self.disturbance = disturbance
        for host in self.hosts if disturbance.mean_stall_ms else ():
            self._schedule_stall(host)

    def count_suspicions(self, term: int = 0, live_servers: Iterable[int] = ()) -> None:
        """From now on, count new leaders and the servers that leave the list of live ones."""
        replicas = [node.context.replica for node in self.list_programs()]
        for replica in replicas:
            if replica.is_leader and replica.term >= term:
                self.leader_change_count += 0 < term < replica.term
                self.eviction_count += len(set(live_servers).difference(replica.live_servers))
                term, live_servers = replica.term, replica.live_servers
        self.schedule(SUSPICION_POLL_INTERVAL_S, self.count_suspicions, term, live_servers)

    async def run_device(self, device: TimedDevice, rng: Random) -> None:
        """Cast the ballot of `device`, and resume it if the device vanishes and returns."""
        row, store = device.row, MemoryStateStore()
        link = DeviceLink(row.rtt_ms / 1000, row.vanish_at, partial(self._open_socket, device))
        start_s = device.cast_s - (row.reading_s or 0)
        casts = ((start_s - self.now_s, row.choice), (row.return_after_s, None))

        def record_deposit(progress: CastProgress) -> None:
            if progress.deposit_proof and device.deposit_s is None:
                device.deposit_s = self.now_s

        for delay_s, choice in casts:
            if device.result is not None or delay_s is None:
                break
            await asyncio.sleep(delay_s)
            client = VoterClient(
                self.election.manifest,
                self.contexts[0].state.election_key,
                self.election.credentials[row.voter_index],
                store,
                region=row.region,
                connector=link.connect,
                device_class=DEVICE_CLASSES[row.behavior],
                on_progress=record_deposit,
                rng=rng,
                wall_clock=lambda: START_WALL_TIME_S + self.now_s,
            )
            with suppress(DeviceVanishedError):
                if row.reading_s and choice is not None:
                    await client.open()
                    await asyncio.sleep(device.cast_s - self.now_s)
                cast = client.cast(choice if device.commitment_digests else row.choice)
                leave_after_s = None if choice is None else row.leave_after_s
                device.result = await run_until_departure(cast, link, leave_after_s)
            device.has_vanished |= device.result is None
            device.commitment_digests = client.device.commitment_digests
        device.finish_s = self.now_s

    def inject_fault(self, kind: str, region: int) -> None:
        """Kill the servers of `region`, pause them, or cut them off from the other servers."""
        hosts = [host for host in self.hosts if host.region == region]
        if kind == "cut":
            self.isolate_servers(host.index for host in hosts)
        elif kind == "pause":
            self._paused_hosts = hosts
            for host in hosts:
                host.pause()
        else:
            for socket in self._sockets:
                if socket.host.region == region:
                    socket.close_server_side()
            for host in hosts:
                host.crash()
            self.contexts = [host.program.context for host in self.hosts if host.program]

    def end_fault(self) -> None:
        """Heal the cut or end the pause. Killed servers stay down."""
        self.heal_partitions()
        while self._paused_hosts:
            self._paused_hosts.pop().resume()

    def verify_count(self, devices: list[TimedDevice]) -> None:
        """Close the election, and compare every server's result with the counted choices."""
        manifest = self.election.manifest
        step_wall_clocks(self, max(manifest.closes_at_s - START_WALL_TIME_S - self.now_s, 0))
        timeout_s = 5 * manifest.grace_s
        self.run_until(lambda: all(context.state.counts for context in self.contexts), timeout_s)
        self.run_until(lambda: all(device.finish_s for device in devices), CAST_TIMEOUT_S, 1)
        subtotals = [item.subtotal for item in self.entries if isinstance(item, SubtotalCommitted)]
        digests = {
            voter: subtotal.get_commitment_digest(voter)
            for subtotal in subtotals
            for voter in subtotal.voter_indexes
        }
        expected = [0] * len(self.election.manifest.options)
        for device in devices:
            voter = device.row.voter_index
            if device.has_receipt and voter not in digests:
                raise InvariantError(f"voter {voter} has a receipt but is in no subtotal")
            expected[device.row.choice] += digests.get(voter) in device.commitment_digests
        for context in self.contexts:
            if list(context.state.counts) != expected:
                raise InvariantError(f"counts are {context.state.counts}, expected {expected}")

    def _schedule_stall(self, host: Host[TallyNode]) -> None:
        """Model an overloaded event loop: `host` stops for exponentially distributed times."""

        def start_stall() -> None:
            if mean_stall_ms := self.disturbance.mean_stall_ms:
                host.pause()
                self.schedule(self.rng.expovariate(1000 / mean_stall_ms), end_stall)

        def end_stall() -> None:
            if host not in self._paused_hosts:
                host.resume()
                self._schedule_stall(host)

        self.schedule(self.rng.expovariate(1 / MEAN_STALL_INTERVAL_S), start_stall)

    def _boot_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        identity = self.election.identities[runtime.server_index]
        node = TallyNode(
            runtime,
            storage,
            self.election.manifest,
            self.election.roll,
            identity,
            MemoryKeyDirectoryStore(),
        )
        node.start()
        return node

    def _record_entry(self, index: int, entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted and index >= self._entry_count:
            self._entry_count = index + 1
            self.entries.append(entry)

    async def _open_socket(self, device: TimedDevice, server: ServerInfo) -> TimedSocket:
        def record_frame(_socket: DeviceSocket, frame: Frame) -> None:
            device.frame_times_s.setdefault(type(frame), self.now_s)
            if isinstance(frame, frames.Hello):
                device.exposure_counts.add(frame.join.header.exposure_count)

        host = self.hosts[self.election.manifest.servers.index(server)]
        while host.runtime is not None and not host.is_running:
            await asyncio.sleep(0.05)  # A paused process completes no TLS handshake.
        socket = TimedSocket(host, record_frame)
        socket.device = device
        self._sockets.append(socket)
        return socket


def memoize_function(function: Callable[..., Any], get_key: Callable[..., Hashable]) -> None:
    """Replace the pure `function` by a cached one in every product module that imports it."""
    results: dict[Hashable, Any] = {}

    def call_cached(*arguments: Any) -> Any:
        key = get_key(*arguments)
        with suppress(KeyError):
            return results[key]
        if len(results) >= 4096:
            results.clear()
        return results.setdefault(key, function(*arguments))

    for name, module in sys.modules.items():
        if name.startswith("ruvera.") and getattr(module, function.__name__, None) is function:
            setattr(module, function.__name__, call_cached)


def memoize_verification() -> None:
    """Verify each distinct input once, not once for each simulated device and server."""
    memoize_function(verify_signature, lambda *arguments: arguments)
    memoize_function(verify_certificate, lambda *arguments: arguments)
    memoize_function(verify_checkpoint, lambda _manifest, checkpoint, *_: checkpoint)
    memoize_function(verify_members, lambda _manifest, roster, _own_position: roster)
    memoize_function(derive_cluster, lambda _manifest, nonce, headers: (nonce, *headers))
    memoize_function(verify_draft, lambda _manifest, _key, data, *_: data)
