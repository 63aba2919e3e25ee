"""Orders commits, also those that contradict each other after a recovery.

Restored key directories can reuse terms, so a dropped branch may have the later term. But it lacks
the Recovered entry that dropped it, so recoveries decide what a server fetches first.

They do not decide what it may drop: a branch that began after a rollback to before a recovery
lacks that entry too. A recovery retires only the commits that its ledger names, in a recovery and
in an export. Between any other two that contradict each other, people choose.
"""

from collections.abc import Sequence
from functools import lru_cache, partial

from ruvera.consensus.log import CommitSummary, Log
from ruvera.consensus.messages import CopySummary, ProvedCommit, ProvedRecovery
from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.consensus.rejoin import is_recorded_recovery
from ruvera.crypto.merkle import verify_inclusion
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf, verify_checkpoint
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import ElectionClosed, decode_verdict, try_decode_entry
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.text.count_format import format_count

MAX_CACHED_VERIFICATIONS = 64


def prove_commit(log: Log, holder: int) -> ProvedCommit | None:
    """Return the latest commit of `log`, which is that of the server `holder`."""
    if log.checkpoint is None:
        return None
    entries = [log.prove_entry(i) for i in log.recovery_indexes if i < log.committed_size]
    recoveries = [ProvedRecovery(e.index, e.payload, e.verdict, e.proof) for e in entries]
    return ProvedCommit(holder, log.checkpoint, tuple(recoveries))


def summarize_copy(log: Log) -> CopySummary:
    """Return what an operator must know of the commits of `log` to choose a branch."""
    ballot_count, closed_index, _ = log.summarize_commits()
    return CopySummary(
        ballot_count, None if closed_index is None else log.prove_entry(closed_index)
    )


def is_accepted_close(payload: bytes, verdict: bytes) -> bool:
    """Return whether `payload` is a close or a cancellation, and `verdict` accepts it."""
    is_close = isinstance(try_decode_entry(payload), ElectionClosed | ElectionCancelled)
    return is_close and decode_verdict(verdict).is_accepted


def is_retired(root: bytes, is_closed: bool, ledger: CommitSummary) -> bool:
    """Return whether `ledger` may drop the commit with `root` although no operator names a branch.

    Only a report of that very root, before a recovery, proves that the commit preceded it.
    A ledger without a close retires no commit with one, since it could decrypt a second total.
    """
    return root in ledger.retired_roots and (ledger.closed_index is not None or not is_closed)


def lacks_recovery(history: frozenset[bytes] | None, other: frozenset[bytes] | None) -> bool:
    """Return whether `other` has all Recovered entries of `history`, and more. None is unknown."""
    return history is not None and other is not None and history < other


def is_dropped_by(commit: ProvedCommit, other: ProvedCommit) -> bool:
    """Return whether `commit` lacks a recovery of `other`, and is too long to be its prefix."""
    return lacks_recovery(commit.history, other.history) and any(
        item.index <= commit.checkpoint.size and item.payload not in (commit.history or ())
        for item in other.recoveries or ()
    )


def describe_branch(
    checkpoint: Checkpoint, ballot_count: int, holders: Sequence[str], notes: Sequence[str] = ()
) -> str:
    """Return the text by which an operator chooses the branch that ends with `checkpoint`."""
    counts = f"{format_count(ballot_count, 'ballot')} in {format_count(checkpoint.size, 'entry')}"
    details = ", ".join([counts, *notes, f"held by {', '.join(holders)}"])
    return f"root {checkpoint.root.hex()} ({details})"


def select_latest_commit(commits: Sequence[ProvedCommit]) -> ProvedCommit:
    """Return the first of `commits` that no other supersedes, which is the one to fetch first.

    A commit is superseded by one that has its recoveries and more, and otherwise by a higher rank.
    """
    histories = {commit.history for commit in commits}
    dropped = {x for x in histories if any(lacks_recovery(x, other) for other in histories)}
    return max((item for item in commits if item.history not in dropped), key=lambda c: c.rank)


def is_superseded(own: ProvedCommit | None, other: ProvedCommit) -> bool:
    """Return whether `other` extends or replaces `own`, which is None before the first commit."""
    return own is None or select_latest_commit([own, other]) is not own


class CommitVerifier:
    """Raises VerificationError for a false proof. Many peers send the same signatures."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        cache = lru_cache(MAX_CACHED_VERIFICATIONS)
        self.verify_certificate = cache(partial(verify_checkpoint, manifest))
        self._is_recovery = cache(partial(is_recorded_recovery, manifest))

    def verify_commit(self, commit: ProvedCommit) -> None:
        """Require a quorum's signatures on `commit`, and on each recovery that it includes."""
        checkpoint = commit.checkpoint
        if commit.holder >= self._manifest.server_count or not checkpoint.size:
            raise VerificationError(
                f"a commit has the holder {commit.holder} and the size {checkpoint.size}"
            )
        self.verify_certificate(checkpoint)
        for item in commit.recoveries or ():
            leaf_hash = hash_ledger_leaf(item.payload, item.verdict)
            verify_inclusion(leaf_hash, item.index, checkpoint.size, item.proof, checkpoint.root)
            if not self._is_recovery(decode_consensus_entry(item.payload), item.index):
                raise VerificationError(f"entry {item.index} is no recovery that a quorum signed")

    def verify_summary(self, commit: ProvedCommit, summary: CopySummary) -> None:
        """Require that the verified `commit` includes the close in `summary`, if that has one."""
        if summary.close is not None:
            _verify_close_inclusion(summary.close, commit.checkpoint)

    def verify_close(self, close: ProvenEntry) -> None:
        """Require that a quorum has committed `close`, under its own checkpoint."""
        self.verify_certificate(close.checkpoint)
        _verify_close_inclusion(close, close.checkpoint)


def _verify_close_inclusion(item: ProvenEntry, checkpoint: Checkpoint) -> None:
    leaf_hash = hash_ledger_leaf(item.payload, item.verdict)
    verify_inclusion(leaf_hash, item.index, checkpoint.size, item.proof, checkpoint.root)
    if not is_accepted_close(item.payload, item.verdict):
        raise VerificationError(f"entry {item.index} is no accepted close or cancellation")
