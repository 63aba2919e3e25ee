"""The requests by which a mirror copies evidence from many servers. Times are virtual."""

import asyncio
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from ruvera.api.mirror_messages import ClusterEvidence
from ruvera.consensus.tree import LogTree
from ruvera.election.entries import decode_entry
from ruvera.election.limits import compute_holder_count
from ruvera.protocol.evidence import compute_draft_digest
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.world import World
from tests.support.elections import TestElection, create_test_election
from tests.support.ledgers import create_subtotal, sign_checkpoint
from tests.trustee.scripted_servers import ScriptedServers

SERVER_COUNT = 40
ROUND_TRIP_S = 0.05


class HolderServers(ScriptedServers):
    """Each server sends only the evidence that it holds."""

    def __init__(self):
        election = create_test_election(SERVER_COUNT, 1)
        manifest = replace(election.manifest, roll_size=10_000)
        super().__init__(TestElection(**vars(election) | {"manifest": manifest}))
        self.holders_by_index = {}
        self.request_start_sizes = []
        self.max_slice_size = None
        self.max_response_size = None
        self._sent_size = 0

    def commit_subtotals(self, count):
        """Return their ledger indexes."""
        ledger, rng, indexes = self.ledger, self.ledger.rng, []
        for _ in range(count):
            voters = range(ledger.state.ballot_count, ledger.state.ballot_count + 10)
            cluster_id, key = ledger.open_cluster(voters), ledger.state.election_key
            subtotal = create_subtotal(self.manifest, key, cluster_id, voters, [0], rng)
            subtotal = replace(subtotal, draft_digest=compute_draft_digest(cluster_id))
            holders = sorted(rng.sample(range(SERVER_COUNT), compute_holder_count(self.manifest)))
            indexes.append(len(ledger.log))
            self.holders_by_index[len(ledger.log)] = holders
            entry = ledger.attest_subtotal(subtotal, 0, cluster_id, tuple(holders))
            assert ledger.append_entry(entry).is_accepted
        return indexes

    async def fetch_slice(self, server, start):
        item = await super().fetch_slice(server, start)
        item = replace(item, records=item.records[: self.max_slice_size])
        size, self._sent_size = len(self.ledger.log), item.end_index
        proof = LogTree.prove_slice(self.ledger.tree, item.first_index, item.end_index, size)
        root = self.ledger.tree.get_root(item.end_index)
        checkpoint = sign_checkpoint(self.election, 1, item.end_index, root)
        return replace(item, proof=proof, checkpoint=checkpoint)

    async def fetch_evidence(self, server, ledger_indexes):
        self.request_start_sizes.append(self._sent_size)
        await asyncio.sleep(ROUND_TRIP_S)
        holder = self.manifest.servers.index(server)
        cluster_ids = [
            decode_entry(self.ledger.log[index][0]).subtotal.cluster_id
            for index in reversed(ledger_indexes)
            if holder in self.holders_by_index[index]
        ]
        return [ClusterEvidence(item, item, item) for item in cluster_ids[: self.max_response_size]]


@pytest.fixture
def servers():
    return HolderServers()


@pytest.fixture
def world():
    return World(0, [], None)


@pytest.fixture
def mirror(world, servers):
    with ExitStack() as stack:
        machine = SimulatedMirror(world, servers.manifest)
        machine.network = servers
        stack.enter_context(machine)
        world.run_for(1.2)
        yield machine.mirror


def count_copied_subtotals(mirror):
    status = mirror.get_status()
    return status.subtotal_count - status.missing_evidence_count


def test_one_request_fetches_many_subtotals(world, servers, mirror):
    servers.commit_subtotals(300)
    world.run_for(1.5)
    assert count_copied_subtotals(mirror) == 300
    assert len(servers.request_start_sizes) <= SERVER_COUNT


def test_evidence_waits_until_the_ledger_is_current(world, servers, mirror):
    servers.max_slice_size = 20
    servers.commit_subtotals(50)
    world.run_for(4)
    assert count_copied_subtotals(mirror) == 50
    assert set(servers.request_start_sizes) == {len(servers.ledger.log)}


def test_partial_responses_are_completed(world, servers, mirror):
    servers.max_response_size = 1
    servers.commit_subtotals(100)
    world.run_for(15)
    assert count_copied_subtotals(mirror) == 100


def test_missing_evidence_delays_no_other_and_is_found_on_any_server(world, servers, mirror):
    indexes = servers.commit_subtotals(60)
    entry_holders = {index: servers.holders_by_index[index] for index in indexes}
    servers.holders_by_index |= dict.fromkeys(indexes, ())
    world.run_for(6)
    servers.commit_subtotals(10)
    world.run_for(1)
    assert count_copied_subtotals(mirror) == 10
    for index, holders in entry_holders.items():
        servers.holders_by_index[index] = [min(set(range(SERVER_COUNT)).difference(holders))]
    world.run_for(15)
    assert count_copied_subtotals(mirror) == 70
