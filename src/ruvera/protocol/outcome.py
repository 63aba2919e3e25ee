"""How a cast ends, and what the voter is told."""

from dataclasses import dataclass
from enum import Enum

from ruvera.election.receipt import Receipt


class Outcome(Enum):
    """The kinds of result of a cast."""

    RECEIPT = "receipt"
    ALREADY_VOTED = "already_voted"
    VOTE_AGAIN = "vote_again"
    REJECTED = "rejected"
    CLOSED = "closed"


@dataclass(frozen=True, slots=True)
class CastResult:
    """The result of a cast. `reason` is a stable code, and `receipt` has been verified."""

    outcome: Outcome
    reason: str
    message: str
    receipt: Receipt | None = None


_RESULTS = {
    "saved": (Outcome.RECEIPT, "Your ballot is saved."),
    "already_voted": (
        Outcome.ALREADY_VOTED,
        "An earlier ballot with this code is saved and counts. This is its receipt.",
    ),
    "no_receipt": (
        Outcome.VOTE_AGAIN,
        "No receipt arrived in time. Vote again; you cannot be counted twice.",
    ),
    "deposited": (
        Outcome.VOTE_AGAIN,
        "A ballot with this code is deposited. It is saved once it has a receipt, and none has "
        "arrived yet. Vote again with the same choice, unless voting has closed. That guards "
        "against the ballot's loss, and you cannot be counted twice.",
    ),
    "unconfirmed_receipt": (
        Outcome.VOTE_AGAIN,
        "This device has a receipt, but the servers do not confirm that its ballot is still in the "
        "count. Check with `ruvera receipt`, or vote again; you cannot be counted twice.",
    ),
    "dropped_receipt": (
        Outcome.VOTE_AGAIN,
        "This device has a receipt, but its ballot is not in the count: a recovery has dropped it. "
        "Vote again while voting is open.",
    ),
    "closed": (Outcome.CLOSED, "Voting has closed. This ballot is not saved."),
    "too_late": (
        Outcome.CLOSED,
        "Voting has closed, so no new ballot can be cast. A ballot that another device cast in "
        "time with this code may still be counted: check again in a few minutes.",
    ),
    "not_open": (Outcome.REJECTED, "Voting has not opened yet. This ballot is not saved."),
    "wrong_code": (
        Outcome.REJECTED,
        "This voting code is not on the roll of this election, or has been replaced. "
        "This ballot is not saved.",
    ),
    "postal": (
        Outcome.REJECTED,
        "This voting code is disabled, because its member is registered to vote by post. This "
        "ballot is not saved. To vote online instead, ask the election officer for a new code.",
    ),
    "cancelled": (
        Outcome.CLOSED,
        "This election is cancelled. No ballot is counted or revealed, not even one with a "
        "receipt. `ruvera status` and the status page show the reason.",
    ),
    "invalid_ballot": (Outcome.REJECTED, "The ballot is invalid: its proof does not verify."),
    "wrong_election": (Outcome.REJECTED, "The server runs an election with another manifest."),
    "unsupported_version": (
        Outcome.REJECTED,
        "The server does not support the protocol version of this client.",
    ),
    "malformed_frame": (Outcome.REJECTED, "The server could not decode a frame of this client."),
}


def build_result(reason: str, receipt: Receipt | None = None) -> CastResult:
    """Return the result for the code `reason`."""
    outcome, message = _RESULTS[reason]
    return CastResult(outcome, reason, message, receipt)


def build_deposit_message(is_sole_ballot: bool, is_superseded: bool) -> str:
    """Return what a member is told once a deposit is proven, while the cast continues."""
    if is_sole_ballot:
        introduction = "Your ballot is deposited, and you may leave. It is"
    elif is_superseded:
        introduction = (
            "You may leave. An earlier ballot with this code is deposited, and cannot be replaced: "
            "it counts instead of the one that you have just cast. It is"
        )
    else:
        introduction = (
            "You may leave. An earlier ballot with this code may count instead; the receipt tells "
            "which. A ballot is"
        )
    return (
        f"{introduction} saved once it has a receipt. If you have none in five minutes, vote again "
        "with the same choice, unless voting has closed. You cannot be counted twice. While few "
        "members vote, a receipt can take until after the close."
    )
