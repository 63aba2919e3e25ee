"""The officer's mail settings file."""

import re
from email.utils import unquote
from pathlib import Path
from typing import Annotated, Literal

import idna
import msgspec
from msgspec import Meta

from ruvera.admin.codes import LOOPBACK_HOSTS, validate_page_url
from ruvera.admin.member import is_email_address
from ruvera.admin.toml_file import load_toml
from ruvera.errors import InputError

_IMPLICIT_TLS_PORT = 465
# Quoted or encoded, and with the longest address, such a name fits a line of 998 bytes.
_MAX_DISPLAY_NAME_BYTES = 350
_MAILBOX_PATTERN = re.compile(r"[^<>]*<[^<>]+>|[^<>,]+")
_EXAMPLE_VALUES = {
    "sender": '"Example Federation <vote@example.org>"',
    "reply_to": '"help@example.org"',
    "host": '"smtp.example.org"',
    "port": "587",
    "security": '"starttls"',
    "username": '"vote@example.org"',
    "ca_file": '"ca.pem"',
    "messages_per_second": "10",
    "connection_count": "4",
    "retry_delays_s": "[10, 60, 300, 900]",
    "page_url": '"https://vote.example.org/"',
    "languages": '["de", "fr"]',
    "language_column": '"language"',
    "template_directory": '"mail-templates"',
}


class MailSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The keys of docs/mail-guide.md. `load_mail_settings` resolves the paths and `security`."""

    sender: str
    reply_to: str = ""
    host: Annotated[str, Meta(pattern=r"^[\w.:-]+\Z")]
    port: Annotated[int, Meta(ge=1, le=65535)] = 587
    security: Literal["starttls", "tls", "none"] | None = None
    username: str = ""
    ca_file: str = ""
    messages_per_second: Annotated[float, Meta(ge=0.001)] = 10
    connection_count: Annotated[int, Meta(ge=1, le=64)] = 4
    retry_delays_s: tuple[Annotated[float, Meta(ge=0, le=86_400)], ...] = (10, 60, 300, 900)
    page_url: str = ""
    languages: tuple[str, ...] = ()
    language_column: str = ""
    template_directory: str = ""

    def __post_init__(self) -> None:
        parse_mailbox("sender", self.sender)
        if self.reply_to:
            parse_mailbox("reply_to", self.reply_to)
        if self.page_url:
            validate_page_url(self.page_url)
        if self.security == "none" and self.host not in LOOPBACK_HOSTS:
            raise InputError(
                f'security is "none", which would expose the codes on their way to {self.host}; '
                'expected "starttls" or "tls", unless host is localhost'
            )


def load_mail_settings(path: Path) -> MailSettings:
    """Return the settings in `path`, whose own paths are relative to its directory."""
    settings = load_toml(path, MailSettings, _EXAMPLE_VALUES)
    return msgspec.structs.replace(
        settings,
        security=settings.security
        or ("tls" if settings.port == _IMPLICIT_TLS_PORT else "starttls"),
        ca_file=settings.ca_file and str(path.parent / settings.ca_file),
        template_directory=settings.template_directory
        and str(path.parent / settings.template_directory),
    )


def encode_address(text: str) -> str | None:
    """Return the address `text` with an ASCII domain, or None if it is not exactly one address."""
    # Some programs decode "=?" as the start of an RFC 2047 word, even inside an address.
    if not is_email_address(text) or "=?" in text:
        return None
    local_part, _, domain = text.rpartition("@")
    if domain.isascii():
        return text
    try:
        # The standard library's codec maps "ß" to "ss", which is another domain.
        return f"{local_part}@{idna.encode(domain, uts46=True).decode()}"
    except idna.IDNAError:
        return None


def parse_mailbox(key: str, text: str) -> tuple[str, str]:
    """Return the display name and the ASCII address in `text`, the value of the setting `key`."""
    name, _, address_text = text.strip().removesuffix(">").rpartition("<")
    address = encode_address(address_text)
    if not (
        text.isprintable()
        and _MAILBOX_PATTERN.fullmatch(text.strip())
        and address
        and address.isascii()
    ):
        raise InputError(
            f"{key} is {text!r}, expected one ASCII address, such as {_EXAMPLE_VALUES['sender']}; "
            "only its domain may have other letters"
        )
    if (size := len(name.encode())) > _MAX_DISPLAY_NAME_BYTES:
        raise InputError(
            f"the name in {key} has {size} bytes, expected at most {_MAX_DISPLAY_NAME_BYTES}"
        )
    return unquote(name.strip()), address
