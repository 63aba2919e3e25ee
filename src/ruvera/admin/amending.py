"""Commits the amendments of members, and keeps the codes files consistent with them."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from random import SystemRandom

from msgspec.structs import replace

from ruvera.admin import new_member
from ruvera.admin.amendment_session import AmendmentSession, name_commit_on_failure
from ruvera.admin.codes_file import CodeRow, CodesFile, build_row
from ruvera.admin.import_options import get_options_path
from ruvera.admin.member import Member
from ruvera.admin.officer_key import derive_added_credential, derive_legacy_credential
from ruvera.client.amendments import AmendmentRejectedError
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog
from ruvera.election.credentials import Credential, generate_credential
from ruvera.election.files import lock_path
from ruvera.errors import InputError
from ruvera.text.count_format import format_count


class Amender:
    """Each method returns after its amendment has committed, or raises RuveraError.

    All checks run when the amendment is signed, and so again if another one commits first.
    """

    def __init__(self, session: AmendmentSession, codes: CodesFile) -> None:
        self._session = session
        self._codes = codes

    def withdraw_code(self, kind: AmendmentKind, member_id: str) -> Amended:
        """Commit an amendment of the kind REVOKE or REMOVE."""

        def sign_withdrawal(log: AmendmentLog) -> Amended:
            _, voter_index = self._find_member(log, member_id)
            return self._session.sign_amendment(log.next_sequence, kind, voter_index=voter_index)

        with self._open_step():
            return self._commit_amendment(sign_withdrawal)

    def reissue_code(self, member_id: str, email: str | None = None) -> tuple[Amended, CodeRow]:
        """Replace the member's code, and the address if given. Return the amendment and the row."""

        def sign_reissue(log: AmendmentLog) -> Amended:
            row, voter_index = self._find_member(log, member_id)
            member = row.member if email is None else replace(row.member, email=email)
            credential = generate_credential(voter_index, SystemRandom())
            self._stage_row(member, row.other_cells, credential)
            return self._sign_grant(log, AmendmentKind.REISSUE, credential)

        with self._open_step():
            return self._commit_amendment(sign_reissue), self._codes.find_members([member_id])[0]

    def add_member(
        self, member: Member, other_cells: Sequence[str], *, allows_similar: bool = False
    ) -> tuple[Amended, CodeRow]:
        """Add `member` unless the ledger already has it, and return the amendment and the row."""
        codes = self._codes

        def sign_addition(log: AmendmentLog) -> Amended:
            if staged_row and staged_row.member == member and staged_row.is_granted(log):
                history = log.get_history(staged_row.voter_index)
                if history[-1].kind is AmendmentKind.ADD:
                    return history[-1]
            # Another computer or an interrupted command may have added the member without a row.
            credential = self._recognize_addition(log, member.member_id)
            checked_member = new_member.check_new_member(
                codes, log, member, other_cells, allows_similar=allows_similar or bool(credential)
            )
            if credential:
                self._stage_row(checked_member, other_cells, credential)
                return log.get_history(credential.voter_index)[-1]
            if not allows_similar:
                new_member.check_no_unknown_additions(codes, log)
                new_member.check_no_unknown_addresses(codes, log, member, other_cells)
            credential = self._create_first_credential(log, member.member_id)
            addition = self._sign_grant(log, AmendmentKind.ADD, credential)
            if (former_index := self._find_former_index(log, member.member_id)) is not None:
                self._session.record_former_index(addition.public_key, former_index)
            self._stage_row(checked_member, other_cells, credential)
            return addition

        with self._open_step():
            staged_row = codes.read_staged_row()
            amendment = self._commit_amendment(sign_addition)
            if amendment.kind is not AmendmentKind.ADD:
                raise InputError(
                    f"{member.member_id!r} is already a member, whose first code is revoked or "
                    "replaced; `ruvera amend reissue` gives a new one"
                )
            return amendment, codes.find_members([member.member_id])[0]

    @contextmanager
    def _open_step(self) -> Iterator[None]:
        # Two election directories have two histories, but may share the codes files.
        session = self._session
        # NFS can lock a directory, but no file that is open only for reading.
        directory = self._codes.path.resolve().parent
        is_locked = directory.samefile(session.history.pending_path.parent)
        lock = nullcontext() if is_locked else lock_path(directory, session.report_contention)
        with session.open_step(), lock:
            yield

    def _commit_amendment(self, sign: Callable[[AmendmentLog], Amended]) -> Amended:
        codes, has_signed = self._codes, False

        def finish_and_sign(log: AmendmentLog) -> Amended:
            nonlocal has_signed
            codes.publish_staged_row(log)
            amendment, has_signed = sign(log), True
            return amendment

        try:
            amendment = self._session.commit_amendment(finish_and_sign)
        except (AmendmentRejectedError, InputError):
            if has_signed:
                codes.discard_staged_row()
            raise
        with name_commit_on_failure(amendment):
            codes.publish_staged_row(self._session.log)
            codes.discard_staged_row()
        return amendment

    def _find_member(self, log: AmendmentLog, member_id: str) -> tuple[CodeRow, int]:
        """Return the latest row, and the voter index that `log` shows to be the member's."""
        [row] = self._codes.find_members([member_id])
        voter_index = row.find_voter_index(log)
        if voter_index is not None and log.is_member(voter_index):
            # The code's checksum covers the voter index.
            row.derive_public_key()
            return row, voter_index
        if credential := self._recognize_addition(log, row.member.member_id):
            return row, credential.voter_index
        cause = "the member was removed"
        if voter_index is None:
            cause = "this election's ledger lacks the member's addition; see `ruvera amend add`"
        for other in self._codes.find_near_matches(member_id):
            if (index := other.find_voter_index(log)) is not None and log.is_member(index):
                cause += f"; {other.member.member_id!r} is a member"
        if indexes := new_member.list_unknown_additions(self._codes, log):
            cause += (
                f"; another copy of the files has added {format_count(len(indexes), 'member')}, "
                "possibly this person"
            )
        raise AmendmentRejectedError(cause)

    def _recognize_addition(self, log: AmendmentLog, member_id: str) -> Credential | None:
        """Return the first credential of the member, if it was added and has no row for that."""
        voter_indexes = new_member.list_unknown_additions(self._codes, log)
        credential = self._search_additions(log, member_id, voter_indexes)
        if (
            credential is None
            and self._codes.identity_rule.case_sensitive_ids is None
            and self._search_additions(log, member_id.casefold(), voter_indexes)
        ):
            raise InputError(
                f"another copy of the files has added {member_id!r}, possibly in another case. "
                f"Copy its {get_options_path(self._codes.path).name} here, or first repeat that "
                f"addition here with the ID {member_id.casefold()!r}"
            )
        return credential

    def _find_former_index(self, log: AmendmentLog, member_id: str) -> int | None:
        """Return the last voter index of a removed member."""
        added_indexes = reversed(range(log.manifest.roll_size, log.index_count))
        removed_indexes = [index for index in added_indexes if not log.is_member(index)]
        credential = self._search_additions(log, member_id, removed_indexes)
        indexes = [row.find_voter_index(log) for row in self._codes.find_near_matches(member_id)]
        indexes.append(credential.voter_index if credential else None)
        return max(
            (item for item in indexes if item is not None and not log.is_member(item)), default=None
        )

    def _search_additions(
        self, log: AmendmentLog, member_id: str, voter_indexes: Sequence[int]
    ) -> Credential | None:
        session = self._session
        recovery_ids = [b"", *session.document.recovery_ids]
        for voter_index in voter_indexes:
            addition = log.get_history(voter_index)[0]
            for spelling in {member_id, self._codes.identity_rule.fold_id(member_id)}:
                arguments = (log.manifest, session.officer_key, spelling)
                for credential in (
                    derive_legacy_credential(*arguments, addition.sequence, voter_index),
                    *(
                        derive_added_credential(*arguments, voter_index, item)
                        for item in recovery_ids
                    ),
                ):
                    if credential.derive_signing_key().public_key == addition.public_key:
                        return credential
        return None

    def _create_first_credential(self, log: AmendmentLog, member_id: str) -> Credential:
        document, recoveries = self._session.document, self._session.recovery.recoveries
        credential = derive_added_credential(
            log.manifest,
            self._session.officer_key,
            self._codes.identity_rule.fold_id(member_id),
            log.index_count,
            recoveries[-1].recovery_id if recoveries else b"",
        )
        # Restored snapshots can drop an addition without leaving a recovery in the ledger.
        lost_keys = {item.public_key for item in (*document.dropped, *document.superseded)}
        if credential.derive_signing_key().public_key in lost_keys:
            return generate_credential(log.index_count, SystemRandom())
        return credential

    def _stage_row(
        self, member: Member, other_cells: Sequence[str], credential: Credential
    ) -> None:
        self._codes.stage_row(build_row(member, other_cells, credential, self._codes.page_url))

    def _sign_grant(
        self, log: AmendmentLog, kind: AmendmentKind, credential: Credential
    ) -> Amended:
        return self._session.sign_amendment(
            log.next_sequence,
            kind,
            voter_index=credential.voter_index,
            public_key=credential.derive_signing_key().public_key,
        )
