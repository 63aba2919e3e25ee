"""A cluster's roster, its set, and the signatures of its members."""

from collections.abc import Sequence
from itertools import pairwise
from math import ceil
from typing import Annotated

from msgspec import Meta

from ruvera.archive.amendments import StoredAmendment, verify_amendment
from ruvera.archive.exposure import MIN_SET_SIZE, compute_required_unexposed
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import verify_signature
from ruvera.election.cluster import (
    DissolveProof,
    MemberSignature,
    RosterKeys,
    compute_cluster_id,
    compute_dissolve_digest,
    verify_member_signatures,
)
from ruvera.election.manifest import Manifest
from ruvera.election.roll import verify_voter_keys
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Signature

_MAX_CLUSTER_SIZE = 50
_MIN_ACCOMPLICE_COUNT = 4

SIZE_LIMIT = Meta(max_length=_MAX_CLUSTER_SIZE)
Position = Annotated[int, Meta(ge=1, le=_MAX_CLUSTER_SIZE)]
MemberSignatures = Annotated[tuple[MemberSignature, ...], SIZE_LIMIT]


class JoinHeader(Record, frozen=True):
    """The voter's key signs the other fields. In version 1, `exposure_count` is a boolean."""

    voter_index: Index
    attempt: Index
    signing_key: Bytes32
    exchange_key: Bytes32
    exposure_count: Index | bool
    ballot_digest: Bytes32
    signature: Signature


class _RosterMember(Record, frozen=True):
    header: JoinHeader
    voter_key: Bytes32


class _Roster(Record, frozen=True, tag="roster"):
    nonce: Bytes32
    members: Annotated[tuple[_RosterMember, ...], SIZE_LIMIT]
    roll_proof: bytes
    grants: Annotated[tuple[StoredAmendment, ...], SIZE_LIMIT] = ()


class Certificate(Record, frozen=True, tag="certificate"):
    cluster_id: Bytes32
    positions: Annotated[tuple[Position, ...], SIZE_LIMIT]
    signatures: MemberSignatures
    macs: bytes = b""
    permits: bytes = b""


_decode_roster = Decoder[_Roster](_Roster, "roster").decode
decode_certificate = Decoder[Certificate](Certificate, "certificate").decode


class Cluster:
    """The cluster of `headers`, whose signatures the caller verifies. Positions start at 1."""

    def __init__(self, manifest: Manifest, nonce: bytes, headers: Sequence[JoinHeader]) -> None:
        self.headers, self.voters = headers, tuple(header.voter_index for header in headers)
        if len(headers) < MIN_SET_SIZE or len(set(self.voters)) != len(headers):
            raise VerificationError(f"roster lists a voter twice, or fewer than {MIN_SET_SIZE}")
        self.join_ids = [_compute_join_id(manifest, header) for header in headers]
        roster_digest = hash_fields("roster", nonce, b"".join(self.join_ids))
        self.keys = RosterKeys(roster_digest, tuple(header.signing_key for header in headers))
        self.cluster_id = compute_cluster_id(manifest.digest, self.keys)
        self.threshold = _compute_threshold(manifest, len(headers))

    def verify_positions(self, positions: Sequence[int]) -> None:
        """Require strictly ascending positions of this cluster."""
        if any(left >= right for left, right in pairwise((0, *positions, len(self.headers) + 1))):
            raise VerificationError(
                f"positions {list(positions)} are not strictly ascending roster positions"
            )

    def verify_set(self, positions: Sequence[int], *, is_version_1: bool = False) -> None:
        """Require that enough of the ballots at `positions` appear in no other sum."""
        self.verify_positions(positions)
        counts = [int(self.headers[position - 1].exposure_count) for position in positions]
        required_count = MIN_SET_SIZE if is_version_1 else compute_required_unexposed(counts)
        if counts.count(0) < required_count:
            raise VerificationError(
                f"set has {counts.count(0)} unexposed members, expected at least {required_count}"
            )

    def verify_confirmations(
        self, positions: Sequence[int], signatures: Sequence[MemberSignature]
    ) -> None:
        """Require that exactly a threshold of members confirmed the set `positions`."""
        if len(signatures) != self.threshold:
            raise VerificationError(
                f"set has {len(signatures)} confirmations, expected {self.threshold}"
            )
        digest = hash_fields("confirm", self.cluster_id, bytes(positions))
        verify_member_signatures(self.keys, digest, signatures, self.threshold)


def verify_roster(manifest: Manifest, frame: bytes) -> Cluster:
    """Return the cluster of the roster `frame`, if each member signed with a proven key."""
    roster = _decode_roster(frame)
    cluster = Cluster(manifest, roster.nonce, [member.header for member in roster.members])
    roll_keys = {member.header.voter_index: member.voter_key for member in roster.members}
    for grant in roster.grants:
        if not grant.public_key or roll_keys.pop(grant.voter_index, None) != grant.public_key:
            raise VerificationError(f"amendment {grant.sequence} grants none of the listed keys")
        verify_amendment(manifest, grant)
    if roll_keys:
        verify_voter_keys(manifest, roll_keys, roster.roll_proof)
    for member, join_id in zip(roster.members, cluster.join_ids, strict=True):
        verify_signature(member.voter_key, join_id, member.header.signature)
    return cluster


def is_dissolved(manifest: Manifest, cluster_id: bytes, proof: DissolveProof | None) -> bool:
    """Return whether a dissolve quorum of the members of `cluster_id` signed `proof`."""
    if proof is None or compute_cluster_id(manifest.digest, proof.keys) != cluster_id:
        return False
    member_count = len(proof.keys.signing_keys)
    quorum = member_count - _compute_threshold(manifest, member_count) + _MIN_ACCOMPLICE_COUNT
    try:
        verify_member_signatures(
            proof.keys, compute_dissolve_digest(cluster_id), proof.signatures, quorum
        )
    except VerificationError:
        return False
    return True


def get_commitment_digest_size(manifest: Manifest) -> int:
    """Return the bytes by which a subtotal names each ballot."""
    return 32 if manifest.version < 3 else 16


def _compute_threshold(manifest: Manifest, member_count: int) -> int:
    if manifest.version == 1:
        return ceil(2 * member_count / 3)
    return ceil((member_count + _MIN_ACCOMPLICE_COUNT) / 2)


def _compute_join_id(manifest: Manifest, header: JoinHeader) -> bytes:
    keys = (header.signing_key, header.exchange_key)
    fields = (
        header.voter_index,
        header.attempt,
        *keys,
        int(header.exposure_count),
        header.ballot_digest,
    )
    return hash_fields("join", manifest.digest, *fields)
