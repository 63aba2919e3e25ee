"""The officer's `amend` commands."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime, timedelta
from pathlib import Path

import click

from ruvera.admin.amending import Amender
from ruvera.admin.amendment_session import AmendmentSession
from ruvera.admin.codes_file import FIXED_COLUMNS, CodeRow, CodesFile
from ruvera.admin.helpdesk import find_amended_members
from ruvera.admin.member import Member, is_email_address, normalize_text, validate_member
from ruvera.admin.member_columns import NameColumns
from ruvera.admin.officer_key import get_default_key_path, load_officer_key
from ruvera.archive.amendments import read_lost_amendments
from ruvera.audit.certificate import describe_amendment
from ruvera.cli import officer_support
from ruvera.cli.checkpoint_file import detect_rollback, require_no_rollback
from ruvera.cli.client_support import (
    format_time,
    get_election_directory,
    manifest_option,
    print_line,
)
from ruvera.cli.election_format import (
    any_manifest_option,
    is_archived,
)
from ruvera.cli.ledger_source import open_ledger_source, record_option
from ruvera.client.amendments import AmendmentRejectedError
from ruvera.election.amendments import MAX_CLOSES_AT_S, Amended, AmendmentKind
from ruvera.election.manifest import Manifest
from ruvera.election.rule_text import describe_quorums
from ruvera.errors import InputError, RuveraError
from ruvera.text.count_format import format_count
from ruvera.text.time_format import load_time_zone

# A cluster that reserves the member ends within this time.
MEMBER_TIMEOUT_S = 300.0
_LOSS_CAUSE = "the ledger had a later change or a ballot by then"


@click.group("amend")
def amend_group() -> None:
    """Extend voting, or change a code or the electorate."""


@amend_group.command("extend")
@click.argument("time_text", metavar="TIME")
@manifest_option
@officer_support.officer_key_option
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def extend_voting(
    time_text: str, manifest: Manifest, officer_key_path: Path | None, is_confirmed: bool
) -> None:
    """Close later, at a TIME such as 2030-03-02T12:00+01:00.

    This is possible until the grace ends. In an outage, the command waits for the servers.
    """
    closes_at_s, time_zone = _parse_closing_time(time_text), load_time_zone(manifest.time_zone)
    session = create_session(manifest, officer_key_path)
    if closes_at_s <= manifest.closes_at_s:
        raise InputError(
            f"TIME is not after the manifest's {format_time(manifest.closes_at_s, time_zone)}, "
            "and the closing time can never be brought forward"
        )
    if not is_confirmed:
        click.confirm(
            f"Close at {format_time(closes_at_s, time_zone)}, which is "
            f"{timedelta(seconds=round(closes_at_s - manifest.closes_at_s))} after the manifest's "
            "time? This cannot be undone.",
            abort=True,
        )
    amendment = session.extend_voting(closes_at_s)
    _print_commit(amendment, f"voting closes at {format_time(closes_at_s, time_zone)}")
    session.synchronize_if_idle()


_member_ids_argument = click.argument("member_ids", metavar="MEMBER_ID...", nargs=-1, required=True)


def _define_withdrawal_command(kind: AmendmentKind, help_text: str, effect: str) -> None:
    @amend_group.command(kind, help=f"{help_text}\n\nA ballot that is already counted stands.")
    @_member_ids_argument
    @manifest_option
    @officer_support.codes_option
    @officer_support.officer_key_option
    def withdraw_codes(
        member_ids: tuple[str, ...],
        manifest: Manifest,
        codes: CodesFile,
        officer_key_path: Path | None,
    ) -> None:
        def withdraw_code(amender: Amender, member_id: str) -> None:
            _print_commit(amender.withdraw_code(kind, member_id), f"{member_id} {effect}")

        _amend_rows(manifest, officer_key_path, codes, member_ids, withdraw_code)


_define_withdrawal_command(
    AmendmentKind.REVOKE,
    "Invalidate a code. The member stays in the electorate.",
    "has no valid code, and no counted ballot",
)
_define_withdrawal_command(
    AmendmentKind.REMOVE,
    "Remove a member from the electorate.",
    "is removed, and has no counted ballot",
)


@amend_group.command("reissue")
@_member_ids_argument
@click.option("--email", help="The member's corrected email address.")
@manifest_option
@officer_support.codes_option
@officer_support.officer_key_option
def reissue_codes(
    member_ids: tuple[str, ...],
    email: str | None,
    manifest: Manifest,
    codes: CodesFile,
    officer_key_path: Path | None,
) -> None:
    """Replace a code with a new one.

    A ballot that is already counted stands.
    """
    if email is not None:
        email = normalize_text(email)
        _validate_email(email)
        if len(member_ids) > 1:
            raise InputError(f"--email corrects one member, but {len(member_ids)} are named")

    def reissue_code(amender: Amender, member_id: str) -> None:
        effect = "has a new code; the old one is invalid, and no ballot was counted under it"
        amendment, new_row = amender.reissue_code(member_id, email)
        if amender.has_cleared_postal_mark(amendment):
            effect += ". The postal mark is cleared, so do not count this member's paper ballot"
        _print_grant(codes, amendment, new_row, f"{member_id} {effect}")

    _amend_rows(manifest, officer_key_path, codes, member_ids, reissue_code)


@amend_group.command("add")
@click.argument("member_id")
@click.option("--name", default="", help="The member's name.")
@click.option("--email", default="", help="The member's email address.")
@click.option("--column", multiple=True, metavar="NAME=VALUE", help="A cell of another column.")
@click.option("--allow-similar", is_flag=True, help="Add a member who resembles another one.")
@click.option(
    "--same-person",
    "is_same_person",
    is_flag=True,
    help="Confirm that another computer's addition of this ID was for this person.",
)
@manifest_option
@officer_support.codes_option
@officer_support.officer_key_option
def add_member(
    member_id: str,
    name: str,
    email: str,
    column: tuple[str, ...],
    allow_similar: bool,
    is_same_person: bool,
    manifest: Manifest,
    codes: CodesFile,
    officer_key_path: Path | None,
) -> None:
    """Add a member to the electorate, and issue a code."""
    if codes.is_email_the_id and is_email_address(normalize_text(member_id)):
        email = email or member_id
    other_columns = codes.columns[len(FIXED_COLUMNS) :]
    values = officer_support.parse_assignments(column, other_columns)
    other_cells = [normalize_text(values.get(item, "")) for item in other_columns]
    name = NameColumns(other_columns).complete_name(normalize_text(name), other_cells)
    member = Member(normalize_text(member_id), name, normalize_text(email))
    validate_member(member, "".join(other_cells))
    _validate_email(member.email)
    amender = Amender(create_session(manifest, officer_key_path), codes)
    amendment, row = amender.add_member(
        member, other_cells, allows_similar=allow_similar, is_same_person=is_same_person
    )
    _print_grant(codes, amendment, row, f"{member.member_id} is a member")


@amend_group.command("resume")
@manifest_option
@officer_support.officer_key_option
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def resume_voting(manifest: Manifest, officer_key_path: Path | None, is_confirmed: bool) -> None:
    """After a recovery, restore the amendments that it dropped, and let voting resume.

    Run it on each computer that has made amendments, and confirm only on the last one.
    """
    if manifest.officer_key is None:
        click.echo("No recovery awaits the officer.")
        return
    session = create_session(manifest, officer_key_path)
    require_no_rollback(manifest, "voting can resume")
    with session.open_step():
        recovery_digest = session.recovery.digest
    if recovery_digest is None:
        click.echo("No recovery awaits the officer.")
        if lost_count := session.lost_count:
            raise RuveraError(
                f"the ledger lacks {format_count(lost_count, 'amendment')} of "
                f"{session.history.path}; repeat those that are still needed"
            )
        return
    if session.document.is_new:
        print_line(
            f"{session.history.path} did not exist before the recovery, so amendments may be "
            "missing."
        )
    if not is_confirmed:
        click.confirm(
            f"The ledger has {format_count(len(session.log.entries), 'amendment')}, which "
            "`ruvera amend list` shows. Are these all, so that voting may resume?",
            abort=True,
        )
    session.resume_voting(recovery_digest)
    click.echo(f"Voting has resumed with {format_count(len(session.log.entries), 'amendment')}.")


@amend_group.command("list")
@any_manifest_option
@officer_support.optional_codes_option
@record_option
def list_amendments(manifest: Manifest, codes: CodesFile | None, record_path: Path | None) -> None:
    """Print the amendments and their effect; with --codes, also the members' IDs."""
    log = open_ledger_source(manifest, record_path).get_amendments()
    if is_archived(manifest):
        losses = read_lost_amendments(get_election_directory().resolve().parent, manifest)
    else:
        losses = officer_support.open_history(manifest).read_document().lost
    member_ids = find_amended_members(codes, log, losses) if codes else {}
    for amendment in log.entries:
        _print_entry(amendment, _describe_change(manifest, amendment, member_ids.get(amendment)))
    for amendment in losses:
        _print_loss(_describe_change(manifest, amendment, member_ids.get(amendment)), _LOSS_CAUSE)
    click.echo(f"Closes: {format_time(log.closes_at_s, load_time_zone(manifest.time_zone))}")
    quorums = describe_quorums(manifest.questions, log.member_count)
    click.echo(f"Quorum: {quorums} of {log.member_count:,} members")


