"""Openings that reserve voters without their joins."""

import pytest

from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import RosterCopy
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.frames import Release
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_open_attacks import reserve_joins, reserve_voters
from tests.simulation.test_ticket_claims import add_waiting_voters
from tests.simulation.test_unavoidable_losses import add_voters, expect_loss, list_uncounted_voters
from tests.support.ledgers import add_signature, create_dissolve_proof


def test_invented_cluster_is_aborted_after_twenty_seconds(election):
    reserve_voters(election, range(12))
    election.world.run_for(22)
    assert not election.get_state().open_clusters


@pytest.mark.parametrize("is_coordinator_down", [False, True])
def test_real_cluster_still_waits_for_its_absent_members(
    election, monkeypatch, is_coordinator_down
):
    devices = add_voters(election, 20)
    DeviceNetwork(election, monkeypatch).disconnect_devices(devices[:9], 60, Release)
    election.wait_until(lambda: election.get_state().open_clusters, 60, "opening")
    election.world.run_for(2)
    if is_coordinator_down:
        [cluster] = election.get_state().open_clusters.values()
        election.crash_server(cluster.coordinator)
        election.world.message_filters.append(lambda _, __, item: not isinstance(item, RosterCopy))
    wait_for_receipts(election, devices)
    assert election.get_state().abort_count == 0


@expect_loss("K27: a roster of replayed joins is like that of members who have left")
def test_cluster_of_replayed_joins_is_aborted_within_a_minute(election):
    tickets = add_waiting_voters(election, 12)
    election.silence_devices(election.devices)
    message = StartCluster(election.rng.randbytes(32), tickets, False, may_cancel=False)
    election.world.hosts[0].runtime.send(0, message)
    election.wait_until(lambda: election.get_state().open_clusters, 5, "opening")
    election.world.run_for(60)
    assert not election.get_state().open_clusters


@expect_loss("K22: the ledger believes the reports of an invented cluster")
def test_reports_of_invented_clusters_keep_nobody_out_of_the_last_roster(election):
    election.schedule_close(5)
    voters, replica = (0, 1, 2, 3), election.world.hosts[0].program.context.replica
    for _ in range(2):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, 0, voters, ())
        replica.submit(encode_entry(add_signature(election.configuration, opening, 0)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, voters, voters)))
        election.world.run_for(1)
    assert election.get_state().abort_count == 2
    assert list_uncounted_voters(election, add_voters(election, 20)) == []


@pytest.mark.parametrize(
    "requests_abort",
    [False, pytest.param(True, marks=expect_loss("K22: the abort precedes any successor"))],
)
def test_voters_of_a_proved_roster_that_was_never_sent_are_counted(election, requests_abort):
    election.schedule_close(5)
    headers = [ticket.join.header for ticket in add_waiting_voters(election, 12)]
    reserve_joins(election, headers, requests_abort)
    assert list_uncounted_voters(election, election.devices) == []
