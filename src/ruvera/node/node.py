"""A whole tally server, assembled on an injected runtime and storage."""

from ruvera.election.closing_record import ClosingStore
from ruvera.election.identity import ServerIdentity
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt
from ruvera.election.roll import Roll
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.replica import Replica
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.coordinator import Coordinator
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.coordinator.supervisor import Supervisor
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.repair import EvidenceRepair
from ruvera.node.evidence.store import EvidenceStore
from ruvera.node.gateway.gateway import Gateway
from ruvera.node.gateway.receipts import build_receipt
from ruvera.node.gateway.slow_voters import SlowVoters
from ruvera.node.gateway.voting_period import VotingPeriod
from ruvera.node.lifecycle.drain_clock import DrainClock
from ruvera.node.lifecycle.majority_clock import MajorityClock
from ruvera.node.lifecycle.services import Lifecycle
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.placement import Placement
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
        closing_store: ClosingStore,
    ) -> None:
        machine = ElectionMachine(manifest)
        replica = Replica(runtime, storage, manifest, identity.signing_key, machine)
        context = NodeContext(runtime, storage, manifest, roll, identity, replica, machine)
        placement = Placement(context)
        rosters = RosterCache(context)
        slow_voters = SlowVoters(context, placement)
        self.context = context
        self.lifecycle = Lifecycle(context, closing_store)
        self.clock = self.lifecycle.clock
        self.evidence = EvidenceFetcher(context)
        self.evidence_store = EvidenceStore(context)
        self.evidence_repair = EvidenceRepair(context, self.evidence)
        self.majority_clock = MajorityClock(context)
        self.drain_clock = DrainClock(context, self.majority_clock)
        self.voting_period = VotingPeriod(context, self.majority_clock)
        self.gateway = Gateway(
            context, placement, self.evidence, rosters, self.voting_period, slow_voters
        )
        self.lobby = Lobby(context, placement, self.majority_clock, self.drain_clock, slow_voters)
        self.coordinator = Coordinator(context, placement, self.evidence, rosters)
        self.supervisor = Supervisor(context, self.majority_clock)

    def start(self) -> None:
        """Replay the ledger, rejoin, and start the timers of every service."""
        self.context.replica.start()
        self.evidence_repair.start()
        self.majority_clock.start()
        self.drain_clock.start()
        self.voting_period.start()
        self.gateway.start()
        self.lobby.start()
        self.coordinator.start()
        self.supervisor.start()
        self.lifecycle.start()

    def build_receipt(self, voter_index: int) -> Receipt | None:
        """Return the receipt of `voter_index`, or None if the voter is not counted."""
        return build_receipt(self.context, voter_index)

    def describe_blockers(self) -> list[str]:
        """Return what keeps this server from answering, or the election from its next phase."""
        blocker = self.context.replica.describe_blocker() or self.lifecycle.describe_blocker()
        return [blocker] if blocker else []
