import pytest
from msgspec.structs import replace
from nacl.bindings import crypto_core_ed25519_add

from ruvera.election.identity import (
    SECRET_KEYS_FILE,
    TLS_KEY_FILE,
    find_server_index,
    load_identity,
    save_identity,
    validate_server_keys,
)
from ruvera.errors import InputError
from tests.support.elections import create_test_election

ELECTION = create_test_election(3, 10)
POINT_OF_ORDER_4 = bytes(32)
UNUSABLE_SIGNING_KEYS = {
    "no_point": (2).to_bytes(32, "little"),
    "identity": (1).to_bytes(32, "little"),
    "small_order": POINT_OF_ORDER_4,
    "mixed_order": crypto_core_ed25519_add(
        ELECTION.manifest.servers[0].signing_key, POINT_OF_ORDER_4
    ),
}


@pytest.mark.parametrize("name", UNUSABLE_SIGNING_KEYS)
def test_signing_key_outside_the_prime_order_subgroup_is_refused(name):
    first, *others = ELECTION.manifest.servers
    servers = (replace(first, signing_key=UNUSABLE_SIGNING_KEYS[name]), *others)
    with pytest.raises(InputError, match=f"{first.name} .* signing_key"):
        validate_server_keys(replace(ELECTION.manifest, servers=servers))


def test_saved_identity_is_private_and_matches_the_manifest(tmp_path):
    save_identity(ELECTION.identities[2], tmp_path)
    assert find_server_index(ELECTION.manifest, load_identity(tmp_path)) == 2
    for file_name in (SECRET_KEYS_FILE, TLS_KEY_FILE):
        assert (tmp_path / file_name).stat().st_mode & 0o777 == 0o600


def test_existing_keys_are_never_overwritten(tmp_path):
    save_identity(ELECTION.identities[0], tmp_path)
    with pytest.raises(InputError, match="not empty"):
        save_identity(ELECTION.identities[1], tmp_path)
    assert load_identity(tmp_path).public == ELECTION.identities[0].public


def test_identity_of_another_election_is_refused():
    with pytest.raises(InputError, match="does not belong"):
        find_server_index(ELECTION.manifest, create_test_election(3, 10, seed=1).identities[0])


def test_identities_depend_only_on_the_seed():
    assert create_test_election(3, 10).manifest.digest == ELECTION.manifest.digest


@pytest.mark.parametrize("file_name", ["secret-keys.json", "tls-key.pem", "tls-certificate.pem"])
def test_key_file_over_the_size_limit_is_refused(tmp_path, file_name):
    save_identity(ELECTION.identities[0], tmp_path)
    with (tmp_path / file_name).open("r+b") as stream:
        stream.truncate(2**20 + 1)
    with pytest.raises(InputError, match="exceeds 1048576 bytes"):
        load_identity(tmp_path)
