"""Submits entries at a steady rate."""

SUBMISSION_INTERVAL_S = 0.02


def run_steady_load(cluster, duration_s):
    leader = cluster.get_replica(cluster.find_leader())
    for _ in range(round(duration_s / SUBMISSION_INTERVAL_S)):
        leader.submit(cluster.create_payload())
        cluster.world.run_for(SUBMISSION_INTERVAL_S)
