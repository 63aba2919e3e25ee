"""Reads a TOML file into a typed value."""

import re
import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

from ruvera.errors import InputError

T = TypeVar("T")

TOML_FORMAT_VERSION = 1
_MAX_EXCERPT_LENGTH = 120


def load_toml(path: Path, document_type: type[T]) -> T:
    """Return the content of `path`, whose `version` key is optional, or raise InputError."""
    try:
        document = _parse_toml(path.read_text(encoding="utf-8-sig"))
        version = document.pop("version", TOML_FORMAT_VERSION)
        if version != TOML_FORMAT_VERSION:
            raise InputError(f"version is {version!r}, expected {TOML_FORMAT_VERSION}")
        return msgspec.convert(document, document_type)
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8; save it with the encoding UTF-8") from error
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from error


def _parse_toml(text: str) -> dict[str, object]:
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        # TOMLDecodeError has no line number attribute before Python 3.14.
        match = re.search(r"\(at line (\d+), column \d+\)$", str(error))
        line = text.split("\n")[int(match[1]) - 1] if match else ""
        excerpt = f" in {line[:_MAX_EXCERPT_LENGTH]!r}" if line else ""
        raise InputError(
            f'{error}{excerpt}; write text in "straight quotation marks", '
            "and a time as 2030-03-01T08:00:00+01:00"
        ) from error
