"""A set's evidence can be as large as that of many clusters."""

from ruvera.election.limits import RESERVE_SIZE
from ruvera.node.deposits.verification import summarize_deposit
from ruvera.node.evidence import repair
from ruvera.node.evidence.messages import EvidenceRequest, EvidenceResponse
from ruvera.protocol.evidence_table import read_evidence_parts
from ruvera.protocol.sizes import EXPECTED_CLUSTER_SIZE, compute_max_join_bytes
from tests.simulation.harness.deposit_monitor import ObservedDeposit
from tests.simulation.harness.observers import record_messages
from tests.support.deposit_ballots import create_test_deposit

SET_SIZE = 70


def count_set(election, voters):
    node, key = election.world.hosts[0].program, election.fetch_election_key()
    for trustee in election.trustees:
        trustee.crash()
    for voter in voters:
        deposit = create_test_deposit(election.configuration, key, voter)
        summary = summarize_deposit(node.context, deposit)
        election.deposits.deposits[summary.digest] = ObservedDeposit(deposit, None)
        node.deposits.recorder.add_deposit(deposit, summary)
    election.world.run_for(12)
    for trustee in election.trustees:
        trustee.start()
    expected_count = voters.stop - RESERVE_SIZE
    election.wait_until(lambda: election.get_state().ballot_count >= expected_count, 60, "set")


def test_concurrent_fetches_of_sets_stay_within_the_byte_limit(standing_election, monkeypatch):
    election = standing_election
    limit = 2 * EXPECTED_CLUSTER_SIZE * compute_max_join_bytes(election.manifest)
    monkeypatch.setattr(repair, "MAX_CONCURRENT_FETCH_BYTES", limit)
    count_set(election, range(SET_SIZE))
    count_set(election, range(SET_SIZE, 2 * SET_SIZE))
    entries = [x for x in election.ledger.subtotals if len(x.subtotal.voter_indexes) > 50]
    index = min(set.intersection(*(set(entry.holders) for entry in entries)))
    host = election.world.hosts[index]
    sizes = {
        cluster_id: sum(map(len, read_evidence_parts(host.disk, cluster_id)))
        for cluster_id in (entry.subtotal.cluster_id for entry in entries)
    }
    assert max(sizes.values()) < limit < sum(sizes.values())

    election.crash_server(index)
    host.wipe_disk()
    requests = record_messages(election, EvidenceRequest)
    record_messages(election, EvidenceResponse, should_drop=lambda item: item.draft is not None)
    host.start()
    election.wait_until(lambda: any(sender == index for sender, _, _ in requests), 60, "request")
    election.world.run_for(1)
    requested_ids = {item.cluster_id for sender, _, item in requests if sender == index}
    assert sum(sizes.get(cluster_id, 0) for cluster_id in requested_ids) <= limit
    election.world.message_filters.pop()
    election.wait_until(lambda: host.program.evidence_repair.is_restored, 120, "restored evidence")
    assert all(all(read_evidence_parts(host.disk, cluster_id)) for cluster_id in sizes)
