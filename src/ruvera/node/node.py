"""A whole tally server, assembled on an injected runtime and storage."""

from ruvera.consensus.replica import Replica
from ruvera.election.closing_record import KeyDirectoryStore
from ruvera.election.identity import ServerIdentity
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt
from ruvera.election.roll import Roll
from ruvera.ledger.machine import ElectionMachine
from ruvera.node.connectivity import ConnectivityMonitor
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.coordinator import Coordinator
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.coordinator.supervisor import Supervisor
from ruvera.node.deposits.services import DepositServices
from ruvera.node.evidence.erasure_coding import ErasureCoding
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.repair import EvidenceRepair
from ruvera.node.evidence.store import EvidenceStore
from ruvera.node.evidence.submitter import SubtotalSubmitter
from ruvera.node.gateway.gateway import Gateway
from ruvera.node.gateway.receipts import build_receipt
from ruvera.node.lifecycle.services import Lifecycle
from ruvera.node.liveness import LivenessMonitor
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.omission_watch import OmissionWatch
from ruvera.node.lobby.placement import Placement
from ruvera.node.mirror_service import MirrorService
from ruvera.node.reserve_prover import ReserveProver
from ruvera.node.routing import RoutingRuntime
from ruvera.runtime import Runtime, Storage


class TallyNode:
    """Every service of one server."""

    def __init__(
        self,
        runtime: Runtime,
        storage: Storage,
        manifest: Manifest,
        roll: Roll,
        identity: ServerIdentity,
        key_store: KeyDirectoryStore,
    ) -> None:
        machine = ElectionMachine(manifest, snapshot_secret=identity.signing_key.seed)
        replica = Replica(runtime, storage, manifest, identity.signing_key, machine, key_store)
        liveness = LivenessMonitor(runtime, manifest, replica)
        connectivity = ConnectivityMonitor(runtime, manifest, replica, machine)
        runtime = RoutingRuntime(runtime, manifest, identity.signing_key, replica, liveness)
        reserve = ReserveProver(
            runtime,
            manifest,
            machine,
            replica,
            liveness,
            identity.signing_key,
            runtime.send_indirectly,
            lambda: self.context.count_usable_reserve(),
        )
        context = NodeContext(
            runtime,
            storage,
            manifest,
            roll,
            identity,
            replica,
            machine,
            liveness,
            connectivity,
            reserve,
        )
        self.context = context
        self.lifecycle = Lifecycle(context, key_store)
        self.clock = self.lifecycle.clock
        self.placement = placement = Placement(context, self.clock)
        self.evidence = EvidenceFetcher(context)
        self.evidence_store = EvidenceStore(context)
        self.submitter = SubtotalSubmitter(context)
        self.evidence_repair = EvidenceRepair(context, self.evidence)
        self.erasure_coding = ErasureCoding(context, self.evidence, self.evidence_repair)
        self.deposits = DepositServices(context, placement, self.lifecycle)
        self.trustee_service = self.deposits.trustee_service
        self.mirror_service = MirrorService(context, self.evidence_repair)
        rosters = RosterCache(context)
        self.gateway = Gateway(
            context,
            placement,
            self.evidence,
            rosters,
            self.clock,
            self.deposits.recorder,
            self.deposits.reserve_history,
        )
        self.lobby = Lobby(context, placement, self.clock, self.deposits.reserve_history)
        self.coordinator = Coordinator(
            context, placement, self.evidence, self.evidence_store, rosters, self.clock
        )
        self.supervisor = Supervisor(context)
        self.omission_watch = OmissionWatch(context, placement, self.clock)

    def start(self) -> None:
        """Replay the ledger, rejoin, and start the timers of every service."""
        self.context.replica.start()
        self.context.liveness.start()
        self.context.reserve.start()
        self.evidence_repair.start()
        self.erasure_coding.start()
        self.deposits.start()
        self.gateway.start()
        self.lobby.start()
        self.coordinator.start()
        self.lifecycle.start()
        self.omission_watch.start()

    def build_receipt(self, voter_index: int) -> Receipt | None:
        """Return the receipt of `voter_index`, or None if the voter is not counted."""
        return build_receipt(self.context, voter_index)

    def describe_blockers(self) -> list[str]:
        """Return what keeps this server from answering, or the election from its next phase."""
        blocker = self.context.replica.describe_blocker() or self.lifecycle.describe_blocker()
        return [blocker] if blocker else []
