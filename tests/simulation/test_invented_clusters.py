"""Openings that reserve voters without their joins."""

import pytest

from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.election.limits import MAX_RESERVATION_COUNT
from ruvera.node.coordinator.messages import RosterCopy
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.frames import Complaint, Release
from ruvera.protocol.member import Member
from tests.simulation.harness.attack_scenarios import reserve_joins
from tests.simulation.harness.device_network import DeviceNetwork
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.scenarios import (
    add_voters,
    add_waiting_voters,
    assert_counted,
    fail_reservations,
    reserve_voters,
)
from tests.support.ledgers import add_signature


def test_invented_cluster_is_aborted_after_twenty_seconds(election):
    reserve_voters(election, range(12))
    election.world.run_for(22)
    assert not election.get_state().open_clusters


@pytest.mark.parametrize("is_coordinator_down", [False, True])
def test_absent_members_of_a_real_cluster_are_counted(election, monkeypatch, is_coordinator_down):
    devices = add_voters(election, 20)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices[:9], 60, Release)
    election.wait_until(lambda: election.get_state().open_clusters, 60, "opening")
    election.world.run_for(2)
    if is_coordinator_down:
        [cluster] = election.get_state().open_clusters.values()
        election.crash_server(cluster.coordinator)
        election.world.message_filters.append(lambda _, __, item: not isinstance(item, RosterCopy))
    assert_counted(election, devices)


def test_cluster_of_replayed_joins_is_aborted_within_a_minute(election):
    tickets = add_waiting_voters(election, 12)
    election.silence_devices(election.devices)
    message = StartCluster(
        election.rng.randbytes(32), tickets, election.world.hosts[0].get_wall_time_s()
    )
    election.world.hosts[0].runtime.send(0, message)
    election.wait_until(lambda: election.get_state().open_clusters, 5, "opening")
    election.world.run_for(60)
    assert not election.get_state().open_clusters


@pytest.mark.parametrize("grace_s", [30, 300])
def test_dissolves_of_invented_clusters_at_the_close_cost_no_vote(election):
    election.schedule_close(5)
    fail_reservations(election, range(4), coordinators=(0, 0))
    assert_counted(election, add_voters(election, 20))


@pytest.mark.parametrize(("grace_s", "close_delay_s"), [(30, 5), (300, 7200)])
def test_absences_of_invented_clusters_keep_nobody_out_of_a_roster(election, close_delay_s):
    fail_reservations(election, range(8))
    election.schedule_close(close_delay_s)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70), timeout_s=40)


def add_invalid_dealer(election, monkeypatch):
    """Add voter 0, in whose rosters every member complains."""
    confirm_set = Member.confirm_set

    def complain_of_dealer(member, proposal):
        members = election.privacy.clusters[proposal.cluster_id].roster.members
        voters = [item.header.voter_index for item in members]
        if 0 in voters:
            return Complaint(proposal.cluster_id)
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", complain_of_dealer)
    election.add_devices(1, rtt_ms=70, behavior="bad_shares")


def test_invalid_dealer_at_the_close_strands_nobody(election, monkeypatch):
    election.schedule_close(5)
    add_invalid_dealer(election, monkeypatch)
    assert_counted(election, election.add_devices(12, rtt_ms=70))
    assert 2 <= len(list_entries(election, ClusterAborted)) <= MAX_RESERVATION_COUNT


def test_voters_of_an_attested_roster_that_was_never_sent_are_counted(election):
    election.schedule_close(5)
    headers = [ticket.join.header for ticket in add_waiting_voters(election, 12)]
    reserve_joins(election, headers)
    assert_counted(election, election.devices)


@pytest.mark.parametrize("grace_s", [300, 30])
def test_voters_of_a_cluster_that_is_invented_in_the_grace_are_counted(election):
    election.schedule_close(5)
    devices = add_voters(election, 11)
    election.world.run_for(12)
    reserve_voters(election, range(12))
    election.world.run_for(6)
    election.crash_server(election.find_leader())
    assert_counted(election, devices)


@pytest.mark.parametrize("server_count", [9])
def test_voters_of_two_invented_clusters_are_counted(election):
    assert_counted(election, election.add_devices(12, rtt_ms=70))
    for server in (0, 2):
        opening = ClusterOpened(election.rng.randbytes(32), server, (12, 13, 14), ())
        payload = encode_entry(add_signature(election.configuration, opening, server))
        election.world.hosts[server].program.context.replica.submit(payload)
        election.world.run_for(23)
    assert election.get_state().abort_count == 2
    election.schedule_close(5)
    assert_counted(election, add_voters(election, 17))
