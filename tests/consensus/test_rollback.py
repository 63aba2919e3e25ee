"""Old data carries no cold start, and a recovery is never hidden or undone."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import ForkError
from ruvera.consensus.store import LedgerStore, initialize_storage
from ruvera.election.closing_record import KeyDirectoryRecord
from ruvera.errors import InputError
from tests.consensus.support.backups import Backup
from tests.consensus.support.lost_disks import STALL_TIMEOUT_S
from tests.consensus.support.recoveries import list_recoveries
from tests.support.branch_choice import CHOICE_PREFIX, NAMES_ROOT, parse_branches
from tests.support.replicas import ReplicaCluster, start_cluster


def stop_cluster_after_backup(server_count=5):
    cluster = start_cluster(server_count)
    backup = Backup(cluster)
    cluster.commit_payloads(3)
    cluster.world.run_for(5)
    cluster.crash_servers(cluster.indexes)
    return cluster, backup


def assert_no_start(cluster, blocker):
    cluster.world.run_for(90)
    for replica in cluster.list_replicas():
        assert not replica.is_ready and blocker in replica.describe_blocker()


@pytest.mark.parametrize("server_count", [1, 3, 5, 8])
def test_restored_data_directories_carry_only_a_recovery(server_count):
    cluster, backup = stop_cluster_after_backup(server_count)
    backup.restore_servers(cluster.indexes)
    for _ in range(2):
        cluster.restart_servers(cluster.indexes)
        assert_no_start(cluster, f"{server_count} run on a backup or a copy")
    assert "empty" not in cluster.get_replica(0).describe_blocker()
    del cluster.committed[backup.size :]
    cluster.recover_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)
    assert len(list_recoveries(cluster)) == 1


def test_copies_of_another_servers_directory_carry_no_cold_start():
    cluster, backup = stop_cluster_after_backup()
    backup.disks = [backup.disks[0]] * 5
    backup.restore_servers(cluster.indexes, with_keys=True)
    cluster.start_servers(cluster.indexes)
    assert_no_start(cluster, "4 run on a backup or a copy")


def initialize_late(cluster, servers):
    for index in servers:
        cluster.hosts[index].wipe_disk()
        cluster.key_stores[index].record = KeyDirectoryRecord()
        initialize_storage(cluster.hosts[index].disk, cluster.manifest, is_late=True)


def test_late_init_with_restored_keys_waits_for_the_server_with_the_ledger():
    cluster, _ = stop_cluster_after_backup()
    initialize_late(cluster, range(4))
    cluster.start_servers(range(4))
    assert_no_start(cluster, "cold start needs all 5 servers, and 4 are reachable")
    cluster.start_servers([4])
    cluster.wait_until_converged(timeout_s=20)


def test_late_first_start_of_all_servers_restricts_no_later_start():
    cluster = ReplicaCluster(5)
    initialize_late(cluster, cluster.indexes)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged()
    cluster.crash_servers(cluster.indexes)
    cluster.start_servers(range(4))
    cluster.wait_until_converged(timeout_s=20)


def test_snapshots_of_both_directories_start_a_log_that_an_earlier_checkpoint_contradicts():
    """No server can detect this. tests/simulation/test_rollbacks.py reports the checkpoint."""
    cluster = start_cluster(5)
    backup = Backup(cluster)
    cluster.commit_payloads(3)
    checkpoint = cluster.get_replica(cluster.find_leader()).checkpoint
    cluster.crash_servers(cluster.indexes)
    backup.restore_servers(cluster.indexes, with_keys=True)
    del cluster.committed[backup.size :]
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged()
    for log in (cluster.get_context(index).log for index in cluster.indexes):
        assert not log.has_prefix(checkpoint.size, checkpoint.root)
        assert log.checkpoint.recovery_digest == checkpoint.recovery_digest


@pytest.mark.parametrize("seed", range(6))
def test_kill_of_all_servers_under_load_is_no_rollback(seed):
    cluster = start_cluster(12, seed)
    for _ in range(3):
        leader = cluster.get_replica(cluster.find_leader())
        for _ in range(cluster.world.rng.randint(1, 70)):
            leader.submit(cluster.create_payload())
            cluster.world.run_for(0.02)
        cluster.restart_servers(cluster.indexes)
        cluster.world.run_for(0.01)
        assert all(cluster.get_context(index).safety.has_data for index in cluster.indexes)
        cluster.wait_until_converged()


def test_committed_recovery_replaces_the_recorded_commit_even_before_the_next_write():
    cluster, backup = stop_cluster_after_backup()
    records = [store.record for store in cluster.key_stores]
    backup.restore_servers(cluster.indexes)
    del cluster.committed[backup.size :]
    cluster.recover_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)
    for store, record in zip(cluster.key_stores, records, strict=True):
        store.record = record
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_converged()


@pytest.mark.parametrize(("server_count", "running_count"), [(3, 3), (5, 4), (5, 5), (8, 8)])
def test_start_with_a_quorum_of_consents_is_a_recovery(server_count, running_count):
    cluster, backup = stop_cluster_after_backup(server_count)
    quorum = cluster.manifest.quorum
    backup.restore_servers(cluster.indexes, with_keys=True)
    del cluster.committed[backup.size :]
    cluster.recover_servers(cluster.indexes[:quorum])
    cluster.start_servers(range(running_count))
    cluster.world.run_for(8)
    assert cluster.get_replica(1).required_server_count == quorum
    cluster.wait_until_converged(timeout_s=20)
    assert len(list_recoveries(cluster)) == 1


def test_consenting_backups_and_empty_disks_carry_no_full_start():
    cluster, backup = stop_cluster_after_backup()
    backup.restore_servers([0, 1, 2], with_keys=True)
    for index in (3, 4):
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers([0, 1, 2])
    cluster.start_servers([3, 4])
    assert_no_start(cluster, "recovery needs")


@pytest.mark.parametrize("running_count", [4, 5])
def test_one_leftover_consent_does_not_prevent_a_cold_start(running_count):
    cluster = start_cluster(5)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    cluster.get_replica(leader).submit(b"locked")
    lock = cluster.get_context(leader).safety.lock
    cluster.world.run_until(lambda: cluster.get_context(leader).safety.lock != lock, 1, 0.0001)
    cluster.crash_servers(followers)
    cluster.world.run_for(0.5)
    cluster.recover_servers([leader])
    cluster.start_servers(followers[: running_count - 1])
    cluster.wait_until_converged(timeout_s=25)
    assert b"locked" in cluster.committed_indexes and not list_recoveries(cluster)


def recover_with_reused_terms():
    """Return a stopped cluster in which server 4 has a dropped log with the latest term."""
    cluster = start_cluster(5)
    backup, survivors = Backup(cluster), [0, 1, 2, 3]
    cluster.get_context(cluster.find_leader()).enter_term(40)
    cluster.world.run_for(10)
    cluster.commit_payloads(30)
    cluster.world.run_for(5)
    dropped_term = cluster.get_replica(4).checkpoint.term
    cluster.crash_servers(cluster.indexes)
    backup.restore_servers(survivors, with_keys=True)
    del cluster.committed[backup.size :]
    cluster.dropped_branch_servers, cluster.world.expected_exits = {4}, (ForkError,)
    cluster.hosts[3].wipe_disk()
    cluster.recover_servers(survivors)
    cluster.wait_until_converged(timeout_s=20)
    cluster.commit_payloads(3)
    cluster.world.run_for(5)
    assert cluster.get_replica(0).term < dropped_term
    cluster.crash_servers(survivors)
    return cluster


def keep_recovered_log(cluster):
    """No recovery names the log of server 4, so it may have begun later (K810)."""
    cluster.world.run_for(30)
    kept_root = cluster.get_replica(0).checkpoint.root
    assert cluster.find_leader() is None
    for index in cluster.indexes:
        assert cluster.get_replica(index).describe_blocker().startswith(CHOICE_PREFIX)
        assert (cluster.get_replica(index).checkpoint.root == kept_root) == (index != 4)
    cluster.recover_servers(cluster.indexes, kept_root=kept_root)


@pytest.mark.parametrize("names_root", NAMES_ROOT)
@pytest.mark.parametrize("delay_s", [0, 4])
def test_second_recovery_prefers_the_recovered_log_to_a_dropped_one_of_a_later_term(
    delay_s, names_root
):
    cluster = recover_with_reused_terms()
    for index in (1, 2, 3):
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers([0, 1, 2, 3])
    cluster.world.run_for(delay_s)
    cluster.recover_servers([4])
    if names_root:
        keep_recovered_log(cluster)
    cluster.wait_until_converged(timeout_s=30)
    assert len(list_recoveries(cluster)) == 2
    assert [host.index for host in cluster.hosts if host.exit_errors] == [4]
    assert "may hold the only copy" in str(cluster.hosts[4].exit_errors[0])


def test_dropped_log_of_a_later_term_blocks_no_cold_start():
    cluster = recover_with_reused_terms()
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=30)
    assert [host.index for host in cluster.hosts if host.exit_errors] == [4]


@pytest.mark.parametrize("may_discard_commits", [False, True])
def test_empty_servers_that_fetched_the_dropped_log_first_do_not_recover_with_it(
    may_discard_commits,
):
    cluster = recover_with_reused_terms()
    cluster.dropped_branch_servers = {1, 2, 3, 4}
    for index in (1, 2, 3):
        cluster.hosts[index].wipe_disk()
        cluster.key_stores[index].record = KeyDirectoryRecord()  # It would prevent that fetch.
    cluster.recover_servers([1, 2, 3, 4], may_discard_commits)
    cluster.world.run_for(7)
    cluster.start_servers([0])
    cluster.world.run_for(90)
    assert cluster.find_leader() is None
    for index in cluster.indexes:
        blocker = cluster.get_replica(index).describe_blocker()
        assert blocker.startswith(CHOICE_PREFIX) == (index != 0)
        assert index != 0 or "contradicts" not in blocker
        holders = [item.holders for item in parse_branches(blocker)]
        assert index == 0 or [f"server {cluster.manifest.servers[0].name}"] in holders


def test_recovery_without_a_mirror_drops_commits_that_no_disk_holds():
    cluster, backup = stop_cluster_after_backup()
    entries = list(cluster.committed)
    backup.restore_servers(cluster.indexes)
    del cluster.committed[backup.size :]
    cluster.recover_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)
    assert not set(entries[backup.size :]).intersection(cluster.committed)
    assert len(list_recoveries(cluster)) == 1


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="K25: a needed server that is silent forces a recovery"
)
def test_cold_start_with_one_empty_disk_needs_no_malicious_server():
    cluster, _ = stop_cluster_after_backup()
    cluster.hosts[0].wipe_disk()
    cluster.start_servers(range(4))
    cluster.wait_until_converged(timeout_s=120)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("snapshot_count", [3, 4])
def test_commit_in_one_key_directory_prevents_a_start_without_it(snapshot_count, is_wiped):
    cluster, backup = stop_cluster_after_backup()
    backup.restore_servers(range(snapshot_count), with_keys=True)
    backup.restore_servers(range(snapshot_count, 5))
    if is_wiped:
        cluster.hosts[4].wipe_disk()
    del cluster.committed[backup.size :]
    cluster.start_servers(cluster.indexes)
    assert_no_start(cluster, "cold start refused: the key directory of")
    cluster.recover_servers([0, 1, 2, 3])
    cluster.wait_until_converged(timeout_s=20)
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_converged()
    assert len(list_recoveries(cluster)) == 1


def test_recorded_commit_that_a_recovery_dropped_prevents_no_full_start():
    cluster = recover_with_reused_terms()
    for index in (3, 4):
        cluster.hosts[index].wipe_disk()
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)


def test_wiped_server_of_the_recovered_ledger_fetches_no_dropped_log():
    cluster = recover_with_reused_terms()
    cluster.hosts[3].wipe_disk()
    cluster.start_servers([3, 4])
    cluster.world.run_for(12)
    assert cluster.get_replica(3).committed_size == 0
    cluster.hosts[4].wipe_disk()
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)


def stop_cluster_with_backups_above_their_locks():
    """Each backup has the last committed entry, but no certificate for it."""
    cluster = start_cluster(5)
    backup, disks = Backup(cluster), {}

    def copy_disks():
        for host in cluster.hosts:
            if host.index not in disks and LedgerStore(host.disk).read_records(backup.size, 1):
                disks[host.index] = host.disk.create_snapshot()
        return len(disks) == len(cluster.hosts)

    cluster.get_replica(cluster.find_leader()).submit(b"receipted")
    cluster.world.run_until(copy_disks, 1, 0.0001)
    cluster.world.run_for(5)
    cluster.crash_servers(cluster.indexes)
    assert cluster.committed_indexes[b"receipted"] == backup.size
    backup.disks = disks
    return cluster, backup


def test_cold_start_keeps_a_recorded_commit_that_is_above_every_lock():
    cluster, backup = stop_cluster_with_backups_above_their_locks()
    backup.restore_servers(cluster.indexes)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)


@pytest.mark.parametrize("has_consent", [False, True])
def test_recovery_keeps_entries_above_a_lock_that_another_key_directory_proves(has_consent):
    cluster, backup = stop_cluster_with_backups_above_their_locks()
    backup.restore_servers([4], with_keys=True)
    for index in range(4):
        cluster.hosts[index].wipe_disk()
    initialize_storage(cluster.hosts[0].disk, cluster.manifest)  # A backup of the first start.
    cluster.recover_servers([0, 1, 2, 3] + [4] * has_consent)
    cluster.start_servers([4])
    cluster.wait_until_converged(timeout_s=30)
    assert list_recoveries(cluster)[0][0] == backup.size + 2


def test_recorded_commit_of_another_recovery_prevents_cold_starts_only_until_a_recovery():
    """Neither branch has all recoveries of the other, so either may be the dropped one."""
    cluster = start_cluster(5)
    backup, survivors = Backup(cluster), [0, 1, 2, 3]
    cluster.get_context(cluster.find_leader()).enter_term(40)
    cluster.world.run_for(10)
    cluster.recover_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)
    cluster.world.run_for(5)
    cluster.hosts[4].wipe_disk()
    backup.restore_servers(survivors, with_keys=True)
    del cluster.committed[backup.size :]
    cluster.recover_servers(survivors)
    cluster.wait_until_converged(timeout_s=20)
    cluster.world.run_for(5)
    cluster.restart_servers(cluster.indexes)
    assert_no_start(cluster, "cold start refused: the key directory of")
    cluster.recover_servers(survivors)
    cluster.wait_until_converged(timeout_s=30)
    cluster.hosts[4].wipe_disk()
    cluster.restart_servers(cluster.indexes)
    cluster.wait_until_converged(timeout_s=20)


def test_status_names_the_holder_that_has_not_consented():
    cluster, _ = stop_cluster_after_backup()
    for index in range(4):
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers([0, 1, 2, 3])
    cluster.start_servers([4])
    assert_no_start(cluster, f"Run `ruvera recover` also on {cluster.manifest.servers[4].name}")


@pytest.mark.parametrize("offset", [0, 150], ids=["encoding", "signature"])
def test_damaged_commit_proof_names_its_file_and_the_remedy(offset):
    cluster, _ = stop_cluster_after_backup()
    store = cluster.key_stores[0]
    proof = bytearray(store.record.commit_proof)
    proof[offset] ^= 0x40
    store.record = replace(store.record, commit_proof=bytes(proof))
    with pytest.raises(InputError, match=r"election-.*\.json .* restore it"):
        cluster.start_servers([0])


def recover_without_the_holder():
    """Only server 4, which is cut off, has the commits that all key directories prove."""
    cluster, backup = stop_cluster_after_backup()
    backup.restore_servers(range(4))
    cluster.world.isolate_servers([4])
    cluster.recover_servers(cluster.indexes)
    cluster.world.run_for(3 * STALL_TIMEOUT_S)
    assert f"Start {cluster.manifest.servers[4].name} " in cluster.get_replica(0).describe_blocker()
    return cluster, backup


@pytest.mark.parametrize("is_holder_wiped", [False, True])
def test_recovery_that_lacks_a_recorded_commit_waits_for_every_server(is_holder_wiped):
    cluster, backup = recover_without_the_holder()
    if is_holder_wiped:
        cluster.hosts[4].wipe_disk()
        cluster.start_servers([4])
        del cluster.committed[backup.size :]
    size = len(cluster.committed)
    cluster.world.heal_partitions()
    cluster.wait_until_converged(timeout_s=20)
    assert list_recoveries(cluster)[0][0] == size + 1


def test_only_a_quorum_of_operators_discards_a_recorded_commit():
    cluster, backup = recover_without_the_holder()
    cluster.crash_servers([4])
    cluster.recover_servers([0, 1, 2], may_discard_commits=True)
    cluster.world.run_for(3 * STALL_TIMEOUT_S)
    assert not list_recoveries(cluster)
    cluster.recover_servers([3], may_discard_commits=True)
    del cluster.committed[backup.size :]
    cluster.wait_until_converged(timeout_s=20)


def test_status_asks_for_no_consent_once_a_quorum_has_given_it():
    cluster, _ = stop_cluster_after_backup()
    cluster.recover_servers(cluster.indexes)
    cluster.world.run_for(8)
    assert all(r.describe_blocker().startswith("recovery: ") for r in cluster.list_replicas())


@pytest.mark.parametrize("names_root", NAMES_ROOT)
def test_empty_servers_with_their_keys_wait_for_the_holder_of_the_recovered_log(names_root):
    cluster = recover_with_reused_terms()
    for index in (1, 2, 3):
        cluster.hosts[index].wipe_disk()
    cluster.recover_servers([1, 2, 3, 4])
    cluster.world.run_for(7)
    cluster.start_servers([0])
    cluster.world.run_for(90)
    assert cluster.find_leader() is None
    assert {cluster.get_replica(i).committed_size for i in range(4)} == {len(cluster.committed)}
    cluster.recover_servers([0])
    if names_root:
        keep_recovered_log(cluster)
    cluster.wait_until_converged(timeout_s=30)
