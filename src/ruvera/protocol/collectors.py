"""The coordinator's side of the protocol: it checks and combines deals, confirmations and releases.

Each `add_` method ignores a repeated frame. Unless it takes a job's result, it raises
VerificationError for an invalid one.
"""

from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from ruvera.crypto.group import (
    encode_points,
    encode_scalars,
    split_points,
    sum_encoded_points,
)
from ruvera.crypto.vector_sharing import SumCollector
from ruvera.election.cluster import MemberSignature
from ruvera.election.deposit_entries import SetConfirmed
from ruvera.election.entries import Subtotal
from ruvera.election.limits import compute_confirmation_quorum
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.confirmation_macs import get_mac
from ruvera.protocol.digests import compute_set_digest, compute_shares_digest
from ruvera.protocol.evidence import (
    EVIDENCE_VERSION,
    Completion,
    Dealer,
    Draft,
    VerifiedBallots,
    VerifiedDraft,
    VerifiedSetDraft,
)
from ruvera.protocol.frames import (
    Certificate,
    Deal,
    Join,
    MemberSignatures,
    Proposal,
    Release,
)
from ruvera.protocol.reply_checks import (
    DealVerdicts,
    PublicDeal,
    verify_deals,
    verify_set_signatures,
)
from ruvera.protocol.roster import Cluster, derive_cluster, map_positions, verify_certificate
from ruvera.protocol.shares import get_share
from ruvera.protocol.sizes import compute_share_size


class DealCollector:
    """Holds the deals of one roster, in memory only."""

    def __init__(self, manifest: Manifest, nonce: bytes, joins: Sequence[Join]) -> None:
        self.headers = tuple(join.header for join in joins)
        self.cluster = derive_cluster(manifest, nonce, self.headers)
        self.positions = map_positions(self.headers)
        self.deals: dict[int, Deal] = {}
        self._manifest = manifest
        self._share_size = compute_share_size(manifest)
        self._nonce = nonce
        self._joins = joins
        self._dealers: dict[int, Dealer] = {}
        # The positions of each verified batch, and the sum of their commitments.
        self._batch_sums: list[tuple[set[int], bytes]] = []

    def add_deal(self, position: int, deal: Deal) -> None:
        """Verify and keep `deal`, as a batch of one."""
        if position not in self.deals:
            verdicts = self.create_job([self.extract_public_deal(position, deal)])()
            self.add_verified_deals([(position, deal)], verdicts)
            if isinstance(error := verdicts.results[0], VerificationError):
                raise error

    def extract_public_deal(self, position: int, deal: Deal) -> PublicDeal:
        """Return the part of `deal` that a job verifies, or raise VerificationError for a size."""
        if len(deal.shares) != self.cluster.size * self._share_size:
            raise VerificationError(f"deal of position {position} lacks one share for each member")
        split_points(deal.commitments, self.cluster.threshold)
        ballot, shares_digest = self._joins[position - 1].ballot, compute_shares_digest(deal.shares)
        return PublicDeal(position, ballot, deal.commitments, shares_digest, deal.signature)

    def create_job(self, deals: Sequence[PublicDeal]) -> Callable[[], DealVerdicts]:
        """Return the job that verifies `deals`."""
        return partial(verify_deals, self._manifest, self.cluster, deals)

    def add_verified_deals(self, deals: Sequence[tuple[int, Deal]], verdicts: DealVerdicts) -> None:
        """Keep the first valid deal of each position. `verdicts` is the result of their job."""
        positions, is_sum_usable = set(), True
        for (position, deal), result in zip(deals, verdicts.results, strict=True):
            if isinstance(result, VerificationError):
                continue
            if position in self.deals:
                is_sum_usable = False  # It includes this repeated deal.
                continue
            ballot = self._joins[position - 1].ballot
            self.deals[position] = deal
            self._dealers[position] = Dealer(position, ballot, result, deal.signature)
            positions.add(position)
        if positions and is_sum_usable:
            self._batch_sums.append((positions, verdicts.commitments_sum))

    def list_voters_except(self, positions: Container[int]) -> tuple[int, ...]:
        """Return the members who are not at `positions`."""
        return tuple(voter for voter, item in self.positions.items() if item not in positions)

    def build_draft(self, positions: Sequence[int]) -> Draft:
        """Return the draft for the set `positions`, which must be ascending."""
        rows, remaining = [], set(positions)
        for batch_positions, batch_sum in self._batch_sums:
            if batch_positions <= remaining:
                rows.append(batch_sum)
                remaining -= batch_positions
        rows += (self.deals[position].commitments for position in remaining)
        columns = zip(*(split_points(row, self.cluster.threshold) for row in rows), strict=True)
        commitments = rows[0] if len(rows) == 1 else encode_points(map(sum_encoded_points, columns))
        dealers = tuple(self._dealers[position] for position in positions)
        return Draft(EVIDENCE_VERSION, self._nonce, self.headers, dealers, commitments)

    def build_proposal(self, draft: Draft, receiver: int) -> Proposal:
        """Return the proposal of `draft` for the member at position `receiver`."""
        positions = draft.positions
        shares = b"".join(
            get_share(self.deals[position].shares, receiver - 1, self._share_size)
            for position in positions
        )
        return Proposal(self.cluster.cluster_id, positions, shares, draft.commitments)


