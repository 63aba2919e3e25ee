"""The officer's `manifest` commands."""

import time
from pathlib import Path

import click

from ruvera.admin.assembly import assemble_manifest, list_deployment_warnings
from ruvera.cli.client_support import format_time, manifest_option, print_line
from ruvera.cli.path_types import EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.election.files import write_new_file
from ruvera.election.identity import compute_key_fingerprint
from ruvera.election.manifest import (
    MANIFEST_FILE,
    MajorityRule,
    Manifest,
    encode_manifest,
)
from ruvera.election.roll import Roll
from ruvera.errors import InputError


@click.group("manifest")
def manifest_group() -> None:
    """Create or show the manifest that defines an election."""


@manifest_group.command("create")
@click.argument("election_file", type=EXISTING_FILE)
@click.option(
    "--inventory",
    "inventory_path",
    required=True,
    type=EXISTING_FILE,
    help="TOML file of the servers' names, regions and hosts.",
)
@click.option(
    "--public-keys",
    "public_key_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="Directory with NAME.json from each server.",
)
@click.option(
    "--election",
    "election_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="Election directory, which holds the roll and receives the manifest.",
)
def create_manifest(
    election_file: Path, inventory_path: Path, public_key_directory: Path, election_directory: Path
) -> None:
    """Freeze ELECTION_FILE, the roll and the servers in a manifest."""
    manifest_path = election_directory / MANIFEST_FILE
    if manifest_path.exists():
        raise InputError(
            f"{manifest_path} already exists; delete it only if no server was initialized with it"
        )
    roll = Roll.open(election_directory)
    manifest = assemble_manifest(
        election_file, inventory_path, public_key_directory, roll, time.time()
    )
    write_new_file(manifest_path, encode_manifest(manifest))
    _print_manifest(manifest)
    click.echo(f"Wrote {manifest_path}. Publish the manifest fingerprint before voting opens.")
    for warning in list_deployment_warnings(manifest):
        click.echo(f"Warning: {warning}", err=True)


@manifest_group.command("show")
@manifest_option
def show_manifest(manifest: Manifest) -> None:
    """Print a manifest and its fingerprints."""
    _print_manifest(manifest)


def _print_manifest(manifest: Manifest) -> None:
    print_line(f"Question: {manifest.question}")
    for index, option in enumerate(manifest.options):
        print_line(f"  - {option}{' (blank vote)' if index == manifest.rules.blank_option else ''}")
    click.echo(f"Opens:  {format_time(manifest.opens_at_s)}")
    click.echo(f"Closes: {format_time(manifest.closes_at_s)}")
    click.echo(f"Majority: {_describe_majority(manifest)}")
    quorum = manifest.rules.quorum_ballot_count
    fraction = quorum / manifest.roll_size
    click.echo(f"Quorum: {quorum:,} ballots of {manifest.roll_size:,} members ({fraction:.1%})")
    click.echo(f"Servers: {manifest.server_count}, of which {manifest.majority} are a majority")
    for server in manifest.servers:
        print_line(
            f"  {server.name}  {manifest.region_names[server.region]}  {server.host}:{server.port}"
            f"  key fingerprint {compute_key_fingerprint(server)}"
        )
    click.echo(f"Roll fingerprint: {manifest.roll_root.hex()}")
    click.echo(f"Manifest fingerprint: {manifest.digest.hex()}")


def _describe_majority(manifest: Manifest) -> str:
    rules = manifest.rules
    if rules.majority is MajorityRule.PLURALITY:
        return "plurality (the option with the most votes wins)"
    description = f"{rules.majority.value}, for {manifest.options[rules.motion_option]!r}"
    if rules.majority in (MajorityRule.SIMPLE, MajorityRule.ABSOLUTE):
        description += f"; on a tie: {rules.tie.value}"
    return description
