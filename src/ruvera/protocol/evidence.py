"""The evidence that a sealed subtotal is the sum of its members' valid ballots.

The draft exists once the set is proposed, and the completion once a threshold has released.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Annotated

from msgspec import Meta

from ruvera.crypto.elgamal import (
    Ciphertext,
    decode_ciphertexts,
    encode_ciphertexts,
    sum_ciphertexts,
)
from ruvera.crypto.group import Point, sum_points
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.proofs import verify_sealed
from ruvera.crypto.sharing import interpolate_points
from ruvera.election.electorate import Electorate
from ruvera.election.entries import Subtotal, SubtotalCommitted, compute_completion_digest
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import (
    compute_commitment_digest,
    compute_join_id,
    compute_release_context,
)
from ruvera.protocol.frames import (
    Certificate,
    Join,
    JoinHeader,
    MemberSignatures,
    Position,
    SealedBallot,
)
from ruvera.protocol.join import (
    BallotPoints,
    accepts_version_1_proofs,
    verify_header,
    verify_sealed_ballot,
)
from ruvera.protocol.roster import (
    Cluster,
    derive_cluster,
    find_join_key,
    verify_confirmations,
    verify_positions,
    verify_set,
)
from ruvera.protocol.shares import verify_deal_signature
from ruvera.serialization import Bytes32, Decoder, Record, Signature, encode

# All versions have one layout. From version 2 the set meets the exposure balance. Version 3 adds
# the proofs with 128-bit challenges.
EVIDENCE_VERSION = 4

_NO_JOINS: Mapping[Join, BallotPoints] = {}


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


class PartialSum(Record, frozen=True):
    """One member's release."""

    position: Position
    ciphertexts: bytes
    proof: bytes


class Completion(Record, frozen=True):
    """A threshold of confirmations and a threshold of releases."""

    confirmations: MemberSignatures
    partial_sums: Annotated[tuple[PartialSum, ...], Meta(max_length=MAX_CLUSTER_SIZE)]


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
    """Decode a draft of a supported version."""
    draft = _draft_decoder.decode(data)
    if not 1 <= draft.version <= EVIDENCE_VERSION:
        raise VerificationError(
            f"evidence has version {draft.version}, expected 1 to {EVIDENCE_VERSION}"
        )
    return draft


def compute_draft_digest(data: bytes) -> bytes:
    """Return the digest by which a subtotal names its encoded draft."""
    return hash_fields("draft", data)


@dataclass(frozen=True, slots=True)
class VerifiedDraft:
    """A draft whose signatures and proofs hold, with its sums for each slot."""

    manifest: Manifest
    election_key: Point
    draft: Draft
    digest: bytes
    cluster: Cluster
    commitment_sums: list[Point]
    sealed_share_sums: list[Ciphertext]

    def verify_current_keys(self, electorate: Electorate) -> None:
        """Verify that no amendment has withdrawn the key with which a dealer joined."""
        for position in self.draft.positions:
            header = self.draft.headers[position - 1]
            voter = header.voter_index
            if electorate.amendments.get_history(voter) and electorate.is_superseded(
                voter, compute_join_id(self.manifest.digest, header), header.signature
            ):
                raise VerificationError(f"voter {voter} joined with a code that was withdrawn")

    def verify_partial_sum(self, partial_sum: PartialSum) -> Sequence[Ciphertext]:
        """Verify the proof of knowledge of `partial_sum`, and return its ciphertexts."""
        context = compute_release_context(self.cluster.cluster_id, partial_sum.position)
        is_legacy = accepts_version_1_proofs(self.manifest)
        try:
            ciphertexts = decode_ciphertexts(partial_sum.ciphertexts, len(self.commitment_sums))
            verify_sealed(self.election_key, context, ciphertexts, partial_sum.proof, is_legacy)
        except VerificationError as error:
            raise VerificationError(
                f"release of position {partial_sum.position}: {error}"
            ) from error
        return ciphertexts

    def assemble_subtotal(self, releases: Mapping[int, Sequence[Ciphertext]]) -> Subtotal:
        """Interpolate the verified `releases`, by position, and add the sealed shares."""
        positions = tuple(sorted(releases))
        totals = []
        for slot, sealed_share_sum in enumerate(self.sealed_share_sums):
            halves = zip(*(releases[position][slot] for position in positions), strict=True)
            shared_sum = Ciphertext(*(interpolate_points(positions, half) for half in halves))
            totals.append(sum_ciphertexts([shared_sum, sealed_share_sum]))
        if [total.commitment for total in totals] != self.commitment_sums:
            raise VerificationError("the releases do not add up to the ballot commitments")
        dealers = self.draft.dealers
        return Subtotal(
            self.cluster.cluster_id,
            tuple(self.draft.headers[dealer.position - 1].voter_index for dealer in dealers),
            b"".join(compute_commitment_digest(self.manifest, item.ballot) for item in dealers),
            encode_ciphertexts(totals),
            self.digest,
        )

    def verify_completion(self, data: bytes) -> Subtotal:
        """Verify the encoded completion `data`, and return the subtotal that it yields."""
        completion, cluster = decode_completion(data), self.cluster
        verify_confirmations(
            cluster, Certificate(cluster.cluster_id, self.draft.positions, completion.confirmations)
        )
        partial_sums = completion.partial_sums
        verify_positions(cluster, [partial_sum.position for partial_sum in partial_sums])
        if len(partial_sums) != cluster.threshold:
            raise VerificationError(
                f"evidence has {len(partial_sums)} releases, expected {cluster.threshold}"
            )
        return self.assemble_subtotal(
            {item.position: self.verify_partial_sum(item) for item in partial_sums}
        )


def verify_draft(
    manifest: Manifest,
    election_key: Point,
    data: bytes,
    electorate: Electorate,
    verified_joins: Mapping[Join, BallotPoints] = _NO_JOINS,
) -> VerifiedDraft:
    """Verify the roster, the set, and each dealer's ballot and deal in the encoded draft `data`.

    `verified_joins` are joins whose signature and proofs the caller has verified itself.
    """
    draft = decode_draft(data)
    cluster = derive_cluster(manifest, draft.nonce, draft.headers)
    if draft.version < manifest.version:
        raise VerificationError(
            f"evidence has version {draft.version}, but the manifest has version {manifest.version}"
        )
    verify_set(cluster, draft.positions, is_version_1=draft.version == 1)
    unverified_headers = dict(enumerate(draft.headers, 1))
    ballots = []
    for dealer in draft.dealers:
        header = draft.headers[dealer.position - 1]
        if points := verified_joins.get(Join(header, dealer.ballot)):
            del unverified_headers[dealer.position]
        else:
            points = verify_sealed_ballot(manifest, election_key, header, dealer.ballot)
        ballots.append(points)
        verify_deal_signature(
            cluster, dealer.position, dealer.coefficients_digest, dealer.signature
        )
    for header in unverified_headers.values():
        verify_header(manifest, header, find_join_key(electorate, header))
    slots = range(manifest.slot_count)
    verified_draft = VerifiedDraft(
        manifest,
        election_key,
        draft,
        compute_draft_digest(data),
        cluster,
        [sum_points([ballot.commitments[slot] for ballot in ballots]) for slot in slots],
        [sum_ciphertexts([ballot.sealed_share[slot] for ballot in ballots]) for slot in slots],
    )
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
