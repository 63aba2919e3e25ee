"""A member's side of the share exchange: dealing, decrypting and checking shares."""

from collections.abc import Sequence
from random import Random

from msgspec import Struct

from ruvera.crypto.channel import decrypt_once, encrypt_once
from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.group import Point, decode_points, decode_scalars, encode_scalars
from ruvera.crypto.signing import verify_signature
from ruvera.crypto.vector_sharing import PreparedPolynomial, is_valid_partial_sum, sum_shares
from ruvera.election.limits import compute_threshold
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_deal_digest
from ruvera.protocol.frames import Proposal
from ruvera.protocol.join import get_ballot_key
from ruvera.protocol.pair_keys import PairKeys, derive_share_key
from ruvera.protocol.roster import Cluster
from ruvera.protocol.sizes import EXPECTED_CLUSTER_SIZE, compute_share_size


class InvalidShareError(VerificationError):
    """A dealer's share cannot be decrypted or decoded."""


def prepare_polynomial(manifest: Manifest, election_key: Point, rng: Random) -> PreparedPolynomial:
    """Return the coefficients of one deal. They serve a roster of any size."""
    key = get_ballot_key(manifest, election_key)
    threshold = compute_threshold(EXPECTED_CLUSTER_SIZE)
    return PreparedPolynomial(key, threshold, rng)


def get_share(shares: bytes, index: int, share_size: int) -> bytes:
    """Return the encrypted share at the 0-based `index` of the concatenation `shares`."""
    return shares[index * share_size : (index + 1) * share_size]


def verify_deal_signature(
    cluster: Cluster, position: int, coefficients_digest: bytes, signature: bytes
) -> None:
    """Verify that the member at `position` dealt in `cluster` with these commitments."""
    digest = compute_deal_digest(cluster.cluster_id, position, coefficients_digest)
    try:
        verify_signature(cluster.keys.signing_keys[position - 1], digest, signature)
    except VerificationError as error:
        raise VerificationError(f"deal of position {position}: {error}") from error


class ShareExchange(Struct, frozen=True):
    """The share arithmetic of the member at `position`."""

    manifest: Manifest
    key: CommitmentKey
    cluster: Cluster
    position: int
    pair_keys: tuple[PairKeys, ...]

    def encrypt_shares(self, shares: Sequence[Opening], pair_secrets: Sequence[bytes]) -> bytes:
        """Encrypt each share to the member at its position."""
        keys = (
            derive_share_key(secret, self.cluster.cluster_id, self.position, receiver)
            for receiver, secret in enumerate(pair_secrets, 1)
        )
        return b"".join(
            encrypt_once(key, encode_scalars(share))
            for key, share in zip(keys, shares, strict=True)
        )

    def decrypt_shares(self, proposal: Proposal) -> list[Opening]:
        """Return the share from each dealer of `proposal`, or raise InvalidShareError."""
        share_size = compute_share_size(self.manifest)
        if len(proposal.shares) != (expected_size := len(proposal.positions) * share_size):
            raise VerificationError(
                f"proposal has {len(proposal.shares)} bytes of shares, expected {expected_size}"
            )
        shares: list[Opening] = []
        for index, sender in enumerate(proposal.positions):
            key = self.pair_keys[sender - 1].incoming_share_key
            try:
                plaintext = decrypt_once(key, get_share(proposal.shares, index, share_size))
                shares.append(decode_scalars(plaintext, self.key.opening_size))
            except VerificationError as error:
                raise InvalidShareError(f"the share from position {sender} is invalid") from error
        return shares

    def sum_shares(self, shares: Sequence[Opening]) -> Opening:
        """Return the sum of `shares` divided by this member's Lagrange weight."""
        return sum_shares(shares, self.position, self.cluster.size)

    def matches_commitments(self, partial_sum: Opening, commitments: bytes) -> bool:
        """Return whether `partial_sum` opens the committed polynomial at this position."""
        points = decode_points(commitments, self.cluster.threshold)
        return is_valid_partial_sum(self.key, points, self.position, partial_sum)
