"""Print a fleet run's latency and server CPU for windows of cast times, given as START:END."""

import argparse
from collections import Counter
from pathlib import Path

from ruvera.simulator.fleet_report import ObserverReport, ShardReport, read_fleet_reports
from ruvera.simulator.report import merge_device_reports
from ruvera.simulator.summary import compute_cpu_shares, compute_percentile_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", type=Path)
    parser.add_argument("windows", nargs="+")
    arguments = parser.parse_args()
    contents = [report.content for report in read_fleet_reports([arguments.report_directory])]
    (servers,) = (item.servers for item in contents if isinstance(item, ObserverReport))
    devices = merge_device_reports(
        [item.devices for item in contents if isinstance(item, ShardReport)]
    )
    print("window,cast_count,receipts_per_minute,p50_s,p99_s,p999_s,max_s,server_cpu_ms,max_share")
    for window in arguments.windows:
        seconds = range(*map(int, window.split(":")))
        latencies = Counter(
            item for second in seconds for item in devices.latencies_ms.get(second, ())
        )
        rate = sum(devices.receipt_counts.get(second, 0) for second in seconds) / len(seconds)
        shares = compute_cpu_shares(servers, seconds.start, seconds.stop).by_server
        print(
            window,
            latencies.total(),
            round(60 * rate),
            *(compute_percentile_s(latencies, percent) for percent in (50, 99, 99.9, 100)),
            round(1000 * sum(shares) / rate, 1) if rate else "",
            max(shares),
            sep=",",
        )


if __name__ == "__main__":
    main()
