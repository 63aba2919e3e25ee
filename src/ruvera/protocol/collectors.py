"""The coordinator's side of the protocol: it checks and combines deals, confirmations and releases.

Each `add_` method raises VerificationError for an invalid frame and ignores a repeated one.
"""

from collections.abc import Container, Sequence
from functools import cached_property

from msgspec.structs import replace

from ruvera.crypto.elgamal import Ciphertext, decode_ciphertexts
from ruvera.crypto.group import Point, decode_points, encode_points, sum_points
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.sharing import evaluate_commitments
from ruvera.crypto.signing import verify_signature
from ruvera.election.cluster import MemberSignature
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
    PartialSum,
    VerifiedDraft,
)
from ruvera.protocol.frames import (
    CHALLENGE_SIZE,
    Certificate,
    Deal,
    DealerCommitments,
    Join,
    Proposal,
    Release,
    SignedCommitments,
)
from ruvera.protocol.join import verify_sealed_ballot
from ruvera.protocol.roster import Cluster, derive_cluster, map_positions
from ruvera.protocol.shares import (
    compute_share_size,
    decode_coefficients,
    get_share,
    verify_deal_signature,
)


class DealCollector:
    """Holds the deals of one roster, in memory only."""

    def __init__(self, manifest: Manifest, nonce: bytes, joins: Sequence[Join]) -> None:
        self.headers = tuple(join.header for join in joins)
        self.cluster = derive_cluster(manifest, nonce, self.headers)
        self.positions = map_positions(self.headers)
        self.deals: dict[int, Deal] = {}
        self._manifest = manifest
        self._slot_count = manifest.slot_count
        self._nonce = nonce
        self._joins = joins
        self._dealers: dict[int, Dealer] = {}
        self._signed_commitments: dict[int, SignedCommitments] = {}
        self._coefficients: dict[int, list[Point]] = {}
        self._combinations: dict[tuple[int, ...], tuple[bytes, bytes]] = {}

    def add_deal(self, position: int, deal: Deal) -> None:
        """Check that `deal` is signed and shares exactly the ballot of the join at `position`."""
        if position in self.deals:
            return
        cluster, slot_count = self.cluster, self._slot_count
        if len(deal.shares) != cluster.size * compute_share_size(slot_count):
            raise VerificationError(f"deal of position {position} lacks one share for each member")
        shares_digest = compute_shares_digest(self._manifest, deal.shares)
        digest = compute_coefficients_digest(deal.commitments, shares_digest)
        verify_deal_signature(cluster, position, digest, deal.signature)
        ballot = self._joins[position - 1].ballot
        coefficients = decode_coefficients(deal.commitments, cluster, slot_count)
        for points, sealed_share, commitment in zip(
            coefficients,
            decode_ciphertexts(ballot.sealed_share, slot_count),
            decode_points(ballot.commitments, slot_count),
            strict=True,
        ):
            if points[0] + sealed_share.commitment != commitment:
                raise VerificationError(f"deal of position {position} does not share its ballot")
        self.deals[position] = deal
        self._dealers[position] = Dealer(position, ballot, digest, deal.signature)
        self._signed_commitments[position] = SignedCommitments(
            position, deal.commitments, deal.signature, shares_digest
        )
        self._coefficients[position] = [point for points in coefficients for point in points]

    def list_voters_except(self, positions: Container[int]) -> tuple[int, ...]:
        """Return the members who are not at `positions`."""
        return tuple(voter for voter, item in self.positions.items() if item not in positions)

    def list_invalid_ballots(self, election_key: Point) -> list[int]:
        """Return the positions whose ballots do not verify."""
        positions = []
        for position, join in enumerate(self._joins, 1):
            try:
                verify_sealed_ballot(self._manifest, election_key, join.header, join.ballot)
            except VerificationError:
                positions.append(position)
        return positions

    def build_draft(self, positions: Sequence[int]) -> Draft:
        """Return the draft for the set `positions`, which must be ascending."""
        columns = zip(*(self._coefficients[position] for position in positions), strict=True)
        commitments = encode_points([sum_points(column) for column in columns])
        dealers = tuple(self._dealers[position] for position in positions)
        return Draft(EVIDENCE_VERSION, self._nonce, self.headers, dealers, commitments)

    def build_proposal(self, draft: Draft, receiver: int) -> Proposal:
        """Return the proposal of `draft` for the member at position `receiver`."""
        positions = draft.positions
        shares = b"".join(
            get_share(self.deals[position].shares, receiver - 1, self._slot_count)
            for position in positions
        )
        if positions not in self._combinations:
            self._combinations[positions] = self._combine_slots(draft)
        return Proposal(self.cluster.cluster_id, positions, shares, *self._combinations[positions])

    def build_dealer_commitments(self, draft: Draft, receiver: int) -> DealerCommitments:
        """Return what the member at position `receiver` needs to find an invalid share."""
        dealers = tuple(self._signed_commitments[position] for position in draft.positions)
        proposal = self.build_proposal(draft, receiver)
        return DealerCommitments(self.cluster.cluster_id, proposal, dealers)

    def _combine_slots(self, draft: Draft) -> tuple[bytes, bytes]:
        """Return the challenge and the commitments of the proposals of `draft`."""
        # The challenge covers the shares, so no dealer can choose errors that cancel across slots.
        shares = (self.deals[position].shares for position in draft.positions)
        digest = hash_fields("slot-challenge", self.cluster.cluster_id, draft.commitments, *shares)
        challenge = digest[:CHALLENGE_SIZE]
        slots = decode_coefficients(draft.commitments, self.cluster, self._slot_count)
        return challenge, encode_points(
            evaluate_commitments(points, int.from_bytes(challenge))
            for points in zip(*slots, strict=True)
        )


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


class ReleaseCollector:
    """Holds releases until a threshold of correct ones yields `result`."""

    def __init__(self, draft: VerifiedDraft, certificate: Certificate) -> None:
        self.result: tuple[Subtotal, Completion] | None = None
        self.partial_sums: dict[int, PartialSum] = {}
        self._draft = draft
        self._certificate = certificate
        self._releases: dict[int, Sequence[Ciphertext]] = {}

    def add_release(self, position: int, release: Release) -> None:
        """Check and keep the release of the member at `position`.

        A release is not signed, so an incorrect one does not keep the correct one out.
        """
        if self.result is not None or (position in self._releases and self._is_correct(position)):
            return
        partial_sum = PartialSum(position, release.ciphertexts, release.proof)
        self._releases[position] = self._draft.verify_partial_sum(partial_sum)
        self.partial_sums[position] = partial_sum
        if len(self._releases) < self._draft.cluster.threshold:
            return
        try:
            subtotal = self._draft.assemble_subtotal(self._releases)
        except VerificationError:
            for incorrect in [item for item in self._releases if not self._is_correct(item)]:
                del self._releases[incorrect], self.partial_sums[incorrect]
            return
        partial_sums = tuple(self.partial_sums[position] for position in sorted(self._releases))
        self.result = subtotal, Completion(self._certificate.signatures, partial_sums)

    @cached_property
    def _coefficients(self) -> Sequence[Sequence[Point]]:
        draft = self._draft
        slot_count = len(draft.commitment_sums)
        return decode_coefficients(draft.draft.commitments, draft.cluster, slot_count)

    def _is_correct(self, position: int) -> bool:
        expected = [evaluate_commitments(points, position) for points in self._coefficients]
        return [ciphertext.commitment for ciphertext in self._releases[position]] == expected
