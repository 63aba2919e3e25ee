"""What a device learns about its voter and the election before the cast."""

from dataclasses import dataclass

from ruvera.election.amendments import verify_extension
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.electorate import verify_member_keys
from ruvera.election.entries import ElectionClosed, GraceEnded, GraceStarted, decode_entry
from ruvera.election.manifest import Manifest
from ruvera.election.receipt import Receipt, verify_proven_entry
from ruvera.errors import VerificationError
from ruvera.protocol.frames import Period, RefusalReason, Welcome


@dataclass(frozen=True, slots=True)
class BallotStatus:
    """Whether a voter can cast, which is the case if `receipt` and `refusal` are both None.

    `closes_at_s` follows the officer's extensions. `period` is the gateway's own statement, or None
    if it refused the connection.
    """

    period: Period | None
    closes_at_s: float
    receipt: Receipt | None = None
    refusal: RefusalReason | None = None


def verify_welcome(manifest: Manifest, voter_index: int, welcome: Welcome) -> float:
    """Verify the voter's key and the extension in `welcome`, and return the closing time."""
    if welcome.voter_key is not None:
        keys = {voter_index: welcome.voter_key}
        verify_member_keys(manifest, keys, welcome.roll_proof, welcome.grants)
    return verify_extension(manifest, welcome.extension)


def is_final_close(verified: ProvenEntry | None) -> bool:
    """Return whether the entry `verified` closes the election. Until then, sets count deposits."""
    return verified is not None and isinstance(decode_entry(verified.payload), ElectionClosed)


def verify_cancellation(manifest: Manifest, proven: ProvenEntry | None) -> None:
    """Require that `proven` cancels the election. No recovery reverses that entry."""
    if proven is None or not isinstance(verify_proven_entry(manifest, proven), ElectionCancelled):
        raise VerificationError("unproven refusal: no ledger entry cancels the election")


def verify_period(
    manifest: Manifest, proven: ProvenEntry | None, closes_at_s: float
) -> Period | None:
    """Return the period that the entry `proven` begins, unless `closes_at_s` supersedes it."""
    if proven is None:
        return None
    match verify_proven_entry(manifest, proven):
        case GraceStarted(closes_at_ms=closes_at_ms):
            return Period.GRACE if closes_at_ms >= int(1000 * closes_at_s) else None
        case GraceEnded() | ElectionClosed():
            return Period.CLOSED
    raise VerificationError(f"ledger entry {proven.index} neither starts nor ends the grace")
