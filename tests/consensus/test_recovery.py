"""The deliberate recovery of a ledger that lacks the quorum of a cold start."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import CorruptLedgerError, ForkError
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import FetchReply, LockOffer, LogRecord, VoteReply
from ruvera.consensus.startup.recovery import verify_stored_log
from ruvera.consensus.store import LedgerStore
from ruvera.consensus.view_change import HIGHER_LOCK_WAIT_S
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import Checkpoint, QuorumKind, verify_server_signatures
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.election.entries import compute_recovery_digest
from tests.consensus.support.forks import list_commit_proofs
from tests.consensus.support.records import write_record
from tests.consensus.support.recoveries import drop_commit, list_recoveries
from tests.support.branch_choice import parse_branches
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


def test_quorum_resumes_from_the_most_advanced_log_and_signs_the_record(cluster):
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


def test_recoveries_from_the_same_backups_have_different_nonces(cluster):
    cluster.crash_servers(cluster.indexes)
    size, nonces = len(cluster.committed), set()
    backups = [cluster.hosts[index].disk.create_snapshot() for index in SURVIVORS]
    for _ in range(2):
        for index, backup in zip(SURVIVORS, backups, strict=True):
            cluster.hosts[index].restore_disk(backup)
        cluster.recover_servers(SURVIVORS, may_discard_commits=True)
        cluster.wait_until_converged(timeout_s=20)
        nonces.update(entry.nonce for _, entry in list_recoveries(cluster))
        cluster.crash_servers(SURVIVORS)
        del cluster.committed[size:]
    assert len(nonces) == 2


def test_consent_of_a_minority_resumes_nothing(cluster):
    cluster.recover_servers(SURVIVORS[:4])
    cluster.world.run_for(120)
    assert not list_recoveries(cluster)
    assert "4 of the 5 reachable servers have run" in cluster.get_replica(4).describe_blocker()


def test_status_suggests_a_recovery_while_a_needed_member_withholds_its_votes():
    cluster = start_cluster(5)
    liar, wiped = cluster.find_leader(), cluster.list_followers()[0]

    def filter_message(sender, _receiver, message):
        return sender != liar or (isinstance(message, VoteReply) and message.vote is None)

    cluster.world.message_filters.append(filter_message)
    cluster.hosts[wiped].wipe_disk()
    cluster.start_servers([wiped])
    cluster.world.run_for(30)
    for _ in range(60):
        cluster.world.run_for(0.5)
        for index in set(cluster.indexes) - {liar}:
            assert "see `ruvera recover`" in cluster.get_replica(index).describe_blocker()


def test_consent_is_used_once(cluster):
    cluster.recover_servers(SURVIVORS)
    cluster.wait_until_converged(timeout_s=20)
    cluster.restart_servers(SURVIVORS)
    cluster.world.run_for(120)
    assert cluster.find_leader() is None


def test_vote_without_a_signed_consent_is_not_counted(cluster):
    def remove_consent(_, reply):
        return replace(reply, recovery_signature=None)

    cluster.rewrite_messages(VoteReply, remove_consent)
    cluster.recover_servers(SURVIVORS)
    cluster.world.run_for(60)
    assert not list_recoveries(cluster)


def test_recovery_waits_for_higher_locks_that_it_cannot_fetch(cluster):
    cluster.world.message_filters.append(lambda *args: not isinstance(args[2], LockOffer))
    cluster.hosts[1].wipe_disk()
    cluster.recover_servers([0, 1, 5, 6, 7], may_discard_commits=True)
    cluster.crash_servers([4])
    cluster.world.run_for(HIGHER_LOCK_WAIT_S)
    assert not list_recoveries(cluster)
    cluster.recover_servers([2])
    cluster.wait_until_converged(timeout_s=30)


def test_empty_disks_alone_cannot_recover(cluster):
    for index in SURVIVORS:
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers(SURVIVORS)
    cluster.start_servers(cluster.indexes)
    cluster.world.run_for(60)
    assert cluster.find_leader() is None
    assert "consent of a server with data" in cluster.get_replica(0).describe_blocker()


def test_server_that_returns_with_a_dropped_commit_halts_and_keeps_it():
    cluster, survivors, lost, checkpoint = drop_commit()
    cluster.recover_servers(survivors, may_discard_commits=True)
    cluster.wait_until_live(timeout_s=20)
    cluster.world.expected_exits = (ForkError,)
    cluster.start_servers(lost)
    cluster.world.run_for(20)
    for index in lost:
        host = cluster.hosts[index]
        assert [type(error) for error in host.exit_errors] == [ForkError]
        assert LedgerStore(host.disk).read_latest_checkpoint() == checkpoint
        host.wipe_disk()
    cluster.start_servers(lost)
    cluster.wait_until_converged()


def test_dropped_commit_of_a_later_term_does_not_halt_the_recovered_servers():
    """Backups hold an earlier term than the lost disks, and a malicious server keeps its data."""
    cluster = start_cluster(8)
    lost, survivors = [5, 6, 7], SURVIVORS
    size, backups = (
        len(cluster.committed),
        [cluster.hosts[i].disk.create_snapshot() for i in survivors],
    )
    cluster.get_context(cluster.find_leader()).enter_term(100)
    cluster.world.run_for(10)
    dropped_log = cluster.get_context(lost[0]).log
    proof = list_commit_proofs(dropped_log, dropped_log.checkpoint)[size]
    cluster.crash_servers(cluster.indexes)
    del cluster.committed[size:]
    for index, backup in zip(survivors, backups, strict=True):
        cluster.key_stores[index].record = KeyDirectoryRecord()  # So that terms are reused.
        cluster.hosts[index].restore_disk(backup)
    cluster.recover_servers(survivors)
    cluster.wait_until_converged(timeout_s=20)
    for index in survivors:
        assert cluster.get_replica(index).checkpoint.term < proof.checkpoint.term
        for sender in lost:
            cluster.deliver_message(sender, index, proof)
    cluster.commit_payloads()


@pytest.mark.parametrize("is_first_a_recovery", [False, True])
def test_recovery_does_not_resume_a_log_that_restored_backups_dropped(is_first_a_recovery):
    """Both logs have equally many recoveries, so the operators must name the one to keep."""
    cluster, attacker, honest_servers = start_cluster(8), 7, list(range(7))
    size = len(cluster.committed)
    backups = [cluster.hosts[index].disk.create_snapshot() for index in honest_servers]

    def resume_ledger(servers):
        if is_first_a_recovery:
            for index in honest_servers[2:]:
                cluster.hosts[index].wipe_disk()
        (cluster.recover_servers if is_first_a_recovery else cluster.restart_servers)(servers)
        cluster.wait_until_converged(timeout_s=40)

    resume_ledger(cluster.indexes)
    cluster.get_context(cluster.find_leader()).enter_term(100)
    cluster.world.run_for(10)
    cluster.crash_servers(cluster.indexes)
    del cluster.committed[size:]
    cluster.dropped_branch_servers = {attacker}
    for index, backup in enumerate(backups):
        cluster.hosts[index].restore_disk(backup)
        store = cluster.key_stores[index]  # A recorded commit would prevent the cold start.
        store.record = KeyDirectoryRecord(voted_term=store.record.voted_term)
    resume_ledger(honest_servers)
    cluster.commit_payloads(3)
    cluster.world.run_for(5)
    size = len(cluster.committed)
    for index in honest_servers[1:]:
        cluster.hosts[index].wipe_disk()
    cluster.world.message_filters.append(
        lambda sender, _, item: sender != attacker or isinstance(item, LockOffer | FetchReply)
    )
    cluster.start_servers([attacker])
    cluster.recover_servers(honest_servers)
    cluster.world.run_for(60)
    assert len(cluster.committed) == size
    kept, dropped = sorted(
        parse_branches(cluster.get_replica(1).describe_blocker()), key=lambda x: -len(x.holders)
    )
    assert dropped.holders == [f"server {cluster.manifest.servers[attacker].name}"]
    cluster.recover_servers(honest_servers, kept_root=kept.root)
    cluster.world.run_until(lambda: len(cluster.committed) > size, 60)
    assert list_recoveries(cluster)[-1][0] == size + 1


def test_recovery_finishes_after_its_leader_locked_a_base_without_a_needed_commit():
    cluster, survivors, (holder, *_), checkpoint = drop_commit()
    cluster.recover_servers(survivors, may_discard_commits=True)

    def count_recovery_locks():
        certificates = [
            replica._context.safety.lock.certificate for replica in cluster.list_replicas()
        ]
        return sum(item.kind is QuorumKind.RECOVERY for item in certificates if item)

    cluster.world.run_until(lambda: count_recovery_locks() == len(survivors), 30, 0.001)
    cluster.crash_servers([cluster.find_leader()])
    assert not list_recoveries(cluster)
    cluster.recover_servers([holder])
    cluster.wait_until_converged(timeout_s=90)
    assert list_recoveries(cluster)[0][0] > checkpoint.size


def test_lock_on_a_dropped_branch_yields_to_a_fetched_commit():
    cluster = start_cluster(5)
    leader, server = cluster.find_leader(), cluster.list_followers()[0]
    cluster.world.isolate_servers([server])
    context, leader_log = cluster.get_context(server), cluster.get_context(leader).log
    log, size, term = context.log, context.log.size, context.term + 10
    log.append_records([LogRecord(term, b"dropped", NO_VERDICT)])
    root = log.get_root(size + 1)
    statement = Checkpoint(term, 0, EMPTY_ROOT, b"", QuorumKind.MEMBERS, size + 1, root)
    context.enter_term(term)
    context.adopt_certificate(statement)
    cluster.commit_payloads()
    log.truncate(size)
    log.append_records(leader_log.read_records(size, leader_log.size))
    context.adopt_certificate(leader_log.checkpoint)
    context.apply_commits()
    # The quorum now needs this server.
    cluster.crash_servers([leader])
    cluster.world.heal_partitions()
    cluster.wait_until_converged(timeout_s=30)
    cluster.commit_payloads()


@pytest.mark.parametrize("is_signed_by_another_process", [False, True])
def test_server_that_signed_a_close_consents_only_to_a_log_with_it(is_signed_by_another_process):
    cluster, survivors, _, checkpoint = drop_commit()
    if not is_signed_by_another_process:
        cluster.key_stores[survivors[-1]].record = KeyDirectoryRecord(certificate=checkpoint)
    cluster.recover_servers(survivors, may_discard_commits=True)
    cluster.world.run_for(1)
    cluster.key_stores[survivors[-1]].record = KeyDirectoryRecord(certificate=checkpoint)
    replica = cluster.get_replica(survivors[-1])
    cluster.world.run_until(lambda: "lacks the close" in replica.describe_blocker(), 60)
    cluster.world.run_for(120)
    assert not list_recoveries(cluster)


class AcceptingMachine:
    def append(self, payload, known_verdict=None, is_prevalidated=False, get_root=None):
        return known_verdict or b"accepted"

    def truncate(self, size):
        pass

    def commit(self, size):
        pass


def test_verification_reports_the_log_and_refuses_false_verdicts_and_checkpoints(cluster):
    disk, size, term = cluster.hosts[2].disk, len(cluster.committed), cluster.get_replica(2).term
    store = LedgerStore(disk)
    write_record(disk, size, LogRecord(term, b"entry", b"accepted"))
    assert verify_stored_log(disk, cluster.manifest, AcceptingMachine()) == (term, size + 1, size)
    write_record(disk, size, LogRecord(term, b"entry", b"false"))
    with pytest.raises(CorruptLedgerError, match=f"verdict of entry {size} violates"):
        verify_stored_log(disk, cluster.manifest, AcceptingMachine())
    store.write_latest_checkpoint(replace(store.read_latest_checkpoint(), signatures=b""))
    store.flush_writes()
    with pytest.raises(CorruptLedgerError, match="no quorum signed"):
        verify_stored_log(disk, cluster.manifest, AcceptingMachine())
