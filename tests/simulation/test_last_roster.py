"""The last roster leaves out no member who is present or only briefly late."""

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol.frames import Deal
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.observers import list_entries, record_messages
from tests.simulation.test_amendment_scenarios import submit_amendment
from tests.simulation.test_lobby_rules import add_steady_traffic, reload_page
from tests.support.ledgers import add_signature, create_dissolve_proof


def bar_coordinator(election, coordinator, voter_index):
    """Commit two dissolved clusters of `coordinator` that reserve `voter_index`."""
    for _ in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, coordinator, (voter_index,), ())
        for entry in (
            add_signature(election.configuration, opening, coordinator),
            ClusterAborted(cluster_id, proof),
        ):
            election.list_honest_nodes()[0].context.replica.submit(encode_entry(entry))
            election.world.run_for(1)
    assert election.get_state().failed_reservations.list_barred_voters(coordinator, [voter_index])


@pytest.mark.parametrize(("close_delay_s", "offline_s"), [(90, 3), (3000, 3), (1, 13)])
def test_last_roster_waits_for_a_member_who_is_briefly_offline(
    election, monkeypatch, close_delay_s, offline_s
):
    election.schedule_close(close_delay_s)
    devices = election.add_devices(20, rtt_ms=70)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices[:1], offline_s, Deal)
    wait_for_receipts(election, devices)


def test_wait_for_a_dropout_leaves_the_oldest_cast_the_time_to_finish(election):
    election.schedule_close(250)
    devices = add_steady_traffic(election, 13, interval_s=19.5)
    election.add_devices(1, rtt_ms=70, vanish_at=2 / 8, clock_offset_s=-60)
    wait_for_receipts(election, devices)
    assert devices[0].finish_s - devices[0].row.arrival_s < 278


@pytest.mark.parametrize(("grace_s", "barred_count"), [(300, 5), (300, 4), (20, 4)])
def test_last_roster_counts_the_members_who_bar_coordinators(election, barred_count):
    for index in range(barred_count):
        bar_coordinator(election, index, voter_index=index)
    election.schedule_close(5)
    wait_for_receipts(election, election.add_devices(15, rtt_ms=70))
    assert election.list_exposed_voters() == []


def treat_as_real(election, cluster_id):
    """Let every server find a roster for the invented `cluster_id`."""
    for node in election.list_honest_nodes():
        cache = node.lobby._roster_cache
        cache.has_joins = lambda key, voters, has_joins=cache.has_joins: (
            key == cluster_id or has_joins(key, voters)
        )


def record_two_absences(election, voter_indexes, has_rosters=True):
    for coordinator in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        if has_rosters:
            treat_as_real(election, cluster_id)
        opening = ClusterOpened(cluster_id, coordinator, voter_indexes, ())
        replica = election.list_honest_nodes()[0].context.replica
        replica.submit(encode_entry(add_signature(election.configuration, opening, coordinator)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, voter_indexes, ())))
        election.world.run_for(1)
    assert election.get_state().get_absence_count(voter_indexes[0]) == 2


@pytest.mark.parametrize(("grace_s", "delay_s"), [(300, 0), (40, 300)])
def test_last_roster_counts_the_voters_who_missed_two_earlier_ones(election, delay_s):
    record_two_absences(election, tuple(range(8)))
    election.world.run_for(delay_s)
    election.schedule_close(15)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70))


def test_voters_who_never_deal_dissolve_the_last_roster_only_once_more(election):
    record_two_absences(election, tuple(range(100, 106)))
    election.schedule_close(15)
    record_messages(election, ForwardReply, lambda reply: reply.voter_index >= 100)
    for voter_index in range(100, 106):
        election.add_devices(1, rtt_ms=70, voter_index=voter_index)
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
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
    wait_for_receipts(election, election.devices)


def test_absences_delay_no_cast_after_two_minutes(election):
    for _ in range(4):
        election.add_devices(1, rtt_ms=70, voter_index=1000, vanish_at=2 / 8)
        wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
    assert election.get_state().get_absence_count(1000) >= 3
    election.world.run_for(125)
    election.add_devices(1, rtt_ms=70, voter_index=1000)
    election.add_devices(12, rtt_ms=70)
    wait_for_receipts(election, election.devices[-13:], timeout_s=10)


@pytest.mark.parametrize("grace_s", [24])
def test_wait_for_dropouts_leaves_a_short_grace_the_time_for_a_second_roster(election):
    election.schedule_close(2)
    election.add_devices(4, rtt_ms=70, vanish_at=2 / 8)
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))


def test_wait_for_dropouts_leaves_the_oldest_casts_the_time_for_a_second_roster(election):
    election.schedule_close(255)
    devices = election.add_devices(9, rtt_ms=70)
    election.world.run_for(250)
    devices += election.add_devices(3, rtt_ms=70)
    election.add_devices(4, rtt_ms=70, vanish_at=2 / 8)
    wait_for_receipts(election, devices)


def test_reloading_voter_dissolves_the_last_roster_at_most_twice(election):
    election.schedule_close(600)
    devices = election.add_devices(20, rtt_ms=70)
    reload_page(election, 100, duration_s=90)
    assert all(device.has_receipt for device in devices)
    assert len(list_entries(election, ClusterAborted)) <= 2


def test_reports_in_an_earlier_grace_keep_no_voter_out_of_the_last_roster(election):
    election.schedule_close()
    election.wait_until(lambda: election.get_state().grace_started_index, 20, "grace")
    replica = election.list_honest_nodes()[0].context.replica
    for index in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, index, (index,), ())
        replica.submit(encode_entry(add_signature(election.configuration, opening, index)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, (), (index,))))
        election.world.run_for(1)
    closes_at_s = int(election.manifest.closes_at_s) + 30
    submit_amendment(election, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
    election.world.run_for(5)
    wait_for_receipts(election, election.add_devices(15, rtt_ms=70))
