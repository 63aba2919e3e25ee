"""Commits the amendments of members, and keeps the codes files consistent with them."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from random import SystemRandom
from secrets import token_bytes

from msgspec.structs import replace

from ruvera.admin import new_member
from ruvera.admin.amendment_session import AmendmentSession, name_commit_on_failure
from ruvera.admin.codes_file import CodeRow, CodesFile, build_row
from ruvera.admin.member import Member
from ruvera.admin.officer_key import (
    PersonMatch,
    compare_added_person,
    compute_member_tag,
    derive_added_credential,
    generate_addition_nonce,
)
from ruvera.client.amendments import AmendmentRejectedError
from ruvera.election.amendments import (
    NONCE_SIZE,
    Amended,
    AmendmentKind,
    AmendmentLog,
    sign_amendment,
)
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
            # A withdrawal gives nobody a code, so the ID suffices unless the persons differ.
            row, voter_index = self._find_member(log, member_id, is_same_person=True)
            return self._sign_change(log, kind, row.member, voter_index)

        with self._open_step():
            return self._commit_amendment(sign_withdrawal)

    def reissue_code(self, member_id: str, email: str | None = None) -> tuple[Amended, CodeRow]:
        """Replace the member's code, and the address if given. Return the amendment and the row."""

        def sign_reissue(log: AmendmentLog) -> Amended:
            row, voter_index = self._find_member(log, member_id)
            if email is None and row.lacks_reissue(log, voter_index):
                raise AmendmentRejectedError(
                    "another copy of the files has reissued this code, and may have corrected "
                    f"the address {row.member.email!r}. Use that copy, or state the member's "
                    "address with --email ADDRESS (--email '' for none)"
                )
            member = row.member if email is None else replace(row.member, email=email)
            credential = generate_credential(voter_index, SystemRandom())
            self._stage_row(member, row.other_cells, credential)
            return self._sign_change(log, AmendmentKind.REISSUE, member, voter_index, credential)

        with self._open_step():
            return self._commit_amendment(sign_reissue), self._codes.find_members([member_id])[0]

    def has_cleared_postal_mark(self, reissue: Amended) -> bool:
        """Return whether the member was a postal voter until the committed `reissue`."""
        history = self._session.log.get_history(reissue.voter_index)
        earlier = [item for item in history if item.sequence < reissue.sequence]
        return bool(earlier) and earlier[-1].kind is AmendmentKind.POSTAL

    def add_member(
        self,
        member: Member,
        other_cells: Sequence[str],
        *,
        allows_similar: bool = False,
        is_same_person: bool = False,
    ) -> tuple[Amended, CodeRow]:
        """Add `member` unless the ledger already has it, and return the amendment and the row.

        `is_same_person` confirms that an earlier addition of the ID was that of `member`.
        """
        codes, key = self._codes, self._session.officer_key

        def sign_addition(log: AmendmentLog) -> Amended:
            if staged_row and staged_row.member == member and staged_row.is_granted(log):
                history = log.get_history(staged_row.voter_index)
                if history[-1].kind is AmendmentKind.ADD:
                    return history[-1]
            # Another computer or an interrupted command may have added the member without a row.
            addition = self._find_addition(log, member)
            checked_member = new_member.check_new_member(
                codes, log, member, other_cells, allows_similar=allows_similar or bool(addition)
            )
            if addition:
                self._check_added_member(addition, member, is_same_person=is_same_person)
                credential = derive_added_credential(key, addition.voter_index, addition.nonce)
                self._stage_row(checked_member, other_cells, credential)
                return log.get_history(addition.voter_index)[-1]
            if not allows_similar:
                new_member.check_no_unknown_additions(codes, log)
                new_member.check_no_unknown_addresses(codes, log, member, other_cells)
            voter_index, nonce = log.index_count, generate_addition_nonce(key, member)
            credential = derive_added_credential(key, voter_index, nonce)
            self._stage_row(checked_member, other_cells, credential)
            return self._sign_change(log, AmendmentKind.ADD, member, voter_index, credential, nonce)

        with self._open_step():
            staged_row = codes.read_staged_row()
            amendment = self._commit_amendment(sign_addition)
            if amendment.kind is not AmendmentKind.ADD:
                log = self._session.log
                (row,) = codes.find_members([member.member_id])
                new_member.check_not_postal_voter(log, row.find_voter_index(log), member.member_id)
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

    def _find_member(
        self, log: AmendmentLog, member_id: str, *, is_same_person: bool = False
    ) -> tuple[CodeRow, int]:
        """Return the latest row, and the voter index that `log` shows to be the member's."""
        [row] = self._codes.find_members([member_id])
        latest = log.get_latest(self._compute_tag(row.member))
        voter_index = latest.voter_index if latest else row.find_voter_index(log)
        if voter_index is not None and log.is_member(voter_index):
            addition = self._find_addition(log, row.member)
            if addition and row.find_voter_index(log) != voter_index:
                self._check_added_member(addition, row.member, is_same_person=is_same_person)
            # The code's checksum covers the voter index.
            row.derive_public_key(log.manifest)
            return row, voter_index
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

    def _find_addition(self, log: AmendmentLog, member: Member) -> Amended | None:
        """Return the addition by which `member` is a member."""
        latest = log.get_latest(self._compute_tag(member))
        if latest is None or latest.kind is AmendmentKind.REMOVE:
            return None
        first = log.get_history(latest.voter_index)[0]
        return first if first.kind is AmendmentKind.ADD else None

    def _check_added_member(
        self, addition: Amended, member: Member, *, is_same_person: bool = False
    ) -> None:
        """Raise InputError if `addition` may have given the ID of `member` to another person."""
        match = compare_added_person(self._session.officer_key, addition.nonce, member)
        prefix = f"amendment {addition.sequence} added the member_id {member.member_id!r}"
        if match is PersonMatch.DIFFERENT:
            raise InputError(
                f"{prefix} with another name and address. If this is the same person, repeat that "
                "`amend add` here with its --name and --email; another person needs another ID"
            )
        if match is PersonMatch.UNCERTAIN and not is_same_person:
            raise InputError(
                f"{prefix}, possibly for another person: the name and the address are not both "
                "stated and equal. Check whom it added. For the same person, repeat that "
                "`amend add` here with --same-person; another person needs another ID"
            )

    def _compute_tag(self, member: Member) -> bytes:
        session = self._session
        return compute_member_tag(session.log.manifest, session.officer_key, member.member_id)

    def _stage_row(
        self, member: Member, other_cells: Sequence[str], credential: Credential
    ) -> None:
        self._codes.stage_row(build_row(member, other_cells, credential, self._codes.page_url))

    def _sign_change(
        self,
        log: AmendmentLog,
        kind: AmendmentKind,
        member: Member,
        voter_index: int,
        credential: Credential | None = None,
        nonce: bytes | None = None,
    ) -> Amended:
        member_tag, election_id = self._compute_tag(member), log.manifest.election_id
        latest = log.get_latest(member_tag)
        return sign_amendment(
            log.manifest,
            self._session.officer_key,
            log.next_sequence,
            kind,
            voter_index=voter_index,
            public_key=credential.derive_signing_key(election_id).public_key if credential else b"",
            member_tag=member_tag,
            nonce=nonce or token_bytes(NONCE_SIZE),
            previous_nonce=latest.nonce if latest else b"",
        )
