"""A device sends its deal only after a durable write, so its cluster must wait for that write."""

from concurrent.futures import Future

import pytest

from ruvera.client import state_writer
from ruvera.client.state_store import MemoryStateStore
from ruvera.protocol.device import Device
from tests.simulation.event_loop import VirtualEventLoop
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_lobby_rules import add_steady_traffic


class SlowStore(MemoryStateStore):
    """Each write takes `write_time_s` of virtual time. It replaces the writer's threads."""

    def __init__(self, world, monkeypatch, write_time_s):
        super().__init__()
        self._world, self._write_time_s = world, write_time_s
        self._last_end_s = self._busy_time_s = 0.0
        monkeypatch.setattr(state_writer, "start_daemon_thread", self._start_write)
        monkeypatch.setattr(state_writer, "monotonic", lambda: self._busy_time_s)
        monkeypatch.setattr(VirtualEventLoop, "call_soon_threadsafe", VirtualEventLoop.call_soon)
        monkeypatch.setattr(VirtualEventLoop, "is_closed", lambda _: False)

    def save(self, state):
        self._busy_time_s += self._write_time_s
        super().save(state)

    def _start_write(self, _name, function):
        future = Future()
        future.set_running_or_notify_cancel()
        self._last_end_s = max(self._last_end_s, self._world.now_s) + self._write_time_s
        self._world.schedule_at(self._last_end_s, lambda: future.set_result(function()))
        return future


def cast_in_steady_traffic(election, monkeypatch, write_time_s, duration_s, interval_s):
    """Return a device with slow storage, after `duration_s` of other casts."""
    [device] = election.add_devices(1, rtt_ms=70)
    device.store = SlowStore(election.world, monkeypatch, write_time_s)
    add_steady_traffic(election, round(duration_s / interval_s), interval_s)
    return device


@pytest.mark.parametrize("write_time_s", [1, 6, 9])
def test_device_with_slow_storage_is_counted_in_its_first_cluster(
    election, monkeypatch, write_time_s
):
    device = cast_in_steady_traffic(election, monkeypatch, write_time_s, 25, interval_s=0.25)
    wait_for_receipts(election, election.devices)
    assert len(device.commitment_digests) == 1


def test_write_above_the_longest_deal_timeout_is_reported(election, monkeypatch, caplog):
    cast_in_steady_traffic(election, monkeypatch, 12, 20, interval_s=20)
    assert "a write of the device state took 12 s" in caplog.text


@pytest.mark.parametrize(
    ("duration_s", "expected_text"), [(40, "storage is too slow"), (2, "too few members")]
)
def test_refusal_names_the_storage_if_it_has_cost_a_seat(
    election, monkeypatch, duration_s, expected_text
):
    device = cast_in_steady_traffic(election, monkeypatch, 12, duration_s, interval_s=0.5)
    election.wait_for_devices([device], timeout_s=310)
    assert device.result.reason == "too_few_voters"
    assert expected_text in device.result.message


def test_exposed_member_with_slow_storage_is_told_to_keep_the_device(election, monkeypatch, caplog):
    start_attempt = Device._start_attempt

    def start_exposed_attempt(device):
        device._state.exposure_count = int(device._state.voter_index == 0)
        start_attempt(device)

    monkeypatch.setattr(Device, "_start_attempt", start_exposed_attempt)
    device = cast_in_steady_traffic(election, monkeypatch, 12, 60, interval_s=0.5)
    election.wait_for_devices([device], timeout_s=310)
    assert "storage is too slow" in device.result.message
    assert "keep to this device" in device.result.message
    assert "faster disk or device" not in device.result.message + caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K244: a deal has at most 10 s")
def test_device_whose_write_takes_twelve_seconds_is_counted(election, monkeypatch):
    device = cast_in_steady_traffic(election, monkeypatch, 12, 300, interval_s=2)
    election.wait_for_devices([device])
    assert device.has_receipt
