"""The officer's `mail` commands."""

import os
import shutil
import sys
from collections.abc import Awaitable, Callable
from datetime import timedelta
from functools import partial
from pathlib import Path
from typing import TypeVar

import click
import uvloop

from ruvera.admin.codes import check_private_path
from ruvera.admin.codes_file import MAIL_DIRECTORY_PREFIX, CodesFile
from ruvera.admin.helpdesk import CodeStatus
from ruvera.admin.mail.delivery_log import open_delivery_log
from ruvera.admin.mail.ledger_view import CancelledLedgerView, LedgerView
from ruvera.admin.mail.mailing import Mailing, MailingReport, RecipientState, get_mailing_name
from ruvera.admin.mail.message import SAMPLE_CODE, MessageComposer, MessageText
from ruvera.admin.mail.sender import MailSender
from ruvera.admin.mail.settings import MailSettings, encode_address, load_mail_settings
from ruvera.admin.mail.smtp import SmtpConnection, create_tls_context
from ruvera.admin.mail.template import BUILT_IN_DIRECTORY, MessageKind
from ruvera.cli.checkpoint_file import require_no_rollback
from ruvera.cli.client_support import get_election_directory, manifest_option, print_line
from ruvera.cli.officer_support import codes_option, open_history
from ruvera.cli.path_types import EXISTING_FILE
from ruvera.cli.termination import run_until_terminated
from ruvera.client.api import ApiClient
from ruvera.election.files import stage_directory
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, RuveraError
from ruvera.text.count_format import format_count

T = TypeVar("T")

PASSWORD_VARIABLE = "RUVERA_SMTP_PASSWORD"
_SAMPLE_REASON = "(the reason of the cancellation)"

_kind_argument = click.argument("kind", type=click.Choice(MessageKind, case_sensitive=False))
_settings_option = click.option(
    "--settings",
    type=EXISTING_FILE,
    default="mail.toml",
    show_default=True,
    callback=lambda _context, _parameter, path: load_mail_settings(path),
    help="The sender, the SMTP server and the rate limit.",
)
_member_option = click.option(
    "--member", "member_id", metavar="ID", help="Whose name and language to use.  [default: first]"
)
_language_option = click.option("--language", help="Use this language instead of the member's.")


@click.group("mail")
def mail_group() -> None:
    """Email invitations, reminders, reissued codes, and notices of a recovery or a cancellation.

    The SMTP password is read from RUVERA_SMTP_PASSWORD, or else from a prompt.
    """


@mail_group.command("templates")
@click.argument("output_directory", type=click.Path(file_okay=False, path_type=Path))
def write_templates(output_directory: Path) -> None:
    """Write the built-in templates, for editing."""
    with stage_directory(output_directory) as staging_directory:
        for path in BUILT_IN_DIRECTORY.glob("*.toml"):
            shutil.copyfile(path, staging_directory / path.name)
    click.echo(f"Wrote {output_directory}. Name it as template_directory in the mail settings.")


@mail_group.command("preview")
@_kind_argument
@manifest_option
@codes_option
@_settings_option
@_member_option
@_language_option
def preview_message(
    kind: MessageKind,
    manifest: Manifest,
    codes: CodesFile,
    settings: MailSettings,
    member_id: str | None,
    language: str | None,
) -> None:
    """Print a message, with a dummy code."""
    composer = MessageComposer(manifest, codes, settings)
    text = _compose_sample(composer, kind, manifest, codes, member_id, language)
    click.echo(f"From: {settings.sender}\nSubject: {text.subject}\n\n{text.body}", nl=False)


