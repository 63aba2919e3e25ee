"""The deliberate recovery of a ledger that lacks the quorum of a cold start."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.messages import LogRecord, VoteReply
from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.consensus.recovery import verify_stored_log
from ruvera.consensus.store import LedgerStore
from ruvera.election.checkpoint import verify_server_signatures
from ruvera.election.entries import Recovered, compute_recovery_digest
from tests.support.replicas import start_cluster

SURVIVORS = [0, 1, 2, 3, 4]


@pytest.fixture
def cluster():
    """Eight servers, of which three are lost and a fourth has restarted."""
    cluster = start_cluster(8)
    cluster.crash_servers([0])
    cluster.commit_payloads(5)
    for index in (5, 6, 7):
        cluster.hosts[index].wipe_disk()
    cluster.world.run_for(5)
    cluster.start_servers([0])
    return cluster


def list_recoveries(cluster):
    entries = enumerate(decode_consensus_entry(payload) for payload, _ in cluster.committed)
    return [(index, entry) for index, entry in entries if isinstance(entry, Recovered)]


def test_majority_resumes_from_the_most_advanced_log_and_signs_the_record(cluster):
    cluster.start_servers([5, 6])
    cluster.world.run_for(120)
    assert cluster.find_leader() is None
    assert "see `ruvera recover`" in cluster.get_replica(1).describe_blocker()
    assert cluster.get_replica(1).required_server_count == 8
    cluster.recover_servers(SURVIVORS)
    cluster.wait_until_converged(timeout_s=20)
    assert cluster.get_replica(1).required_server_count == 5
    [(index, entry)] = list_recoveries(cluster)
    assert entry.index == index
    assert [item.server_index for item in entry.statements] == SURVIVORS
    digest = compute_recovery_digest(cluster.manifest.digest, entry.term, index)
    verify_server_signatures(cluster.manifest, digest, entry.statements, 5)


def test_consent_of_a_minority_resumes_nothing(cluster):
    cluster.recover_servers(SURVIVORS[:4])
    cluster.world.run_for(120)
    assert not list_recoveries(cluster)
    assert "4 of the 5 reachable servers have run" in cluster.get_replica(4).describe_blocker()


def test_consent_is_used_once(cluster):
    cluster.recover_servers(SURVIVORS)
    cluster.wait_until_converged(timeout_s=20)
    cluster.restart_servers(SURVIVORS)
    cluster.world.run_for(120)
    assert cluster.find_leader() is None


def test_vote_without_a_signed_consent_is_not_counted(cluster):
    def remove_consent(_, reply):
        return replace(reply, vote=reply.vote and replace(reply.vote, recovery_signature=None))

    cluster.rewrite_messages(VoteReply, remove_consent)
    cluster.recover_servers(SURVIVORS)
    cluster.world.run_for(60)
    assert not list_recoveries(cluster)


def test_more_advanced_logs_without_consent_veto_a_recovery(cluster):
    cluster.hosts[1].wipe_disk()
    cluster.recover_servers([0, 1, 5, 6, 7])
    cluster.crash_servers([4])
    cluster.world.run_for(120)
    assert not list_recoveries(cluster)
    cluster.recover_servers([2])
    cluster.wait_until_converged(timeout_s=30)


def test_empty_disks_alone_cannot_recover(cluster):
    for index in SURVIVORS:
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers(SURVIVORS)
    cluster.world.run_for(60)
    assert cluster.find_leader() is None


def test_server_that_returns_with_omitted_entries_adopts_the_recovered_log():
    cluster = start_cluster(5)
    lost = [cluster.find_leader(), cluster.list_followers()[0]]
    wiped, *lagging = survivors = [index for index in cluster.indexes if index not in lost]
    cluster.crash_servers(lagging)
    cluster.get_context(wiped).observe_term(40 + wiped)  # The lost servers reach a later term.
    cluster.world.run_for(5)
    [payload] = cluster.commit_payloads()
    cluster.world.run_for(5)
    cluster.crash_servers(lost)
    cluster.hosts[wiped].wipe_disk()
    cluster.allow_forks()
    cluster.recover_servers(survivors)
    cluster.wait_until_live(timeout_s=20)
    cluster.start_servers(lost)
    cluster.wait_until_honest_servers_agree(timeout_s=20)
    assert not any(server.has_committed(payload) for server in cluster.list_honest_servers())


class AcceptingMachine:
    def append(self, payload, known_verdict=None):
        return known_verdict or b"accepted"

    def truncate(self, size):
        pass

    def commit(self, size):
        pass


def test_verification_reports_the_log_and_refuses_false_verdicts_and_checkpoints(cluster):
    disk, size, term = cluster.hosts[2].disk, len(cluster.committed), cluster.get_replica(2).term
    store = LedgerStore(disk)
    store.write_records(size, [LogRecord(term, b"entry", b"accepted")])
    assert verify_stored_log(disk, cluster.manifest, AcceptingMachine()) == (term, size + 1, size)
    store.write_records(size, [LogRecord(term, b"entry", b"false")])
    with pytest.raises(CorruptLedgerError, match=f"verdict of entry {size} violates"):
        verify_stored_log(disk, cluster.manifest, AcceptingMachine())
    store.write_latest_checkpoint(replace(store.read_latest_checkpoint(), signatures=b""))
    with pytest.raises(CorruptLedgerError, match="no majority signed"):
        verify_stored_log(disk, cluster.manifest, AcceptingMachine())
