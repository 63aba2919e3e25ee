"""Prints where a fleet run's time went, as Markdown tables, for windows given as START:END.

It reads the reports of the device shards, and the `host.jsonl` of `benchmarks.host_sampler`.
"""

import argparse
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean

import msgspec
import numpy as np

from benchmarks.host_sampler import Event
from ruvera.simulator.device_runner import STEPS_BY_LAST_FRAME
from ruvera.simulator.fleet_report import ShardReport, read_fleet_reports
from ruvera.simulator.report import CastTimeline, merge_device_reports

# A cast needs four round trips of its device, and the slowest member's for two of them.
SLOW_ROUND_TRIP_MS = 300
LATE_DRIVER_MS = 300
PHASES = (
    ("Start-up", "server", "listening"),
    ("Key generation, from the first start", None, "key"),
    ("Close and decryption", "grace", "result"),
)
TIME_SHARES = ("computing", "system calls", "network", "disk", "stolen", "idle")


@dataclass
class Machine:
    """The events of one machine. The first names its role."""

    events: list[Event]

    @property
    def role(self) -> str:
        return self.events[0].name

    def describe(self) -> str:
        """Return the server's index and its machine's speed."""
        values = self.events[0].values
        return f"server {values['index']:.0f} (loop {values['loop_ms']:.0f} ms)"

    def find_time_s(self, name: str) -> float:
        """Return the time of the first event `name`, or infinity."""
        return next((event.time_s for event in self.events if event.name == name), np.inf)

    def select_events(self, name: str, window: range) -> list[Event]:
        """Return the events `name` in `window`, both ends included."""
        return [
            event
            for event in self.events
            if event.name == name and window.start <= int(event.time_s) <= window.stop
        ]

    def compute_rates(self, window: range) -> Counter[str]:
        """Return each counter's growth for a second. One that restarts grows by 0 then."""
        samples, rates = self.select_events("sample", window), Counter[str]()
        for first, last in pairwise(samples):
            for name, value in last.values.items():
                growth = max(0, value - first.values.get(name, 0))
                rates[name] += growth / (samples[-1].time_s - samples[0].time_s)
        return rates

    def compute_time_shares(self, window: range) -> list[float]:
        """Return TIME_SHARES. The network's is all CPU time outside the measured processes."""
        rates = self.compute_rates(window)
        user_s, system_s = rates["process_user_s"], rates["process_system_s"]
        network_s = max(0, rates["busy_s"] - user_s - system_s - rates["sampler_s"])
        times_s = (user_s, system_s, network_s, rates["iowait_s"], rates["steal_s"])
        core_count = self.events[0].values["core_count"]
        return [time_s / core_count for time_s in (*times_s, rates["idle_s"])]

    def compute_max_metric(self, name: str, window: range) -> float:
        """Return the highest value of a server's metric."""
        events = self.select_events("metrics", window)
        return max((event.values.get(name, 0) for event in events), default=0)


def read_machines(report_directory: Path) -> list[Machine]:
    """Return the machine of every host.jsonl below `report_directory`."""
    return [
        Machine(msgspec.json.Decoder(Event).decode_lines(path.read_bytes()))
        for path in report_directory.rglob("host.jsonl")
    ]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print a Markdown table."""
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def format_percentiles(values: Sequence[float], percents: Sequence[float]) -> list[str]:
    """Return the `percents` of `values`, with two decimals."""
    return [f"{value:.2f}" for value in np.percentile(values, percents, method="higher")]


def print_phases(servers: Sequence[Machine]) -> None:
    """Print when half, 90% and all of the servers had finished each phase."""
    first_start_s = min(server.find_time_s("server") for server in servers)
    rows = []
    for title, start_name, end_name in PHASES:
        durations_s = [
            server.find_time_s(end_name)
            - (server.find_time_s(start_name) if start_name else first_start_s)
            for server in servers
        ]
        last_server = servers[int(np.argmax(durations_s))]
        rows.append(
            (title, *format_percentiles(durations_s, (50, 90, 100)), last_server.describe())
        )
    print_table(("Phase", "Half, s", "90%, s", "Last, s", "The last one"), rows)
    loops_ms = [server.events[0].values["loop_ms"] for server in servers]
    print(
        "A fixed loop, ms at p0, p50, p90, p100:", *format_percentiles(loops_ms, (0, 50, 90, 100))
    )
    print()


def compute_steps_ms(timeline: CastTimeline) -> list[int]:
    """Return the duration of each step. Further attempts count toward the first one's last step."""
    ends_ms = [0, *(end for end in timeline.step_ends_ms[:-1] if end is not None)]
    ends_ms += [timeline.latency_ms] * (len(timeline.step_ends_ms) + 1 - len(ends_ms))
    return [end - start for start, end in pairwise(ends_ms)]


