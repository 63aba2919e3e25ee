"""The servers keep the deadline even while too few clocks are known to record it."""

import pytest

from ruvera.protocol.outcome import Outcome
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts

GRACE_S = 40


@pytest.mark.parametrize("does_gateway_check", [True, False])
def test_slow_clock_and_unread_clock_count_only_the_timely_voters(monkeypatch, does_gateway_check):
    if not does_gateway_check:
        monkeypatch.setattr("ruvera.node.gateway.admission.verify_period", lambda _: None)
    with SimulatedElection(seed=0, server_count=4, grace_s=GRACE_S) as election:
        election.crash_server(3)
        election.world.hosts[2].clock_offset_s = -150
        election.wait_until_open(timeout_s=300)
        election.schedule_close(delay_s=30)
        timely_devices = election.add_devices(12, reading_s=35)
        late_devices = election.add_devices(12, reading_s=30 + GRACE_S + 5)
        wait_for_receipts(election, timely_devices)
        assert election.get_state().grace_started_index is not None
        election.wait_for_devices(late_devices)
        assert all(device.result.outcome is not Outcome.RECEIPT for device in late_devices)
        assert election.get_state().ballot_count == RESERVE_SIZE + len(timely_devices)
