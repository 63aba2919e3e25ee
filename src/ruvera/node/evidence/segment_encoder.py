"""An encoder's side of erasure coding: it gathers a batch, and gets its root attested."""

from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, islice

from msgspec.structs import replace

from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.entries import encode_entry
from ruvera.election.limits import MAX_EVIDENCE_BYTES
from ruvera.election.segment_entries import SegmentEncoded, compute_segment_digest
from ruvera.ledger.rules.segments import judge_segment_encoded
from ruvera.node.context import NodeContext
from ruvera.node.evidence.fetcher import EvidenceFetcher
from ruvera.node.evidence.gathering import Gathering
from ruvera.node.evidence.segment_checker import MAX_PROPOSAL_COUNT, SegmentChecker
from ruvera.node.evidence.segment_messages import CheckSegment, SegmentChecked
from ruvera.node.evidence.segment_schedule import MAX_ATTEMPT_TIMEOUT_S
from ruvera.node.evidence.segments import read_subtotal_entries
from ruvera.node.submission import RetryingSubmitter
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.evidence import Evidence
from ruvera.protocol.fragments import ErasureCode
from ruvera.protocol.sizes import compute_max_evidence_bytes

# Near a bare quorum the threshold is small, and the fragments are many times their segment.
MAX_ENCODED_BYTES = 32 * 2**20


@dataclass(slots=True)
class _Proposal:
    request: CheckSegment
    # The checkers that have not been asked.
    candidates: list[int]
    attestations: dict[int, bytes]
    submitter: RetryingSubmitter
    expiry_s: float
    asked_servers: set[int] = field(default_factory=set)
    retry_s: float = 0.0
    timeout_s: float = PEER_TIMEOUT_S


class SegmentEncoder:
    """Encodes the batches that the schedule assigns to this server. It may drop any of them."""

    def __init__(
        self, context: NodeContext, fetcher: EvidenceFetcher, checker: SegmentChecker
    ) -> None:
        self._context = context
        self._fetcher = fetcher
        self._checker = checker
        self._code = ErasureCode(context.manifest)
        self._gathering_ordinals: set[int] = set()
        self._proposals: dict[bytes, _Proposal] = {}
        context.runtime.subscribe(SegmentChecked, self._handle_attestation)

    def encode_batch(self, ordinals: range) -> None:
        """Encode as many of the leading `ordinals` as fit into a segment."""
        context, gathering_ordinals = self._context, self._gathering_ordinals
        is_busy = len(gathering_ordinals) + len(self._proposals) >= MAX_PROPOSAL_COUNT
        if is_busy or ordinals.start in gathering_ordinals:
            return
        threshold = self._code.compute_threshold(len(self._list_absent_servers()))
        max_bytes = MAX_ENCODED_BYTES * threshold // self._code.fragment_count
        entries = read_subtotal_entries(context, ordinals)
        sizes = accumulate(
            compute_max_evidence_bytes(context.manifest, len(entry.subtotal.voter_indexes))
            for entry in entries
        )
        count = max(1, sum(size <= min(max_bytes, MAX_EVIDENCE_BYTES) for size in sizes))
        gathering_ordinals.add(ordinals.start)
        callback = partial(self._propose_first_run, ordinals.start)
        Gathering(context, self._fetcher, entries[:count], callback)

    def replace_segment(self, segment: SegmentEncoded, gathering: Gathering) -> None:
        """Encode the runs of evidence between the subtotals of `segment` that are lost."""
        for offset, evidence in gathering.iterate_runs():
            if len(self._proposals) < MAX_PROPOSAL_COUNT:
                self._propose(segment.first_ordinal + offset, evidence, is_replacement=True)

    def retry_proposals(self) -> None:
        """Drop the proposals that can no longer commit, and advance the others."""
        now_s = self._context.runtime.get_monotonic_s()
        for root, proposal in list(self._proposals.items()):
            verdict = judge_segment_encoded(self._context.state, proposal.request.entry)
            if verdict.is_accepted and now_s < proposal.expiry_s:
                self._advance_proposal(proposal)
            else:
                del self._proposals[root]

    def _list_absent_servers(self) -> tuple[int, ...]:
        servers = set(range(self._context.manifest.server_count))
        return tuple(sorted(servers.difference(self._context.replica.live_servers)))

    def _propose_first_run(self, first_ordinal: int, gathering: Gathering) -> None:
        """Take the first run of evidence that was found, so that lost evidence blocks no other."""
        self._gathering_ordinals.remove(first_ordinal)
        for offset, evidence in islice(gathering.iterate_runs(), 1):
            self._propose(first_ordinal + offset, evidence, is_replacement=False)

    def _propose(
        self, first_ordinal: int, evidence: tuple[Evidence, ...], *, is_replacement: bool
    ) -> None:
        context, absent_servers = self._context, self._list_absent_servers()
        fields = (context.state.recovery_digest, first_ordinal, len(evidence), absent_servers)
        entry = SegmentEncoded(*fields, bytes(32), is_replacement=is_replacement)
        if not judge_segment_encoded(context.state, entry).is_accepted:
            return
        entry = replace(entry, root=self._checker.encode_segment(evidence, len(absent_servers)))
        proposal = self._proposals[entry.root] = _Proposal(
            CheckSegment(entry, evidence),
            self._list_checkers(),
            {context.runtime.server_index: self._checker.attest_segment(entry)},
            RetryingSubmitter(context),
            context.runtime.get_monotonic_s() + MAX_ATTEMPT_TIMEOUT_S,
        )
        self._advance_proposal(proposal)

    def _list_checkers(self) -> list[int]:
        """Take the regions in turn, so that each server finds its fragment nearby."""
        context, own_index = self._context, self._context.runtime.server_index
        servers, replica = context.manifest.servers, context.replica
        region_counts = Counter([servers[own_index].region])
        spared_servers = {replica.leader_index, *replica.surge_endorsers, *replica.lagging_servers}
        ranks = {}
        for server in sorted(replica.live_servers, key=lambda item: (item < own_index, item)):
            if server != own_index:
                ranks[server] = (server in spared_servers, region_counts[servers[server].region])
                region_counts[servers[server].region] += 1
        return sorted(ranks, key=ranks.__getitem__)

    def _advance_proposal(self, proposal: _Proposal) -> None:
        runtime, attestations = self._context.runtime, proposal.attestations
        missing_count = self._context.manifest.fault_limit + 1 - len(attestations)
        if missing_count == 0:
            signatures = tuple(ServerSignature(*item) for item in sorted(attestations.items()))
            entry = replace(proposal.request.entry, attestations=signatures)
            proposal.submitter.submit_if_due(encode_entry(entry))
        elif (now_s := runtime.get_monotonic_s()) >= proposal.retry_s:
            checkers = proposal.candidates[:missing_count]
            del proposal.candidates[:missing_count]
            proposal.asked_servers.update(checkers)
            proposal.retry_s = now_s + proposal.timeout_s
            proposal.timeout_s *= 2
            runtime.broadcast(checkers, proposal.request)

    def _handle_attestation(self, sender: int, message: SegmentChecked) -> None:
        manifest, proposal = self._context.manifest, self._proposals.get(message.root)
        if proposal is None or sender not in proposal.asked_servers:
            return
        proposal.asked_servers.remove(sender)
        if len(proposal.attestations) <= manifest.fault_limit:
            digest = compute_segment_digest(manifest.digest, proposal.request.entry)
            verify_server_signature(manifest, sender, digest, message.attestation)
            proposal.attestations[sender] = message.attestation
            self._advance_proposal(proposal)
