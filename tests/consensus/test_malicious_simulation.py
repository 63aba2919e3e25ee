"""Seeded runs with up to f malicious replicas or a duplicate process, beside the usual faults.

For more seeds: python -m tests.consensus.test_malicious_simulation FIRST_SEED SEED_COUNT
"""

import logging
import sys

import pytest

from ruvera.consensus.errors import SupersededError
from tests.consensus.support.faults import FaultInjector, run_fault_phase, use_small_limits
from tests.support.malicious_replica import Attack
from tests.support.replicas import ReplicaCluster
from tests.support.second_recovery import check_remaining_consent

SERVER_COUNTS = (5, 6, 8, 9, 5, 12, 9, 25)
PROGRESS_TIMEOUT_S = 300
MAX_EXPECTED_TERM = 1_000_000


class DuplicateInjector(FaultInjector):
    """Also runs a second process of one honest server, and moves peers between the two."""

    def __init__(self, cluster, index):
        super().__init__(cluster)
        self.index, self.peers = index, set()
        self.duplicate = cluster.world.add_duplicate(index, self.peers)
        self.max_stale_count -= 1  # Each of the two disks lacks what the other acknowledged.

    def inject_fault(self):
        super().inject_fault()
        self.peers.clear()
        probability = self.rng.choice([0, 0.5, 1])
        others = [i for i in self.cluster.indexes if i != self.index]
        self.peers.update(i for i in others if self.rng.random() < probability)
        self.duplicate.start()


def recover_if_required(cluster):
    """Run `ruvera recover` if a cold start could depend on the votes of malicious servers."""
    servers = cluster.list_honest_servers()
    cluster.world.run_until(lambda: not any(s.replica.is_replaying for s in servers), 1, 0.001)
    data_count = sum(server.replica._context.safety.has_data for server in servers)
    if cluster.attacks and data_count < 3 * len(cluster.indexes) / 4:
        cluster.recover_servers(
            [index for index in cluster.indexes if index not in cluster.attacks]
        )


def wait_until_committed(cluster):
    """Submit a payload on every honest server until the honest part of a quorum commits it."""
    payload, manifest = cluster.create_payload(), cluster.manifest

    def submit_and_check():
        servers = cluster.list_honest_servers()
        pending = [server for server in servers if not server.has_committed(payload)]
        for server in pending:
            server.replica.submit(payload)
        return len(servers) - len(pending) >= manifest.quorum - len(cluster.attacks)

    cluster.world.run_until(submit_and_check, PROGRESS_TIMEOUT_S, poll_interval_s=1)


@use_small_limits()
def run_simulation(seed):
    """Run one seed, and return the cluster for statistics."""
    cluster = ReplicaCluster(SERVER_COUNTS[seed % len(SERVER_COUNTS)], seed)
    world, rng, fault_limit = cluster.world, cluster.world.rng, cluster.manifest.fault_limit
    # Server 1 is the first in the order of succession, and so usually the first leader.
    others = rng.sample([i for i in cluster.indexes if i != 1], fault_limit + 1)
    malicious_count = rng.choice([0, 1, fault_limit, fault_limit, fault_limit])
    for index in [rng.choice([1, others[1]]), *others[2:]][:malicious_count]:
        cluster.attacks[index] = {attack for attack in Attack if rng.random() < 0.6}
    has_duplicate = malicious_count == 0 or rng.random() < 0.3
    injector = DuplicateInjector(cluster, others[0]) if has_duplicate else FaultInjector(cluster)
    world.expected_exits += (SupersededError,) * has_duplicate
    run_fault_phase(cluster, injector)
    if has_duplicate:
        world.duplicates.pop(others[0])[0].crash()
        cluster.restart_servers([others[0]])

    recover_if_required(cluster)
    try:
        wait_until_committed(cluster)
    except TimeoutError:
        check_remaining_consent(cluster)
        raise
    cluster.crash_servers(cluster.attacks)
    world.isolate_servers(cluster.attacks)
    cluster.wait_until_honest_servers_agree(PROGRESS_TIMEOUT_S)
    wait_until_committed(cluster)
    assert all(s.replica.term < MAX_EXPECTED_TERM for s in cluster.list_honest_servers())
    return cluster


@pytest.mark.parametrize("seed", range(48))
def test_honest_replicas_stay_correct_and_make_progress(seed):
    run_simulation(seed)


if __name__ == "__main__":
    logging.disable()
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print(f"seed {seed}: ", end="", flush=True)
        result = run_simulation(seed)
        print(f"{result.world.now_s:.0f} s, {len(result.committed)} entries")
