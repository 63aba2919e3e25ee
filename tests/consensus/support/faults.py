"""Injects random faults into a cluster of replicas."""

from contextlib import contextmanager
from unittest.mock import patch

from ruvera.consensus import catch_up, log, surge
from tests.simulation.harness.world import Conditions

FAULT_STEP_COUNT = 300


class FaultInjector:
    """Injects any fault that the ledger promises to survive."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.rng = cluster.world.rng
        self.snapshots = [[host.disk.create_snapshot()] for host in cluster.hosts]
        self.stale_servers = set()
        # Stale servers and those that a cold start may omit must together be a minority.
        server_count = len(cluster.hosts)
        self.max_stale_count = cluster.manifest.disk_majority - 1 - server_count // 4

    def inject_fault(self):
        cluster = self.cluster
        self.stale_servers -= {s.index for s in cluster.world.list_programs() if s.replica.is_ready}
        index = cluster.find_leader()
        if index is None or self.rng.random() < 0.6:
            index = self.rng.choice(cluster.indexes)
        weights = {
            self.crash_host: 4,
            self.lose_disk: 4,
            self.save_snapshot: 2,
            self.restart_hosts: 1,
            self.pause_host: 3,
            self.partition_network: 4,
            self.change_disk_speed: 1,
        }
        self.rng.choices(list(weights), list(weights.values()))[0](cluster.hosts[index])

    def schedule_recovery(self, callback):
        self.cluster.world.schedule(self.rng.choice([0.01, 1, 4, 8]) * self.rng.random(), callback)

    def crash_host(self, host):
        host.crash()
        self.schedule_recovery(host.start)

    def lose_disk(self, host):
        if len(self.stale_servers | {host.index}) > self.max_stale_count:
            return
        self.stale_servers.add(host.index)
        if self.rng.random() < 0.5:
            host.wipe_disk()
        else:
            host.restore_disk(self.rng.choice(self.snapshots[host.index]))
        self.schedule_recovery(host.start)

    def save_snapshot(self, host):
        self.snapshots[host.index].append(host.disk.create_snapshot())

    def restart_hosts(self, host):
        for other in self.cluster.hosts:
            if other is host or self.rng.random() < 0.7:
                self.crash_host(other)

    def pause_host(self, host):
        host.pause()
        self.schedule_recovery(host.resume)

    def partition_network(self, host):
        indexes, world = self.cluster.indexes, self.cluster.world
        inside = [i for i in indexes if i == host.index or self.rng.random() < 0.25]
        outside = [i for i in indexes if i not in inside]
        directions = self.rng.sample([(inside, outside), (outside, inside)], self.rng.randint(1, 2))
        for senders, receivers in directions:
            self.schedule_recovery(world.block_links(senders, receivers))

    def change_disk_speed(self, host):
        host.extra_fsync_s = self.rng.choice([0.0, 0.05, 0.5])


@contextmanager
def use_small_limits():
    """Make short logs use stored checkpoints, disk reads, sliced transfers and surges."""
    with (
        patch.multiple(
            log, CHECKPOINT_INTERVAL_ENTRIES=16, REPLAY_SLICE_ENTRIES=8, CACHE_ENTRIES=4
        ),
        patch.multiple(catch_up, MAX_FETCH_ENTRIES=16, LARGE_GAP_ENTRIES=8, MIN_PROVED_VERDICTS=4),
        patch.multiple(surge, SURGE_START_RATE=3, SURGE_END_RATE=2, PREVIEW_PAYLOAD_COUNT=2),
    ):
        yield


def run_fault_phase(cluster, injector):
    """Start the servers, submit payloads under faults, and then end all faults."""
    world, rng = cluster.world, cluster.world.rng
    world.conditions = Conditions(
        loss_probability=rng.choice([0, 0.01, 0.05]),
        duplicate_probability=rng.choice([0, 0.1]),
        reorder_probability=rng.choice([0, 0.1]),
        max_reorder_delay_s=rng.choice([0.1, 1, 8]),
    )
    fault_probability = rng.choice([0.03, 0.06, 0.15])
    cluster.start_servers(cluster.indexes)
    for _ in range(FAULT_STEP_COUNT):
        if replicas := cluster.list_replicas():
            rng.choice(replicas).submit(cluster.create_payload())
        world.run_for(rng.uniform(0, 0.3))
        cluster.check_ready_servers()
        if rng.random() < fault_probability:
            injector.inject_fault()

    world.conditions = Conditions()
    world.heal_partitions()
    for host in cluster.hosts:
        host.extra_fsync_s = 0.0
        host.start()
        host.resume()
