"""One connection to the officer's SMTP server, and the meaning of its replies."""

import asyncio
import re
import ssl
from contextlib import suppress
from typing import NamedTuple

import aiosmtplib

from ruvera.admin.mail.settings import MailSettings, parse_mailbox
from ruvera.errors import InputError, RuveraError

TIMEOUT_S = 120.0
_QUIT_TIMEOUT_S = 1.0
_AUTHENTICATION_REQUIRED = 530
_ENHANCED_STATUS_PATTERN = re.compile(r"[45]\.\d{1,3}\.\d{1,3}\b")


class SmtpUnavailableError(RuveraError):
    """No connection is possible now, and a later attempt may succeed."""


class Refusal(NamedTuple):
    """Why one message was not accepted, or may not have been. `reason` never has a code."""

    is_permanent: bool
    reason: str


def create_tls_context(settings: MailSettings) -> ssl.SSLContext:
    """Return the context that verifies the server's certificate and name."""
    try:
        return ssl.create_default_context(cafile=settings.ca_file or None)
    except OSError as error:
        raise InputError(f"cannot read ca_file {settings.ca_file}: {error}") from error


class SmtpConnection:
    """Sends messages one at a time."""

    def __init__(
        self, settings: MailSettings, tls_context: ssl.SSLContext, password: str | None
    ) -> None:
        self._server_name = f"the mail server {settings.host}:{settings.port}"
        self._sender = parse_mailbox("sender", settings.sender)[1]
        self._client = aiosmtplib.SMTP(
            hostname=settings.host,
            port=settings.port,
            username=settings.username or None,
            password=password,
            use_tls=settings.security == "tls",
            start_tls=settings.security == "starttls",
            tls_context=tls_context,
            timeout=TIMEOUT_S,
        )

    async def ensure_connected(self) -> None:
        """Connect and log in if necessary. Raise SmtpUnavailableError or InputError."""
        if self._client.is_connected:
            return
        self._client.close()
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
        try:
            # One timer for the message is cheaper than the library's two for each command.
            async with asyncio.timeout(TIMEOUT_S):
                await self._client.sendmail(
                    self._sender, [address], data, mail_options=options, timeout=None
                )
        except aiosmtplib.SMTPNotSupported:
            return Refusal(True, "the mail server takes only ASCII addresses")
        except aiosmtplib.SMTPSenderRefused as error:
            if _is_permanent(error):
                raise self._create_sender_error(error) from error
            return Refusal(False, _describe_error(error))
        except aiosmtplib.SMTPRecipientsRefused as error:
            [refusal] = error.recipients
            if refusal.code == _AUTHENTICATION_REQUIRED:
                raise self._create_sender_error(refusal) from error
            return Refusal(_is_permanent(refusal), _describe_error(refusal))
        except aiosmtplib.SMTPResponseException as error:
            # A content filter's reply may quote the link, so only its numbers are kept.
            match = _ENHANCED_STATUS_PATTERN.match(error.message)
            status = f"{error.code} {match[0]}" if match else error.code
            return Refusal(_is_permanent(error), f"{status} in reply to the message's content")
        except (aiosmtplib.SMTPException, OSError):
            self._client.close()  # A late reply would be taken for that to the next message.
            return Refusal(False, "the connection was lost or timed out")
        return None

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
    if isinstance(error, aiosmtplib.SMTPResponseException):
        return " ".join([str(error.code), *error.message.split()])[:200]
    return str(error).removesuffix(".") or type(error).__name__
