"""Reads a TOML file into a typed value."""

import tomllib
from pathlib import Path
from typing import TypeVar

import msgspec

from ruvera.errors import InputError

T = TypeVar("T")

TOML_FORMAT_VERSION = 1


def load_toml(path: Path, document_type: type[T]) -> T:
    """Return the content of `path`, whose `version` key is optional, or raise InputError."""
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        version = document.pop("version", TOML_FORMAT_VERSION)
        if version != TOML_FORMAT_VERSION:
            raise InputError(f"version is {version!r}, expected {TOML_FORMAT_VERSION}")
        return msgspec.convert(document, document_type)
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8; save it with the encoding UTF-8") from error
    except (tomllib.TOMLDecodeError, msgspec.ValidationError, InputError) as error:
        raise InputError(f"{path}: {error}") from error
