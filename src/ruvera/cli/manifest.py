"""The officer's `manifest` commands."""

import time
from pathlib import Path
from random import SystemRandom

import click
from msgspec.structs import replace

from ruvera.admin.amendment_history import check_roll_is_unamended
from ruvera.admin.assembly import (
    assemble_manifest,
    describe_tolerated_losses,
    describe_trustees,
    list_deployment_warnings,
)
from ruvera.admin.codes import check_private_path
from ruvera.admin.key_holders import describe_key_holders
from ruvera.admin.officer_key import get_default_key_path, load_or_create_officer_key
from ruvera.admin.roll_source import reserve_roll
from ruvera.cli.client_support import (
    format_time,
    get_election_directory,
    manifest_option,
    print_line,
)
from ruvera.cli.officer_support import officer_key_option
from ruvera.cli.path_types import EXISTING_DIRECTORY, EXISTING_FILE
from ruvera.election.decision_rules import Rules
from ruvera.election.explanation import format_paragraph
from ruvera.election.files import write_new_file
from ruvera.election.identity import compute_key_fingerprint
from ruvera.election.manifest import MANIFEST_FILE, MAX_SLOT_COUNT, Manifest, encode_manifest
from ruvera.election.question import Question, Wording
from ruvera.election.roll import ROLL_FILE, Roll, verify_roll_file
from ruvera.election.rule_text import describe_choice_limits, describe_majority
from ruvera.errors import InputError
from ruvera.text.count_format import format_count
from ruvera.text.time_format import load_time_zone
from ruvera.trustee.keys import compute_trustee_fingerprint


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
    help="TOML file of the servers' names, regions, hosts and operators, and the trustees' names.",
)
@click.option(
    "--public-keys",
    "public_key_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="Directory with NAME.json from each server and trustee.",
)
@click.option(
    "--election",
    "election_directory",
    required=True,
    type=EXISTING_DIRECTORY,
    help="Election directory, which holds the roll and receives the manifest.",
)
@officer_key_option
@click.option(
    "--never-opened",
    "has_never_opened",
    is_flag=True,
    help="Reuse the roll of a manifest whose opening time passed before its servers ran.",
)
def create_manifest(
    election_file: Path,
    inventory_path: Path,
    public_key_directory: Path,
    election_directory: Path,
    officer_key_path: Path | None,
    has_never_opened: bool,
) -> None:
    """Freeze ELECTION_FILE, the roll, the servers and the trustees in a manifest.

    The officer's key, which signs amendments, is generated unless its file exists.
    """
    manifest_path = election_directory / MANIFEST_FILE
    if manifest_path.exists():
        raise InputError(f"{manifest_path} already exists; delete it only if voting has not opened")
    key_path = officer_key_path or get_default_key_path(election_directory)
    check_private_path(key_path, election_directory)
    manifest = assemble_manifest(
        election_file, inventory_path, public_key_directory, election_directory, time.time()
    )
    officer_key = load_or_create_officer_key(key_path, SystemRandom())
    manifest = replace(manifest, officer_key=officer_key.public_key)
    check_roll_is_unamended(election_directory.resolve().parent, manifest)
    reserve_roll(election_directory, manifest, time.time(), has_never_opened=has_never_opened)
    write_new_file(manifest_path, encode_manifest(manifest))
    _print_manifest(manifest)
    click.echo(f"Wrote {manifest_path}. Publish the manifest fingerprint before voting opens.")
    click.echo(f"Officer's key: {key_path} (keep it secret, and back it up)")
    click.echo("Without it there is no amendment, and voting cannot resume after a recovery.")
    for warning in list_deployment_warnings(manifest):
        click.echo(f"Warning: {warning}", err=True)


@manifest_group.command("show")
@manifest_option
def show_manifest(manifest: Manifest) -> None:
    """Print a manifest and its fingerprints, and check the roll beside it."""
    if (get_election_directory() / ROLL_FILE).exists():
        verify_roll_file(manifest, Roll.open(get_election_directory()), get_election_directory())
    _print_manifest(manifest)


def _describe_role(rules: Rules, option: int) -> str:
    if option in rules.uncounted_options:
        return "counts only as turnout"
    if rules.is_motion:
        return "for the motion" if option == rules.motion_option else "counts against the motion"
    if option in rules.abstention_options:
        return "blank"
    return "a vote that elects nobody" if option == rules.none_option else "can win"


def _print_wording(label: str, wording: Wording, rules: Rules) -> None:
    language = f" [{wording.language}]" if wording.language else ""
    print_line(f"{label}{language}: {wording.text}")
    for paragraph in wording.explanation:
        print_line(f"  {format_paragraph(paragraph)}")
    for index, option in enumerate(wording.options):
        print_line(f"  - {option} ({_describe_role(rules, index)})")


def _print_question(label: str, question: Question, roll_size: int) -> None:
    for wording in (question, *question.translations):
        _print_wording(label, wording, question.rules)
    if not question.is_single_choice:
        labels = (repr(question.options[option]) for option in question.exclusive_options)
        alternatives = "".join(f", or only {label}" for label in labels)
        print_line(f"  Answer: {describe_choice_limits(question)}{alternatives}")
    if question.shuffled_options:
        click.echo("  Order: the candidates are shuffled for each member")
    print_line(f"  Majority: {describe_majority(question)}")
    quorum = question.rules.compute_quorum(roll_size)
    click.echo(
        f"  Quorum: {format_count(quorum, 'ballot')} of {roll_size:,} members "
        f"({quorum / roll_size:.1%})"
    )


def _print_manifest(manifest: Manifest) -> None:
    if manifest.organization:
        print_line(f"Organization: {manifest.organization}")
    for number, question in enumerate(manifest.questions, 1):
        label = "Question" if len(manifest.questions) == 1 else f"Question {number}"
        _print_question(label, question, manifest.roll_size)
    click.echo(f"Ballot size: {manifest.slot_count} of {MAX_SLOT_COUNT} slots")
    time_zone = load_time_zone(manifest.time_zone)
    click.echo(f"Opens:  {format_time(manifest.opens_at_s, time_zone)}")
    click.echo(f"Closes: {format_time(manifest.closes_at_s, time_zone)}")
    deadline = format_time(manifest.closes_at_s + manifest.grace_s, time_zone)
    click.echo(f"Grace: {manifest.grace_s:g} s, so the legal deadline is {deadline}")
    for line in describe_tolerated_losses(manifest):
        print_line(line)
    for server in manifest.servers:
        print_line(
            f"  {server.name}  {manifest.region_names[server.region]}  {server.host}:{server.port}"
            f"  key fingerprint {compute_key_fingerprint(server)}"
        )
    click.echo(f"Malicious servers tolerated: {manifest.fault_limit}")
    for line in (*describe_key_holders(manifest), *describe_trustees(manifest)):
        print_line(line)
    for trustee in manifest.trustees:
        print_line(f"  {trustee.name}  key fingerprint {compute_trustee_fingerprint(trustee)}")
    print_line(f"Help contact: {manifest.help_contact or 'none'}")
    for label, value in (
        ("Officer's public key", manifest.officer_key),
        ("Member list digest", manifest.member_list_digest),
    ):
        click.echo(f"{label}: {value.hex() if value else 'none'}")
    click.echo(f"Roll fingerprint: {manifest.roll_root.hex()}")
    click.echo(f"Manifest fingerprint: {manifest.digest.hex()}")
