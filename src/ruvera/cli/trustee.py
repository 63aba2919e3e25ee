"""The `ruvera trustee` commands. See docs/trustee-guide.md."""

from pathlib import Path
from random import SystemRandom

import click

from ruvera.admin.key_erasure import erase_file, mark_keys_as_used
from ruvera.cli.client_support import (
    format_time,
    get_election_directory,
    manifest_option,
    print_line,
)
from ruvera.cli.election_format import select_proof_format
from ruvera.cli.erasure_guard import check_keys_are_unused
from ruvera.cli.path_types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.election.identity import PUBLIC_KEYS_FILE
from ruvera.election.manifest import Manifest, validate_server_name
from ruvera.server.storage import open_storage
from ruvera.text.time_format import load_time_zone
from ruvera.trustee.key_record import KeyRecordFile
from ruvera.trustee.key_status import describe_turnout
from ruvera.trustee.keys import (
    SECRET_KEYS_FILE,
    compute_trustee_fingerprint,
    create_trustee_keys,
    find_trustee_index,
    load_trustee_keys,
)
from ruvera.trustee.process import read_turnout_report, run_trustee_process

_keys_option = click.option(
    "--keys", "key_directory", required=True, type=EXISTING_DIRECTORY, help="Your key directory."
)


@click.group("trustee")
def trustee_group() -> None:
    """Help to count the ballots of members who have left."""


@trustee_group.command("generate-keys")
@click.option("--name", required=True, help="Your name in the officer's inventory.")
@click.option(
    "--keys", "key_directory", required=True, type=DIRECTORY, help="A new directory for the keys."
)
def generate_keys(name: str, key_directory: Path) -> None:
    """Generate a trustee's keys for one election."""
    validate_server_name(name, "trustee")
    info = create_trustee_keys(name, key_directory, SystemRandom())
    click.echo(f"Key fingerprint: {compute_trustee_fingerprint(info)}")
    click.echo(f"Send {key_directory / PUBLIC_KEYS_FILE} to the officer as {name}.json.")
    click.echo(f"Keep {key_directory / SECRET_KEYS_FILE} secret, and back it up.")


@trustee_group.command("prove-backup")
@manifest_option
@_keys_option
@click.option(
    "--backup",
    "backup_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="The copy of your key directory on another device.",
)
def prove_backup(manifest: Manifest, key_directory: Path, backup_directory: Path) -> None:
    """Check the backup of your keys. If trustees hold a part of the key, the opening needs it."""
    KeyRecordFile(manifest, key_directory).prove_backup(backup_directory)
    print_line(f"{backup_directory} has your keys. Keep it safe, and away from this computer.")
    click.echo("Now keep `ruvera trustee run` running until the election key is ready.")


@trustee_group.command("confirm-turnout")
@manifest_option
@_keys_option
@click.option(
    "--data",
    "data_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="The data directory of `ruvera trustee run`.",
)
def confirm_turnout(manifest: Manifest, key_directory: Path, data_directory: Path) -> None:
    """Allow the decryption of the one total that your trustee has verified."""
    record_file = KeyRecordFile(manifest, key_directory)
    report = read_turnout_report(manifest, data_directory)
    click.echo(
        f"Turnout: {describe_turnout(report)}\n"
        f"Uncounted deposits: {report.uncounted_deposit_count:,}\n"
        f"Closing time: {format_time(report.closes_at_s, load_time_zone(manifest.time_zone))}\n"
        f"Amendments: {report.amendment_count:,}\n"
        f"Recoveries: {report.recovery_count}\n"
        f"Ledger entries that they dropped from your copy: {report.dropped_entry_count:,}\n"
        f"Reported rollbacks: {report.rollback_count}\n"
        f"Closing root: {report.closing_root}\n"
        "Dishonest servers could omit ballots until the total reveals the rest. Compare these "
        "figures with the officer's and the other trustees'. Write the root down, and never "
        "confirm another one."
    )
    click.confirm("Decrypt this total?", abort=True)
    record_file.confirm_root(report.closing_root)
    click.echo("Confirmed. Keep `ruvera trustee run` running until it says Complete.")


@trustee_group.command("run")
@manifest_option
@_keys_option
@click.option(
    "--data",
    "data_directory",
    required=True,
    type=DIRECTORY,
    help="Directory for the trustee's records. It is created if it is missing.",
)
def run_trustee(manifest: Manifest, key_directory: Path, data_directory: Path) -> None:
    """Check deposits and release their sums, and mirror the ledger. It needs no open port.

    Run it until it reports completion. It may be stopped and started again at any time.
    """
    find_trustee_index(manifest, load_trustee_keys(key_directory))
    mark_keys_as_used(key_directory, manifest)
    storage = open_storage(data_directory, manifest)
    run_trustee_process(
        manifest, get_election_directory(), key_directory, data_directory, storage, print_line
    )


@trustee_group.command("erase-keys")
@_keys_option
@click.option(
    "--proof",
    "proof_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A file from `keys prove-result`. Repeat for each election that has used the keys.",
)
@click.option("--cancelled", is_flag=True, help="Erase without a result, after a confirmation.")
def erase_keys(key_directory: Path, proof_paths: tuple[Path, ...], cancelled: bool) -> None:
    """Erase a trustee's secret keys after the result."""
    if not (proof_paths or cancelled):
        raise click.UsageError("pass --proof or, for a cancelled election, --cancelled")
    manifests = [select_proof_format(path).verify_result_proof(path) for path in proof_paths]
    for manifest in manifests:
        find_trustee_index(manifest, load_trustee_keys(key_directory))
    warning_template = (
        "Without these keys, deposited ballots of {election} may go uncounted. If the trustees "
        "hold a part of the election key, the whole result may be lost."
    )
    check_keys_are_unused(key_directory, manifests, cancelled, warning_template)
    erase_file(key_directory / SECRET_KEYS_FILE)
    click.echo(f"Erased {key_directory / SECRET_KEYS_FILE}. Destroy every backup of it.")
