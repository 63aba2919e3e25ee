"""The `helpdesk` commands."""

from functools import cache, partial
from pathlib import Path

import click

from ruvera.admin.codes import check_private_path
from ruvera.admin.codes_file import CodesFile, remove_secrets
from ruvera.admin.helpdesk import CodeStatus, get_code_status, search_members, write_non_voters
from ruvera.admin.mail.ledger_view import fetch_complete_amendments
from ruvera.admin.new_member import list_unknown_additions
from ruvera.api.officer_responses import VotedFlag
from ruvera.cli.api_query import query_api
from ruvera.cli.checkpoint_file import detect_rollback, require_no_rollback
from ruvera.cli.client_support import get_election_directory
from ruvera.cli.election_format import (
    any_manifest_option,
)
from ruvera.cli.ledger_source import (
    LedgerSource,
    open_ledger_source,
    query_deposit_flag,
    record_option,
)
from ruvera.cli.officer_support import (
    FILE,
    codes_option,
    open_history,
    print_fields,
)
from ruvera.cli.termination import interrupt_on_termination
from ruvera.client.api import UnreachableError
from ruvera.election.credentials import has_valid_checksum
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.text.count_format import format_count


@click.group("helpdesk")
def helpdesk_group() -> None:
    """See whether a member has voted, or export the non-voters."""


@helpdesk_group.command("lookup")
@click.argument("query_words", metavar="QUERY...", nargs=-1, required=True)
@any_manifest_option
@codes_option
@record_option
def look_up_member(
    query_words: tuple[str, ...], manifest: Manifest, codes: CodesFile, record_path: Path | None
) -> None:
    """Find members by ID, name or email. No code is shown."""
    query = " ".join(query_words)
    rows, has_more = search_members(codes, query)
    if not rows:
        raise InputError(f"no member in {codes.path} matches {query!r}")
    failure, source = None, _open_checked_source(manifest, record_path)
    try:
        log = source.get_amendments()
        list_unknown_indexes = cache(partial(list_unknown_additions, codes, log))
        descriptions = [
            _describe_vote(
                manifest,
                source,
                row.find_voter_index(log),
                get_code_status(log, row, list_unknown_indexes)
                if has_valid_checksum(row.code)
                else CodeStatus.DAMAGED,
            )
            for row in rows
        ]
    except UnreachableError as error:
        failure, descriptions = error, ["voted: unknown"] * len(rows)
    for row, description in zip(rows, descriptions, strict=True):
        print_fields(remove_secrets(codes.columns), remove_secrets(row.cells))
        click.echo(f"{description}\n")
    if has_more:
        click.echo(f"More than {len(rows)} members match; add words to the query.")
    if failure is not None:
        raise failure


def _report_contention() -> None:
    click.echo("Waiting for a `ruvera amend` command that uses these files", err=True)


def _open_checked_source(manifest: Manifest, record_path: Path | None) -> LedgerSource:
    if record_path is None:
        detect_rollback(manifest)
    return open_ledger_source(manifest, record_path)


def _describe_vote(
    manifest: Manifest, source: LedgerSource, voter_index: int | None, status: CodeStatus
) -> str:
    if voter_index is None or status in (CodeStatus.POSSIBLY_ADDED, CodeStatus.DAMAGED):
        # Another computer may have added the member again, at any index.
        return f"voted: unknown (code: {status.value})"
    # In this order, a deposit that is counted between the two queries is never reported as "no".
    flag = query_deposit_flag(manifest, source, voter_index)
    if flag is VotedFlag.DEPOSITED:
        answer = "deposited; the ballot waits to be counted, and has no receipt yet"
    elif source.get_receipts([voter_index])[0]:
        answer = "yes, the ballot is counted"
    elif flag is VotedFlag.MISSING:
        answer = (
            "unknown; a ballot was deposited, but the servers have not found it. The member should "
            "vote again, on the same device if possible"
        )
    elif flag is VotedFlag.UNCOUNTED:
        answer = f"no; a ballot was deposited, but is not counted (code: {status.value})"
    else:
        answer = f"no (code: {status.value})"
    return f"voted: {answer}\nvoter index: {voter_index}"


@helpdesk_group.command("non-voters")
@any_manifest_option
@codes_option
@click.option("--output", "output_path", required=True, type=FILE, help="New private CSV.")
@click.option("--with-codes", is_flag=True, help="Include each member's code and link.")
@record_option
def export_non_voters(
    manifest: Manifest,
    codes: CodesFile,
    output_path: Path,
    with_codes: bool,
    record_path: Path | None,
) -> None:
    """Write the members who can vote and have not, for a reminder."""
    check_private_path(output_path, get_election_directory())
    source = open_ledger_source(manifest, record_path)
    log = source.get_amendments()
    if record_path is None:
        require_no_rollback(manifest, "the non-voters are known")
        # Like a mailing, the list must omit the members whose withdrawal a recovery has dropped.
        history = open_history(manifest)
        with codes.freeze_amendments(_report_contention):
            query_api(manifest, None, lambda api: fetch_complete_amendments(api, log, history))
    flags = source.get_voted_flags(log.index_count)
    interrupt_on_termination()
    paths, counts = write_non_voters(codes, log, flags, output_path, includes_codes=with_codes)
    non_voter_count = counts.pop(CodeStatus.VALID, 0)
    click.echo(f"{format_count(non_voter_count, 'non-voter')} in {', '.join(map(str, paths))}")
    if deposit_count := flags.count(VotedFlag.DEPOSITED):
        click.echo(f"Note: {deposit_count:,} omitted (deposited, not yet counted)", err=True)
    for status, count in counts.items():
        click.echo(f"Note: {count:,} omitted (code: {status.value})", err=True)
