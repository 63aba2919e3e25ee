"""The option by which people choose between contradicting branches of the ledger."""

import re
from collections.abc import Callable
from typing import Any, TypeVar

import click

CommandT = TypeVar("CommandT", bound=Callable[..., Any])


def kept_root_option(help_text: str) -> Callable[[CommandT], CommandT]:
    """Return the decorator that passes `--keep ROOT` as `kept_root: bytes | None`."""
    return click.option("--keep", "kept_root", metavar="ROOT", callback=_parse_root, help=help_text)


def _parse_root(
    _context: click.Context, _option: click.Parameter, text: str | None
) -> bytes | None:
    if text is not None and not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise click.BadParameter(f"expected a root of 64 hexadecimal digits, got {text!r}")
    return None if text is None else bytes.fromhex(text)
