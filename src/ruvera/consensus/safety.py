"""Every decision to vote, sign or commit. It has no clock, no I/O and no cryptography.

The caller verifies the signatures of each view and certificate that it passes in. It releases a
vote or a signature only once the log, `term` and `lock` are durable. docs/ledger.md has the
argument. For each condition, tests/consensus/model shows what breaks without it.
"""

from collections.abc import Sequence
from typing import NamedTuple, Protocol

from ruvera.consensus.messages import Lock, View, Vote
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.election.checkpoint import Checkpoint, QuorumKind, count_required_signers
from ruvera.election.manifest import Manifest

FIRST_LOCK = Lock(term=0, size=0, root=EMPTY_ROOT, certificate=None)


class LogView(Protocol):
    """What the rules read of this server's log, which never drops an entry under `checkpoint`."""

    def has_prefix(self, size: int, root: bytes) -> bool:
        """Return whether the first `size` entries exist and have the Merkle root `root`."""

    def contradicts_lock(self, lock: Lock, size: int, root: bytes) -> bool:
        """Return whether this log has that prefix, and this server's `lock` differs within it."""

    def get_nonce(self, server: int, size: int) -> bytes:
        """Return the latest nonce of `server` in the first `size` entries, or an empty one."""

    def begins_view(self, view: View, size: int) -> bool:
        """Return whether the first entries of `view` follow its base, within `size` entries."""

    def get_recovery_digest(self, size: int) -> bytes:
        """Return the recovery digest of the election state after the first `size` entries."""


class Prefix(NamedTuple):
    """The first `size` entries of a log."""

    size: int
    root: bytes


def is_valid_rejoin(nonces: Sequence[bytes], nonce: bytes, previous_nonce: bytes) -> bool:
    """Return whether `nonce` may follow `nonces`, which are its server's earlier ones in a log."""
    replaces_latest_nonce = previous_nonce == (nonces[-1] if nonces else b"")
    is_new_nonce = nonce not in (b"", *nonces)
    return replaces_latest_nonce and is_new_nonce


def is_valid_view(manifest: Manifest, view: View) -> bool:
    """Return whether the votes of `view` support its base. `sign_round` checks their nonces."""
    base, votes = view.base, view.votes
    has_quorum = len({vote.server for vote in votes}) >= count_required_signers(manifest, view.kind)
    is_base_highest = all(vote.rank <= base.rank for vote in votes)
    has_enough_data = view.kind is not QuorumKind.FULL_START or (
        sum(not vote.has_data for vote in votes) < manifest.disk_majority
    )
    is_base_proved = (
        base in list_locks(base.certificate) if base.certificate else base == FIRST_LOCK
    )
    return has_quorum and is_base_highest and has_enough_data and is_base_proved


def list_locks(certificate: Checkpoint) -> list[Lock]:
    """Return the prefixes that `certificate` proves to be prepared in its term."""
    prefixes = [
        (certificate.size, certificate.root),
        (certificate.next_size, certificate.next_root),
    ]
    return [Lock(certificate.term, size, root, certificate) for size, root in prefixes if size > 0]


