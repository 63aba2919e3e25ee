"""A disposable copy of the election state, which shortens a restart."""

import hmac
import pickle
from array import array
from collections.abc import Callable
from functools import cache
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

from ruvera.crypto.hashing import DIGEST_SIZE, hash_fields
from ruvera.ledger.state import ElectionState

# These define the classes in a state, and how entries change it.
_PACKAGE_NAMES = ("crypto", "election", "ledger")
_MAX_PIECE_BYTES = 2**20


class SnapshotCodec:
    """Pickles a state under a MAC, so that nothing is unpickled but this server's own output.

    The MAC covers `secret`, the manifest, the ledger's root and the source code. So the format
    needs no version: a snapshot of any other release is ignored.
    """

    def __init__(self, secret: bytes, manifest_digest: bytes) -> None:
        # The files are read now, because an upgrade may replace them while this process runs.
        self._key = hash_fields("snapshot-key", secret, manifest_digest, _hash_source_code())

    def write_state(
        self, state: ElectionState, root: bytes, write: Callable[[bytes], object]
    ) -> None:
        """Pass a snapshot of `state`, whose entries have the Merkle root `root`, to `write`."""
        data_hash = sha256()

        # The pickler calls this for each frame of 64 KiB, which lets other threads take the GIL.
        def write_data(data: bytes | pickle.PickleBuffer) -> None:
            view = memoryview(data).cast("B")
            data_hash.update(view)
            for offset in range(0, len(view), _MAX_PIECE_BYTES):
                write(bytes(view[offset : offset + _MAX_PIECE_BYTES]))

        pickler = pickle.Pickler(SimpleNamespace(write=write_data), protocol=5)
        pickler.dispatch_table = {array: _reduce_array}
        pickler.dump(state)
        write(root + self._compute_mac(data_hash.digest(), root))

    def decode_state(self, snapshot: memoryview) -> tuple[ElectionState, bytes] | None:
        """Return the state and the root in `snapshot`, or None unless `write_state` made it."""
        data, trailer = snapshot[: -2 * DIGEST_SIZE], bytes(snapshot[-2 * DIGEST_SIZE :])
        root, mac = trailer[:DIGEST_SIZE], trailer[DIGEST_SIZE:]
        if not hmac.compare_digest(mac, self._compute_mac(sha256(data).digest(), root)):
            return None
        state: ElectionState = pickle.loads(data)
        return state, root

    def _compute_mac(self, data_digest: bytes, root: bytes) -> bytes:
        message = hash_fields("snapshot", root, data_digest)
        return hmac.digest(self._key, message, "sha256")


def _reduce_array(values: "array[int]") -> tuple[type, tuple[str, pickle.PickleBuffer]]:
    """Pickle `values` without the copy that `array.__reduce_ex__` makes while it holds the GIL."""
    return array, (values.typecode, pickle.PickleBuffer(values))


@cache
def _hash_source_code() -> bytes:
    directories = [Path(__file__).parents[1] / name for name in _PACKAGE_NAMES]
    paths = sorted(path for directory in directories for path in directory.rglob("*.py"))
    return hash_fields("source-code", *(sha256(path.read_bytes()).digest() for path in paths))
