"""In light traffic, a slow device gets its request early enough for a proof within 3 s (K572)."""

import pytest

from ruvera.node.lobby.messages import SubmitTickets
from ruvera.node.lobby.traffic import TrafficMeter
from ruvera.protocol import frames
from tests.simulation.harness.gateways import RawDevice
from tests.simulation.harness.observers import record_messages


@pytest.mark.parametrize("rtt_ms", [70.0, 400.0, 500.0, 700.0])
def test_lone_member_has_a_proof_within_three_seconds(election, rtt_ms):
    [device] = election.add_devices(1, rtt_ms=rtt_ms, reading_s=5)
    election.wait_until(lambda: device.deposit_s, 15, "proof")
    assert device.deposit_s - device.row.arrival_s <= 3


@pytest.mark.parametrize(
    ("response_time_ms", "is_heavy", "expected_delay_s"),
    [(250, False, 2.0), (500, False, 1.5), (5000, False, 1.0), (500, True, 2.0)],
)
def test_request_delay_follows_the_response_time(
    election, monkeypatch, response_time_ms, is_heavy, expected_delay_s
):
    monkeypatch.setattr(TrafficMeter, "is_heavy", lambda _: is_heavy)
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    device = RawDevice(election, 1, election.create_hello(0, response_time_ms))
    for duration_s, expected_count in [(expected_delay_s - 0.05, 0), (0.2, 1)]:
        election.world.run_for(duration_s)
        requests = [item for item in device.received if isinstance(item, frames.DepositRequest)]
        assert len(requests) == expected_count
