"""The digests that the cluster protocol signs or binds its proofs to."""

from ruvera.crypto.ballot import SealedBallot
from ruvera.crypto.hashing import hash_fields
from ruvera.election.limits import COMMITMENT_DIGEST_SIZE
from ruvera.protocol.frames import JoinHeader


def compute_commitment_digest(ballot: SealedBallot) -> bytes:
    """Return the digest by which the ledger and the receipt name a ballot commitment."""
    return hash_fields("commitment", ballot.commitment)[:COMMITMENT_DIGEST_SIZE]


def compute_ballot_digest(ballot: SealedBallot) -> bytes:
    """Return the digest that binds `ballot` to its join header.

    It covers the proofs, so that no gateway can invalidate them.
    """
    return hash_fields(
        "ballot", ballot.commitment, ballot.sealed_pad, ballot.validity_proof, ballot.pad_proof
    )


def compute_join_id(manifest_digest: bytes, header: JoinHeader) -> bytes:
    """Return the digest that the voter signs. It also identifies the join."""
    return hash_fields(
        "join",
        manifest_digest,
        header.voter_index,
        header.attempt,
        header.signing_key,
        header.exchange_key,
        header.exposure_count,
        header.ballot_digest,
    )


def compute_gateway_digest(manifest_digest: bytes, gateway_name: str) -> bytes:
    """Return the digest that a join's key signs in a Hello for the server `gateway_name`."""
    return hash_fields("gateway", manifest_digest, gateway_name.encode())


def compute_ballot_context(manifest_digest: bytes, voter_index: int, signing_key: bytes) -> bytes:
    """Return the context of a join's proofs, so that no other voter or attempt can reuse them."""
    return hash_fields("ballot-context", manifest_digest, voter_index, signing_key)


def compute_shares_digest(shares: bytes) -> bytes:
    """Return the digest of a deal's encrypted `shares`.

    The deal's signature covers it, so that no gateway can make an honest dealer's shares invalid.
    """
    return hash_fields("shares", shares)


def compute_coefficients_digest(commitments: bytes, shares_digest: bytes) -> bytes:
    """Return the digest that represents a dealer's commitments and shares in the evidence."""
    return hash_fields("coefficients", commitments, shares_digest)


def compute_deal_digest(cluster_id: bytes, position: int, coefficients_digest: bytes) -> bytes:
    """Return the digest that a dealer signs."""
    return hash_fields("deal", cluster_id, position, coefficients_digest)


def compute_set_digest(cluster_id: bytes, positions: tuple[int, ...]) -> bytes:
    """Return the digest that a member signs to confirm the set `positions`."""
    return hash_fields("confirm", cluster_id, bytes(positions))


def compute_permit_digest(cluster_id: bytes, positions: tuple[int, ...]) -> bytes:
    """Return the digest that a server signs to permit the release of the set `positions`."""
    return hash_fields("release-permit", cluster_id, bytes(positions))
