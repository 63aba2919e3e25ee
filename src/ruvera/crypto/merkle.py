"""Append-only Merkle trees with the shape and hashing of RFC 6962.

A proof concatenates the sibling hashes that its leaves do not determine: from the leaves upward,
and from left to right within a level. An inclusion proof is the multiproof of one leaf.

`hash_size` truncates every hash of a tree to its first bytes.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from hashlib import sha256
from io import BytesIO
from typing import BinaryIO

from ruvera.crypto.hashing import DIGEST_SIZE
from ruvera.errors import VerificationError

EMPTY_ROOT = sha256().digest()
LEAF_PREFIX = b"\x00"
_NODE_PREFIX = b"\x01"
_copy_node_state = sha256(_NODE_PREFIX).copy


def hash_leaf(data: bytes, hash_size: int = DIGEST_SIZE) -> bytes:
    """Return the leaf hash of `data`."""
    return sha256(LEAF_PREFIX + data).digest()[:hash_size]


def compute_root(leaf_hashes: Sequence[bytes]) -> bytes:
    """Return the root of a small tree of one or more `leaf_hashes`, at their hash size."""
    if len(leaf_hashes) == 1:
        return leaf_hashes[0]
    split = 1 << ((len(leaf_hashes) - 1).bit_length() - 1)
    return _hash_children(compute_root(leaf_hashes[:split]) + compute_root(leaf_hashes[split:]))


def iterate_proof_nodes(indexes: Iterable[int], size: int) -> Iterator[tuple[int, int]]:
    """Yield the height and node index of each hash in the multiproof of the leaves `indexes`."""
    nodes = dict.fromkeys(sorted(indexes))
    for height in range((size - 1).bit_length()):
        parents: dict[int, None] = {}
        for node_index in nodes:
            parents[node_index >> 1] = None
            if (sibling_index := node_index ^ 1) not in nodes and sibling_index << height < size:
                yield height, sibling_index
        nodes = parents


def compute_levels_size(size: int, hash_size: int) -> int:
    """Return the byte count that `MerkleTree.write_levels` writes for `size` leaves."""
    return (2 * size - size.bit_count()) * hash_size


class MerkleTree:
    """A tree that answers for each of its prefixes, in the memory of two hashes for each leaf.

    Level k holds the roots of the complete subtrees of 2**k leaves.
    """

    def __init__(self, leaf_hashes: Iterable[bytes] = (), hash_size: int = DIGEST_SIZE) -> None:
        level = _concatenate_hashes(leaf_hashes)
        self.size = len(level) // hash_size
        self._hash_size = hash_size
        self._levels: list[bytearray] | tuple[memoryview, ...]
        levels = [level]
        while len(levels[-1]) >= 2 * hash_size:
            levels.append(_hash_pairs(levels[-1], hash_size))
        self._levels = levels

    @classmethod
    def from_levels(cls, buffer: bytes | memoryview, size: int, hash_size: int) -> "MerkleTree":
        """Return a read-only tree of `size` leaves over the output of `write_levels`, uncopied."""
        if len(buffer) != (expected_size := compute_levels_size(size, hash_size)):
            raise VerificationError(
                f"Merkle tree of {size} leaves needs {expected_size} bytes, got {len(buffer)}"
            )
        remainder = memoryview(buffer)
        levels = []
        for height in range(size.bit_length()):
            byte_count = (size >> height) * hash_size
            levels.append(remainder[:byte_count])
            remainder = remainder[byte_count:]
        tree = cls((), hash_size)
        tree.size, tree._levels = size, tuple(levels)
        return tree

    def write_levels(self, stream: BinaryIO) -> None:
        """Write every level to `stream`, leaves first."""
        stream.writelines(self._levels)

    def has_same_nodes(self, other: "MerkleTree") -> bool:
        """Return whether `other` has this tree's hashes on every level."""
        height = self.size.bit_length()
        return self.size == other.size and [*self._levels[:height]] == [*other._levels[:height]]

    def append(self, leaf_hash: bytes) -> None:
        """Add `leaf_hash` at index `size`."""
        self.extend((leaf_hash,))

    def extend(self, leaf_hashes: Sequence[bytes]) -> None:
        """Add `leaf_hashes` from index `size` on."""
        levels, nodes, height = self._get_writable_levels(), leaf_hashes, 0
        hash_size, pair_size = self._hash_size, 2 * self._hash_size
        self.size += len(leaf_hashes)
        while nodes:
            if height == len(levels):
                levels.append(bytearray())
            level, height = levels[height], height + 1
            first_offset = len(level) - len(level) % pair_size
            level += b"".join(nodes)
            nodes = []
            for offset in range(first_offset, len(level) - hash_size, pair_size):
                state = _copy_node_state()
                state.update(level[offset : offset + pair_size])
                nodes.append(state.digest()[:hash_size])

    def truncate(self, size: int) -> None:
        """Keep only the first `size` leaves."""
        self._check_size(size)
        for height, level in enumerate(self._get_writable_levels()):
            del level[(size >> height) * self._hash_size :]
        self.size = size

    def get_root(self, size: int) -> bytes:
        """Return the root of the tree of the first `size` leaves."""
        self._check_size(size)
        return self._hash_range(0, size) if size else EMPTY_ROOT

    def prove_inclusion(self, index: int, size: int) -> bytes:
        """Return the proof that the leaf at `index` is under `get_root(size)`."""
        if not 0 <= index < size:
            raise IndexError(f"leaf index {index} is outside a tree of size {size}")
        return self.prove_leaves([index], size)

    def prove_leaves(self, indexes: Iterable[int], size: int) -> bytes:
        """Return the multiproof of `indexes`, which are all under `size`, for `get_root(size)`."""
        self._check_size(size)
        levels, hash_size = self._levels, self._hash_size
        return b"".join(
            [
                levels[height][index * hash_size : (index + 1) * hash_size]
                if (index + 1) << height <= size
                else self._hash_range(index << height, size)
                for height, index in iterate_proof_nodes(indexes, size)
            ]
        )

    def get_subtree_root(self, height: int, node_index: int, size: int) -> bytes:
        """Return the node at `height` and `node_index` in the tree of the first `size` leaves."""
        if (node_index + 1) << height <= size:
            return self._get_node(height, node_index)
        return self._hash_range(node_index << height, size)

    def _get_node(self, height: int, node_index: int) -> bytes:
        offset = node_index * self._hash_size
        return bytes(self._levels[height][offset : offset + self._hash_size])

    def _hash_range(self, start: int, end: int) -> bytes:
        """Fold the complete subtrees of the aligned leaf range, from the smallest at the right."""
        root = b""
        while end > start:
            height = (end & -end).bit_length() - 1
            end -= 1 << height
            node = self._get_node(height, end >> height)
            root = _hash_children(node + root) if root else node
        return root

    def _check_size(self, size: int) -> None:
        if not 0 <= size <= self.size:
            raise IndexError(f"size {size} is outside the range 0 to {self.size}")

    def _get_writable_levels(self) -> list[bytearray]:
        if isinstance(self._levels, tuple):
            raise TypeError("a tree from MerkleTree.from_levels is read-only")
        return self._levels


