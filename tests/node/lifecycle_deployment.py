"""Simulated servers that run the ledger and the key services, without gateways or devices."""

from random import Random
from types import SimpleNamespace

from ruvera.consensus.replica import Replica
from ruvera.consensus.store import initialize_storage
from ruvera.election.entries import ClusterOpened, decode_entry, encode_entry
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.connectivity import ConnectivityMonitor
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.services import Lifecycle
from ruvera.node.liveness import LivenessMonitor
from ruvera.node.mirror_service import MirrorService
from ruvera.node.reserve_prover import ReserveProver
from tests.simulation.harness.world import START_WALL_TIME_S, World
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.elections import create_test_election
from tests.support.ledgers import add_signature, attest_subtotal, create_resumption, create_subtotal


class LifecycleServer:
    """One server process."""

    def __init__(self, deployment, runtime, storage):
        election = deployment.election
        manifest, identity = election.manifest, election.identities[runtime.server_index]
        machine = ElectionMachine(manifest)
        self.state = machine.committed
        self.replica = Replica(
            runtime,
            storage,
            manifest,
            identity.signing_key,
            machine,
            deployment.key_stores[runtime.server_index],
        )
        liveness = LivenessMonitor(runtime, manifest, self.replica)
        self.context = NodeContext(
            runtime,
            storage,
            manifest,
            election.roll,
            identity,
            self.replica,
            machine,
            liveness,
            ConnectivityMonitor(runtime, manifest, self.replica, machine),
            ReserveProver(
                runtime,
                manifest,
                machine,
                self.replica,
                liveness,
                identity.signing_key,
                runtime.send,
                lambda: 0,
            ),
        )
        self.lifecycle = Lifecycle(self.context, deployment.key_stores[runtime.server_index])
        self.clock, self.key_generation = self.lifecycle.clock, self.lifecycle.key_generation
        # These servers store no evidence, so they demand none.
        self.mirror_service = MirrorService(self.context, SimpleNamespace(missing_clusters=set()))
        self.replica.start()
        self.lifecycle.start()


class LifecycleDeployment:
    """An election that opens `open_s` and closes `close_s` after the start."""

    def __init__(self, server_count, seed=0, close_s=20, voter_count=30, grace_s=6, open_s=0):
        self.election = create_test_election(
            server_count,
            voter_count,
            opens_at_s=START_WALL_TIME_S + open_s,
            closes_at_s=START_WALL_TIME_S + close_s,
            grace_s=grace_s,
        )
        self.key_stores = [MemoryKeyDirectoryStore() for _ in range(server_count)]
        self.rng = Random(f"ceremony-{seed}")
        regions = [server.region for server in self.election.manifest.servers]
        self.world = World(seed, regions, lambda *io: LifecycleServer(self, *io))
        self.hosts = self.world.hosts
        for host in self.hosts:
            initialize_storage(host.disk, self.election.manifest)
            host.start()

    def find_leader(self):
        servers = self.world.list_programs()
        return next((s for s in servers if s.replica.is_leader and s.replica.is_live), None)

    def wait_for_leader(self):
        self.world.run_until(self.find_leader, timeout_s=60, poll_interval_s=0.001)
        return self.find_leader()

    def list_hosts_from_leader(self):
        index = self.wait_for_leader().context.runtime.server_index
        return self.hosts[index:] + self.hosts[:index]

    def get_distinct_periods(self):
        return {server.clock.period for server in self.world.list_programs()}

    def wait_until_ready(self):
        self.world.run_until(
            lambda: all(server.replica.is_ready for server in self.world.list_programs()), 60
        )

    def wait_for_phase(self, phase, timeout_s=60):
        self.world.run_until(
            lambda: all(server.state.phase is phase for server in self.world.list_programs()),
            timeout_s,
        )

    def run_until_time(self, time_s):
        self.world.run_for(max(time_s - self.world.now_s, 0))

    def commit_entries(self, *entries):
        leader = self.wait_for_leader()
        expected_size = leader.state.size + len(entries)
        for entry in entries:
            leader.replica.submit(encode_entry(entry))
        self.world.run_until(lambda: leader.state.size >= expected_size, timeout_s=5)

    def resume_voting(self):
        self.commit_entries(create_resumption(self.wait_for_leader().state))

    def create_subtotal(self, voters, yes_count):
        key = self.wait_for_leader().state.election_key
        return create_subtotal(
            self.election.manifest, key, self.rng.randbytes(32), voters, [yes_count], self.rng
        )

    def create_cluster_entries(self, subtotal):
        opened = ClusterOpened(subtotal.cluster_id, 0, subtotal.voter_indexes, (0,))
        committed = attest_subtotal(
            self.election, subtotal, self.wait_for_leader().state.prefix_digest
        )
        return add_signature(self.election, opened, 0), committed

    def count_ballots(self, voters, yes_count):
        self.commit_entries(*self.create_cluster_entries(self.create_subtotal(voters, yes_count)))

    def list_entries(self, entry_type):
        """Return the committed entries of `entry_type`, accepted or not."""
        replica = self.wait_for_leader().replica
        records = replica.read_entries(0, replica.committed_size)
        entries = [decode_entry(payload) for payload, _ in records]
        return [entry for entry in entries if isinstance(entry, entry_type)]

    def get_distinct_counts(self):
        return {server.state.counts for server in self.world.list_programs()}
