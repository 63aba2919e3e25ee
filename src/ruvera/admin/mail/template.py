"""The plain-text templates of the messages, with one file for each language."""

import re
from collections.abc import Collection, Mapping
from enum import StrEnum
from functools import cache
from pathlib import Path

import msgspec
from anyascii import anyascii

from ruvera.admin.toml_file import load_toml
from ruvera.errors import InputError
from ruvera.text.control_characters import remove_control_characters

BUILT_IN_DIRECTORY = Path(__file__).with_name("templates")
# A subject is a header, so it has no value of a member.
ELECTION_PLACEHOLDERS = frozenset(
    {"title", "questions", "organization", "help_contact", "opens_at", "closes_at", "page_url"}
)
REASON_PLACEHOLDER = "cancellation_reason"
# These select the meaning of a placeholder that is also the name of a column.
ELECTION_PREFIX, MEMBER_PREFIX = "election.", "member."
_SECRET_PLACEHOLDERS = frozenset({"code", "link"})
_NEVER_EMPTY_PLACEHOLDERS = (_SECRET_PLACEHOLDERS | ELECTION_PLACEHOLDERS | {"member_id"}) - {
    "organization",
    "help_contact",
}
_PLACEHOLDER_PATTERN = re.compile(r"\{([^{}\n]+)\}")
_PARAGRAPH_SEPARATOR_PATTERN = re.compile(r"\n\s*\n")
# Notepad appends .txt, and macOS writes hidden files such as ._en.toml.
_FILE_NAME_PATTERN = re.compile(r"([^.].*)\.toml(\.txt)?", re.I)
_EXAMPLE_VALUES = {"subject": '"Vote: {title}"', "body": '"Open {link}"'}


class MessageKind(StrEnum):
    """The name of a table in a template file."""

    INVITATION = "invitation"
    REMINDER = "reminder"
    REISSUE = "reissue"
    RECOVERY = "recovery"
    CANCELLATION = "cancellation"


class Template(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One message, in which `{name}` stands for a value. An inserted value is never expanded."""

    subject: str
    body: str

    def format_subject(self, values: Mapping[str, str]) -> str:
        """Return the subject as one line."""
        return " ".join(remove_control_characters(_insert_values(self.subject, values)).split())

    def format_body(self, values: Mapping[str, str]) -> str:
        """Return the body without the paragraphs that have an empty value."""
        return "\n\n".join(
            _insert_values(paragraph, values)
            for paragraph, names in _parse_paragraphs(self.body)
            if all(map(values.__getitem__, names))
        )

    def check_placeholders(self, kind: MessageKind, columns: Collection[str]) -> None:
        """Raise InputError for an unknown or ambiguous placeholder, or a missing code."""
        has_code = kind is not MessageKind.CANCELLATION
        election_names = ELECTION_PLACEHOLDERS.union([] if has_code else [REASON_PLACEHOLDER])
        ambiguous_names = election_names.intersection(columns)
        subject_names = ELECTION_PLACEHOLDERS.union(
            ELECTION_PREFIX + name for name in ambiguous_names & ELECTION_PLACEHOLDERS
        )
        body_names = (
            election_names.symmetric_difference(columns)
            - (frozenset() if has_code else _SECRET_PLACEHOLDERS)
        ).union(
            prefix + name for prefix in (ELECTION_PREFIX, MEMBER_PREFIX) for name in ambiguous_names
        )
        for key, text, known_names in (
            ("subject", self.subject, subject_names),
            ("body", self.body, body_names),
        ):
            for line in text.splitlines():
                if re.search("[{}]", _PLACEHOLDER_PATTERN.sub("", line)):
                    raise InputError(
                        f"{key} has a doubled or unmatched brace in {line!r}, expected "
                        "placeholders such as {link}"
                    )
            for name in sorted(set(_PLACEHOLDER_PATTERN.findall(text)) - known_names):
                if key == "body" and name in ambiguous_names:
                    raise InputError(
                        f"body has the placeholder {{{name}}}, which is also a member's column; "
                        f"write {{{MEMBER_PREFIX}{name}}} or {{{ELECTION_PREFIX}{name}}}"
                    )
                raise InputError(
                    f"{key} has the placeholder {{{name}}}, expected one of "
                    f"{', '.join(sorted(known_names))}"
                )
        name_sets = (
            {name.removeprefix(ELECTION_PREFIX) for name in names}
            for _, names in _parse_paragraphs(self.body)
        )
        if has_code and not any(
            names & _SECRET_PLACEHOLDERS and names <= _NEVER_EMPTY_PLACEHOLDERS
            for names in name_sets
        ):
            raise InputError(
                "body needs {link} or {code} in a paragraph without a placeholder that may be "
                "empty, such as {name}, because such a paragraph is omitted"
            )


def fold_language_name(name: str) -> str:
    """Return the form in which "pt_BR" equals "pt-br", and "Français" equals "francais"."""
    return anyascii(name).strip().lower().replace("_", "-")


def load_templates(
    directory: Path | None, columns: Collection[str]
) -> tuple[dict[str, dict[MessageKind, Template]], dict[str, Path]]:
    """Return the templates, and the files that differ from the built-in ones, by folded language.

    In a built-in text, a name that is also among `columns` is the election's value.
    """
    templates = {
        language: _load_file(path) for language, path in _list_files(BUILT_IN_DIRECTORY).items()
    }
    edited_paths = {}
    for language, path in _list_files(directory).items() if directory else ():
        language_templates = templates.setdefault(language, {})
        for kind, template in _load_file(path).items():
            if template == language_templates.get(kind):
                continue
            try:
                template.check_placeholders(kind, columns)
            except InputError as error:
                raise InputError(f"{path}: [{kind}] {error}") from error
            language_templates[kind], edited_paths[language] = template, path
        if missing_kinds := set(MessageKind) - language_templates.keys():
            raise InputError(f"{path} lacks the table [{min(missing_kinds)}]")
    return templates, edited_paths


def _load_file(path: Path) -> dict[MessageKind, Template]:
    return load_toml(path, dict[MessageKind, Template], _EXAMPLE_VALUES)


def _list_files(directory: Path) -> dict[str, Path]:
    paths: dict[str, Path] = {}
    for path in sorted(directory.glob("*")):
        match = _FILE_NAME_PATTERN.fullmatch(path.name)
        if match and (other_path := paths.setdefault(fold_language_name(match[1]), path)) != path:
            raise InputError(f"{other_path} and {path} are of the same language; remove one")
    if not paths:
        raise InputError(f"template_directory {directory} has no file such as en.toml")
    return paths


@cache
def _parse_paragraphs(body: str) -> list[tuple[str, set[str]]]:
    """Return each paragraph with the names of its placeholders."""
    paragraphs = _PARAGRAPH_SEPARATOR_PATTERN.split(body.strip())
    return [(item, set(_PLACEHOLDER_PATTERN.findall(item))) for item in paragraphs]


def _insert_values(text: str, values: Mapping[str, str]) -> str:
    return _PLACEHOLDER_PATTERN.sub(lambda match: values[match[1]], text)
