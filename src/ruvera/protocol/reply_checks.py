"""The verification of a cluster's deals and confirmations, in batches and from public data alone.

A batch runs on warm caches, and may run in a worker. See journal/decisions/sessions-in-workers.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

from ruvera.crypto.ballot import SealedBallot, decode_remainder_commitment
from ruvera.crypto.group import Point, decode_points, encode_points
from ruvera.crypto.signing import verify_signature
from ruvera.crypto.vector_sharing import sum_commitments
from ruvera.election.cluster import MemberSignature
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_coefficients_digest
from ruvera.protocol.roster import Cluster
from ruvera.protocol.shares import verify_deal_signature
from ruvera.serialization import Record


class PublicDeal(Record, frozen=True):
    """A deal with only the digest of its shares, and the ballot of the join at `position`."""

    position: int
    ballot: SealedBallot
    commitments: bytes
    shares_digest: bytes
    signature: bytes


class DealVerdicts(NamedTuple):
    """Each deal's coefficients digest or error, and the encoded sum of the valid commitments."""

    results: list[bytes | VerificationError]
    commitments_sum: bytes


def verify_deals(manifest: Manifest, cluster: Cluster, deals: Sequence[PublicDeal]) -> DealVerdicts:
    """Check that each of `deals` is signed, and shares exactly its ballot."""
    results: list[bytes | VerificationError] = []
    rows = []
    for deal in deals:
        digest = compute_coefficients_digest(deal.commitments, deal.shares_digest)
        try:
            verify_deal_signature(cluster, deal.position, digest, deal.signature)
            rows.append(_decode_coefficients(manifest, cluster, deal))
        except VerificationError as error:
            results.append(error)
        else:
            results.append(digest)
    return DealVerdicts(results, encode_points(sum_commitments(rows)))


def _decode_coefficients(manifest: Manifest, cluster: Cluster, deal: PublicDeal) -> list[Point]:
    coefficients = decode_points(deal.commitments, cluster.threshold)
    if coefficients[0] != decode_remainder_commitment(manifest.layout.constraints, deal.ballot):
        raise VerificationError(f"deal of position {deal.position} does not share its ballot")
    return coefficients


def verify_set_signatures(
    cluster: Cluster, set_digest: bytes, signatures: Sequence[MemberSignature]
) -> list[VerificationError | None]:
    """Return the error of each of `signatures` on `set_digest`, or None for a valid one."""
    errors: list[VerificationError | None] = []
    for item in signatures:
        public_key = cluster.keys.signing_keys[item.position - 1]
        try:
            verify_signature(public_key, set_digest, item.signature)
        except VerificationError as error:
            errors.append(VerificationError(f"confirmation of position {item.position}: {error}"))
        else:
            errors.append(None)
    return errors
