"""Servers' signatures, and the certificate with which a quorum commits a ledger prefix."""

import struct
from collections.abc import Container, Iterable, Sequence
from enum import IntEnum, StrEnum
from functools import lru_cache

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.merkle import hash_leaf
from ruvera.crypto.signing import VerifyingKey
from ruvera.election.manifest import MAX_SERVER_COUNT, Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Index, Record, Signature, Term

_PACKED_SIGNATURE = struct.Struct(">H64s")
_decode_server_key = lru_cache(maxsize=MAX_SERVER_COUNT)(VerifyingKey)


class ServerSignature(Record, frozen=True):
    """A signature by the server at `server_index` of the manifest."""

    server_index: Index
    signature: Signature


class QuorumKind(IntEnum):
    """Which servers may vote and sign, and how many must. The values are signed."""

    MEMBERS = 0
    COLD_START = 1
    FULL_START = 2
    RECOVERY = 3


# Checkpoint and ProvenEntry are encoded as maps, because users read them as JSON.
class Checkpoint(Record, frozen=True, array_like=False, omit_defaults=True):
    """A certificate: it commits the first `size` entries, and prepares the first `next_size`.

    Its signers durably store those entries. `recovery_digest` is that of the election state after
    the first `size` entries, so it tells which recoveries precede this commit.
    """

    term: Term
    size: Index
    root: Bytes32
    signatures: bytes
    kind: QuorumKind
    next_size: Index = 0
    next_root: bytes = b""
    recovery_digest: bytes = b""


class CheckpointStatus(StrEnum):
    """How a checkpoint relates to a ledger. Only an INCLUDED one commits a prefix of it."""

    INCLUDED = "included"
    RETIRED = "retired"  # A recovery may have dropped it.
    REPORTED = "reported"  # The ledger has a report with its recovery digest.
    CONTRADICTING = "contradicting"

    @property
    def is_rollback(self) -> bool:
        """Whether the ledger has lost commits, and no recovery has followed."""
        return self in (CheckpointStatus.REPORTED, CheckpointStatus.CONTRADICTING)


class ProvenEntry(Record, frozen=True, array_like=False):
    """An encoded entry and verdict, with the proof of their inclusion under `checkpoint`."""

    index: Index
    payload: bytes
    verdict: bytes
    proof: bytes
    checkpoint: Checkpoint


def pack_signatures(signatures: Iterable[ServerSignature]) -> bytes:
    """Return `signatures` in the format of `Checkpoint.signatures`, sorted by server index."""
    return b"".join(
        sorted(_PACKED_SIGNATURE.pack(item.server_index, item.signature) for item in signatures)
    )


def unpack_signatures(data: bytes) -> list[ServerSignature]:
    """Parse the output of `pack_signatures`, or raise VerificationError."""
    if len(data) % _PACKED_SIGNATURE.size:
        raise VerificationError(f"packed signatures have an invalid length of {len(data)} bytes")
    pairs = list(_PACKED_SIGNATURE.iter_unpack(data))
    if pairs != sorted(pairs):
        raise VerificationError("packed signatures are not sorted by server index")
    return [ServerSignature(*pair) for pair in pairs]


def verify_server_signature(
    manifest: Manifest, server_index: int, digest: bytes, signature: bytes
) -> None:
    """Require that the server at `server_index` signed `digest`."""
    if not 0 <= server_index < manifest.server_count:
        raise VerificationError(f"server {server_index} is not in the manifest")
    _decode_server_key(manifest.servers[server_index].signing_key).verify(digest, signature)


def verify_server_signatures(
    manifest: Manifest,
    digest: bytes,
    signatures: Sequence[ServerSignature],
    required_count: int,
    verified: Container[ServerSignature] = (),
) -> None:
    """Require at least `required_count` signatures on `digest`, all valid and distinct.

    The caller has already checked those in `verified`.
    """
    if len(signatures) < required_count:
        raise VerificationError(
            f"{len(signatures)} server signatures are fewer than the required {required_count}"
        )
    if len({item.server_index for item in signatures}) != len(signatures):
        raise VerificationError("server signatures contain a duplicate server index")
    for item in signatures:
        if item not in verified:
            verify_server_signature(manifest, item.server_index, digest, item.signature)


def count_required_signers(manifest: Manifest, kind: QuorumKind) -> int:
    """Return how many votes or signatures form a quorum of `kind`."""
    match kind:
        case QuorumKind.COLD_START:
            return max(manifest.quorum, (3 * manifest.server_count + 3) // 4)
        case QuorumKind.FULL_START:
            return manifest.server_count
        case QuorumKind.MEMBERS | QuorumKind.RECOVERY:
            return manifest.quorum


def compute_checkpoint_digest(manifest_digest: bytes, checkpoint: Checkpoint) -> bytes:
    """Return the message that each of `checkpoint.signatures` signs."""
    fields = (manifest_digest, checkpoint.term, checkpoint.size, checkpoint.root)
    next_fields = (checkpoint.kind, checkpoint.next_size, checkpoint.next_root)
    return hash_fields("certificate", *fields, *next_fields, checkpoint.recovery_digest)


def verify_checkpoint(
    manifest: Manifest, checkpoint: Checkpoint, verified: Container[ServerSignature] = ()
) -> None:
    """Require that a quorum of its kind signed `checkpoint`. `verified` needs no second check."""
    digest = compute_checkpoint_digest(manifest.digest, checkpoint)
    signatures = unpack_signatures(checkpoint.signatures)
    required_count = count_required_signers(manifest, checkpoint.kind)
    verify_server_signatures(manifest, digest, signatures, required_count, verified)


def is_valid_checkpoint(manifest: Manifest, checkpoint: Checkpoint) -> bool:
    """Return whether `verify_checkpoint` accepts `checkpoint`."""
    try:
        verify_checkpoint(manifest, checkpoint)
    except VerificationError:
        return False
    return True


def hash_ledger_leaf(payload: bytes, verdict: bytes) -> bytes:
    """Return the Merkle leaf hash of an encoded entry together with its encoded verdict."""
    return hash_leaf(len(payload).to_bytes(4, "big") + payload + verdict)
