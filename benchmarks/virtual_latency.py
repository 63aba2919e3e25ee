"""Latency from cast to receipt in virtual time, with the production servers and voter client.

The figures include network delays, fsync, timers and queueing in lobbies. They exclude CPU time,
so they are the same on any machine. Each trace is one run, and its position is the run's seed.

Run from the repository root:

    ruvera trace --step 40000:10 --step 2500:12 --seed 1 --output trace-1.csv
    python -m benchmarks.virtual_latency trace-1.csv --window-s 1 9.5
"""

import asyncio
import gc
import json
import sys
from collections.abc import Callable, Hashable, Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count, pairwise
from math import ceil
from pathlib import Path
from random import Random
from typing import Any

import click
from msgspec.structs import replace

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT
from ruvera.client.voter import VoterClient
from ruvera.consensus.replica import initialize_storage
from ruvera.crypto.signing import verify_signature
from ruvera.election.checkpoint import verify_checkpoint
from ruvera.election.entries import ClusterAborted, Entry, SubtotalCommitted, Verdict
from ruvera.election.manifest import ServerInfo
from ruvera.errors import InvariantError
from ruvera.node.node import TallyNode
from ruvera.protocol import frames
from ruvera.protocol.device import CAST_TIMEOUT_S
from ruvera.protocol.evidence import verify_draft
from ruvera.protocol.roster import derive_cluster, verify_certificate, verify_members
from ruvera.runtime import Runtime, Storage
from ruvera.serialization import Record, encode
from ruvera.simulator.behaviors import DEVICE_CLASSES
from ruvera.simulator.link import DeviceLink, DeviceVanishedError
from ruvera.simulator.workload import TraceRow, read_trace
from tests.simulation.device_socket import DeviceSocket, Frame
from tests.simulation.election import SimulatedDevice
from tests.simulation.event_loop import VirtualEventLoop
from tests.simulation.world import START_WALL_TIME_S, Conditions, World
from tests.support.closing import MemoryClosingStore
from tests.support.elections import create_test_election

REGION_ROUND_TRIPS_MS = ((0, 30, 60, 90), (30, 0, 50, 70), (60, 50, 0, 40), (90, 70, 40, 0))
MAX_RTT_MS = 5000
SLOW_RTT_MS = 1000
GRACE_S = 30
TRACE_START_S = 25.0
VOTING_PERIOD_S = 86_400
# The gateway's view: a step ends when it receives or sends the first frame of this type.
STEP_ENDS = {
    "connect": frames.Hello,
    "lobby": frames.Roster,
    "deal": frames.Proposal,
    "confirm": frames.Certificate,
    "commit": frames.Counted,
}


@dataclass(frozen=True)
class Scenario:
    """The command's options."""

    server_count: int
    window_s: tuple[float, float]
    pareto_shape: float | None
    browser_share: float
    liar_share: float
    region_loss_s: float | None
    liar_response_time_ms: int


