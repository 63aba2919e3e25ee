"""A ballot: the commitment P to its witness v, and a sealed pad m with the commitment M.

The voter shares the remainder v - m, whose commitment is P - M. Without the election's secret key,
the pad hides the ballot even from someone who has every share.
"""

from collections.abc import Sequence
from random import Random

from ruvera.crypto.commitments import CommitmentKey, Opening
from ruvera.crypto.constraints import ConstraintSystem
from ruvera.crypto.elgamal import Ciphertext, sum_encoded_ciphertexts
from ruvera.crypto.group import (
    COMPRESSED_POINT_SIZE,
    ORDER,
    Point,
    combine_generators,
    generate_scalar,
)
from ruvera.crypto.opening_claims import OpeningClaim, find_false_claim
from ruvera.crypto.sealed_pad import (
    compute_pad_sizes,
    decode_pad_commitment,
    generate_pad,
    get_pad_ciphertexts,
    reduce_pad_proof,
)
from ruvera.crypto.validity_proof import (
    compute_validity_proof_size,
    generate_validity_nonces,
    prove_validity,
    reduce_validity_proof,
)
from ruvera.errors import InvariantError, VerificationError
from ruvera.serialization import Record

# The time of integer arithmetic depends on sizes. With this offset, 0 and 1 have equal ones.
_BIT_OFFSET = 2 * ORDER


class SealedBallot(Record, frozen=True):
    """The public part of a ballot. `compute_ballot_sizes` gives the size of each field."""

    commitment: bytes
    validity_proof: bytes
    sealed_pad: bytes
    pad_proof: bytes


class InvalidBallotError(VerificationError):
    """Raised by `verify_ballots` with the `index` of the ballot whose proof is invalid."""

    def __init__(self, index: int, message: str) -> None:
        super().__init__(message)
        self.index = index


class PreparedBallot:
    """The parts of one ballot that do not depend on the choice. Never persist or copy it.

    Two ballots from one instance would reveal their choices.
    """

    def __init__(
        self, key: CommitmentKey, constraints: ConstraintSystem, context: bytes, rng: Random
    ) -> None:
        self._key = key
        self._constraints = constraints
        self._context = context
        self._pad = generate_pad(key, constraints, context, rng)
        self._blinding = generate_scalar(rng)
        self._blinding_point = key.prepare_bit_commitment(self._blinding)
        self._nonces = generate_validity_nonces(key, rng)
        self._is_used = False

    def seal_slots(self, slot_values: Sequence[int]) -> tuple[SealedBallot, Opening]:
        """Return the ballot with `slot_values`, each 0 or 1, and the opening of its remainder."""
        if self._is_used:
            raise InvariantError("seal_slots was already called for this PreparedBallot")
        self._is_used = True
        witness, pad = self._constraints.build_witness(slot_values), self._pad
        commitment = self._commit_witness(witness).encode_compressed()
        opening = [*(bit + _BIT_OFFSET for bit in witness), self._blinding]
        proof = prove_validity(
            self._key, self._constraints, self._context, commitment, opening, self._nonces
        )
        remainder = [(item - mask) % ORDER for item, mask in zip(opening, pad.opening, strict=True)]
        return SealedBallot(commitment, proof, pad.sealed_pad, pad.proof), remainder

    def _commit_witness(self, witness: Sequence[int]) -> Point:
        return self._key.commit_bits(witness, self._blinding_point)


def compute_ballot_sizes(constraints: ConstraintSystem) -> tuple[int, ...]:
    """Return the size in bytes of each field of a SealedBallot."""
    proof_size = compute_validity_proof_size(constraints)
    return COMPRESSED_POINT_SIZE, proof_size, *compute_pad_sizes(constraints)


def verify_ballot(
    key: CommitmentKey, constraints: ConstraintSystem, context: bytes, ballot: SealedBallot
) -> Point:
    """Return P - M if both proofs of `ballot` hold for `context`, or raise VerificationError."""
    return verify_ballots(key, constraints, [(context, ballot)])[0]


def verify_ballots(
    key: CommitmentKey, constraints: ConstraintSystem, items: Sequence[tuple[bytes, SealedBallot]]
) -> list[Point]:
    """Run `verify_ballot` for each context and ballot of `items`, with one vector commitment."""
    remainders: list[Point] = []
    claims: list[OpeningClaim] = []
    ballot_indexes: list[int] = []
    for index, (context, ballot) in enumerate(items):
        statement = key, constraints, context
        try:
            point, validity_claims = reduce_validity_proof(
                *statement, ballot.commitment, ballot.validity_proof
            )
            pad_point, pad_claims = reduce_pad_proof(
                *statement, ballot.sealed_pad, ballot.pad_proof
            )
        except VerificationError as error:
            raise InvalidBallotError(index, str(error)) from error
        remainders.append(point - pad_point)
        claims += validity_claims + pad_claims
        ballot_indexes += [index] * (len(claims) - len(ballot_indexes))
    if (claim_index := find_false_claim(key, claims)) is not None:
        message = f"{claims[claim_index].proof_name} is invalid"
        raise InvalidBallotError(ballot_indexes[claim_index], message)
    return remainders


def decode_remainder_commitment(constraints: ConstraintSystem, ballot: SealedBallot) -> Point:
    """Return P - M without verifying a proof, or raise VerificationError."""
    pad_commitment = decode_pad_commitment(constraints, ballot.sealed_pad)
    return Point.decode_compressed(ballot.commitment) - pad_commitment


def sum_ballots(
    key: CommitmentKey,
    constraints: ConstraintSystem,
    ballots: Sequence[SealedBallot],
    remainder_sum: Opening,
) -> list[Ciphertext]:
    """Return a ciphertext of each slot's sum over the verified `ballots`.

    The caller has verified that `remainder_sum` opens the sum of their P - M.
    """
    rows = (get_pad_ciphertexts(constraints, ballot.sealed_pad) for ballot in ballots)
    pad_sums = sum_encoded_ciphertexts(rows, constraints.slot_count)
    return [
        Ciphertext(ephemeral, combine_generators([(key.value_generator, value)], commitment))
        for (ephemeral, commitment), value in zip(pad_sums, remainder_sum, strict=False)
    ]
