"""What a trustee's part of the election key waits for, as data and as text."""

from enum import StrEnum

from msgspec import Struct

from ruvera.election.manifest import Manifest
from ruvera.election.paper import PaperReport, PaperStatus
from ruvera.ledger.state import ElectionState
from ruvera.text.count_format import format_count


class KeyStep(StrEnum):
    """The steps in their order. REFUSED replaces any of them."""

    STARTING = "starting"
    AWAITING_BACKUP = "awaiting_backup"
    GENERATING = "generating"
    AWAITING_CLOSE = "awaiting_close"
    AWAITING_DEADLINE = "awaiting_deadline"
    AWAITING_EVIDENCE = "awaiting_evidence"
    VERIFYING = "verifying"
    AWAITING_CONFIRMATION = "awaiting_confirmation"
    DECRYPTING = "decrypting"
    COMPLETE = "complete"
    REFUSED = "refused"


class TurnoutReport(Struct, frozen=True):
    """What the holder confirms about a verified total. The digests are hexadecimal.

    `ballot_count` has the online ballots, and `paper` is None without postal voters.
    `dropped_entry_count` entries were in this trustee's mirror until a recovery replaced them.
    """

    manifest_digest: str
    closing_root: str
    ballot_count: int
    member_count: int
    uncounted_deposit_count: int
    amendment_count: int
    recovery_count: int
    dropped_entry_count: int
    rollback_count: int
    closes_at_s: float
    paper: PaperReport | None


class KeyStatus(Struct, frozen=True):
    """`detail` explains `step`. Only AWAITING_CONFIRMATION has a `turnout`."""

    step: KeyStep
    detail: str = ""
    turnout: TurnoutReport | None = None
    awaited_trustees: tuple[str, ...] = ()


def build_turnout_report(state: ElectionState, dropped_entry_count: int) -> TurnoutReport:
    """Return the report on the closed `state`."""
    return TurnoutReport(
        manifest_digest=state.manifest.digest.hex(),
        closing_root=state.compute_closing_root().hex(),
        ballot_count=state.ballot_count,
        member_count=state.amendments.member_count,
        uncounted_deposit_count=state.deposits.uncounted_count,
        amendment_count=len(state.amendments.entries),
        recovery_count=len(state.recoveries),
        dropped_entry_count=dropped_entry_count,
        rollback_count=len(state.rollbacks),
        closes_at_s=state.closes_at_s,
        paper=state.report_paper(),
    )


def describe_turnout(report: TurnoutReport) -> str:
    """Return the ballots and the members of `report` in English."""
    ballots = format_count(report.ballot_count, "ballot")
    text = f"{ballots} of {format_count(report.member_count, 'member')}"
    if (paper := report.paper) is None:
        return text
    paper_ballots = format_count(paper.ballot_count, "paper ballot")
    text += f", and {paper_ballots} of {format_count(paper.voter_count, 'postal voter')}"
    return f"{text}, too few to be counted" if paper.status is PaperStatus.TOO_FEW else text


def describe_key_status(status: KeyStatus, manifest: Manifest) -> str:
    """Return the sentences for the holder. Empty from the opening to the close, and at the end."""
    names = ", ".join(status.awaited_trustees)
    match status.step:
        case KeyStep.STARTING:
            return "Reading the ledger from the servers."
        case KeyStep.AWAITING_BACKUP:
            return "Waiting for you: run `ruvera trustee prove-backup`."
        case KeyStep.GENERATING:
            awaited = f"trustees: {names}" if names else "the servers"
            return f"Generating the election key. Waiting for {awaited}."
        case KeyStep.AWAITING_CLOSE | KeyStep.COMPLETE:
            return ""
        case KeyStep.AWAITING_DEADLINE:
            return (
                f"The servers have closed, but by this computer's clock the grace ends at "
                f"{status.detail}. If the clock is right, tell the officer."
            )
        case KeyStep.AWAITING_EVIDENCE:
            return f"Waiting for the servers to send the evidence of {status.detail}."
        case KeyStep.VERIFYING:
            return f"Verified {status.detail}."
        case KeyStep.AWAITING_CONFIRMATION:
            return (
                f"Verified the record: {status.detail}. "
                "Waiting for you: run `ruvera trustee confirm-turnout`."
            )
        case KeyStep.DECRYPTING:
            count = manifest.trustee_key_threshold
            awaited = f"trustees, of whom {count} suffice: {names}" if names else "the servers"
            return f"You have confirmed the turnout. Waiting for {awaited}."
        case KeyStep.REFUSED:
            return f"Refused: {status.detail}. Tell the officer."
