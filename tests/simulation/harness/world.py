"""A seeded discrete-event implementation of `Runtime` and `Storage`.

    world = World(seed, regions=[0, 1, 2], boot=create_and_start_program)
    for host in world.hosts:
        initialize_storage(host.disk, manifest)  # `Disk` is a synchronous `Storage`
        host.start()                             # host.program = boot(runtime, storage)
    world.run_until(lambda: any(p.is_leader for p in world.list_programs()), timeout_s=10)
    world.hosts[0].crash()

The same seed and the same calls give the same run in any process.
"""

from __future__ import annotations

import heapq
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import count
from random import Random
from typing import Any, Generic, TypeVar

from ruvera.errors import VerificationError
from ruvera.runtime import MessageT, Operation, Runtime, SnapshotWriter, Storage, Table, execute_job
from ruvera.serialization import Decoder, Record, encode
from tests.simulation.harness.disk import Disk

ProgramT = TypeVar("ProgramT")

START_WALL_TIME_S = 1_800_000_000
# Keeps a timer from appearing early after floating-point rounding of a monotonic clock.
TIMER_LATENCY_S = 1e-6
RESTART_DELAY_S = 1.0


@dataclass
class Conditions:
    """Network and disk parameters, which may change during a run. Delays are one-way."""

    local_delay_s: float = 0.0005
    remote_delay_s: float = 0.03
    jitter_fraction: float = 0.3
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0
    reorder_probability: float = 0.0
    max_reorder_delay_s: float = 0.5
    min_fsync_s: float = 0.0005
    max_fsync_s: float = 0.004


