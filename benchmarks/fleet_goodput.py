"""Prints a fleet run's goodput and queues from the servers' `host.jsonl`, as a Markdown table.

It needs no report of a device shard, so it also describes a run that was stopped.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.fleet_breakdown import Machine, print_table, read_machines
from benchmarks.host_sampler import GAUGES


def list_turnouts(servers: list[Machine]) -> tuple[list[float], list[float]]:
    """Return the time of each reading, and the most ballots that any server had stored by then."""
    readings = sorted(
        (event.time_s, event.values.get("stored_ballots", 0))
        for server in servers
        for event in server.events
        if event.name == "metrics"
    )
    times_s, counts = zip(*readings, strict=True)
    return list(times_s), list(np.maximum.accumulate(counts))


def list_last_readings(servers: list[Machine], window: range) -> list[dict[str, float]]:
    """Return the last metrics of each server that answered in `window`."""
    readings = (
        [event.values for event in server.select_events("metrics", window) if event.values]
        for server in servers
    )
    return [values[-1] for values in readings if values]


def compute_idle_shares(machines: list[Machine], window: range) -> list[float]:
    """Return each machine's idle share, or one 0 without machines."""
    return [machine.compute_time_shares(window)[-1] for machine in machines] or [0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path)
    parser.add_argument("--start-s", type=int, default=0)
    parser.add_argument("--window-s", type=int, default=30)
    arguments = parser.parse_args()
    machines = read_machines(arguments.report_directory)
    servers, device_hosts = (
        [machine for machine in machines if machine.role == role] for role in ("server", "devices")
    )
    times_s, counts = list_turnouts(servers)
    window_s, rows = arguments.window_s, []
    for start_s in range(arguments.start_s, int(times_s[-1]) - window_s + 1, window_s):
        window = range(start_s, start_s + window_s)
        first_count, last_count = np.interp([window.start, window.stop], times_s, counts)
        readings = list_last_readings(servers, window)
        gauges = (
            combine([0, *(values.get(name, 0) for values in readings)])
            for name, combine in GAUGES.values()
        )
        rows.append(
            (
                f"{window.start} to {window.stop}",
                f"{60 * (last_count - first_count) / window_s:,.0f}",
                *(f"{value:,.0f}" for value in gauges),
                f"{np.median(compute_idle_shares(servers, window)):.0%}",
                f"{min(compute_idle_shares(device_hosts, window)):.0%}",
            )
        )
    idle_titles = ("Idle: the median server", "The busiest device host")
    print_table(("Seconds", "Stored a minute", *GAUGES, *idle_titles), rows)


if __name__ == "__main__":
    main()
