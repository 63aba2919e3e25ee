"""The evidence that a sealed subtotal is the sum of its members' valid ballots.

The draft exists once the set is proposed, and the completion once a threshold has released.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Annotated

from msgspec import Meta

from ruvera.crypto.ballot import SealedBallot, sum_ballots
from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.elgamal import encode_ciphertexts
from ruvera.crypto.group import Point, decode_points, decode_scalars, sum_points
from ruvera.crypto.hashing import hash_fields
from ruvera.election.electorate import Electorate
from ruvera.election.entries import Subtotal, SubtotalCommitted, compute_completion_digest
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_commitment_digest, compute_join_id
from ruvera.protocol.frames import Certificate, Join, JoinHeader, MemberSignatures, Position
from ruvera.protocol.join import get_ballot_key, verify_header, verify_sealed_ballot
from ruvera.protocol.roster import (
    Cluster,
    derive_cluster,
    find_join_key,
    verify_confirmations,
    verify_set,
)
from ruvera.protocol.shares import verify_deal_signature
from ruvera.serialization import Bytes32, Decoder, Record, Signature, encode

EVIDENCE_VERSION = 4

_NO_JOINS: Mapping[Join, Point] = {}


class Dealer(Record, frozen=True):
    """A member of the set: its ballot, and its signature that shows that it dealt here."""

    position: Position
    ballot: SealedBallot
    coefficients_digest: Bytes32
    signature: Signature


class Draft(Record, frozen=True):
    """The roster, the set and its summed coefficient commitments. It holds no share."""

    version: int
    nonce: Bytes32
    headers: Annotated[tuple[JoinHeader, ...], Meta(max_length=MAX_CLUSTER_SIZE)]
    dealers: Annotated[tuple[Dealer, ...], Meta(max_length=MAX_CLUSTER_SIZE)]
    commitments: bytes

    @property
    def positions(self) -> tuple[int, ...]:
        """The positions of the set."""
        return tuple(dealer.position for dealer in self.dealers)


class Completion(Record, frozen=True):
    """A threshold of confirmations, and the opening of the sum of the set's remainders."""

    confirmations: MemberSignatures
    opening: bytes


class Evidence(Record, frozen=True):
    """An encoded Draft and Completion. The version of the draft applies to both."""

    draft: bytes
    completion: bytes


_draft_decoder = Decoder[Draft](Draft, "evidence draft")
decode_completion = Decoder[Completion](Completion, "evidence completion").decode
decode_evidence = Decoder[Evidence](Evidence, "evidence").decode


def encode_evidence(draft: bytes, completion: bytes) -> bytes:
    """Return the evidence of one cluster as the API and the record hold it."""
    return encode(Evidence(draft, completion))


def decode_draft(data: bytes) -> Draft:
    """Decode a draft of this release's version."""
    draft = _draft_decoder.decode(data)
    if draft.version != EVIDENCE_VERSION:
        raise VerificationError(
            f"evidence has version {draft.version}, expected {EVIDENCE_VERSION}"
        )
    return draft


def compute_draft_digest(data: bytes) -> bytes:
    """Return the digest by which a subtotal names its encoded draft."""
    return hash_fields("draft", data)


