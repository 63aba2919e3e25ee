"""Composes a member's message. Only a validated address gets from a member's row into a header."""

import re
import time
from binascii import b2a_qp
from collections.abc import Mapping, Sequence
from email.header import Header
from email.utils import formataddr, formatdate
from functools import lru_cache
from itertools import filterfalse
from pathlib import Path
from secrets import token_hex
from typing import NamedTuple

from babel import Locale, UnknownLocaleError

from ruvera.admin.codes_file import CodeRow, CodesFile
from ruvera.admin.csv_output import unescape_cell
from ruvera.admin.mail.settings import MailSettings, parse_mailbox
from ruvera.admin.mail.template import (
    BUILT_IN_DIRECTORY,
    ELECTION_PREFIX,
    MEMBER_PREFIX,
    REASON_PLACEHOLDER,
    MessageKind,
    fold_language_name,
    load_templates,
)
from ruvera.election.credentials import format_link
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.text.control_characters import remove_control_characters
from ruvera.text.time_format import format_time, load_time_zone

SAMPLE_CODE = "-".join(["XXXX"] * 7)
_MAX_TITLE_LENGTH = 100
_FALLBACK_LANGUAGE = "en"
# The limit of RFC 2047, and a word that fits it after "Subject: ".
_MAX_LINE_LENGTH = 76
_PLAIN_WORD_PATTERN = re.compile(r"[!-~]{1,66}")
_LANGUAGE_SEPARATOR = f"\n\n{'-' * 40}\n\n"


