"""The statements of f + 1 servers that their ledgers have a reserve for certain joins.

After a deal or a fallback deposit, a ballot may be counted only beside ten exclusive ones. A device
therefore deals only with a proof that covers the key of its join. That is secret until the cast, so
no gateway can replay the proof of a reserve that has ended before.

A *certificate* is the proof of no join, and lets a device that has not dealt make a fallback. It
can be replayed, so holders refuse that fallback while their ledgers lack the reserve, and the
device can still upgrade it. No rule of secrecy depends on either.

An *overload proof* has the same form, and another claim: after the joins were made, the closing
time had not passed and a majority of the servers had a backlog. A whole grace then follows the
start of each cast, whatever its device's clock says.
"""

from collections.abc import Iterable
from enum import Enum

from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import unpack_signatures, verify_server_signatures
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.frames import JoinHeader, OverloadProven

_INDEX_SIZE = 4
JOIN_KEY_SIZE = _INDEX_SIZE + 32
CERTIFICATE_JOIN_KEYS = b""


class Claim(Enum):
    """What the signers state. The value is the label of their digest."""

    RESERVE = "reserve"
    OVERLOAD = "overload"


def pack_join_keys(headers: Iterable[JoinHeader]) -> bytes:
    """Return the voter index and the signing key of each of `headers`."""
    return b"".join([x.voter_index.to_bytes(_INDEX_SIZE) + x.signing_key for x in headers])


def list_voter_indexes(join_keys: bytes) -> list[int]:
    """Return the voter indexes in the packed `join_keys`, or raise VerificationError."""
    return [int.from_bytes(item[:_INDEX_SIZE]) for item in _split_join_keys(join_keys)]


def compute_reserve_digest(
    manifest_digest: bytes, join_keys: bytes, claim: Claim = Claim.RESERVE
) -> bytes:
    """Return the message that each server of a reserve proof signs."""
    return hash_fields(claim.value, manifest_digest, join_keys)


def verify_reserve_proof(
    manifest: Manifest, join_keys: bytes, proof: bytes, claim: Claim = Claim.RESERVE
) -> None:
    """Require that the packed signatures `proof` include one of an honest server."""
    digest = compute_reserve_digest(manifest.digest, join_keys, claim)
    try:
        verify_server_signatures(
            manifest, digest, unpack_signatures(proof), manifest.fault_limit + 1
        )
    except VerificationError as error:
        raise VerificationError(f"the {claim.value} is not proven: {error}") from error


def verify_overload_proof(manifest: Manifest, header: JoinHeader, frame: OverloadProven) -> None:
    """Require that `frame` proves an overload after the join of `header` was made."""
    if pack_join_keys([header]) not in _split_join_keys(frame.join_keys):
        raise VerificationError("the overload is not proven for this device's join")
    verify_reserve_proof(manifest, frame.join_keys, frame.proof, Claim.OVERLOAD)


def _split_join_keys(data: bytes) -> list[bytes]:
    if len(data) % JOIN_KEY_SIZE:
        raise VerificationError(
            f"join_keys has {len(data)} bytes, expected a multiple of {JOIN_KEY_SIZE}"
        )
    return [data[start : start + JOIN_KEY_SIZE] for start in range(0, len(data), JOIN_KEY_SIZE)]
