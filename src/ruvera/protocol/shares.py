"""A member's side of the share exchange: dealing, decrypting and checking shares."""

from collections.abc import Sequence
from random import Random

from msgspec import Struct

from ruvera.crypto.channel import TAG_SIZE, decrypt_once, encrypt_once
from ruvera.crypto.elgamal import Opening, commit
from ruvera.crypto.group import (
    ORDER,
    SCALAR_SIZE,
    Point,
    decode_points,
    decode_scalars,
    encode_points,
    encode_scalars,
)
from ruvera.crypto.sharing import (
    compute_inverse_lagrange_weights,
    compute_lagrange_weights,
    evaluate_commitments,
    evaluate_polynomial,
    generate_polynomial,
)
from ruvera.crypto.signing import verify_signature
from ruvera.errors import VerificationError
from ruvera.protocol.digests import compute_deal_digest
from ruvera.protocol.frames import Proposal
from ruvera.protocol.pair_keys import PairKeys, derive_share_key
from ruvera.protocol.roster import Cluster


class InvalidShareError(VerificationError):
    """The share from the dealer at `position` cannot be decrypted or decoded."""

    def __init__(self, position: int) -> None:
        super().__init__(f"the share from position {position} is invalid")
        self.position = position


def encode_openings(openings: Sequence[Opening]) -> bytes:
    """Return the value and the blinding of each slot as scalars."""
    return encode_scalars([scalar for opening in openings for scalar in opening])


def decode_openings(data: bytes, slot_count: int) -> list[Opening]:
    """Invert encode_openings."""
    scalars = decode_scalars(data, 2 * slot_count)
    return list(zip(scalars[::2], scalars[1::2], strict=True))


def compute_share_size(slot_count: int) -> int:
    """Return the size in bytes of one encrypted share."""
    return 2 * SCALAR_SIZE * slot_count + TAG_SIZE


def get_share(shares: bytes, index: int, slot_count: int) -> bytes:
    """Return the encrypted share at the 0-based `index` of the concatenation `shares`."""
    share_size = compute_share_size(slot_count)
    return shares[index * share_size : (index + 1) * share_size]


def decode_coefficients(data: bytes, cluster: Cluster, slot_count: int) -> list[Sequence[Point]]:
    """Return exactly a threshold of coefficient commitments for each slot."""
    threshold = cluster.threshold
    points = decode_points(data, threshold * slot_count)
    return [points[start : start + threshold] for start in range(0, len(points), threshold)]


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

    election_key: Point
    slot_count: int
    cluster: Cluster
    position: int
    pair_keys: tuple[PairKeys, ...]

    def split(
        self, remainders: Sequence[Opening], rng: Random
    ) -> tuple[bytes, list[list[Opening]]]:
        """Return the coefficient commitments and additive shares that sum to `remainders`."""
        threshold, positions = self.cluster.threshold, self.cluster.positions
        polynomials = [
            [generate_polynomial(constant, threshold, rng) for constant in remainder]
            for remainder in remainders
        ]
        commitments = [
            commit(self.election_key, value, blinding)
            for values, blindings in polynomials
            for value, blinding in zip(values, blindings, strict=True)
        ]
        shares = [
            [
                (
                    weight * evaluate_polynomial(values, position) % ORDER,
                    weight * evaluate_polynomial(blindings, position) % ORDER,
                )
                for values, blindings in polynomials
            ]
            for position, weight in zip(positions, compute_lagrange_weights(positions), strict=True)
        ]
        return encode_points(commitments), shares

    def encrypt_shares(
        self, shares: Sequence[Sequence[Opening]], pair_secrets: Sequence[bytes]
    ) -> bytes:
        """Encrypt each share to the member at its position."""
        keys = (
            derive_share_key(secret, self.cluster.cluster_id, self.position, receiver)
            for receiver, secret in enumerate(pair_secrets, 1)
        )
        return b"".join(
            encrypt_once(key, encode_openings(share))
            for key, share in zip(keys, shares, strict=True)
        )

    def decrypt_shares(self, proposal: Proposal) -> list[list[Opening]]:
        """Return the share from each dealer of `proposal`, or raise InvalidShareError."""
        expected_size = len(proposal.positions) * compute_share_size(self.slot_count)
        if len(proposal.shares) != expected_size:
            raise VerificationError(
                f"proposal has {len(proposal.shares)} bytes of shares, expected {expected_size}"
            )
        shares = []
        for index, sender in enumerate(proposal.positions):
            key = self.pair_keys[sender - 1].incoming_share_key
            try:
                plaintext = decrypt_once(key, get_share(proposal.shares, index, self.slot_count))
                shares.append(decode_openings(plaintext, self.slot_count))
            except VerificationError as error:
                raise InvalidShareError(sender) from error
        return shares

    def sum_shares(self, shares: Sequence[Sequence[Opening]]) -> list[Opening]:
        """Return the sum of `shares` divided by this member's Lagrange weight."""
        inverse = compute_inverse_lagrange_weights(self.cluster.positions)[self.position - 1]
        return [
            (
                sum(value for value, _ in slot_shares) * inverse % ORDER,
                sum(blinding for _, blinding in slot_shares) * inverse % ORDER,
            )
            for slot_shares in zip(*shares, strict=True)
        ]

    def matches_proposal(self, partial_sum: Sequence[Opening], proposal: Proposal) -> bool:
        """Return whether the slots of `partial_sum`, combined as in `proposal`, match it."""
        challenge = int.from_bytes(proposal.challenge)
        values, blindings = zip(*partial_sum, strict=True)
        opening = evaluate_polynomial(values, challenge), evaluate_polynomial(blindings, challenge)
        return self.matches_commitments([opening], proposal.commitments)

    def matches_commitments(self, partial_sum: Sequence[Opening], commitments: bytes) -> bool:
        """Return whether `partial_sum` opens the committed polynomials at this position."""
        coefficients = decode_coefficients(commitments, self.cluster, len(partial_sum))
        return all(
            commit(self.election_key, *opening) == evaluate_commitments(points, self.position)
            for opening, points in zip(partial_sum, coefficients, strict=True)
        )
