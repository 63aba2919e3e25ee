"""The final checks excuse a lost voter, receipt or copy only with evidence."""

from unittest.mock import patch

import pytest

from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.roster_builder import RosterBuilder
from ruvera.protocol.frames import Release
from tests.simulation import misbehaviors
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.final_checks import (
    classify_timely_voters,
    count_lost_voters,
    finish_election,
    wait_for_receipts,
)
from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.observers import record_messages
from tests.simulation.operators import Operators
from tests.simulation.test_unavoidable_losses import add_voters, list_uncounted_voters
from tests.simulation.violations import ViolationError

pytestmark = pytest.mark.parametrize("grace_s", [60])


def withhold_tickets(election, voter_count):
    """Return new devices whose gateway, server 2, submits no ticket."""
    election.world.message_filters.append(
        lambda sender, _, message: sender != 2 or not isinstance(message, SubmitTickets)
    )
    return add_voters(election, voter_count, region=2)


def recover_disks_from_before_the_receipts(election, delay_s=0):
    """Return the devices that got their receipts `delay_s` before the loss of the disks."""
    election.wait_until_open()
    snapshots = {host: host.disk.create_snapshot() for host in election.world.hosts}
    devices = election.add_devices(12, rtt_ms=70)
    wait_for_receipts(election, devices)
    election.world.run_for(delay_s)
    for host, snapshot in snapshots.items():
        host.restore_disk(snapshot)
    Operators(election).recover_ledger()
    election.wait_until(lambda: not election.ledger.is_recovering, 120, "recovery")
    return devices


def test_nine_voters_are_too_few(election):
    election.schedule_close(5)
    add_voters(election, 9)
    election.world.run_for(5)
    finish_election(election)
    assert count_lost_voters(election) == {"too_few_voters": 9}


def test_ten_unseated_voters_have_no_excuse(election, monkeypatch):
    monkeypatch.setattr(Lobby, "_seat_voters", lambda *_: None)
    add_voters(election, 10)
    election.world.run_for(30)
    with pytest.raises(ViolationError, match="unseated"):
        count_lost_voters(election)


def test_voter_who_waited_while_the_last_cluster_formed_has_no_excuse(election):
    election.schedule_close(5)
    withhold_tickets(election, 1)
    wait_for_receipts(election, add_voters(election, 15, region=1))
    finish_election(election)
    with pytest.raises(ViolationError, match="0: 'passed_over'"):
        count_lost_voters(election)


def test_exposure_without_a_deal_is_no_excuse(election, monkeypatch):
    add_voters(election, 1)
    election.world.run_for(1)
    monkeypatch.setattr(election, "list_exposed_voters", lambda: [0])
    with pytest.raises(ViolationError, match="falsely_exposed"):
        count_lost_voters(election)


def test_survivors_of_a_stalled_cluster_are_excused_without_companions(election, monkeypatch):
    election.schedule_close(5)
    network = DeviceNetwork(election, monkeypatch)
    network.disconnect_devices(add_voters(election, 20)[:9], 1000, Release)
    election.world.run_for(400)
    assert count_lost_voters(election) == {"exposure": 20}


def test_recovery_excuses_only_the_receipts_from_before_it(grace_s):
    with MaliciousElection(0, 5, [], [], grace_s) as election:
        devices = recover_disks_from_before_the_receipts(election)
        wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
        finish_election(election, 120)
        assert count_lost_voters(election) == {"dropped_receipt": 12}
        devices[0].finish_s = election.world.now_s
        with pytest.raises(ViolationError, match="no subtotal holds the voter"):
            finish_election(election)


@pytest.mark.parametrize(
    ("malicious_server", "expected_cause"), [(2, "malicious_gateway"), (1, "passed_over")]
)
def test_malicious_server_excuses_only_its_own_voters(grace_s, malicious_server, expected_cause):
    with (
        MaliciousElection(0, 5, [malicious_server], [], grace_s) as election,
        patch.object(Placement, "select_coordinator", lambda *_: 0),
        patch.object(Placement, "select_root", lambda _, __, servers: min(servers)),
    ):
        election.wait_until_open()
        election.schedule_close(5)
        withhold_tickets(election, 1)
        wait_for_receipts(election, add_voters(election, 15, region=1))
        finish_election(election)
        assert classify_timely_voters(election)[0] == expected_cause


@pytest.mark.parametrize(("root", "expected_cause"), [(4, "attacked_grace"), (3, "unseated")])
def test_unseated_voters_are_excused_only_if_malicious_roles_used_up_the_grace(
    grace_s, monkeypatch, root, expected_cause
):
    with MaliciousElection(0, 5, [4], [], grace_s) as election:
        election.wait_until_open()
        election.world.run_for(2)
        monkeypatch.setattr(Placement, "select_root", lambda *_: root)
        monkeypatch.setattr(Lobby, "_seat_voters", lambda *_: None)
        election.schedule_close(5)
        assert list_uncounted_voters(election, add_voters(election, 12))
        assert set(classify_timely_voters(election).values()) == {expected_cause}


@pytest.mark.parametrize(("stopped_count", "is_admitting"), [(3, True), (4, False)])
def test_record_shows_no_outage_while_malicious_servers_complete_the_quorum(
    grace_s, stopped_count, is_admitting
):
    with MaliciousElection(0, 9, [0, 1], [], grace_s) as election:
        election.wait_until_open()
        for index in range(9 - stopped_count, 9):
            election.crash_server(index)
        devices = election.add_devices(12, rtt_ms=70, region=2)
        election.world.run_for(40)
        assert all(device.has_receipt for device in devices) == is_admitting
        assert election.attack_record.samples[-1].is_admitting == is_admitting


@pytest.mark.parametrize(
    ("companion_count", "expected_cause"), [(12, "exposure"), (16, "passed_over")]
)
def test_room_that_a_seated_member_leaves_is_no_room_for_a_waiting_voter(
    election, monkeypatch, companion_count, expected_cause
):
    misbehaviors.abort_released_cluster(election)
    exposed_devices = add_voters(election, 12)
    election.wait_until(lambda: election.get_state().abort_count, 60, "abort")
    election.world.run_for(20)
    # The lobby seats three exposed voters, although 16 companions would suffice for four.
    list_candidates = RosterBuilder._list_candidates

    def list_fewer_candidates(*arguments, **options):
        voters = list_candidates(*arguments, **options)
        return [voter for voter in voters if voter.ticket.voter_index >= 9]

    monkeypatch.setattr(RosterBuilder, "_list_candidates", list_fewer_candidates)
    election.schedule_close(5)
    rosters = record_messages(election, StartCluster)
    add_voters(election, companion_count)
    election.world.run_until(lambda: rosters, 60, poll_interval_s=0.001)
    seated_voters = {ticket.voter_index for ticket in rosters[0][2].tickets}
    seated_devices = [item for item in exposed_devices if item.row.voter_index in seated_voters]
    assert len(seated_devices) == 3
    election.silence_devices(seated_devices[:1])
    finish_election(election)
    assert set(classify_timely_voters(election).values()) == {"counted", expected_cause}
