"""A Replay in which each server has one core, and so a queue of callbacks.

A callback takes the fixed costs of its packets, fsyncs, signatures and curve operations, times the
server's `slowdown`, so a run is the same on any machine. Devices take no time. Connections wait in
a listen backlog, and are accepted within the limits of the production listener.
"""

import asyncio
import sys
from collections import Counter, deque
from collections.abc import Callable, Hashable, Sequence
from typing import Any

from benchmarks.virtual_replay import Replay, TimedDevice, TimedSocket
from ruvera.crypto.group import Point, combine_generators
from ruvera.crypto.signing import SigningKey, VerifyingKey, verify_signature
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.manifest import ServerInfo
from ruvera.node.node import TallyNode
from ruvera.protocol.evidence import verify_draft_proofs
from ruvera.protocol.roster import derive_cluster, verify_certificate, verify_members
from ruvera.runtime import Runtime, Storage, execute_job
from ruvera.serialization import Record
from ruvera.server import sockets
from ruvera.server.admission import AdmissionControl
from ruvera.server.client_hello import ClientKind
from tests.simulation.harness import world
from tests.simulation.harness.world import Host, SimulatedRuntime

HANDSHAKE_COST_S = 1.2e-3
# With the packets of a virtual machine's network. On loopback it is a sixth of this.
RESET_COST_S = 3e-4
DROPPED_SYN_COST_S = RESET_COST_S / 5
INITIAL_SYN_TIMEOUT_S = 1.0
FRAME_COST_S = 9e-5
MESSAGE_COST_S = 4e-5
BYTE_COST_S = 5e-9
CALLBACK_COST_S = 3e-5
# In addition to CALLBACK_COST_S, by the name of the callback or the tag of its message.
COSTS_BY_NAME_S = {"_finish_fsync": 2e-4, "ledger.append": 3e-4, "handle_frame": FRAME_COST_S}
ENTRY_COST_S = 4e-5
SIGNING_COST_S = 3e-5
VERIFICATION_COST_S = 5e-5
MULTIPLICATION_COST_S = 7e-5


class Core(SimulatedRuntime):
    """Runs one callback at a time, in the order in which they became due."""

    # The CPU time of the running callback so far.
    cost_s = 0.0

    def __init__(self, host: Host[Any]) -> None:
        super().__init__(host)
        self.slowdown = 0.0
        self.busy_s = 0.0
        self.costs_s: Counter[str] = Counter()
        self._queue: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._is_busy = False

    def execute(self, callback: Callable[..., None], arguments: tuple[Any, ...] = ()) -> None:
        self._queue.append((callback, arguments))
        if not self._is_busy:
            self._run_next_callback()

    def run_job(self, job: Callable[[], Any], on_result: Callable[[Any], None]) -> None:
        def finish_job() -> None:
            on_result(execute_job(job))

        self.schedule(0, finish_job)

    def _run_next_callback(self) -> None:
        self._is_busy = bool(self._queue)
        if not self._queue:
            return
        callback, arguments = self._queue.popleft()
        name, Core.cost_s = getattr(callback, "__name__", "other"), CALLBACK_COST_S
        if name == "handle_message":
            sender, name, data = arguments
            Core.cost_s += (sender != self.server_index) * compute_message_cost_s(data)
        super().execute(callback, arguments)
        cost_s = self.is_alive * self.slowdown * (Core.cost_s + COSTS_BY_NAME_S.get(name, 0.0))
        self.busy_s += cost_s
        self.costs_s[name] += cost_s
        self.world.schedule(cost_s, self._run_next_callback)


def compute_message_cost_s(data: bytes) -> float:
    """Return the CPU time of sending or receiving `data`."""
    return MESSAGE_COST_S + BYTE_COST_S * len(data)


def charge_clusters(openings: Sequence[object]) -> None:
    """Charge the running callback for both ledger entries of each cluster."""
    Core.cost_s += 2 * ENTRY_COST_S * len(openings)


class Listener:
    """The kernel's accept queue of one server, and the queue of its TlsListener."""

    def __init__(self, core: Core, admission: AdmissionControl, counts: Counter[str]) -> None:
        self._core = core
        self._admission = admission
        self._counts = counts
        # A connection is the future of its acceptance. Its device cancels that to close it.
        self._backlog: deque[asyncio.Future[bool]] = deque()
        self._waiting: deque[asyncio.Future[bool]] = deque()

    async def connect(self) -> bool:
        """Return whether a device's connection gets a handshake."""
        timeout_s = INITIAL_SYN_TIMEOUT_S
        while len(self._backlog) >= sockets.LISTEN_BACKLOG:
            self._core.schedule(0, self._drop_syn)
            await asyncio.sleep(timeout_s)
            timeout_s *= 2
        if not self._backlog and not self._waiting:
            self._core.schedule(0, self._accept_connections)
        self._backlog.append(connection := asyncio.get_running_loop().create_future())
        return await connection

    def _drop_syn(self) -> None:
        self._counts["dropped"] += 1
        Core.cost_s += DROPPED_SYN_COST_S - CALLBACK_COST_S

    def _accept_connections(self) -> None:
        for _ in range(min(len(self._backlog), sockets.MAX_ACCEPTS_PER_ITERATION)):
            Core.cost_s += RESET_COST_S
            if not self._admission.admit_client(ClientKind.DEVICE):
                self._answer_connection(self._backlog.popleft(), False)
                continue
            self._waiting.append(self._backlog.popleft())
            if len(self._waiting) > sockets.MAX_WAITING_COUNT:
                self._answer_connection(self._waiting.popleft(), False)
        handshake_count = 0
        while self._waiting and handshake_count < sockets.MAX_HANDSHAKES_PER_ITERATION:
            connection = self._waiting.pop()
            handshake_count += not connection.done()
            self._answer_connection(connection, not connection.done())
        Core.cost_s += handshake_count * (HANDSHAKE_COST_S - RESET_COST_S)
        if self._backlog or self._waiting:
            self._core.schedule(0, self._accept_connections)

    def _answer_connection(self, connection: asyncio.Future[bool], is_accepted: bool) -> None:
        self._counts["accepted" if is_accepted else "reset"] += 1
        if not connection.done():
            connection.set_result(is_accepted)


