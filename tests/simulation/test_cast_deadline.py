"""A cast has an answer within 5 minutes, and no penalty excludes a voter. Times are virtual."""

import pytest
from ruvera.node.lobby.rule import RESERVE_COUNT, ROSTER_SIZE

from ruvera.election.entries import ClusterAborted
from ruvera.ledger.state import ElectionState
from ruvera.node.coordinator.confirming import Confirming
from ruvera.protocol.device import Device
from ruvera.protocol.outcome import Outcome
from ruvera.simulator.behaviors import DEVICE_CLASSES
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.observers import list_entries
from tests.simulation.outages import end_outage, start_outage


class InvalidDealer(Device):
    """Sends every clustermate another one's share, so that each of its clusters dissolves."""

    def _split_ballot(self, exchange, remainder):
        commitments, shares = super()._split_ballot(exchange, remainder)
        return commitments, shares[1:] + shares[:1]


def list_reports(election):
    return [entry.reported_voters for entry in list_entries(election, ClusterAborted)]


def test_cast_is_answered_although_key_generation_never_finishes():
    with SimulatedElection(seed=0, server_count=5) as election:
        start_outage(election, "partition")
        devices = election.add_devices(3, reading_s=0)
        election.wait_for_devices(devices, timeout_s=300)
        assert election.fetch_election_key() is None
        assert {device.result.outcome for device in devices} == {Outcome.VOTE_AGAIN}


@pytest.mark.parametrize("root_turn_s", [30, 10**9], ids=["moving_root", "fixed_root"])
def test_falsely_reported_voter_does_not_repeat_an_invalid_dealers_penalty(
    election, monkeypatch, root_turn_s
):
    monkeypatch.setattr("ruvera.node.lobby.placement.ROOT_TURN_S", root_turn_s)
    monkeypatch.setitem(DEVICE_CLASSES, "bad_shares", InvalidDealer)
    # From four reports, the backoff exceeds the longest penalty.
    get_count = ElectionState.get_report_count
    monkeypatch.setattr(ElectionState, "get_report_count", lambda *args: 4 * get_count(*args))
    [honest_device] = election.add_devices(1)
    election.add_devices(1, behavior="bad_shares")
    election.add_devices(20)

    def report_first_two_voters(stage):
        voters = [header.voter_index for header in stage._deals.headers]
        return [voters.index(0) + 1, voters.index(1) + 1]

    with monkeypatch.context() as patch:
        patch.setattr(Confirming, "_list_reported_positions", report_first_two_voters)
        election.wait_until(lambda: list_reports(election), 30, "dissolve")
    # Both penalties end together, so the two voters share the next roster.
    election.world.run_for(160)
    election.add_devices(ROSTER_SIZE + RESERVE_COUNT)
    wait_for_receipts(election, [honest_device], timeout_s=30)
    # No earlier root lobby shortens the new penalty of the dealer.
    assert list_reports(election) == [(0, 1), (1,)]


@pytest.mark.parametrize("outage_s", [276, 280, 283, 284, 285])
def test_casts_that_are_about_to_time_out_do_not_abort_a_cluster(election, outage_s):
    start_outage(election, "kill")
    election.world.run_for(10)
    election.add_devices(20, 4, rtt_ms=600.0)
    election.world.run_for(outage_s - 60)
    recent_devices = election.add_devices(30)
    election.world.run_for(60)
    end_outage(election)
    wait_for_receipts(election, recent_devices, timeout_s=60)
    assert not list_entries(election, ClusterAborted)
