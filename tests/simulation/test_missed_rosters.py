"""A device that loses its network at several rosters in a row, while other voters are counted."""

import json
from importlib.resources import files

import pytest

from ruvera.protocol.frames import Roster
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.test_lobby_rules import add_steady_traffic


def run_traffic_until(election, predicate):
    while not predicate():
        add_steady_traffic(election, 1, interval_s=1)


def miss_rosters(election, monkeypatch, roster_count):
    """Return the finished device of a cast that was offline for 12 s at its first rosters."""
    network = DeviceNetwork(election, monkeypatch)
    [device] = election.add_devices(1, rtt_ms=70)
    for _ in range(roster_count):
        network.disconnect_devices([device], 12, Roster)
        run_traffic_until(election, lambda: device.result or not network._triggers)
    run_traffic_until(election, lambda: device.result)
    return device


def test_refusal_after_missed_rosters_names_that_cause(election, monkeypatch):
    device = miss_rosters(election, monkeypatch, 5)
    assert device.result.reason == "too_few_voters"
    assert "this device repeatedly missed its cluster" in device.result.message
    election.cast_again([device])
    run_traffic_until(election, lambda: device.result)
    assert device.has_receipt


@pytest.mark.parametrize("variant", ["text", "grace"])
def test_page_names_dropped_connections_before_and_after_the_close(variant):
    messages = json.loads((files("ruvera.page") / "english.json").read_bytes())["messages"]
    assert "your connection dropped repeatedly" in messages[f"failure.too_few_voters.{variant}"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K274: the backoff outlasts the cast")
def test_device_that_missed_five_rosters_is_counted_in_the_same_cast(election, monkeypatch):
    assert miss_rosters(election, monkeypatch, 5).has_receipt