@mail_group.command("test")
@_kind_argument
@click.option("--to", "recipient", required=True, metavar="ADDRESS", help="Your own address.")
@manifest_option
@codes_option
@_settings_option
@_member_option
@_language_option
def send_test_message(
    kind: MessageKind,
    recipient: str,
    manifest: Manifest,
    codes: CodesFile,
    settings: MailSettings,
    member_id: str | None,
    language: str | None,
) -> None:
    """Send yourself a message, with a dummy code."""
    if (address := encode_address(recipient)) is None:
        raise InputError(f"--to {recipient!r} is not one email address")
    composer = MessageComposer(manifest, codes, settings)
    text = _compose_sample(composer, kind, manifest, codes, member_id, language)
    connection = SmtpConnection(settings, create_tls_context(settings), _read_password(settings))

    async def send_message() -> None:
        try:
            await connection.ensure_connected()
            data = composer.encode_message(text, address)
            if refusal := await connection.send_message(address, data):
                raise RuveraError(f"the mail server did not accept the message: {refusal.reason}")
        finally:
            await connection.close_connection()

    run_until_terminated(send_message())
    click.echo(f"The mail server accepted the message to {recipient}. Its code is a dummy.")


@mail_group.command("send")
@_kind_argument
@manifest_option
@codes_option
@_settings_option
@click.option(
    "--round",
    "round_number",
    type=click.IntRange(1, 999),
    help="The number of a further reminder.  [default: 1]",
)
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def send_messages(
    kind: MessageKind,
    manifest: Manifest,
    codes: CodesFile,
    settings: MailSettings,
    round_number: int | None,
    is_confirmed: bool,
) -> None:
    """Send the message to each non-voter who has not had it. Repeat the command to resume.

    A reissue goes only to the members of `amend reissue` and `amend add`. A cancellation goes
    to all members.
    """
    if round_number is not None and kind is not MessageKind.REMINDER:
        raise click.UsageError("--round applies only to a reminder")
    composer = MessageComposer(manifest, codes, settings)
    directory = codes.path.with_name(f"{MAIL_DIRECTORY_PREFIX}{manifest.digest.hex()[:16]}")
    check_private_path(directory, get_election_directory())
    require_no_rollback(manifest, "mail can be sent")
    view_class = CancelledLedgerView if kind is MessageKind.CANCELLATION else LedgerView
    view = view_class(manifest, codes, open_history(manifest))
    _run_with_api(manifest, view.refresh_view)
    name = get_mailing_name(kind, round_number or 1, view)
    with open_delivery_log(directory / f"{name}.sqlite", settings.connection_count) as deliveries:
        stem = kind if kind is MessageKind.REISSUE else name
        paths = (directory / f"{stem}-letters.csv", directory / f"{stem}-unsent.csv")
        mailing = Mailing(kind, codes, view, deliveries, composer.page_url, *paths)
        counts = mailing.count_states()
        earlier_count, sent_count, deferral_reason = counts[RecipientState.SENT], 0, ""
        if message_count := counts[RecipientState.UNSENT] + counts[RecipientState.REJECTED]:
            if not is_confirmed:
                _confirm_mailing(settings, message_count)
            create_connection = partial(
                SmtpConnection, settings, create_tls_context(settings), _read_password(settings)
            )
            with click.progressbar(
                length=message_count,
                label="Sending",
                show_pos=True,
                file=sys.stderr,
                update_min_steps=1 + message_count // 10_000,
            ) as bar:
                observer = _ProgressObserver(bar.update)
                sender = MailSender(mailing, composer, settings, create_connection, observer)
                report = _run_with_api(manifest, sender.send_mailing)
            sent_count, deferral_reason = sender.accepted_count, sender.deferral_reason
        else:
            report = mailing.write_letters()
    click.echo(f"Sent {format_count(sent_count, 'message')}; {earlier_count:,} sent earlier.")
    if kind is MessageKind.REMINDER and earlier_count and not sent_count:
        click.echo(f"For another reminder, pass --round {(round_number or 1) + 1}.")
    _print_report(report)
    _check_nobody_is_omitted(report, deferral_reason)


