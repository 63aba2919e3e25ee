"""`ruvera status`: phase, turnout, quorum and blockers."""

import asyncio
from collections import Counter
from contextlib import suppress
from random import SystemRandom

import click

from ruvera.api.responses import (
    CERTIFICATE_BLOCKER_CODES,
    ROLLBACK_CODE,
    DepositStatus,
    StatusResponse,
)
from ruvera.cli.api_query import query_api, server_option
from ruvera.cli.checkpoint_file import detect_rollback
from ruvera.cli.client_support import (
    format_time,
    json_option,
    manifest_option,
    print_json,
    print_line,
)
from ruvera.cli.grace_output import format_grace_end
from ruvera.client.api import ApiClient, ApiError
from ruvera.client.failover import UnreachableError, run_hedged
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.election.paper import PaperStatus
from ruvera.election.percentages import compute_turnout_percentage
from ruvera.election.rule_text import describe_quorums, format_question_prefix
from ruvera.text.count_format import format_count
from ruvera.text.time_format import load_time_zone

BLOCKED_EXIT_STATUS = 3
_QUORUM_SEARCH_TIMEOUT_S = 5.0
_PAPER_DESCRIPTIONS = {
    PaperStatus.AWAITED: "the officer enters them after the grace, and the turnout omits them",
    PaperStatus.PUBLIC: "{}, besides that turnout",
    PaperStatus.ENCRYPTED: "{}, encrypted, besides that turnout",
    PaperStatus.TOO_FEW: "{}, too few to be counted without online ballots",
    PaperStatus.WAIVED: "waived by the operators, so none is counted",
}
_PHASE_DESCRIPTIONS = {
    None: "unknown, because this server is not ready",
    "key_generation": "not open; the election key is being generated",
    "closed": "closed; the total is not decrypted yet",
    "decrypted": "closed; `ruvera result` prints the result",
    "cancelled": "cancelled; no ballot is counted, and there is no result",
}


@click.command()
@manifest_option
@server_option
@json_option
def show_status(manifest: Manifest, server_index: int | None, use_json: bool) -> None:
    """Print the phase, turnout and quorum of an election, and anything that blocks it.

    Exits with status 3 if there is a blocker, and 1 if no server answers.
    """
    status = query_api(manifest, server_index, ApiClient.get_status)
    if server_index is None and not status.has_quorum:
        status = asyncio.run(_find_quorum_status(manifest, status))
    is_rolled_back = server_index is None and status.has_quorum and detect_rollback(manifest)
    if is_rolled_back:
        status = query_api(manifest, server_index, ApiClient.get_status)
    if use_json:
        print_json(status)
    else:
        _print_election(manifest, status)
        _print_servers(manifest, status)
        _print_conditions(status)
    if is_rolled_back or _list_blockers(status):
        raise click.exceptions.Exit(BLOCKED_EXIT_STATUS)


def _print_election(manifest: Manifest, status: StatusResponse) -> None:
    for index, question in enumerate(manifest.questions):
        print_line(format_question_prefix(index, len(manifest.questions)) + question.heading)
    print_line(f"Phase:    {_describe_phase(status)}")
    zone = load_time_zone(manifest.time_zone)
    opening, closing = format_time(manifest.opens_at_s, zone), format_time(status.closes_at_s, zone)
    if _is_awaiting_officer(status) and not status.is_officer_waived:
        closing += ", unless the officer restores an extension that the recovery dropped"
    # A server that is not ready knows no extension.
    print_line(f"Period:   {opening} to {closing if status.is_ready else 'an unknown time'}")
    if status.is_ready and not status.has_quorum and status.phase not in ("decrypted", "cancelled"):
        print_line("Stale:    without a quorum, phase, closing time and turnout may be out of date")
    if status.grace_ended_at_s is not None:
        end = format_grace_end(status.grace_ended_at_s, status.max_grace_end_s, manifest.time_zone)
        ballots = format_count(status.grace_ballot_count or 0, "ballot")
        print_line(f"Grace:    ended {end}; {ballots} in groups formed after the closing time")
    if status.ballot_count is not None:
        member_count = status.electorate_size or manifest.roll_size
        percent = compute_turnout_percentage(
            manifest.questions, status.ballot_count, member_count, 1
        )
        suffix = ""
        if any(question.rules.quorum_fraction for question in manifest.questions):
            suffix = f"; a decision needs {describe_quorums(manifest.questions, member_count)}"
        print_line(f"Turnout:  {status.ballot_count:,} of {member_count:,} ({percent:f}%){suffix}")
    if status.deposits is not None and status.phase != "key_generation":
        _print_deposits(
            status.deposits,
            is_open=status.phase == "open",
            has_grace_ended=status.grace_ended_at_s is not None,
        )
    if (paper := status.paper) and status.phase != "cancelled":
        ballots = _PAPER_DESCRIPTIONS[paper.status].format(f"{paper.ballot_count:,}")
        print_line(
            f"Postal:   {format_count(paper.voter_count, 'voter')}; paper ballots: {ballots}"
        )
    if (request := status.cancellation) and status.phase == "cancelled":
        print_line(f"Reason:   {request.reason}")
    elif request:
        print_line(
            f"Cancel:   requested, with {request.approval_count} of {manifest.quorum} required "
            f"approvals: {request.reason}"
        )
    if counts := [f"{count} {kind}" for kind, count in status.amendment_counts.items() if count]:
        print_line(f"Amended:  {', '.join(counts)}")
    if status.recovery_count:
        print_line(f"Recovery: {status.recovery_count} in the ledger")
    if status.rollback_count:
        print_line(f"Rollback: {status.rollback_count} reported; receipted ballots may be missing")
    if status.good_key_share_count is not None:
        trustee_count = manifest.trustee_key_threshold
        suffix = f", and {trustee_count} trustees" if trustee_count else ""
        print_line(
            f"Key:      {status.good_key_share_count} of {status.server_count} shares are known "
            f"to be good, and the result needs {status.majority}{suffix}"
        )


