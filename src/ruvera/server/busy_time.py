"""Measures the time in which the event loop's thread runs, or is runnable without a core."""

import os
import time
from functools import cache
from typing import NamedTuple


class CpuTimes(NamedTuple):
    """Totals of this thread in seconds, and of all the machine's cores in clock ticks."""

    run_s: float
    wait_s: float
    active_ticks: int
    steal_ticks: int


class BusyTimeMeter:
    """Adds the thread's share of the steal time, which Linux reports only for whole cores.

    A kernel without CONFIG_PARAVIRT_TIME_ACCOUNTING also counts steal time as run time. The result
    is then too high, so such a server gets less work than it could do.
    """

    def __init__(self) -> None:
        self._previous = read_cpu_times()
        self._steal_s = 0.0

    def measure_busy_time_s(self) -> float:
        """Return the thread's run time, its wait for a core, and its steal time so far."""
        times, previous = read_cpu_times(), self._previous
        if (active_ticks := times.active_ticks - previous.active_ticks) > 0:
            steal_ticks = max(times.steal_ticks - previous.steal_ticks, 0)
            self._steal_s += (times.run_s - previous.run_s) * steal_ticks / active_ticks
            self._previous = times
        return times.run_s + times.wait_s + self._steal_s


def read_cpu_times() -> CpuTimes:
    """Return the current totals. Without Linux's scheduler statistics, all but `run_s` are 0."""
    try:
        run_ns, wait_ns, _ = map(int, _read_first_line("/proc/thread-self/schedstat").split())
    except FileNotFoundError:
        return CpuTimes(time.thread_time(), 0.0, 0, 0)
    fields = _read_first_line("/proc/stat").split()
    user, nice, system, _, _, irq, softirq, steal = map(int, fields[1:9])
    return CpuTimes(run_ns / 1e9, wait_ns / 1e9, user + nice + system + irq + softirq, steal)


def _read_first_line(path: str) -> bytes:
    return os.pread(_open_file(path), 256, 0).partition(b"\n")[0]


@cache
def _open_file(path: str) -> int:
    """Keep `path` open, since an overloaded server may have no free descriptor."""
    return os.open(path, os.O_RDONLY)
