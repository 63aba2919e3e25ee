"""`ruvera cancel`: end a faulty election without a result."""

import asyncio
from pathlib import Path

import click
import msgspec

from ruvera.admin.member import normalize_text
from ruvera.admin.officer_key import get_default_key_path, load_officer_key
from ruvera.api.decision_messages import DecisionStatus
from ruvera.cli.api_query import query_api
from ruvera.cli.approvals import (
    key_directories_option,
    sign_approvals,
    submit_approvals,
    yes_option,
)
from ruvera.cli.checkpoint_file import require_no_rollback
from ruvera.cli.client_support import get_election_directory, manifest_option, print_line
from ruvera.cli.officer_support import officer_key_option
from ruvera.client.decisions import fetch_decision_status, submit_decision
from ruvera.election.decision_entries import (
    MAX_REASON_LENGTH,
    CancellationRequested,
    Reason,
    compute_decision_digest,
    sign_decision,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, RuveraError


@click.group("cancel", short_help="Cancel a faulty election, so that nothing is decrypted.")
def cancel_group() -> None:
    """Cancel a faulty election before its grace ends. No ballot is then ever counted.

    The officer requests it with a public reason, and a quorum of the servers' operators approves.
    """


@cancel_group.command("request")
@manifest_option
@officer_key_option
@click.option("--reason", required=True, help="The text that every member is shown.")
def request_cancellation(manifest: Manifest, officer_key_path: Path | None, reason: str) -> None:
    """As the officer, publish a request. It replaces an earlier one and its approvals."""
    try:
        reason = msgspec.convert(normalize_text(reason), Reason)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise InputError(
            f"--reason must be text of at most {MAX_REASON_LENGTH} characters, without control "
            f"characters; it has {len(reason)} characters"
        ) from error
    if not reason:
        raise InputError("--reason is empty")
    status = _commit_request(manifest, officer_key_path, reason)
    _print_progress(manifest, status)


@cancel_group.command("withdraw")
@manifest_option
@officer_key_option
def withdraw_request(manifest: Manifest, officer_key_path: Path | None) -> None:
    """As the officer, withdraw a request that a quorum has not yet approved."""
    _commit_request(manifest, officer_key_path, "")
    click.echo("Any request to cancel is withdrawn, and its approvals are void.")


@cancel_group.command("approve")
@manifest_option
@key_directories_option
@yes_option
def approve_cancellation(
    manifest: Manifest, key_directories: tuple[Path, ...], is_confirmed: bool
) -> None:
    """As an operator, approve the officer's request. The server keeps running."""
    require_no_rollback(manifest, "a cancellation can be approved")
    status = query_api(manifest, None, fetch_decision_status)
    if (request := status.request) is None:
        _check_is_cancellable(manifest, status)
        raise InputError("no cancellation is requested; the officer runs `ruvera cancel request`")
    subject = compute_decision_digest(manifest.digest, request)
    approvals = sign_approvals(manifest, key_directories, subject)
    if len(status.approvers) < manifest.quorum:
        print_line(f"The officer's reason: {request.reason}")
        if not is_confirmed:
            click.confirm(
                f"With the approvals of {manifest.quorum} servers, no ballot is ever counted. This "
                "cannot be undone. Approve?",
                abort=True,
            )
    status = submit_approvals(
        manifest, approvals, lambda item: item.approvers if item.request == request else None
    )
    if status.request != request:
        raise RuveraError("the request was replaced or withdrawn, or the grace has ended")
    _print_progress(manifest, status)


def _commit_request(manifest: Manifest, key_path: Path | None, reason: str) -> DecisionStatus:
    key = load_officer_key(key_path or get_default_key_path(get_election_directory()), manifest)
    require_no_rollback(manifest, "a cancellation can be requested or withdrawn")

    def has_reason(status: DecisionStatus) -> bool:
        return (status.request.reason if status.request else "") == reason

    if has_reason(status := query_api(manifest, None, fetch_decision_status)):
        return status
    _check_is_cancellable(manifest, status)
    entry = CancellationRequested(status.recovery_digest, status.request_count + 1, reason)

    def is_settled(status: DecisionStatus) -> bool:
        is_final = status.has_grace_ended or len(status.approvers) >= manifest.quorum
        return is_final or status.request_count >= entry.sequence

    signed_entry = sign_decision(manifest.digest, key, entry)
    if not has_reason(status := asyncio.run(submit_decision(manifest, signed_entry, is_settled))):
        _check_is_cancellable(manifest, status)
        raise RuveraError("another request has committed meanwhile; see `ruvera status`")
    return status


def _check_is_cancellable(manifest: Manifest, status: DecisionStatus) -> None:
    if len(status.approvers) >= manifest.quorum:
        raise InputError("the operators have approved the cancellation, so it cannot be changed")
    if status.has_grace_ended:
        raise InputError("the grace has ended, so the election can no longer be cancelled")
    if not status.is_open:
        raise InputError(
            "the servers have no election key yet, so no ballot exists; stop them, and run "
            "`ruvera keys erase --cancelled`"
        )


def _print_progress(manifest: Manifest, status: DecisionStatus) -> None:
    if len(status.approvers) >= manifest.quorum:
        click.echo(
            "The cancellation is approved. `ruvera status` shows the phase 'cancelled' once "
            f"{manifest.quorum} servers have stored it."
        )
    else:
        click.echo(
            f"The request has {len(status.approvers)} of the {manifest.quorum} required approvals. "
            "Voting continues until the operators have run `ruvera cancel approve`, which they "
            "must do before the grace ends."
        )