@dataclass(frozen=True, slots=True)
class VerifiedDraft:
    """A draft whose signatures and proofs hold. `commitments[0]` is its ballots' sum of P - M."""

    manifest: Manifest
    key: CommitmentKey
    draft: Draft
    digest: bytes
    cluster: Cluster
    commitments: list[Point]

    def verify_current_keys(self, electorate: Electorate) -> None:
        """Verify that no amendment has withdrawn the key with which a dealer joined."""
        for position in self.draft.positions:
            header = self.draft.headers[position - 1]
            voter = header.voter_index
            if electorate.amendments.get_history(voter) and electorate.is_superseded(
                voter, compute_join_id(self.manifest.digest, header), header.signature
            ):
                raise VerificationError(f"voter {voter} joined with a code that was withdrawn")

    def build_subtotal(self, opening: Opening) -> Subtotal:
        """Return the subtotal, given the verified `opening` of `commitments[0]`."""
        dealers = self.draft.dealers
        ballots = [dealer.ballot for dealer in dealers]
        totals = sum_ballots(self.key, self.manifest.layout.constraints, ballots, opening)
        return Subtotal(
            self.cluster.cluster_id,
            tuple(self.draft.headers[dealer.position - 1].voter_index for dealer in dealers),
            b"".join(map(compute_commitment_digest, ballots)),
            encode_ciphertexts(totals),
            self.digest,
        )

    def verify_completion(self, data: bytes) -> Subtotal:
        """Verify the encoded completion `data`, and return the subtotal that it yields."""
        completion, cluster = decode_completion(data), self.cluster
        verify_confirmations(
            cluster, Certificate(cluster.cluster_id, self.draft.positions, completion.confirmations)
        )
        opening = decode_scalars(completion.opening, self.key.opening_size)
        if self.key.commit_vector(opening) != self.commitments[0]:
            raise VerificationError("the released sum does not match the ballot commitments")
        return self.build_subtotal(opening)


def verify_draft(
    manifest: Manifest,
    election_key: Point,
    data: bytes,
    electorate: Electorate,
    verified_joins: Mapping[Join, Point] = _NO_JOINS,
) -> VerifiedDraft:
    """Verify the roster, the set, and each dealer's ballot and deal in the encoded draft `data`.

    `verified_joins` has P - M for each join whose signature and proofs the caller has verified.
    """
    draft = decode_draft(data)
    cluster = derive_cluster(manifest, draft.nonce, draft.headers)
    verify_set(cluster, draft.positions)
    unverified_headers = dict(enumerate(draft.headers, 1))
    remainders = []
    for dealer in draft.dealers:
        header = draft.headers[dealer.position - 1]
        if remainder := verified_joins.get(Join(header, dealer.ballot)):
            del unverified_headers[dealer.position]
        else:
            remainder = verify_sealed_ballot(manifest, election_key, header, dealer.ballot)
        remainders.append(remainder)
        verify_deal_signature(
            cluster, dealer.position, dealer.coefficients_digest, dealer.signature
        )
    for header in unverified_headers.values():
        verify_header(manifest, header, find_join_key(electorate, header))
    commitments = decode_points(draft.commitments, cluster.threshold)
    if commitments[0] != sum_points(remainders):
        raise VerificationError("the summed commitments do not match the ballot commitments")
    key, digest = get_ballot_key(manifest, election_key), compute_draft_digest(data)
    verified_draft = VerifiedDraft(manifest, key, draft, digest, cluster, commitments)
    verified_draft.verify_current_keys(electorate)
    return verified_draft


def verify_evidence(
    manifest: Manifest,
    election_key: Point,
    subtotal: Subtotal,
    evidence: bytes,
    electorate: Electorate,
) -> None:
    """Verify that `evidence` is valid and yields exactly `subtotal`."""
    parts = decode_evidence(evidence)
    draft = verify_draft(manifest, election_key, parts.draft, electorate)
    expected = draft.verify_completion(parts.completion)
    for field in Subtotal.__struct_fields__:
        if getattr(subtotal, field) != getattr(expected, field):
            raise VerificationError(f"the subtotal and its evidence differ in {field}")


def extract_certificate(cluster_id: bytes, evidence: bytes) -> Certificate:
    """Return the certificate in `evidence`, unverified."""
    parts = decode_evidence(evidence)
    confirmations = decode_completion(parts.completion).confirmations
    return Certificate(cluster_id, decode_draft(parts.draft).positions, confirmations)


def has_committed_digests(entry: SubtotalCommitted, draft: bytes, completion: bytes) -> bool:
    """Return whether `entry` names these parts."""
    is_completion_valid = entry.completion_digest == compute_completion_digest(completion)
    return is_completion_valid and compute_draft_digest(draft) == entry.subtotal.draft_digest
