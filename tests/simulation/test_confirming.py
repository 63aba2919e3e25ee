"""A cluster that can no longer be certified dissolves without waiting for a timeout."""

import pytest

from ruvera.protocol.device import Device
from ruvera.simulator.behaviors import DEVICE_CLASSES, BadPartialSumDevice
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts_or_deposits,
)


class InvalidSharesDevice(Device):
    """Sends invalid shares to the clustermates at the next positions."""

    invalid_share_count = 7

    def _split_ballot(self, exchange, remainder):
        commitments, shares = super()._split_ballot(exchange, remainder)
        for offset in range(self.invalid_share_count):
            shares[(exchange.position + offset) % len(shares)] = [1] * len(remainder)
        return commitments, shares


@pytest.mark.parametrize("second_vanish_at", [0.25, 0.4], ids=["before_deal", "after_deal"])
def test_last_cluster_with_dropouts_and_invalid_shares_is_repeated_within_the_grace(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, second_vanish_at: float
) -> None:
    monkeypatch.setitem(DEVICE_CLASSES, "bad_shares", InvalidSharesDevice)
    election.schedule_close(delay_s=6)
    honest_devices = election.add_devices(20, rtt_ms=70)
    election.add_devices(1, rtt_ms=70, behavior="bad_shares")
    election.add_devices(1, rtt_ms=70, vanish_at=0.25)
    election.add_devices(1, rtt_ms=70, vanish_at=second_vanish_at)
    wait_for_receipts_or_deposits(election, honest_devices)
    finish_election(election)


@pytest.mark.parametrize("victim_count", [0, 4, 8])
@pytest.mark.parametrize("close_delay_s", [15, 3600])
def test_three_malicious_voters_leave_nobody_exposed_or_uncounted(
    election, monkeypatch, close_delay_s, victim_count
):
    class ColludingDealer(InvalidSharesDevice, BadPartialSumDevice):
        invalid_share_count = victim_count

    monkeypatch.setitem(DEVICE_CLASSES, "bad_shares", ColludingDealer)
    election.schedule_close(close_delay_s)
    election.add_devices(2, rtt_ms=20, behavior="bad_partial_sum")
    election.world.run_for(0.5)
    election.add_devices(1, rtt_ms=20, behavior="bad_shares")
    wait_for_receipts_or_deposits(election, election.add_devices(22, rtt_ms=70))
    assert election.list_exposed_voters() == []
    finish_election(election)
