"""The roll of a server or trustee, whose Merkle tree is recomputed only once.

Recomputing it takes 30 times as long as hashing the file in chunks. So the first use verifies the
tree, and caches a digest of the file in the key directory. A later start recomputes only that
digest, and verifies the tree again unless it matches.

The file stays mapped, so it can still change afterwards. The tree is therefore copied into memory,
and each read of a key verifies the key's chunk.
"""

import logging
import mmap
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import PUBLIC_KEY_SIZE
from ruvera.election.files import replace_file
from ruvera.election.manifest import ROLL_HASH_SIZE, Manifest
from ruvera.election.roll import BLOCK_BYTES, ROLL_FILE, Roll, verify_roll_file
from ruvera.errors import RuveraError

logger = logging.getLogger(__name__)

ROLL_DIGEST_FILE = "roll-digest"
# A whole number of blocks.
_CHUNK_KEY_COUNT = 32
_CHUNK_BYTES = _CHUNK_KEY_COUNT * PUBLIC_KEY_SIZE


class CorruptRollError(RuveraError):
    """The roll file changed while in use. A VerificationError would blame the voter instead."""


class PinnedRoll(Roll):
    """Returns only the keys and proofs that `data` had at construction, which `digest` covers."""

    def __init__(self, data: bytes | mmap.mmap) -> None:
        super().__init__(data)
        self._load_tree(memoryview(bytes(self._levels)))
        self._chunk_hashes = bytearray()
        for offset in range(0, len(self._keys), _CHUNK_BYTES):
            self._chunk_hashes += _hash_chunk(self._keys[offset : offset + _CHUNK_BYTES])
        part_digests = [sha256(part).digest() for part in (self._chunk_hashes, self._levels)]
        self.digest = hash_fields("roll-file", self.size, self.election_id, *part_digests)

    def _read_block(self, voter_index: int) -> bytes:
        """Raise CorruptRollError if the chunk that has the block has changed."""
        self._check_index(voter_index)
        chunk_index, key_index = divmod(voter_index, _CHUNK_KEY_COUNT)
        chunk = bytes(self._keys[chunk_index * _CHUNK_BYTES : (chunk_index + 1) * _CHUNK_BYTES])
        if not self._chunk_hashes.startswith(_hash_chunk(chunk), chunk_index * ROLL_HASH_SIZE):
            raise CorruptRollError(
                f"{ROLL_FILE} has changed near voter {voter_index} since this process started; "
                "copy it again from the officer"
            )
        offset = key_index * PUBLIC_KEY_SIZE // BLOCK_BYTES * BLOCK_BYTES
        return chunk[offset : offset + BLOCK_BYTES]


def open_verified_roll(manifest: Manifest, election_directory: Path, key_directory: Path) -> Roll:
    """Return the intact roll of `manifest` in `election_directory`, or raise InputError."""
    roll, path = PinnedRoll.open(election_directory), key_directory / ROLL_DIGEST_FILE
    expected_fields = (manifest.roll_root, manifest.roll_size, manifest.election_id)
    digest = hash_fields("verified-roll", *expected_fields, roll.digest)
    with suppress(OSError):
        if path.read_bytes() == digest:
            return roll
    verify_roll_file(manifest, roll, election_directory)
    try:
        replace_file(path, digest)
    except OSError as error:
        logger.warning("cannot write %s, so each start rehashes the roll: %s", path, error)
    return roll


def _hash_chunk(chunk: bytes | memoryview) -> bytes:
    return sha256(chunk).digest()[:ROLL_HASH_SIZE]
