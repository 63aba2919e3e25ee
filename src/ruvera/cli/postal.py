"""`ruvera postal`: mark the postal voters, and add their paper ballots to the count."""

import asyncio
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from random import SystemRandom

import click
from msgspec.structs import astuple

from ruvera.admin.codes import check_private_path
from ruvera.admin.codes_file import MEMBER_COLUMNS, CodeRow, CodesFile
from ruvera.admin.csv_output import escape_cell, format_rows, write_csv_parts
from ruvera.admin.member_count import check_member_count
from ruvera.admin.member_list import ReadOptions
from ruvera.admin.officer_key import get_default_key_path, load_officer_key
from ruvera.admin.paper_totals import format_totals_template, load_paper_totals
from ruvera.admin.postal_voters import (
    find_listed_members,
    mark_postal_voters,
    open_postal_list,
    select_cleared_voters,
)
from ruvera.admin.row_warnings import MAX_LISTED_ROWS
from ruvera.api.decision_messages import DecisionStatus
from ruvera.api.officer_responses import VotedFlag
from ruvera.cli import approvals
from ruvera.cli.amend import create_session
from ruvera.cli.api_query import query_api
from ruvera.cli.checkpoint_file import require_no_rollback
from ruvera.cli.client_support import get_election_directory, manifest_option, print_line
from ruvera.cli.ledger_source import open_ledger_source
from ruvera.cli.officer_support import FILE, codes_option, officer_key_option
from ruvera.cli.path_types import EXISTING_FILE
from ruvera.cli.roll import add_member_list_parameters, print_reading_report
from ruvera.client.api import ApiClient
from ruvera.client.decisions import fetch_decision_status, submit_decision
from ruvera.client.resumption import fetch_awaited_recovery
from ruvera.election import paper
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.decision_entries import (
    PaperCounted,
    compute_decision_digest,
    compute_waiver_subject,
    sign_decision,
)
from ruvera.election.files import write_new_file
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.paper import PaperStatus
from ruvera.election.result import Tally
from ruvera.election.rule_text import format_question_prefix
from ruvera.errors import InputError, RuveraError
from ruvera.text.count_format import format_count

_PROGRESS_INTERVAL_S = 5.0
_EFFECTS = {
    PaperStatus.PUBLIC: "These totals are published, and added to the online result.",
    PaperStatus.ENCRYPTED: f"Under {MIN_SET_SIZE} ballots are encrypted. Only their sum with the "
    "online ballots is published, so keep these totals secret.",
    PaperStatus.TOO_FEW: f"No online ballot is counted, and a result of under {MIN_SET_SIZE} "
    "ballots could reveal them. They are NOT counted, and only their number is published.",
}
_expected_count_option = click.option(
    "--expected-count",
    type=click.IntRange(min=1),
    help="The number of members that FILE must have, such as the number of envelopes.",
)


@click.group("postal", short_help="Mark postal voters, and count their paper ballots.")
def postal_group() -> None:
    """Let members vote on paper instead of online."""


@postal_group.command("mark")
@add_member_list_parameters
@_expected_count_option
@click.option(
    "--mark-again",
    "confirmed_ids",
    multiple=True,
    metavar="ID",
    help="Disable the code that this listed member got after an earlier mark. May be repeated.",
)
@manifest_option
@codes_option
@officer_key_option
@click.option(
    "--output",
    "output_path",
    required=True,
    type=FILE,
    help="New private CSV of the listed members who have already voted online.",
)
def mark_voters(
    members_path: Path,
    read_options: ReadOptions,
    expected_count: int | None,
    confirmed_ids: tuple[str, ...],
    manifest: Manifest,
    codes: CodesFile,
    officer_key_path: Path | None,
    output_path: Path,
) -> None:
    """Disable the codes of the members in FILE, who may then vote on paper.

    This is possible until the grace ends, and safe to repeat. `ruvera amend reissue` clears a mark,
    and only --mark-again sets it again.
    """
    check_private_path(output_path, get_election_directory())
    if output_path.exists() or not output_path.parent.is_dir():
        raise InputError(f"--output {output_path} must be a new file in an existing directory")
    require_no_rollback(manifest, "postal voters can be marked")
    session, next_print_s = create_session(manifest, officer_key_path), time.monotonic()

    def print_progress(member_count: int) -> None:
        nonlocal next_print_s
        if time.monotonic() >= next_print_s + _PROGRESS_INTERVAL_S:
            next_print_s = time.monotonic()
            click.echo(f"{member_count:,} of {len(rows):,} members are done", err=True)

    with session.open_step():
        rows = _read_listed_members(session.log, members_path, read_options, expected_count, codes)
        cleared_voters = select_cleared_voters(session, rows)
        for row in codes.find_members(confirmed_ids):
            if (voter := row.find_voter_index(session.log)) not in rows:
                raise InputError(f"--mark-again {row.member.member_id!r} is not in {members_path}")
            cleared_voters -= {voter}
        online_flags = mark_postal_voters(session, rows, cleared_voters, print_progress)
    lines = format_rows(_generate_online_rows(rows, online_flags))
    write_csv_parts(output_path, [*MEMBER_COLUMNS, "online_ballot"], lines)
    marked_count = len(rows.keys() & session.log.postal_voters)
    click.echo(
        f"Marked: {marked_count:,} of {format_count(len(rows), 'listed member')}. "
        f"The election has {format_count(len(session.log.postal_voters), 'postal voter')}."
    )
    missing_voters = [voter for voter, flag in online_flags.items() if flag == VotedFlag.MISSING]
    click.echo(
        f"Already voted online: {len(online_flags) - len(missing_voters):,}, listed in "
        f"{output_path}. Set their paper ballots aside unopened."
    )
    for voter in sorted(missing_voters):
        print_line(
            f"NOT marked: {rows[voter].member.member_id}, whose online ballot was deposited, but "
            "the servers have not found it. Keep the paper ballot unopened, and ask the member to "
            "vote online again. If the deposit is deleted, repeating this command marks the member."
        )
    lost_marks = (item for item in session.document.lost if item.kind is AmendmentKind.POSTAL)
    lost_voters = {voter for item in lost_marks for voter in item.list_voters()}
    for voter in sorted(cleared_voters - online_flags.keys() - session.log.postal_voters):
        member_id = rows[voter].member.member_id
        order = "after an earlier mark"
        if voter in lost_voters:
            order = "before or after a mark that a recovery lost"
        print_line(
            f"NOT marked: {member_id}, who got a new code {order}. Do not count this member's "
            f"paper ballot, or disable that code with --mark-again {member_id!r}."
        )