def _amend_rows(
    manifest: Manifest,
    key_path: Path | None,
    codes: CodesFile,
    member_ids: Sequence[str],
    amend_row: Callable[[Amender, str], None],
) -> None:
    rows = codes.find_members(member_ids)
    amender = Amender(create_session(manifest, key_path), codes)
    rejected_count = 0
    for row in rows:
        try:
            amend_row(amender, row.member.member_id)
        except AmendmentRejectedError as error:
            rejected_count += 1
            print_line(f"{row.member.member_id} is unchanged: {error}.", err=True)
    if rejected_count:
        raise AmendmentRejectedError(f"{rejected_count} of {len(rows)} amendments were rejected")


def _validate_email(email: str) -> None:
    if email and not is_email_address(email):
        raise InputError(f"--email {email!r} is not one email address")


def create_session(manifest: Manifest, key_path: Path | None) -> AmendmentSession:
    """Return the session of the running command, which prints what it restores or waits for."""
    key = load_officer_key(key_path or get_default_key_path(get_election_directory()), manifest)
    history, observer = officer_support.open_history(manifest), _PrintingObserver(manifest)
    # Last, so that no extension waits for it, and the stored checkpoint covers the amendments.
    click.get_current_context().call_on_close(lambda: detect_rollback(manifest))
    return AmendmentSession(manifest, key, history, MEMBER_TIMEOUT_S, observer)


