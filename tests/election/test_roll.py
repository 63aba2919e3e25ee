from functools import partial
from operator import getitem

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import asdict

from ruvera.crypto.merkle import MerkleTree, hash_leaf, verify_multiproof
from ruvera.election import roll as roll_module
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll, derive_public_keys, verify_membership, verify_roll
from ruvera.errors import InputError, VerificationError
from tests.support.elections import ELECTION_ID, create_test_election
from tests.support.strategies import reproducible, rngs

ELECTION = create_test_election(3, 21)
ROLL_DATA = bytes(ELECTION.roll.data)


@pytest.mark.parametrize("voter_count", [1, 2, 16, 21])
def test_mapped_roll_proves_every_member(tmp_path, voter_count):
    election = create_test_election(3, voter_count)
    election.write(tmp_path)
    roll = Roll.open(tmp_path)
    verify_roll(election.manifest, roll)
    for index, credential in enumerate(election.credentials):
        public_key = credential.derive_signing_key(ELECTION_ID).public_key
        assert roll.get_public_key(index) == public_key
        verify_membership(election.manifest, index, public_key, roll.prove_membership(index))


@reproducible
@given(st.integers(1, 140), rngs)
def test_multiproof_binds_every_key_and_every_hash(size, rng):
    hash_size = 16
    keys = [rng.randbytes(32) for _ in range(size)]
    root = MerkleTree([hash_leaf(key, hash_size) for key in keys], hash_size).get_root(size)
    indexes = rng.sample(range(size), rng.randint(1, min(size, 30)))
    leaves = {index: hash_leaf(keys[index], hash_size) for index in indexes}
    proof = Roll.from_public_keys(keys, ELECTION_ID).prove_members(indexes)
    verify_multiproof(leaves, size, proof, root, hash_size)
    for invalid_leaves, invalid_proof in [
        ({}, b""),
        (leaves, proof + root),
        *((leaves | {index: bytes(hash_size)}, proof) for index in (-1, *indexes, size)),
        *((leaves, proof[:offset]) for offset in range(0, len(proof), hash_size)),
        *(
            (leaves, proof[:offset] + bytes(hash_size) + proof[offset + hash_size :])
            for offset in range(0, len(proof), hash_size)
        ),
    ]:
        with pytest.raises(VerificationError):
            verify_multiproof(invalid_leaves, size, invalid_proof, root, hash_size)


@pytest.mark.parametrize("root_size", [0, 1, 15, 32])
def test_manifest_refuses_a_root_of_another_size(root_size):
    with pytest.raises(InputError, match=f"roll_root has {root_size} bytes"):
        Manifest(**asdict(ELECTION.manifest) | {"roll_root": bytes(root_size)})


def test_key_is_valid_only_at_its_own_index():
    roll = ELECTION.roll
    with pytest.raises(VerificationError, match="voter 4 is not on the roll"):
        verify_membership(ELECTION.manifest, 4, roll.get_public_key(5), roll.prove_membership(5))


@pytest.mark.parametrize("voter_index", [-1, 21])
def test_index_outside_the_roll_is_refused(voter_index):
    with pytest.raises(VerificationError, match="outside a roll of 21"):
        ELECTION.roll.get_public_key(voter_index)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "empty file"),
        (b"member_id,name,email\n", "not a roll file"),
        (ROLL_DATA[:-1], "bytes, expected"),
        (
            ROLL_DATA[:11] + b"\x02" + ROLL_DATA[12:],
            "has version 2, expected 3; a new election needs",
        ),
    ],
    ids=["empty", "csv", "truncated", "version"],
)
def test_invalid_file_names_the_cause(tmp_path, data, message):
    (tmp_path / "roll.bin").write_bytes(data)
    with pytest.raises(InputError, match=message):
        Roll.open(tmp_path)


def test_change_of_any_key_or_tree_node_is_detected():
    for offset in range(16, len(ROLL_DATA), 16):
        data = bytearray(ROLL_DATA)
        data[offset] ^= 1
        with pytest.raises(VerificationError):
            verify_roll(ELECTION.manifest, Roll(bytes(data)))


def test_parallel_key_derivation_keeps_the_order(monkeypatch):
    monkeypatch.setattr(roll_module, "KEYS_PER_TASK", 1)
    monkeypatch.setattr(roll_module, "_MAX_PROCESS_COUNT", 2)
    keys = derive_public_keys(partial(getitem, ELECTION.credentials), 21, ELECTION_ID)
    assert Roll.from_public_keys(keys, ELECTION_ID).data == ROLL_DATA
