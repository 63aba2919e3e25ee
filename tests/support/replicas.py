"""A simulated cluster of bare replicas, which checks the ledger's safety at every commit."""

from collections.abc import Iterable
from functools import cache
from itertools import count

from ruvera.election.checkpoint import Checkpoint, unpack_signatures, verify_checkpoint
from ruvera.ledger.messages import AcknowledgementBatch
from ruvera.ledger.relay import RELAY_GROUP_SIZE
from ruvera.ledger.replica import Replica, initialize_storage
from ruvera.ledger.store import LedgerStore
from ruvera.runtime import Runtime, Storage
from ruvera.serialization import Record
from tests.simulation.world import World
from tests.support.elections import TestElection, create_test_election


@cache
def get_election(server_count: int) -> TestElection:
    return create_test_election(server_count, voter_count=10)


class Server:
    """A replica whose state machine rejects duplicates, so that verdicts depend on the prefix."""

    def __init__(self, cluster: "ReplicaCluster", runtime: Runtime, storage: Storage) -> None:
        self.cluster = cluster
        self.index = runtime.server_index
        self.entries: list[tuple[bytes, bytes]] = []
        self.accepted: set[bytes] = set()
        self.committed_size = 0
        self.committed_size_at_start = len(cluster.committed)
        self.replica = Replica(
            runtime,
            storage,
            cluster.manifest,
            cluster.signing_keys[self.index],
            self,
            cluster.relay_group_size,
        )
        self.replica.start()

    def append(self, payload: bytes, known_verdict: bytes | None = None) -> bytes:
        verdict = b"duplicate" if payload in self.accepted else b"accepted"
        assert known_verdict in (None, verdict)
        self.accepted.add(payload)
        self.entries.append((payload, verdict))
        return verdict

    def truncate(self, size: int) -> None:
        assert size >= self.committed_size
        del self.entries[size:]
        self.accepted = {payload for payload, _ in self.entries}

    def commit(self, size: int) -> None:
        checkpoint = self.replica.checkpoint
        assert checkpoint is not None and checkpoint.size == size > self.committed_size
        entries = self.entries[self.committed_size : size]
        self.cluster.record_commit(checkpoint, self.committed_size, entries)
        self.committed_size = size


class ReplicaCluster:
    """Initialized servers in four regions. None runs until `start_servers`."""

    def __init__(
        self, server_count: int, seed: int = 0, relay_group_size: int = RELAY_GROUP_SIZE
    ) -> None:
        election = get_election(server_count)
        self.manifest = election.manifest
        self.signing_keys = [identity.signing_key for identity in election.identities]
        self.relay_group_size = relay_group_size
        self.indexes = list(range(server_count))
        self.committed: list[tuple[bytes, bytes]] = []
        self.committed_indexes: dict[bytes, int] = {}
        self.checkpoints: dict[Checkpoint, set[int]] = {}  # with their signers
        self.world: World[Server] = World(
            seed,
            [server.region for server in self.manifest.servers],
            lambda runtime, storage: Server(self, runtime, storage),
        )
        self.world.message_filters.append(self._check_acknowledgement)
        self.hosts = self.world.hosts
        self._payload_numbers = count()
        for host in self.hosts:
            initialize_storage(host.disk, self.manifest)

    def get_replica(self, index: int) -> Replica:
        server = self.hosts[index].program
        assert server is not None
        return server.replica

    def list_replicas(self) -> list[Replica]:
        return [server.replica for server in self.world.list_programs()]

    def find_leader(self) -> int | None:
        """Return the running leader with the highest term."""
        leaders = [s for s in self.world.list_programs() if s.replica.is_leader]
        return max(leaders, key=lambda s: s.replica.term).index if leaders else None

    def list_followers(self) -> list[int]:
        leader = self.find_leader()
        return [index for index in self.indexes if index != leader]

    def start_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            self.hosts[index].start()

    def crash_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            self.hosts[index].crash()

    def wait_until_live(self, timeout_s: float = 10) -> None:
        self.world.run_until(lambda: all(r.is_live for r in self.list_replicas()), timeout_s)

    def create_payload(self) -> bytes:
        return b"payload %d" % next(self._payload_numbers)

    def commit_payloads(self, payload_count: int = 1, timeout_s: float = 5) -> list[bytes]:
        """Submit new payloads to the leader, once each, and wait for their checkpoint."""
        leader = self.find_leader()
        assert leader is not None
        payloads = [self.create_payload() for _ in range(payload_count)]
        for payload in payloads:
            self.get_replica(leader).submit(payload)
        self.world.run_until(lambda: payloads[-1] in self.committed_indexes, timeout_s, 0.001)
        return payloads

    def wait_until_converged(self, timeout_s: float = 10) -> None:
        """Wait until every running server is live and serves every committed entry."""
        self.world.run_until(
            lambda: all(
                replica.is_live and replica.committed_size == len(self.committed)
                for replica in self.list_replicas()
            ),
            timeout_s,
        )
        for replica in self.list_replicas():
            assert replica.read_entries(0, len(self.committed)) == self.committed

    def check_ready_servers(self) -> None:
        """P8: a ready server holds everything that was committed before it started."""
        for server in self.world.list_programs():
            if server.replica.is_ready:
                assert server.committed_size > server.committed_size_at_start

    def record_commit(
        self, checkpoint: Checkpoint, first_index: int, entries: list[tuple[bytes, bytes]]
    ) -> None:
        """Require a valid checkpoint, and agreement with every earlier commit of any server."""
        if checkpoint not in self.checkpoints:
            try:
                verify_checkpoint(self.manifest, checkpoint)
            except Exception as error:  # The runtime would swallow a VerificationError.
                raise AssertionError(f"invalid checkpoint of size {checkpoint.size}") from error
            signatures = unpack_signatures(checkpoint.signatures)
            self.checkpoints[checkpoint] = {item.server_index for item in signatures}
        for index, entry in enumerate(entries, first_index):
            if index == len(self.committed):
                self.committed.append(entry)
                self.committed_indexes.setdefault(entry[0], index)
            assert self.committed[index] == entry, f"servers committed different entries at {index}"

    def _check_acknowledgement(self, sender: int, receiver: int, message: Record) -> bool:
        """P1: a signature leaves a server only after the entries are on its disk."""
        if isinstance(message, AcknowledgementBatch):
            for item in message.items:
                if item.server == sender and item.signature:
                    records = LedgerStore(self.hosts[sender].disk).read_records(item.size - 1, 1)
                    assert [record.term for record in records] == [message.term]
        return True


def start_cluster(
    server_count: int, seed: int = 0, relay_group_size: int = RELAY_GROUP_SIZE
) -> ReplicaCluster:
    """Return a cluster in which every server is live."""
    cluster = ReplicaCluster(server_count, seed, relay_group_size)
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    cluster.world.run_for(0.5)
    return cluster