class Safety:
    """The state of one process. The constructor takes what an earlier process has stored.

    `required_prefix` is in every log that this process signs.
    """

    def __init__(
        self,
        manifest: Manifest,
        server: int,
        nonce: bytes,
        *,
        term: int,
        lock: Lock,
        has_data: bool,
        has_recovery_consent: bool,
        required_prefix: Prefix | None = None,
        may_discard_commits: bool = False,
        is_initialized_late: bool = False,
    ) -> None:
        self.manifest, self.server, self.nonce = manifest, server, nonce
        self.term = term
        # The highest certificate whose entries this server holds.
        self.lock = lock
        self.has_data = has_data
        self.has_recovery_consent = has_recovery_consent
        self.required_prefix = required_prefix
        # Whether the operator's consent extends to commits that no reachable server supplies.
        self.may_discard_commits = has_recovery_consent and may_discard_commits
        # Whether the log was declared complete at a time when the election may have had commits.
        self.is_initialized_late = is_initialized_late
        # Whether a peer has proved a commit that this server lacks. The caller stores that proof.
        self.lacks_proved_commit = False
        # The certificate of the longest committed prefix.
        self.checkpoint: Checkpoint | None = None
        self.is_member = False
        self.view: View | None = None
        # The longest log that this process has signed in `term`.
        self.signed_prefix: Prefix | None = None

    def enter_term(self, term: int) -> None:
        """Stop signing in the terms before `term`."""
        if term > self.term:
            self.term, self.view, self.signed_prefix = term, None, None

    def detect_rollback(self, recorded_commit: Prefix, owner: int, log: LogView) -> None:
        """Stop counting as data if `log` lacks `recorded_commit`, or is that of another server."""
        if owner != self.server or not log.has_prefix(*recorded_commit):
            self.has_data = False

    def may_vote(self, kind: QuorumKind, is_candidate_intact: bool = False) -> bool:
        """Return whether this process is entitled to a vote of `kind`.

        An intact candidate has data and no consent to a recovery. An operator consents because
        data was lost, so without such a candidate the start must be recorded as a recovery.
        """
        may_start = not self.lacks_proved_commit and (
            not self.has_recovery_consent or is_candidate_intact
        )
        may_recover = not self.lacks_proved_commit or self.may_discard_commits
        return {
            QuorumKind.MEMBERS: self.is_member,
            QuorumKind.COLD_START: self.has_data and not self.is_initialized_late and may_start,
            QuorumKind.FULL_START: may_start,
            QuorumKind.RECOVERY: self.has_recovery_consent and may_recover,
        }[kind]

    def cast_vote(
        self, term: int, kind: QuorumKind, is_candidate_intact: bool = False
    ) -> Vote | None:
        """Enter `term` and return the vote to sign, or None if this process may not vote."""
        if term <= self.term or not self.may_vote(kind, is_candidate_intact):
            return None
        self.enter_term(term)
        return Vote(self.server, self.nonce, *self.lock.rank, self.has_data)

    def may_rejoin(self, previous_nonce: bytes) -> bool:
        """Return whether this process may sign that it replaces `previous_nonce`."""
        return previous_nonce != self.nonce

    def accept_view(self, view: View) -> bool:
        """Enter the term of `view`, and return whether to follow its leader."""
        if view.term < self.term or not is_valid_view(self.manifest, view):
            return False
        self.enter_term(view.term)
        self.view = view
        return True

    def adopt_certificate(self, certificate: Checkpoint, log: LogView) -> None:
        """Lock and commit as much of `certificate` as `log` holds."""
        # A lock that contradicts a commit outranks it only if a recovery has reused terms.
        if log.contradicts_lock(self.lock, certificate.size, certificate.root):
            self.lock = FIRST_LOCK
        for lock in list_locks(certificate):
            if lock.rank > self.lock.rank and log.has_prefix(lock.size, lock.root):
                self.lock = lock
        committed = Prefix(certificate.size, certificate.root)
        committed_size = self.checkpoint.size if self.checkpoint else 0
        if committed.size <= committed_size or not log.has_prefix(*committed):
            return
        self.checkpoint = certificate
        if log.get_nonce(self.server, committed.size) == self.nonce:
            self.is_member = self.has_data = True
            self.has_recovery_consent = False
            self.is_initialized_late = self.may_discard_commits = False

    def sign_round(
        self, prefix: Prefix, prepared: Checkpoint | None, log: LogView
    ) -> Checkpoint | None:
        """Return the certificate to sign, without signatures, or None if that is unsafe.

        It prepares `prefix`, and commits what the adopted certificate `prepared` has prepared.
        """
        view = self.view
        if view is None or not log.has_prefix(*prefix):
            return None
        statement = build_statement(view, prefix, prepared, log)
        is_locked = prepared is None or (
            prepared.term == view.term
            and self.lock.rank >= (view.term, statement.size)
            and _extends(log, prefix, Prefix(statement.size, statement.root))
        )
        is_growing = (
            _extends(log, prefix, self.signed_prefix)
            if self.signed_prefix
            else self._extends_base(view, prefix, log)
        )
        is_latest_process = log.get_nonce(self.server, prefix.size) == self.nonce
        keeps_required_prefix = not self.required_prefix or _extends(
            log, prefix, self.required_prefix
        )
        is_entitled = self._is_entitled(view, statement.kind)
        if is_locked and is_growing and is_latest_process and keeps_required_prefix and is_entitled:
            self.signed_prefix = prefix
            return statement
        return None

    def _extends_base(self, view: View, prefix: Prefix, log: LogView) -> bool:
        base = view.base
        has_base = log.has_prefix(base.size, base.root)
        is_beyond_base = log.begins_view(view, prefix.size)
        are_voters_latest = view.kind is not QuorumKind.MEMBERS or all(
            log.get_nonce(vote.server, base.size) == vote.nonce for vote in view.votes
        )
        return has_base and is_beyond_base and are_voters_latest

    def _is_entitled(self, view: View, kind: QuorumKind) -> bool:
        if kind is QuorumKind.MEMBERS:
            return self.is_member
        return any(vote.server == self.server and vote.nonce == self.nonce for vote in view.votes)


def build_statement(
    view: View, prefix: Prefix, prepared: Checkpoint | None, log: LogView
) -> Checkpoint:
    """Return the unsigned certificate of a round. It has the view's kind until the first commit."""
    kind = QuorumKind.MEMBERS if prepared and prepared.size else view.kind
    size, root = (prepared.next_size, prepared.next_root) if prepared else (0, EMPTY_ROOT)
    return Checkpoint(view.term, size, root, b"", kind, *prefix, log.get_recovery_digest(size))


def _extends(log: LogView, prefix: Prefix, earlier: Prefix) -> bool:
    return earlier.size <= prefix.size and log.has_prefix(*earlier)
