"""Starts a surge of entries."""

ENTRIES_PER_S = 500


def run_surge(cluster, duration_s):
    """Submit entries at the leader, and return them."""
    payloads = [cluster.create_payload() for _ in range(round(duration_s * ENTRIES_PER_S))]
    leader = cluster.get_replica(cluster.find_leader())
    for payload in payloads:
        leader.submit(payload)
        cluster.world.run_for(1 / ENTRIES_PER_S)
    return payloads


def get_endorsers(cluster):
    return cluster.get_replica(cluster.find_leader()).surge_endorsers
