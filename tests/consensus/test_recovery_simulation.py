"""Random losses beyond the stale limit: whatever one running server has committed survives.

Backups may hold branches that earlier recoveries dropped, and restored keys reuse terms.
Run more seeds with `python -m tests.consensus.test_recovery_simulation FIRST_SEED SEED_COUNT`.
"""

import logging
import sys

import pytest

from ruvera.consensus.branches import prove_commit
from ruvera.consensus.errors import ForkError
from ruvera.consensus.messages import ProvedCommit
from ruvera.consensus.startup.branch_choice import BranchChoice
from tests.consensus.support.backups import Backup
from tests.consensus.support.faults import use_small_limits
from tests.consensus.support.settling import SERVER_COUNTS, commit_and_settle
from tests.support.branch_choice import expect_needed_root, parse_branches
from tests.support.replicas import start_cluster

CONSENT_INTERVAL_S = 90
PROGRESS_TIMEOUT_S = 600


def list_other_branches(cluster, holder):
    """Return the servers whose commits contradict those of `holder`."""
    own_log, servers = cluster.get_context(holder).log, []
    for server in cluster.world.list_programs():
        log = server.replica._context.log
        size = min(log.committed_size, own_log.committed_size)
        if log.get_root(size) != own_log.get_root(size):
            servers.append(server.index)
    return servers


def operate_until_live(cluster, servers, holder=None):
    """Follow the guide: consent if the start is blocked, and replace a dropped branch's disk.

    The operators name the root of `holder` only if a server's status lists the branches, and two
    of them contradict each other.
    """
    world, may_discard_commits = cluster.world, len(servers) < len(cluster.indexes)
    next_consent_s = world.now_s + CONSENT_INTERVAL_S

    def is_live():
        nonlocal next_consent_s
        for index in servers:
            if not cluster.hosts[index].is_running:
                cluster.hosts[index].wipe_disk()
                cluster.recover_servers([index], may_discard_commits)
        if world.now_s > next_consent_s:
            next_consent_s += CONSENT_INTERVAL_S
            blockers = {x: cluster.get_replica(x).describe_blocker() or "" for x in servers}
            needs_root = holder is not None and any(map(parse_branches, blockers.values()))
            others = list_other_branches(cluster, holder) if needs_root else []
            kept_root = cluster.get_replica(holder).checkpoint.root if others else None
            for index in servers:
                if "contradicts" in blockers[index] or index in others:
                    cluster.hosts[index].wipe_disk()
            cluster.recover_servers(servers, may_discard_commits, kept_root)
        return all(cluster.get_replica(index).is_live for index in servers)

    world.run_until(is_live, PROGRESS_TIMEOUT_S, poll_interval_s=0.5)


def drop_latest_commits(cluster, backups):
    """Recover a quorum from a backup, while the other servers keep the later commits."""
    rng, backup = cluster.world.rng, Backup(cluster)
    leader = cluster.get_context(cluster.find_leader())
    leader.enter_term(leader.term + rng.choice([1, 3 * len(cluster.indexes)]))
    cluster.world.run_for(5)
    commit_and_settle(cluster)
    backups.append(Backup(cluster))
    cluster.crash_servers(cluster.indexes)
    survivors = rng.sample(cluster.indexes, cluster.manifest.quorum)
    backup.restore_servers(survivors, with_keys=rng.random() < 0.7)
    cluster.recover_servers(survivors, may_discard_commits=True)
    operate_until_live(cluster, survivors)
    return survivors


def lose_other_disks(cluster, holder, backups):
    world, rng = cluster.world, cluster.world.rng
    others = [index for index in cluster.indexes if index != holder]
    cluster.crash_servers(cluster.indexes)
    loss_rate, consent_rate = rng.choice([0.3, 1]), rng.choice([0, 0.5, 1, 1])
    for index in others:
        if rng.random() < loss_rate:
            rng.choice(backups).restore_servers([index], with_keys=rng.random() < 0.5)
            if rng.random() < 0.3:
                cluster.hosts[index].wipe_disk()
    cluster.hosts[holder].uplink_bytes_per_s = rng.choice([None, 2000 * len(cluster.indexes)])
    for index in [holder, *others]:
        (cluster.recover_servers if rng.random() < consent_rate else cluster.start_servers)([index])
        world.run_for(rng.choice([0, 0, 2]))
    for _ in range(rng.randrange(4)):
        deadline_s = world.now_s + rng.uniform(0, 20)
        world.run_until(
            lambda end_s=deadline_s: cluster.find_leader() is not None or world.now_s > end_s, 21
        )
        world.run_for(rng.uniform(0, 0.3))
        leader = cluster.find_leader()
        victim = rng.choice(others) if leader is None else leader
        cluster.crash_servers([victim])
        world.run_for(rng.choice([0, 5]))
        cluster.start_servers([victim])
    world.run_for(rng.choice([0, 30]))
    cluster.hosts[holder].uplink_bytes_per_s = None


@use_small_limits()
def run_simulation(seed):
    cluster = start_cluster(SERVER_COUNTS[seed % len(SERVER_COUNTS)], seed)
    rng, backups = cluster.world.rng, [Backup(cluster)]
    cluster.world.expected_exits = (ForkError,)
    cluster.record_commit = lambda _, first_index, entries: cluster.committed_indexes.update(
        (payload, index) for index, (payload, _) in enumerate(entries, first_index)
    )
    for _ in range(3):
        servers = drop_latest_commits(cluster, backups) if rng.random() < 0.6 else cluster.indexes
        commit_and_settle(cluster)
        holder = rng.choice(servers)
        entries = cluster.get_replica(holder).read_entries(0, sys.maxsize)
        lose_other_disks(cluster, holder, backups)
        operate_until_live(cluster, cluster.indexes, holder)
        for replica in cluster.list_replicas():
            assert replica.read_entries(0, len(entries)) == entries, "a server lost a commit"
    return cluster


@pytest.mark.parametrize("seed", range(16))
def test_commits_of_one_running_server_survive_any_loss_of_other_disks(seed):
    run_simulation(seed)


@expect_needed_root()
def test_operators_need_name_no_root_against_a_branch_that_a_recovery_dropped(monkeypatch):
    list_branches = list_other_branches

    def list_undropped_branches(cluster, holder):
        def get_history(server):
            return prove_commit(cluster.get_context(server).log, server).history

        servers = list_branches(cluster, holder)
        return [server for server in servers if not get_history(server) < get_history(holder)]

    monkeypatch.setitem(globals(), "list_other_branches", list_undropped_branches)
    for seed in range(16):
        run_simulation(seed)


def test_branch_order_by_terms_alone_loses_commits(monkeypatch):
    monkeypatch.setattr(ProvedCommit, "history", frozenset())
    monkeypatch.setattr(BranchChoice, "is_pending", False)
    monkeypatch.setattr("ruvera.consensus.forks.lacks_recovery", lambda *_: True)
    with pytest.raises(AssertionError, match="lost a commit"):
        for seed in range(32):
            run_simulation(seed)


if __name__ == "__main__":
    logging.disable()
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print(f"seed {seed}: {run_simulation(seed).world.now_s:.0f} s", flush=True)
