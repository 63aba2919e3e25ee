"""Translation files, which hold every text of the pages."""

import re
from collections.abc import Mapping, Sequence
from importlib.resources import files
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from ruvera.election.files import decode_versioned_json, read_bounded_file
from ruvera.election.question import Question
from ruvera.errors import InputError

TRANSLATION_VERSION = 6
ENGLISH_FILE = files("ruvera.page") / "english.json"
_BUILT_IN_FILES = {"en": ENGLISH_FILE} | {
    language: files("ruvera.page") / "translations" / f"{language}.json"
    for language in ("de", "es", "fr", "sv")
}
BUILT_IN_LANGUAGES = tuple(_BUILT_IN_FILES)

# Keys of earlier versions. A message whose meaning changes gets a new key.
_RETIRED_KEYS = {
    "already_voted.text",
    "ballot.early",
    "ballot.late",
    "casting.few_voters",
    "certificate.majority",
    "check.invalid",
    "check.valid",
    "code.error.unknown",
    "conduct.grace_ballots",
    "deposit.text",
    "failure.exposed.text",
    "failure.exposed.title",
    "failure.storage.text",
    "failure.too_few_voters.companions",
    "failure.too_few_voters.grace",
    "failure.too_few_voters.text",
    "failure.too_few_voters.title",
    "failure.unreachable.text",
    "failure.unreachable.title",
    "owner.confirm",
    "owner.text",
    "result.no_votes",
    "result.percentages",
    "result.rule.absolute",
    "result.rule.fraction",
    "result.rule.members",
    "result.rule.plurality",
    "result.rule.three-quarters",
    "result.rule.two-thirds",
    "review.warning",
    "servers.counting_text",
    "servers.no_quorum",
    "servers.no_quorum_text",
    "status.blockers",
}
_PLACEHOLDER_PATTERN = re.compile(r"\{\w+\}")
# The language, script and region subtags of BCP 47. Browsers throw on a malformed tag.
_LanguageTag = Annotated[
    str, msgspec.Meta(pattern=r"^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2}|-[0-9]{3})?\Z")
]
_Text = Annotated[str, msgspec.Meta(min_length=1)]


class Translation(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The messages in one language. `name` is that language's name for itself.

    The pages tell their readers if `is_machine_translated`.
    """

    version: int
    language: _LanguageTag
    name: _Text
    direction: Literal["ltr", "rtl"]
    is_machine_translated: bool = False
    messages: dict[str, _Text]


def load_english() -> Translation:
    """Return the translation that defines the keys, and that has every message."""
    return msgspec.json.decode(ENGLISH_FILE.read_bytes(), type=Translation)


def load_built_in_translation(language: str) -> Translation:
    """Return the translation for one of BUILT_IN_LANGUAGES."""
    return msgspec.json.decode(_BUILT_IN_FILES[language].read_bytes(), type=Translation)


def load_default_translations(questions: Sequence[Question]) -> list[Translation]:
    """Return the completed built-in translation for each language of `questions`, default first.

    English serves a language that has none.
    """
    wordings = (*questions, *(item for question in questions for item in question.translations))
    subtags = [wording.language.partition("-")[0] for wording in wordings if wording.language]
    languages = dict.fromkeys(item if item in _BUILT_IN_FILES else "en" for item in subtags or [""])
    return complete_translations(list(map(load_built_in_translation, languages)))


def load_translation(path: Path) -> Translation:
    """Read `path`. Raise InputError unless it has the English file's keys and placeholders.

    A file of an earlier version may lack messages, which `complete_translation` adds.
    """
    return decode_translation(read_bounded_file(path, "translation"), f"translation {path}")


def decode_translation(data: bytes, description: str) -> Translation:
    """Return the translation in `data`, after the checks of `load_translation`."""
    translation = decode_versioned_json(data, Translation, TRANSLATION_VERSION, description)
    messages, english_messages = translation.messages, load_english().messages
    if translation.version < TRANSLATION_VERSION:
        for key in _RETIRED_KEYS:
            messages.pop(key, None)
    elif missing_keys := list_missing_keys(translation):
        raise InputError(f"{description} lacks the messages {missing_keys}")
    if unknown_keys := sorted(messages.keys() - english_messages.keys()):
        raise InputError(f"{description} has the unknown messages {unknown_keys}")
    for key, message in messages.items():
        actual, expected = _find_placeholders(message), _find_placeholders(english_messages[key])
        if actual != expected:
            raise InputError(
                f"{description}: message {key} has the placeholders {actual}, expected {expected}"
            )
    return translation


def list_missing_keys(translation: Translation) -> list[str]:
    """Return the keys of the English messages that `translation` lacks."""
    return sorted(load_english().messages.keys() - translation.messages.keys())


def complete_translation(translation: Translation) -> Translation:
    """Return `translation` in the current version, with English for each missing message."""
    messages = load_english().messages | translation.messages
    return msgspec.structs.replace(translation, version=TRANSLATION_VERSION, messages=messages)


def complete_translations(translations: Sequence[Translation]) -> list[Translation]:
    """Return the completed `translations`, whose languages must be distinct."""
    languages = [translation.language for translation in translations]
    if len(set(languages)) != len(languages):
        raise InputError(f"translations must have distinct languages, got {languages}")
    return list(map(complete_translation, translations))


def format_message(translation: Translation, key: str, values: Mapping[str, str]) -> str:
    """Return the message `key`, with each `{name}` replaced by `values[name]`."""
    return _PLACEHOLDER_PATTERN.sub(lambda match: values[match[0][1:-1]], translation.messages[key])


def _find_placeholders(message: str) -> list[str]:
    return sorted(set(_PLACEHOLDER_PATTERN.findall(message)))
