"""Openings that reserve voters without their joins."""

import pytest

from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import RosterCopy
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.frames import Release, Report
from ruvera.protocol.member import Member
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.observers import list_entries
from tests.simulation.test_last_roster import record_two_absences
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


@pytest.mark.parametrize("grace_s", [30, 300])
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


@pytest.mark.parametrize(("grace_s", "close_delay_s"), [(30, 5), (300, 7200)])
def test_absences_of_invented_clusters_keep_nobody_out_of_a_roster(election, close_delay_s):
    record_two_absences(election, tuple(range(8)), has_rosters=False)
    election.schedule_close(close_delay_s)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70), timeout_s=40)


def add_invalid_dealer(election, monkeypatch):
    """Add voter 0, whom every member of its rosters reports."""
    confirm_set = Member.confirm_set

    def report_dealer(member, proposal):
        members = election.privacy.clusters[proposal.cluster_id].roster.members
        voters = [item.header.voter_index for item in members]
        if 0 in voters:
            return Report(proposal.cluster_id, voters.index(0) + 1)
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", report_dealer)
    election.add_devices(1, rtt_ms=70, behavior="bad_shares")


def test_invented_aborts_do_not_cancel_a_real_report(election, monkeypatch):
    add_invalid_dealer(election, monkeypatch)
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
    report_count = election.get_state().get_report_count(0)
    replica = election.world.hosts[0].program.context.replica
    for _ in range(3):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, 0, (100,), ())
        replica.submit(encode_entry(add_signature(election.configuration, opening, 0)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, (), (0,))))
    election.world.run_for(5)
    pools = [node.lobby._pool.voters for node in election.list_honest_nodes()]
    assert {voters[0].report_count for voters in pools if voters} == {report_count} != {0}


def test_invalid_dealer_whose_rosters_are_evicted_strands_nobody(election, monkeypatch):
    monkeypatch.setattr(RosterCache, "has_joins", lambda *_: False)
    election.schedule_close(5)
    add_invalid_dealer(election, monkeypatch)
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
    assert 2 <= len(list_entries(election, ClusterAborted)) <= 5


@pytest.mark.parametrize(
    "requests_abort",
    [False, pytest.param(True, marks=expect_loss("K22: the abort precedes any successor"))],
)
def test_voters_of_a_proved_roster_that_was_never_sent_are_counted(election, requests_abort):
    election.schedule_close(5)
    headers = [ticket.join.header for ticket in add_waiting_voters(election, 12)]
    reserve_joins(election, headers, requests_abort)
    assert list_uncounted_voters(election, election.devices) == []


@pytest.mark.parametrize(
    "grace_s", [300, pytest.param(30, marks=expect_loss("K27: the abort takes over 20 s"))]
)
def test_voters_of_a_cluster_that_is_invented_in_the_grace_are_counted(election):
    election.schedule_close(5)
    devices = add_voters(election, 12)
    election.world.run_for(12)
    reserve_voters(election, range(12))
    election.world.run_for(6)
    election.crash_server(election.find_leader())
    assert list_uncounted_voters(election, devices) == []


@pytest.mark.parametrize("server_count", [9])
def test_voters_of_two_invented_clusters_need_four_companions_each(election, monkeypatch):
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", 0)
    wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
    for server in (0, 2):
        opening = ClusterOpened(election.rng.randbytes(32), server, (12, 13, 14), ())
        payload = encode_entry(add_signature(election.configuration, opening, server))
        election.world.hosts[server].program.context.replica.submit(payload)
        election.world.run_for(23)
    assert election.get_state().abort_count == 2
    election.schedule_close(5)
    assert list_uncounted_voters(election, add_voters(election, 17)) == []
