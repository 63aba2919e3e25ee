"""A simulated cluster of bare replicas, which checks the ledger's safety at every commit."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache
from itertools import count

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.log import CommitSummary
from ruvera.consensus.messages import AcknowledgementBatch, Append, VoteReply
from ruvera.consensus.relay import RELAY_GROUP_SIZE
from ruvera.consensus.replica import Replica
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.consensus.store import LedgerStore, initialize_storage
from ruvera.consensus.witnesses import select_witnesses
from ruvera.election.checkpoint import Checkpoint, is_valid_checkpoint, unpack_signatures
from ruvera.runtime import Runtime, Storage
from ruvera.serialization import Record, encode
from tests.simulation.harness.world import World
from tests.support.closing import MemoryKeyDirectoryStore
from tests.support.elections import TestElection, create_test_election
from tests.support.malicious_replica import Attack, MaliciousRuntime

INADMISSIBLE_PREFIX = b"inadmissible"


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
        if self.index in cluster.attacks:
            runtime = MaliciousRuntime(runtime, cluster.attacks[self.index])
        self.runtime = runtime
        self.replica = Replica(
            runtime,
            storage,
            cluster.manifest,
            cluster.signing_keys[self.index],
            self,
            cluster.key_stores[self.index],
            cluster.relay_group_size,
        )
        if isinstance(runtime, MaliciousRuntime):
            runtime.attach_replica(self.replica)
        else:
            self._check_signed_logs(self.replica._context)
        self.replica.start()

    def _check_signed_logs(self, context: ReplicaContext) -> None:
        """Require that each signature leaves only with its entries and its lock on the disk."""
        send_acknowledgement, store = context._send_acknowledgement, context.store

        def check_acknowledgement(receiver: int, append: Append, statement: Checkpoint | None):
            if statement is not None:
                records = store.read_records(statement.next_size - 1, 1)
                assert [record.term for record in records] == [statement.term]
                assert store.read_metadata(context.manifest).term >= statement.term
                if statement.size:
                    assert store.read_lock().lock.rank >= (statement.term, statement.size)
            send_acknowledgement(receiver, append, statement)

        context._send_acknowledgement = check_acknowledgement

    def has_committed(self, payload: bytes) -> bool:
        return any(item == payload for item, _ in self.entries[: self.committed_size])

    def get_recovery_digest(self, size: int) -> bytes:
        count = sum(index < size for index in self.replica._context.log.recovery_indexes)
        return count.to_bytes(32) if count else b""

    def summarize_commits(self) -> CommitSummary:
        return CommitSummary(self.committed_size, None, ())

    def is_admissible(self, payload: bytes) -> bool:
        return not payload.startswith(INADMISSIBLE_PREFIX)

    def append(
        self,
        payload: bytes,
        known_verdict: bytes | None = None,
        is_prevalidated: bool = False,
        get_root=None,
    ) -> bytes:
        assert (
            self.is_admissible(payload) or not is_prevalidated or self.index in self.cluster.attacks
        )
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
        assert checkpoint is not None and checkpoint.size >= size > self.committed_size
        # A replay commits in slices, each of which ends at the latest appended entry.
        assert checkpoint.size == size or (self.replica.is_replaying and size == len(self.entries))
        entries = self.entries[self.committed_size : size]
        if self.index not in self.cluster.dropped_branch_servers:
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
        self.attacks: dict[int, set[Attack]] = {}  # by malicious server; set before it starts
        self.dropped_branch_servers: set[int] = set()
        self.key_stores = [MemoryKeyDirectoryStore() for _ in self.indexes]
        self.voters_by_term: defaultdict[int, set[int]] = defaultdict(set)
        self.world: World[Server] = World(
            seed,
            [server.region for server in self.manifest.servers],
            lambda runtime, storage: Server(self, runtime, storage),
        )
        self.world.message_filters.append(self._check_message)
        self.hosts = self.world.hosts
        self._payload_numbers = count()
        for host in self.hosts:
            initialize_storage(host.disk, self.manifest)

    def get_replica(self, index: int) -> Replica:
        server = self.hosts[index].program
        assert server is not None
        return server.replica

    def get_context(self, index: int) -> ReplicaContext:
        return self.get_replica(index)._context

    def deliver_message(self, sender: int, receiver: int, message: Record) -> None:
        """Pass `message` to `receiver` at once, even through a partition."""
        tag = message.__struct_config__.tag
        self.hosts[receiver].runtime.handle_message(sender, tag, encode(message))

    def rewrite_messages(
        self, message_type: type, rewrite: Callable[[int, Record], Record]
    ) -> None:
        """Replace each later `message_type` with the idempotent `rewrite(sender, message)`."""

        def filter_message(sender: int, receiver: int, message: Record) -> bool:
            new_message = rewrite(sender, message) if isinstance(message, message_type) else message
            if new_message != message:
                self.world.transmit_message(sender, receiver, new_message, encode(new_message))
            return new_message == message

        self.world.message_filters.append(filter_message)

    def list_replicas(self) -> list[Replica]:
        return [server.replica for server in self.world.list_programs()]

    def list_honest_servers(self) -> list[Server]:
        return [server for server in self.world.list_programs() if server.index not in self.attacks]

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

    def restart_servers(self, indexes: list[int]) -> None:
        self.crash_servers(indexes)
        self.start_servers(indexes)

    def recover_servers(
        self, indexes: list[int], may_discard_commits: bool = False, kept_root: bytes | None = None
    ) -> None:
        """Stop the servers, record their operators' consent to a recovery, and start them."""
        self.crash_servers(indexes)
        for index in indexes:
            record_recovery_consent(
                self.hosts[index].disk,
                self.manifest,
                may_discard_commits,
                are_trustees_waived=True,
                kept_root=kept_root,
            )
        self.start_servers(indexes)

    def wait_until_honest_servers_agree(self, timeout_s: float) -> None:
        """Wait until every honest server is live, all with one valid checkpoint."""

        def is_agreed() -> bool:
            replicas = [server.replica for server in self.list_honest_servers()]
            return (
                sum(r.is_live for r in replicas) == len(self.indexes) - len(self.attacks)
                and len({(r.checkpoint.size, r.checkpoint.root) for r in replicas}) == 1
                and all(is_valid_checkpoint(self.manifest, r.checkpoint) for r in replicas)
            )

        self.world.run_until(is_agreed, timeout_s, poll_interval_s=0.1)

    def record_messages(self, message_type: type) -> list[tuple[int, int, Record]]:
        """Return a list that receives (sender, receiver, message) for each later `message_type`."""
        records = []

        def record_message(sender: int, receiver: int, message: Record) -> bool:
            if isinstance(message, message_type):
                records.append((sender, receiver, message))
            return True

        self.world.message_filters.append(record_message)
        return records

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
            if not server.replica.is_replaying:
                assert server.committed_size == server.replica.committed_size
            if server.replica.is_ready:
                assert server.committed_size > server.committed_size_at_start

    def record_commit(
        self, checkpoint: Checkpoint, first_index: int, entries: list[tuple[bytes, bytes]]
    ) -> None:
        """Require a valid checkpoint, and agreement with every earlier commit of any server."""
        self.record_checkpoint(checkpoint)
        for index, entry in enumerate(entries, first_index):
            if index == len(self.committed):
                self.committed.append(entry)
                self.committed_indexes.setdefault(entry[0], index)
            assert self.committed[index] == entry, f"servers committed different entries at {index}"

    def record_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Require that a quorum signed `checkpoint`."""
        if checkpoint not in self.checkpoints:
            assert is_valid_checkpoint(self.manifest, checkpoint)
            signatures = unpack_signatures(checkpoint.signatures)
            self.checkpoints[checkpoint] = {item.server_index for item in signatures}

    def _check_message(self, sender: int, receiver: int, message: Record) -> bool:
        """An honest server votes only in a stored term, and signs only for an elected leader."""
        if self.attacks.get(sender) or not isinstance(message, VoteReply | AcknowledgementBatch):
            return True
        store = LedgerStore(self.world.get_endpoint(sender, receiver).disk)
        if isinstance(message, VoteReply):
            if message.vote is not None:
                assert store.read_metadata(self.manifest).term >= message.status.term
                self.voters_by_term[message.status.term].add(sender)
            return True
        for item in message.items:
            if item.server == sender and item.signature:
                leader = message.term % self.manifest.server_count
                voters = {leader, *self.attacks, *self.voters_by_term[message.term]}
                assert len(voters) >= self.manifest.quorum
        return True


def start_cluster(
    server_count: int, seed: int = 0, relay_group_size: int = RELAY_GROUP_SIZE
) -> ReplicaCluster:
    """Return a cluster in which every server is live."""
    cluster = ReplicaCluster(server_count, seed, relay_group_size)
    _start_all_servers(cluster)
    return cluster


def start_cluster_with_malicious_leader(server_count: int, seed: int = 0) -> ReplicaCluster:
    """Return a live cluster whose leader runs on a MaliciousRuntime, so far without attacks."""
    cluster = ReplicaCluster(server_count, seed)
    cluster.attacks = {index: set() for index in cluster.indexes}
    _start_all_servers(cluster)
    leader = cluster.find_leader()
    cluster.attacks = {leader: cluster.attacks[leader]}
    return cluster


def list_witnesses(cluster: ReplicaCluster) -> list[int]:
    """Return the witnesses that the leader selects."""
    return select_witnesses(cluster.get_context(cluster.find_leader()))


def list_readers(cluster: ReplicaCluster) -> list[int]:
    """Return the followers that are no witnesses."""
    return [index for index in cluster.list_followers() if index not in list_witnesses(cluster)]


def _start_all_servers(cluster: ReplicaCluster) -> None:
    cluster.start_servers(cluster.indexes)
    cluster.wait_until_live()
    cluster.world.run_for(0.5)
