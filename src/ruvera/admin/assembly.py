"""Assembles the manifest from the election file, the inventory, the public keys and the roll."""

from collections import Counter
from pathlib import Path

from ruvera.admin.codes import load_member_list_digest
from ruvera.admin.election_file import ELECTION_EXAMPLE_VALUES, ElectionFile
from ruvera.admin.inventory import INVENTORY_EXAMPLE_VALUES, Inventory
from ruvera.admin.toml_file import load_toml
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll, verify_roll
from ruvera.errors import InputError

RECOMMENDED_SERVER_COUNT = 5
# This allows an election that opens at once, but no mistake in the date or the UTC offset.
MAX_OPENING_AGE_S = 15 * 60


def assemble_manifest(
    election_path: Path,
    inventory_path: Path,
    public_key_directory: Path,
    election_directory: Path,
    now_s: float,
) -> Manifest:
    """Return the manifest without the officer's key. `now_s` is the current Unix time."""
    roll = Roll.open(election_directory)
    election = load_toml(election_path, ElectionFile, ELECTION_EXAMPLE_VALUES)
    inventory = load_toml(inventory_path, Inventory, INVENTORY_EXAMPLE_VALUES)
    if election.closes_at.timestamp() <= now_s:
        raise InputError(f"{election_path}: closes_at ({election.closes_at}) is in the past")
    if election.opens_at.timestamp() < now_s - MAX_OPENING_AGE_S:
        raise InputError(
            f"{election_path}: opens_at ({election.opens_at}) is in the past; to open at once, "
            "write the current time"
        )
    if roll.size < MIN_SET_SIZE:
        raise InputError(
            f"the roll has {roll.size} members, but a subtotal needs {MIN_SET_SIZE} ballots"
        )
    manifest = Manifest(
        question=election.question,
        options=election.ballot_options,
        opens_at_s=int(election.opens_at.timestamp()),
        closes_at_s=int(election.closes_at.timestamp()),
        grace_s=election.grace_s,
        malicious_server_count=election.malicious_server_count,
        rules=election.build_rules(roll.size),
        roll_size=roll.size,
        roll_root=roll.root,
        member_list_digest=load_member_list_digest(election_directory, roll),
        help_contact=election.help_contact.strip(),
        region_names=inventory.region_names,
        servers=inventory.load_servers(public_key_directory),
    )
    verify_roll(manifest, roll)
    return manifest


def list_deployment_warnings(manifest: Manifest) -> list[str]:
    """Return the weaknesses of the manifest's server layout, and its omissions."""
    warnings = []
    if not manifest.help_contact:
        warnings.append("the election file has no help_contact, so the page shows none")
    if manifest.server_count < RECOMMENDED_SERVER_COUNT:
        warnings.append(
            f"{manifest.server_count} servers tolerate only one failure; a binding election "
            f"should have at least {RECOMMENDED_SERVER_COUNT}"
        )
    for region, server_count in Counter(server.region for server in manifest.servers).items():
        if manifest.server_count - server_count < manifest.majority:
            warnings.append(
                f"region {manifest.region_names[region]!r} has {server_count} of "
                f"{manifest.server_count} servers, so its loss stops the election"
            )
    return warnings
