"""Orders commits, also those that contradict each other after a recovery.

Restored key directories can reuse terms, so a dropped branch may have the later term. But it lacks
the Recovered entry that dropped it, and a quorum has signed that entry.
"""

from collections.abc import Sequence
from functools import lru_cache, partial

from ruvera.consensus.log import Log
from ruvera.consensus.messages import ProvedCommit, ProvedRecovery
from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.consensus.rejoin import is_recorded_recovery
from ruvera.crypto.merkle import verify_inclusion
from ruvera.election.checkpoint import hash_ledger_leaf, verify_checkpoint
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError

MAX_CACHED_VERIFICATIONS = 64


def prove_commit(log: Log, holder: int) -> ProvedCommit | None:
    """Return the latest commit of `log`, which is that of the server `holder`."""
    if log.checkpoint is None:
        return None
    entries = [log.prove_entry(i) for i in log.recovery_indexes if i < log.committed_size]
    recoveries = [ProvedRecovery(e.index, e.payload, e.verdict, e.proof) for e in entries]
    return ProvedCommit(holder, log.checkpoint, tuple(recoveries))


def select_latest_commit(commits: Sequence[ProvedCommit]) -> ProvedCommit:
    """Return the first of `commits` that no other supersedes.

    A commit is superseded by one with all its recoveries and more, and otherwise by a higher rank.
    """
    histories = {commit.history for commit in commits}
    known = [history for history in histories if history is not None]
    dropped = {history for history in known if any(history < other for other in known)}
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
