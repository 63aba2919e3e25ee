"""The plain-text templates of the messages, with one file for each language."""

import re
from collections.abc import Collection, Mapping
from enum import StrEnum
from functools import cache
from pathlib import Path

import msgspec

from ruvera.admin.toml_file import load_toml
from ruvera.errors import InputError

BUILT_IN_DIRECTORY = Path(__file__).with_name("templates")
# A subject is a header, so it has no value of a member.
ELECTION_PLACEHOLDERS = frozenset(
    {"title", "questions", "organization", "help_contact", "opens_at", "closes_at", "page_url"}
)
REASON_PLACEHOLDER = "cancellation_reason"
_SECRET_PLACEHOLDERS = frozenset({"code", "link"})
_NEVER_EMPTY_PLACEHOLDERS = (_SECRET_PLACEHOLDERS | ELECTION_PLACEHOLDERS | {"member_id"}) - {
    "organization",
    "help_contact",
}
_PLACEHOLDER_PATTERN = re.compile(r"\{([^{}\n]+)\}")
_PARAGRAPH_SEPARATOR_PATTERN = re.compile(r"\n\s*\n")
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
        return " ".join(_insert_values(self.subject, values).split())

    def format_body(self, values: Mapping[str, str]) -> str:
        """Return the body without the paragraphs that have an empty value."""
        return "\n\n".join(
            _insert_values(paragraph, values)
            for paragraph, names in _parse_paragraphs(self.body)
            if all(map(values.__getitem__, names))
        )

    def check_placeholders(self, kind: MessageKind, columns: Collection[str]) -> None:
        """Raise InputError for an unknown placeholder, or if a message could lack its code."""
        has_code, body_names = (
            kind is not MessageKind.CANCELLATION,
            ELECTION_PLACEHOLDERS.union(columns),
        )
        if not has_code:
            body_names = (body_names - _SECRET_PLACEHOLDERS) | {REASON_PLACEHOLDER}
        for key, text, known_names in (
            ("subject", self.subject, ELECTION_PLACEHOLDERS),
            ("body", self.body, body_names),
        ):
            if unknown_names := set(_PLACEHOLDER_PATTERN.findall(text)) - known_names:
                raise InputError(
                    f"{key} has the placeholder {{{min(unknown_names)}}}, expected one of "
                    f"{', '.join(sorted(known_names))}"
                )
        name_sets = (names for _, names in _parse_paragraphs(self.body))
        if has_code and not any(
            names & _SECRET_PLACEHOLDERS and names <= _NEVER_EMPTY_PLACEHOLDERS
            for names in name_sets
        ):
            raise InputError(
                "body needs {link} or {code} in a paragraph without a placeholder that may be "
                "empty, such as {name}, because such a paragraph is omitted"
            )


def load_templates(
    directory: Path | None, columns: Collection[str]
) -> dict[str, dict[MessageKind, Template]]:
    """Return the templates by lowercase language. Those in `directory` replace built-in ones."""
    paths = sorted(BUILT_IN_DIRECTORY.glob("*.toml"))
    if directory is not None:
        if not (custom_paths := sorted(directory.glob("*.toml"))):
            raise InputError(f"template_directory {directory} has no file such as en.toml")
        paths += custom_paths
    templates: dict[str, dict[MessageKind, Template]] = {}
    for path in paths:
        language = path.stem.lower()
        file_templates = load_toml(path, dict[MessageKind, Template], _EXAMPLE_VALUES)
        for kind, template in file_templates.items():
            try:
                template.check_placeholders(kind, columns)
            except InputError as error:
                raise InputError(f"{path}: [{kind}] {error}") from error
        templates[language] = templates.get(language, {}) | file_templates
        if missing_kinds := set(MessageKind) - templates[language].keys():
            raise InputError(f"{path} lacks the table [{min(missing_kinds)}]")
    return templates


@cache
def _parse_paragraphs(body: str) -> list[tuple[str, set[str]]]:
    """Return each paragraph with the names of its placeholders."""
    paragraphs = _PARAGRAPH_SEPARATOR_PATTERN.split(body.strip())
    return [(item, set(_PLACEHOLDER_PATTERN.findall(item))) for item in paragraphs]


def _insert_values(text: str, values: Mapping[str, str]) -> str:
    return _PLACEHOLDER_PATTERN.sub(lambda match: values[match[1]], text)
