"""Records how one machine of a fleet run spends its time, for `benchmarks.fleet_breakdown`.

`fleet_host.sh` starts it. Each line of the output is an `Event`, with times from the opening.
It ends with the process that started it. Linux only.
"""

import argparse
import asyncio
import os
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

from ruvera.client.api import ApiClient
from ruvera.election.manifest import Manifest, load_manifest
from ruvera.simulator.monitor import try_request
from ruvera.simulator.tasks import sleep_until

SAMPLE_INTERVAL_S = 2
POLL_INTERVAL_S = 0.2
CALIBRATION_ITERATION_COUNT = 1_000_000
METRIC_NAMES = (
    "leader",
    "stored_ballots",
    "device_sessions",
    "queued_devices",
    "queue_wait_seconds",
    "event_loop_lag_seconds",
    "evidence_backlog_seconds",
    "waiting_deposits",
    "peak_rss_bytes",
    "storage_commits_total",
    "deposit_requests_total",
    "deferred_deposits",
    "set_ballots",
    "connections_refused_total",
    "sessions_evicted_total",
    "live_servers",
    "term",
)
# Column titles, and the metrics whose latest values are combined over the servers.
GAUGES = {
    "queued": ("queued_devices", sum),
    "sessions": ("device_sessions", sum),
    "held": ("deferred_deposits", sum),
    "pending": ("waiting_deposits", max),
    "in sets": ("set_ballots", max),
    "refused": ("connections_refused_total", sum),
    "live": ("live_servers", max),
    "term": ("term", max),
}


class Event(msgspec.Struct, array_like=True):
    """`name` is the machine's role in the first line, and later "sample" or a phase that ended."""

    name: str
    time_s: float
    values: dict[str, float] = {}


def measure_loop_ms() -> float:
    """Return the CPU time of a fixed loop, which compares the machines' speeds."""
    start_s = time.process_time()
    sum(index * index % 7 for index in range(CALIBRATION_ITERATION_COUNT))
    return 1000 * (time.process_time() - start_s)


def find_interface(manifest: Manifest) -> str:
    """Return the name of the network interface that reaches the servers."""
    addresses = set()
    for server in manifest.servers[:2]:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.connect((server.host, server.port))
            addresses.add(probe.getsockname()[0])
    interfaces = psutil.net_if_addrs().items()
    names = [name for name, items in interfaces if addresses & {item.address for item in items}]
    return max(names, key=lambda name: name != "lo")


def read_counters(parent: psutil.Process, interface: str) -> dict[str, float]:
    """Return the machine's counters, and the CPU time of the other descendants of `parent`."""
    counters = Counter[str]()
    for process in parent.children(recursive=True):
        with suppress(psutil.Error):
            times = process.cpu_times()
            if process.pid == os.getpid():
                counters["sampler_s"] = times.user + times.system
            else:
                counters.update(process_user_s=times.user, process_system_s=times.system)
    cpu, disks = psutil.cpu_times(), psutil.disk_io_counters(perdisk=True).values()
    network = psutil.net_io_counters(pernic=True)[interface]
    counters.update(
        busy_s=cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        idle_s=cpu.idle,
        iowait_s=cpu.iowait,
        steal_s=cpu.steal,
        disk_bytes=max((disk.write_bytes for disk in disks), default=0),
        network_bytes=network.bytes_sent + network.bytes_recv,
        packets=network.packets_sent + network.packets_recv,
    )
    return {name: round(value, 2) for name, value in counters.items()}


async def fetch_metrics(client: ApiClient, timeout_s: float) -> dict[str, float]:
    """Return the server's metrics without their prefix, or none if it does not answer."""
    body = await try_request(client.get_bytes("/metrics"), timeout_s) or b""
    lines = (line.rsplit(" ", 1) for line in body.decode().splitlines() if line[:1] != "#")
    return {name.removeprefix("ruvera_"): round(float(value), 3) for name, value in lines}


async def read_metrics(client: ApiClient) -> dict[str, float]:
    """Return the server's values of METRIC_NAMES, or none if it does not answer."""
    metrics = await fetch_metrics(client, SAMPLE_INTERVAL_S)
    return {name: metrics[name] for name in METRIC_NAMES if name in metrics}


class Recorder:
    """Writes the events of one machine."""

    def __init__(self, manifest: Manifest, output: BinaryIO) -> None:
        self._manifest = manifest
        self._output = output

    def write_event(self, name: str, values: dict[str, float] | None = None) -> None:
        """Write an event with the current time."""
        event = Event(name, round(time.time() - self._manifest.opens_at_s, 2), values or {})
        self._output.write(msgspec.json.encode(event) + b"\n")

    async def record_samples(self, client: ApiClient | None) -> None:
        """Write a sample at each multiple of SAMPLE_INTERVAL_S, and metrics at every second one."""
        parent, interface = psutil.Process().parent(), find_interface(self._manifest)
        while True:
            elapsed_s = time.time() - self._manifest.opens_at_s
            sample_index = elapsed_s // SAMPLE_INTERVAL_S + 1
            await asyncio.sleep(sample_index * SAMPLE_INTERVAL_S - elapsed_s)
            if os.getppid() != parent.pid:
                return
            self.write_event("sample", read_counters(parent, interface))
            if client and sample_index % 2 == 0:
                self.write_event("metrics", await read_metrics(client))

    async def record_phases(self, client: ApiClient) -> None:
        """Write when the server first answers, has the election key, and has the result."""
        await self._record_first_answer("listening", client.get_status)
        await self._record_first_answer("key", client.get_election_key)
        await sleep_until(self._manifest.closes_at_s + self._manifest.grace_s)
        self.write_event("grace")
        await self._record_first_answer("result", lambda: client.get_bytes("/v1/result"))

    async def _record_first_answer(self, name: str, request: Callable[[], Awaitable]) -> None:
        while await try_request(request()) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        self.write_event(name)


async def record_machine(manifest: Manifest, output: BinaryIO, role: str, index: str) -> None:
    """Record one machine, and its server if it has one."""
    recorder = Recorder(manifest, output)
    values = {"loop_ms": measure_loop_ms(), "core_count": os.cpu_count()}
    if role != "server":
        recorder.write_event(role, values)
        await recorder.record_samples(None)
        return
    recorder.write_event(role, {**values, "index": int(index)})
    async with ApiClient(manifest, server_index=int(index)) as client:
        task = asyncio.create_task(recorder.record_phases(client))
        await recorder.record_samples(client)
        task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("election_directory", type=Path)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("role")
    parser.add_argument("index")
    arguments = parser.parse_args()
    manifest = load_manifest(arguments.election_directory)
    with arguments.output_path.open("wb", buffering=0) as output:
        asyncio.run(record_machine(manifest, output, arguments.role, arguments.index))


if __name__ == "__main__":
    main()
