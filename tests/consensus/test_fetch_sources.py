"""A source whose valid replies make too little progress cannot keep a server from catching up."""

import pytest

from ruvera.consensus.messages import FetchReply, FetchRequest
from tests.support.replicas import start_cluster


@pytest.mark.parametrize("record_count", [0, 1])
@pytest.mark.parametrize("server_count", [5, 8])
def test_server_catches_up_although_its_only_regional_peer_sends_short_replies(
    server_count, record_count
):
    cluster = start_cluster(server_count)
    followers, servers = cluster.list_followers(), cluster.manifest.servers
    liar, victim = next(
        (first, second)
        for first in followers
        for second in followers
        if first < second and servers[first].region == servers[second].region
    )
    log = cluster.get_context(liar).log
    old_checkpoint = log.checkpoint

    def shorten_reply(sender, reply):
        if sender != liar:
            return reply
        request, records = reply.request, reply.records[:record_count]
        end_index = request.first_index + len(records)
        proof = log.tree.prove_slice(request.first_index, end_index, request.end_index)
        return FetchReply(request, records, proof, checkpoint=old_checkpoint)

    cluster.crash_servers([victim])
    cluster.commit_payloads(300)
    cluster.world.run_for(1)
    cluster.rewrite_messages(FetchReply, shorten_reply)
    replies = cluster.record_messages(FetchReply)
    cluster.start_servers([victim])
    cluster.wait_until_converged(timeout_s=5)
    assert any(sender == liar for sender, _, _ in replies)


def test_restarted_region_does_not_fetch_from_the_leader_if_first_slices_are_slow():
    cluster = start_cluster(12)
    leader, world = cluster.find_leader(), cluster.world
    region = (world.hosts[leader].region + 1) % 4
    servers = [host.index for host in world.hosts if host.region == region]
    cluster.crash_servers(servers)
    for _ in range(3):
        cluster.commit_payloads(300)
    world.run_for(2)

    def delay_reply(sender, receiver, message):
        if not isinstance(message, FetchReply) or len(message.records) < 100:
            return True
        world.schedule(0.7, cluster.deliver_message, sender, receiver, message)
        return False

    world.message_filters.append(delay_reply)
    requests = cluster.record_messages(FetchRequest)
    cluster.start_servers(servers)
    cluster.wait_until_converged(timeout_s=5)
    sources = [
        receiver for _, receiver, item in requests if item.end_index > item.first_index + 100
    ]
    assert len(sources) == len(servers) and leader not in sources
