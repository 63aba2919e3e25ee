"""Seeded random faults against bare replicas: safety throughout, and progress after healing.

For more seeds: python -m tests.consensus.test_replica_simulation FIRST_SEED SEED_COUNT
"""

import sys

import pytest

from tests.consensus.support.faults import (
    FaultInjector,
    run_fault_phase,
    use_small_limits,
)
from tests.support.replicas import ReplicaCluster

SERVER_COUNTS = (3, 4, 5, 3, 6, 9, 2, 25)


@use_small_limits()
def run_simulation(seed):
    """Run one seed, and return the cluster for statistics."""
    cluster = ReplicaCluster(SERVER_COUNTS[seed % len(SERVER_COUNTS)], seed)
    world = cluster.world
    run_fault_phase(cluster, FaultInjector(cluster))
    world.run_for(10)
    cluster.commit_payloads(timeout_s=1)
    cluster.wait_until_converged(timeout_s=1)
    assert not world.rejected_messages
    return cluster


@pytest.mark.parametrize("seed", range(48))
def test_ledger_is_safe_under_faults_and_recovers_within_10_s(seed):
    run_simulation(seed)


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print(f"seed {seed}: ", end="", flush=True)
        result = run_simulation(seed)
        term_count = len({checkpoint.term for checkpoint in result.checkpoints})
        print(f"{len(result.committed)} entries in {term_count} terms")
