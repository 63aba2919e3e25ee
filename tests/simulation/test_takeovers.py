"""A malicious leader takes over only one voter's clusters, while the others succeed."""

import pytest

from ruvera.election import entries
from ruvera.node.coordinator.finishing import Dissolving
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    ScriptedElection,
    create_adoption,
    create_empty_opening,
    encode_signed_entry,
)
from tests.simulation.harness.scenarios import assert_counted

VOTER = 1000


@pytest.fixture
def election():
    with ScriptedElection() as election:
        election.wait_until_open()
        yield election


@pytest.mark.parametrize("is_before_opening", [False, True], ids=["reassignment", "adoption"])
def test_voter_is_counted_although_the_leader_dissolves_each_of_its_clusters(
    election, monkeypatch, is_before_opening
):
    leader = election.context.replica._leader
    enqueue_payload = leader.enqueue_payload

    def take_cluster(sender, payload):
        entry, submissions = entries.try_decode_entry(payload), [(sender, payload)]
        if isinstance(entry, entries.ClusterOpened) and VOTER in entry.voter_indexes:
            own_payload = encode_signed_entry(election, create_adoption(entry.cluster_id))
            submissions.insert(0 if is_before_opening else 1, (FIRST_LEADER, own_payload))
            if cluster_round := coordinator.rounds.get(entry.cluster_id):
                election.world.schedule(0.05, dissolve_cluster, cluster_round)
        for submission in submissions:
            enqueue_payload(*submission)

    def dissolve_cluster(cluster_round, _roster=None):
        cluster_round.enter_stage(Dissolving(cluster_round))

    coordinator = election.attacker.node.coordinator
    coordinator._poll_members, leader.enqueue_payload = dissolve_cluster, take_cluster
    devices = election.add_devices(1, voter_index=VOTER)
    election.add_devices(430, spread_s=120, rtt_ms=70)
    # With more traffic, successes would outnumber the failures, so that this check finds nothing.
    monkeypatch.setattr("ruvera.node.lifecycle.leader_monitor.MAX_FAILED_INTERVAL_COUNT", 10**9)
    assert_counted(election, devices, timeout_s=120)


def test_server_restores_a_snapshot_with_an_aborted_cluster(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 1)
    with ScriptedElection() as election:
        election.wait_until_open()
        election.context.replica.submit(
            encode_signed_entry(election, create_empty_opening(bytes(32)))
        )
        election.wait_until(lambda: election.get_state().abort_count, 60, "abort")
        election.world.run_for(10)
        election.crash_server(2)
        election.world.hosts[2].start()
        election.wait_until_open()
        assert election.world.hosts[2].program.context.state.abort_count == 1
