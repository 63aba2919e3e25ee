"""A cast has an answer within 5 minutes, also beside an invalid dealer. Times are virtual."""

import pytest

from ruvera.election.entries import ClusterAborted
from ruvera.election.limits import MAX_RESERVATION_COUNT
from ruvera.protocol.device import Device
from ruvera.protocol.outcome import Outcome
from ruvera.simulator.behaviors import DEVICE_CLASSES
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted


class InvalidDealer(Device):
    """Sends every clustermate another one's share, so that each of its clusters dissolves."""

    def _split_ballot(self, exchange, remainder):
        commitments, shares = super()._split_ballot(exchange, remainder)
        return commitments, shares[1:] + shares[:1]


def test_cast_is_answered_although_key_generation_never_finishes():
    with SimulatedElection(seed=0, server_count=5) as election:
        start_outage(election, "partition")
        devices = election.add_devices(3, reading_s=0)
        election.wait_for_devices(devices, timeout_s=300)
        assert election.fetch_election_key() is None
        assert {device.result.outcome for device in devices} == {Outcome.VOTE_AGAIN}


@pytest.mark.parametrize("root_turn_s", [30, 10**9], ids=["moving_root", "fixed_root"])
def test_clustermates_of_an_invalid_dealer_are_counted_after_three_dissolves_at_most(
    election, monkeypatch, root_turn_s
):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", root_turn_s)
    monkeypatch.setitem(DEVICE_CLASSES, "bad_shares", InvalidDealer)
    election.add_devices(1, behavior="bad_shares")
    assert_counted(election, election.add_devices(21), timeout_s=10)
    assert 1 <= len(list_entries(election, ClusterAborted)) <= MAX_RESERVATION_COUNT
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize("outage_s", [276, 280, 283, 284, 285])
def test_casts_that_are_about_to_time_out_do_not_abort_a_cluster(election, outage_s):
    start_outage(election, "kill")
    election.world.run_for(10)
    election.add_devices(20, 4, rtt_ms=600.0)
    election.world.run_for(outage_s - 60)
    recent_devices = election.add_devices(30)
    election.world.run_for(60)
    end_outage(election)
    assert_counted(election, recent_devices, timeout_s=60, absent_voters=range(20))
    assert not list_entries(election, ClusterAborted)
