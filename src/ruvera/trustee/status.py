"""What a trustee has done and what is waiting, as a status file and as a line of text."""

from msgspec import Struct

from ruvera.election.manifest import Manifest
from ruvera.text.count_format import format_count
from ruvera.trustee.key_status import KeyStatus, describe_key_status
from ruvera.trustee.mirror import MirrorStatus


class TrusteeStatus(Struct, frozen=True):
    """See docs/trustee-guide.md. `awaited_trustees` have names, and may include this trustee."""

    pending_deposit_count: int
    checked_deposit_count: int
    open_set_count: int
    confirmed_set_count: int
    refused_set_count: int
    awaited_trustees: tuple[str, ...]
    has_grace_ended: bool
    is_complete: bool
    mirror: MirrorStatus
    key: KeyStatus | None = None
    is_awaiting_paper: bool = False
    is_cancelled: bool = False


def describe_trustee_status(status: TrusteeStatus, manifest: Manifest) -> str:
    """Return one line for the person who runs the trustee."""
    mirror = status.mirror
    ballots = format_count(mirror.ballot_count, "ballot")
    if mirror.is_stopped:
        return f"Stopped: {mirror.problem}."
    if status.is_cancelled:
        return "Complete: the election is cancelled. You may stop this with Ctrl-C."
    if status.is_complete:
        return (
            f"Complete: the election is closed with {ballots} cast online. You may stop this with "
            "Ctrl-C."
        )
    key_text = describe_key_status(status.key, manifest) if status.key else ""
    sentences = [key_text] if key_text else _describe_deposits(status)
    if not mirror.reachable_server_count:
        sentences.append(f"None of the {manifest.server_count} servers is reachable.")
    elif mirror.problem:
        sentences.append(f"Not following the ledger: {mirror.problem}.")
    if key_text:
        return " ".join([*sentences, "Keep this running."])
    if status.key:
        sentences.insert(0, "The election key is ready.")
    if status.is_awaiting_paper:
        sentences.append("The close waits for the officer to enter the paper ballots.")
    period = "Voting has ended" if status.has_grace_ended else "Voting has not ended"
    return " ".join([*sentences, f"{period}; keep this running."])


def _describe_deposits(status: TrusteeStatus) -> list[str]:
    sentences = [
        f"Checked {status.checked_deposit_count:,} of "
        f"{format_count(status.pending_deposit_count, 'waiting deposit')}.",
        f"Confirmed {format_count(status.confirmed_set_count, 'set')}; "
        f"{status.open_set_count:,} open.",
        f"Counted: {format_count(status.mirror.ballot_count, 'ballot')}.",
    ]
    if status.refused_set_count:
        sets = format_count(status.refused_set_count, "open set")
        sentences.append(f"Refused {sets}; tell the officer.")
    if status.awaited_trustees:
        sentences.append(f"Waiting for trustees: {', '.join(status.awaited_trustees)}.")
    return sentences
