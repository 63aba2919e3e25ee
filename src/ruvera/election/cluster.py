"""A cluster's identity, and signatures that its members make with their per-attempt keys."""

from collections.abc import Container, Sequence
from typing import Annotated

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import verify_signature
from ruvera.election.limits import MAX_CLUSTER_SIZE, compute_dissolve_quorum
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Index, Record, Signature

CLUSTER_SIZE_LIMIT = msgspec.Meta(max_length=MAX_CLUSTER_SIZE)


class MemberSignature(Record, frozen=True):
    """A signature by the member at roster `position` (1-based)."""

    position: Index
    signature: Signature


class RosterKeys(Record, frozen=True):
    """The preimage of a cluster ID: enough to verify members' signatures without the roster."""

    roster_digest: Bytes32
    signing_keys: Annotated[tuple[Bytes32, ...], CLUSTER_SIZE_LIMIT]


class DissolveProof(Record, frozen=True):
    """Members' statements that they have not released a partial sum and never will."""

    keys: RosterKeys
    signatures: Annotated[tuple[MemberSignature, ...], CLUSTER_SIZE_LIMIT]


def compute_cluster_id(manifest_digest: bytes, keys: RosterKeys) -> bytes:
    """Return the ID of the cluster whose roster has `keys`."""
    return hash_fields("cluster", manifest_digest, keys.roster_digest, b"".join(keys.signing_keys))


def compute_dissolve_digest(cluster_id: bytes) -> bytes:
    """Return the message that a member signs to dissolve `cluster_id`."""
    return hash_fields("dissolve", cluster_id)


def verify_member_signatures(
    keys: RosterKeys,
    digest: bytes,
    signatures: Sequence[MemberSignature],
    required_count: int,
    authenticated_positions: Container[int] = (),
) -> None:
    """Require at least `required_count` signatures on `digest`, all valid and distinct.

    The caller has other proof for the signers at `authenticated_positions`, so theirs are skipped.
    """
    if len(signatures) < required_count:
        raise VerificationError(
            f"{len(signatures)} member signatures are fewer than the required {required_count}"
        )
    if len({item.position for item in signatures}) != len(signatures):
        raise VerificationError("member signatures contain a duplicate position")
    for item in signatures:
        if not 1 <= item.position <= len(keys.signing_keys):
            raise VerificationError(f"position {item.position} is not in the roster")
        if item.position not in authenticated_positions:
            verify_signature(keys.signing_keys[item.position - 1], digest, item.signature)


def verify_dissolve_proof(manifest: Manifest, cluster_id: bytes, proof: DissolveProof) -> None:
    """Require that a dissolve quorum of the members of `cluster_id` signed `proof`."""
    if compute_cluster_id(manifest.digest, proof.keys) != cluster_id:
        raise VerificationError(f"dissolve proof is not for cluster {cluster_id.hex()}")
    quorum = compute_dissolve_quorum(len(proof.keys.signing_keys))
    digest = compute_dissolve_digest(cluster_id)
    verify_member_signatures(proof.keys, digest, proof.signatures, quorum)
