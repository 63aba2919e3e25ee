"""Assembles the manifest from the election file, the inventory, the public keys and the roll."""

from collections import Counter
from pathlib import Path

from ruvera.admin.election_file import ELECTION_EXAMPLE_VALUES, ElectionFile
from ruvera.admin.inventory import INVENTORY_EXAMPLE_VALUES, Inventory
from ruvera.admin.key_holders import check_default_key_holders
from ruvera.admin.roll_source import load_roll_source
from ruvera.admin.toml_file import load_toml
from ruvera.election.browser_urls import list_browser_hosts
from ruvera.election.checkpoint import QuorumKind, count_required_signers
from ruvera.election.limits import MIN_SET_SIZE
from ruvera.election.manifest import DEFAULT_GRACE_S, Manifest
from ruvera.election.roll import Roll, verify_roll
from ruvera.errors import InputError
from ruvera.text.count_format import format_count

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
            f"the roll has {format_count(roll.size, 'member')}, but a subtotal needs "
            f"{MIN_SET_SIZE} ballots"
        )
    source = load_roll_source(election_directory, roll)
    manifest = Manifest(
        election_id=roll.election_id,
        questions=election.ballot_questions,
        opens_at_s=int(election.opens_at.timestamp()),
        closes_at_s=int(election.closes_at.timestamp()),
        grace_s=DEFAULT_GRACE_S if election.grace_s is None else election.grace_s,
        malicious_server_count=election.malicious_server_count,
        roll_size=roll.size,
        roll_root=roll.root,
        member_list_digest=source.member_list_digest,
        case_sensitive_ids=source.case_sensitive_ids,
        help_contact=election.help_contact.strip(),
        organization=election.organization.strip(),
        time_zone=election.time_zone_name,
        browser_url=inventory.browser_url,
        requires_browser_certificates=inventory.requires_browser_certificates,
        region_names=inventory.region_names,
        servers=inventory.load_servers(public_key_directory),
        trustees=inventory.load_trustees(public_key_directory),
        trustee_threshold=inventory.get_trustee_threshold(),
        operator_names=inventory.operator_names,
        has_trustee_key=inventory.has_trustee_key,
    )
    if inventory.key_holders is None:
        try:
            check_default_key_holders(manifest)
        except InputError as error:
            raise InputError(f"{inventory_path}: {error}") from error
    verify_roll(manifest, roll)
    for server, host in zip(manifest.servers, list_browser_hosts(manifest), strict=True):
        if host == server.host.lower():
            raise InputError(
                f"{inventory_path}: browser_url gives {server.name} the name {host}, which is its "
                "host and has its self-signed certificate; use another DNS name"
            )
    return manifest


def describe_tolerated_losses(manifest: Manifest) -> list[str]:
    """Return the lines that say which losses of servers and regions the election survives."""
    server_count, quorum = manifest.server_count, manifest.quorum
    restart_count = count_required_signers(manifest, QuorumKind.COLD_START)
    region_sizes = _count_servers_by_region(manifest)
    names = [repr(name) for name, size in region_sizes.items() if server_count - size >= quorum]
    regions = f"any one of {', '.join(names)}" if names else "none"
    return [
        f"Servers: {server_count}. Voting and the count need {quorum}, so "
        f"{server_count - quorum} may be lost.",
        f"Regions that may be lost: {regions}",
        f"After a restart of most servers, {restart_count} must return.",
    ]


def describe_trustees(manifest: Manifest) -> list[str]:
    """Return the lines that say what the trustees tolerate, and who can read what."""
    count, threshold = manifest.trustee_count, manifest.trustee_threshold
    release_count = manifest.release_threshold
    if manifest.has_trustee_key:
        return [
            f"Trustees: {count}. Counting deposited ballots and the result need {threshold}, so "
            f"{count - threshold} may be lost.",
            f"Malicious trustees tolerated: {release_count - 1}, even with all servers. Trustees "
            "alone can read no ballot.",
        ]
    return [
        f"Trustees: {count}. Counting deposited ballots needs {threshold}, so {count - threshold} "
        "may be lost. No receipted ballot and no result depends on them.",
        f"Malicious trustees tolerated: {release_count - 1}. Reading a deposited ballot takes the "
        f"keys of {manifest.decryption_threshold} servers, together with {release_count} trustees "
        f"or {MIN_SET_SIZE - 1} voters. Trustees alone can read none.",
    ]


def list_deployment_warnings(manifest: Manifest) -> list[str]:
    """Return the weaknesses of the manifest's server layout and trustees, and omissions."""
    warnings = []
    if not manifest.help_contact:
        warnings.append("the election file has no help_contact, so the page shows none")
    if not manifest.organization:
        warnings.append("the election file has no organization, so the certificate names none")
    if manifest.requires_browser_certificates and not manifest.browser_url:
        warnings.append(
            "the inventory has no browser_url, so servers cannot check their certificates' names"
        )
    if manifest.server_count - manifest.quorum < 2:
        warnings.append(
            f"the loss of two of the {manifest.server_count} servers stops the election; a binding "
            "election should have eight servers in four regions"
        )
    for name, size in _count_servers_by_region(manifest).items():
        if manifest.server_count - size < manifest.quorum:
            warnings.append(
                f"region {name!r} has {size} of {manifest.server_count} servers, so its loss stops "
                "the election"
            )
    if manifest.trustee_threshold == manifest.trustee_count:
        is_fatal = manifest.has_trustee_key
        effect = "loses the result" if is_fatal else "leaves all deposited ballots uncounted"
        warnings.append(
            f"the loss of any one trustee {effect}; "
            "name at least four trustees, with a trustee_threshold below their number"
        )
    return warnings


def _count_servers_by_region(manifest: Manifest) -> Counter[str]:
    return Counter(manifest.region_names[server.region] for server in manifest.servers)
