"""Safety invariants of the ledger, checked at each event against every server's durable disk."""

import logging
from dataclasses import dataclass
from math import inf

from ruvera.consensus.messages import AcknowledgementBatch, Append, Submit, VoteReply
from ruvera.consensus.store import LedgerStore
from ruvera.election.entries import (
    DecryptionShared,
    ElectionClosed,
    Entry,
    SubtotalCommitted,
    Verdict,
    decode_entry,
    decode_verdict,
)
from ruvera.election.manifest import Manifest
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.node import TallyNode
from ruvera.protocol import frames
from ruvera.serialization import Record
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import Disk, World

logger = logging.getLogger(__name__)

PROMISED_HOLDER_COUNT = 5


def has_evidence(disk: Disk, cluster_id: bytes) -> bool:
    """Return whether `disk` holds both parts of the evidence of `cluster_id`."""
    stored = read_evidence(disk, cluster_id)
    return stored.draft is not None and stored.completion is not None


def _has_entry(disk: Disk, index: int, pair: tuple[bytes, bytes]) -> bool:
    records = LedgerStore(disk).read_records(index, 1)
    return [(record.payload, record.verdict) for record in records] == [pair]


def _describe_entry(entry: Entry) -> str:
    subject = entry.subtotal if isinstance(entry, SubtotalCommitted) else entry
    names = ("leader", "server", "coordinator", "voter_indexes", "holders", "absent_voters")
    fields = {name: getattr(subject, name) for name in names if hasattr(subject, name)}
    return f"{type(entry).__name__} {getattr(subject, 'cluster_id', b'')[:3].hex()} {fields}"


@dataclass
class Recovery:
    """From the operators' consent until all honest servers have rejoined, commits may be dropped.

    `kept_clusters` had ended before it, in entries that were never dropped.
    """

    kept_clusters: set[bytes]
    start_s: float
    end_s: float = inf


class LedgerMonitor:
    """Builds the one committed ledger from all servers' commits, and raises ViolationError."""

    def __init__(self, world: World[TallyNode], manifest: Manifest) -> None:
        self.entries: list[tuple[float, Entry, Verdict]] = []  # with the time of the first commit
        self.subtotals: list[SubtotalCommitted] = []
        self.is_closed = False
        self.recoveries: list[Recovery] = []
        self._world = world
        self._manifest = manifest
        self._majority = len(world.hosts) // 2 + 1
        self._quorum = (len(world.hosts) + manifest.fault_limit) // 2 + 1
        self._malicious_servers: set[int] = set()
        self._pairs: list[tuple[bytes, bytes]] = []
        self._counted_voters: set[int] = set()
        self._sizes_at_start = [0] * len(world.hosts)
        self._latest_commit_term = 0
        self._servers_past_close: set[int] = set()
        world.message_filters.append(self._check_message)

    def attach_node(self, node: TallyNode) -> None:
        """Observe the commits of a process that is about to start."""
        self._sizes_at_start[node.context.runtime.server_index] = len(self._pairs)
        node.context.machine.subscribe(lambda *arguments: self._check_commit(node, *arguments))

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        """Check a gateway's answer when it is sent, whether or not the device would accept it."""
        if isinstance(frame, frames.Counted | frames.Excluded | frames.Refused | frames.Roster):
            self._check_caught_up(socket.host.index, "answered a device")
        if isinstance(frame, frames.Counted):
            proven, voter = frame.receipt.entry, frame.receipt.voter_index
            if not decode_verdict(proven.verdict).is_accepted:
                raise ViolationError("P1", f"voter {voter} got a receipt for a rejected entry")
            self._check_durable(proven.index, (proven.payload, proven.verdict))

    def _check_commit(self, node: TallyNode, index: int, entry: Entry, verdict: Verdict) -> None:
        replica = node.context.replica
        [pair] = replica.read_entries(index, 1)
        if index < len(self._pairs):
            if pair != self._pairs[index]:
                raise ViolationError("P1", f"committed entry {index} was replaced")
            return
        logger.info("entry %d: %s %s", index, _describe_entry(entry), verdict)
        self._check_durable(index, pair)
        self._pairs.append(pair)
        self._latest_commit_term = replica.term
        self.entries.append((self._world.now_s, entry, verdict))
        if verdict.is_accepted and isinstance(entry, SubtotalCommitted):
            self._check_subtotal(entry)
        elif verdict.is_accepted and isinstance(entry, ElectionClosed):
            self.is_closed = True
            if len(self._servers_past_close) < self._majority:
                raise ViolationError("P5", f"closed by the clocks of {self._servers_past_close}")

    def _check_subtotal(self, entry: SubtotalCommitted) -> None:
        voters, cluster_id = set(entry.subtotal.voter_indexes), entry.subtotal.cluster_id
        if len(voters) < PROMISED_MIN_SET_SIZE:
            raise ViolationError("P3", f"a subtotal of {len(voters)} ballots is stored")
        if overlap := voters & self._counted_voters:
            raise ViolationError("P3", f"stored sets overlap in voters {sorted(overlap)}")
        if self.is_closed:
            raise ViolationError("P6", "a subtotal is stored after close")
        copy_count = sum(
            any(has_evidence(disk, cluster_id) for disk in self._world.hosts[holder].list_disks())
            for holder in entry.holders
        )
        if copy_count < min(PROMISED_HOLDER_COUNT, self._majority):
            raise ViolationError("evidence", f"a subtotal has only {copy_count} durable copies")
        self._counted_voters |= voters
        self.subtotals.append(entry)

    def _check_durable(self, index: int, pair: tuple[bytes, bytes]) -> None:
        # A disk can be wiped while its acknowledgement is in flight, so lost disks count too.
        servers = [
            host.index
            for host in self._world.hosts
            if any(_has_entry(disk, index, pair) for disk in host.list_disks())
        ]
        # A malicious server may sign an entry without storing it.
        if len(self._malicious_servers.union(servers)) < self._quorum:
            raise ViolationError("P1", f"entry {index} is durable only on servers {servers}")

    def _check_caught_up(self, server: int, action: str) -> None:
        index = self._sizes_at_start[server] - 1
        if index >= 0 and not _has_entry(self._world.hosts[server].disk, index, self._pairs[index]):
            raise ViolationError("P8", f"server {server} {action} without committed entry {index}")
        self._sizes_at_start[server] = 0

    def _check_message(self, sender: int, _receiver: int, message: Record) -> bool:
        if self._world.hosts[sender].get_wall_time_s() >= self._manifest.closes_at_s:
            self._servers_past_close.add(sender)
        match message:
            case Append() if message.payloads:
                is_current = message.term >= self._latest_commit_term
                is_direct = sender == message.term % self._manifest.server_count
                if is_current and is_direct and message.previous_size < len(self._pairs):
                    raise ViolationError("P1", f"leader {sender} lacks committed entries")
                self._check_payloads(message.payloads)
            case AcknowledgementBatch():
                if any(item.server == sender and item.is_ready for item in message.items):
                    self._check_caught_up(sender, "acknowledged as a member")
                self._check_payloads(message.payloads)
            case VoteReply() if message.status.is_member:
                self._check_caught_up(sender, "voted as a member")
            case Submit():
                self._check_payloads((message.payload,))
        return True

    def _check_payloads(self, payloads: tuple[bytes, ...]) -> None:
        for payload in () if self.is_closed else payloads:
            if isinstance(decode_entry(payload), DecryptionShared):
                raise ViolationError("P5", "a decryption share left a server before close")