def verify_inclusion(leaf_hash: bytes, index: int, size: int, proof: bytes, root: bytes) -> None:
    """Raise VerificationError unless `proof` puts `leaf_hash` at `index` under `root`."""
    verify_multiproof({index: leaf_hash}, size, proof, root)


def verify_multiproof(
    leaf_hashes: Mapping[int, bytes],
    size: int,
    proof: bytes,
    root: bytes,
    hash_size: int = DIGEST_SIZE,
) -> None:
    """Raise VerificationError unless `proof` puts all `leaf_hashes`, by index, under `root`."""
    nodes = dict(sorted(leaf_hashes.items()))
    for index in nodes:
        if not 0 <= index < size:
            raise VerificationError(f"leaf index {index} is outside a tree of size {size}")
    # A truncated proof gives a node a shorter preimage than any in the tree, and so a wrong root.
    read_proof = BytesIO(proof).read
    last_index = size - 1
    while last_index > 0:
        parents: dict[int, bytes] = {}
        for index, node in nodes.items():
            if index & 1:
                if index - 1 in nodes:
                    continue
                node = sha256(_NODE_PREFIX + read_proof(hash_size) + node).digest()[:hash_size]
            elif index < last_index:
                sibling = nodes[index + 1] if index + 1 in nodes else read_proof(hash_size)
                node = sha256(_NODE_PREFIX + node + sibling).digest()[:hash_size]
            parents[index >> 1] = node
        nodes, last_index = parents, last_index >> 1
    if surplus := read_proof():
        raise VerificationError(
            f"Merkle proof has {len(proof)} bytes, expected {len(proof) - len(surplus)}"
        )
    if nodes != {0: root}:
        raise VerificationError(
            f"Merkle proof of leaf indexes {sorted(leaf_hashes)} does not match the root"
        )


def extract_inclusion_proof(
    leaf_hashes: Mapping[int, bytes], size: int, proof: bytes, index: int
) -> bytes:
    """Return the proof of the leaf at `index`, from the verified multiproof of `leaf_hashes`."""
    read_proof = BytesIO(proof).read
    nodes = {key: read_proof(DIGEST_SIZE) for key in iterate_proof_nodes(leaf_hashes, size)}
    nodes.update({(0, leaf_index): leaf_hash for leaf_index, leaf_hash in leaf_hashes.items()})

    def compute_node(height: int, node_index: int) -> bytes:
        if (height, node_index) in nodes:
            return nodes[height, node_index]
        left = compute_node(height - 1, 2 * node_index)
        if (2 * node_index + 1) << (height - 1) >= size:
            return left
        return _hash_children(left + compute_node(height - 1, 2 * node_index + 1))

    return b"".join(compute_node(*key) for key in iterate_proof_nodes([index], size))


def _hash_children(children: bytes | bytearray) -> bytes:
    """Return the parent of the two concatenated hashes `children`, at their hash size."""
    return sha256(_NODE_PREFIX + children).digest()[: len(children) // 2]


def _hash_pairs(level: bytearray, hash_size: int) -> bytearray:
    return _concatenate_hashes(
        _hash_children(level[offset : offset + 2 * hash_size])
        for offset in range(0, len(level) - hash_size, 2 * hash_size)
    )


def _concatenate_hashes(hashes: Iterable[bytes]) -> bytearray:
    # bytes.join would first hold millions of separate objects in memory.
    level = bytearray()
    for digest in hashes:
        level += digest
    return level
