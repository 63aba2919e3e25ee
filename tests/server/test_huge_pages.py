"""Which memory a server moves into huge pages."""

import sys
from pathlib import Path
from random import Random

import pytest

from ruvera.server import huge_pages
from ruvera.server.huge_pages import HUGE_PAGE_BYTES, collapse_heap, list_collapsible_pages

MB = 2**20


def describe_mapping(start_mb, end_mb, resident_mb, huge_mb=0, kind="rw-p 00000000 00:00 0 "):
    return (
        f"{start_mb * MB:x}-{end_mb * MB:x} {kind}\n"
        f"Size: {1024 * (end_mb - start_mb):>12} kB\n"
        f"Rss: {1024 * resident_mb:>12} kB\n"
        f"AnonHugePages: {1024 * huge_mb:>12} kB\n"
        "VmFlags: rd wr\n"
    )


def test_only_whole_pages_of_dense_heap_mappings_are_collapsed():
    mappings = [
        describe_mapping(1, 7, 6, kind="rw-p 00000000 00:00 0      [heap]"),
        describe_mapping(10, 18, 1),  # A thread's stack.
        describe_mapping(20, 24, 4, kind="rw-p 00000000 fe:00 71    /lib/libc.so"),
        describe_mapping(30, 34, 4, kind="rw-p 00000000 00:00 0      [stack]"),
        describe_mapping(40, 44, 4, kind="rw-s 00000000 00:00 0 "),
        describe_mapping(50, 55, 5, huge_mb=4),
        describe_mapping(61, 63, 2),
        describe_mapping(70, 74, 3, huge_mb=2),
    ]
    addresses = list_collapsible_pages("".join(mappings).encode())
    assert [address // MB for address in addresses] == [2, 4, 70, 72]


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc/self/smaps")
def test_collapse_changes_no_content(monkeypatch):
    monkeypatch.setattr(huge_pages, "PAGE_INTERVAL_S", 0)
    data = Random(1).randbytes(4 * HUGE_PAGE_BYTES)
    assert huge_pages._HEAP_MAPPING.search(Path("/proc/self/smaps").read_bytes())
    collapse_heap()
    assert data == Random(1).randbytes(len(data))
