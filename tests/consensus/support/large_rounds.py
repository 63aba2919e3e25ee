"""Delivers a round with many entries."""

from ruvera.consensus.submissions import MIN_ROUND_ENTRIES_TO_DEFER


def submit_payloads(cluster, server, payload_count):
    payloads = [cluster.create_payload() for _ in range(payload_count)]
    for payload in payloads:
        cluster.get_replica(server).submit(payload)
    return payloads


def deliver_large_round(cluster, follower):
    """Run until `follower` has appended a round that makes it defer its submissions."""
    payloads = submit_payloads(cluster, cluster.find_leader(), MIN_ROUND_ENTRIES_TO_DEFER)
    server = cluster.hosts[follower].program
    cluster.world.run_until(lambda: payloads[-1] in server.accepted, 1, 0.0001)
