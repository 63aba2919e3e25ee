import time

import pytest

from ruvera.server import busy_time
from ruvera.server.busy_time import BusyTimeMeter, CpuTimes


@pytest.mark.parametrize(
    ("samples", "expected_s"),
    [
        ([CpuTimes(0.6, 0.1, 70, 0)], 0.7),
        ([CpuTimes(0.7, 0.0, 70, 30)], 1.0),
        # Other threads on three further cores lose the rest of the steal time.
        ([CpuTimes(0.7, 0.0, 280, 120)], 1.0),
        # A sample without an active tick is merged into the next.
        ([CpuTimes(0.005, 0.0, 0, 10), CpuTimes(0.7, 0.0, 70, 30)], 1.0),
        ([CpuTimes(0.7, 0.0, 70, 30), CpuTimes(1.2, 0.0, 120, 30)], 1.5),
        # A live migration can lower the steal counter.
        ([CpuTimes(0.7, 0.0, 70, 30), CpuTimes(1.2, 0.0, 120, 0)], 1.5),
    ],
)
def test_busy_time_includes_the_thread_share_of_the_steal_time(monkeypatch, samples, expected_s):
    monkeypatch.setattr(
        busy_time, "read_cpu_times", iter([CpuTimes(0, 0, 0, 0), *samples]).__next__
    )
    meter = BusyTimeMeter()
    results_s = [meter.measure_busy_time_s() for _ in samples]
    assert results_s[-1] == pytest.approx(expected_s)


def test_busy_time_of_the_real_thread_covers_its_cpu_time():
    meter = BusyTimeMeter()
    start_s, end_thread_time_s = meter.measure_busy_time_s(), time.thread_time() + 0.1
    while time.thread_time() < end_thread_time_s:
        pass
    assert meter.measure_busy_time_s() - start_s > 0.08


def test_kernel_without_scheduler_statistics_gives_the_run_time(monkeypatch):
    def open_missing_file(path):
        raise FileNotFoundError(path)

    monkeypatch.setattr(busy_time, "_open_file", open_missing_file)
    started_s = time.thread_time()
    assert started_s <= BusyTimeMeter().measure_busy_time_s() <= time.thread_time()
