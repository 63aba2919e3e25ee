"""The operator's `keys` commands."""

from pathlib import Path
from random import SystemRandom

import click

from ruvera.admin.key_erasure import (
    erase_file,
    find_secret_key_files,
    has_erasure_begun,
)
from ruvera.cli.election_format import (
    select_proof_format,
    select_record_format,
)
from ruvera.cli.erasure_guard import check_keys_are_unused
from ruvera.cli.path_types import DIRECTORY, EXISTING_FILE, EXISTING_PATH
from ruvera.cli.termination import interrupt_on_termination
from ruvera.election.files import create_file, encode_json_document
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
_lost_evidence_option = click.option(
    "--allow-lost-evidence",
    "allows_lost_evidence",
    is_flag=True,
    help="Accept a record that lacks evidence. Those subtotals can then never be verified.",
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


@keys_group.command("prove-result")
@click.option(
    "--record", "record_path", required=True, type=EXISTING_PATH, help="The exported record."
)
@click.option(
    "--output",
    "output_path",
    required=True,
    type=click.Path(dir_okay=False, path_type=Path),
    help="The new proof file.",
)
@_lost_evidence_option
def prove_result(record_path: Path, output_path: Path, allows_lost_evidence: bool) -> None:
    """Check a record once, and write a small file for `erase --proof` on every server."""
    interrupt_on_termination()
    with create_file(output_path) as stream:
        proof = select_record_format(record_path).create_result_proof(
            record_path, allows_lost_evidence=allows_lost_evidence
        )
        stream.write(encode_json_document(proof))
    click.echo(f"Wrote {output_path}. Keep the record: erased servers cannot export it again.")


@keys_group.command("erase")
@_keys_option
@click.option(
    "--proof",
    "proof_paths",
    multiple=True,
    type=EXISTING_FILE,
    help="A file from `prove-result`. Repeat for each election that has used the keys.",
)
@click.option(
    "--record",
    "record_paths",
    multiple=True,
    type=EXISTING_PATH,
    help="An exported record, instead of its proof.",
)
@click.option("--cancelled", is_flag=True, help="Erase without any proof, after a confirmation.")
@_lost_evidence_option
def erase_keys(
    key_directory: Path,
    proof_paths: tuple[Path, ...],
    record_paths: tuple[Path, ...],
    cancelled: bool,
    allows_lost_evidence: bool,
) -> None:
    """Erase this server's secret keys after the result, or after `ruvera cancel`."""
    if not (proof_paths or record_paths or cancelled):
        raise click.UsageError(
            "pass --proof, --record or, for an election that has no record, --cancelled"
        )
    paths = find_secret_key_files(key_directory)
    manifests = [
        *(select_proof_format(path).verify_result_proof(path) for path in proof_paths),
        *(
            select_record_format(path).verify_record_is_complete(
                path, allows_lost_evidence=allows_lost_evidence
            )
            for path in record_paths
        ),
    ]
    if not has_erasure_begun(key_directory):
        for manifest in manifests:
            find_server_index(manifest, load_identity(key_directory))
    warning_template = (
        "Without the keys of a majority of servers, no ballot of {election} can ever be counted."
    )
    check_keys_are_unused(key_directory, manifests, cancelled, warning_template)
    for path in paths:
        erase_file(path)
        click.echo(f"Erased {path}")
    click.echo("Stop the server if it is running, and destroy every backup of these files.")
