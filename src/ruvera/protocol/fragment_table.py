"""The rows of the evidence table that hold a server's fragments, each under its segment's root."""

from collections.abc import Iterator
from contextlib import suppress

from ruvera.errors import VerificationError
from ruvera.protocol.fragments import ErasureCode, Fragment, decode_fragment
from ruvera.runtime import Put, Storage, Table
from ruvera.serialization import encode

_PREFIX = b"stored-fragment/1/"
_ROWS_PER_SCAN = 16


def build_fragment_write(root: bytes, fragment: Fragment) -> Put:
    """Return the operation that stores `fragment`."""
    return Put(Table.EVIDENCE, _PREFIX + root, encode(fragment))


def read_fragment(storage: Storage, code: ErasureCode, root: bytes) -> Fragment | None:
    """Return the stored fragment under `root`, unless it is missing or corrupt."""
    with suppress(VerificationError):
        if data := storage.get(Table.EVIDENCE, _PREFIX + root):
            code.verify_fragment(fragment := decode_fragment(data), root)
            return fragment
    return None


def iterate_fragment_roots(storage: Storage) -> Iterator[bytes]:
    """Yield the root of each stored fragment."""
    first_key = _PREFIX
    while rows := storage.scan(Table.EVIDENCE, first_key, _ROWS_PER_SCAN):
        for key, _ in rows:
            if not key.startswith(_PREFIX):
                return
            yield key.removeprefix(_PREFIX)
        first_key = rows[-1][0] + b"\0"
