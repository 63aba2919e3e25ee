"""The one rule by which a recovery chooses its ledger.

A consenting server votes only if its commits include or have retired each copy that a running
server, trustee or mirror has shown, or else if its operator has named the root to keep. No server
truncates a commit, and only its voters sign a recovery, so the recovered ledger then extends those
commits. Terms never decide: they only order the transfers.

A named root drops no copy that has a close or a cancellation, and a trustee's only with the waiver.
Nor does any recovery drop a close that only a running server's key directory proves.
"""

from ruvera.consensus.branches import (
    describe_branch,
    is_dropped_by,
    lacks_recovery,
    summarize_copy,
)
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import ProvedCommit
from ruvera.consensus.mirror_slices import get_history
from ruvera.consensus.startup.shown_copies import MIRROR, Holder, ShownCopies, ShownCopy, may_extend
from ruvera.consensus.store import KeptBranch

MAX_LISTED_BRANCH_COUNT = 8

_KEEP_REMEDY = (
    "Stop all servers, move the data directory aside on each that is no holder of the branch to "
    "keep, and run `ruvera recover --keep ROOT` on all. Add --discard-unavailable-commits {}, "
    "and --without-trustees if a trustee holds another one"
)
_DISCARD_CONDITION = "if no server holds that branch, or all that do began with an empty directory"


