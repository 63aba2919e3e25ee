"""The registrar's `roll` commands."""

from pathlib import Path
from random import SystemRandom

import click

from ruvera.admin.codes import check_output_paths, find_codes, issue_codes, validate_page_url
from ruvera.admin.member_list import DEFAULT_ENCODING, MemberList, read_member_list
from ruvera.cli.client_support import print_line
from ruvera.cli.path_types import DIRECTORY, EXISTING_FILE
from ruvera.cli.termination import interrupt_on_termination
from ruvera.election.roll import ROLL_FILE
from ruvera.errors import InputError

_members_argument = click.argument("members_path", metavar="FILE", type=EXISTING_FILE)
_encoding_option = click.option(
    "--encoding", default=DEFAULT_ENCODING, help="Encoding of FILE if not UTF-8, such as cp1252."
)
_case_option = click.option(
    "--case-sensitive-ids", is_flag=True, help="Treat a7 and A7 as different members."
)


@click.group("roll")
def roll_group() -> None:
    """Check a member list, issue voting codes, look one up."""


@roll_group.command("check")
@_members_argument
@_encoding_option
@_case_option
def check_roll(members_path: Path, encoding: str, case_sensitive_ids: bool) -> None:
    """Check a member CSV, and write nothing.

    FILE has the column member_id, and optionally name and email.
    """
    _print_summary(read_member_list(members_path, encoding, case_sensitive_ids=case_sensitive_ids))


@roll_group.command("import")
@_members_argument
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
    type=click.Path(dir_okay=False, path_type=Path),
    help="New private CSV of codes and links, for a mail merge.",
)
@click.option("--page-url", help="URL of the voter page. Without it the link column is empty.")
@_encoding_option
@_case_option
def import_roll(
    members_path: Path,
    election_directory: Path,
    codes_path: Path,
    page_url: str | None,
    encoding: str,
    case_sensitive_ids: bool,
) -> None:
    """Write the public roll and the private voting codes."""
    if page_url is not None:
        validate_page_url(page_url)
    check_output_paths(election_directory, codes_path)
    members = read_member_list(members_path, encoding, case_sensitive_ids=case_sensitive_ids)
    _print_summary(members)
    interrupt_on_termination()
    roll = issue_codes(members, election_directory, codes_path, page_url, SystemRandom())
    click.echo(f"Roll fingerprint: {roll.root.hex()}")
    click.echo(f"Public roll: {election_directory / ROLL_FILE}")
    click.echo(f"Private codes: {codes_path} (keep it secret; it cannot be recreated)")


@roll_group.command("lookup")
@click.argument("member_id")
@click.option(
    "--codes", "codes_path", required=True, type=EXISTING_FILE, help="The private CSV of codes."
)
def look_up_code(member_id: str, codes_path: Path) -> None:
    """Print the voting code of a member who lost it."""
    rows = find_codes(codes_path, member_id)
    if not rows:
        raise InputError(f"member_id {member_id!r} is not in {codes_path}")
    if len(rows) > 1:
        raise InputError(f"member_id {member_id!r} is ambiguous: {[row.member_id for row in rows]}")
    for field_name, value in rows[0]._asdict().items():
        if value:
            print_line(f"{field_name}: {value}")


def _print_summary(members: MemberList) -> None:
    click.echo(f"{len(members)} members")
    click.echo(f"Member list digest: {members.compute_digest().hex()}")
    for note in members.notes:
        click.echo(f"Note: {note}", err=True)
