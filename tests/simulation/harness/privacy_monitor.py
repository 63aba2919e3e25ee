"""Privacy invariants, checked from every frame that devices send and receive."""

from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import ceil

from ruvera.client.state_store import StateStore
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.roster import derive_cluster, verify_certificate
from ruvera.runtime import Table
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import Disk

# The threat model lets this many members of a cluster give their partial sums to the servers.
TOLERATED_ACCOMPLICE_COUNT = 3
SHARE_PREFIX_BYTES = 32


@dataclass
class ObservedCluster:
    """What servers that record all traffic know about one cluster. Keys are voter indexes."""

    cluster_id: bytes
    roster: frames.Roster
    state_stores: dict[int, StateStore | None] = field(default_factory=dict)
    deals: dict[int, frames.Deal] = field(default_factory=dict)
    confirmations: dict[int, bytes] = field(default_factory=dict)
    certified_voters: frozenset[int] = frozenset()
    released_voters: set[int] = field(default_factory=set)
    dissolved_voters: set[int] = field(default_factory=set)

    @property
    def is_sum_available(self) -> bool:
        """Whether the servers and the tolerated accomplices could assemble the certified sum."""
        threshold = ceil((len(self.roster.members) + TOLERATED_ACCOMPLICE_COUNT + 1) / 2)
        return len(self.released_voters) + TOLERATED_ACCOMPLICE_COUNT >= threshold


class PrivacyMonitor:
    """Raises ViolationError when the devices' frames would permit differencing."""

    def __init__(self, manifest: Manifest) -> None:
        self.clusters: dict[bytes, ObservedCluster] = {}
        self.joins: dict[frames.JoinHeader, frames.Join] = {}
        self._manifest = manifest
        self._rosters: set[frames.Roster] = set()
        self._early_declines: set[tuple[bytes, int]] = set()
        self._dealt_clusters: dict[frames.JoinHeader, bytes] = {}
        self._seats: defaultdict[int, list[ObservedCluster]] = defaultdict(list)

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        """Record `frame`, and check it against the device's earlier ones."""
        match frame:
            case frames.Hello():
                self.joins[frame.join.header] = frame.join
            case frames.Roster() | frames.Certificate():
                with suppress(VerificationError):  # A malicious server may have forged it.
                    self._record_request(frame)
            case frames.Deal() | frames.Confirm() | frames.Release() | frames.Dissolve():
                self._check_reply(socket, frame)

    def check_disks(self, disks: Iterable[Disk], tables: list[Table]) -> None:
        """Check that none of `disks` holds an encrypted share in `tables`."""
        values = {value for disk in disks for table in tables for value in disk.list_values(table)}
        content = b"".join(values)
        for cluster in self.clusters.values():
            for voter, deal in cluster.deals.items():
                if deal.shares[:SHARE_PREFIX_BYTES] in content:
                    raise ViolationError("P2", f"a share of voter {voter} is on a server's disk")

    def _record_request(self, frame: frames.Roster | frames.Certificate) -> None:
        if isinstance(frame, frames.Roster):
            if frame not in self._rosters:
                self._rosters.add(frame)
                headers = [member.header for member in frame.members]
                cluster_id = derive_cluster(self._manifest, frame.nonce, headers).cluster_id
                self.clusters.setdefault(cluster_id, ObservedCluster(cluster_id, frame))
        elif (cluster := self.clusters.get(frame.cluster_id)) and not cluster.certified_voters:
            headers = [member.header for member in cluster.roster.members]
            verify_certificate(derive_cluster(self._manifest, cluster.roster.nonce, headers), frame)
            voters = (headers[position - 1].voter_index for position in frame.positions)
            cluster.certified_voters = frozenset(voters)

    def _check_reply(self, socket: DeviceSocket, reply: frames.ClusterReply) -> None:
        assert socket.hello is not None
        header = socket.hello.join.header
        key = (reply.cluster_id, header.voter_index)
        if isinstance(reply, frames.Dissolve) and reply.cluster_id not in self.clusters:
            self._early_declines.add(key)  # No device has received this roster yet.
            return
        if key in self._early_declines and not isinstance(reply, frames.Dissolve):
            raise ViolationError("P2", f"voter {header.voter_index} joined a declined roster")
        cluster, voter = self.clusters[reply.cluster_id], header.voter_index
        match reply:
            case frames.Deal():
                if voter not in cluster.deals:
                    self._seats[voter].append(cluster)
                    cluster.state_stores[voter] = socket.state_store
                cluster.deals[voter] = reply
                if self._dealt_clusters.setdefault(header, reply.cluster_id) != reply.cluster_id:
                    raise ViolationError("P2", f"voter {voter} dealt one join in two clusters")
            case frames.Confirm():
                # Ed25519 is deterministic, so a different signature means a different set.
                if cluster.confirmations.setdefault(voter, reply.signature) != reply.signature:
                    raise ViolationError("P2", f"voter {voter} confirmed two sets of one cluster")
            case frames.Release():
                was_available = cluster.is_sum_available
                cluster.released_voters.add(voter)
                if cluster.is_sum_available and not was_available:
                    self._check_sum(cluster)
            case frames.Dissolve():
                cluster.dissolved_voters.add(voter)
        if voter in cluster.released_voters and voter in cluster.dissolved_voters:
            raise ViolationError("P2", f"voter {voter} both released and dissolved")

    def _check_sum(self, cluster: ObservedCluster) -> None:
        """Require that the available sum is large enough, and is each device's only peer sum."""
        if len(cluster.certified_voters) < PROMISED_MIN_SET_SIZE:
            raise ViolationError("P2", f"a sum has only {len(cluster.certified_voters)} ballots")
        for voter in sorted(cluster.certified_voters):
            if any(
                other is not cluster
                and other.is_sum_available
                and voter in other.certified_voters
                and other.state_stores[voter] is cluster.state_stores.get(voter)
                for other in self._seats[voter]
            ):
                description = f"sums permit differencing: a device of voter {voter} is in two"
                raise ViolationError("P2", description)
