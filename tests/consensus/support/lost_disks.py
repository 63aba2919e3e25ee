"""A cluster that has lost disks, and the roles of its servers."""

from functools import partial

from ruvera.consensus.startup.lock_transfer import POLL_INTERVAL_S
from ruvera.consensus.startup.offer_table import MAX_STALLED_POLLS
from tests.support.replicas import start_cluster

HOLDER, RESTORED, EMPTY, LOST = 0, [1, 2], [3, 4, 5], [6, 7]
STALE = [*RESTORED, *EMPTY]
STALL_TIMEOUT_S = MAX_STALLED_POLLS * POLL_INTERVAL_S


def lose_disks(payload_count=5):
    """Return a cluster in which only HOLDER runs, and only it has the last commits."""
    cluster = start_cluster(8)
    backups = {index: cluster.hosts[index].disk.create_snapshot() for index in RESTORED}
    cluster.commit_payloads(payload_count)
    cluster.wait_until_converged()
    cluster.world.run_for(1)
    cluster.crash_servers([*STALE, *LOST])
    for index, backup in backups.items():
        cluster.hosts[index].restore_disk(backup)
    for index in EMPTY:
        cluster.hosts[index].wipe_disk()
    return cluster


def drop_messages(cluster, message_type):
    """Return a function that reverts this call."""
    filters = cluster.world.message_filters
    filters.append(lambda _sender, _receiver, message: not isinstance(message, message_type))
    return partial(filters.remove, filters[-1])