def _read_listed_members(
    log: AmendmentLog,
    path: Path,
    options: ReadOptions,
    expected_count: int | None,
    codes: CodesFile,
) -> dict[int, CodeRow]:
    """Return the row of each member in `path` by voter index, and print what was omitted."""
    with open_postal_list(path, options, codes) as members:
        print_reading_report(members)
        for line_number in sorted(members.table.skipped_lines):
            member_id = members.store.read_row(line_number).member.member_id
            print_line(f"Skipped by decision, line {line_number}: member_id {member_id!r}")
        if expected_count is not None:
            check_member_count(members, expected_count)
        return find_listed_members(path, members, codes, log)


def _generate_online_rows(
    rows: Mapping[int, CodeRow], online_flags: Mapping[int, int]
) -> Iterator[list[str]]:
    for voter, flag in sorted(online_flags.items()):
        yield [*map(escape_cell, astuple(rows[voter].member)), VotedFlag(flag).name.lower()]


@postal_group.command("check")
@add_member_list_parameters
@_expected_count_option
@manifest_option
@codes_option
def check_voters(
    members_path: Path,
    read_options: ReadOptions,
    expected_count: int | None,
    manifest: Manifest,
    codes: CodesFile,
) -> None:
    """Before opening their envelopes, check that all members in FILE are still marked."""
    require_no_rollback(manifest, "envelopes may be opened")
    is_final = query_api(manifest, None, fetch_decision_status).has_grace_ended
    log = open_ledger_source(manifest).get_amendments()
    voter_count = _count_paper_voters(log, members_path, read_options, expected_count, codes)
    click.echo(
        f"Marked, and without an online ballot: all {format_count(voter_count, 'listed member')}. "
        f"Open at most {format_count(voter_count, 'envelope')}, and none of a member whose row is "
        "skipped or not eligible: those were not checked."
    )
    if not is_final:
        click.echo("The grace has not ended, so this can still change. Repeat the check after it.")


@postal_group.command("template")
@manifest_option
@click.option("--output", "output_path", required=True, type=FILE, help="New private TOML file.")
def write_template(manifest: Manifest, output_path: Path) -> None:
    """Write a file of totals with every option, to fill in for `count`."""
    check_private_path(output_path, get_election_directory())
    write_new_file(output_path, format_totals_template(manifest).encode(), is_private=True)
    click.echo(f"Wrote {output_path}.")


