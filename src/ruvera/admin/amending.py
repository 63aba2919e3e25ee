"""Commits the officer's changes, and keeps the codes files consistent with them."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from ruvera.admin.amendment_history import AmendmentHistory
from ruvera.admin.codes_file import CodeRow, CodesFile, build_row
from ruvera.admin.member import Member, compute_id_key, split_name
from ruvera.admin.officer_key import derive_credential
from ruvera.client.amendments import AmendmentRejectedError, AmendmentSubmission
from ruvera.client.resumption import submit_resumption
from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import (
    Amended,
    AmendmentKind,
    AmendmentLog,
    sign_amendment,
    sign_resumption,
    verify_amendment,
)
from ruvera.errors import InputError, VerificationError


class Amender:
    """Each method returns after its amendment has committed, or raises RuveraError.

    It first restores the amendments of `history` that the ledger lacks, so that they keep their
    order, and calls `on_restore(amendment, rejection)` for each.
    """

    def __init__(
        self,
        log: AmendmentLog,
        officer_key: SigningKey,
        timeout_s: float,
        on_delay: Callable[[str], None],
        history: AmendmentHistory,
        on_restore: Callable[[Amended, str | None], None],
    ) -> None:
        self.history = history
        self._on_restore = on_restore
        self._is_restored = False
        self._officer_key = officer_key
        self._log = log
        self._timeout_s = timeout_s
        self._on_delay = on_delay
        self._sign = partial(sign_amendment, log.manifest, officer_key)
        self._derive_credential = partial(derive_credential, log.manifest, officer_key)

    def extend_voting(self, closes_at_s: int) -> Amended:
        """Move the closing time to the later Unix time `closes_at_s`."""
        return self._commit_amendment(
            lambda log: self._sign(log.next_sequence, AmendmentKind.EXTEND, closes_at_s=closes_at_s)
        )

    def withdraw_code(self, kind: AmendmentKind, row: CodeRow) -> Amended:
        """Commit an amendment of the kind REVOKE or REMOVE."""
        return self._commit_amendment(
            lambda log: self._sign(log.next_sequence, kind, voter_index=row.voter_index)
        )

    def reissue_code(
        self, codes: CodesFile, row: CodeRow, email: str | None = None
    ) -> tuple[Amended, CodeRow]:
        """Replace the code of `row`, and its address if given. Return the amendment and the row."""
        member = row.member if email is None else replace(row.member, email=email)
        amendment = self._commit_amendment(
            lambda log: self._sign_grant(
                AmendmentKind.REISSUE, member, log.next_sequence, row.voter_index
            )
        )
        return amendment, self._record_grant(codes, amendment, member, row.other_cells)

    def add_member(
        self, codes: CodesFile, member: Member, other_cells: Sequence[str]
    ) -> tuple[Amended, CodeRow]:
        """Add `member` unless the ledger already has it, and return the amendment and the row."""

        def sign_addition(log: AmendmentLog) -> Amended:
            sign_at = partial(self._sign_grant, AmendmentKind.ADD, member)
            # An interrupted or concurrent command may have added the member without a row here.
            for item in log.entries:
                is_added = item.kind is AmendmentKind.ADD and log.is_member(item.voter_index)
                if is_added and item == sign_at(item.sequence, item.voter_index):
                    return log.get_history(item.voter_index)[-1]
            return sign_at(log.next_sequence, log.index_count)

        amendment = self._commit_amendment(sign_addition)
        # A later reissue needs the row, even if the code has been revoked since the addition.
        row = self._record_grant(codes, amendment, member, other_cells)
        if not amendment.public_key:
            raise InputError(f"{member.member_id!r} is a member with a revoked code; reissue it")
        return amendment, row

    def restore_amendments(self) -> None:
        """Commit the amendments of `history` that a recovery has dropped. Codes stay the same."""
        if self._is_restored:
            return
        self.history.verify_writable()
        start = 0
        for stored in self.history.read_amendments():
            amendment = _find_same_change(self._log, start, stored) or self._restore_amendment(
                stored, start
            )
            start = amendment.sequence if amendment else start
        self._is_restored = True

    def resume_voting(self, recovery_digest: bytes) -> None:
        """Sign that the log, which must have been read after that recovery, lacks no amendment."""
        manifest, amendments = self._log.manifest, self._log.entries
        entry = sign_resumption(manifest, self._officer_key, recovery_digest, len(amendments))
        self.history.write_amendments(amendments)
        asyncio.run(submit_resumption(manifest, entry, self._timeout_s))

    def _restore_amendment(self, stored: Amended, start: int) -> Amended | None:
        """Return the amendment after the first `start` with the change of `stored`, if possible."""
        try:
            verify_amendment(self._log.manifest, stored)
        except VerificationError as error:
            raise InputError(f"{self.history.path} was changed: {error}") from error
        was_missing = False

        def sign_change(log: AmendmentLog) -> Amended:
            nonlocal was_missing
            if amendment := _find_same_change(log, start, stored):
                return amendment
            was_missing = True
            return self._sign(
                log.next_sequence,
                stored.kind,
                voter_index=stored.voter_index,
                public_key=stored.public_key,
                closes_at_s=stored.closes_at_s,
            )

        try:
            amendment = self._submit_amendment(sign_change)
        except AmendmentRejectedError as error:
            self._on_restore(stored, str(error))
            return None
        if was_missing:
            self._on_restore(amendment, None)
        return amendment

    def _sign_grant(
        self, kind: AmendmentKind, member: Member, sequence: int, voter_index: int
    ) -> Amended:
        credential = self._derive_credential(member.member_id, sequence, voter_index)
        public_key = credential.derive_signing_key().public_key
        return self._sign(sequence, kind, voter_index=voter_index, public_key=public_key)

    def _record_grant(
        self, codes: CodesFile, grant: Amended, member: Member, other_cells: Sequence[str]
    ) -> CodeRow:
        credential = self._derive_credential(member.member_id, grant.sequence, grant.voter_index)
        cells = build_row(member, other_cells, credential, codes.page_url)
        codes.append_row(cells)
        return CodeRow(cells)

    def _commit_amendment(self, sign: Callable[[AmendmentLog], Amended]) -> Amended:
        self.restore_amendments()
        amendment = self._submit_amendment(sign)
        self.history.write_amendments(self._log.entries)
        return amendment

    def _submit_amendment(self, sign: Callable[[AmendmentLog], Amended]) -> Amended:
        submission = AmendmentSubmission(self._log, sign)
        return asyncio.run(submission.wait_for_commit(self._timeout_s, self._on_delay))


def _find_same_change(log: AmendmentLog, start: int, stored: Amended) -> Amended | None:
    """Return the first amendment after `start` others that equals `stored` but for its number."""
    candidates = (log.entries[index] for index in range(start, len(log.entries)))
    return next((item for item in candidates if _get_change(item) == _get_change(stored)), None)


def _get_change(amendment: Amended) -> tuple[object, ...]:
    return amendment.kind, amendment.voter_index, amendment.public_key, amendment.closes_at_s


def check_new_member(
    codes: CodesFile, log: AmendmentLog, member: Member, *, allows_similar: bool
) -> None:
    """Raise InputError if `member` has a vote, or resembles a member who has."""
    id_key, email = compute_id_key(member.member_id.casefold()), member.email.casefold()
    codes.check_parts(log.manifest.roll_size)
    for row in codes.read_candidates(codes.index.find_by_keys(member.member_id, member.email)):
        other = row.member
        is_similar = compute_id_key(other.member_id.casefold()) == id_key or (
            email == other.email.casefold() != ""
            and split_name(other.name) == split_name(member.name)
        )
        if not is_similar or not log.is_member(row.voter_index):
            continue
        if other.member_id == member.member_id:
            raise InputError(
                f"{member.member_id!r} is already a member; `ruvera amend reissue` gives a new code"
            )
        if not allows_similar:
            raise InputError(
                f"{member.member_id!r} resembles the member {other.member_id!r} ({other.name!r}); "
                "pass --allow-similar if they are two members"
            )
