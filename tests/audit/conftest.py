import pytest

from ruvera.election.entries import ClusterAborted, TermStarted
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder
from tests.support.records import RecordWriter, commit_subtotal, create_evidence


@pytest.fixture(scope="session")
def record_writer():
    """An election with the counts (12, 11, 11).

    Its subtotals are at ledger indexes 14, 16 and 18, after a rejected one at index 12.
    """
    election = create_test_election(5, 40, option_count=3)
    ledger = LedgerBuilder(election)
    ledger.append_entry(TermStarted(1, 0))
    ledger.open_election()
    cluster_id, dissolve_proof = ledger.create_dissolve_proof(10, 7)
    ledger.open_cluster(range(10), cluster_id)
    ledger.append_entry(ClusterAborted(cluster_id, dissolve_proof))
    ledger.append_entry(ledger.create_subtotal_entry(cluster_id, range(10)))
    evidence_by_cluster = {}
    for voters in (range(10), range(10, 22), range(22, 34)):
        votes = [(election.credentials[index], index % 3) for index in voters]
        subtotal, evidence = create_evidence(
            election.manifest, election.roll, ledger.state.election_key, votes, ledger.rng
        )
        commit_subtotal(ledger, subtotal, evidence)
        evidence_by_cluster[subtotal.cluster_id] = evidence
    ledger.close_election()
    ledger.decrypt_total()
    return RecordWriter(ledger, evidence_by_cluster)


@pytest.fixture
def record_path(record_writer, tmp_path):
    record_writer.write_directory(tmp_path / "record")
    return tmp_path / "record"
