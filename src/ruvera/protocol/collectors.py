"""The coordinator's side of the protocol: it checks and combines deals, confirmations and releases.

Each `add_` method raises VerificationError for an invalid frame and ignores a repeated one.
"""

from collections.abc import Container, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from ruvera.crypto.ballot import decode_remainder_commitment
from ruvera.crypto.group import Point, decode_points, encode_points, encode_scalars
from ruvera.crypto.signing import verify_signature
from ruvera.crypto.vector_sharing import SumCollector, sum_commitments
from ruvera.election.cluster import MemberSignature
from ruvera.election.deposit_entries import SetConfirmed
from ruvera.election.entries import Subtotal
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.confirmation_macs import get_mac
from ruvera.protocol.digests import (
    compute_coefficients_digest,
    compute_set_digest,
    compute_shares_digest,
)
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
from ruvera.protocol.roster import Cluster, derive_cluster, map_positions
from ruvera.protocol.shares import get_share, verify_deal_signature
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
        self._coefficients: dict[int, list[Point]] = {}

    def add_deal(self, position: int, deal: Deal) -> None:
        """Check that `deal` is signed and shares exactly the ballot of the join at `position`."""
        if position in self.deals:
            return
        cluster = self.cluster
        if len(deal.shares) != cluster.size * self._share_size:
            raise VerificationError(f"deal of position {position} lacks one share for each member")
        shares_digest = compute_shares_digest(deal.shares)
        digest = compute_coefficients_digest(deal.commitments, shares_digest)
        verify_deal_signature(cluster, position, digest, deal.signature)
        ballot = self._joins[position - 1].ballot
        coefficients = decode_points(deal.commitments, cluster.threshold)
        constraints = self._manifest.layout.constraints
        if coefficients[0] != decode_remainder_commitment(constraints, ballot):
            raise VerificationError(f"deal of position {position} does not share its ballot")
        self.deals[position] = deal
        self._dealers[position] = Dealer(position, ballot, digest, deal.signature)
        self._coefficients[position] = coefficients

    def list_voters_except(self, positions: Container[int]) -> tuple[int, ...]:
        """Return the members who are not at `positions`."""
        return tuple(voter for voter, item in self.positions.items() if item not in positions)

    def build_draft(self, positions: Sequence[int]) -> Draft:
        """Return the draft for the set `positions`, which must be ascending."""
        commitments = encode_points(sum_commitments(self._coefficients[item] for item in positions))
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
            verify_signature(self._cluster.keys.signing_keys[position - 1], self._digest, signature)
            self.signatures[position] = signature
            self._macs[position] = macs

    def build_certificate(self) -> Certificate:
        """Return the certificate, without MACs. A threshold of members must have confirmed."""
        selected = sorted(self.signatures.items())[: self._cluster.threshold]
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
        super().__init__(draft, certificate.signatures)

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
