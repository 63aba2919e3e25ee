"""The rows of the evidence table that hold a server's fragments.

A key has the ledger index of the segment's last subtotal and its root. So a scan finds the
segment of a subtotal without the ledger, and no write can replace another segment's fragment.
"""

from contextlib import suppress
from typing import NamedTuple

from ruvera.errors import VerificationError
from ruvera.protocol.fragments import ErasureCode, Fragment, decode_fragment
from ruvera.runtime import Put, Storage, Table
from ruvera.serialization import encode

_PREFIX = b"stored-fragment/1/"
_INDEX_SIZE = 8


class SegmentKey(NamedTuple):
    """Identifies the segment whose last subtotal has the ledger index `last_index`."""

    last_index: int
    root: bytes


def build_fragment_write(key: SegmentKey, fragment: Fragment) -> Put:
    """Return the operation that stores `fragment`."""
    return Put(Table.EVIDENCE, _encode_key(key), encode(fragment))


def read_fragment(storage: Storage, code: ErasureCode, key: SegmentKey) -> Fragment | None:
    """Return the stored fragment of the segment `key`, unless it is missing or corrupt."""
    with suppress(VerificationError):
        if data := storage.get(Table.EVIDENCE, _encode_key(key)):
            code.verify_fragment(fragment := decode_fragment(data), key.root)
            return fragment
    return None


def list_segment_keys(storage: Storage, min_index: int, limit: int) -> list[SegmentKey]:
    """Return the first `limit` stored segments that end at or after ledger index `min_index`."""
    rows = storage.scan(Table.EVIDENCE, _encode_key(SegmentKey(min_index, b"")), limit)
    keys = [key.removeprefix(_PREFIX) for key, _ in rows if key.startswith(_PREFIX)]
    return [SegmentKey(int.from_bytes(key[:_INDEX_SIZE]), key[_INDEX_SIZE:]) for key in keys]


def _encode_key(key: SegmentKey) -> bytes:
    return _PREFIX + key.last_index.to_bytes(_INDEX_SIZE) + key.root
