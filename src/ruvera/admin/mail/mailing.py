"""One mailing: which members it has, what each still needs, and the file for letters."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from ruvera.admin.codes_file import FIXED_COLUMNS, CodeRow, CodesFile, build_columns
from ruvera.admin.csv_output import escape_cell, format_rows, iterate_part_paths, write_csv_parts
from ruvera.admin.helpdesk import CodeStatus
from ruvera.admin.mail.delivery_log import DeliveryLog, GrantId
from ruvera.admin.mail.ledger_view import LedgerView
from ruvera.admin.mail.message import encode_address
from ruvera.admin.mail.template import MessageKind
from ruvera.election.amendments import AmendmentKind
from ruvera.errors import InputError


class RecipientState(Enum):
    """The state of a member whom a mailing addresses."""

    UNSENT = auto()
    SENT = auto()
    REJECTED = auto()
    NO_ADDRESS = auto()


# A member who has voted has the state None.
StateCounts = Counter[RecipientState | CodeStatus | None]


class MailingReport(NamedTuple):
    """The number of members in each state, and the parts of the file for letters."""

    counts: StateCounts
    letter_paths: list[Path]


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
    letters_path: Path

    def iterate_rows(self) -> Iterator[CodeRow]:
        """Yield the latest row of each member who may be a recipient."""
        if self.kind is MessageKind.REISSUE:
            return self.codes.read_candidates([])
        return self.codes.iterate_rows()

    def get_state(self, row: CodeRow) -> RecipientState | CodeStatus | None:
        """Return the recipient's state, or why the code is not sent, or None for a voter."""
        status = self.view.non_voters.get_status(row, checks_code=True)
        is_notified = self.kind is MessageKind.CANCELLATION and self._is_member(row)
        if status is not CodeStatus.VALID and not is_notified:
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
        """Replace `letters_path` with the rows of the recipients whom email does not reach."""
        counts: StateCounts = Counter()
        counts.update(self.view.non_voters.count_unknown_additions())
        for part_path in takewhile(Path.exists, iterate_part_paths(self.letters_path)):
            part_path.unlink()
        columns = build_columns([*self.codes.columns[len(FIXED_COLUMNS) :], "reason"])
        lines = format_rows(self._generate_letter_rows(counts))
        return MailingReport(counts, write_csv_parts(self.letters_path, columns, lines))

    def _is_member(self, row: CodeRow) -> bool:
        voter_index = row.find_voter_index(self.view.log)
        return voter_index is not None and self.view.log.is_member(voter_index)

    def _generate_letter_rows(self, counts: StateCounts) -> Iterator[list[str]]:
        for row in self.iterate_rows():
            state = self.get_state(row)
            counts[state] += 1
            if state is RecipientState.NO_ADDRESS:
                yield [*row.cells, "invalid address" if row.member.email else "no address"]
            elif state is RecipientState.REJECTED:
                delivery = self.deliveries.get_delivery(self.get_grant_id(row))
                yield [*row.cells, escape_cell(f"rejected: {delivery and delivery.rejection}")]