@dataclass(eq=False)
class TimedDevice(SimulatedDevice):
    """A device with the times of its cast and of the first frame of each type."""

    deal_compute_ms: int = 0
    false_response_time_ms: int | None = None
    frame_times_s: dict[type, float] = field(default_factory=dict)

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

    def __init__(self, seed: int, server_count: int, roll_size: int) -> None:
        self.election = create_test_election(
            server_count,
            roll_size,
            closes_at_s=START_WALL_TIME_S + VOTING_PERIOD_S,
            grace_s=GRACE_S,
        )
        regions = [server.region for server in self.election.manifest.servers]
        super().__init__(seed, regions, self._boot_node, Conditions(jitter_fraction=0.05))
        for host in self.hosts:
            initialize_storage(host.disk, self.election.manifest)
            host.start()
        self.entries: list[Entry] = []
        self.contexts = [node.context for node in self.list_programs()]
        self._sockets: list[DeviceSocket] = []
        self.contexts[-1].machine.subscribe(self._record_entry)

    def transmit_message(self, sender: int, receiver: int, message: Record, data: bytes) -> None:
        round_trips_ms = REGION_ROUND_TRIPS_MS[self.hosts[sender].region]
        self.conditions.remote_delay_s = round_trips_ms[self.hosts[receiver].region] / 2000
        super().transmit_message(sender, receiver, message, data)

    async def run_device(self, device: TimedDevice, rng: Random) -> None:
        """Cast the ballot of `device`, and resume it if the device vanishes and returns."""
        row, store = device.row, MemoryStateStore()
        link = DeviceLink(row.rtt_ms / 1000, row.vanish_at, partial(self._open_socket, device))
        start_s = device.cast_s - (row.reading_s or 0)
        casts = ((start_s - self.now_s, row.choice), (row.return_after_s, None))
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
                rng=rng,
                wall_clock=lambda: START_WALL_TIME_S + self.now_s,
            )
            with suppress(DeviceVanishedError):
                if row.reading_s and choice is not None:
                    await client.open()
                    await asyncio.sleep(device.cast_s - self.now_s)
                device.result = await client.cast(
                    choice if device.commitment_digests else row.choice
                )
            device.has_vanished |= device.result is None
            device.commitment_digests = client.device.commitment_digests
        device.finish_s = self.now_s

    def kill_busiest_region(self) -> None:
        """Crash the servers of region 0, and reset their devices' connections."""
        for socket in self._sockets:
            if socket.host.region == 0:
                socket.close_server_side()
        for host in self.hosts:
            if host.region == 0:
                host.crash()
        self.contexts = [node.context for node in self.list_programs()]

    def verify_count(self, devices: list[TimedDevice]) -> None:
        """Close the election, and compare every server's result with the counted choices."""
        self.wall_time_origin_s += VOTING_PERIOD_S - self.now_s
        self.run_until(lambda: all(context.state.counts for context in self.contexts), 5 * GRACE_S)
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

    def _boot_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        identity = self.election.identities[runtime.server_index]
        node = TallyNode(
            runtime,
            storage,
            self.election.manifest,
            self.election.roll,
            identity,
            MemoryClosingStore(),
        )
        node.start()
        return node

    def _record_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if verdict.is_accepted:
            self.entries.append(entry)

    async def _open_socket(self, device: TimedDevice, server: ServerInfo) -> TimedSocket:
        def record_frame(_socket: DeviceSocket, frame: Frame) -> None:
            device.frame_times_s.setdefault(type(frame), self.now_s)

        host = self.hosts[self.election.manifest.servers.index(server)]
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
    memoize_function(verify_checkpoint, lambda _manifest, checkpoint: checkpoint)
    memoize_function(verify_members, lambda _manifest, roster, _own_position: roster)
    memoize_function(derive_cluster, lambda _manifest, nonce, headers: (nonce, *headers))
    memoize_function(verify_draft, lambda _manifest, _key, data, *_: data)


def create_device(row: TraceRow, scenario: Scenario, rng: Random) -> TimedDevice:
    """Return the device of `row`, with the round trip and compute time that `scenario` gives it."""
    if shape := scenario.pareto_shape:
        rtt_ms = 70 * rng.paretovariate(shape) / 2 ** (1 / shape)
        row = replace(row, rtt_ms=min(rtt_ms, MAX_RTT_MS))
    device = TimedDevice(row)
    if rng.random() < scenario.browser_share:
        device.deal_compute_ms = rng.randint(300, 2000)
    if rng.random() < scenario.liar_share:
        device.row = replace(row, vanish_at=2 / 8, return_after_s=None)
        device.false_response_time_ms = scenario.liar_response_time_ms
    return device


def compute_percentiles_s(durations_s: Iterable[float], *percents: float) -> list[float]:
    """Return the given percentiles of `durations_s`."""
    values_s = sorted(durations_s)
    return [round(values_s[ceil(len(values_s) * percent / 100) - 1], 3) for percent in percents]


