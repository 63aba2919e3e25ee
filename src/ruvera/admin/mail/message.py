"""Composes a member's message. Only a validated address gets from a member's row into a header."""

import time
from binascii import b2a_qp
from email.headerregistry import Address
from email.message import EmailMessage
from email.policy import SMTP
from email.utils import formatdate
from functools import lru_cache
from pathlib import Path
from secrets import token_hex
from typing import NamedTuple

import idna
from anyascii import anyascii
from babel import Locale, UnknownLocaleError

from ruvera.admin.codes_file import CodeRow, CodesFile
from ruvera.admin.csv_output import unescape_cell
from ruvera.admin.mail.settings import MailSettings, parse_mailbox
from ruvera.admin.mail.template import REASON_PLACEHOLDER, MessageKind, load_templates
from ruvera.admin.member import is_email_address
from ruvera.election.credentials import format_link
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.text.control_characters import remove_control_characters
from ruvera.text.time_format import format_time, load_time_zone

SAMPLE_CODE = "-".join(["XXXX"] * 7)
_MAX_TITLE_LENGTH = 100
_LANGUAGE_SEPARATOR = f"\n\n{'-' * 40}\n\n"


class MessageText(NamedTuple):
    """A message as its reader sees it."""

    subject: str
    body: str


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


class MessageComposer:
    """Fills the templates with the values of one election and of a row of `codes`.

    A member whose language is unknown gets the text in each of `default_languages`.
    """

    def __init__(self, manifest: Manifest, codes: CodesFile, settings: MailSettings) -> None:
        self._manifest = manifest
        self._columns = codes.columns
        self._settings = settings
        self.page_url = settings.page_url or codes.page_url
        if not self.page_url:
            raise InputError(
                f"{codes.path} has no links, so the settings need a line such as "
                'page_url = "https://vote.example.org/"'
            )
        if settings.language_column and settings.language_column not in codes.columns:
            raise InputError(
                f"language_column is {settings.language_column!r}, expected one of the columns "
                f"of {codes.path}: {', '.join(codes.columns)}"
            )
        directory = Path(settings.template_directory) if settings.template_directory else None
        self._templates = load_templates(directory, codes.columns)
        self._languages_by_name = {
            name: language for language in self._templates for name in _list_names(language)
        } | {language: language for language in self._templates}
        self.default_languages = self._select_default_languages()
        self._sender_domain = parse_mailbox("sender", settings.sender)[1].rpartition("@")[2]
        self._get_election_values = lru_cache(64)(self._compute_election_values)
        # Folding headers is slow, and these are the same for each language.
        self._get_common_headers = lru_cache(64)(self._encode_common_headers)

    def find_language(self, name: str) -> str | None:
        """Return the language of a template for a tag such as "de_CH", or for "Deutsch"."""
        key = _fold_name(name)
        return self._languages_by_name.get(key) or self._languages_by_name.get(key.split("-")[0])

    def require_language(self, name: str) -> str:
        """Return `find_language(name)`, or raise InputError."""
        if language := self.find_language(name):
            return language
        raise InputError(
            f"the language {name!r} has no template; use one of {', '.join(self._templates)}, or "
            "add a file to template_directory"
        )

    def compose_text(
        self,
        kind: MessageKind,
        row: CodeRow,
        code: str,
        closes_at_s: float,
        cancellation_reason: str,
        language: str | None = None,
    ) -> MessageText:
        """Return the message with `code` for the member of `row`, or that in `language`."""
        cells = map(remove_control_characters, map(unescape_cell, row.cells))
        member_values = dict(zip(self._columns, cells, strict=True))
        member_values |= {"code": code, "link": format_link(self.page_url, code)}
        if kind is MessageKind.CANCELLATION:
            member_values[REASON_PLACEHOLDER] = remove_control_characters(cancellation_reason)
        if language is None and self._settings.language_column:
            language = self.find_language(member_values[self._settings.language_column])
        subjects, bodies = [], []
        for item in [language] if language else self.default_languages:
            template = self._templates[item][kind]
            election_values = self._get_election_values(item, closes_at_s)
            subjects.append(template.format_subject(election_values))
            bodies.append(template.format_body(member_values | election_values))
        return MessageText(subjects[0], _LANGUAGE_SEPARATOR.join(bodies) + "\n")

    def encode_message(self, text: MessageText, address: str) -> bytes:
        """Return the Internet message for `address`, which is an output of `encode_address`."""
        headers = (
            f"To: {address}\r\nDate: {_format_date(int(time.time()))}\r\n"
            f"Message-ID: <{token_hex(16)}@{self._sender_domain}>\r\n"
        )
        body = b2a_qp(text.body.encode()).replace(b"\n", b"\r\n")
        return headers.encode() + self._get_common_headers(text.subject) + body

    def _select_default_languages(self) -> list[str]:
        if self._settings.languages:
            return list(dict.fromkeys(map(self.require_language, self._settings.languages)))
        languages = (
            self.find_language(wording.language) or "en"
            for question in self._manifest.questions
            for wording in (question, *question.translations)
        )
        return list(dict.fromkeys(languages))

    def _compute_election_values(self, language: str, closes_at_s: float) -> dict[str, str]:
        manifest, time_zone = self._manifest, load_time_zone(self._manifest.time_zone)
        headings = [item.get_wording(language).heading for item in manifest.questions]
        title = (manifest.organization if len(headings) > 1 else "") or headings[0]
        if len(title) > _MAX_TITLE_LENGTH:
            title = f"{title[:_MAX_TITLE_LENGTH]}…"
        values = {
            "title": title,
            "organization": manifest.organization,
            "help_contact": manifest.help_contact,
            "opens_at": format_time(manifest.opens_at_s, time_zone),
            "closes_at": format_time(closes_at_s, time_zone),
            "page_url": self.page_url,
        }
        questions = "\n".join(f"- {remove_control_characters(item)}" for item in headings)
        return {name: remove_control_characters(value) for name, value in values.items()} | {
            "questions": questions
        }

    def _encode_common_headers(self, subject: str) -> bytes:
        message = EmailMessage(SMTP)
        for header, key in ("From", "sender"), ("Reply-To", "reply_to"):
            if mailbox := getattr(self._settings, key):
                name, address = parse_mailbox(key, mailbox)
                message[header] = Address(name, addr_spec=address)
        # The library would decode an RFC 2047 word, which may contain a line break.
        message["Subject"] = subject.replace("=?", "= ?")
        # An out-of-office reply could quote the code to the sender's mailbox.
        message["Auto-Submitted"] = "auto-generated"
        message.set_content("", cte="quoted-printable")
        message.set_payload("")
        return message.as_bytes()


@lru_cache(1)
def _format_date(time_s: int) -> str:
    return formatdate(time_s, usegmt=True)


@lru_cache(256)
def _fold_name(name: str) -> str:
    return anyascii(name).strip().lower().replace("_", "-")


def _list_names(language: str) -> list[str]:
    """Return the folded names of `language` in itself and in English."""
    try:
        locale = Locale.parse(language, sep="-")
    except (UnknownLocaleError, ValueError):
        return []
    return [_fold_name(name) for name in (locale.display_name, locale.english_name) if name]
