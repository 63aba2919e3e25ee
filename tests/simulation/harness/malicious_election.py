"""A simulated election with malicious servers and duplicate processes."""

from collections.abc import Callable, Collection, Iterable
from functools import partial

from ruvera.consensus.errors import SupersededError
from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.node import TallyNode
from ruvera.runtime import Runtime, Storage
from tests.simulation.harness.attack_record import AttackRecord
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.trust_monitor import TrustMonitor
from tests.simulation.harness.world import Disk
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.malicious_coalition import Coalition
from tests.support.malicious_replica import Attack, skip_rejoin
from tests.support.malicious_server import MaliciousServer, ServerAttack


class MaliciousElection(SimulatedElection):
    """`malicious_servers` run `attacks` from their start. A test may change that set."""

    def __init__(
        self,
        seed: int,
        server_count: int,
        malicious_servers: Collection[int],
        attacks: Iterable[Attack | ServerAttack],
        grace_s: float = DEFAULT_GRACE_S,
        fault_limit: int | None = None,
    ) -> None:
        self.malicious_servers = frozenset(malicious_servers)
        self.attacks = set(attacks)
        self.coalition = Coalition({}, self.attacks)
        # The latest process of each malicious server.
        self.attackers: dict[int, MaliciousServer] = {}
        super().__init__(seed, server_count, grace_s=grace_s, fault_limit=fault_limit)
        self.attack_record = AttackRecord(self)

    def duplicate_process(self, index: int, peers: set[int], disk: Disk) -> Callable[[], None]:
        """Start a second process of server `index` on `disk`. `peers` stay linked to the first.

        Return a function that stops the first one.
        """
        world, host = self.world, self.world.hosts[index]
        old_host = world.add_duplicate(index, peers)
        for name in ("disk", "runtime", "storage", "program", "clock_rate"):
            setattr(old_host, name, getattr(host, name))
        old_host.runtime.host = old_host
        has_rejoined = old_host.program.context.replica.is_ready
        host.runtime = host.storage = host.program = None
        host.restore_disk(disk)
        host.start()
        world.expected_exits += (SupersededError,)

        def stop_old_process() -> None:
            world.duplicates.pop(index)[0].crash()
            # The first machine may have rejoined last, and so superseded the second process.
            if not has_rejoined:
                self.crash_server(index)
            host.start()

        return stop_old_process

    def fork_ledger(self, side: set[int]) -> Callable[[], None]:
        """Partition the honest servers of `side` from the others, and sign for both groups.

        Each malicious server runs a copy of its process for `side`. Return a function that heals.
        """
        world = self.world
        others = {host.index for host in self.list_honest_hosts()} - side
        reverts = [world.block_links(side, others), world.block_links(others, side)]
        indexes = [index for index in sorted(self.malicious_servers) if world.hosts[index].program]
        for index in indexes:
            host, duplicate = world.hosts[index], world.add_duplicate(index, side)
            duplicate.disk = host.disk.create_snapshot()
            duplicate.start()
            nonce = host.program.context.replica._context.nonce
            skip_rejoin(duplicate.program.context.replica._context, nonce)

        def heal_fork() -> None:
            for revert in reverts:
                revert()
            for index in indexes:
                world.duplicates.pop(index)[0].crash()

        return heal_fork

    def _create_ledger_monitor(self) -> TrustMonitor:
        return TrustMonitor(self.world, self.manifest, self.malicious_servers)

    def _create_node(self, runtime: Runtime, storage: Storage) -> TallyNode:
        index, create_node = runtime.server_index, partial(super()._create_node, storage=storage)
        if index not in self.malicious_servers:
            return create_node(runtime)
        self.coalition.signing_keys[index] = self.configuration.identities[index].signing_key
        self.key_stores[index] = MemoryKeyDirectoryStore()
        self.attackers[index] = MaliciousServer(runtime, self.coalition, create_node)
        return self.attackers[index].node
