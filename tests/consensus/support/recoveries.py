"""Steps and observations of recoveries."""

from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.election.entries import Recovered
from tests.support.replicas import start_cluster


def list_recoveries(cluster):
    entries = enumerate(decode_consensus_entry(payload) for payload, _ in cluster.committed)
    return [(index, entry) for index, entry in entries if isinstance(entry, Recovered)]


def drop_commit():
    """Return a stopped cluster whose survivors lack a commit, with them and the lost servers."""
    cluster = start_cluster(8)
    lost = [cluster.find_leader(), *cluster.list_followers()[:2]]
    survivors = [index for index in cluster.indexes if index not in lost]
    cluster.crash_servers(survivors[:3])
    size = len(cluster.committed)
    cluster.commit_payloads()
    cluster.world.run_for(5)
    checkpoint = cluster.get_replica(lost[0]).checkpoint
    cluster.crash_servers(cluster.indexes)
    del cluster.committed[size:]
    cluster.dropped_branch_servers = set(lost)
    for index in survivors[3:]:
        cluster.hosts[index].wipe_disk()
    return cluster, survivors, lost, checkpoint
