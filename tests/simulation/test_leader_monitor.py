"""A malicious leader commits every submission, and still keeps ballots from being counted."""

import pytest

from ruvera.election import entries
from ruvera.node.coordinator.messages import AdoptionRequest
from ruvera.node.lifecycle.leader_monitor import (
    INTERVAL_S,
    MAX_FAILED_INTERVAL_COUNT,
)
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    ScriptedElection,
    create_adoption,
    create_empty_opening,
    encode_signed_entry,
)
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.scenarios import assert_counted
from tests.support.ledgers import add_signature

# The first interval is partial, and the election of the next leader takes a part of another.
DEPOSITION_TIMEOUT_S = (MAX_FAILED_INTERVAL_COUNT + 2) * INTERVAL_S
VOTER = 1000


@pytest.fixture
def election():
    """An open election, whose leader neither coordinates nor aborts the clusters that it gets."""
    with ScriptedElection() as election:
        election.wait_until_open()
        coordinator = election.attacker.node.coordinator
        coordinator._start_round = coordinator._take_over_cluster = lambda *_: None
        election.attacker.node.supervisor._submit_entry = lambda _: None
        yield election


@pytest.mark.parametrize(
    "entry_factories",
    [[create_adoption], [create_empty_opening], [create_adoption, create_empty_opening]],
    ids=["adoption", "opening_without_voters", "both"],
)
def test_leader_that_takes_each_cluster_before_its_opening_is_deposed_or_suspended(
    election, entry_factories
):
    leader = election.context.replica._leader
    enqueue_payload = leader.enqueue_payload

    def take_cluster(sender, payload):
        entry = entries.try_decode_entry(payload)
        if isinstance(entry, entries.ClusterOpened):
            for create_entry in entry_factories:
                own_payload = encode_signed_entry(election, create_entry(entry.cluster_id))
                enqueue_payload(FIRST_LEADER, own_payload)
        enqueue_payload(sender, payload)

    leader.enqueue_payload = take_cluster
    devices = election.add_devices(40)
    election.add_devices(2 * round(DEPOSITION_TIMEOUT_S), DEPOSITION_TIMEOUT_S)
    election.wait_until(lambda: election.get_state().ballot_count, DEPOSITION_TIMEOUT_S, "subtotal")
    is_suspended = FIRST_LEADER in election.get_state().suspended_servers
    assert is_suspended or election.find_leader() != FIRST_LEADER
    assert_counted(election, devices)


def test_cluster_that_the_leader_never_ends_is_aborted(election):
    opening = entries.ClusterOpened(bytes(32), FIRST_LEADER, (VOTER,), (FIRST_LEADER,))
    election.context.replica.submit(encode_signed_entry(election, opening))
    election.add_devices(45, 30)
    election.wait_until(lambda: not election.get_state().is_free(VOTER), 5, "reservation")
    election.wait_until(lambda: election.get_state().is_free(VOTER), 25, "end of the reservation")
    assert_counted(election, election.add_devices(1, voter_index=VOTER))


def test_replayed_openings_and_invented_clusters_depose_no_leader():
    with ScriptedElection() as election:
        election.wait_until_open()
        replica = election.context.replica
        wait_for_receipts(election, election.add_devices(20))
        [opening] = [
            record.payload
            for record in replica._context.log.read_records(0, replica.committed_size)
            if isinstance(entries.try_decode_entry(record.payload), entries.ClusterOpened)
        ]
        for _ in range(round(DEPOSITION_TIMEOUT_S / 10)):
            adoption = entries.ClusterReassigned(election.rng.randbytes(32), 0, 1)
            replica.submit(encode_signed_entry(election, adoption))
            replica.submit(opening)
            election.world.run_for(10)
            assert election.find_leader() == FIRST_LEADER


@pytest.mark.parametrize("is_forged", [False, True])
def test_follower_that_has_its_own_openings_preempted_deposes_no_leader(is_forged):
    follower = 3
    with MaliciousElection(0, 5, [follower], ()) as election:
        election.wait_until_open()
        leader, context = election.find_leader(), election.attackers[follower].node.context
        assert leader != follower
        for voter in range(round(DEPOSITION_TIMEOUT_S / 2)):
            cluster_id = election.rng.randbytes(32)
            context.runtime.send(leader, AdoptionRequest(cluster_id, voter))
            election.world.run_for(1)
            opening = entries.ClusterOpened(
                cluster_id, voter % 5 if is_forged else follower, (), ()
            )
            context.replica.submit(
                entries.encode_entry(
                    add_signature(election.configuration, opening, context.runtime.server_index)
                )
            )
            election.world.run_for(1)
            assert election.find_leader() == leader


def test_one_honest_preemption_does_not_let_a_follower_depose_the_leader():
    follower, honest_coordinator = 3, 2
    with MaliciousElection(0, 5, [follower], ()) as election:
        election.wait_until_open()
        leader = election.find_leader()
        for voter in range(round(DEPOSITION_TIMEOUT_S / 2)):
            coordinator = follower if voter else honest_coordinator
            context = election.world.hosts[coordinator].program.context
            cluster_id = election.rng.randbytes(32)
            context.runtime.send(leader, AdoptionRequest(cluster_id, voter))
            election.world.run_for(1)
            opening = entries.ClusterOpened(cluster_id, coordinator, (), ())
            context.replica.submit(
                entries.encode_entry(
                    add_signature(election.configuration, opening, context.runtime.server_index)
                )
            )
            election.world.run_for(1)
            assert election.find_leader() == leader