class SimulatedStorage:
    """One process's `Storage`, with group commit. Reads see only durable writes."""

    def __init__(self, runtime: SimulatedRuntime, disk: Disk) -> None:
        self._runtime = runtime
        self._world = runtime.world
        self._disk = disk
        self._unsynced: deque[tuple[tuple[Operation, ...], Callable[[], None] | None]]
        self._unsynced = deque()
        self.commit_count = 0

    def get(self, table: Table, key: bytes) -> bytes | None:
        return self._disk.get(table, key)

    def scan(self, table: Table, first_key: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        return self._disk.scan(table, first_key, limit)

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        return self._disk.read_records(first_index, limit)

    def get_log_value(self, key: bytes) -> bytes | None:
        return self._disk.get_log_value(key)

    def write(
        self, operations: Sequence[Operation], on_durable: Callable[[], None] | None = None
    ) -> None:
        self._unsynced.append((tuple(operations), on_durable))
        if len(self._unsynced) == 1:
            self._start_fsync()

    def read_snapshot(self) -> bytes:
        return self._disk.read_snapshot()

    def write_snapshot(self, writer: SnapshotWriter) -> None:
        self._disk.write_snapshot(writer)

    def lose_unsynced_writes(self) -> None:
        """Model power loss: a random prefix of the unsynced writes may survive. The rest tears."""
        if self._unsynced and self._world.rng.random() < 0.3:
            for _ in range(self._world.rng.randint(1, len(self._unsynced))):
                self._disk.write(self._unsynced.popleft()[0])
        self._disk.lose_power([item for operations, _ in self._unsynced for item in operations])
        self._unsynced.clear()

    def _start_fsync(self) -> None:
        conditions = self._world.conditions
        duration_s = self._world.rng.uniform(conditions.min_fsync_s, conditions.max_fsync_s)
        duration_s += self._runtime.host.extra_fsync_s
        self._runtime.schedule(duration_s, self._finish_fsync, len(self._unsynced))

    def _finish_fsync(self, write_count: int) -> None:
        self.commit_count += 1
        writes = [self._unsynced.popleft() for _ in range(write_count)]
        self._disk.write([item for operations, _ in writes for item in operations])
        for _, on_durable in writes:
            if on_durable is not None:
                self._runtime.schedule(0.0, on_durable)
        if self._unsynced:
            self._start_fsync()


@cache
def _create_decoder(message_type: type[Record]) -> Decoder[Record]:
    return Decoder(message_type, message_type.__name__)


class SimulatedRuntime:
    """The `Runtime` of one process. Nothing of it runs or is sent after a crash."""

    def __init__(self, host: Host[Any]) -> None:
        self.host = host
        self.world = host.world
        self.server_index = host.index
        self.rng = Random(self.world.rng.getrandbits(64))
        self.is_alive = True
        self.is_paused = False
        self._monotonic_origin_s = self.world.rng.uniform(0, 100_000)
        self._deferred: deque[tuple[Callable[..., None], tuple[Any, ...]]] = deque()
        self._handlers: dict[object, tuple[Decoder[Record], Callable[[int, Any], None]]] = {}

    def get_monotonic_s(self) -> float:
        return self._monotonic_origin_s + self.world.now_s * self.host.clock_rate

    def get_wall_time_s(self) -> float:
        return self.host.get_wall_time_s()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self.schedule(max(delay_s, 0.0) / self.host.clock_rate + TIMER_LATENCY_S, callback)

    def run_job(self, job: Callable[[], Any], on_result: Callable[[Any], None]) -> None:
        max_delay_s = self.world.max_job_delay_s
        delay_s = self.world.rng.uniform(0, max_delay_s) if max_delay_s else 0.0
        self.schedule(delay_s, lambda: on_result(execute_job(job)))

    def subscribe(
        self, message_type: type[MessageT], handler: Callable[[int, MessageT], None]
    ) -> None:
        tag = message_type.__struct_config__.tag
        assert isinstance(tag, str), f"{message_type.__name__} has no string tag"
        assert tag not in self._handlers, f"tag {tag!r} is subscribed twice"
        self._handlers[tag] = (_create_decoder(message_type), handler)

    def send(self, receiver_index: int, message: Record) -> None:
        self.broadcast((receiver_index,), message)

    def broadcast(self, receiver_indexes: Iterable[int], message: Record) -> None:
        world, own_index, data = self.world, self.server_index, encode(message)
        for receiver_index in receiver_indexes:
            if not self.is_alive:  # a message filter may crash the sender in mid-broadcast
                return
            if world.get_endpoint(own_index, receiver_index) is self.host:
                world.transmit_message(own_index, receiver_index, message, data)
            elif receiver_index == own_index:
                self.schedule(
                    0.0, self.handle_message, own_index, message.__struct_config__.tag, data
                )

    def schedule(self, delay_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        """Pass `callback` to `execute` after `delay_s` of virtual time."""
        self.world.schedule(delay_s, self.execute, callback, arguments)

    def execute(self, callback: Callable[..., None], arguments: tuple[Any, ...] = ()) -> None:
        """Run `callback` in this process: deferred while paused, dropped after a crash."""
        if not self.is_alive:
            return
        if self.is_paused:
            self._deferred.append((callback, arguments))
            return
        try:
            callback(*arguments)
        except self.world.expected_exits as error:
            self.host.exit_errors.append(error)
            self.host.crash()
        except Exception as error:
            error.add_note(f"on server {self.server_index} at {self.world.now_s:.4f} s")
            raise

    def resume(self) -> None:
        """End a pause and run the deferred callbacks in order."""
        self.is_paused = False
        while self._deferred and not self.is_paused:
            self.execute(*self._deferred.popleft())

    def handle_message(self, sender_index: int, tag: object, data: bytes) -> None:
        """Decode `data` and call the handler of `tag`, as the peer transport does."""
        if tag not in self._handlers:
            self.world.rejected_messages[f"{tag}: no handler"] += 1
            return
        decoder, handler = self._handlers[tag]
        try:
            handler(sender_index, decoder.decode(data))
        except VerificationError as error:
            self.world.rejected_messages[f"{tag}: {error}"] += 1


class Host(Generic[ProgramT]):
    """One machine: a disk, a clock and at most one process."""

    def __init__(self, world: World[ProgramT], index: int, region: int) -> None:
        self.world = world
        self.index = index
        self.region = region
        self.disk = Disk(index)
        self.clock_offset_s = 0.0  # error of the wall clock; may change at any time
        self.clock_rate = 1.0  # rate of the monotonic clock; change it only while stopped
        self.extra_fsync_s = 0.0
        self.disk_replaced_s = 0.0
        self.uplink_bytes_per_s: float | None = None  # shared by all links, in one queue
        self.uplink_free_s = 0.0
        self.runtime: SimulatedRuntime | None = None
        self.storage: SimulatedStorage | None = None
        self.program: ProgramT | None = None
        self.exit_errors: list[Exception] = []
        self._lost_disks: list[Disk] = []

    @property
    def is_running(self) -> bool:
        """Whether a process exists and is not paused."""
        return self.runtime is not None and not self.runtime.is_paused

    def get_wall_time_s(self) -> float:
        """Return the Unix time that this machine's clock shows."""
        return self.world.wall_time_origin_s + self.world.now_s + self.clock_offset_s

    def list_disks(self) -> list[Disk]:
        """Return the current disk, then each one that a wipe or a rollback replaced."""
        return [self.disk, *self._lost_disks]

    def start(self) -> None:
        """Boot a process on the current disk, unless one exists."""
        if self.runtime is None:
            self.runtime = SimulatedRuntime(self)
            self.storage = SimulatedStorage(self.runtime, self.disk)
            self.program = self.world.boot(self.runtime, self.storage)

    def crash(self) -> None:
        """Stop the process, if any, and lose its unsynced writes."""
        if self.runtime is not None and self.storage is not None:
            self.runtime.is_alive = False
            self.storage.lose_unsynced_writes()
            self.runtime = self.storage = self.program = None

    def pause(self) -> None:
        """Defer the process's timers, messages and disk completions, as SIGSTOP does."""
        if self.runtime is not None:
            self.runtime.is_paused = True

    def resume(self) -> None:
        """End a pause."""
        if self.runtime is not None:
            self.runtime.resume()

    def wipe_disk(self) -> None:
        """Crash and replace the disk with an empty one."""
        self.restore_disk(Disk())

    def restore_disk(self, snapshot: Disk) -> None:
        """Crash and roll the disk back to `snapshot`, from `disk.create_snapshot()`."""
        self.crash()
        self._lost_disks.append(self.disk)
        self.disk_replaced_s = self.world.now_s
        self.disk = snapshot.create_snapshot()


class World(Generic[ProgramT]):
    """Virtual time, and the hosts and network that run on it."""

    def __init__(
        self,
        seed: int,
        regions: Sequence[int],
        boot: Callable[[Runtime, Storage], ProgramT],
        conditions: Conditions | None = None,
    ) -> None:
        self.rng = Random(f"world/{seed}")
        self.boot = boot
        self.conditions = conditions or Conditions()
        self.now_s = 0.0
        self.max_job_delay_s = 0.0
        self.wall_time_origin_s: float = START_WALL_TIME_S
        self.hosts = [Host(self, index, region) for index, region in enumerate(regions)]
        # These end one process instead of the run.
        self.expected_exits: tuple[type[Exception], ...] = ()
        # By server index: a second host with that identity, and the peers that are linked to it.
        self.duplicates: dict[int, tuple[Host[ProgramT], set[int]]] = {}
        # Each is called with (sender_index, receiver_index, message); False drops the message.
        self.message_filters: list[Callable[[int, int, Record], bool]] = []
        self.message_counts: Counter[object] = Counter()  # by tag
        self.rejected_messages: Counter[str] = Counter()  # by tag and VerificationError
        self.trace_checksum = 0  # CRC-32 of every message sent, in order
        self._blocked_links: Counter[tuple[int, int]] = Counter()
        self._last_arrival_s: dict[tuple[int, int], float] = {}
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._sequence = count()

    def list_programs(self) -> list[ProgramT]:
        """Return the program of each host that is running and not paused."""
        return [h.program for h in self.hosts if h.is_running and h.program is not None]

    def add_duplicate(self, index: int, peers: set[int]) -> Host[ProgramT]:
        """Return a new, stopped host to which the mutable `peers` are linked as server `index`."""
        host = Host(self, index, self.hosts[index].region)
        self.duplicates[index] = (host, peers)
        return host

    def get_endpoint(self, index: int, peer: int) -> Host[ProgramT]:
        """Return the host that `peer` exchanges messages with as server `index`."""
        duplicate = self.duplicates.get(index)
        return duplicate[0] if duplicate and peer in duplicate[1] else self.hosts[index]

    def schedule(self, delay_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        """Run `callback(*arguments)` after `delay_s`, outside any process."""
        event = (self.now_s + delay_s, next(self._sequence), callback, arguments)
        heapq.heappush(self._events, event)

    def schedule_at(self, time_s: float, callback: Callable[..., None], *arguments: Any) -> None:
        """Run `callback(*arguments)` at `time_s`. Equal times run in call order."""
        event = (max(time_s, self.now_s), next(self._sequence), callback, arguments)
        heapq.heappush(self._events, event)

    def run_for(self, duration_s: float) -> None:
        """Advance virtual time by `duration_s`. An exception of any callback propagates."""
        end_s = self.now_s + duration_s
        events = self._events
        while events and events[0][0] <= end_s:
            self.now_s, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        self.now_s = end_s

    def run_until(
        self, predicate: Callable[[], object], timeout_s: float, poll_interval_s: float = 0.02
    ) -> None:
        """Advance until `predicate()` is true, or raise TimeoutError after `timeout_s`."""
        deadline_s = self.now_s + timeout_s
        while not predicate():
            if self.now_s >= deadline_s:
                raise TimeoutError(f"predicate is false after {timeout_s} s of virtual time")
            self.run_for(poll_interval_s)

    def block_links(self, senders: Iterable[int], receivers: Iterable[int]) -> Callable[[], None]:
        """Drop what `senders` send to `receivers`. Return a function that reverts this call."""
        receiver_list = list(receivers)
        links = [(s, r) for s in senders for r in receiver_list]
        blocked_links = self._blocked_links
        blocked_links.update(links)
        return lambda: blocked_links.subtract(links)

    def isolate_servers(self, indexes: Iterable[int]) -> None:
        """Partition `indexes`, as one group, from all other servers in both directions."""
        inside = list(indexes)
        outside = [host.index for host in self.hosts if host.index not in inside]
        self.block_links(inside, outside)
        self.block_links(outside, inside)

    def heal_partitions(self) -> None:
        """Unblock every link."""
        self._blocked_links = Counter()

    def transmit_message(self, sender: int, receiver: int, message: Record, data: bytes) -> None:
        """Schedule delivery of `data`. A link is FIFO unless the conditions reorder it."""
        tag = message.__struct_config__.tag
        self.message_counts[tag] += 1
        self.trace_checksum = zlib.crc32(data, self.trace_checksum ^ receiver)
        for is_allowed in self.message_filters:
            if not is_allowed(sender, receiver, message):
                return
        if sender == receiver:
            runtime = self.hosts[sender].runtime
            if runtime is not None:
                runtime.schedule(0.0, runtime.handle_message, sender, tag, data)
            return
        link, conditions, draw = (sender, receiver), self.conditions, self.rng.random
        if self._blocked_links.get(link) or draw() < conditions.loss_probability:
            return
        is_local = self.hosts[sender].region == self.hosts[receiver].region
        delay_s = conditions.local_delay_s if is_local else conditions.remote_delay_s
        arrival_s = self.now_s + delay_s * (1 + draw() * conditions.jitter_fraction)
        if (host := self.hosts[sender]).uplink_bytes_per_s:
            start_s = max(host.uplink_free_s, self.now_s)
            host.uplink_free_s = start_s + len(data) / host.uplink_bytes_per_s
            arrival_s += host.uplink_free_s - self.now_s
        if draw() < conditions.reorder_probability:
            arrival_s += draw() * conditions.max_reorder_delay_s
        else:
            arrival_s = max(arrival_s, self._last_arrival_s.get(link, 0.0))
            self._last_arrival_s[link] = arrival_s
        self.schedule_at(arrival_s, self._deliver_message, sender, receiver, tag, data)
        if draw() < conditions.duplicate_probability:
            arrival_s += draw() * conditions.max_reorder_delay_s
            self.schedule_at(arrival_s, self._deliver_message, sender, receiver, tag, data)

    def _deliver_message(self, sender: int, receiver: int, tag: object, data: bytes) -> None:
        # A message in flight reaches whichever process runs on arrival, a later one included.
        runtime = self.get_endpoint(receiver, sender).runtime
        if runtime is not None:
            runtime.execute(runtime.handle_message, (sender, tag, data))
