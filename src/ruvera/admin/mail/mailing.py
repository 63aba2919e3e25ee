"""One mailing: which members it has, what each still needs, and the file for letters."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import astuple

from ruvera.admin.codes_file import FIXED_COLUMNS, MEMBER_COLUMNS, CodeRow, CodesFile, build_columns
from ruvera.admin.csv_output import escape_cell, format_rows, iterate_part_paths, write_csv_parts
from ruvera.admin.helpdesk import CodeStatus
from ruvera.admin.mail.delivery_log import DeliveryLog, GrantId
from ruvera.admin.mail.ledger_view import LedgerView
from ruvera.admin.mail.settings import encode_address
from ruvera.admin.mail.template import MessageKind
from ruvera.admin.new_member import find_unknown_reissues
from ruvera.admin.row_warnings import MAX_LISTED_ROWS
from ruvera.election.amendments import AmendmentKind
from ruvera.election.credentials import has_valid_checksum
from ruvera.errors import InputError


class RecipientState(Enum):
    """The state of a member whom a mailing addresses."""

    UNSENT = auto()
    SENT = auto()
    REJECTED = auto()
    NO_ADDRESS = auto()


# A member who has voted has the state None.
StateCounts = Counter[RecipientState | CodeStatus | None]
# A member in these states is due a message, but has neither an email nor a letter.
_UNSENT_STATES = (
    RecipientState.UNSENT,
    CodeStatus.OUTDATED,
    CodeStatus.NOT_GRANTED,
    CodeStatus.DAMAGED,
)


class MailingReport(NamedTuple):
    """The number of members in each state, and the parts of the file for letters.

    `unsent_paths` list the members who are due a message and got none, and `unsent_rows` are the
    first of them: the ID, the name, the address and the reason.
    """

    counts: StateCounts
    letter_paths: list[Path]
    unsent_rows: list[list[str]]
    unsent_paths: list[Path]


def get_mailing_name(kind: MessageKind, round_number: int, view: LedgerView) -> str:
    """Return the name under which each code is sent once."""
    if kind is MessageKind.REMINDER:
        return f"reminder-{round_number}"
    if kind is MessageKind.RECOVERY:
        if not view.recoveries:
            raise InputError("the ledger has no recovery, so no ballot was dropped")
        return f"recovery-{view.recoveries[-1].recovery_id.hex()[:8]}"
    if kind is MessageKind.CANCELLATION:
        return kind.value
    # An invitation that already had the reissued code makes another message needless.
    return "invitation"


@dataclass(frozen=True)
class Mailing:
    """The messages of `kind`. A cancellation goes to all members, and has no code.

    Every other kind goes only to the non-voters with a valid code.
    """

    kind: MessageKind
    codes: CodesFile
    view: LedgerView
    deliveries: DeliveryLog
    page_url: str
    letters_path: Path
    unsent_path: Path

    def iterate_rows(self) -> Iterator[CodeRow]:
        """Yield the latest row of each member who may be a recipient."""
        codes = self.codes
        if self.kind is not MessageKind.REISSUE:
            return codes.iterate_rows()
        if indexes := find_unknown_reissues(codes, self.view.log):
            return (
                row
                for row in codes.iterate_rows()
                if row.is_amended or not has_valid_checksum(row.code) or row.voter_index in indexes
            )
        # Only a look-up by ID is certain to include the imported row among the versions.
        return iter(codes.find_members([row.member.member_id for row in codes.read_candidates([])]))

    def get_state(self, row: CodeRow) -> RecipientState | CodeStatus | None:
        """Return the recipient's state, or why the code is not sent, or None for a voter."""
        status = self.view.non_voters.get_status(row, checks_code=True)
        if self.kind is MessageKind.CANCELLATION and status is not CodeStatus.DAMAGED:
            if (voter_index := self._find_member_index(row)) is None:
                return status
            if row.lacks_reissue(self.view.log, voter_index):
                return CodeStatus.OUTDATED
        elif status is not CodeStatus.VALID:
            return status
        delivery = self.deliveries.get_delivery(self.get_grant_id(row))
        if delivery is not None and delivery.rejection is None:
            return RecipientState.SENT
        if encode_address(row.member.email) is None:
            return RecipientState.NO_ADDRESS
        return RecipientState.UNSENT if delivery is None else RecipientState.REJECTED

    def get_grant_id(self, row: CodeRow) -> GrantId:
        """Return the identifier of the valid code in `row`."""
        history = self.view.log.get_history(row.voter_index)
        return GrantId(row.voter_index, history[-1].nonce if history else b"")

    def get_message_kind(self, row: CodeRow) -> MessageKind:
        """Return the template for the valid code in `row`. An added member gets an invitation."""
        if self.kind not in (MessageKind.INVITATION, MessageKind.REISSUE):
            return self.kind
        history = self.view.log.get_history(row.voter_index)
        is_reissued = history and history[-1].kind is AmendmentKind.REISSUE
        return MessageKind.REISSUE if is_reissued else MessageKind.INVITATION

    def count_states(self) -> StateCounts:
        """Return the number of members in each state."""
        return Counter(map(self.get_state, self.iterate_rows()))

    def write_letters(self) -> MailingReport:
        """Replace the files of the members who need a letter, and of those who got nothing."""
        counts: StateCounts = Counter()
        columns = build_columns([*self.codes.columns[len(FIXED_COLUMNS) :], "reason"])
        letter_paths = _replace_csv(self.letters_path, columns, self._generate_letter_rows(counts))
        log = self.view.log
        unknown_rows = [
            ["", "", "", f"voter {index} was {CodeStatus.UNKNOWN_ADDITION.value}"]
            for index in self.view.non_voters.list_unknown_additions()
            if log.has_key(index) or self.kind is MessageKind.CANCELLATION
        ]
        counts[CodeStatus.UNKNOWN_ADDITION] += len(unknown_rows)
        has_unsent = any(counts[state] for state in _UNSENT_STATES)
        rows = self._generate_unsent_rows() if has_unsent else iter(())
        first_rows = list(islice(all_rows := chain(unknown_rows, rows), MAX_LISTED_ROWS))
        escaped_rows = (map(escape_cell, row) for row in chain(first_rows, all_rows))
        unsent_paths = _replace_csv(self.unsent_path, [*MEMBER_COLUMNS, "reason"], escaped_rows)
        return MailingReport(counts, letter_paths, first_rows, unsent_paths)

    def _find_member_index(self, row: CodeRow) -> int | None:
        voter_index = row.find_voter_index(self.view.log)
        return voter_index if voter_index is None or self.view.log.is_member(voter_index) else None

    def _generate_letter_rows(self, counts: StateCounts) -> Iterator[list[str]]:
        for row in self.iterate_rows():
            state = self.get_state(row)
            counts[state] += 1
            if state is RecipientState.NO_ADDRESS:
                reason = "invalid address" if row.member.email else "no address"
            elif state is RecipientState.REJECTED:
                delivery = self.deliveries.get_delivery(self.get_grant_id(row))
                reason = escape_cell(f"rejected: {delivery and delivery.rejection}")
            else:
                continue
            yield [*row.replace_link(self.page_url), reason]

    def _generate_unsent_rows(self) -> Iterator[list[str]]:
        for row in self.iterate_rows():
            state = self.get_state(row)
            # A row whose addition the ledger lacks is no member's.
            is_no_member = state is CodeStatus.NOT_GRANTED and self._find_member_index(row) is None
            if state in _UNSENT_STATES and not is_no_member:
                reason = f"code: {state.value}" if isinstance(state, CodeStatus) else "not sent yet"
                yield [*astuple(row.member), reason]


def _replace_csv(path: Path, columns: list[str], rows: Iterable[Iterable[str]]) -> list[Path]:
    for part_path in takewhile(Path.exists, iterate_part_paths(path)):
        part_path.unlink()
    return write_csv_parts(path, columns, format_rows(rows))
