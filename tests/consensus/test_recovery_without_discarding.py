"""Workloads that other tests recover with `--discard-unavailable-commits`, at first without it."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import LockOffer
from tests.consensus.support.backups import Backup
from tests.consensus.support.lost_disks import HOLDER, LOST, STALE, STALL_TIMEOUT_S, lose_disks
from tests.consensus.support.recoveries import drop_commit, list_recoveries
from tests.consensus.support.settling import SERVER_COUNTS, commit_and_settle
from tests.support.replicas import start_cluster


def check_recovery_waits(cluster, servers, missing_servers):
    """Consent on `servers`, and require that each waits and names exactly `missing_servers`."""
    cluster.recover_servers(servers)
    cluster.world.run_for(2 * STALL_TIMEOUT_S)
    assert not list_recoveries(cluster)
    names = ", ".join(cluster.manifest.servers[index].name for index in sorted(missing_servers))
    for replica in map(cluster.get_replica, servers):
        assert not replica.is_ready
        assert f"Start {names} or" in replica.describe_blocker()
        assert "--discard-unavailable-commits" in replica.describe_blocker()


def test_waiting_recovery_finishes_once_the_operators_discard_the_commit():
    cluster, survivors, lost_servers, checkpoint = drop_commit()
    check_recovery_waits(cluster, survivors, lost_servers)
    cluster.recover_servers(survivors, may_discard_commits=True)
    cluster.wait_until_live(timeout_s=20)
    assert list_recoveries(cluster)
    assert not cluster.get_context(survivors[0]).log.has_prefix(checkpoint.size, checkpoint.root)


def test_forged_offer_does_not_end_the_wait_for_stopped_holders():
    cluster = lose_disks()
    size = len(cluster.committed)

    def forge_offer(sender, offer):
        if sender != HOLDER:
            return offer
        lock = replace(offer.lock, certificate=replace(offer.lock.certificate, signatures=b""))
        commit = replace(offer.commit, checkpoint=replace(offer.commit.checkpoint, signatures=b""))
        return LockOffer(lock, commit)

    cluster.world.message_filters.append(
        lambda sender, _, message: sender != HOLDER or isinstance(message, LockOffer)
    )
    cluster.rewrite_messages(LockOffer, forge_offer)
    check_recovery_waits(cluster, STALE, [HOLDER, *LOST])
    cluster.start_servers(LOST[:1])
    cluster.world.run_until(lambda: list_recoveries(cluster), 30)
    assert list_recoveries(cluster)[0][0] > size


@pytest.mark.parametrize("seed", range(len(SERVER_COUNTS)))
def test_quorum_of_backups_keeps_the_commits_of_a_holder_that_returns_later(seed):
    cluster = start_cluster(SERVER_COUNTS[seed], seed)
    backup = Backup(cluster)
    commit_and_settle(cluster)
    entries = list(cluster.committed)
    cluster.crash_servers(cluster.indexes)
    servers = cluster.world.rng.sample(cluster.indexes, len(cluster.indexes))
    survivors, holders = servers[: cluster.manifest.quorum], servers[cluster.manifest.quorum :]
    backup.restore_servers(survivors)
    check_recovery_waits(cluster, survivors, holders)
    cluster.start_servers(holders[:1])
    cluster.wait_until_converged(timeout_s=20)
    for replica in cluster.list_replicas():
        assert replica.read_entries(0, len(entries)) == entries
