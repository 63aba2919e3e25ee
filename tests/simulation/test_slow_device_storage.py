"""A device sends its deal only after a durable write, so its cluster must wait for that write."""

import pytest

from ruvera.protocol.device import Device
from tests.simulation.harness.scenarios import SlowStore, add_steady_traffic, assert_counted


def cast_in_steady_traffic(election, monkeypatch, write_time_s, duration_s, interval_s):
    """Return a device with slow storage, after `duration_s` of other casts."""
    [device] = election.add_devices(1, rtt_ms=70)
    device.store = SlowStore(election.world, monkeypatch, write_time_s)
    add_steady_traffic(election, round(duration_s / interval_s), interval_s)
    return device


@pytest.mark.parametrize("write_time_s", [1, 6, 9])
def test_device_with_slow_storage_is_counted(election, monkeypatch, write_time_s):
    device = cast_in_steady_traffic(election, monkeypatch, write_time_s, 25, interval_s=0.25)
    assert_counted(election, election.devices)
    assert device.deposit_s or device.has_receipt


def test_exposed_member_with_slow_storage_is_counted(election, monkeypatch):
    start_attempt = Device._start_attempt

    def start_exposed_attempt(device):
        device._state.exposure_count = int(device._state.voter_index == 0)
        start_attempt(device)

    monkeypatch.setattr(Device, "_start_attempt", start_exposed_attempt)
    device = cast_in_steady_traffic(election, monkeypatch, 12, 60, interval_s=0.5)
    assert_counted(election, [device])


def test_device_whose_write_takes_twelve_seconds_is_counted(election, monkeypatch):
    device = cast_in_steady_traffic(election, monkeypatch, 12, 300, interval_s=2)
    assert_counted(election, [device])
