"""A ledger in a temporary file, for exports whose entries need not fit into memory."""

import os
from array import array
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryFile

from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf


class LedgerSpool:
    """Holds (payload, verdict) pairs in a nameless file, with 80 bytes of memory for each."""

    def __init__(self, directory: Path) -> None:
        self.tree = MerkleTree()
        self._stream = TemporaryFile(dir=directory)  # noqa: SIM115
        # The boundaries of each payload and each verdict in the file.
        self._offsets = array("Q", [0])

    @property
    def size(self) -> int:
        """The number of entries."""
        return self.tree.size

    @property
    def byte_count(self) -> int:
        """The total size of all payloads and verdicts."""
        return self._offsets[-1]

    def append_entry(self, payload: bytes, verdict: bytes) -> None:
        """Add an entry at index `size`."""
        for field in (payload, verdict):
            self._offsets.append(self.byte_count + self._stream.write(field))
        self.tree.append(hash_ledger_leaf(payload, verdict))

    def truncate(self, size: int) -> None:
        """Keep only the first `size` entries."""
        self.tree.truncate(size)
        del self._offsets[2 * size + 1 :]
        self._stream.seek(self.byte_count)

    def has_prefix(self, size: int, root: bytes) -> bool:
        """Return whether the first `size` entries exist and have the Merkle root `root`."""
        return size <= self.size and self.tree.get_root(size) == root

    def iterate_entries(self, first_index: int, end_index: int) -> Iterator[tuple[bytes, bytes]]:
        """Yield the entries from `first_index` up to `end_index` or `size`, exclusive."""
        self._stream.flush()
        for index in range(self.size)[first_index:end_index]:
            start, middle, end = self._offsets[2 * index : 2 * index + 3]
            data = os.pread(self._stream.fileno(), end - start, start)
            yield data[: middle - start], data[middle - start :]

    def close(self) -> None:
        """Delete the file."""
        self._stream.close()
