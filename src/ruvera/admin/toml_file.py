"""Reads a TOML file into a typed value."""

import re
import tomllib
from collections.abc import Mapping
from io import BytesIO, TextIOWrapper
from pathlib import Path
from typing import TypeVar

import msgspec

from ruvera.election.files import read_bounded_file
from ruvera.errors import InputError

T = TypeVar("T")

TOML_FORMAT_VERSION = 1
_MAX_EXCERPT_LENGTH = 120


def load_toml(path: Path, document_type: type[T], example_values: Mapping[str, str]) -> T:
    """Return the content of `path`, whose `version` key is optional, or raise InputError.

    `example_values` has a valid TOML value for each key, for error messages.
    """
    data = read_bounded_file(path, "TOML file of an election")
    try:
        document = _parse_toml(TextIOWrapper(BytesIO(data), "utf-8-sig").read(), example_values)
        version = document.pop("version", TOML_FORMAT_VERSION)
        if version != TOML_FORMAT_VERSION:
            raise InputError(f"version is {version!r}, expected {TOML_FORMAT_VERSION}")
        return msgspec.convert(document, document_type)
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8; save it with the encoding UTF-8") from error
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {_explain_mismatch(str(error), example_values)}") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def _explain_mismatch(message: str, example_values: Mapping[str, str]) -> str:
    if match := re.search(r"unknown field `(.*?)`", message, re.DOTALL):
        if match[1] in example_values and "]`" in message:
            return f"{message}; write {match[1]} above the first line that starts with [["
        return f"{message}; the keys are {', '.join(example_values)}"
    match = re.search(r"(?:required field `|\.)(\w+)(?:\[\d+\])?`", message)
    if match and match[1] in example_values:
        return f"{message}; {_format_example(match[1], example_values)}"
    return message


def _format_example(key: str, example_values: Mapping[str, str]) -> str:
    return f"a valid example is {key} = {example_values[key]}"


def _parse_toml(text: str, example_values: Mapping[str, str]) -> dict[str, object]:
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        # TOMLDecodeError has no line number attribute before Python 3.14.
        match = re.search(r"\(at line (\d+), column \d+\)$", str(error))
        line = text.split("\n")[int(match[1]) - 1] if match else ""
        excerpt = f" in {line[:_MAX_EXCERPT_LENGTH]!r}" if line else ""
        message = f'{error}{excerpt}; write text in "straight quotation marks"'
        if (key := line.partition("=")[0].strip()) in example_values:
            message += f"; {_format_example(key, example_values)}"
        raise InputError(message) from error
