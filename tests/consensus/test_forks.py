"""After a leader equivocates or forges a checkpoint, the honest servers agree again."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import Commit, ForkNotice, ForkProof
from ruvera.consensus.store import LedgerStore
from tests.consensus.test_replica_simulation import use_small_limits
from tests.support.malicious_replica import sign_checkpoint
from tests.support.replicas import start_cluster, start_cluster_with_malicious_leader


@use_small_limits()
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("server_count", [5, 9])
def test_one_of_two_committed_branches_wins(server_count, seed):
    cluster = start_cluster_with_malicious_leader(server_count, seed)
    shared_payloads = cluster.commit_payloads(40)
    cluster.world.run_for(1)
    cluster.allow_forks()
    leader, followers = cluster.find_leader(), cluster.list_followers()
    deceived_servers = cluster.world.rng.sample(followers, server_count // 2)
    cluster.hosts[leader].program.runtime.equivocate(deceived_servers, b"branch")
    cluster.world.run_for(0.21)
    cluster.world.isolate_servers(deceived_servers)
    for _ in range(20 * (seed % 2)):
        cluster.get_replica(leader).submit(cluster.create_payload())
    cluster.world.run_for(0.3)
    cluster.crash_servers([leader])
    cluster.world.run_for(5)
    cluster.world.heal_partitions()

    def count_commits(payload):
        return sum(server.has_committed(payload) for server in cluster.list_honest_servers())

    assert count_commits(b"branch") == count_commits(b"not branch") == server_count // 2
    cluster.wait_until_honest_servers_agree(timeout_s=120)
    assert sorted([count_commits(b"branch"), count_commits(b"not branch")]) == [0, len(followers)]
    assert count_commits(shared_payloads[-1]) == len(followers)
    errors = [type(error) for host in cluster.hosts for error in host.exit_errors]
    assert errors == [ForkError] * (server_count // 2)
    if seed % 2:
        assert count_commits(b"not branch")  # Its checkpoint is the larger one.


def fork_with_longer_losing_branch():
    """Return a cluster whose leader has crashed, and the followers that lack a committed entry."""
    cluster = start_cluster_with_malicious_leader(5)
    leader, followers = cluster.find_leader(), cluster.list_followers()
    cluster.allow_forks()
    cluster.world.block_links(followers[2:], [leader])
    cluster.hosts[leader].program.runtime.equivocate(followers[:2], b"branch")
    cluster.get_replica(leader).submit(b"longer")
    cluster.world.run_for(0.21)
    cluster.crash_servers([leader])
    return cluster, followers[2:]


def test_one_conflict_informs_every_server_on_the_losing_branch():
    cluster, losing_servers = fork_with_longer_losing_branch()
    logs = [cluster.get_context(server).log for server in losing_servers]
    cluster.world.run_until(lambda: any(log.is_on_losing_branch for log in logs), 10)
    cluster.world.run_for(0.1)
    assert all(log.is_on_losing_branch for log in logs)


def test_committed_entry_survives_longer_logs_without_it():
    cluster, _ = fork_with_longer_losing_branch()
    cluster.world.run_for(2)
    cluster.wait_until_honest_servers_agree(timeout_s=30)
    assert all(server.has_committed(b"branch") for server in cluster.list_honest_servers())
    assert not any(host.exit_errors for host in cluster.hosts)


def announce_false_checkpoint(cluster, victim, entry_count=1):
    """Send only `victim` a round, and a checkpoint of it that only the leader has signed."""
    leader = cluster.find_leader()
    payloads = (b"unreplicated",) * entry_count
    cluster.deliver_message(
        leader, victim, cluster.get_replica(leader)._leader._build_append(payloads)
    )
    log = cluster.get_context(victim).log
    commit = sign_checkpoint(cluster.get_context(leader), log.size, log.get_root(log.size), {})
    cluster.deliver_message(leader, victim, commit)


def exhaust_verification_budget(cluster, victim):
    [payload] = cluster.commit_payloads()
    cluster.world.run_until(lambda: cluster.hosts[victim].program.has_committed(payload), 1)


def test_false_checkpoint_is_refused_if_the_budget_allows_its_verification():
    cluster = start_cluster(5)
    victim = cluster.list_followers()[0]
    announce_false_checkpoint(cluster, victim)
    assert cluster.get_replica(victim).committed_size == len(cluster.committed)
    assert cluster.get_replica(victim).leader_index is None


@use_small_limits()
def test_checkpoint_is_verified_before_it_is_stored():
    cluster = start_cluster(5)
    victim = cluster.list_followers()[0]
    exhaust_verification_budget(cluster, victim)
    announce_false_checkpoint(cluster, victim, entry_count=16)
    cluster.world.run_for(0.1)
    assert LedgerStore(cluster.hosts[victim].disk).read_checkpoint(0) is None


def test_commit_under_a_false_checkpoint_is_detected_and_undone():
    cluster = start_cluster_with_malicious_leader(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    exhaust_verification_budget(cluster, victim)
    replica = cluster.get_replica(victim)
    valid_checkpoint = replica.checkpoint
    cluster.allow_forks()
    announce_false_checkpoint(cluster, victim)
    assert replica.committed_size == valid_checkpoint.size + 1
    cluster.world.run_for(0.3)
    assert replica.leader_index is None
    assert replica.verify_latest_checkpoint() == valid_checkpoint
    cluster.crash_servers([leader])
    cluster.world.isolate_servers([victim])
    cluster.world.run_for(5)
    cluster.world.heal_partitions()
    cluster.wait_until_honest_servers_agree(timeout_s=10)
    assert not cluster.hosts[victim].program.has_committed(b"unreplicated")


@pytest.mark.parametrize("contradiction", ["round", "checkpoint"])
def test_leader_that_contradicts_its_own_round_is_not_followed(contradiction):
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    build_append = cluster.get_replica(leader)._leader._build_append
    append = build_append((b"first",))
    cluster.deliver_message(leader, victim, append)
    commit = sign_checkpoint(cluster.get_context(leader), append.size, bytes(32), {})
    message = build_append((b"second",)) if contradiction == "round" else commit
    cluster.deliver_message(leader, victim, message)
    assert cluster.hosts[victim].program.entries[-1][0] == b"first"
    assert cluster.get_replica(victim).leader_index is None


def test_only_a_valid_and_contradicting_checkpoint_proves_a_fork():
    cluster, other_cluster = start_cluster(5), start_cluster(5, seed=1)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.commit_payloads()
    cluster.world.run_for(0.5)
    cluster.world.message_filters.append(lambda _, __, message: not isinstance(message, Commit))
    cluster.commit_payloads(3)
    own_log, other_log = cluster.get_context(leader).log, other_cluster.get_context(0).log
    unsigned = replace(other_log.checkpoint, term=cluster.get_replica(leader).term + 1)
    cases = [
        (own_log, own_log.checkpoint),
        (other_log, other_log.checkpoint),
        (other_log, unsigned),
    ]
    for log, checkpoint in cases:
        cluster.deliver_message(leader, victim, ForkNotice(checkpoint))
        for index in range(checkpoint.size):
            proof = log.tree.prove_slice(index, index + 1, checkpoint.size)
            message = ForkProof(checkpoint, index, log.tree.get_leaf(index), proof)
            cluster.deliver_message(leader, victim, message)
    cluster.deliver_message(
        victim, leader, ForkNotice(replace(own_log.checkpoint, root=b"\xff" * 32))
    )
    assert cluster.find_leader() == leader
    cluster.world.run_for(1)
    cluster.wait_until_converged(timeout_s=0)


def test_checkpoint_is_accepted_only_from_the_proved_leader_of_the_current_term():
    cluster = start_cluster(5)
    liar, victim, *_ = cluster.list_followers()
    context = cluster.get_context(liar)
    context.observe_term(50 + liar)
    commit = sign_checkpoint(context, 1000, bytes(32), {})
    for _ in range(2):
        cluster.deliver_message(liar, victim, commit)
        assert cluster.get_replica(victim)._follower.leader_size < 1000
        cluster.get_context(victim).observe_term(context.term)


def test_leader_cannot_stop_a_follower_by_contradicting_its_own_false_checkpoint():
    cluster = start_cluster(5)
    leader, victim = cluster.find_leader(), cluster.list_followers()[0]
    exhaust_verification_budget(cluster, victim)
    cluster.allow_forks()
    announce_false_checkpoint(cluster, victim)
    append = cluster.get_replica(leader)._leader._build_append((b"other",))
    cluster.deliver_message(leader, victim, append)
    cluster.world.run_for(1)
    assert cluster.hosts[victim].exit_errors == []


def test_log_contradicts_only_a_checkpoint_that_it_has_passed_without_its_entries():
    log = start_cluster(1).get_context(0).log
    other = replace(log.checkpoint, root=bytes(32))
    assert log.contradicts(other)
    assert log.contradicts(replace(other, term=other.term - 1, size=other.size + 1))
    assert not log.contradicts(log.checkpoint)
    assert not log.contradicts(replace(other, size=other.size + 1))
    assert not log.contradicts(replace(other, term=other.term + 1))


def test_server_is_silent_from_the_proof_of_a_fork_until_it_exits():
    cluster, other_cluster = start_cluster(5), start_cluster(5, seed=1)
    other_cluster.restart_servers(other_cluster.indexes)
    other_cluster.wait_until_converged()
    victim, log = cluster.list_followers()[0], other_cluster.get_context(0).log
    cluster.hosts[victim].extra_fsync_s = 2.0
    proof = log.tree.prove_slice(2, 3, log.committed_size)
    cluster.deliver_message(1, victim, ForkProof(log.checkpoint, 2, log.tree.get_leaf(2), proof))
    records = cluster.record_messages(object)
    with pytest.raises(ForkError):
        cluster.world.run_for(6)
    assert victim not in {sender for sender, _, _ in records}


def test_notice_of_a_known_checkpoint_is_not_answered():
    cluster = start_cluster(5)
    answers = cluster.record_messages(ForkNotice | ForkProof)
    cluster.deliver_message(1, 0, ForkNotice(cluster.get_replica(0).checkpoint))
    assert answers == []