@postal_group.command("count")
@add_member_list_parameters
@_expected_count_option
@click.option(
    "--totals", "totals_path", required=True, type=EXISTING_FILE, help="The filled-in template."
)
@manifest_option
@codes_option
@officer_key_option
@approvals.yes_option
def count_paper(
    members_path: Path,
    read_options: ReadOptions,
    expected_count: int | None,
    totals_path: Path,
    manifest: Manifest,
    codes: CodesFile,
    officer_key_path: Path | None,
    is_confirmed: bool,
) -> None:
    """After the grace, sign the totals of the paper ballots. The election then closes.

    FILE has every member whose paper ballot is in the totals, and may have other postal voters.
    """
    key = load_officer_key(
        officer_key_path or get_default_key_path(get_election_directory()), manifest
    )
    tally = load_paper_totals(totals_path, manifest)
    require_no_rollback(manifest, "paper ballots can be entered")
    status = query_api(manifest, None, fetch_decision_status)
    _check_is_awaiting_paper(status)
    if status.online_ballot_count is None:
        raise InputError("the last online ballots are still being counted; see `ruvera status`")
    log = open_ledger_source(manifest).get_amendments()
    voter_count = _count_paper_voters(log, members_path, read_options, expected_count, codes)
    if tally.ballot_count > voter_count:
        raise InputError(
            f"the totals have {format_count(tally.ballot_count, 'ballot')}, but {members_path} has "
            f"only {format_count(voter_count, 'postal voter')}"
        )
    _print_totals(manifest, tally)
    paper_status = paper.select_paper_status(tally.ballot_count, status.online_ballot_count)
    click.echo(_EFFECTS[paper_status])
    if not is_confirmed:
        click.confirm("The totals cannot be corrected afterwards. Sign them?", abort=True)
        require_no_rollback(manifest, "paper ballots can be entered")
    entry = paper.fill_paper_entry(
        manifest,
        query_api(manifest, None, ApiClient.get_election_key),
        PaperCounted(status.recovery_digest, log.digest, tally.ballot_count),
        tally.counts,
        status.online_ballot_count,
        SystemRandom(),
    )
    signed_entry = sign_decision(manifest.digest, key, entry)
    status = asyncio.run(submit_decision(manifest, signed_entry, _is_paper_decided))
    if status.paper_digest != compute_decision_digest(manifest.digest, entry):
        raise RuveraError(
            f"the totals of {totals_path} were NOT entered: a waiver or the totals of another "
            "`ruvera postal count` have committed first; see `ruvera status`"
        )
    click.echo(f"Entered {format_count(tally.ballot_count, 'paper ballot')}. The election closes.")


@postal_group.command("waive")
@manifest_option
@approvals.key_directories_option
@approvals.yes_option
def waive_paper(manifest: Manifest, key_directories: tuple[Path, ...], is_confirmed: bool) -> None:
    """As an operator, approve a close without the paper ballots, if the officer cannot sign."""
    require_no_rollback(manifest, "paper ballots can be waived")
    status = query_api(manifest, None, fetch_decision_status)
    _check_is_awaiting_paper(status)
    subject = compute_waiver_subject(status.recovery_digest)
    entries = approvals.sign_approvals(manifest, key_directories, subject)
    if not is_confirmed:
        click.confirm(
            f"With the approvals of {manifest.quorum} servers, no paper ballot is ever counted, "
            "which may change the outcome. This cannot be undone. Approve?",
            abort=True,
        )
    status = approvals.submit_approvals(
        manifest, entries, lambda item: None if _is_paper_decided(item) else item.waivers
    )
    if not _is_paper_decided(status):
        click.echo(f"The waiver has {len(status.waivers)} of {manifest.quorum} required approvals.")
    elif len(status.waivers) >= manifest.quorum:
        click.echo("The election closes without the paper ballots.")
    else:
        click.echo("The officer has entered the paper ballots meanwhile.")


def _is_paper_decided(status: DecisionStatus) -> bool:
    return status.paper is not None and status.paper.status is not PaperStatus.AWAITED


def _check_is_awaiting_paper(status: DecisionStatus) -> None:
    if status.cancellation_reason is not None:
        raise InputError("the election is cancelled")
    if status.paper is None:
        raise InputError(
            "the ledger has no postal voter, so it takes no paper ballot; `ruvera postal mark` "
            "works until the grace ends"
        )
    if _is_paper_decided(status):
        raise InputError("the paper ballots are already entered or waived; see `ruvera status`")
    if not status.has_grace_ended:
        raise InputError("the grace has not ended, and the close waits for paper only after it")


def _count_paper_voters(
    log: AmendmentLog,
    path: Path,
    options: ReadOptions,
    expected_count: int | None,
    codes: CodesFile,
) -> int:
    """Return the number of members in `path`. Raise InputError unless `log` marks each.

    A reissue clears a mark, and a recovery can drop one. That member may be counted online.
    """
    rows = _read_listed_members(log, path, options, expected_count, codes)
    if unmarked := sorted(rows.keys() - log.postal_voters):
        member_ids = (repr(rows[voter].member.member_id) for voter in unmarked[:MAX_LISTED_ROWS])
        advice = "Remove them from the file, and do not count their paper ballots"
        if query_api(log.manifest, None, fetch_awaited_recovery).digest is not None:
            advice = "A recovery may have dropped their marks: run `ruvera amend resume` first"
        raise InputError(
            f"{path} has {format_count(len(unmarked), 'member')} without a postal mark, who may "
            f"have voted online: {', '.join(member_ids)}. {advice}"
        )
    return len(rows)


def _print_totals(manifest: Manifest, tally: Tally) -> None:
    click.echo(f"Paper ballots: {tally.ballot_count:,}")
    for index, (question, counts) in enumerate(zip(manifest.questions, tally.counts, strict=True)):
        print_line(format_question_prefix(index, len(manifest.questions)) + question.heading)
        for label, count in zip(question.options, counts, strict=True):
            print_line(f"  {count:10,}  {label}")
