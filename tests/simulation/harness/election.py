"""A whole election on the simulated world, with the production servers and voter client."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass, field, replace
from functools import cache
from random import Random
from typing import Any

from msgspec import structs

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import CastProgress, VoterClient
from ruvera.consensus.store import initialize_storage
from ruvera.crypto.group import Point
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, is_valid_checkpoint
from ruvera.election.entries import GraceEnded
from ruvera.election.manifest import DEFAULT_GRACE_S, Manifest, ServerInfo
from ruvera.election.question import Question
from ruvera.election.receipt import verify_election_key
from ruvera.ledger.state import ElectionState
from ruvera.ledger.ticks import VOTING_TICK_INTERVAL_S, TimeRange
from ruvera.node.node import TallyNode
from ruvera.protocol.device import Device
from ruvera.protocol.frames import Hello, decode_device_frame
from ruvera.protocol.outcome import CastResult, Outcome
from ruvera.runtime import Runtime, Storage
from ruvera.simulator.behaviors import DEVICE_CLASSES
from ruvera.simulator.device_runner import run_until_departure
from ruvera.simulator.link import DeviceLink, DeviceVanishedError
from ruvera.simulator.workload import TraceChoice, TraceRow, format_choice, parse_choice
from tests.simulation.harness.deposit_monitor import DepositMonitor
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.event_loop import VirtualEventLoop
from tests.simulation.harness.ledger_monitor import LedgerMonitor
from tests.simulation.harness.outcome_monitor import OutcomeMonitor
from tests.simulation.harness.privacy_monitor import PrivacyMonitor
from tests.simulation.harness.recovery_monitor import RecoveryMonitor
from tests.simulation.harness.time_monitor import TimeMonitor
from tests.simulation.harness.trustees import SimulatedTrustee
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import START_WALL_TIME_S, Host, World
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.elections import TestElection, create_test_election
from tests.support.questions import generate_answers

ROLL_SIZE = 1024
VOTING_PERIOD_S = 86_400
# The voting period starts before the run does, so that a small clock error refuses no voter.
OPENED_BEFORE_START_S = 60
CONNECT_RETRY_INTERVAL_S = 1.0
# The first voters of an election deposit, until the ledger has this many exclusive deposits.
RESERVE_SIZE = 12


@dataclass(eq=False)
class SimulatedDevice:
    """One device and what its voter saw. `finish_s` is None while the cast is in progress."""

    row: TraceRow
    vote_again_after_s: float | None = None
    clock_offset_s: float = 0.0
    is_exclusive: bool = False  # It deposits exclusively, even beside a full reserve.
    # Fixed when the device starts, so that `schedule_close` does not step a running cast's clock.
    wall_time_origin_s: float | None = None
    store: MemoryStateStore = field(default_factory=MemoryStateStore)
    result: CastResult | None = None
    commitment_digests: tuple[bytes, ...] = ()
    # A device without `reading_s` has no client until the election key exists.
    key_wait_s: float = 0.0
    has_vanished: bool = False
    return_s: float | None = None
    deposit_s: float | None = None  # when the client first verified the proof of a deposit
    finish_s: float | None = None
    cast_intervals_s: list[tuple[float, float]] = field(default_factory=list)  # of answered casts

    @property
    def has_receipt(self) -> bool:
        """Whether the client verified a receipt for this voter."""
        return self.result is not None and self.result.receipt is not None


@cache
def _create_configuration(
    server_count: int,
    option_count: int,
    grace_s: float,
    fault_limit: int | None,
    questions: tuple[Question, ...],
    trustee_count: int,
) -> TestElection:
    return create_test_election(
        server_count,
        ROLL_SIZE,
        option_count,
        opens_at_s=START_WALL_TIME_S - OPENED_BEFORE_START_S,
        closes_at_s=START_WALL_TIME_S + VOTING_PERIOD_S,
        grace_s=grace_s,
        fault_limit=fault_limit,
        questions=questions,
        trustee_count=trustee_count,
    )


def step_wall_clocks(world: World[TallyNode], step_s: float) -> None:
    """Move every wall clock forward by `step_s`, as if that time had passed."""
    world.wall_time_origin_s += step_s
    # A server reads one peer's clock a second, so its earlier readings need the same step.
    for time in (host.program.clock._time for host in world.hosts if host.program):
        for server, median in time._last_medians.items():
            time._last_medians[server] = median._replace(
                offset_s=median.offset_s + step_s, reading_offset_s=median.reading_offset_s + step_s
            )
        for server in time._silent_offsets_s:
            time._silent_offsets_s[server] += step_s
        if time._confirmed_offset_s is not None:
            time._confirmed_offset_s += step_s
        for server, readings in time._readings.items():
            for _ in range(len(readings)):
                item = readings.popleft()
                time._record_reading(server, item._replace(wall_time_s=item.wall_time_s + step_s))


class SimulatedElection(AbstractContextManager["SimulatedElection"]):
    """Starts initialized servers. The monitors check every event until the context exits.

    `wait_until_open` lets `reserve_devices` fill the reserve, so that a test's own devices form
    peer clusters. The trustees start at the end of the grace, unless a test calls
    `start_trustees`. Until then they cost no time, and do not mirror the ledger.
    """

    malicious_servers: frozenset[int] = frozenset()
    # If there are any, they replace the one question with `option_count` options.
    questions: tuple[Question, ...] = ()
    trustee_count = 4
    has_trustee_key = False
    fills_reserve = True

    def __init__(
        self,
        seed: int,
        server_count: int,
        option_count: int = 2,
        grace_s: float = DEFAULT_GRACE_S,
        fault_limit: int | None = None,
    ) -> None:
        self.configuration = _create_configuration(
            server_count, option_count, grace_s, fault_limit, self.questions, self.trustee_count
        )
        if self.has_trustee_key:
            manifest = structs.replace(self.configuration.manifest, has_trustee_key=True)
            self.configuration = replace(self.configuration, manifest=manifest)
        self.manifest = self.configuration.manifest
        self.rng = Random(f"election/{seed}")
        self.world = World(
            seed, [server.region for server in self.manifest.servers], self._boot_node
        )
        self.ledger = self._create_ledger_monitor()
        self.privacy = PrivacyMonitor(self.manifest)
        self.outcomes = OutcomeMonitor(self.world)
        self.time = TimeMonitor(self)
        self.deposits = DepositMonitor(self)
        self.losses = RecoveryMonitor(self)
        monitors = (self.ledger, self.privacy, self.outcomes, self.deposits)
        self.frame_observers = [monitor.check_frame for monitor in monitors]
        # A key directory survives the loss of its data directory.
        self.key_stores = [MemoryKeyDirectoryStore() for _ in range(server_count)]
        self.devices: list[SimulatedDevice] = []
        self.reserve_devices: list[SimulatedDevice] = []
        self.trustees: list[SimulatedTrustee] = []
        self.corrupt_trustees: set[int] = set()
        self._exit_stack = ExitStack()
        self.sockets: list[DeviceSocket] = []
        self.marked_voters: set[int] = set()  # for whom the officer has submitted a postal mark
        self.paper_counts: tuple[tuple[int, ...], ...] = ()  # by question, once they are entered
        self.fault_names: list[str] = []
        self.fault_intervals_s: list[tuple[float, float]] = []
        self.timely_voter_counts: Counter[str] = Counter()  # by outcome, once there is a result
        self.unreachable_servers: set[int] = set()  # for devices only
        self.close_s: float = VOTING_PERIOD_S
        self._skipped_ranges = [TimeRange(self.manifest.opens_at_s, START_WALL_TIME_S)]
        self._loop = VirtualEventLoop(self.world)
        self._tasks: dict[SimulatedDevice, asyncio.Task[None]] = {}
        self._election_key: Point | None = None
        self._unused_voters = iter(range(ROLL_SIZE))
        self._powered_off_servers: set[int] = set()
        for host in self.world.hosts:
            initialize_storage(host.disk, self.manifest)
            host.start()

    def __exit__(self, *exception_info: object) -> None:
        self.frame_observers.clear()
        self._exit_stack.close()
        for host in self.world.hosts:
            host.crash()
        self._loop.close()

    def list_honest_hosts(self) -> list[Host[TallyNode]]:
        """Return the hosts of the servers that are not malicious."""
        return [host for host in self.world.hosts if host.index not in self.malicious_servers]

    def list_honest_nodes(self) -> list[TallyNode]:
        """Return the nodes that run on those hosts and are not paused."""
        return [host.program for host in self.list_honest_hosts() if host.is_running]

    def get_state(self) -> ElectionState:
        """Return the most advanced committed state of any running server."""
        states = (node.context.state for node in self.list_honest_nodes())
        return max(states, key=lambda state: state.size)

    def find_leader(self) -> int | None:
        """Return the index of the running leader with the highest term, if any."""
        replicas = [node.context.replica for node in self.world.list_programs()]
        leaders = [(item.term, item.leader_index) for item in replicas if item.is_leader]
        return max(leaders)[1] if leaders else None

    def list_voters_with_exposed_joins(self) -> list[int]:
        """Return the voters whom any of their own joins marks as exposed."""
        headers = (header for header in self.privacy.joins if header.exposure_count)
        return sorted({header.voter_index for header in headers})

    def list_exposed_voters(self) -> list[int]:
        """Return the voters whom the ledger or any of their own joins marks as exposed."""
        is_exposed = self.get_state().deposits.is_exposed
        headers = (h for h in self.privacy.joins if h.exposure_count or is_exposed(h.voter_index))
        return sorted({header.voter_index for header in headers})

    def list_set_voters(self) -> list[int]:
        """Return the voters whom a set has counted."""
        subtotals = (entry.subtotal for entry in self.ledger.subtotals)
        sets = (item for item in subtotals if item.cluster_id in self.deposits.sets)
        return sorted(voter for item in sets for voter in item.voter_indexes)

    def list_voters_at_risk(self) -> set[int]:
        """Return the voters whose peer sum a recovery may have dropped. The count stays exact."""
        return {
            deal.voter_index
            for recovery in self.ledger.recoveries
            for deal in self.outcomes.deals
            if deal.time_s < recovery.end_s and deal.cluster_id not in recovery.kept_clusters
        }

    def start_trustees(self) -> None:
        """Start the production trustees, each on its own disk, unless they have been started."""
        roll, identities = self.configuration.roll, self.configuration.trustee_identities
        self.trustees = self.trustees or [
            self._exit_stack.enter_context(SimulatedTrustee(self.world, self.manifest, roll, keys))
            for keys in identities
        ]

    def fill_reserve(
        self,
        timeout_s: float = 30,
        is_exclusive: bool = False,
        choice: TraceChoice | None = None,
    ) -> None:
        """Let the last RESERVE_SIZE unused voters of the roll deposit, and disconnect them."""
        socket_count, end_index = len(self.sockets), ROLL_SIZE - len(self.reserve_devices)
        for voter in range(end_index - RESERVE_SIZE, end_index):
            region = voter % len(self.manifest.region_names)
            row = TraceRow(
                arrival_s=self.world.now_s,
                voter_index=voter,
                region=region,
                choice=self._generate_choice() if choice is None else choice,
                rtt_ms=10,
            )
            self.reserve_devices.append(SimulatedDevice(row, is_exclusive=is_exclusive))
            self._start_cast(self.reserve_devices[-1])
        self.wait_until(
            lambda: all(item.deposit_s for item in self.reserve_devices), timeout_s, "reserve"
        )
        self.silence_devices(self.reserve_devices)
        for socket in self.sockets[socket_count:]:
            if socket.is_silent:
                socket._session.handle_disconnect()
                self.sockets.remove(socket)

    def fetch_election_key(self) -> Point | None:
        """Return the verified election key, once any ready server has published it."""
        for node in () if self._election_key else self.list_honest_nodes():
            replica, index = node.context.replica, node.context.state.opened_index
            # A follower serves a malicious leader's checkpoint until it has verified it.
            is_published = replica.is_ready and index is not None
            if is_published and is_valid_checkpoint(self.manifest, replica.checkpoint):
                self._election_key = verify_election_key(self.manifest, replica.prove_entry(index))
                break
        return self._election_key

    def create_hello(self, voter_index: int, response_time_ms: int = 70, gateway: int = 1) -> Hello:
        """Return the Hello of a new cast that no client drives, signed for the server `gateway`."""
        credential = self.configuration.credentials[voter_index]
        device = Device(self.manifest, self.fetch_election_key(), credential, None, self.rng)
        device.wall_clock = lambda: self.manifest.opens_at_s
        device.gateway_name = self.manifest.servers[gateway].name
        device.cast(0)
        hello = decode_device_frame(device.build_hello(response_time_ms))
        return structs.replace(hello, needs_reserve_certificate=False)

    def add_devices(
        self,
        count: int,
        spread_s: float = 0,
        *,
        reading_s: float | None = None,
        vote_again_after_s: float | None = None,
        clock_offset_s: float = 0.0,
        is_exclusive: bool = False,
        **columns: Any,
    ) -> list[SimulatedDevice]:
        """Let `count` devices start within `spread_s`. `columns` override their `TraceRow`.

        With `reading_s`, a device connects, gets the election key from its gateway, and casts that
        much later. Without, it has the key and casts on a cold connection. With
        `vote_again_after_s`, its voter obeys each "vote again" after that delay.
        """
        devices = []
        for _ in range(count):
            defaults = {
                "arrival_s": self.world.now_s + self.rng.uniform(0, spread_s) + (reading_s or 0),
                "voter_index": next(self._unused_voters),
                "region": self.rng.randrange(len(self.manifest.region_names)),
                "choice": self._generate_choice(),
                "rtt_ms": min(600.0, 70 * self.rng.lognormvariate(0, 0.8)),
            }
            row = TraceRow(**(defaults | columns), reading_s=reading_s)
            devices.append(SimulatedDevice(row, vote_again_after_s, clock_offset_s, is_exclusive))
            self._start_cast(devices[-1])
        self.devices += devices
        return devices

    def _generate_choice(self) -> TraceChoice:
        if self.questions:
            return format_choice(generate_answers(self.questions, self.rng))
        return self.rng.randrange(len(self.manifest.options))

    def cast_again(self, devices: Iterable[SimulatedDevice]) -> None:
        """Let finished `devices` vote again, with their stored state and the same choice."""
        for device in devices:
            device.result, device.finish_s, device.return_s = None, None, self.world.now_s
            self._start_cast(device)

    def silence_devices(self, devices: Iterable[SimulatedDevice]) -> None:
        """Let the unfinished ones of `devices` vanish now, with their sockets open."""
        devices = [device for device in devices if device.finish_s is None]
        voters = {device.row.voter_index for device in devices}
        for socket in self.sockets:
            socket.is_silent |= (
                bool(socket.hello) and socket.hello.join.header.voter_index in voters
            )
        for device in devices:
            device.has_vanished, device.result, device.return_s = True, None, None
            device.finish_s = self.world.now_s
            self._tasks[device].cancel()

    def crash_server(self, index: int, is_power_loss: bool = False) -> None:
        """Crash a server. After a power loss, devices get neither a reset nor a refusal."""
        host = self.world.hosts[index]
        if is_power_loss:
            self._powered_off_servers.add(index)
        for socket in () if is_power_loss else self.sockets:
            if socket.runtime is host.runtime:
                socket.close_server_side()
        host.crash()

    def schedule_close(self, delay_s: float = 0) -> None:
        """Step every wall clock forward, so that the voting period ends in `delay_s`."""
        step_s = self.close_s - self.world.now_s - delay_s
        self.time.take_sample()
        step_wall_clocks(self.world, step_s)
        self.close_s -= step_s
        now_s = self.world.wall_time_origin_s + self.world.now_s
        self._skipped_ranges.append(TimeRange(now_s - step_s, now_s))

    def omit_skipped_time(self, outages: list[TimeRange]) -> list[TimeRange]:
        """Return `outages` without the time that no server ran through, and so has no ticks."""
        for skipped_start_s, skipped_end_s in self._skipped_ranges:
            parts = []
            for start_s, end_s in outages:
                if end_s <= skipped_start_s or start_s >= skipped_end_s:
                    parts.append(TimeRange(start_s, end_s))
                    continue
                if start_s < skipped_start_s - VOTING_TICK_INTERVAL_S:
                    parts.append(TimeRange(start_s, skipped_start_s))
                if end_s > skipped_end_s + VOTING_TICK_INTERVAL_S:
                    parts.append(TimeRange(skipped_end_s, end_s))
            outages = parts
        return outages

    def wait_until(self, predicate: Callable[[], object], timeout_s: float, goal: str) -> None:
        """Run until `predicate()` is true, or report that `goal` was not reached."""
        try:
            self.world.run_until(predicate, timeout_s, poll_interval_s=0.1)
        except TimeoutError:
            nodes = self.list_honest_nodes()
            blockers = sorted({text for node in nodes for text in node.describe_blockers()})
            description = f"no {goal} within {timeout_s} s; blockers: {blockers}"
            raise ViolationError("liveness", description) from None

    def wait_until_open(self, timeout_s: float = 30) -> None:
        """Run until every server is live and has the election key, and fill the reserve."""

        def is_open(node: TallyNode) -> bool:
            return node.context.replica.is_live and node.context.state.election_key is not None

        self.wait_until(
            lambda: all(map(is_open, self.list_honest_nodes())), timeout_s, "open election"
        )
        if self.fills_reserve and not self.reserve_devices:
            self.fill_reserve()

    def wait_for_devices(self, devices: list[SimulatedDevice], timeout_s: float = 300) -> None:
        """Run until each of `devices` has a result or has vanished permanently."""
        self.wait_until(
            lambda: all(device.finish_s is not None for device in devices),
            timeout_s,
            "result for every device",
        )

    def _create_ledger_monitor(self) -> LedgerMonitor:
        return LedgerMonitor(self.world, self.manifest)

    def _create_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        identity = self.configuration.identities[runtime.server_index]
        return TallyNode(
            runtime,
            storage,
            self.manifest,
            self.configuration.roll,
            identity,
            self.key_stores[runtime.server_index],
        )

    def _boot_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        node = self._create_node(runtime, storage)
        self._powered_off_servers.discard(runtime.server_index)
        self.ledger.attach_node(node)
        self.deposits.attach_node(node)
        self.losses.attach_node(node)
        self.time.attach_node(node)
        node.context.machine.subscribe(self._handle_grace_end, GraceEnded)
        list_outages = node.clock.list_outages
        node.clock.list_outages = lambda: self.omit_skipped_time(list_outages())
        node.start()
        return node

    def _handle_grace_end(self, *_commit: object) -> None:
        self.world.schedule(0, self.start_trustees)

    def _observe_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        for observer in list(self.frame_observers):
            observer(socket, frame)

    async def _connect_server(self, server: ServerInfo) -> DeviceSocket:
        host = self.world.hosts[self.manifest.servers.index(server)]
        while host.index in self._powered_off_servers | self.unreachable_servers or (
            host.runtime and not host.is_running
        ):
            await asyncio.sleep(CONNECT_RETRY_INTERVAL_S)
        self.sockets.append(DeviceSocket(host, self._observe_frame))
        return self.sockets[-1]

    async def _report_checkpoint(
        self, _manifest: Manifest, checkpoint: Checkpoint
    ) -> CheckpointStatus | None:
        """Stand in for POST /v1/checkpoints, of whose f + 1 receivers only one is honest."""
        followers = (
            node for node in self.list_honest_nodes() if not node.context.replica.is_leader
        )
        if (
            node := next((item for item in followers if item.context.replica.is_live), None)
        ) is None:
            return None
        reporter = node.lifecycle.rollback_reporter
        if (status := reporter.classify_checkpoint(checkpoint)) is CheckpointStatus.CONTRADICTING:
            reporter.report_checkpoint(checkpoint, lambda _: None)
        return status

    def _start_cast(self, device: SimulatedDevice) -> None:
        task = self._loop.create_task(self._run_device(device, Random(self.rng.getrandbits(64))))
        self._tasks[device] = task
        task.add_done_callback(lambda task: task.cancelled() or task.result())

    async def _run_device(self, device: SimulatedDevice, rng: Random) -> None:
        row, world = device.row, self.world
        await asyncio.sleep(row.arrival_s - (row.reading_s or 0) - world.now_s)
        if device.wall_time_origin_s is None:
            device.wall_time_origin_s = world.wall_time_origin_s + device.clock_offset_s
        while row.reading_s is None and self.fetch_election_key() is None:
            await asyncio.sleep(CONNECT_RETRY_INTERVAL_S)
            device.key_wait_s += CONNECT_RETRY_INTERVAL_S
        vanish_at = None if device.has_vanished else row.vanish_at

        async def connect_server(server: ServerInfo) -> DeviceSocket:
            socket = await self._connect_server(server)
            socket.state_store = device.store
            return socket

        link = DeviceLink(row.rtt_ms / 1000, vanish_at, connect_server)

        def record_deposit(progress: CastProgress) -> None:
            if device.deposit_s is None and progress.deposit_proof is not None:
                device.deposit_s = world.now_s

        async def cast_ballot(choice: TraceChoice | None) -> None:
            client = VoterClient(
                self.manifest,
                self.fetch_election_key() if row.reading_s is None else None,
                self.configuration.credentials[row.voter_index],
                device.store,
                region=row.region,
                connector=link.connect,
                reporter=self._report_checkpoint,
                device_class=DEVICE_CLASSES[row.behavior],
                on_progress=record_deposit,
                rng=rng,
                wall_clock=lambda: device.wall_time_origin_s + world.now_s,
            )
            if device.is_exclusive:
                client.device.stop_dealing()
            try:
                if row.reading_s and device.return_s is None:
                    await client.open()
                    await asyncio.sleep(row.arrival_s - world.now_s)
                start_s = world.now_s
                cast = client.cast(None if choice is None else parse_choice(choice))
                leave_after_s = None if device.has_vanished else row.leave_after_s
                if (result := await run_until_departure(cast, link, leave_after_s)) is None:
                    raise DeviceVanishedError
                device.result = result
                device.cast_intervals_s.append((start_s, world.now_s))
                self.outcomes.record_result(row.voter_index, device.store, device.result)
            except DeviceVanishedError:
                device.has_vanished, device.return_s = True, None
            finally:
                device.commitment_digests = client.device.commitment_digests

        async def return_after(delay_s: float, choice: TraceChoice | None) -> None:
            await asyncio.sleep(delay_s)
            device.result, device.return_s = None, world.now_s
            await cast_ballot(choice)

        await cast_ballot(row.choice)
        if device.result is None and row.return_after_s is not None:
            await return_after(
                row.return_after_s, None if device.commitment_digests else row.choice
            )
        while self._should_vote_again(device):
            await return_after(device.vote_again_after_s, row.choice)
        device.finish_s = world.now_s

    def _should_vote_again(self, device: SimulatedDevice) -> bool:
        is_told = device.result is not None and device.result.outcome is Outcome.VOTE_AGAIN
        return is_told and device.vote_again_after_s is not None and not self.ledger.is_closed
