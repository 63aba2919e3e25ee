"""Test elections, in which anyone who knows the seed can derive every voting code.

A prepared directory holds what is expensive or random: the roll, the keys and a manifest
template. Stamping it with opening and closing times is cheap and deterministic.
"""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from random import SystemRandom
from typing import Annotated

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.election.credentials import SECRET_SIZE, Credential
from ruvera.election.election_id import get_opening_path
from ruvera.election.files import stage_directory
from ruvera.election.identity import generate_identity, save_identity
from ruvera.election.manifest import (
    DEFAULT_GRACE_S,
    ELECTION_ID_SIZE,
    MANIFEST_FILE,
    Manifest,
    ServerInfo,
    TrusteeInfo,
    compute_min_trustee_threshold,
    encode_manifest,
    load_manifest,
)
from ruvera.election.question import Question
from ruvera.election.roll import ROLL_FILE, Roll, derive_public_keys
from ruvera.errors import InputError
from ruvera.simulator.workload import REGION_COUNT
from ruvera.trustee.keys import create_trustee_keys

DEFAULT_TRUSTEE_COUNT = 4
_TEMPLATE_FILE = "manifest-template.json"
_REGION_NAMES = ("north", "east", "south", "west")

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class ServerAddress(msgspec.Struct, frozen=True):
    """One server. The fields are the columns of hosts.csv."""

    host: str
    region: Annotated[int, msgspec.Meta(ge=0, lt=REGION_COUNT)]
    port: Port
    peer_port: Port


def derive_credential(seed: int, voter_index: int) -> Credential:
    """Return the test credential of `voter_index`."""
    return Credential(voter_index, hash_fields("test-credential", seed, voter_index)[:SECRET_SIZE])


def derive_roll(seed: int, roll_size: int) -> Roll:
    """Return the roll of the first `roll_size` test credentials."""
    election_id = hash_fields("test-election", seed)[:ELECTION_ID_SIZE]
    keys = derive_public_keys(partial(derive_credential, seed), roll_size, election_id)
    return Roll.from_public_keys(keys, election_id)


def get_key_directory(prepared_directory: Path, server_index: int) -> Path:
    """Return the key directory of one server."""
    return prepared_directory / "keys" / str(server_index)


def get_trustee_key_directory(prepared_directory: Path, trustee_index: int) -> Path:
    """Return the key directory of one trustee."""
    return prepared_directory / "trustee-keys" / str(trustee_index)


def prepare_election(
    prepared_directory: Path,
    addresses: Sequence[ServerAddress],
    roll: Roll,
    questions: Sequence[Question],
    trustee_count: int,
    has_trustee_key: bool = False,
) -> None:
    """Write the roll, fresh keys and the manifest template to an empty directory."""
    with stage_directory(prepared_directory) as directory:
        template = Manifest(
            election_id=roll.election_id,
            questions=tuple(questions),
            opens_at_s=0,
            closes_at_s=1,
            roll_size=roll.size,
            roll_root=roll.root,
            has_trustee_key=has_trustee_key,
            region_names=_REGION_NAMES[: 1 + max((item.region for item in addresses), default=0)],
            servers=tuple(_create_server(directory, *item) for item in enumerate(addresses)),
            trustees=tuple(_create_trustee(directory, index) for index in range(trustee_count)),
            trustee_threshold=compute_min_trustee_threshold(trustee_count),
        )
        (directory / _TEMPLATE_FILE).write_bytes(encode_manifest(template))
        roll.write(directory / ROLL_FILE)


def restore_roll(prepared_directory: Path, seed: int) -> None:
    """Derive and write the roll of a prepared directory that lacks it."""
    template = load_manifest(prepared_directory / _TEMPLATE_FILE)
    roll = derive_roll(seed, template.roll_size)
    if roll.root != template.roll_root:
        raise InputError(f"{prepared_directory} was not prepared with seed {seed}")
    roll.write(prepared_directory / ROLL_FILE)


def stamp_election(
    prepared_directory: Path,
    election_directory: Path,
    opens_at_s: float,
    closes_at_s: float,
    grace_s: float = DEFAULT_GRACE_S,
) -> Manifest:
    """Write an election directory with these Unix times. Its roll is a symbolic link."""
    template = load_manifest(prepared_directory / _TEMPLATE_FILE)
    times = {"opens_at_s": opens_at_s, "closes_at_s": closes_at_s, "grace_s": grace_s}
    manifest = Manifest(**{**msgspec.structs.asdict(template), **times})
    with stage_directory(election_directory) as directory:
        (directory / MANIFEST_FILE).write_bytes(encode_manifest(manifest))
        (directory / ROLL_FILE).symlink_to((prepared_directory / ROLL_FILE).resolve())
    # Test elections deliberately share one roll, whose codes are public anyway.
    for server_index in range(manifest.server_count):
        key_directory = get_key_directory(prepared_directory, server_index)
        get_opening_path(key_directory, manifest).unlink(missing_ok=True)
    return manifest


def _create_trustee(directory: Path, trustee_index: int) -> TrusteeInfo:
    key_directory = get_trustee_key_directory(directory, trustee_index)
    return create_trustee_keys(f"trustee-{trustee_index}", key_directory, SystemRandom())


def _create_server(directory: Path, server_index: int, address: ServerAddress) -> ServerInfo:
    name = f"server-{server_index}"
    identity = generate_identity(name, address.host, SystemRandom())
    save_identity(identity, get_key_directory(directory, server_index))
    return identity.public.build_server_info(
        name, address.region, address.host, address.port, address.peer_port
    )
