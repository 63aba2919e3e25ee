"""The entries by which the officer and the operators enter paper ballots, or cancel the election.

People sign these with a command. No server signs one by itself, except for ElectionCancelled.
"""

from typing import Annotated, TypeVar

import msgspec
from msgspec.structs import replace

from ruvera.crypto.ballot import SealedBallot
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import ServerSignature
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.serialization import Bytes32, Index, Record, encode

MAX_REASON_LENGTH = 1000
# Explicit ranges, since a verdict must not depend on the Unicode version: the control characters,
# the line and paragraph separators, and the directional overrides and isolates.
REASON_PATTERN = r"^[^\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]*\Z"

Reason = Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH, pattern=REASON_PATTERN)]


class PaperCounted(Record, frozen=True, tag="paper_counted"):
    """The officer's count of `ballot_count` paper ballots of the voters whom the amendments mark.

    `counts` has each option's count, by question. Under MIN_SET_SIZE ballots have none. They are
    `ballots` instead, and `opening` opens the sum of their remainders.
    """

    recovery_digest: bytes
    amendments_digest: Bytes32
    ballot_count: Index
    counts: tuple[tuple[Index, ...], ...] = ()
    ballots: Annotated[tuple[SealedBallot, ...], msgspec.Meta(max_length=MIN_SET_SIZE - 1)] = ()
    opening: bytes = b""
    signature: bytes = b""


class CancellationRequested(Record, frozen=True, tag="cancellation_requested"):
    """The officer's request number `sequence`, from 1. An empty `reason` withdraws the last one."""

    recovery_digest: bytes
    sequence: Index
    reason: Reason
    signature: bytes = b""


class OperatorApproved(Record, frozen=True, tag="operator_approved"):
    """The approval of a cancellation or of a paper waiver, signed with the key of `server`."""

    subject: Bytes32
    server: Index
    signature: bytes = b""


class ElectionCancelled(Record, frozen=True, tag="election_cancelled"):
    """A quorum's statements that each has stored the cancellation as its one closing root."""

    reason: Reason
    statements: tuple[ServerSignature, ...] = ()


DecisionEntry = PaperCounted | CancellationRequested | OperatorApproved
DecisionT = TypeVar("DecisionT", bound=DecisionEntry)


def compute_decision_digest(manifest_digest: bytes, entry: DecisionEntry) -> bytes:
    """Return the message that `entry.signature` signs. A request's is also its subject."""
    return hash_fields("decision", manifest_digest, encode(replace(entry, signature=b"")))


def sign_decision(manifest_digest: bytes, key: SigningKey, entry: DecisionT) -> DecisionT:
    """Return `entry` with the signature of `key`."""
    return replace(entry, signature=key.sign(compute_decision_digest(manifest_digest, entry)))


def compute_waiver_subject(recovery_digest: bytes) -> bytes:
    """Return the subject that the operators approve to close without the paper ballots."""
    return hash_fields("paper-waiver", recovery_digest)