def _print_deposits(deposits: DepositStatus, *, is_open: bool, has_grace_ended: bool) -> None:
    parts = [f"{deposits.counted_count:,} counted"]
    if deposits.is_abandoned:
        parts.append("the others were abandoned")
    elif is_open:
        parts.append(f"{deposits.waiting_count:,} waiting")
    else:
        parts.append(f"{deposits.uncounted_count:,} uncounted")
    if is_open and deposits.needs_more_ballots:
        ballots = format_count(deposits.missing_ballot_count, "more ballot")
        parts.append("too few for a set" if has_grace_ended else f"a set needs {ballots}")
    if deposits.awaited_trustees:
        parts.append(f"awaited trustees: {', '.join(deposits.awaited_trustees)}")
    print_line(f"Deposits: {'; '.join(parts)}")


def _print_conditions(status: StatusResponse) -> None:
    if status.wait_reasons:
        print_line(f"Waiting:  {', '.join(status.wait_reasons).replace('_', ' ')}")
    blockers = _list_blockers(status)
    for warning in status.warnings:
        if warning.message not in blockers:
            print_line(f"Warning:  {warning.message}")
    for blocker in blockers:
        print_line(f"Blocked:  {blocker}")


def _list_blockers(status: StatusResponse) -> list[str]:
    """Include other servers' invalid certificates, so that it does not matter which one answers."""
    invalid = [item.message for item in status.warnings if item.code in CERTIFICATE_BLOCKER_CODES]
    return [*status.blockers, *invalid]


async def _find_quorum_status(manifest: Manifest, first_status: StatusResponse) -> StatusResponse:
    """Return the status of a server that has a quorum, or else of the one with the most commits."""
    statuses = [first_status]

    async def fetch_quorum_status(server: ServerInfo) -> StatusResponse:
        async with ApiClient(manifest, manifest.servers.index(server)) as api:
            with suppress(ApiError, UnreachableError):
                if (status := await api.get_status()).has_quorum:
                    return status
                statuses.append(status)
        raise ConnectionError(f"server {server.name} is unreachable or has no quorum")

    servers = SystemRandom().sample(manifest.servers, manifest.server_count)
    with suppress(UnreachableError, TimeoutError):
        async with asyncio.timeout(_QUORUM_SEARCH_TIMEOUT_S):
            return await run_hedged(servers, fetch_quorum_status)
    return max(statuses, key=lambda status: (status.recovery_count or 0, status.ledger_size or 0))


def _is_awaiting_officer(status: StatusResponse) -> bool:
    return any(blocker.code == "awaiting_officer" for blocker in status.blocker_details)


def _describe_phase(status: StatusResponse) -> str:
    # In the ledger, "open" only means that the election key exists.
    if status.phase != "open":
        return _PHASE_DESCRIPTIONS[status.phase]
    if status.period == "before_opening":
        return "not open; the election key is ready"
    if any(blocker.code == ROLLBACK_CODE for blocker in status.blocker_details):
        return "interrupted by a rollback; no ballot can be saved"
    if _is_awaiting_officer(status):
        return "interrupted by a recovery; no ballot can be saved"
    if status.period == "closed":
        return "closing; no new ballot is admitted"
    description = "open"
    if status.period == "grace":
        description = "end of the grace; an extension is possible until the close begins"
        if remaining_s := status.remaining_grace_s:
            description = f"grace, with {remaining_s:.0f} s left for an extension"
    if not status.has_quorum:
        description += ", but no ballot can be saved without a quorum of servers"
    return description


def _print_servers(manifest: Manifest, status: StatusResponse) -> None:
    names_by_index = {index: server.name for index, server in enumerate(manifest.servers)}
    leader = "none" if status.leader_index is None else names_by_index.get(status.leader_index)
    reporter = names_by_index.get(status.server_index)
    print_line(f"Leader:   {leader} in term {status.term}, as {reporter} reports")
    servers = [
        item for item in status.list_servers() if item.is_live or item.index == status.server_index
    ]
    version_counts = Counter(server.version or "unknown" for server in servers)
    print_line(
        f"Versions: {', '.join(f'{name} on {count}' for name, count in version_counts.items())}"
    )
    if not status.has_quorum:
        # Only a leader with a quorum tracks liveness, so no server's state is known.
        counts = [item.required_server_count or 0 for item in status.blocker_details]
        required_count = max([manifest.quorum, *counts])  # A cold start needs more.
        print_line(
            f"Quorum:   no; {required_count} of {status.server_count} servers are required; "
            "check each with --server NAME"
        )
        return
    print_line(
        f"Quorum:   yes; {status.live_server_count} of "
        f"{status.server_count} servers are live and {manifest.quorum} are required"
    )
    for region in status.regions:
        names = [server.name for server in region.servers if not server.is_live]
        suffix = f"; not live: {', '.join(names)}" if names and region.live_server_count else ""
        print_line(f"  {region.name}: {region.live_server_count} of {region.server_count}{suffix}")