class BranchChoice:
    """Without a consent to a recovery, it only records the copies."""

    def __init__(self, context: ReplicaContext) -> None:
        self.copies = ShownCopies(context)
        self._context = context
        self._kept_branch = context.store.read_kept_branch()
        self._are_trustees_waived = context.store.read_trustee_waiver()
        # By server, the commit that its key directory proves and its data directory lacks.
        self._lost_commits: dict[int, ProvedCommit] = {}
        # The peers whose key directory proves a close that their data directory lacked.
        self._lost_close_holders: set[int] = set()

    @property
    def kept_root(self) -> bytes | None:
        """The root that the operator's consent names, if any."""
        branch = self._kept_branch if self._context.safety.has_recovery_consent else None
        return None if branch is None else branch.root

    @property
    def is_pending(self) -> bool:
        """Whether this server's consent must wait for entries, or for its operator's choice."""
        return self._find_obstacle() is not None

    @property
    def may_discard_lost_commit(self) -> bool:
        """Whether the consent lets a server that began with an empty directory vote as it is.

        A mirror's copy that lacks the key directory's commit may be any branch, so it needs a name.
        """
        context = self._context
        if not context.safety.may_discard_commits:
            return False
        if self.kept_root is not None or not self.copies.list_mirror_commits():
            return True
        record = context.key_directory.read_record()
        return context.log.has_prefix(record.committed_size, record.committed_root)

    def add_copy(self, copy: ShownCopy) -> None:
        """Record the verified `copy`."""
        self.copies.add_copy(copy, self.kept_root)
        self.record_commit(copy.commit)

    def record_commit(self, commit: ProvedCommit | None) -> None:
        """Store the verified `commit` if it has the named root, whose size is otherwise unknown."""
        if commit is None or commit.recoveries is None or commit.checkpoint.root != self.kept_root:
            return
        if self._kept_branch is not None and self._kept_branch.commit is None:
            self._kept_branch = KeptBranch(self._kept_branch.root, commit)
            self._context.store.write_kept_branch(self._kept_branch)
            self._context.store.flush_writes()

    def record_lost_commit(self, server: int, commit: ProvedCommit) -> None:
        """Record the verified `commit` in the key directory of `server`."""
        self._lost_commits[server] = commit

    def record_lost_close(self, server: int) -> None:
        """Record that `server` has proved a committed close from its key directory."""
        self._lost_close_holders.add(server)

    def clear_copies(self) -> None:
        """Forget all copies, since this server is a member of a ledger that commits."""
        self.copies.clear_copies()
        self._lost_commits.clear()
        self._lost_close_holders.clear()

    def find_kept_commit(self) -> ProvedCommit | None:
        """Return the commit with the named root, once this server has committed its entries."""
        commit = self._kept_branch.commit if self._kept_branch and self.kept_root else None
        return commit if commit is not None and self.copies.is_committed(commit) else None

    def may_merge_root(self, root: bytes) -> bool:
        """Return False for any other `root` until this server has committed the named one."""
        return self.kept_root in (None, root) or self.find_kept_commit() is not None

    def may_fetch_commit(self, commit: ProvedCommit) -> bool:
        """Return whether merging `commit`, which is final, is consistent with the consent."""
        root = commit.checkpoint.root
        if not self._context.safety.has_recovery_consent:
            return True
        if self.kept_root is None:
            return not self._is_dropped(commit)
        return (
            self.may_merge_root(root)
            and self.copies.may_extend_log(commit)
            and (root == self.kept_root or not self._is_dropped(commit))
        )

    def describe_blocker(self) -> str | None:
        """Say what the operators must decide while `is_pending`."""
        obstacle = self._find_obstacle()
        return obstacle and f"recovery needs a choice: {obstacle}. {self.describe_branches()}"

    def describe_branches(self, needs_discard_consent: bool = False) -> str:
        """Name each branch with its ballots and its holders, and say how to keep one."""
        context, copies, own = self._context, self.copies, self.copies.get_own_commit()
        branches: dict[bytes, list[ShownCopy]] = {}
        if own is not None:
            summary = summarize_copy(context.log)
            branches[own.checkpoint.root] = [ShownCopy(Holder(context.server_index), own, summary)]
        for copy in copies.list_copies():
            if own is not None and copies.is_committed(copy.commit):
                branches[own.checkpoint.root].append(copy)
            elif copies.would_drop(copy):
                branches.setdefault(copy.commit.checkpoint.root, []).append(copy)
        groups = sorted(
            branches.values(), key=lambda x: (x[0].holder == MIRROR, -x[0].commit.checkpoint.size)
        )
        lines = [self._describe_group(group) for group in groups[:MAX_LISTED_BRANCH_COUNT]]
        if (omitted_count := len(groups) - len(lines)) > 0:
            lines.append(f"{omitted_count} more")
        remedy = _KEEP_REMEDY.format("in any case" if needs_discard_consent else _DISCARD_CONDITION)
        return f"Branches: {'; '.join(lines) or 'none so far'}. {remedy}"

    def _describe_group(self, group: list[ShownCopy]) -> str:
        manifest, (_, commit, summary) = self._context.manifest, group[0]
        holders = {copy.holder for copy in group}
        names = [f"server {x.name}" for i, x in enumerate(manifest.servers) if Holder(i) in holders]
        trustees = enumerate(manifest.trustees)
        names += [f"trustee {x.name}" for i, x in trustees if Holder(trustee=i) in holders]
        names += ["a mirror"] * (MIRROR in holders)
        is_closed = any(copy.summary.close for copy in group)
        notes = ["closed or cancelled"] * is_closed
        if self._lacks_recovery(commit):
            notes.append("lacks a recovery that a key directory proves")
        return describe_branch(commit.checkpoint, summary.ballot_count, names, notes)

    def _find_obstacle(self) -> str | None:
        if not self._context.safety.has_recovery_consent:
            return None
        copies, own = self.copies, self.copies.get_own_commit()
        dropped = [copy for copy in copies.list_copies() if copies.would_drop(copy)]
        if obstacle := self._describe_lost_close():
            return obstacle
        if self.kept_root is not None:
            return self._find_obstacle_to_named_root(dropped)
        if own is not None and self._is_dropped(own):
            return "an earlier recovery may have dropped entries of this server's ledger"
        # OfferTable has the wait for a server's commit that may extend this log.
        for holder, commit, _ in dropped:
            is_awaited = copies.may_extend_log(commit) and self.may_fetch_commit(commit)
            if holder.server is None or not is_awaited:
                return "another copy of the ledger has entries that this server lacks"
        return None

    def _describe_lost_close(self) -> str | None:
        """A server that has signed a close itself already signs no log without that one."""
        context, holders = self._context, sorted(self._lost_close_holders)
        if not holders or context.safety.required_prefix or self.copies.has_committed_close():
            return None
        return (
            "this server's ledger lacks a signed close or cancellation, which no recovery drops. "
            f"The key directory of {context.manifest.servers[holders[0]].name} proves it, so put "
            "back a data directory or start a mirror that has it, and keep that branch"
        )

    def _find_obstacle_to_named_root(self, dropped: list[ShownCopy]) -> str | None:
        context, kept_commit = self._context, self.find_kept_commit()
        if kept_commit is None:
            return "this server's ledger lacks the root that --keep names"
        close, is_closed = context.safety.required_prefix, summarize_copy(context.log).close
        if (close and not context.has_signed_close) or (
            not is_closed and any(copy.summary.close for copy in dropped)
        ):
            return "the named branch lacks a signed close or cancellation, which no recovery drops"
        # No recovery changes a signed close, so the trustees' sets are then settled.
        needs_trustees = not self._are_trustees_waived and close is None
        if needs_trustees and any(copy.holder.trustee is not None for copy in dropped):
            return "the named branch lacks entries of a trustee, which needs --without-trustees"
        if context.log.committed_size > kept_commit.checkpoint.size and any(
            may_extend(commit, kept_commit) and not self.copies.may_extend_log(commit)
            for _, commit, _ in dropped
        ):
            return "several branches may extend the root that --keep names"
        return None

    def _is_dropped(self, commit: ProvedCommit) -> bool:
        """Return whether `commit` needs a name, since it lacks a key directory's recovery.

        An operator who restores a backup has chosen that, as far as it may precede the recovery.
        """
        context = self._context
        if not (context.safety.has_data or context.provenance.has_old_data):
            return self._lacks_recovery(commit)
        return any(is_dropped_by(commit, other) for other in self._lost_commits.values())

    def _lacks_recovery(self, commit: ProvedCommit) -> bool:
        histories = map(get_history, self._lost_commits.values())
        return any(lacks_recovery(commit.history, history) for history in histories)
