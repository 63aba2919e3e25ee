import tracemalloc
from contextlib import closing

import pytest

from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import hash_ledger_leaf

ENTRIES = [(bytes([index]) * index, b"v" * (index % 3)) for index in range(20)]


@pytest.fixture
def spool(tmp_path):
    with closing(LedgerSpool(tmp_path)) as spool:
        yield spool


@pytest.mark.parametrize("size", [0, 7, 20])
def test_entries_after_a_truncation_replace_the_earlier_ones(spool, tmp_path, size):
    for entry in ENTRIES:
        spool.append_entry(*entry)
    assert list(spool.iterate_entries(3, 5)) == ENTRIES[3:5]
    spool.truncate(size)
    for entry in reversed(ENTRIES):
        spool.append_entry(*entry)
    expected = ENTRIES[:size] + ENTRIES[::-1]
    root = MerkleTree(hash_ledger_leaf(*entry) for entry in expected).get_root(len(expected))
    assert list(spool.iterate_entries(0, 100)) == expected
    assert spool.has_prefix(len(expected), root) and not spool.has_prefix(len(expected) + 1, root)
    assert not list(tmp_path.iterdir())


def test_payloads_take_no_memory(spool):
    tracemalloc.start()
    try:
        for _ in range(200):
            spool.append_entry(bytes(50_000), b"verdict")
        byte_count = sum(len(payload) for payload, _ in spool.iterate_entries(0, spool.size))
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert byte_count == 10**7 and peak_bytes < 10**6
