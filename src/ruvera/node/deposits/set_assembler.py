"""Turns an open set's deposits and releases into evidence, and commits its subtotal.

The ledger has the confirmations and releases, so any server can do this without a handover.
"""

from dataclasses import dataclass, field
from functools import partial
from math import inf

from ruvera.election import entries
from ruvera.ledger.deposits import OpenSet
from ruvera.node.context import NodeContext
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.node.deposits.messages import StoreSetEvidence, UploadAttested
from ruvera.node.deposits.set_opener import TAKEOVER_DELAY_S
from ruvera.node.deposits.set_verifier import SetVerifier
from ruvera.node.deposits.upload import Holders, Upload
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import RetryingSubmitter
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol.collectors import SetReleaseCollector
from ruvera.protocol.evidence import VerifiedSetDraft, encode_set_draft
from ruvera.protocol.frames import PublicDeposit
from ruvera.runtime import ConditionalTimer
from ruvera.serialization import encode

# Above the time in which a holder verifies the largest set.
UPLOAD_TIMEOUT_S = 3 * PEER_TIMEOUT_S
TAKEOVER_STEP_S = PEER_TIMEOUT_S


@dataclass(slots=True)
class _Assembly:
    """Its optional fields are set in order, each by one step."""

    submitter: RetryingSubmitter
    released_s: float = inf  # When the ledger first had enough releases, on the live clock.
    publics: dict[bytes, PublicDeposit] = field(default_factory=dict)  # By digest.
    encoded_draft: bytes | None = None
    draft: VerifiedSetDraft | None = None
    tried_release_count: int = 0
    upload: Upload | None = None
    payload: bytes | None = None


class SetAssembler:
    """A set's ID orders the live servers. The first starts at once, and the others in turn.

    The leader comes last, since its load delays every receipt.
    """

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        table: DepositTable,
        copier: DepositCopier,
        verifier: SetVerifier,
    ) -> None:
        self._context = context
        self._placement = placement
        self._table = table
        self._copier = copier
        self._verifier = verifier
        self._clock = LiveClock(context)
        self._assemblies: dict[bytes, _Assembly] = {}
        self._timer = ConditionalTimer(
            context.runtime, TICK_INTERVAL_S, self._handle_tick, self._has_work
        )
        context.machine.subscribe_commits(self._start_timer)

    def handle_attestation(self, sender: int, message: UploadAttested) -> None:
        """Count `message` if it is for one of the sets."""
        for assembly in self._assemblies.values():
            if assembly.upload is not None and assembly.upload.digest == message.digest:
                assembly.upload.handle_attestation(sender, message)

    def _has_work(self) -> bool:
        return bool(self._assemblies or self._context.state.deposits.open_sets)

    def _start_timer(self) -> None:
        if self._has_work():
            self._timer.start()

    def _handle_tick(self) -> None:
        context, now_s = self._context, self._clock.get_time_s()
        open_sets = context.state.deposits.open_sets
        self._assemblies = {
            set_id: self._assemblies.get(set_id) or _Assembly(RetryingSubmitter(context))
            for set_id in open_sets
        }
        if not context.replica.is_live or not context.may_count_ballots:
            return
        for set_id, assembly in self._assemblies.items():
            if len(open_sets[set_id].releases) >= context.manifest.release_threshold:
                assembly.released_s = min(assembly.released_s, now_s)
            rank = self._compute_rank(set_id)
            if not rank or now_s - assembly.released_s >= TAKEOVER_DELAY_S + rank * TAKEOVER_STEP_S:
                self._advance_assembly(open_sets[set_id], assembly)

    def _compute_rank(self, set_id: bytes) -> int:
        context = self._context
        own_index, leader = context.runtime.server_index, context.replica.leader_index
        servers = [server for server in context.replica.live_servers if server != leader]
        if own_index not in servers:
            return len(servers)
        return (servers.index(own_index) - int.from_bytes(set_id)) % len(servers)

    def _advance_assembly(self, open_set: OpenSet, assembly: _Assembly) -> None:
        if assembly.payload is not None:
            assembly.submitter.submit_if_due(assembly.payload)
        elif assembly.upload is not None:
            assembly.upload.retry_if_due()
        elif assembly.encoded_draft is None:
            self._build_draft(open_set, assembly)
        elif assembly.draft is not None and len(open_set.releases) > assembly.tried_release_count:
            assembly.tried_release_count = len(open_set.releases)
            self._upload_evidence(open_set, assembly, assembly.draft, assembly.encoded_draft)

    def _build_draft(self, open_set: OpenSet, assembly: _Assembly) -> None:
        publics = assembly.publics
        for member in open_set.members:
            if member.digest not in publics and (public := self._table.read_public(member.digest)):
                publics[member.digest] = public
        if missing := [member for member in open_set.members if member.digest not in publics]:
            self._copier.fetch_deposits(missing)
            return
        members = (publics[member.digest] for member in open_set.members)
        assembly.encoded_draft = encode_set_draft(open_set.recovery_digest, members)
        on_verified = partial(setattr, assembly, "draft")
        self._verifier.verify_draft(open_set, assembly.encoded_draft, on_verified)

    def _upload_evidence(
        self, open_set: OpenSet, assembly: _Assembly, draft: VerifiedSetDraft, encoded_draft: bytes
    ) -> None:
        """Do nothing while too few of the releases are correct."""
        context, collector = self._context, SetReleaseCollector(draft, open_set.confirmations)
        for release in open_set.releases:
            collector.add_release(release.trustee, release.partial_sum)
        if collector.result is None:
            return
        subtotal, completion = collector.result[0], encode(collector.result[1])
        digests = (entries.compute_completion_digest(completion), open_set.prefix_digest)

        def submit_subtotal(holders: Holders) -> None:
            wall_time_s = int(context.runtime.get_wall_time_s())
            entry = entries.SubtotalCommitted(subtotal, *holders, wall_time_s, *digests)
            assembly.payload = entries.encode_entry(entry)
            assembly.submitter.submit_if_due(assembly.payload)

        assembly.upload = Upload(
            context,
            self._placement,
            StoreSetEvidence(open_set.set_id, encoded_draft, completion),
            entries.compute_subtotal_digest(context.manifest.digest, subtotal, *digests),
            submit_subtotal,
            UPLOAD_TIMEOUT_S,
            has_spares=False,
        )
