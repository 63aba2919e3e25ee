import pytest
from msgspec.structs import replace

from ruvera.election.entries import DecryptionShared
from ruvera.errors import InputError
from ruvera.ledger.state import Phase
from ruvera.node.evidence import sampled_audit
from ruvera.node.evidence.forgery import Finding
from ruvera.protocol.evidence import compute_draft_digest, encode_evidence
from ruvera.runtime import Put, Table
from tests.node.ceremony import Ceremony

INVALID_DRAFT = b"not a draft"


@pytest.fixture
def sample_every_subtotal(monkeypatch):
    monkeypatch.setattr(sampled_audit, "SAMPLE_PROBABILITY", 1.0)


def open_ceremony(server_count, close_s=1000, voter_count=10):
    ceremony = Ceremony(server_count, close_s=close_s, voter_count=voter_count)
    ceremony.wait_for_phase(Phase.OPEN)
    return ceremony


def commit_subtotals(ceremony, subtotal_count):
    first_voter = ceremony.wait_for_leader().state.ballot_count
    entries = []
    for voter in range(first_voter, first_voter + 10 * subtotal_count, 10):
        subtotal = ceremony.create_subtotal(range(voter, voter + 10), yes_count=1)
        ceremony.evidence[subtotal.cluster_id] = b"corrupt"
        entries.extend(ceremony.create_cluster_entries(subtotal))
    ceremony.commit_entries(*entries)


def test_proven_forgery_withholds_the_share_across_a_restart(sample_every_subtotal):
    ceremony = open_ceremony(3, close_s=30)
    subtotal = ceremony.create_subtotal(range(10), yes_count=10)
    subtotal = replace(subtotal, draft_digest=compute_draft_digest(INVALID_DRAFT))
    ceremony.evidence[subtotal.cluster_id] = encode_evidence(INVALID_DRAFT, b"")
    ceremony.commit_entries(*ceremony.create_cluster_entries(subtotal))
    ceremony.world.run_for(2)
    ceremony.evidence.clear()
    ceremony.hosts[0].crash()
    ceremony.hosts[0].start()
    ceremony.wait_for_phase(Phase.CLOSED)
    ceremony.world.run_for(5)
    assert not ceremony.list_entries(DecryptionShared)
    for server in ceremony.world.list_programs():
        ledger_index = server.state.subtotal_indexes[0]
        assert f"ledger entry {ledger_index} is forged" in server.audit.describe_blocker()


@pytest.mark.parametrize("evidence", [None, b"corrupt", encode_evidence(INVALID_DRAFT, b"")])
def test_missing_or_corrupt_evidence_is_retried_and_withholds_nothing(
    sample_every_subtotal, evidence
):
    ceremony = open_ceremony(1, close_s=200)
    subtotal = ceremony.create_subtotal(range(10), yes_count=4)
    ceremony.evidence[subtotal.cluster_id] = evidence
    ceremony.commit_entries(*ceremony.create_cluster_entries(subtotal))
    ceremony.wait_for_phase(Phase.DECRYPTED, timeout_s=210)
    assert ceremony.get_distinct_counts() == {(6, 4)}
    assert len(ceremony.hosts[0].program.fetched_cluster_ids) == sampled_audit.MAX_ATTEMPT_COUNT


def test_backlog_does_not_delay_the_result(sample_every_subtotal):
    ceremony = open_ceremony(3, close_s=8, voter_count=1000)
    commit_subtotals(ceremony, 100)
    ceremony.run_until_time(16)
    assert ceremony.get_distinct_counts() == {(900, 100)}
    assert all(0 < len(s.fetched_cluster_ids) < 60 for s in ceremony.world.list_programs())


def test_each_server_draws_its_own_sample_of_five_percent():
    ceremony = open_ceremony(3, voter_count=6000)
    for _ in range(6):
        commit_subtotals(ceremony, 100)
    ceremony.world.run_for(20)
    samples = {frozenset(server.fetched_cluster_ids) for server in ceremony.world.list_programs()}
    assert len(samples) == 3
    assert all(10 <= len(sample) <= 55 for sample in samples)


def test_audit_pauses_during_a_burst(sample_every_subtotal):
    ceremony = open_ceremony(1, voter_count=3000)
    server = ceremony.hosts[0].program
    for _ in range(20):
        commit_subtotals(ceremony, 15)
        ceremony.world.run_for(0.1)
    assert not server.fetched_cluster_ids
    ceremony.world.run_for(80)
    assert len(set(server.fetched_cluster_ids)) == 300


def test_slow_verification_lowers_the_audit_rate(sample_every_subtotal, monkeypatch):
    ceremony = open_ceremony(1, voter_count=1000)

    def classify_in_100_ms(*_arguments):
        ceremony.world.now_s += 0.1
        return Finding.VALID

    monkeypatch.setattr(sampled_audit, "classify_evidence", classify_in_100_ms)
    commit_subtotals(ceremony, 100)
    ceremony.world.run_for(40)
    assert 15 <= ceremony.hosts[0].program.audit.verified_count <= 20


def test_restart_resumes_from_the_stored_progress(sample_every_subtotal):
    ceremony = open_ceremony(1, voter_count=30)
    commit_subtotals(ceremony, 3)
    host = ceremony.hosts[0]
    host.crash()
    version_1_progress = bytes.fromhex("930102c0")
    host.disk.write([Put(Table.METADATA, sampled_audit.PROGRESS_KEY, version_1_progress)])
    host.start()
    ceremony.world.run_for(45)
    assert len(set(host.program.fetched_cluster_ids)) == 1
    assert host.disk.get(Table.METADATA, sampled_audit.PROGRESS_KEY).hex() == "930103c0"


def test_unknown_progress_version_is_named():
    host = Ceremony(1).hosts[0]
    host.crash()
    host.disk.write([Put(Table.METADATA, sampled_audit.PROGRESS_KEY, bytes.fromhex("930200c0"))])
    with pytest.raises(InputError, match="audit progress version 2"):
        host.start()
