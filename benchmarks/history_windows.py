"""Print a local run's summary, and its latency for windows of cast times, given as START:END.

It also reads the output of earlier releases, so that both sides of a comparison use one definition:
a connected honest device without a receipt counts as 300 s.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import msgspec

from ruvera.simulator.checker import PROMISED_ANSWER_TIME_S
from ruvera.simulator.history import DeviceHistory
from ruvera.simulator.summary import compute_percentile_s

_SUMMARY_KEYS = (
    "broken_promises",
    "receipt_count",
    "honest_connected_without_receipt_count",
    "latency_p50_s",
    "latency_p99_s",
    "server_cpu_ms_per_ballot",
    "device_cpu_ms_per_ballot",
    "frames_per_ballot",
    "bytes_per_ballot",
    "server_max_rss_mb",
    "busiest_server_cpu_share",
    "mean_subtotal_size",
    "driver_lateness_p99_s",
    "worker_count",
    "worker_peak_cpu_share",
)


def compute_latency_ms(history: DeviceHistory) -> int:
    if history.cluster_id is None:
        return 1000 * PROMISED_ANSWER_TIME_S
    return round(1000 * (history.finish_s - history.cast_s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("windows", nargs="+")
    arguments = parser.parse_args()
    summary = json.loads((arguments.output_directory / "summary.json").read_bytes())
    print(*(f"{key}={summary.get(key)}" for key in _SUMMARY_KEYS))
    histories = msgspec.json.Decoder(DeviceHistory).decode_lines(
        (arguments.output_directory / "history.jsonl").read_bytes()
    )
    connected = [item for item in histories if item.behavior == "honest" and not item.vanished]
    print("window,cast_count,p50_s,p99_s,p999_s,max_s")
    for window in arguments.windows:
        start_s, end_s = map(float, window.split(":"))
        latencies = Counter(
            compute_latency_ms(item) for item in connected if start_s <= item.cast_s < end_s
        )
        percentiles = (compute_percentile_s(latencies, percent) for percent in (50, 99, 99.9, 100))
        print(window, latencies.total(), *percentiles, sep=",")


if __name__ == "__main__":
    main()