class _PrintingObserver:
    """The AmendmentObserver of a command."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest

    def report_delay(self, cause: str) -> None:
        print_line(f"Still trying: {cause}", err=True)

    def report_restoration(self, amendment: Amended) -> None:
        description = _describe_change(self._manifest, amendment)
        _print_commit(amendment, f"{description}; restored after a recovery")

    def report_loss(self, amendment: Amended, cause: str) -> None:
        advice = "Repeat it if it is still needed; `ruvera amend list --codes` names the member"
        _print_loss(_describe_change(self._manifest, amendment), f"{cause}. {advice}")


def _describe_change(manifest: Manifest, amendment: Amended, member_id: str | None = None) -> str:
    suffix = f", member_id {member_id}" if member_id else ""
    return describe_amendment(amendment, manifest.time_zone) + suffix


def _print_loss(description: str, cause: str) -> None:
    print_line(f"Lost in a recovery: {description}; {cause}.", err=True)


def _parse_closing_time(text: str) -> int:
    try:
        closes_at = datetime.fromisoformat(text)
    except ValueError:
        closes_at = None
    if closes_at is None or closes_at.tzinfo is None:
        raise InputError(
            f"TIME is {text!r}, expected a date and time with a UTC offset, such as "
            "2030-03-02T12:00+01:00"
        )
    if not time.time() < closes_at.timestamp() < MAX_CLOSES_AT_S:
        raise InputError(f"TIME ({closes_at}) must be in the future, and before the year 3000")
    return int(closes_at.timestamp())


def _print_entry(amendment: Amended, description: str) -> None:
    print_line(f"Amendment {amendment.sequence}: {description}.")


@contextmanager
def _name_commit_on_output_error(amendment: Amended) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise RuveraError(
            f"amendment {amendment.sequence} has taken effect, but the output failed: {error}. The "
            "command stopped there; see `ruvera amend list --codes` and `ruvera roll lookup`"
        ) from error


def _print_commit(amendment: Amended, description: str) -> None:
    with _name_commit_on_output_error(amendment):
        _print_entry(amendment, description)


def _print_grant(codes: CodesFile, amendment: Amended, row: CodeRow, description: str) -> None:
    _print_commit(amendment, description)
    with _name_commit_on_output_error(amendment):
        officer_support.print_fields(codes.columns, row.cells)
        click.echo(f"The code is saved in {codes.amendments_path}.")
