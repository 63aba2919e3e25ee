"""The public roll: one Ed25519 key for each voter index, under a Merkle root.

The file is a header (magic, version, size, election ID), the keys, then the levels of the tree from
the roots of blocks of 8 keys upward. A server maps the file and answers at once. Rehashing a block
takes 11 hashes for each proven key, and storing the three lowest levels would take 28 bytes a key.

Each hash is truncated to 16 bytes, which halves the proof in every roster. A forged key
needs a second preimage of one of at most 2**24 nodes: 2**104 hashes, against 2**96 for a voting
code. Only the registrar could use a collision, and the registrar has every code anyway.
"""

import io
import mmap
import struct
from collections.abc import Callable, Collection, Generator, Iterable, Mapping
from contextlib import closing
from functools import partial
from itertools import chain
from pathlib import Path
from typing import BinaryIO, Self

from ruvera.crypto.merkle import (
    MerkleTree,
    compute_levels_size,
    compute_root,
    hash_leaf,
    iterate_proof_nodes,
    verify_multiproof,
)
from ruvera.crypto.signing import PUBLIC_KEY_SIZE
from ruvera.election.credentials import Credential
from ruvera.election.files import create_file
from ruvera.election.manifest import ELECTION_ID_SIZE, MAX_ROLL_SIZE, ROLL_HASH_SIZE, Manifest
from ruvera.election.parallel import map_in_processes, split_into_batches
from ruvera.errors import InputError, VerificationError

ROLL_VERSION = 3
ROLL_FILE = "roll.bin"
_MAGIC = b"RUVEROLL"
_HEADER = struct.Struct(f">8sII{ELECTION_ID_SIZE}s")
_BLOCK_HEIGHT = 3
_BLOCK_SIZE = 1 << _BLOCK_HEIGHT
BLOCK_BYTES = _BLOCK_SIZE * PUBLIC_KEY_SIZE
KEYS_PER_TASK = 5_000
_MIN_TASKS_PER_PROCESS = 8
# Further processes cost memory and save little, because the rest of an import is serial.
_MAX_PROCESS_COUNT = 8


class Roll:
    """A read-only view of the content of a roll file."""

    def __init__(self, data: bytes | mmap.mmap) -> None:
        self.data = memoryview(data)
        self.size, self.election_id = _decode_header(self.data)
        levels_offset = _HEADER.size + self.size * PUBLIC_KEY_SIZE
        expected_size = _compute_file_size(self.size)
        if len(data) != expected_size:
            raise InputError(
                f"roll of {self.size} voters has {len(data)} bytes, expected {expected_size}"
            )
        self._keys = self.data[_HEADER.size : levels_offset]
        self._load_tree(self.data[levels_offset:])

    def _load_tree(self, levels: memoryview) -> None:
        self._levels = levels
        self.tree = MerkleTree.from_levels(levels, _count_blocks(self.size), ROLL_HASH_SIZE)
        self.root = self.tree.get_root(self.tree.size)

    @classmethod
    def open(cls, path: Path) -> Self:
        """Map the roll at `path`, which is the file or its directory. Nothing is rehashed."""
        roll_path = path / ROLL_FILE if path.is_dir() else path
        try:
            with roll_path.open("rb") as stream:
                return cls(mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ))
        except (InputError, ValueError) as error:
            raise InputError(f"{roll_path}: {error}") from error

    @classmethod
    def from_public_keys(cls, keys: Iterable[bytes], election_id: bytes) -> "Roll":
        """Build a roll in memory, with `keys` in voter index order."""
        stream = io.BytesIO()
        write_roll(stream, keys, election_id)
        return cls(stream.getvalue())

    def rehash_keys(self) -> MerkleTree:
        """Return a newly computed tree over the blocks of keys, in 4 bytes of memory a key."""
        offsets = range(0, len(self._keys), BLOCK_BYTES)
        blocks = (bytes(self._keys[offset : offset + BLOCK_BYTES]) for offset in offsets)
        return MerkleTree(map(_hash_block, blocks), ROLL_HASH_SIZE)

    def write(self, path: Path) -> None:
        """Write the roll to the new file `path`."""
        with create_file(path) as stream:
            stream.write(self.data)

    def get_public_key(self, voter_index: int) -> bytes:
        """Return the key of `voter_index`, or raise VerificationError."""
        offset = voter_index % _BLOCK_SIZE * PUBLIC_KEY_SIZE
        return self._read_block(voter_index)[offset : offset + PUBLIC_KEY_SIZE]

    def prove_membership(self, voter_index: int) -> bytes:
        """Return the Merkle proof for the key of `voter_index`, or raise VerificationError."""
        return self.prove_members([voter_index])

    def prove_members(self, voter_indexes: Collection[int]) -> bytes:
        """Return one multiproof for the keys of `voter_indexes`, or raise VerificationError."""
        blocks = {
            voter_index >> _BLOCK_HEIGHT: _hash_keys(self._read_block(voter_index))
            for voter_index in voter_indexes
        }
        hashes = []
        for height, node_index in iterate_proof_nodes(voter_indexes, self.size):
            if height >= _BLOCK_HEIGHT:
                break
            block_index, start = divmod(node_index << height, _BLOCK_SIZE)
            hashes.append(compute_root(blocks[block_index][start : start + (1 << height)]))
        return b"".join(hashes) + self.tree.prove_leaves(blocks, self.tree.size)

    def _read_block(self, voter_index: int) -> bytes:
        """Return the keys of the block that has `voter_index`, or raise VerificationError."""
        self._check_index(voter_index)
        offset = (voter_index >> _BLOCK_HEIGHT) * BLOCK_BYTES
        return bytes(self._keys[offset : offset + BLOCK_BYTES])

    def _check_index(self, voter_index: int) -> None:
        if not 0 <= voter_index < self.size:
            raise VerificationError(f"voter index {voter_index} is outside a roll of {self.size}")


