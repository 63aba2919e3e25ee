"""The registrar's `roll` commands."""

from collections.abc import Callable
from functools import partial, wraps
from pathlib import Path
from random import SystemRandom
from typing import Any

import click

from ruvera.admin.codes import check_output_paths, issue_codes, validate_page_url
from ruvera.admin.codes_file import MEMBER_COLUMNS, CodesFile
from ruvera.admin.member import normalize_text
from ruvera.admin.member_count import check_member_count, write_members
from ruvera.admin.member_list import DEFAULT_ENCODING, MemberList, ReadOptions, open_member_list
from ruvera.admin.row_warnings import Decisions, UndecidedRowsError, write_report
from ruvera.cli.client_support import print_line
from ruvera.cli.officer_support import (
    FILE,
    codes_option,
    open_codes_file,
    parse_assignments,
    print_fields,
)
from ruvera.cli.path_types import DIRECTORY, EXISTING_FILE
from ruvera.cli.termination import interrupt_on_termination
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.roll import ROLL_FILE
from ruvera.errors import InputError
from ruvera.text.count_format import format_count

_STATEMENT_REQUEST = (
    "the columns above may bear on the right to vote, so the import needs your statement of who "
    "is eligible. Pass --eligible all if every row has exactly one vote, or conditions such as "
    "--eligible 'COLUMN=VALUE', 'COLUMN!=VALUE', 'COLUMN=' (empty) or 'COLUMN>=2030-03-01'"
)


def add_member_list_parameters(command: Callable[..., None]) -> Callable[..., None]:
    """Give `command` the parameters `members_path` and `read_options`."""

    @click.argument("members_path", metavar="FILE", type=EXISTING_FILE)
    @click.option(
        "--encoding",
        default=DEFAULT_ENCODING,
        help="Encoding of FILE if not UTF-8, such as cp1252.",
    )
    @click.option("--case-sensitive-ids", is_flag=True, help="Treat a7 and A7 as two members.")
    @click.option(
        "--column",
        multiple=True,
        metavar="FIELD=NAME",
        help="The column of FILE that holds member_id, name or email, such as email=Courriel.",
    )
    @click.option(
        "--eligible",
        multiple=True,
        metavar="all|CONDITION",
        help="Who may vote: all, or a condition on a column, such as 'status=active', "
        "'status!=left', 'ended=' (empty) or 'ended>=2030-03-01'. May be repeated.",
    )
    @click.option("--date-format", help="Format of the dates in FILE, such as %d.%m.%Y.")
    @click.option(
        "--pad-short-rows",
        is_flag=True,
        help="FILE omits empty last cells. This hides a missing cell or an unquoted separator.",
    )
    @click.option("--keep", multiple=True, metavar="LINES|KIND", help="Doubtful rows that vote.")
    @click.option("--skip", multiple=True, metavar="LINES|KIND", help="Doubtful rows to omit.")
    @click.option(
        "--decisions", multiple=True, type=EXISTING_FILE, help="A completed file of --report."
    )
    @wraps(command)
    def call_command(**parameters: Any) -> None:
        decisions = Decisions()
        decisions.add_selectors(parameters.pop("keep"), is_kept=True)
        decisions.add_selectors(parameters.pop("skip"), is_kept=False)
        for path in parameters.pop("decisions"):
            decisions.add_report(path)
        read_options = ReadOptions(
            parameters.pop("encoding"),
            parameters.pop("case_sensitive_ids"),
            parse_assignments(parameters.pop("column"), MEMBER_COLUMNS),
            decisions,
            parameters.pop("eligible"),
            parameters.pop("date_format"),
            parameters.pop("pad_short_rows"),
        )
        command(read_options=read_options, **parameters)

    return call_command


_create_count_option = partial(
    click.option,
    "--expected-count",
    type=click.IntRange(min=1),
    help="The number of members who may vote, according to your register and not to FILE.",
)


@click.group("roll")
def roll_group() -> None:
    """Check a member list, issue voting codes, look one up."""


