"""Merkle trees against the recursive definitions of RFC 6962."""

from hashlib import sha256
from io import BytesIO

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ruvera.crypto.merkle import MerkleTree, extract_inclusion_proof, hash_leaf, verify_inclusion
from ruvera.errors import VerificationError
from tests.support.strategies import reproducible, rngs

LEAVES = [hash_leaf(bytes([index])) for index in range(35)]


def compute_split(leaves):
    return 1 << ((len(leaves) - 1).bit_length() - 1)


def compute_reference_root(leaves):
    if len(leaves) < 2:
        return leaves[0] if leaves else sha256().digest()
    split = compute_split(leaves)
    children = compute_reference_root(leaves[:split]) + compute_reference_root(leaves[split:])
    return sha256(b"\x01" + children).digest()[: len(leaves[0])]


def compute_reference_proof(index, leaves):
    if len(leaves) == 1:
        return b""
    split = compute_split(leaves)
    left, right = leaves[:split], leaves[split:]
    if index < split:
        return compute_reference_proof(index, left) + compute_reference_root(right)
    return compute_reference_proof(index - split, right) + compute_reference_root(left)


def reopen_tree(tree):
    stream = BytesIO()
    tree.write_levels(stream)
    return MerkleTree.from_levels(stream.getvalue(), tree.size, 32)


@pytest.mark.parametrize("tree", [MerkleTree(LEAVES), reopen_tree(MerkleTree(LEAVES))])
def test_every_prefix_matches_the_reference(tree):
    for size in range(len(LEAVES) + 1):
        root = tree.get_root(size)
        assert root == compute_reference_root(LEAVES[:size])
        for index in range(size):
            proof = tree.prove_inclusion(index, size)
            assert proof == compute_reference_proof(index, LEAVES[:size])
            verify_inclusion(LEAVES[index], index, size, proof, root)


@reproducible
@given(st.integers(1, 35))
def test_truncated_hashes_match_the_reference(size):
    leaves = [leaf[:16] for leaf in LEAVES[:size]]
    assert leaves[0] == hash_leaf(b"\0", 16)
    assert MerkleTree(leaves, 16).get_root(size) == compute_reference_root(leaves)


@reproducible
@given(st.lists(st.integers(0, 40), max_size=8), rngs)
def test_appends_and_truncations_match_the_reference(sizes, rng):
    leaves = LEAVES[: rng.randrange(10)]
    tree = MerkleTree(leaves)
    for size in sizes:
        del leaves[size:]
        tree.truncate(len(leaves))
        while len(leaves) < size:
            leaves.append(rng.randbytes(32))
            tree.append(leaves[-1])
        assert tree.get_root(size) == compute_reference_root(leaves)
        assert reopen_tree(tree).get_root(size) == tree.get_root(size)


@pytest.mark.parametrize("index", range(11))
def test_proof_is_bound_to_leaf_index_and_root(index):
    tree = MerkleTree(LEAVES)
    leaf, proof, root = LEAVES[index], tree.prove_inclusion(index, 11), tree.get_root(11)
    for arguments in [
        (LEAVES[20], index, 11, proof, root),
        (leaf, index, 11, proof, tree.get_root(12)),
        (leaf, index, 11, proof[:-32], root),
        (leaf, index, 11, proof + root, root),
        (leaf, index, 11, proof[::-1], root),
        *((leaf, other, 11, proof, root) for other in range(-1, 20) if other != index),
    ]:
        with pytest.raises(VerificationError):
            verify_inclusion(*arguments)


def test_leaf_hash_differs_from_node_hash():
    assert hash_leaf(LEAVES[0] + LEAVES[1]) != MerkleTree(LEAVES).get_root(2)


def test_invalid_arguments_are_rejected():
    tree = MerkleTree(LEAVES[:3])
    with pytest.raises(IndexError):
        tree.get_root(4)
    with pytest.raises(IndexError):
        tree.prove_inclusion(2, 2)
    with pytest.raises(TypeError, match="read-only"):
        reopen_tree(tree).append(LEAVES[3])
    with pytest.raises(VerificationError, match="needs 128 bytes"):
        MerkleTree.from_levels(bytes(96), 3, 32)


def test_inclusion_proof_is_extracted_from_the_multiproof_of_each_suffix():
    tree = MerkleTree(LEAVES)
    for size in range(1, len(LEAVES) + 1):
        for first_index in range(size):
            leaves = dict(enumerate(LEAVES[first_index:size], first_index))
            multiproof = tree.prove_leaves(leaves, size)
            for index in leaves:
                proof = extract_inclusion_proof(leaves, size, multiproof, index)
                assert proof == tree.prove_inclusion(index, size)
