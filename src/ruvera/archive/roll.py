"""The roll file of versions 1 and 2: a header without an election ID, the keys, and a tree."""

import io
import mmap
import struct
from collections.abc import Collection
from functools import cached_property
from math import ceil

from ruvera.crypto.merkle import MerkleTree, hash_leaf
from ruvera.crypto.signing import PUBLIC_KEY_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.errors import InputError, VerificationError

_HEADER = struct.Struct(">8sII")
_HASH_SIZES = {1: 32, 2: 16}
# The file has the levels of the tree from this height upward.
_BLOCK_HEIGHT = 3


class ArchivedRoll(Roll):
    """Its first proof rehashes all keys."""

    def __init__(self, data: bytes | mmap.mmap) -> None:
        magic, version, self.size = _HEADER.unpack(data[: _HEADER.size].ljust(_HEADER.size))
        self._levels_offset = _HEADER.size + self.size * PUBLIC_KEY_SIZE
        if magic != b"RUVEROLL" or version not in _HASH_SIZES or self._levels_offset > len(data):
            raise InputError("not a whole roll file of version 1 or 2")
        self.data, self._hash_size = memoryview(data), _HASH_SIZES[version]
        self._keys = self.data[_HEADER.size : self._levels_offset]

    def verify_content(self, manifest: Manifest) -> None:
        """Raise VerificationError unless this is the intact roll of `manifest`."""
        block_indexes = range(ceil(self.size / 2**_BLOCK_HEIGHT))
        get_root = self._key_tree.get_subtree_root
        block_roots = (get_root(_BLOCK_HEIGHT, index, self.size) for index in block_indexes)
        tree, levels = MerkleTree(block_roots, self._hash_size), io.BytesIO()
        tree.write_levels(levels)
        if self.size != manifest.roll_size or tree.get_root(tree.size) != manifest.roll_root:
            raise VerificationError(f"{ROLL_FILE} does not have the keys of the manifest")
        if levels.getbuffer() != self.data[self._levels_offset :]:
            raise VerificationError(f"{ROLL_FILE} has a Merkle tree that does not match its keys")

    def prove_members(self, voter_indexes: Collection[int]) -> bytes:
        """Return one multiproof for the keys of `voter_indexes`, or raise VerificationError."""
        for voter_index in voter_indexes:
            self._check_index(voter_index)
        return self._key_tree.prove_leaves(voter_indexes, self.size)

    @cached_property
    def _key_tree(self) -> MerkleTree:
        keys = map(self.get_public_key, range(self.size))
        return MerkleTree((hash_leaf(key, self._hash_size) for key in keys), self._hash_size)
