"""Runs `ruvera simulate`, and prints the servers' CPU time by message type, timer and thread.

The arguments are those of `ruvera simulate`. Each server measures from WARM_UP_S after its first
counted ballot, for WINDOW_S, so the trace must last longer than their sum. Linux only.

Run from the repository root:

    ruvera trace --step 20000:25 --output trace.csv
    python -m benchmarks.server_profile --servers 200 --trace trace.csv --output run
"""

import json
import os
import sys
import threading
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from time import monotonic, process_time, sleep, thread_time

from ruvera.cli.main import main as run_command
from ruvera.runtime import ConditionalTimer
from ruvera.server import loop_runtime, peer_transport, process, worker_pool
from ruvera.simulator import server_main
from ruvera.simulator.local_cluster import LocalCluster

WARM_UP_S = 4.0
WINDOW_S = 12.0
ROW_COUNT = int(os.environ.get("PROFILE_ROW_COUNT", "36"))
DIRECTORY_VARIABLE = "RUVERA_PROFILE_DIRECTORY"

call_counts: Counter[str] = Counter()
cpu_times_s: Counter[str] = Counter()


def call_timed(name: str, function: Callable[..., object], *arguments: object) -> object:
    """Add one call of `function` to the counters of `name`."""
    start_s = thread_time()
    try:
        return function(*arguments)
    finally:
        cpu_times_s[name] += thread_time() - start_s
        call_counts[name] += 1


def describe_callback(callback: Callable[[], None]) -> str:
    """Return the name of the function behind `callback`."""
    if isinstance(timer := getattr(callback, "__self__", None), ConditionalTimer):
        callback = timer._callback
    name = getattr(getattr(callback, "func", callback), "__qualname__", "unknown")
    return name.partition(".<locals>")[0]


def instrument_runtime() -> None:
    """Time every message handler, timer, job and write to peers."""
    runtime_class, transport_class = loop_runtime.LoopRuntime, peer_transport.PeerTransport
    subscribe, call_later = runtime_class.subscribe, runtime_class.call_later
    flush_links = transport_class._flush_links
    runtime_class.subscribe = lambda self, message_type, handler: subscribe(
        self, message_type, partial(call_timed, message_type.__name__, handler)
    )
    runtime_class.call_later = lambda self, delay_s, callback: call_later(
        self, delay_s, partial(call_timed, describe_callback(callback), callback)
    )
    run_job, execute_job = runtime_class.run_job, worker_pool.execute_job
    runtime_class.run_job = lambda self, job, on_result: run_job(
        self, job, partial(call_timed, f"result of {describe_callback(job)}", on_result)
    )
    worker_pool.execute_job = lambda job: call_timed(describe_callback(job), execute_job, job)
    transport_class._flush_links = lambda self: call_timed("peer writes", flush_links, self)


def take_sample() -> tuple[Counter[str], Counter[str]]:
    """Return the counters, with each thread's CPU time and context switches."""
    counts, times_s = Counter(dict(call_counts)), Counter(dict(cpu_times_s))
    for thread in threading.enumerate():
        run_ns, _, switch_count = (
            Path(f"/proc/self/task/{thread.native_id}/schedstat").read_text().split()
        )
        name = f"[{thread.name.rstrip('_0123456789')}]"
        counts[name] += int(switch_count)
        times_s[name] += int(run_ns) / 1e9
    times_s["[process]"] = process_time()
    return counts, times_s


def measure_window(node: process.TallyNode, path: Path) -> None:
    """Write this server's rates in the window to `path`."""
    context = node.context
    while not context.state.ballot_count:
        sleep(0.2)
    sleep(WARM_UP_S)
    start_s, first_sample = monotonic(), take_sample()
    sleep(WINDOW_S)
    duration_s, last_sample = monotonic() - start_s, take_sample()
    counts, times_s = (
        {name: (value - first[name]) / duration_s for name, value in last.items()}
        for first, last in zip(first_sample, last_sample, strict=True)
    )
    path.write_text(json.dumps([context.replica.is_leader, counts, times_s]))


def run_server(directory: Path) -> None:
    """Run one instrumented server."""
    start_node = process.TallyNode.start

    def start_measured_node(node: process.TallyNode) -> None:
        arguments = (node, directory / str(node.context.runtime.server_index))
        threading.Thread(target=measure_window, args=arguments, daemon=True).start()
        start_node(node)

    instrument_runtime()
    process.TallyNode.start = start_measured_node
    server_main.main()


def print_profile(title: str, reports: list[list], row_count: int) -> None:
    """Print the mean of `reports`, in descending order of CPU time."""
    counts, times_s = Counter(), Counter()
    for _, report_counts, report_times_s in reports:
        counts.update(report_counts)
        times_s.update(report_times_s)
    print(f"{title}: ms/s, calls/s; for a [thread], context switches/s")
    for name, time_s in times_s.most_common(row_count):
        print(f"{1000 * time_s / len(reports):.2f} {counts[name] / len(reports):.1f} {name}")


def main() -> None:
    """Run the simulation, and print the profiles of the mean follower and of the leader."""
    with TemporaryDirectory(prefix="ruvera-profile-") as name:
        os.environ.update({DIRECTORY_VARIABLE: name, "PYTHONPATH": str(Path.cwd())})
        LocalCluster.server_module = "benchmarks.server_profile"
        try:
            run_command(["simulate", *sys.argv[1:]])
        finally:
            reports = [json.loads(path.read_text()) for path in Path(name).iterdir()]
            print_profile("leader", [item for item in reports if item[0]], ROW_COUNT // 4)
            print_profile("follower", [item for item in reports if not item[0]], ROW_COUNT)


if __name__ == "__main__":
    if directory_name := os.environ.get(DIRECTORY_VARIABLE):
        run_server(Path(directory_name))
    else:
        main()
