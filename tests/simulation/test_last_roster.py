"""Members who are late for, or absent from, the last roster are counted."""

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol.frames import Deal
from tests.simulation.harness import misbehaviors
from tests.simulation.harness.device_network import DeviceNetwork
from tests.simulation.harness.final_checks import wait_for_receipts, wait_for_receipts_or_deposits
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.scenarios import (
    add_steady_traffic,
    add_voters,
    assert_counted,
    fail_reservations,
    reload_page,
    submit_amendment,
)
from tests.support.ledgers import add_signature, create_dissolve_proof


@pytest.mark.parametrize(("close_delay_s", "offline_s"), [(90, 3), (3000, 3), (1, 13)])
def test_member_who_is_briefly_offline_is_counted(election, monkeypatch, close_delay_s, offline_s):
    election.schedule_close(close_delay_s)
    devices = election.add_devices(20, rtt_ms=70)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices[:1], offline_s, Deal)
    assert_counted(election, devices)


def test_slow_traffic_with_a_dropout_before_the_close_is_counted(election):
    election.schedule_close(250)
    devices = add_steady_traffic(election, 13, interval_s=19.5)
    election.add_devices(1, rtt_ms=70, vanish_at=2 / 8, clock_offset_s=-60)
    assert_counted(election, devices)


@pytest.mark.parametrize(("grace_s", "barred_count"), [(300, 5), (300, 4), (20, 4)])
def test_last_roster_counts_the_members_with_two_failed_reservations(election, barred_count):
    for index in range(barred_count):
        fail_reservations(election, (index,), coordinators=(index, index))
    election.schedule_close(5)
    assert_counted(election, election.add_devices(15, rtt_ms=70))
    assert election.list_exposed_voters() == []


@pytest.mark.parametrize(("grace_s", "delay_s"), [(300, 0), (40, 300)])
def test_last_roster_counts_the_voters_who_missed_two_earlier_ones(election, delay_s):
    fail_reservations(election, tuple(range(8)))
    election.world.run_for(delay_s)
    election.schedule_close(15)
    assert_counted(election, election.add_devices(20, rtt_ms=70))


def test_voters_who_never_deal_dissolve_the_last_roster_only_once_more(election):
    fail_reservations(election, tuple(range(100, 106)))
    election.schedule_close(15)
    record_messages(election, ForwardReply, lambda reply: reply.voter_index >= 100)
    for voter_index in range(100, 106):
        election.add_devices(1, rtt_ms=70, voter_index=voter_index)
    assert_counted(election, election.add_devices(12, rtt_ms=70))
    assert len(list_entries(election, ClusterAborted)) == 3


@pytest.mark.parametrize("return_delay_s", [1, 12], ids=["before_roster", "after_roster"])
def test_voters_whose_devices_fail_are_counted_on_their_second_devices(election, return_delay_s):
    election.schedule_close(20)
    devices = election.add_devices(20, rtt_ms=70)
    election.world.run_for(33)
    election.silence_devices(devices[:4])
    election.world.run_for(return_delay_s)
    for voter_index in range(4):
        election.add_devices(1, rtt_ms=70, voter_index=voter_index, clock_offset_s=-60)
    assert_counted(election, election.devices)


def test_voter_who_missed_four_rosters_is_counted(election):
    for _ in range(4):
        election.add_devices(1, rtt_ms=70, voter_index=1000, vanish_at=2 / 8)
        wait_for_receipts_or_deposits(election, election.add_devices(12, rtt_ms=70))
    election.world.run_for(125)
    election.add_devices(1, rtt_ms=70, voter_index=1000)
    election.add_devices(12, rtt_ms=70)
    assert_counted(election, election.devices[-13:], timeout_s=10)


@pytest.mark.parametrize("grace_s", [24])
def test_clustermates_of_dropouts_are_counted_in_a_short_grace(election):
    election.schedule_close(2)
    election.add_devices(4, rtt_ms=70, vanish_at=2 / 8)
    assert_counted(election, election.add_devices(12, rtt_ms=70))


def test_old_casts_with_dropouts_as_clustermates_are_counted(election):
    election.schedule_close(255)
    devices = election.add_devices(9, rtt_ms=70)
    election.world.run_for(250)
    devices += election.add_devices(3, rtt_ms=70)
    election.add_devices(4, rtt_ms=70, vanish_at=2 / 8)
    assert_counted(election, devices)


def test_reloading_voter_dissolves_no_roster(election):
    election.schedule_close(600)
    devices = election.add_devices(20, rtt_ms=70)
    reload_page(election, 100, duration_s=90)
    assert_counted(election, devices, timeout_s=0)
    assert list_entries(election, ClusterAborted) == []


def test_failed_reservations_in_an_earlier_grace_cost_no_vote(election):
    election.schedule_close()
    election.wait_until(lambda: election.get_state().grace_started_index, 20, "grace")
    replica = election.list_honest_nodes()[0].context.replica
    for index in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, index, (index,), ())
        replica.submit(encode_entry(add_signature(election.configuration, opening, index)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, (index,))))
        election.world.run_for(1)
    closes_at_s = int(election.manifest.closes_at_s) + 30
    submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
    election.world.run_for(5)
    assert_counted(election, election.add_devices(15, rtt_ms=70))


@pytest.mark.parametrize("vanish_at", [None, 2 / 8])
def test_exposed_voters_are_counted_although_few_others_follow(election, vanish_at):
    misbehaviors.abort_released_cluster(election)
    exposed_devices = add_voters(election, 12)
    election.wait_until(lambda: election.get_state().abort_count, 60, "abort")
    election.schedule_close(5)
    add_voters(election, 1, vanish_at=vanish_at)
    assert_counted(election, exposed_devices + add_voters(election, 11))


def test_voters_with_two_false_absences_join_the_only_roster_early_in_the_election(election):
    fail_reservations(election, range(8))
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70))
