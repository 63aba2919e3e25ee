"""Selects the branch that an export confirms, by a recovery's rule in consensus/branches.py."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from ruvera.audit.election_format import ElectionFormat
from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.consensus.branches import describe_branch, is_retired
from ruvera.election.entries import decode_verdict
from ruvera.errors import InputError


class CertifiedBranch(NamedTuple):
    """A verified `checkpoint` of any format, its entries, and the directories that have them."""

    checkpoint: Any
    spool: LedgerSpool
    holders: Sequence[str]


class _Summary(NamedTuple):
    branch: CertifiedBranch
    history: frozenset[bytes]
    reported_digests: set[str]  # In hexadecimal.
    retired_digests: set[str]  # Those that a recovery followed.
    ballot_count: int
    is_closed: bool

    def has_retired(self, other: "_Summary") -> bool:
        """A branch that reports the loss of this one's recoveries began after them.

        A branch without a close retires none that has one.
        """
        if other.is_closed and not self.is_closed:
            return False
        is_reported = other is not self and other.get_digest() in self.retired_digests
        is_later = self.get_digest() in other.reported_digests
        return is_reported or (is_retired(other.history, self.history) and not is_later)

    def get_digest(self) -> str:
        digest: bytes = getattr(self.branch.checkpoint, "recovery_digest", b"")
        return digest.hex()


def select_branches(
    election_format: ElectionFormat, branches: Sequence[CertifiedBranch], kept_root: bytes | None
) -> list[CertifiedBranch]:
    """Return the one of the contradicting `branches` to confirm, and then the unretired others.

    Raises InputError if that needs a `kept_root`. No root overrides a close.
    """
    if len(branches) <= 1 and kept_root is None:
        return list(branches)
    summaries = [_summarize_branch(election_format, branch) for branch in branches]
    candidates = [x for x in summaries if not any(other.has_retired(x) for other in summaries)]
    closed = [item for item in candidates if item.is_closed]
    selected = next((x for x in summaries if x.branch.checkpoint.root == kept_root), None)
    if kept_root is None and len(closed or candidates) == 1:
        (selected,) = closed or candidates
    if selected is not None and (selected.is_closed or not closed):
        return [selected.branch, *(item.branch for item in candidates if item is not selected)]
    if kept_root is None:
        cause = "the directories contradict each other, and no recovery explains that"
    elif selected is None:
        cause = "no branch ends with the root that --keep names"
    else:
        cause = "the named branch lacks the close or cancellation that another one has"
    lines = [f"nothing was written: {cause}. Pass --keep ROOT with one of these branches:"]
    for item in summaries:
        notes = ["closed or cancelled"] * item.is_closed + ["retired"] * (item not in candidates)
        checkpoint, _, holders = item.branch
        lines.append(f"  {describe_branch(checkpoint, item.ballot_count, holders, notes)}")
    raise InputError("\n".join(lines))


def _summarize_branch(election_format: ElectionFormat, branch: CertifiedBranch) -> _Summary:
    """Read the entries as ledger lines, whose types and fields all formats share."""
    history: set[bytes] = set()
    reported_digests: set[str] = set()
    retired_digests: set[str] = set()
    ballot_count, is_closed = 0, False
    entries = branch.spool.iterate_entries(0, branch.checkpoint.size)
    for index, (payload, verdict) in enumerate(entries):
        if not decode_verdict(verdict).is_accepted:
            continue
        line = election_format.build_ledger_line(index, payload, verdict)
        match line.type:
            case "recovered":
                history.add(payload)
                retired_digests |= reported_digests
            case "rollback_reported":
                reported_digests.add(line.entry["recovery_digest"])
            case "subtotal_committed":
                ballot_count += len(line.entry["subtotal"]["voter_indexes"])
            case "election_closed" | "election_cancelled":
                is_closed = True
    return _Summary(
        branch, frozenset(history), reported_digests, retired_digests, ballot_count, is_closed
    )