def summarize_run(devices: list[TimedDevice], entries: list[Entry]) -> dict[str, object]:
    """Return the figures of the measured `devices`. Latencies: p50, p90, p99, p99.9, maximum."""
    summary: dict[str, object] = {
        "devices": len(devices),
        "without_receipt": sum(not device.has_receipt for device in devices),
        "retried": sum(len(device.commitment_digests) > 1 for device in devices),
        "committed_clusters": sum(isinstance(entry, SubtotalCommitted) for entry in entries),
        "aborted_clusters": sum(isinstance(entry, ClusterAborted) for entry in entries),
    }
    groups = {"latency_s": devices}
    if slow_devices := [device for device in devices if device.row.rtt_ms >= SLOW_RTT_MS]:
        groups["slow_latency_s"] = slow_devices
        groups["other_latency_s"] = [item for item in devices if item.row.rtt_ms < SLOW_RTT_MS]
    for name, group in groups.items():
        latencies_s = (device.finish_s - device.cast_s for device in group)
        summary[name] = compute_percentiles_s(latencies_s, 50, 90, 99, 99.9, 100)
    intervals = [
        pairwise([device.cast_s, *map(device.frame_times_s.get, STEP_ENDS.values())])
        for device in devices
        if device.frame_times_s.keys() >= set(STEP_ENDS.values())
    ]
    summary["step_p50_s"] = {
        step: compute_percentiles_s((end_s - start_s for start_s, end_s in column), 50)[0]
        for step, *column in zip(STEP_ENDS, *intervals, strict=True)
    }
    return summary


def replay_trace(scenario: Scenario, trace_path: Path, seed: int) -> dict[str, object]:
    """Run one election in a fresh process, verify its count and return its figures."""
    memoize_verification()
    gc.set_threshold(100_000)
    rng = Random(f"devices/{seed}")
    devices = [create_device(row, scenario, rng) for row in read_trace(trace_path).values()]
    replay = Replay(seed, scenario.server_count, 1 + max(item.row.voter_index for item in devices))
    replay.run_until(lambda: all(context.state.election_key for context in replay.contexts), 30)
    if (early_s := replay.now_s - min(device.cast_s for device in devices)) > 0:
        raise click.ClickException(f"a device casts {early_s:.1f} s before the election opens")
    loop = VirtualEventLoop(replay)
    for device in devices:
        task = loop.create_task(replay.run_device(device, Random(rng.getrandbits(64))))
        task.add_done_callback(asyncio.Task.result)
    if scenario.region_loss_s is not None:
        replay.schedule_at(TRACE_START_S + scenario.region_loss_s, replay.kill_busiest_region)
    start_s, end_s = scenario.window_s
    measured = [device for device in devices if start_s <= device.row.arrival_s < end_s]
    timeout_s = TRACE_START_S + end_s + 2 * CAST_TIMEOUT_S
    replay.run_until(lambda: all(device.finish_s for device in measured), timeout_s, 0.5)
    replay.verify_count(devices)
    loop.close()
    connected = [
        item for item in measured if item.row.behavior == "honest" and not item.has_vanished
    ]
    return summarize_run(connected, replay.entries)


@click.command()
@click.argument("traces", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--servers", "server_count", default=20, show_default=True)
@click.option("--window-s", type=(float, float), default=(1, 9.5), help="Arrivals to measure.")
@click.option("--pareto-shape", type=float, help="Draw Pareto round trips with a median of 70 ms.")
@click.option("--liar-share", default=0.0, help="Share that misstates its speed and never deals.")
@click.option("--liar-response-time-ms", default=60_000, help="The response time that they state.")
@click.option("--browser-share", default=0.0, help="Share that computes a deal in 0.3 to 2 s.")
@click.option("--region-loss-s", type=float, help="Kill region 0 at this time of the trace.")
def main(traces: tuple[Path, ...], **options: Any) -> None:
    """Replay each two-option trace of TRACES, and print one JSON line for each."""
    with ProcessPoolExecutor(max_tasks_per_child=1) as pool:
        for summary in pool.map(partial(replay_trace, Scenario(**options)), traces, count(1)):
            click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()
