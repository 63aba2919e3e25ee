"""A cluster that can no longer be certified dissolves without waiting for a timeout."""

import pytest

from ruvera.crypto.elgamal import Opening
from ruvera.protocol.device import Device
from ruvera.protocol.shares import ShareExchange
from ruvera.simulator.behaviors import DEVICE_CLASSES
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import finish_election, wait_for_receipts

# In a roster of 23 the threshold is 16, so these reports alone do not prevent a threshold.
INVALID_SHARE_COUNT = 7


class InvalidSharesDevice(Device):
    """Sends invalid shares to INVALID_SHARE_COUNT clustermates."""

    def _split_ballot(
        self, exchange: ShareExchange, remainders: list[Opening]
    ) -> tuple[bytes, list[list[Opening]]]:
        commitments, shares = super()._split_ballot(exchange, remainders)
        for offset in range(INVALID_SHARE_COUNT):
            shares[(exchange.position + offset) % len(shares)] = [(1, 1)] * len(remainders)
        return commitments, shares


@pytest.mark.parametrize("second_vanish_at", [0.25, 0.4], ids=["before_deal", "after_deal"])
def test_last_cluster_with_dropouts_and_invalid_shares_is_repeated_within_the_drain(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, second_vanish_at: float
) -> None:
    monkeypatch.setitem(DEVICE_CLASSES, "bad_shares", InvalidSharesDevice)
    election.schedule_close(delay_s=6)
    honest_devices = election.add_devices(20, rtt_ms=70)
    election.add_devices(1, rtt_ms=70, behavior="bad_shares")
    election.add_devices(1, rtt_ms=70, vanish_at=0.25)
    election.add_devices(1, rtt_ms=70, vanish_at=second_vanish_at)
    wait_for_receipts(election, honest_devices)
    finish_election(election)