class MessageText(NamedTuple):
    """A message as its reader sees it."""

    subject: str
    body: str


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
        self._templates, edited_paths = load_templates(directory, codes.columns)
        wording_languages = [
            wording.language.lower() or _FALLBACK_LANGUAGE
            for question in manifest.questions
            for wording in (question, *question.translations)
        ]
        self._languages = list(dict.fromkeys([*self._templates, *wording_languages]))
        self._languages_by_name = _index_languages(self._languages)
        languages = map(self.require_language, settings.languages or wording_languages)
        self.default_languages = list(dict.fromkeys(languages))
        self._check_templates_are_used(edited_paths, codes)
        self._sender_domain = parse_mailbox("sender", settings.sender)[1].rpartition("@")[2]
        self._get_template_language = lru_cache(64)(self._select_template_language)
        self._get_election_values = lru_cache(64)(self._compute_election_values)
        # Folding headers is slow, and these are the same for each language.
        self._get_common_headers = lru_cache(64)(self._encode_common_headers)

    def find_language(self, name: str) -> str | None:
        """Return the language of a template or of the election for "de_CH" or "Deutsch"."""
        return next(filter(None, map(self._languages_by_name.get, _list_prefixes(name))), None)

    def require_language(self, name: str) -> str:
        """Return `find_language(name)`, or raise InputError."""
        if language := self.find_language(name):
            return language
        raise InputError(
            f"the language {name!r} has no template; use one of {', '.join(self._languages)}, or "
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
        reason_values = {}
        if kind is MessageKind.CANCELLATION:
            reason_values[REASON_PLACEHOLDER] = remove_control_characters(cancellation_reason)
        if language is None and self._settings.language_column:
            language = self.find_language(member_values[self._settings.language_column])
        subjects, bodies = [], []
        for item in [language] if language else self.default_languages:
            template = self._templates[self._get_template_language(item)][kind]
            election_values = self._get_election_values(item, closes_at_s) | reason_values
            values = member_values | election_values
            for name in member_values.keys() & election_values.keys():
                values[MEMBER_PREFIX + name] = member_values[name]
                values[ELECTION_PREFIX + name] = election_values[name]
            subjects.append(template.format_subject(values))
            bodies.append(template.format_body(values))
        return MessageText(subjects[0], _LANGUAGE_SEPARATOR.join(bodies) + "\n")

    def encode_message(self, text: MessageText, address: str) -> bytes:
        """Return the Internet message for `address`, which is an output of `encode_address`."""
        headers = (
            f"To: {address}\r\nDate: {_format_date(int(time.time()))}\r\n"
            f"Message-ID: <{token_hex(16)}@{self._sender_domain}>\r\n"
        )
        body = b2a_qp(text.body.encode()).replace(b"\n", b"\r\n")
        return headers.encode() + self._get_common_headers(text.subject) + body

    def _select_template_language(self, language: str) -> str:
        """Return the template's language for one that may be only the election's."""
        prefixes = _list_prefixes(language)
        candidates = [item for item in prefixes if item in self._templates]
        candidates += [item for item in self._templates if _list_prefixes(item)[-1] == prefixes[-1]]
        return candidates[0] if candidates else _FALLBACK_LANGUAGE

    def _check_templates_are_used(self, edited_paths: Mapping[str, Path], codes: CodesFile) -> None:
        """Raise InputError for a new language that no member can get, or if none gets any edit."""
        column = self._settings.language_column
        used_languages = set(map(self._select_template_language, self.default_languages))

        def can_be_selected(language: str) -> bool:
            if language in used_languages or not column:
                return language in used_languages
            cells = (row.cells[codes.columns.index(column)] for row in codes.iterate_rows())
            return bool(_list_names(language)) or language in map(self.find_language, cells)

        unused_languages = list(filterfalse(can_be_selected, edited_paths))
        for language in unused_languages:
            is_built_in = (BUILT_IN_DIRECTORY / f"{language}.toml").exists()
            if not is_built_in or len(unused_languages) == len(edited_paths):
                raise InputError(
                    f"no member would get {edited_paths[language]}: messages are in "
                    f"{self.default_languages}. Name it by a language tag, such as fi.toml, and "
                    "select it with languages or language_column in the settings; or remove it"
                )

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
        # EmailMessage's folding loses spaces and quotation marks before Python 3.13.
        headers = {
            # Parsers disagree on the spaces between a name's encoded words, so it has only one.
            header: formataddr(parse_mailbox(key, mailbox))
            for header, key in (("From", "sender"), ("Reply-To", "reply_to"))
            if (mailbox := getattr(self._settings, key))
        } | {
            "Subject": _encode_subject(subject),
            # An out-of-office reply could quote the code to the sender's mailbox.
            "Auto-Submitted": "auto-generated",
            "Content-Type": 'text/plain; charset="utf-8"',
            "Content-Transfer-Encoding": "quoted-printable",
            "MIME-Version": "1.0",
        }
        return "".join(
            [*(f"{name}: {text}\r\n" for name, text in headers.items()), "\r\n"]
        ).encode()


def _encode_subject(subject: str) -> str:
    """Return the folded `subject`, which is encoded whole unless it has only short ASCII words."""
    # A reader would decode "=?" as the start of an RFC 2047 word.
    is_plain = "=?" not in subject and all(map(_PLAIN_WORD_PATTERN.fullmatch, subject.split(" ")))
    header = Header(subject, "us-ascii" if is_plain else "utf-8", _MAX_LINE_LENGTH, "Subject")
    return header.encode(splitchars=" ", linesep="\r\n")


@lru_cache(1)
def _format_date(time_s: int) -> str:
    return formatdate(time_s, usegmt=True)


@lru_cache(256)
def _list_prefixes(name: str) -> list[str]:
    """Return the folded `name` and its shorter tags, such as "de-ch" and "de" for "de_CH"."""
    subtags = fold_language_name(name).split("-")
    return ["-".join(subtags[:count]) for count in range(len(subtags), 0, -1)]


def _index_languages(languages: Sequence[str]) -> dict[str, str]:
    """Map tags and names to `languages`. "pt" selects "pt-br" unless it is a language itself."""
    pairs = [(language, language) for language in languages]
    pairs += [(tag, language) for language in languages for tag in _list_prefixes(language)[1:]]
    pairs += [(name, language) for tag, language in pairs for name in _list_names(tag)]
    return dict(reversed(pairs))


def _list_names(language: str) -> list[str]:
    """Return the folded names of `language` in itself and in English."""
    try:
        locale = Locale.parse(language, sep="-")
    except (UnknownLocaleError, ValueError):
        return []
    return [fold_language_name(name) for name in (locale.display_name, locale.english_name) if name]
