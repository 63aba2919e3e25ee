"""One connection to the officer's SMTP server, and the meaning of its replies."""

import asyncio
import re
import ssl
from contextlib import suppress
from typing import Any, NamedTuple

import aiosmtplib

from ruvera.admin.mail.settings import MailSettings, parse_mailbox
from ruvera.errors import InputError, RuveraError
from ruvera.text.control_characters import remove_control_characters

# RFC 5321, section 4.5.3.2.6: a server may take this long to accept a message.
TIMEOUT_S = 600.0
_CONNECTION_TIMEOUT_S = 120.0
_QUIT_TIMEOUT_S = 1.0
_MAILBOX_UNAVAILABLE = 450
_AUTHENTICATION_REQUIRED = 530
_SIZE_EXCEEDED = 552
_ENHANCED_STATUS_PATTERN = re.compile(r"[45]\.\d{1,3}\.\d{1,3}\b")
# RFC 3463: the subjects 1 and 2 are the address and the mailbox.
_RECIPIENT_STATUS_PATTERN = re.compile(r"4\.[12]\.")


class SmtpUnavailableError(RuveraError):
    """No connection is possible now, and a later attempt may succeed."""


class Refusal(NamedTuple):
    """Why one message was not accepted, or may not have been. `reason` never has a code.

    With `needs_new_session`, it was certainly not accepted, and may be at once on a new connection.
    """

    is_permanent: bool
    reason: str
    needs_new_session: bool = False


class _Client(aiosmtplib.SMTP):
    """Reports a deferral of EHLO. The library's fallback to HELO would lose STARTTLS and AUTH."""

    async def ehlo(self, **options: Any) -> aiosmtplib.SMTPResponse:
        try:
            return await super().ehlo(**options)
        except aiosmtplib.SMTPHeloError as error:
            if _is_permanent(error):
                raise
            raise aiosmtplib.SMTPResponseException(error.code, error.message) from error


def create_tls_context(settings: MailSettings) -> ssl.SSLContext:
    """Return the context that verifies the server's certificate and name."""
    try:
        context = ssl.create_default_context(cafile=settings.ca_file or None)
    except OSError as error:
        raise InputError(f"cannot read ca_file {settings.ca_file}: {error}") from error
    if settings.ca_file:
        # Python 3.13 sets this flag, which refuses an authority from a plain `openssl req -x509`.
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


class SmtpConnection:
    """Sends messages one at a time."""

    def __init__(
        self, settings: MailSettings, tls_context: ssl.SSLContext, password: str | None
    ) -> None:
        self._server_name = f"the mail server {settings.host}:{settings.port}"
        self._sender = parse_mailbox("sender", settings.sender)[1]
        self._is_used = False
        self._client = _Client(
            hostname=settings.host,
            port=settings.port,
            username=settings.username or None,
            password=password,
            use_tls=settings.security == "tls",
            start_tls=settings.security == "starttls",
            tls_context=tls_context,
            timeout=_CONNECTION_TIMEOUT_S,
        )

    async def ensure_connected(self) -> None:
        """Connect and log in if necessary. Raise SmtpUnavailableError or InputError."""
        if self._client.is_connected:
            return
        self._client.close()
        self._is_used = False
        try:
            await self._client.connect()
        except (aiosmtplib.SMTPException, OSError) as error:
            message = f"cannot use {self._server_name}: {_describe_error(error)}"
            if isinstance(error, ssl.SSLError) or isinstance(error.__cause__, ssl.SSLError):
                raise InputError(f"{message}; check host, port, security and ca_file") from error
            if _is_permanent(error):
                raise InputError(f"{message}; check the settings and the password") from error
            raise SmtpUnavailableError(message) from error

    async def send_message(self, address: str, data: bytes) -> Refusal | None:
        """Return None once the server has accepted `data`. Raise InputError if it accepts none."""
        options = [] if address.isascii() else ["SMTPUTF8"]
        is_reused, self._is_used = self._is_used, True
        try:
            # One timer for the message is cheaper than the library's two for each command.
            async with asyncio.timeout(TIMEOUT_S):
                await self._client.sendmail(
                    self._sender, [address], data, mail_options=options, timeout=None
                )
        except aiosmtplib.SMTPNotSupported:
            return Refusal(True, "the mail server takes only ASCII addresses")
        except aiosmtplib.SMTPSenderRefused as error:
            # The command MAIL also has the message's size and the option SMTPUTF8.
            if is_reused or not _is_permanent(error):
                return await self._end_session(_describe_error(error), is_reused)
            if error.code != _SIZE_EXCEEDED and not options:
                raise self._create_sender_error(error) from error
            return Refusal(True, _describe_error(error))
        except aiosmtplib.SMTPRecipientsRefused as error:
            [refusal] = error.recipients
            if refusal.code == _AUTHENTICATION_REQUIRED:
                raise self._create_sender_error(refusal) from error
            return await self._handle_reply(refusal, _describe_error(refusal), is_reused)
        except aiosmtplib.SMTPResponseException as error:
            if error.code == aiosmtplib.SMTPStatus.invalid_response:
                self._client.close()  # The rest of this reply would be taken for the next one.
                return Refusal(False, "the mail server's reply is malformed")
            # A content filter's reply may quote the link, so only its numbers are kept.
            match = _ENHANCED_STATUS_PATTERN.match(error.message)
            status = f"{error.code} {match[0]}" if match else error.code
            reason = f"{status} in reply to the message's content"
            return await self._handle_reply(error, reason, is_reused)
        except (aiosmtplib.SMTPException, OSError):
            self._client.close()  # A late reply would be taken for that to the next message.
            return Refusal(False, "the connection was lost or timed out")
        return None

    async def _handle_reply(
        self, reply: aiosmtplib.SMTPResponseException, reason: str, is_reused: bool
    ) -> Refusal:
        if _is_permanent(reply):
            return Refusal(True, reason)
        if reply.code == _MAILBOX_UNAVAILABLE or _RECIPIENT_STATUS_PATTERN.match(reply.message):
            return Refusal(False, reason)
        return await self._end_session(reason, is_reused)

    async def _end_session(self, reason: str, is_reused: bool) -> Refusal:
        """Disconnect after a refusal whose cause may be a limit on the messages of one session."""
        await self.close_connection()
        return Refusal(False, reason, needs_new_session=is_reused)

    async def close_connection(self) -> None:
        """Disconnect, with the QUIT that servers expect of a legitimate sender."""
        with suppress(aiosmtplib.SMTPException, OSError):
            await self._client.quit(timeout=_QUIT_TIMEOUT_S)
        self._client.close()

    def _create_sender_error(self, error: Exception) -> InputError:
        return InputError(
            f"{self._server_name} refuses the sender {self._sender}: {_describe_error(error)}; "
            "check sender and username"
        )


def _is_permanent(error: Exception) -> bool:
    if isinstance(error, aiosmtplib.SMTPResponseException):
        return int(error.code) >= 500
    return not isinstance(error, ConnectionError | TimeoutError)


def _describe_error(error: Exception) -> str:
    """Return one line of valid Unicode. The library decodes a reply with surrogateescape."""
    text = str(error).removesuffix(".") or type(error).__name__
    if isinstance(error, aiosmtplib.SMTPResponseException):
        text = f"{error.code} {error.message}"[:200]
    text = text.encode(errors="surrogateescape").decode(errors="replace")
    return " ".join(remove_control_characters(text).split())
