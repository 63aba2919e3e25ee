"""Timers on the event loop, and the ticks that a server's services share."""

import asyncio
import heapq
import time
from itertools import count, pairwise
from types import SimpleNamespace

import pytest
import uvloop

from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.runtime import ConditionalTimer, call_periodically, compute_tick_delay_s
from ruvera.server import loop_runtime
from ruvera.server.loop_runtime import LoopRuntime


class LateRuntime:
    """A virtual clock on which each callback runs `lateness_s` after its due time."""

    def __init__(self, server_index=0, lateness_s=0.003):
        self.server_index = server_index
        self.lateness_s = lateness_s
        self.now_s = 1234.5678
        self.due_times_ms = set()
        self._timers = []
        self._sequence = count()

    def get_monotonic_s(self):
        return self.now_s

    def call_later(self, delay_s, callback):
        heapq.heappush(self._timers, (self.now_s + delay_s, next(self._sequence), callback))

    def advance_time(self, duration_s):
        end_s = self.now_s + duration_s
        while self._timers and self._timers[0][0] <= end_s:
            due_s, _, callback = heapq.heappop(self._timers)
            self.due_times_ms.add(round(1000 * due_s))
            self.now_s = max(self.now_s, due_s + self.lateness_s)
            callback()
        self.now_s = max(self.now_s, end_s)


def record_ticks(runtime, interval_s):
    times_s = []
    call_periodically(runtime, interval_s, lambda: times_s.append(runtime.now_s))
    return times_s


def test_timers_that_start_at_different_times_share_wake_ups():
    runtime, ticks = LateRuntime(), []
    for interval_s in (0.1, 0.1, 0.2, 1.0):
        ticks.append(record_ticks(runtime, interval_s))
        runtime.advance_time(0.013)
    runtime.advance_time(10.02)
    assert [len(times_s) for times_s in ticks] == [100, 100, 50, 9]
    assert len(runtime.due_times_ms) == 100


def test_servers_with_one_clock_tick_at_different_times():
    first, second = LateRuntime(0), LateRuntime(1)
    for runtime in (first, second):
        record_ticks(runtime, 0.1)
        runtime.advance_time(1.0)
    assert first.due_times_ms
    assert first.due_times_ms.isdisjoint(second.due_times_ms)


@pytest.mark.parametrize("lateness_s", [0.04, 0.09, 0.199, 3.0])
def test_late_tick_is_not_followed_by_a_burst(lateness_s):
    runtime = LateRuntime(lateness_s=lateness_s)
    times_s = record_ticks(runtime, 0.1)
    runtime.advance_time(0.15)
    runtime.lateness_s = 0.0
    runtime.advance_time(1.0)
    assert all(0.05 <= end_s - start_s <= 0.15 for start_s, end_s in pairwise(times_s))
    assert len(times_s) >= 10


def test_conditional_timer_stops_without_work_and_restarts_once():
    runtime, tasks = LateRuntime(), [1, 2]
    timer = ConditionalTimer(runtime, 1.0, tasks.pop, lambda: bool(tasks))
    timer.start()
    runtime.advance_time(100.0)
    assert (tasks, len(runtime.due_times_ms)) == ([], 3)
    tasks += [1, 2, 3]
    timer.start()
    timer.start()
    runtime.advance_time(1.5)
    assert tasks == [1, 2]


def test_callbacks_run_once_and_never_early_until_the_runtime_closes():
    async def measure_lateness():
        runtime, lateness_s = LoopRuntime(SimpleNamespace(server_index=0)), []
        is_finished = asyncio.Event()
        time.sleep(0.02)  # libuv's clock is now stale.
        for delay_s in (0.0, 0.0001, 0.01, 0.01, 0.01, 0.03):
            due_s = time.monotonic() + delay_s
            runtime.call_later(
                delay_s, lambda due_s=due_s: lateness_s.append(time.monotonic() - due_s)
            )
        runtime.call_later(0.06, is_finished.set)
        await is_finished.wait()
        runtime.call_later(0.001, lateness_s.clear)
        runtime.close()
        await asyncio.sleep(0.02)
        return lateness_s

    lateness_s = uvloop.run(measure_lateness())
    assert len(lateness_s) == 6
    assert min(lateness_s) >= 0


async def test_due_times_on_both_sides_of_a_tick_share_one_timer(monkeypatch):
    runtime, due_times_ms = LoopRuntime(SimpleNamespace(server_index=0)), []
    monkeypatch.setattr(loop_runtime, "time", SimpleNamespace(monotonic=lambda: 1000.0))
    monkeypatch.setattr(runtime, "_schedule_timer", due_times_ms.append)
    for error_s in (-0.0002, 0.0002):
        runtime.call_later(0.1 + error_s, lambda: None)
    assert len(due_times_ms) == 1


async def test_every_periodic_timer_of_a_server_is_on_the_shared_tick(deployment, monkeypatch):
    tick_counts = set()

    def record_interval(runtime, interval_s):
        tick_counts.add(round(interval_s / TICK_INTERVAL_S, 6))
        return compute_tick_delay_s(runtime, interval_s)

    monkeypatch.setattr("ruvera.runtime.compute_tick_delay_s", record_interval)
    await deployment.open_election()
    assert tick_counts
    assert all(tick_count.is_integer() for tick_count in tick_counts), tick_counts


def test_monotonic_time_includes_a_suspension(monkeypatch):
    clock_gettime = time.clock_gettime

    def read_clock_after_suspension(clock_id):
        return clock_gettime(clock_id) + (1000 if clock_id == time.CLOCK_BOOTTIME else 0)

    async def measure_suspension_s():
        runtime = LoopRuntime(SimpleNamespace(server_index=0))
        start_s = runtime.get_monotonic_s()
        monkeypatch.setattr(time, "clock_gettime", read_clock_after_suspension)
        return runtime.get_monotonic_s() - start_s

    assert uvloop.run(measure_suspension_s()) >= 1000
