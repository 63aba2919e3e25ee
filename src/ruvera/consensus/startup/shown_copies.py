"""The copies of the ledger that servers, trustees and mirrors have shown to one process."""

from typing import NamedTuple

from ruvera.consensus.branches import is_retired, is_superseded, prove_commit
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import CopySummary, ProvedCommit
from ruvera.consensus.mirror_slices import get_history

# Anyone can upload each certificate that ever existed.
MAX_ANONYMOUS_COPY_COUNT = 32


class Holder(NamedTuple):
    """The index of a server or of a trustee. A mirror has neither."""

    server: int | None = None
    trustee: int | None = None


MIRROR = Holder()


class ShownCopy(NamedTuple):
    """The verified latest commit of `holder`."""

    holder: Holder
    commit: ProvedCommit
    summary: CopySummary


class ShownCopies:
    """The latest copy of each server and trustee, and the mirrors' copies by root."""

    def __init__(self, context: ReplicaContext) -> None:
        # The roots of the commits and locks that a transfer has found to contradict a commit here.
        self.contradicting_roots: set[bytes] = set()
        self._context = context
        self._identified_copies: dict[Holder, ShownCopy] = {}
        self._anonymous_copies: dict[bytes, ShownCopy] = {}
        self._own_commit: ProvedCommit | None = None

    def get_own_commit(self) -> ProvedCommit | None:
        """Return the latest commit of this server."""
        log = self._context.log
        if (self._own_commit and self._own_commit.checkpoint) is not log.checkpoint:
            self._own_commit = prove_commit(log, self._context.server_index)
        return self._own_commit

    def add_copy(self, copy: ShownCopy, kept_root: bytes | None) -> None:
        """Record `copy`. An excess of mirrors' copies never evicts the one with `kept_root`."""
        if copy.holder != MIRROR:
            self._identified_copies[copy.holder] = copy
            return
        copies, root = self._anonymous_copies, copy.commit.checkpoint.root
        known = copies.get(root, copy)
        copies[root] = max(copy, known, key=lambda item: item.summary.close is not None)

        def compute_priority(root: bytes) -> tuple[int, ...]:
            _, commit, summary = item = copies[root]
            is_closed, recovery_count = summary.close is not None, len(get_history(commit))
            size = commit.checkpoint.size
            return root == kept_root, self.would_drop(item), is_closed, recovery_count, size

        if len(copies) > MAX_ANONYMOUS_COPY_COUNT:
            del copies[min(copies, key=compute_priority)]

    def clear_copies(self) -> None:
        """Forget all copies, since this server is a member of a ledger that commits."""
        self.contradicting_roots.clear()
        self._identified_copies.clear()
        self._anonymous_copies.clear()

    def list_copies(self) -> list[ShownCopy]:
        """Return the copies of servers and trustees, and then those of mirrors."""
        return [*self._identified_copies.values(), *self._anonymous_copies.values()]

    def list_mirror_commits(self) -> list[ProvedCommit]:
        """Return the distinct commits of trustees and mirrors."""
        commits = (item.commit for item in self.list_copies() if item.holder.server is None)
        return list({commit.checkpoint.root: commit for commit in commits}.values())

    def is_committed(self, commit: ProvedCommit) -> bool:
        """Return whether this server has committed all entries of `commit`."""
        log, checkpoint = self._context.log, commit.checkpoint
        is_covered = checkpoint.size <= log.committed_size
        return is_covered and log.has_prefix(checkpoint.size, checkpoint.root)

    def has_committed_close(self) -> bool:
        """Return whether this server has committed a close or a cancellation."""
        _, closed_index, _ = self._context.log.summarize_commits()
        return closed_index is not None

    def would_drop(self, copy: ShownCopy) -> bool:
        """Return whether this server's commits neither include nor have retired `copy`."""
        root, is_closed = copy.commit.checkpoint.root, copy.summary.close is not None
        ledger = self._context.log.summarize_commits()
        return not (self.is_committed(copy.commit) or is_retired(root, is_closed, ledger))

    def may_extend_log(self, commit: ProvedCommit) -> bool:
        """Return False if `commit` is known to contradict this server's, or to add nothing."""
        is_contradicting = commit.checkpoint.root in self.contradicting_roots
        return not is_contradicting and may_extend(commit, self.get_own_commit())


def may_extend(commit: ProvedCommit, prefix: ProvedCommit | None) -> bool:
    """Return False if the sizes, terms or recoveries rule out that `commit` extends `prefix`."""
    return prefix is None or (
        commit.checkpoint.size > prefix.checkpoint.size
        and is_superseded(prefix, commit)
        and (commit.history is None or get_history(prefix) <= commit.history)
    )