@roll_group.command("check")
@add_member_list_parameters
@_create_count_option()
@click.option("--output", "output_path", type=FILE, help="New CSV of the members as they are read.")
@click.option(
    "--report", "report_path", type=FILE, help="New CSV of the undecided rows, for --decisions."
)
def check_roll(
    members_path: Path,
    read_options: ReadOptions,
    expected_count: int | None,
    output_path: Path | None,
    report_path: Path | None,
) -> None:
    """Check a member CSV without issuing codes.

    FILE has the column member_id or email, and optionally name and others.
    """
    try:
        with open_member_list(members_path, read_options) as members:
            for path in write_members(output_path, members) if output_path else ():
                click.echo(f"Wrote {path}", err=True)
            if expected_count is not None:
                check_member_count(members, expected_count)
            _print_summary(members)
    except UndecidedRowsError as error:
        if report_path is not None:
            for path in write_report(report_path, error.rows):
                click.echo(f"Enter keep or skip in each row of {path}, and pass --decisions {path}")
        raise
    if members.needs_eligibility_statement:
        click.echo(f"Note: {_STATEMENT_REQUEST}", err=True)


@roll_group.command("import")
@add_member_list_parameters
@_create_count_option(required=True)
@click.option(
    "--election",
    "election_directory",
    required=True,
    type=DIRECTORY,
    help="Public election directory, which receives the roll.",
)
@click.option(
    "--codes",
    "codes_path",
    required=True,
    type=FILE,
    help="New private CSV of codes and links, for a mail merge.",
)
@click.option("--page-url", help="URL of the voter page. Without it the link column is empty.")
def import_roll(
    members_path: Path,
    read_options: ReadOptions,
    expected_count: int,
    election_directory: Path,
    codes_path: Path,
    page_url: str | None,
) -> None:
    """Write the public roll and the private voting codes."""
    if page_url is not None:
        validate_page_url(page_url)
    check_output_paths(election_directory, codes_path)
    with open_member_list(members_path, read_options) as members:
        if members.needs_eligibility_statement:
            for line in members.summarize_columns():
                print_line(line)
            raise InputError(f"no code was issued: {_STATEMENT_REQUEST}")
        check_member_count(members, expected_count)
        _print_summary(members)
        interrupt_on_termination()
        roll, paths = issue_codes(members, election_directory, codes_path, page_url, SystemRandom())
    click.echo(f"Roll fingerprint: {roll.root.hex()}")
    click.echo(f"Public roll: {election_directory / ROLL_FILE}")
    for path in paths:
        click.echo(f"Private codes: {path} (keep it secret; it cannot be recreated)")
    # This builds the index, for which the helpdesk's first look-up would otherwise wait.
    open_codes_file(codes_path).check_parts(roll.size)


@roll_group.command("lookup")
@click.argument("member_id")
@codes_option
def look_up_code(member_id: str, codes: CodesFile) -> None:
    """Print the latest voting code of a member who lost it."""
    fold_id, staged_row = codes.identity_rule.fold_id, codes.read_staged_row()
    if staged_row and fold_id(staged_row.member.member_id) == fold_id(normalize_text(member_id)):
        raise InputError(
            f"an `amend` command for {member_id!r} has not finished, so the latest code is "
            "unknown; wait for that command, or repeat it"
        )
    print_fields(codes.columns, codes.find_members([member_id])[0].cells)


def _print_summary(members: MemberList) -> None:
    click.echo(format_count(len(members), "member"))
    click.echo(f"Member list digest: {members.digest.hex()}")
    print_reading_report(members)
    if len(members) < MIN_SET_SIZE:
        click.echo(f"Note: too few members for an election, which needs {MIN_SET_SIZE}", err=True)


def print_reading_report(members: MemberList) -> None:
    """Print which rows of the list were omitted or changed, and what its other columns hold."""
    for line in (*members.eligibility.describe_exclusions(), *members.summarize_columns()):
        print_line(line)
    for note in members.list_notes():
        click.echo(f"Note: {note}", err=True)
