"""Privacy invariants, checked from every frame that devices send and receive."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import ceil

from ruvera.election.manifest import Manifest
from ruvera.protocol import frames
from ruvera.protocol.roster import derive_cluster
from ruvera.runtime import Table
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.device_socket import DeviceSocket, Frame
from tests.simulation.violations import ViolationError
from tests.simulation.world import Disk

# The threat model lets this many members of a cluster give their partial sums to the servers.
TOLERATED_ACCOMPLICE_COUNT = 3
SHARE_PREFIX_BYTES = 32


@dataclass
class ObservedCluster:
    """What servers that record all traffic know about one cluster. Keys are voter indexes."""

    roster: frames.Roster
    deals: dict[int, frames.Deal] = field(default_factory=dict)
    confirmations: dict[int, bytes] = field(default_factory=dict)
    certified_voters: frozenset[int] = frozenset()
    released_voters: set[int] = field(default_factory=set)
    dissolved_voters: set[int] = field(default_factory=set)

    @property
    def is_sum_available(self) -> bool:
        """Whether the servers and the tolerated accomplices could assemble the certified sum."""
        threshold = ceil(2 * len(self.roster.members) / 3)
        return len(self.released_voters) + TOLERATED_ACCOMPLICE_COUNT >= threshold


class PrivacyMonitor:
    """Raises ViolationError when the devices' frames would permit differencing."""

    def __init__(self, manifest: Manifest) -> None:
        self.clusters: dict[bytes, ObservedCluster] = {}
        self.joins: dict[frames.JoinHeader, frames.Join] = {}
        self._manifest = manifest
        self._roster_nonces: set[bytes] = set()
        self._dealt_clusters: dict[frames.JoinHeader, bytes] = {}
        self._certified_clusters: list[ObservedCluster] = []

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        """Record `frame`, and check it against the device's earlier ones."""
        match frame:
            case frames.Hello():
                self.joins[frame.join.header] = frame.join
            case frames.Roster() if frame.nonce not in self._roster_nonces:
                self._roster_nonces.add(frame.nonce)
                headers = [member.header for member in frame.members]
                cluster_id = derive_cluster(self._manifest, frame.nonce, headers).cluster_id
                self.clusters[cluster_id] = ObservedCluster(frame)
            case frames.Certificate() if not self.clusters[frame.cluster_id].certified_voters:
                cluster = self.clusters[frame.cluster_id]
                members = [cluster.roster.members[position - 1] for position in frame.positions]
                cluster.certified_voters = frozenset(m.header.voter_index for m in members)
                self._certified_clusters.append(cluster)
            case frames.Deal() | frames.Confirm() | frames.Release() | frames.Dissolve():
                assert socket.hello is not None
                self._check_reply(socket.hello.join.header, frame)

    def check_disks(self, disks: Iterable[Disk]) -> None:
        """Check that none of `disks` holds an encrypted share."""
        values = {value for disk in disks for table in Table for value in disk.list_values(table)}
        content = b"".join(values)
        for cluster in self.clusters.values():
            for voter, deal in cluster.deals.items():
                if deal.shares[:SHARE_PREFIX_BYTES] in content:
                    raise ViolationError("P2", f"a share of voter {voter} is on a server's disk")

    def _check_reply(self, header: frames.JoinHeader, reply: frames.ClusterReply) -> None:
        cluster, voter = self.clusters[reply.cluster_id], header.voter_index
        match reply:
            case frames.Deal():
                cluster.deals[voter] = reply
                if self._dealt_clusters.setdefault(header, reply.cluster_id) != reply.cluster_id:
                    raise ViolationError("P2", f"voter {voter} dealt one join in two clusters")
            case frames.Confirm():
                # Ed25519 is deterministic, so a different signature means a different set.
                if cluster.confirmations.setdefault(voter, reply.signature) != reply.signature:
                    raise ViolationError("P2", f"voter {voter} confirmed two sets of one cluster")
            case frames.Release():
                cluster.released_voters.add(voter)
                self._check_freshness()
            case frames.Dissolve():
                cluster.dissolved_voters.add(voter)
        if voter in cluster.released_voters and voter in cluster.dissolved_voters:
            raise ViolationError("P2", f"voter {voter} both released and dissolved")

    def _check_freshness(self) -> None:
        """Check that every linear combination of the available sums spans at least 10 voters.

        That holds if, repeatedly, some sum can be removed that has 10 voters of no other sum.
        """
        sets = [item.certified_voters for item in self._certified_clusters if item.is_sum_available]
        while sets:
            for index in reversed(range(len(sets))):
                unique_voters = sets[index].difference(*sets[:index], *sets[index + 1 :])
                if len(unique_voters) >= PROMISED_MIN_SET_SIZE:
                    del sets[index]
                    break
            else:
                raise ViolationError("P2", f"sums permit differencing: {list(map(sorted, sets))}")
