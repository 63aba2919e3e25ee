"""Memory for window tables, in huge pages where Linux provides them.

A server's look-ups are random and rare, so with 4 KB pages nearly each would miss the TLB.
See journal/decisions/ballot-hot-paths.md.
"""

import mmap
import sys
from contextlib import suppress

from coincurve._libsecp256k1 import ffi  # type: ignore[import-not-found]

TABLE_BYTES = 2**19
_HUGE_PAGE_BYTES = 2**21

_free_tables: list[memoryview] = []


def allocate_table() -> memoryview:
    """Return TABLE_BYTES of writable memory, aligned to that size. Any thread may call this."""
    with suppress(IndexError):
        return _free_tables.pop()
    # The mapping has space for one aligned page. The rest is never touched.
    mapping = mmap.mmap(-1, 2 * _HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    if sys.platform == "linux":
        with suppress(OSError):  # A kernel may be built without huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)
    page = memoryview(mapping)[-get_address(ffi.from_buffer(mapping)) % _HUGE_PAGE_BYTES :]
    offsets = range(0, _HUGE_PAGE_BYTES, TABLE_BYTES)
    table, *other_tables = (page[offset : offset + TABLE_BYTES] for offset in offsets)
    _free_tables.extend(other_tables)
    return table


def get_address(pointer: object) -> int:
    """Return the address of the cffi `pointer`."""
    return int(ffi.cast("uintptr_t", pointer))
