"""The officer's `amend` commands."""

import time
from collections.abc import Callable
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path

import click

from ruvera.admin.amending import Amender, check_new_member
from ruvera.admin.amendment_history import AmendmentHistory
from ruvera.admin.codes_file import FIXED_COLUMNS, CodeRow, CodesFile
from ruvera.admin.member import Member, is_email_address, normalize_text, validate_member
from ruvera.admin.officer_key import get_default_key_path, load_officer_key
from ruvera.audit.certificate import describe_amendment
from ruvera.cli import officer_support
from ruvera.cli.api_query import query_api
from ruvera.cli.client_support import (
    format_time,
    get_election_directory,
    manifest_option,
    print_line,
)
from ruvera.cli.ledger_source import open_ledger_source, record_option
from ruvera.client.amendments import AmendmentRejectedError
from ruvera.client.resumption import fetch_awaited_recovery
from ruvera.count_format import format_count
from ruvera.election.amendments import MAX_CLOSES_AT_S, Amended, AmendmentKind, AmendmentLog
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.time_format import load_time_zone

# A cluster that reserves the member ends within this time.
MEMBER_TIMEOUT_S = 300.0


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
    amender = _create_amender(AmendmentLog(manifest), officer_key_path, closes_at_s - time.time())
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
    amendment = amender.extend_voting(closes_at_s)
    _print_commit(amendment, f"voting closes at {format_time(closes_at_s, time_zone)}")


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
        def withdraw_code(amender: Amender, row: CodeRow) -> None:
            _print_commit(amender.withdraw_code(kind, row), f"{row.member.member_id} {effect}")

        _amend_rows(manifest, officer_key_path, codes.find_members(member_ids), withdraw_code)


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

    def reissue_code(amender: Amender, row: CodeRow) -> None:
        effect = "has a new code; the old one is invalid, and no ballot was counted under it"
        amendment, new_row = amender.reissue_code(codes, row, email)
        _print_grant(codes, amendment, new_row, f"{row.member.member_id} {effect}")

    _amend_rows(manifest, officer_key_path, codes.find_members(member_ids), reissue_code)


@amend_group.command("add")
@click.argument("member_id")
@click.option("--name", default="", help="The member's name.")
@click.option("--email", default="", help="The member's email address.")
@click.option("--column", multiple=True, metavar="NAME=VALUE", help="A cell of another column.")
@click.option("--allow-similar", is_flag=True, help="Add a member who resembles another one.")
@manifest_option
@officer_support.codes_option
@officer_support.officer_key_option
def add_member(
    member_id: str,
    name: str,
    email: str,
    column: tuple[str, ...],
    allow_similar: bool,
    manifest: Manifest,
    codes: CodesFile,
    officer_key_path: Path | None,
) -> None:
    """Add a member to the electorate, and issue a code."""
    member = Member(*map(normalize_text, (member_id, name, email)))
    other_columns = codes.columns[len(FIXED_COLUMNS) :]
    values = officer_support.parse_assignments(column, other_columns)
    other_cells = [normalize_text(values.get(item, "")) for item in other_columns]
    validate_member(member, "".join(other_cells))
    _validate_email(member.email)
    log = open_ledger_source(manifest).get_amendments()
    amender = _create_amender(log, officer_key_path)
    check_new_member(codes, log, member, allows_similar=allow_similar)
    amendment, row = amender.add_member(codes, member, other_cells)
    _print_grant(codes, amendment, row, f"{member.member_id} is a member")


@amend_group.command("resume")
@manifest_option
@officer_support.officer_key_option
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def resume_voting(manifest: Manifest, officer_key_path: Path | None, is_confirmed: bool) -> None:
    """After a recovery, restore the amendments that it dropped, and let voting resume.

    Repeat any missing amendment of another computer before you confirm.
    """
    recovery = query_api(manifest, None, fetch_awaited_recovery)
    if recovery.digest is None:
        click.echo("No recovery awaits the officer.")
        return
    log = open_ledger_source(manifest).get_amendments()
    amender = _create_amender(log, officer_key_path)
    amender.restore_amendments()
    if not amender.history.path.exists():
        print_line(f"{amender.history.path} does not exist, so no amendment was restored.")
    if not is_confirmed:
        click.confirm(
            f"The ledger has {format_count(len(log.entries), 'amendment')}, which "
            "`ruvera amend list` shows. Are these all, so that voting may resume?",
            abort=True,
        )
    amender.resume_voting(recovery.digest)
    click.echo(f"Voting has resumed with {format_count(len(log.entries), 'amendment')}.")


@amend_group.command("list")
@manifest_option
@officer_support.optional_codes_option
@record_option
def list_amendments(manifest: Manifest, codes: CodesFile | None, record_path: Path | None) -> None:
    """Print the amendments and their effect; with --codes, also the members' IDs."""
    log = open_ledger_source(manifest, record_path).get_amendments()
    member_ids = {
        amendment.sequence: row.member.member_id
        for row in (codes.iterate_rows() if codes else ())
        for amendment in log.get_history(row.voter_index)
    }
    for amendment in log.entries:
        member_id = member_ids.get(amendment.sequence)
        suffix = f", member_id {member_id}" if member_id else ""
        _print_commit(amendment, describe_amendment(amendment, manifest.time_zone) + suffix)
    click.echo(f"Closes: {format_time(log.closes_at_s, load_time_zone(manifest.time_zone))}")
    quorum = manifest.rules.compute_quorum(log.member_count)
    click.echo(f"Quorum: {format_count(quorum, 'ballot')} of {log.member_count:,} members")


def _amend_rows(
    manifest: Manifest,
    key_path: Path | None,
    rows: list[CodeRow],
    amend_row: Callable[[Amender, CodeRow], None],
) -> None:
    amender = _create_amender(open_ledger_source(manifest).get_amendments(), key_path)
    rejected_count = 0
    for row in rows:
        try:
            amend_row(amender, row)
        except AmendmentRejectedError as error:
            rejected_count += 1
            print_line(f"{row.member.member_id} is unchanged: {error}.", err=True)
    if rejected_count:
        raise AmendmentRejectedError(f"{rejected_count} of {len(rows)} amendments were rejected")


def _validate_email(email: str) -> None:
    if email and not is_email_address(email):
        raise InputError(f"--email {email!r} is not one email address")


def _create_amender(
    log: AmendmentLog, key_path: Path | None, timeout_s: float = MEMBER_TIMEOUT_S
) -> Amender:
    key_path = key_path or get_default_key_path(get_election_directory())
    return Amender(
        log,
        load_officer_key(key_path, log.manifest),
        timeout_s,
        lambda cause: print_line(f"Still trying: {cause}", err=True),
        AmendmentHistory(get_election_directory().resolve().parent, log.manifest),
        partial(_print_restoration, log.manifest),
    )


def _print_restoration(manifest: Manifest, amendment: Amended, rejection: str | None) -> None:
    description = describe_amendment(amendment, manifest.time_zone)
    if rejection is None:
        _print_commit(amendment, f"{description}; restored after a recovery")
    else:
        print_line(f"Lost in a recovery: {description}; {rejection}.", err=True)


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


def _print_commit(amendment: Amended, description: str) -> None:
    print_line(f"Amendment {amendment.sequence}: {description}.")


def _print_grant(codes: CodesFile, amendment: Amended, row: CodeRow, description: str) -> None:
    _print_commit(amendment, description)
    officer_support.print_fields(codes.columns, row.cells)
    click.echo(f"The code is saved in {codes.amendments_path}.")
