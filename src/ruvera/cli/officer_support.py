"""Options and output that the officer's commands share."""

from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

import click

from ruvera.admin.amendment_history import AmendmentHistory
from ruvera.admin.codes_file import CodesFile
from ruvera.admin.csv_output import unescape_cell
from ruvera.cli.client_support import get_election_directory, print_line
from ruvera.cli.election_format import (
    select_format,
)
from ruvera.cli.path_types import EXISTING_FILE
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

FILE = click.Path(dir_okay=False, path_type=Path)


def open_codes_file(path: Path) -> CodesFile:
    """Return the codes files at `path`, which report on stderr when they are indexed."""
    return CodesFile(path, lambda: click.echo(f"Indexing {path} for look-ups...", err=True))


def _load_codes_option(
    context: click.Context, _parameter: click.Parameter, path: Path | None
) -> CodesFile | None:
    """Open the codes files, and check them against the command's --election if it has one."""
    if path is None:
        return None
    codes = open_codes_file(path)
    codes.check_is_no_export()
    if manifest := context.params.get("manifest"):
        codes.check_election(manifest, select_format(manifest).open_roll(get_election_directory()))
    return codes


_create_codes_option = partial(
    click.option,
    "--codes",
    type=EXISTING_FILE,
    callback=_load_codes_option,
    help="The private CSV of codes. Its further parts and its amendments are read too.",
)
codes_option = _create_codes_option(required=True)
optional_codes_option = _create_codes_option()
officer_key_option = click.option(
    "--officer-key",
    "officer_key_path",
    type=FILE,
    help="The officer's private key file.  [default: ELECTION-officer-key.json, beside the "
    "election directory]",
)


def open_history(manifest: Manifest) -> AmendmentHistory:
    """Return the officer's copy of the amendments, which is beside the election directory."""
    return AmendmentHistory(get_election_directory().resolve().parent, manifest)


def parse_assignments(assignments: Iterable[str], names: Sequence[str]) -> dict[str, str]:
    """Return the values of --column NAME=VALUE options, each of which assigns one of `names`."""
    values = {}
    for assignment in assignments:
        name, _, value = assignment.partition("=")
        if name not in names or not value:
            raise InputError(
                f"--column is {assignment!r}, expected one of {list(names)}, then = and a value"
            )
        values[name] = value
    return values


def print_fields(columns: Iterable[str], cells: Iterable[str]) -> None:
    """Print the filled `cells` of a row of a codes file."""
    for column, cell in zip(columns, cells, strict=True):
        if cell:
            print_line(f"{column}: {unescape_cell(cell)}")
