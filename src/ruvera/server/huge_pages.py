"""Moves the process's heap into huge pages, on Linux 6.1 and later.

Nearly every event of a server finds a cold TLB, and a miss is slow in a virtual machine. Many
systems provide huge pages only on request, which Python's allocator never makes.
See journal/decisions/ballot-hot-paths.md.
"""

import ctypes
import re
import resource
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from ruvera.daemon_thread import start_daemon_thread

HUGE_PAGE_BYTES = 2**21
CHECK_INTERVAL_S = 2.0
# Collapsing a heap of 40 MB takes up to 0.2 s, which the process saves within this much CPU time.
MIN_CPU_INTERVAL_S = 5.0
# The process waits while the kernel copies a page that it needs, for up to 10 ms.
PAGE_INTERVAL_S = 0.02
# The heap is examined again after this many page faults, which add up to 4 MB to it.
MIN_FAULT_COUNT = 1024
# Huge pages would inflate a sparser mapping, such as a thread's stack.
MIN_RESIDENT_SHARE = 0.75

_MADV_COLLAPSE = 25
# A private, writable mapping without a file, with its resident size and huge pages in KB.
_HEAP_MAPPING = re.compile(
    rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 +(?:\[heap\])?\n"
    rb".*?^Rss: +(\d+).*?^AnonHugePages: +(\d+)",
    re.MULTILINE | re.DOTALL,
)


def start_heap_collapsing() -> None:
    """Keep the heap in huge pages. A thread does it, since the kernel may first compact memory."""
    if sys.platform == "linux":
        start_daemon_thread("huge-pages", _follow_heap)


def list_collapsible_pages(smaps: bytes) -> Iterator[int]:
    """Yield the address of each whole huge page in the dense heap mappings of `smaps`.

    `smaps` has the format of /proc/self/smaps. Mappings that are already collapsed are omitted.
    """
    for start_text, end_text, resident_kb, huge_kb in _HEAP_MAPPING.findall(smaps):
        start, end = int(start_text, 16), int(end_text, 16)
        pages = range(start + -start % HUGE_PAGE_BYTES, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)
        is_dense = 1024 * int(resident_kb) >= MIN_RESIDENT_SHARE * (end - start)
        if is_dense and 1024 * int(huge_kb) < HUGE_PAGE_BYTES * len(pages):
            yield from pages


def collapse_heap() -> None:
    """Request huge pages for the heap. No content changes, whether the kernel refuses or not."""
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = (ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int)
    for address in list_collapsible_pages(Path("/proc/self/smaps").read_bytes()):
        madvise(address, HUGE_PAGE_BYTES, _MADV_COLLAPSE)
        time.sleep(PAGE_INTERVAL_S)


def _follow_heap() -> None:
    due_cpu_s, due_fault_count = MIN_CPU_INTERVAL_S, MIN_FAULT_COUNT
    while True:
        time.sleep(CHECK_INTERVAL_S)
        cpu_s, fault_count = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        if cpu_s >= due_cpu_s and fault_count >= due_fault_count:
            due_cpu_s, due_fault_count = cpu_s + MIN_CPU_INTERVAL_S, fault_count + MIN_FAULT_COUNT
            with suppress(OSError):  # An overloaded server may have no free descriptor.
                collapse_heap()
