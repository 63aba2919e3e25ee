"""A malicious candidate cannot exclude an honest server by raising that server's term."""

import pytest
from msgspec.structs import replace

from ruvera.consensus.messages import PreVoteRequest, VoteRequest
from ruvera.election.checkpoint import QuorumKind
from tests.support.replicas import start_cluster


def inflate_terms(cluster, liars, victims, duration_s):
    """Have `liars` report a high term to `victims`, and request their votes in it."""
    server_count = len(cluster.indexes)
    for _ in range(2 * duration_s):
        for victim in victims:
            status = cluster.get_replica(victim)._view_change._policy.build_status()
            for liar in liars:
                status = replace(status, term=server_count * 2**20 + liar, has_leader=False)
                cluster.deliver_message(
                    liar, victim, PreVoteRequest(7, replace(status, lock_term=0))
                )
                cluster.deliver_message(
                    liar, victim, VoteRequest(7, status, QuorumKind.MEMBERS, b"")
                )
        cluster.world.run_for(0.5)


@pytest.mark.parametrize(("server_count", "victim_count"), [(5, 1), (8, 1), (9, 2)])
def test_victim_follows_the_leader_again_while_the_requests_continue(server_count, victim_count):
    cluster = start_cluster(server_count)
    followers = cluster.list_followers()
    liars, victims = followers[: cluster.manifest.fault_limit], followers[-victim_count:]
    cluster.world.isolate_servers(victims)
    inflate_terms(cluster, liars, victims, duration_s=120)
    cluster.world.heal_partitions()
    inflate_terms(cluster, liars, victims, duration_s=120)
    cluster.wait_until_converged(timeout_s=0)


def test_honest_servers_commit_soon_after_the_requests_end():
    cluster = start_cluster(5)
    liar, victim = cluster.find_leader(), cluster.list_followers()[0]
    cluster.crash_servers([liar])
    cluster.world.isolate_servers([victim])
    inflate_terms(cluster, [liar], [victim], duration_s=300)
    cluster.world.heal_partitions()
    cluster.wait_until_converged(timeout_s=20)