class _ProgressObserver:
    """The SendObserver of a command."""

    def __init__(self, update_bar: Callable[[int], None]) -> None:
        self._update_bar = update_bar

    def report_reply(self) -> None:
        self._update_bar(1)

    def report_retry(self, unsent_count: int, delay_s: float, reason: str) -> None:
        click.echo(err=True)
        print_line(f"{unsent_count:,} deferred ({reason}); next attempt in {delay_s:g} s", err=True)


def _run_with_api(manifest: Manifest, request: Callable[[ApiClient], Awaitable[T]]) -> T:
    async def run_request() -> T:
        async with ApiClient(manifest) as api:
            return await request(api)

    return run_until_terminated(run_request(), uvloop.new_event_loop)


def _compose_sample(
    composer: MessageComposer,
    kind: MessageKind,
    manifest: Manifest,
    codes: CodesFile,
    member_id: str | None,
    language: str | None,
) -> MessageText:
    row = codes.find_members([member_id])[0] if member_id else next(codes.iterate_rows())
    # A sample needs no server, so it knows only the extensions that this computer has seen.
    amendments = open_history(manifest).read_document().amendments
    closes_at_s = max([manifest.closes_at_s, *(item.closes_at_s for item in amendments)])
    language = composer.require_language(language) if language else None
    return composer.compose_text(kind, row, SAMPLE_CODE, closes_at_s, _SAMPLE_REASON, language)


def _read_password(settings: MailSettings) -> str | None:
    if not settings.username:
        return None
    password: str = os.environ.get(PASSWORD_VARIABLE) or click.prompt(
        f"SMTP password of {settings.username}", hide_input=True, err=True
    )
    return password


def _confirm_mailing(settings: MailSettings, message_count: int) -> None:
    duration = timedelta(seconds=round(message_count / settings.messages_per_second))
    click.confirm(
        f"Send {format_count(message_count, 'message')} through {settings.host}? At "
        f"{settings.messages_per_second:g} a second, this takes at least {duration}.",
        abort=True,
    )


def _print_report(report: MailingReport) -> None:
    counts, letter_paths = report.counts, report.letter_paths
    no_address_count = counts[RecipientState.NO_ADDRESS]
    if letter_count := no_address_count + counts[RecipientState.REJECTED]:
        click.echo(
            f"Send a letter to {format_count(letter_count, 'member')} ({no_address_count:,} "
            f"without a valid address, {counts[RecipientState.REJECTED]:,} rejected): "
            f"{', '.join(map(str, letter_paths))}"
        )
    if counts[None]:
        click.echo(f"Note: {counts[None]:,} omitted (ballot counted or deposited)", err=True)
    for status in CodeStatus:
        if counts[status]:
            click.echo(f"Note: {counts[status]:,} omitted (code: {status.value})", err=True)


def _check_nobody_is_omitted(report: MailingReport, deferral_reason: str) -> None:
    """Name the members who are due a message and got none, and then raise RuveraError."""
    if not report.unsent_rows:
        return
    for member_id, name, _, reason in report.unsent_rows:
        label = f"{member_id} {name}".strip() or "a member without a row"
        print_line(f"No message for {label} ({reason})", err=True)
    counts = report.counts
    lines = [f"some members got no message; all are in {', '.join(map(str, report.unsent_paths))}"]
    if unsent_count := counts[RecipientState.UNSENT]:
        lines.append(
            f"{format_count(unsent_count, 'message')} not sent yet ({deferral_reason}); "
            "repeat the command later"
        )
    if counts[CodeStatus.OUTDATED] or counts[CodeStatus.NOT_GRANTED]:
        lines.append(
            "For a code that this copy lacks, send from the copy that issued it, or run "
            "`ruvera amend reissue ID --email ADDRESS` here, and then `ruvera mail send reissue`"
        )
    if counts[CodeStatus.UNKNOWN_ADDITION]:
        lines.append("For a member without a row, repeat that `ruvera amend add` here")
    raise RuveraError("\n  ".join(lines))
