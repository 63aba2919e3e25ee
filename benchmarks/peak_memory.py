"""Runs a command, and prints its time and its peak memory without mapped files. It needs Linux.

Usage: python -m benchmarks.peak_memory ruvera verify record
"""

import re
import resource
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep

SAMPLE_INTERVAL_S = 0.05


def read_anonymous_bytes(process_id: int | str) -> int:
    """Return the resident memory of `process_id`, without mapped files."""
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * sum(map(int, re.findall(r"RssAnon:\s+(\d+)", status)))


def get_child_cpu_time_s() -> float:
    """Return the CPU time of all descendants that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_command(command: list[str]) -> str:
    """Run `command`, and return its figures."""
    first_cpu_s = get_child_cpu_time_s()
    start_s, process, peak_bytes, peak_child_bytes = monotonic(), subprocess.Popen(command), 0, 0
    while process.poll() is None:
        with suppress(OSError):
            peak_bytes = max(peak_bytes, read_anonymous_bytes(process.pid))
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
            peak_child_bytes = max([peak_child_bytes, *map(read_anonymous_bytes, children)])
        sleep(SAMPLE_INTERVAL_S)
    return (
        f"exit status {process.returncode}; {monotonic() - start_s:.1f} s; "
        f"{get_child_cpu_time_s() - first_cpu_s:.1f} s of CPU time; peak memory "
        f"{peak_bytes // 10**6} MB, and {peak_child_bytes // 10**6} MB in the largest child"
    )


if __name__ == "__main__":
    print(measure_command(sys.argv[1:]))