class LoadedReplay(Replay):
    """Its servers are infinitely fast until `set_slowdowns`."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        world.SimulatedRuntime = Core
        self.listeners: dict[int, Listener] = {}
        self.connection_counts: Counter[str] = Counter()
        super().__init__(*arguments, **options)
        self.cores: list[Core] = [host.runtime for host in self.hosts]

    def set_slowdowns(self, slowdowns: Sequence[float]) -> None:
        """Make each server slower than the costs by its factor."""
        for core, slowdown in zip(self.cores, slowdowns, strict=True):
            core.slowdown = slowdown

    def kill_server(self, server_index: int) -> None:
        """Stop a server for good, and close its connections."""
        host = self.hosts[server_index]
        for socket in self._sockets:
            if socket.host is host:
                socket.close_server_side()
        host.crash()
        self.contexts = [host.program.context for host in self.hosts if host.program]

    def transmit_message(self, sender: int, receiver: int, message: Record, data: bytes) -> None:
        Core.cost_s += (sender != receiver) * compute_message_cost_s(data)
        super().transmit_message(sender, receiver, message, data)

    def _boot_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        node = super()._boot_node(runtime, storage)
        node.context.machine.subscribe_openings(charge_clusters)
        control = AdmissionControl(runtime, node.gateway, 0, get_busy_time_s=lambda: runtime.busy_s)
        self.listeners[runtime.server_index] = Listener(runtime, control, self.connection_counts)
        return node

    async def _open_socket(self, device: TimedDevice, server: ServerInfo) -> TimedSocket:
        index = self.election.manifest.servers.index(server)
        if self.hosts[index].runtime is not None and not await self.listeners[index].connect():
            raise ConnectionResetError(f"server {index} reset the connection")
        socket = await super()._open_socket(device, server)
        record_frame = socket._on_frame

        def charge_frame(*arguments: Any) -> None:
            Core.cost_s += FRAME_COST_S
            record_frame(*arguments)

        socket._on_frame = charge_frame
        return socket


def replace_function(function: Callable[..., Any], replacement: Callable[..., Any]) -> None:
    """Replace `function` in every product module that imports it."""
    for name, module in sys.modules.items():
        if name.startswith("ruvera.") and getattr(module, function.__name__, None) is function:
            setattr(module, function.__name__, replacement)


def add_cost(function: Callable[..., Any], cost_s: float) -> Callable[..., Any]:
    """Return a `function` that also charges the running callback `cost_s`."""

    def call_charged(*arguments: Any) -> Any:
        Core.cost_s += cost_s
        return function(*arguments)

    return call_charged


def memoize_with_cost(function: Callable[..., Any], get_key: Callable[..., Hashable]) -> None:
    """Cache the pure `function` in every product module, and charge each hit as the first call."""
    results: dict[Hashable, tuple[Any, float]] = {}

    def call_cached(*arguments: Any) -> Any:
        key = get_key(*arguments)
        if (item := results.get(key)) is not None:
            Core.cost_s += item[1]
            return item[0]
        if len(results) >= 20_000:
            results.clear()
        start_s = Core.cost_s
        result = function(*arguments)
        results[key] = result, Core.cost_s - start_s
        return result

    replace_function(function, call_cached)


def install_costs() -> None:
    """Charge the cryptography, and verify each distinct input only once in this process."""
    SigningKey.sign = add_cost(SigningKey.sign, SIGNING_COST_S)
    VerifyingKey.verify = add_cost(VerifyingKey.verify, VERIFICATION_COST_S)
    Point.__mul__ = add_cost(Point.__mul__, MULTIPLICATION_COST_S)
    replace_function(combine_generators, add_cost(combine_generators, MULTIPLICATION_COST_S))
    memoize_with_cost(verify_signature, lambda *arguments: arguments)
    memoize_with_cost(verify_certificate, lambda *arguments: arguments)
    memoize_with_cost(verify_checkpoint, lambda _manifest, checkpoint, *_: checkpoint)
    memoize_with_cost(verify_members, lambda _manifest, roster, _own_position: roster)
    memoize_with_cost(derive_cluster, lambda _manifest, nonce, headers: (nonce, *headers))
    memoize_with_cost(verify_draft_proofs, lambda *arguments: (arguments[2], len(arguments[4])))