def classify_cast(timeline: CastTimeline) -> str:
    """Return the first of the causes of a long wait that applies to `timeline`."""
    causes = {
        "late driver": timeline.lateness_ms > LATE_DRIVER_MS,
        "moved to another gateway": timeline.connection_count > 1,
        "repeated its cluster": timeline.attempt_count > 1,
        "slow device": timeline.round_trip_ms > SLOW_ROUND_TRIP_MS,
    }
    steps_ms = compute_steps_ms(timeline)
    longest_step = list(STEPS_BY_LAST_FRAME.values())[int(np.argmax(steps_ms))]
    return next((name for name, applies in causes.items() if applies), f"waited in {longest_step}")


def print_casts(timelines: Sequence[CastTimeline]) -> None:
    """Print the mean steps of typical casts and of the slowest 1%, and why those were slow."""
    ordered = sorted(timelines, key=lambda timeline: timeline.latency_ms)
    groups = {
        "Typical (p45 to p55)": ordered[len(ordered) * 45 // 100 : len(ordered) * 55 // 100 + 1],
        "p85 to p95": ordered[len(ordered) * 85 // 100 : len(ordered) * 95 // 100 + 1],
        "Slowest 1%": ordered[len(ordered) * 99 // 100 :],
    }
    rows = []
    for title, group in groups.items():
        steps_ms = np.mean([compute_steps_ms(timeline) for timeline in group], axis=0)
        round_trip_ms = mean(timeline.round_trip_ms for timeline in group)
        deposit_share = mean(timeline.has_deposited for timeline in group)
        times_ms = map(round, (sum(steps_ms), *steps_ms, round_trip_ms))
        rows.append((title, *times_ms, f"{deposit_share:.0%}"))
    steps = STEPS_BY_LAST_FRAME.values()
    print_table(("Casts", "Total, ms", *steps, "Own round trip", "Deposited"), rows)
    slowest = groups["Slowest 1%"]
    for title, counts in (
        ("Causes", Counter(map(classify_cast, slowest))),
        ("Gateways", Counter(timeline.server_name for timeline in slowest)),
    ):
        shares = (f"{name} {count / len(slowest):.0%}" for name, count in counts.most_common(6))
        print(f"{title} of the slowest 1%:", ", ".join(shares))
    print()


def print_machines(machines: Sequence[Machine], window: range, ballot_rate: float) -> None:
    """Print the shares of each kind of machine's time, and the servers' costs for a ballot."""
    servers = [machine for machine in machines if machine.role == "server"]
    servers.sort(key=lambda server: -server.compute_time_shares(window)[-1])
    groups = {
        "All servers": servers,
        "Least busy 10%": servers[: len(servers) // 10 + 1],
        "Least busy 90%": servers[: len(servers) * 9 // 10],
        "Busiest 10%": servers[len(servers) * 9 // 10 :],
        "Leader": [item for item in servers if item.compute_max_metric("leader", window)],
        "Trustees": [machine for machine in machines if machine.role == "trustee"],
        "Device hosts": [machine for machine in machines if machine.role == "devices"],
    }
    rows = []
    for title, group in groups.items():
        if group:
            shares = np.mean([machine.compute_time_shares(window) for machine in group], axis=0)
            loop_ms = mean(machine.events[0].values["loop_ms"] for machine in group)
            rows.append((title, *(f"{share:.0%}" for share in shares), round(loop_ms)))
    print_table(("Machines", *TIME_SHARES, "Fixed loop, ms"), rows)
    rates = sum((server.compute_rates(window) for server in servers), Counter[str]())
    process_s = rates["process_user_s"] + rates["process_system_s"]
    outside_s = rates["busy_s"] - process_s - rates["sampler_s"]
    print(
        f"For a ballot: {1000 * process_s / ballot_rate:.1f} ms in the servers,",
        f"{1000 * outside_s / ballot_rate:.1f} ms outside,",
        f"{rates['packets'] / ballot_rate:.0f} packets,",
        f"{rates['network_bytes'] / ballot_rate / 1000:.0f} KB sent or received,",
        f"{rates['disk_bytes'] / ballot_rate / 1000:.0f} KB written.\n",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path)
    parser.add_argument("windows", nargs="+")
    arguments = parser.parse_args()
    machines = read_machines(arguments.report_directory)
    contents = [report.content for report in read_fleet_reports([arguments.report_directory])]
    shards = [content for content in contents if isinstance(content, ShardReport)]
    devices = merge_device_reports([shard.devices for shard in shards])
    print_phases([machine for machine in machines if machine.role == "server"])
    for text in arguments.windows:
        window = range(*map(int, text.split(":")))
        latencies_s = [
            ms / 1000 for second in window for ms in devices.latencies_ms.get(second, ())
        ]
        ballot_rate = mean(devices.receipt_counts.get(second, 0) for second in window)
        print(
            f"## Seconds {text}: {60 * len(latencies_s) / len(window):,.0f} casts and",
            f"{60 * ballot_rate:,.0f} receipts a minute; p50, p90, p99, p99.9, last:",
            *format_percentiles(latencies_s, (50, 90, 99, 99.9, 100)),
            "\n",
        )
        print_casts(
            [item for shard in shards for item in shard.timelines if int(item.cast_s) in window]
        )
        print_machines(machines, window, max(ballot_rate, 1))


if __name__ == "__main__":
    main()