class ConfirmationCollector:
    """Holds the signatures and MACs on one set."""

    def __init__(self, cluster: Cluster, positions: tuple[int, ...]) -> None:
        self.signatures: dict[int, bytes] = {}
        self._macs: dict[int, bytes] = {}
        self._cluster = cluster
        self._positions = positions
        self._digest = compute_set_digest(cluster.cluster_id, positions)

    def add_confirmation(self, position: int, signature: bytes, macs: bytes = b"") -> None:
        """Check and keep the confirmation of `position`. Only its receivers can check `macs`."""
        if position not in self.signatures:
            if error := self.create_job([MemberSignature(position, signature)])()[0]:
                raise error
            self.add_verified_confirmation(position, signature, macs)

    def create_job(
        self, signatures: Sequence[MemberSignature]
    ) -> Callable[[], list[VerificationError | None]]:
        """Return the job that verifies `signatures`."""
        return partial(verify_set_signatures, self._cluster, self._digest, signatures)

    def add_verified_confirmation(self, position: int, signature: bytes, macs: bytes) -> None:
        """Keep a confirmation whose `signature` a job has verified."""
        if position not in self.signatures:
            self.signatures[position] = signature
            self._macs[position] = macs

    def add_certificate(self, signatures: MemberSignatures) -> None:
        """Check and keep the `signatures` of a predecessor's certificate for this set."""
        certificate = Certificate(self._cluster.cluster_id, self._positions, signatures)
        verify_certificate(self._cluster, certificate)
        for item in signatures:
            self.add_verified_confirmation(item.position, item.signature, b"")

    def build_certificate(self) -> Certificate:
        """Return the certificate, without MACs. A quorum of members must have confirmed."""
        quorum = compute_confirmation_quorum(self._cluster.size)
        selected = sorted(self.signatures.items())[:quorum]
        signatures = tuple(MemberSignature(*item) for item in selected)
        return Certificate(self._cluster.cluster_id, self._positions, signatures)

    def attach_macs(self, certificate: Certificate, receiver: int) -> Certificate:
        """Return `certificate` with each signer's MAC for the member at position `receiver`."""
        macs = [get_mac(self._macs[item.position], receiver - 1) for item in certificate.signatures]
        return replace(certificate, macs=b"".join(macs))


class _SubtotalCollector:
    """Holds partial sums until a threshold of correct ones yields `result`."""

    def __init__(self, draft: VerifiedBallots, confirmations: MemberSignatures) -> None:
        self.result: tuple[Subtotal, Completion] | None = None
        self._draft = draft
        self._confirmations = confirmations
        self._sums = SumCollector(draft.key, draft.commitments)

    def _add_partial_sum(self, position: int, partial_sum: bytes) -> None:
        self._sums.add_partial_sum(position, partial_sum)
        if self.result is None and (opening := self._sums.opening) is not None:
            completion = Completion(self._confirmations, encode_scalars(opening))
            self.result = self._draft.build_subtotal(opening), completion


class ReleaseCollector(_SubtotalCollector):
    """Collects the releases of a peer cluster."""

    def __init__(self, draft: VerifiedDraft, certificate: Certificate) -> None:
        super().__init__(draft, certificate.signatures[: draft.cluster.threshold])

    def has_release(self, position: int) -> bool:
        """Return whether a release of `position` is kept."""
        return position in self._sums.partial_sums

    def add_release(self, position: int, release: Release) -> None:
        """Keep the release of the member at `position`.

        A release is not signed, so an incorrect one does not keep the correct one out.
        """
        self._add_partial_sum(position, release.partial_sum)


class SetReleaseCollector(_SubtotalCollector):
    """Collects the releases of a set, which has verified `confirmations` of at least t trustees."""

    def __init__(self, draft: VerifiedSetDraft, confirmations: Iterable[SetConfirmed]) -> None:
        signatures = [MemberSignature(item.trustee + 1, item.signature) for item in confirmations]
        super().__init__(draft, tuple(signatures[: draft.manifest.trustee_threshold]))

    def add_release(self, trustee_index: int, partial_sum: bytes) -> None:
        """Keep the release of `trustee_index`. The ledger accepts malformed ones, so skip those."""
        with suppress(VerificationError):
            self._add_partial_sum(trustee_index + 1, partial_sum)
