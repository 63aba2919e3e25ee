"""When malicious servers held the roles on which a voter's seat depends."""

from collections import defaultdict
from typing import NamedTuple

from ruvera.election.entries import ClusterOpened, ClusterReassigned
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.election import SimulatedElection

SAMPLE_INTERVAL_S = 0.5


class Sample(NamedTuple):
    """`is_attacked` means that a malicious server led, was the root or had an open cluster.

    `has_honest_majority` means that a majority of all servers were honest and admitted voters.
    """

    time_s: float
    is_admitting: bool
    is_attacked: bool
    has_honest_majority: bool


class AttackRecord:
    """Observes `election`, and changes none of its events."""

    def __init__(self, election: SimulatedElection) -> None:
        self.samples: list[Sample] = []
        self._election = election
        self._contact_times_s: defaultdict[int, list[float]] = defaultdict(list)
        election.frame_observers.append(self._record_frame)
        election.world.schedule(SAMPLE_INTERVAL_S, self._record_sample)

    def has_used_malicious_gateway(self, voter: int, start_s: float, end_s: float) -> bool:
        """Return whether `voter` exchanged a frame with a malicious server in the interval."""
        return any(start_s <= time_s <= end_s for time_s in self._contact_times_s[voter])

    def list_malicious_clusters(self) -> set[bytes]:
        """Return the clusters that a malicious server has formed or coordinated."""
        return {
            entry.cluster_id
            for _, entry, verdict in self._election.ledger.entries
            if isinstance(entry, ClusterOpened | ClusterReassigned) and verdict.is_accepted
            if self._election.malicious_servers & {entry.coordinator, getattr(entry, "lobby", None)}
        }

    def _record_frame(self, socket: DeviceSocket, _frame: Frame) -> None:
        if socket.hello and socket.host.index in self._election.malicious_servers:
            voter = socket.hello.join.header.voter_index
            self._contact_times_s[voter].append(self._election.world.now_s)

    def _record_sample(self) -> None:
        election, nodes = self._election, self._election.list_honest_nodes()
        roles = {node.placement._root for node in nodes if node.context.replica.is_live}
        roles.update(node.context.replica.leader_index for node in nodes)
        clusters = {key for node in nodes for key in node.context.state.open_clusters}
        is_attacked = bool(
            roles & election.malicious_servers
            or (clusters and clusters & self.list_malicious_clusters())
        )
        admitting_count = sum(
            node.context.is_voting_live and not node.clock.has_grace_expired() for node in nodes
        )
        # A quorum that includes the malicious servers can have fewer honest ones than a majority.
        honest_quorum = election.manifest.quorum - len(election.malicious_servers)
        has_majority = admitting_count >= election.manifest.disk_majority
        is_admitting = has_majority or admitting_count >= honest_quorum
        self.samples.append(Sample(election.world.now_s, is_admitting, is_attacked, has_majority))
        election.world.schedule(SAMPLE_INTERVAL_S, self._record_sample)
