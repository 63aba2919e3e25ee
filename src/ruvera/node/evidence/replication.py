"""The coordinator's side of evidence storage: enough durable copies and enough attestations."""

from collections.abc import Callable, Collection, Container, Sequence
from functools import cached_property

from ruvera.crypto.signing import verify_signature
from ruvera.election.checkpoint import ServerSignature, pack_signatures, verify_server_signature
from ruvera.election.entries import (
    Subtotal,
    SubtotalCommitted,
    compute_completion_digest,
    compute_subtotal_digest,
)
from ruvera.election.limits import compute_attester_count, compute_holder_count
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.evidence.draft_verifier import create_draft_job, verify_draft_currency
from ruvera.node.evidence.messages import AttestationCopy, EvidenceStored, StoreEvidence
from ruvera.node.evidence.store import attest_subtotal, get_prefix_digest, verify_cluster_draft
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.protocol.digests import compute_permit_digest
from ruvera.protocol.evidence import VerifiedDraft, compute_draft_digest, decode_draft

# Twice the usual reply time. Under heavy load, an early retry would only add verification work.
MIN_RETRY_DELAY_S = 0.4 * PEER_TIMEOUT_S
MAX_RETRY_DELAY_S = 4 * PEER_TIMEOUT_S


class EvidenceReplication:
    """Sends one cluster's evidence to its holders, and replaces holders that do not answer."""

    def __init__(
        self,
        context: NodeContext,
        placement: Placement,
        cluster_id: bytes,
        draft: bytes,
        holders: Sequence[int],
        gateways: Container[int] = (),
    ) -> None:
        """Holders among the members' `gateways` attest first, having verified their own joins."""
        self._context = context
        self._placement = placement
        self._cluster_id = cluster_id
        self._draft = draft
        self._gateways = gateways
        self._draft_digest = compute_draft_digest(draft)
        self._completion: bytes | None = None
        self._completion_digest = self._prefix_digest = b""
        self._subtotal: Subtotal | None = None
        self._submitter: int | None = None
        self._wall_time_s = 0
        self._holder_count = compute_holder_count(context.manifest)
        self._attester_count = compute_attester_count(context.manifest)
        self._own_index = context.runtime.server_index
        live_holders = [holder for holder in holders if holder in context.replica.live_servers]
        self._targets = list(dict.fromkeys([self._own_index, *live_holders]))
        self._add_targets(self._holder_count - len(self._targets))
        self._draft_holders: set[int] = set()
        self._permits: dict[int, ServerSignature] = {}
        self._complete_holders: set[int] = set()
        self._attesters: set[int] = set()
        self._attestations: dict[int, bytes] = {}
        is_loaded = placement.is_surging() or context.replica.lagging_servers
        self._retry_delay_s = PEER_TIMEOUT_S if is_loaded else MIN_RETRY_DELAY_S
        self._last_send_s = context.runtime.get_monotonic_s()

    @cached_property
    def verified_draft(self) -> VerifiedDraft:
        """The draft, verified on first use."""
        return verify_cluster_draft(self._context, self._cluster_id, self._draft)

    @cached_property
    def _permit_digest(self) -> bytes:
        return compute_permit_digest(self._cluster_id, decode_draft(self._draft).positions)

    @property
    def is_draft_replicated(self) -> bool:
        """Whether a successor could find the draft if this server's region were lost."""
        return self._has_enough_copies(self._draft_holders, min(2, self._holder_count))

    @property
    def permits(self) -> bytes:
        """The packed release permits of f + 1 holders, or empty while there are fewer."""
        is_enough = len(self._permits) > self._context.manifest.fault_limit
        return pack_signatures(self._permits.values()) if is_enough else b""

    def start_verification(self, on_verdict: Callable[[bool], None]) -> None:
        """Compute `verified_draft` by a job, and pass `on_verdict` whether the draft is valid.

        The caller has built the draft from deals whose signatures it verified.
        """

        def handle_result(result: VerifiedDraft | VerificationError) -> None:
            try:
                if isinstance(result, VerificationError):
                    raise result
                verify_draft_currency(self._context, self._cluster_id, result)
            except VerificationError:
                on_verdict(False)
            else:
                self.verified_draft = result
                on_verdict(True)

        try:
            job = create_draft_job(
                self._context, self._cluster_id, self._draft, has_verified_deals=True
            )
            self._context.runtime.run_job(job, handle_result)
        except VerificationError as error:
            handle_result(error)

    def send_draft(self) -> None:
        """Send the draft, which attesters verify while the members confirm and release."""
        self._send_parts(self._targets, self._draft, None)

    def send_completion(self, subtotal: Subtotal, completion: bytes) -> None:
        """Send `completion`, which the caller has verified to yield `subtotal`."""
        self._subtotal, self._completion = subtotal, completion
        self._completion_digest = compute_completion_digest(completion)
        self._wall_time_s = int(self._context.runtime.get_wall_time_s())
        self._submitter = self._select_submitter()
        self._send_parts(self._targets, None, completion)

    def handle_acknowledgement(self, sender: int, message: EvidenceStored) -> None:
        """Count a durable copy of exactly this evidence, on a server that was asked for one."""
        if sender not in self._targets or message.draft_digest != self._draft_digest:
            return
        self._draft_holders.add(sender)
        if message.permit is not None and not self.permits:
            manifest = self._context.manifest
            verify_server_signature(manifest, sender, self._permit_digest, message.permit)
            self._permits[sender] = ServerSignature(sender, message.permit)
        subtotal, completion_digest = self._subtotal, self._completion_digest
        if subtotal is None or message.completion_digest != completion_digest:
            return
        self._prefix_digest = self._prefix_digest or get_prefix_digest(self._context, subtotal)
        if sender == self._own_index:
            # The store replies only for a committed cluster, whose members' keys are frozen.
            self.verified_draft.verify_current_keys(self._context.electorate)
            self._attestations[sender] = attest_subtotal(self._context, subtotal, completion_digest)
            if self._submitter is not None:
                entry = self._create_entry(subtotal, (), ())
                copy = AttestationCopy(self._cluster_id, self._attestations[sender], entry)
                self._context.runtime.send(self._submitter, copy)
        elif message.attestation is not None:
            manifest = self._context.manifest
            digest = compute_subtotal_digest(
                manifest.digest, subtotal, completion_digest, self._prefix_digest
            )
            verify_signature(manifest.servers[sender].signing_key, digest, message.attestation)
            self._attestations[sender] = message.attestation
        self._complete_holders.add(sender)

    def build_entry(self) -> SubtotalCommitted | None:
        """Return the ledger entry, or None while copies or attestations are missing."""
        if (
            self._subtotal is None
            or not self._has_enough_copies(self._complete_holders, self._holder_count)
            or len(self._attestations) < self._attester_count
        ):
            return None
        servers = sorted(self._complete_holders, key=lambda item: (self._is_local(item), item))
        attesters = [item for item in servers if item in self._attestations][: self._attester_count]
        # The entry names every attester, one of which is honest, and a copy in another region.
        holders = {*attesters, servers[0]}
        for server in servers:
            if len(holders) < self._holder_count:
                holders.add(server)
        return self._create_entry(self._subtotal, holders, attesters)

    def retry_if_overdue(self) -> None:
        """Send everything again, to one more server for each holder that is late or has failed."""
        holders = self._draft_holders if self._completion is None else self._complete_holders
        late_servers = [server for server in self._targets if server not in holders]
        live_servers = {self._own_index, *self._context.replica.live_servers}
        failed_servers = [server for server in late_servers if server not in live_servers]
        age_s = self._context.runtime.get_monotonic_s() - self._last_send_s
        self._targets = [server for server in self._targets if server not in failed_servers]
        if age_s >= self._context.loads.extend_timeout_s(self._retry_delay_s):
            self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)
            self._add_spare_holders(max(1, self._holder_count - len(holders)), late_servers)
        elif failed_servers:
            self._add_targets(len(failed_servers))
        else:
            return
        pending = [
            server
            for server in self._targets
            if server not in holders or server not in self._attestations
        ]
        self._send_parts(pending, self._draft, self._completion)

    def _create_entry(
        self, subtotal: Subtotal, holders: Collection[int], attesters: Collection[int]
    ) -> SubtotalCommitted:
        return SubtotalCommitted(
            subtotal,
            tuple(sorted(holders)),
            tuple(ServerSignature(item, self._attestations[item]) for item in sorted(attesters)),
            self._wall_time_s,
            self._completion_digest,
            self._prefix_digest,
        )

    def _select_submitter(self) -> int | None:
        """Return a holder in the leader's region, if no holder is in a third region.

        The submitter knows only the holders that the ledger names.
        """
        context, leader = self._context, self._context.replica.leader_index
        cluster = context.state.open_clusters.get(self._cluster_id)
        if leader is None or cluster is None or tuple(self._targets) != cluster.holders:
            return None
        servers = context.manifest.servers
        remote_holders = [server for server in self._targets if not self._is_local(server)]
        is_direct = {servers[item].region for item in remote_holders} == {servers[leader].region}
        return remote_holders[0] if is_direct else None

    def _has_enough_copies(self, holders: set[int], required_count: int) -> bool:
        """Also require a copy in another region, unless this one is a majority by itself."""
        if len(holders) < required_count:
            return False
        replica = self._context.replica
        return not all(map(self._is_local, holders)) or (
            replica.is_live and all(map(self._is_local, replica.live_servers))
        )

    def _is_local(self, server: int) -> bool:
        servers = self._context.manifest.servers
        return servers[server].region == servers[self._own_index].region

    def _add_targets(self, count: int, avoided: Sequence[int] = ()) -> None:
        if count > 0:
            self._targets += self._placement.select_holders(count, {*self._targets, *avoided})

    def _add_spare_holders(self, count: int, late_servers: list[int]) -> None:
        """Add `count` holders. If `late_servers` share a region, it may be lost and comes last."""
        servers = self._context.manifest.servers
        regions = {servers[server].region for server in late_servers}
        if len(self._targets) < 3 * self._holder_count:
            target_count = len(self._targets) + count
            avoided = [index for index, item in enumerate(servers) if {item.region} == regions]
            self._add_targets(count, avoided)
            self._add_targets(target_count - len(self._targets))
        if self._completion is not None:
            self._add_attesters(self._attester_count - len({*self._attestations, self._own_index}))
        else:
            self._add_attesters(len(self._attesters.intersection(late_servers) - {self._own_index}))
        for server in late_servers:
            self._context.liveness.probe_server(server)

    def _add_attesters(self, count: int) -> None:
        """Select `count` more attesters, first among the holders that have acknowledged.

        Asking every target would multiply the verification work of servers that are overloaded.
        """
        candidates = sorted(
            (server for server in self._targets if server not in self._attesters),
            key=lambda server: server not in self._complete_holders,
        )
        self._attesters.update(candidates[: max(0, count)])

    def _send_parts(
        self, servers: list[int], draft: bytes | None, completion: bytes | None
    ) -> None:
        self._last_send_s = self._context.runtime.get_monotonic_s()
        others = sorted(self._targets[1:], key=lambda server: server not in self._gateways)
        self._attesters.update([self._own_index, *others][: self._attester_count])
        for server in servers:
            should_attest = server in self._attesters and server != self._own_index
            message = StoreEvidence(
                self._cluster_id, draft, completion, should_attest, self._submitter
            )
            self._context.runtime.send(server, message)
