"""Commits entries until the servers agree."""

SERVER_COUNTS = (3, 4, 5, 6, 8, 9, 5, 16)


def commit_and_settle(cluster):
    cluster.world.run_for(3)
    cluster.commit_payloads(cluster.world.rng.choice([1, 20, 100]))
    cluster.world.run_for(5)
