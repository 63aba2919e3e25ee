"""The operator's `keys` commands."""

from pathlib import Path
from random import SystemRandom

import click

from ruvera.admin.key_erasure import erase_file, find_secret_key_files
from ruvera.audit.verify import verify_record_is_complete
from ruvera.cli.path_types import DIRECTORY, EXISTING_PATH
from ruvera.election.identity import (
    PUBLIC_KEYS_FILE,
    compute_key_fingerprint,
    find_server_index,
    generate_identity,
    load_identity,
    save_identity,
)

_keys_option = click.option(
    "--keys",
    "key_directory",
    required=True,
    type=DIRECTORY,
    help="This server's key directory, outside its data directory.",
)


@click.group("keys")
def keys_group() -> None:
    """Generate or erase one server's keys."""


@keys_group.command("generate")
@click.option("--name", required=True, help="This server's name in the inventory.")
@click.option("--host", required=True, help="This server's host in the inventory.")
@_keys_option
def generate_keys(name: str, host: str, key_directory: Path) -> None:
    """Generate this server's keys for one election."""
    identity = generate_identity(name, host, SystemRandom())
    save_identity(identity, key_directory)
    click.echo(f"Key fingerprint: {compute_key_fingerprint(identity.public)}")
    click.echo(f"Send {key_directory / PUBLIC_KEYS_FILE} to the officer as {name}.json.")


@keys_group.command("erase")
@_keys_option
@click.option(
    "--record",
    "record_path",
    type=EXISTING_PATH,
    help="The exported record, which proves that the keys are no longer needed.",
)
@click.option("--cancelled", is_flag=True, help="Erase without a record, after a confirmation.")
def erase_keys(key_directory: Path, record_path: Path | None, cancelled: bool) -> None:
    """Erase this server's secret keys after the result."""
    if cancelled == (record_path is not None):
        raise click.UsageError("pass either --record or, for a cancelled election, --cancelled")
    paths = find_secret_key_files(key_directory)
    if record_path is None:
        click.confirm(
            "Without the keys of a majority of servers, no ballot can ever be counted. Erase?",
            abort=True,
        )
    else:
        find_server_index(verify_record_is_complete(record_path), load_identity(key_directory))
    for path in paths:
        erase_file(path)
        click.echo(f"Erased {path}")
    click.echo("Stop the server if it is running, and destroy every backup of these files.")
