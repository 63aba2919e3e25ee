"""A ledger of release 0.3.0 continues with every entry that a majority may have committed."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import Append, FetchReply, LogRecord
from ruvera.consensus.store import LedgerStore, Metadata
from ruvera.election.checkpoint import QuorumKind
from ruvera.election.closing_record import ClosingRecord
from ruvera.election.entries import TermStarted, encode_entry
from ruvera.ledger.machine import ElectionMachine
from tests.consensus.test_false_messages import build_round, build_view
from tests.support.replicas import ReplicaCluster, start_cluster

OLD_TERM = 9


def append_old_records(cluster, server, term, payloads):
    """Store what a single-phase server holds after it has signed, before it sees a checkpoint."""
    store = LedgerStore(cluster.hosts[server].disk)
    payloads = [encode_entry(TermStarted(term, term % len(cluster.indexes))), *payloads]
    records = [LogRecord(term, payload, b"accepted") for payload in payloads]
    store.write_records(len(store.read_records(0, 100)), records, lambda: None)
    store.write_metadata(Metadata(cluster.manifest.digest, term, has_data=True))
    store.flush_writes()


def create_old_cluster(holders):
    cluster = ReplicaCluster(8)
    cluster.manifest = replace(cluster.manifest, version=2)
    for server in cluster.indexes:
        payloads = [b"receipted"] if server in holders else []
        append_old_records(cluster, server, OLD_TERM, payloads)
    return cluster


@pytest.fixture(autouse=True)
def old_elections(monkeypatch):
    """Let `ReplicaCluster` leave its disks empty, so that they can have another manifest."""
    monkeypatch.setattr("tests.support.replicas.initialize_storage", lambda *_: None)


@pytest.mark.parametrize("holders", [range(5), range(3, 8)])
@pytest.mark.parametrize("running", [range(8), range(6), range(2, 8)])
def test_entry_without_a_certificate_survives_the_upgrade(holders, running):
    cluster = create_old_cluster(holders)
    cluster.start_servers(running)
    cluster.wait_until_converged(timeout_s=30)
    assert b"receipted" in cluster.committed_indexes
    assert {checkpoint.kind for checkpoint in cluster.checkpoints} == {QuorumKind.COLD_START}


def test_entry_that_the_old_release_commits_after_an_unfinished_upgrade_survives_the_next():
    cluster = create_old_cluster(range(8))
    cluster.world.message_filters.append(
        lambda _, __, message: not (isinstance(message, Append) and message.certificate)
    )
    cluster.start_servers(cluster.indexes)
    cluster.world.run_until(lambda: cluster.find_leader() is not None, timeout_s=5)
    leader = cluster.find_leader()
    cluster.world.run_for(0.5)
    assert cluster.get_context(leader).safety.lock.size and not cluster.committed
    cluster.crash_servers(cluster.indexes)
    cluster.world.message_filters.pop()
    for server in cluster.list_followers():
        if server != leader:
            append_old_records(cluster, server, 100, [b"later"])
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=30)
    assert {b"receipted", b"later"} <= set(cluster.committed_indexes)


def test_new_election_refuses_a_base_without_a_certificate(monkeypatch):
    monkeypatch.undo()
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    view = build_view(cluster, liar, 50 + liar, QuorumKind.COLD_START, cluster.indexes)
    for certificate, expected_term in [(None, 1), (view.base.certificate, view.term)]:
        view = replace(view, base=replace(view.base, certificate=certificate))
        append = build_round(cluster.get_context(liar), term=view.term, view=view)
        cluster.deliver_message(liar, victim, append)
        assert cluster.get_replica(victim).term == expected_term


def test_recovery_fetches_an_old_log_from_a_server_without_consent():
    cluster = create_old_cluster(holders=[0])
    cluster.world.message_filters.append(lambda _, __, item: not isinstance(item, FetchReply))
    cluster.start_servers([0])
    cluster.recover_servers([1, 2, 3, 4, 5])
    cluster.world.run_for(5)
    cluster.crash_servers([0])
    cluster.restart_servers([1, 2, 3, 4, 5])
    cluster.world.message_filters.pop()
    cluster.world.run_for(150)
    assert not cluster.committed
    cluster.start_servers([0])
    cluster.wait_until_converged(timeout_s=30)
    assert b"receipted" in cluster.committed_indexes


def test_first_commit_of_the_upgrade_stores_its_term_with_the_keys():
    cluster = create_old_cluster(range(8))
    cluster.start_servers(cluster.indexes)
    cluster.world.run_until(lambda: cluster.committed, 10, 0.001)
    assert {store.record for store in cluster.closing_stores} == {ClosingRecord()}
    cluster.wait_until_converged()
    cluster.world.run_for(0.5)
    terms = {store.record.voted_term for store in cluster.closing_stores}
    assert terms == {cluster.get_replica(0).term}


def test_recovery_of_an_old_log_waits_for_the_officer():
    cluster = create_old_cluster(range(8))
    cluster.recover_servers([0, 1, 2, 3, 4])
    cluster.wait_until_converged(timeout_s=30)
    machine = ElectionMachine(cluster.manifest)
    for payload, _ in cluster.committed:
        machine.append(payload)
    machine.commit(machine.size)
    assert machine.committed.recoveries and machine.committed.unconfirmed_recovery