def write_roll(stream: BinaryIO, keys: Iterable[bytes], election_id: bytes) -> None:
    """Write a roll to the empty `stream`, with `keys` in voter index order."""
    # The header is written last, so that an incomplete file is no roll.
    stream.seek(_HEADER.size)

    def store_block(block: list[bytes]) -> bytes:
        stream.write(data := b"".join(block))
        return _hash_block(data)

    tree = MerkleTree(map(store_block, split_into_batches(keys, _BLOCK_SIZE)), ROLL_HASH_SIZE)
    size = (stream.tell() - _HEADER.size) // PUBLIC_KEY_SIZE
    tree.write_levels(stream)
    stream.seek(0)
    stream.write(_HEADER.pack(_MAGIC, ROLL_VERSION, size, election_id))


def _hash_keys(block: bytes) -> list[bytes]:
    offsets = range(0, len(block), PUBLIC_KEY_SIZE)
    return [hash_leaf(block[start : start + PUBLIC_KEY_SIZE], ROLL_HASH_SIZE) for start in offsets]


def _hash_block(block: bytes) -> bytes:
    return compute_root(_hash_keys(block))


def compute_roll_file_size(manifest: Manifest) -> int:
    """Return the byte count of the roll file of `manifest`."""
    return _compute_file_size(manifest.roll_size)


def _compute_file_size(roll_size: int) -> int:
    levels_size = compute_levels_size(_count_blocks(roll_size), ROLL_HASH_SIZE)
    return _HEADER.size + roll_size * PUBLIC_KEY_SIZE + levels_size


