"""The last roster leaves out no member who is present or only briefly late."""

import pytest

from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.protocol.frames import Deal
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_lobby_rules import add_steady_traffic
from tests.support.ledgers import add_signature, create_dissolve_proof


def bar_coordinator(election, coordinator, voter_index):
    """Commit two dissolved clusters of `coordinator` that reserve `voter_index`."""
    for _ in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, coordinator, (voter_index,), ())
        for entry in (
            add_signature(election.configuration, opening, coordinator),
            ClusterAborted(cluster_id, proof, (), ()),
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
