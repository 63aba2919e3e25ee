"""`ruvera abandon`: close an election whose trustees do not count the deposits."""

import asyncio
from contextlib import closing
from pathlib import Path

import click

from ruvera.admin.officer_key import get_default_key_path, load_officer_key
from ruvera.cli.api_query import query_api
from ruvera.cli.checkpoint_file import require_no_rollback
from ruvera.cli.client_support import get_election_directory, manifest_option
from ruvera.cli.officer_support import officer_key_option
from ruvera.cli.server import data_option, election_option, keys_option
from ruvera.client.abandonment import fetch_abandonment_status, send_abandonment_consent
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError
from ruvera.node.deposits.abandonment import MIN_STALL_S, record_abandonment_consent
from ruvera.server.database import DATABASE_FILE_NAME
from ruvera.server.process import ServerOptions, load_configuration
from ruvera.server.storage import BlockingStorage
from ruvera.text.count_format import format_count

_STALL_CONDITION = (
    f"once the trustees have made no progress for {MIN_STALL_S / 60:.0f} minutes after the grace"
)
_yes_option = click.option(
    "--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation."
)


@click.group("abandon", short_help="Close without the deposits, if the trustees are lost.")
def abandon_group() -> None:
    """Give up the deposited ballots that have no receipt, so that the election can close.

    Use this only if too few trustees can return. Receipted ballots stay counted, and the
    certificate lists each abandoned ballot. Either the officer or a quorum of operators consents.
    """


@abandon_group.command("officer")
@manifest_option
@officer_key_option
@_yes_option
def consent_as_officer(
    manifest: Manifest, officer_key_path: Path | None, is_confirmed: bool
) -> None:
    """Send the officer's consent to the running servers."""
    key_path = officer_key_path or get_default_key_path(get_election_directory())
    officer_key = load_officer_key(key_path, manifest)
    require_no_rollback(manifest, "deposits can be abandoned")
    status = query_api(manifest, None, fetch_abandonment_status)
    if not status.is_close_blocked:
        raise InputError(
            "the close does not wait for the trustees. Deposits can be abandoned only after the "
            "grace, while they block the close; see `ruvera status`"
        )
    if not is_confirmed:
        click.confirm(
            f"{format_count(status.waiting_count, 'deposited ballot')} will never be counted, "
            "which may change the outcome. Abandon them?",
            abort=True,
        )
    count = asyncio.run(send_abandonment_consent(manifest, officer_key, status.recovery_digest))
    click.echo(
        f"{count} of {manifest.server_count} servers hold the consent. They abandon the deposits "
        f"{_STALL_CONDITION}. If the servers restart before that, repeat this command."
    )


@abandon_group.command("operator")
@election_option
@keys_option
@data_option
@click.option("--withdraw", "is_withdrawn", is_flag=True, help="Withdraw an earlier consent.")
@_yes_option
def consent_as_operator(
    election_directory: Path,
    key_directory: Path,
    data_directory: Path,
    is_withdrawn: bool,
    is_confirmed: bool,
) -> None:
    """Record the consent of one stopped server, if the officer's key is lost too."""
    options = ServerOptions(election_directory, key_directory, data_directory)
    manifest = load_configuration(options).manifest
    if not (data_directory / DATABASE_FILE_NAME).exists():
        raise InputError(f"{data_directory} holds no ledger; check --data")
    with closing(BlockingStorage(data_directory, manifest.digest)) as storage:
        if not (is_withdrawn or is_confirmed):
            click.confirm(
                "Deposited ballots without a receipt will never be counted, which may change the "
                "outcome. Consent?",
                abort=True,
            )
        record_abandonment_consent(storage, not is_withdrawn)
    if is_withdrawn:
        click.echo("Consent withdrawn. Start this server.")
        return
    click.echo(
        f"Consent recorded. Start this server. If {manifest.quorum} of {manifest.server_count} "
        f"servers run with consent, they abandon the deposits {_STALL_CONDITION}."
    )
