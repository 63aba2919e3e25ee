"""A malicious leader takes over only one voter's clusters, while the others succeed."""

import pytest

from ruvera.election import entries
from ruvera.ledger.rules import judge_entry
from ruvera.node.coordinator.finishing import Dissolving
from ruvera.node.lifecycle.leader_monitor import INTERVAL_S
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_leader_monitor import (
    VOTER,
    create_adoption,
    create_empty_opening,
    encode_signed_entry,
)
from tests.simulation.test_malicious_servers import FIRST_LEADER
from tests.simulation.test_scripted_attacks import ScriptedElection
from tests.support.ledgers import add_signature, create_dissolve_proof

pytestmark = pytest.mark.usefixtures("proved_ballot_count")


@pytest.fixture
def election():
    with ScriptedElection() as election:
        election.wait_until_open()
        yield election


def create_abort_request(cluster_id):
    return entries.AbortRequested(cluster_id, FIRST_LEADER)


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
    election.add_devices(1000, spread_s=280, rtt_ms=70)
    # With more traffic, successes would outnumber the failures, so that this check finds nothing.
    monkeypatch.setattr("ruvera.node.lifecycle.leader_monitor.MAX_FAILED_INTERVAL_COUNT", 10**9)
    wait_for_receipts(election, devices, timeout_s=120)
    assert election.find_leader() != FIRST_LEADER


@pytest.mark.parametrize(
    "create_entry", [create_adoption, create_abort_request, create_empty_opening]
)
@pytest.mark.parametrize(
    ("coordinators", "voters", "is_deposed"),
    [
        ((2, 3, 2), (0, 0, 0), True),
        ((2, 3), (0, 0), False),
        ((2, 2, 2), (0, 0, 0), False),
        ((2, 3, 2), (0, 0, 1), False),
    ],
    ids=["three_clusters", "two_clusters", "one_coordinator", "two_voters"],
)
def test_only_repeated_takeovers_from_several_coordinators_depose_the_leader(
    election, create_entry, coordinators, voters, is_deposed
):
    replica = election.context.replica
    for coordinator, voter in zip(coordinators, voters, strict=True):
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = entries.ClusterOpened(cluster_id, coordinator, (voter,), ())
        opening = add_signature(election.configuration, opening, coordinator)
        payloads = [
            entries.encode_entry(opening),
            encode_signed_entry(election, create_entry(cluster_id)),
        ]
        for payload in reversed(payloads) if create_entry is create_empty_opening else payloads:
            replica.submit(payload)
        replica.submit(entries.encode_entry(entries.ClusterAborted(cluster_id, proof)))
    election.world.run_for(1.5 * INTERVAL_S)
    assert election.get_state().abort_count == len(voters)
    assert (election.find_leader() != FIRST_LEADER) == is_deposed


def test_server_restores_a_snapshot_with_the_abort_request_of_an_ended_cluster(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 1)
    with ScriptedElection() as election:
        election.wait_until_open()
        for create_entry in (create_empty_opening, create_abort_request):
            election.context.replica.submit(encode_signed_entry(election, create_entry(bytes(32))))
        election.wait_until(lambda: election.get_state().abort_count, 60, "abort")
        election.world.run_for(10)
        election.crash_server(2)
        election.world.hosts[2].start()
        election.wait_until_open()
        assert election.world.hosts[2].program.context.state.abort_count == 1


def test_preempted_openings_count_on_servers_that_fetched_their_verdicts(election, monkeypatch):
    def judge_as_fetched(*arguments):
        return entries.decode_verdict(entries.encode_verdict(judge_entry(*arguments)))

    monkeypatch.setattr("ruvera.ledger.machine.judge_entry", judge_as_fetched)
    test_only_repeated_takeovers_from_several_coordinators_depose_the_leader(
        election, create_empty_opening, (2, 3, 2), (0, 0, 0), is_deposed=True
    )
