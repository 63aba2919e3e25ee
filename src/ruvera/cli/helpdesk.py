"""The `helpdesk` commands."""

from pathlib import Path

import click

from ruvera.admin.codes import check_private_path
from ruvera.admin.codes_file import CodesFile, remove_secrets
from ruvera.admin.helpdesk import CodeStatus, get_code_status, search_members, write_non_voters
from ruvera.cli.api_query import query_api
from ruvera.cli.client_support import get_election_directory, manifest_option
from ruvera.cli.officer_query import fetch_amendment_log
from ruvera.cli.officer_support import FILE, codes_option, print_fields
from ruvera.cli.termination import interrupt_on_termination
from ruvera.client.api import ApiClient, UnreachableError
from ruvera.client.electorate_queries import fetch_voted_flags
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError


@click.group("helpdesk")
def helpdesk_group() -> None:
    """See whether a member has voted, or export the non-voters."""


@helpdesk_group.command("lookup")
@click.argument("query_words", metavar="QUERY...", nargs=-1, required=True)
@manifest_option
@codes_option
def look_up_member(query_words: tuple[str, ...], manifest: Manifest, codes: CodesFile) -> None:
    """Find members by ID, name or email. No code is shown."""
    query = " ".join(query_words)
    rows, match_count = search_members(codes, query)
    if not rows:
        raise InputError(f"no member in {codes.path} matches {query!r}")

    async def describe_ballots(api: ApiClient) -> list[str]:
        return [
            "yes, the ballot is counted"
            if await api.get_receipt(row.voter_index)
            else f"no (code: {get_code_status(log, row).value})"
            for row in rows
        ]

    failure = None
    try:
        log = fetch_amendment_log(manifest, codes)
        descriptions = query_api(manifest, None, describe_ballots)
    except UnreachableError as error:
        failure, descriptions = error, ["unknown"] * len(rows)
    for row, description in zip(rows, descriptions, strict=True):
        print_fields(remove_secrets(codes.columns), remove_secrets(row.cells))
        click.echo(f"voted: {description}\n")
    if match_count > len(rows):
        click.echo(f"{len(rows)} of {match_count:,} matches are shown; add words to the query.")
    if failure is not None:
        raise failure


@helpdesk_group.command("non-voters")
@manifest_option
@codes_option
@click.option("--output", "output_path", required=True, type=FILE, help="New private CSV.")
@click.option("--with-codes", is_flag=True, help="Include each member's code and link.")
def export_non_voters(
    manifest: Manifest, codes: CodesFile, output_path: Path, with_codes: bool
) -> None:
    """Write the members who can vote and have not, for a reminder."""
    check_private_path(output_path, get_election_directory())
    log = fetch_amendment_log(manifest, codes)
    flags = query_api(manifest, None, lambda api: fetch_voted_flags(api, log.index_count))
    interrupt_on_termination()
    paths, counts = write_non_voters(codes, log, flags, output_path, includes_codes=with_codes)
    click.echo(f"{counts.pop(CodeStatus.VALID, 0):,} non-voters in {', '.join(map(str, paths))}")
    for status, count in counts.items():
        click.echo(f"Note: {count:,} omitted (code: {status.value})", err=True)
