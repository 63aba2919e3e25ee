"""An abort exposes no voter if all servers but one state that they have no draft of the cluster."""

from unittest.mock import patch

import pytest

from ruvera.election.entries import AbortRequested, ClusterOpened, encode_entry
from ruvera.node.evidence.messages import EvidenceStored, StoreEvidence
from ruvera.node.evidence.replication import EvidenceReplication
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_second_devices import list_summed_sets
from tests.support.ledgers import add_signature

CLUSTER_ID = bytes(32)
VOTERS = tuple(range(20))


@pytest.fixture
def election():
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        election.world.run_for(2)
        yield election


def submit_entry(election, entry):
    replica = election.list_honest_nodes()[0].context.replica
    replica.submit(encode_entry(add_signature(election.configuration, entry, 0)))
    election.world.run_for(1)


def list_marked_voters(election):
    """Wait for an abort, and return the voters whom the ledger then marks as exposed."""
    election.wait_until(lambda: election.get_state().abort_count, 200, "abort")
    return sorted(election.get_state().exposures.counts)


def abort_invented_cluster(election, restart_count):
    submit_entry(election, ClusterOpened(CLUSTER_ID, 0, VOTERS, (0, 1, 2)))
    submit_entry(election, AbortRequested(CLUSTER_ID, 0))
    followers = [index for index in range(1, 5) if index != election.find_leader()]
    for index in followers[:restart_count]:
        election.world.hosts[index].crash()
        election.world.hosts[index].start()


@pytest.mark.parametrize("restart_count", [0, 1])
def test_voters_of_an_invented_cluster_need_no_companions(election, restart_count):
    abort_invented_cluster(election, restart_count)
    assert list_marked_voters(election) == []
    wait_for_receipts(election, election.add_devices(len(VOTERS)), timeout_s=30)


def test_abort_marks_its_voters_if_two_servers_may_have_a_draft(election):
    abort_invented_cluster(election, restart_count=2)
    assert list_marked_voters(election) == list(VOTERS)


@pytest.mark.parametrize("should_restart", [False, True])
def test_abort_marks_the_voters_of_a_released_sum(election, should_restart):
    with patch.object(EvidenceReplication, "send_completion") as send_completion:
        devices = election.add_devices(12)
        election.wait_until(lambda: send_completion.called, 30, "release")
        election.silence_devices(devices)
        for host in election.world.hosts if should_restart else ():
            host.crash()
            host.start()
        election.world.run_for(10)
        [voters] = list_summed_sets(election)
        assert list_marked_voters(election) == sorted(voters)


def test_server_stores_no_draft_after_it_stated_that_it_has_none(election):
    submit_entry(election, ClusterOpened(CLUSTER_ID, 0, VOTERS, (0, 1, 2)))
    nodes, holders = election.list_honest_nodes(), set()

    def record_holder(sender, _receiver, message):
        if isinstance(message, EvidenceStored):
            holders.add(sender)
        return True

    election.world.message_filters.append(record_holder)
    assert nodes[1].evidence_store.refuse_drafts(CLUSTER_ID)
    message = StoreEvidence(CLUSTER_ID, draft=b"draft", completion=None, should_attest=False)
    nodes[0].context.runtime.broadcast([1, 2], message)
    election.world.run_for(2)
    assert holders == {2}