def _count_blocks(roll_size: int) -> int:
    return -(-roll_size // _BLOCK_SIZE)


def verify_membership(
    manifest: Manifest, voter_index: int, public_key: bytes, proof: bytes
) -> None:
    """Raise VerificationError unless the manifest's roll has `public_key` at `voter_index`."""
    verify_voter_keys(manifest, {voter_index: public_key}, proof)


def verify_voter_keys(manifest: Manifest, public_keys: Mapping[int, bytes], proof: bytes) -> None:
    """Raise VerificationError unless the manifest's roll has all `public_keys`, by voter index."""
    hash_size = len(manifest.roll_root)
    leaf_hashes = {index: hash_leaf(key, hash_size) for index, key in public_keys.items()}
    try:
        verify_multiproof(leaf_hashes, manifest.roll_size, proof, manifest.roll_root, hash_size)
    except VerificationError as error:
        voters = " or ".join(map(str, public_keys))
        raise VerificationError(f"voter {voters} is not on the roll: {error}") from error


def verify_roll(manifest: Manifest, roll: Roll) -> None:
    """Rehash every key, and raise VerificationError unless `roll` is the manifest's roll."""
    if roll.size != manifest.roll_size:
        raise VerificationError(f"roll has {roll.size} keys, expected {manifest.roll_size}")
    if roll.election_id != manifest.election_id:
        raise VerificationError(
            f"roll has the election ID {roll.election_id.hex()}, "
            f"expected {manifest.election_id.hex()}"
        )
    tree, stored_tree = roll.rehash_keys(), roll.tree
    if (root := tree.get_root(tree.size)) == manifest.roll_root:
        if not tree.has_same_nodes(stored_tree):
            raise VerificationError("roll has a stored Merkle tree that does not match its keys")
        return
    if roll.root == manifest.roll_root:
        # The stored tree is the manifest's, so its leaves locate the block of the changed key.
        for block_index in range(tree.size):
            node = (0, block_index, tree.size)
            if tree.get_subtree_root(*node) != stored_tree.get_subtree_root(*node):
                indexes = range(roll.size)[block_index * _BLOCK_SIZE :][:_BLOCK_SIZE]
                raise VerificationError(
                    f"roll has a changed key among voters {indexes[0]} to {indexes[-1]}"
                )
    raise VerificationError(
        f"roll has the fingerprint {root.hex()}, expected {manifest.roll_root.hex()}"
    )


def verify_roll_file(manifest: Manifest, roll: Roll, election_directory: Path) -> None:
    """Raise InputError unless `roll`, from `election_directory`, is that of `manifest`."""
    if (roll.size, roll.root) != (manifest.roll_size, manifest.roll_root):
        raise InputError(
            f"the roll in {election_directory} has the fingerprint {roll.root.hex()}, "
            f"but the manifest expects {manifest.roll_root.hex()}"
        )
    try:
        verify_roll(manifest, roll)
    except VerificationError as error:
        raise InputError(
            f"{election_directory / ROLL_FILE} is damaged ({error}); copy it again from the officer"
        ) from error


def compute_process_count(key_count: int) -> int:
    """Return how many worker processes are worth starting to derive `key_count` keys."""
    return min(key_count // (_MIN_TASKS_PER_PROCESS * KEYS_PER_TASK), _MAX_PROCESS_COUNT)


def derive_public_keys(
    derive_credential: Callable[[int], Credential], key_count: int, election_id: bytes
) -> Generator[bytes, None, None]:
    """Yield the public key of each voter index. For a large roll, other processes derive them."""
    indexes = range(key_count)
    tasks = (indexes[start : start + KEYS_PER_TASK] for start in indexes[::KEYS_PER_TASK])
    derive_batch = partial(_derive_key_batch, derive_credential, election_id)
    with closing(
        map_in_processes(derive_batch, tasks, compute_process_count(key_count))
    ) as batches:
        yield from chain.from_iterable(batches)


def _derive_key_batch(
    derive_credential: Callable[[int], Credential], election_id: bytes, voter_indexes: range
) -> list[bytes]:
    credentials = map(derive_credential, voter_indexes)
    return [item.derive_signing_key(election_id).public_key for item in credentials]


def _decode_header(data: memoryview) -> tuple[int, bytes]:
    if len(data) < _HEADER.size or data[: len(_MAGIC)] != _MAGIC:
        raise InputError("not a roll file; `ruvera roll import` creates one")
    _, version, size, election_id = _HEADER.unpack_from(data)
    if version != ROLL_VERSION:
        raise InputError(
            f"roll has version {version}, expected {ROLL_VERSION}; a new election needs a new "
            "`ruvera roll import`"
        )
    if not 1 <= size <= MAX_ROLL_SIZE:
        raise InputError(f"roll has {size} voters, expected 1 to {MAX_ROLL_SIZE}")
    return size, election_id
