"""Selects the branch that an export confirms, by a recovery's rule in consensus/branches.py."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from ruvera.audit.election_format import ElectionFormat
from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.consensus.branches import describe_branch, is_retired
from ruvera.consensus.log import CommitSummary
from ruvera.election.entries import decode_verdict
from ruvera.errors import InputError


class CertifiedBranch(NamedTuple):
    """A verified `checkpoint` of any format, its entries, and the directories that have them."""

    checkpoint: Any
    spool: LedgerSpool
    holders: Sequence[str]


class _Summary(NamedTuple):
    branch: CertifiedBranch
    ledger: CommitSummary

    @property
    def is_closed(self) -> bool:
        return self.ledger.closed_index is not None

    def has_retired(self, other: "_Summary") -> bool:
        return is_retired(other.branch.checkpoint.root, other.is_closed, self.ledger)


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
        cause = "the directories contradict each other, and no recovery names the branch to drop"
    elif selected is None:
        cause = "no branch ends with the root that --keep names"
    else:
        cause = "the named branch lacks the close or cancellation that another one has"
    lines = [f"nothing was written: {cause}. Pass --keep ROOT with one of these branches:"]
    for item in summaries:
        notes = ["closed or cancelled"] * item.is_closed + ["retired"] * (item not in candidates)
        checkpoint, _, holders = item.branch
        lines.append(f"  {describe_branch(checkpoint, item.ledger.ballot_count, holders, notes)}")
    raise InputError("\n".join(lines))


def _summarize_branch(election_format: ElectionFormat, branch: CertifiedBranch) -> _Summary:
    """Read the entries as ledger lines, whose types and fields all formats share."""
    reported_roots: set[bytes] = set()
    retired_roots: set[bytes] = set()
    ballot_count, closed_index = 0, None
    entries = branch.spool.iterate_entries(0, branch.checkpoint.size)
    for index, (payload, verdict) in enumerate(entries):
        if not decode_verdict(verdict).is_accepted:
            continue
        line = election_format.build_ledger_line(index, payload, verdict)
        match line.type:
            case "recovered":
                retired_roots |= reported_roots
            case "rollback_reported":
                reported_roots.add(bytes.fromhex(line.entry["root"]))
            case "subtotal_committed":
                ballot_count += len(line.entry["subtotal"]["voter_indexes"])
            case "election_closed" | "election_cancelled":
                closed_index = index
    return _Summary(branch, CommitSummary(ballot_count, closed_index, retired_roots))
