"""Initialization, replay, and the detection of an unusable data directory."""

from itertools import count, pairwise, takewhile

import pytest

from ruvera.consensus import store
from ruvera.consensus.errors import CorruptLedgerError, LedgerError
from ruvera.consensus.log import CHECKPOINT_INTERVAL_ENTRIES
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore, initialize_storage
from ruvera.errors import InputError
from ruvera.runtime import DeleteRange, Put, Table
from ruvera.server.log_file import CorruptLogError
from tests.consensus.support.records import write_record
from tests.support.replicas import get_election, start_cluster


@pytest.fixture
def cluster():
    """One stopped server with a stored checkpoint and further entries."""
    cluster = start_cluster(1)
    cluster.commit_payloads(CHECKPOINT_INTERVAL_ENTRIES)
    cluster.commit_payloads(10)
    cluster.crash_servers([0])
    return cluster


def restart_server(cluster):
    cluster.start_servers([0])
    cluster.wait_until_converged()


def test_second_initialization_is_refused_and_changes_nothing(cluster):
    with pytest.raises(InputError, match="already initialized"):
        initialize_storage(cluster.hosts[0].disk, cluster.manifest)
    restart_server(cluster)


@pytest.mark.parametrize("row_index", [0, -1])
def test_flipped_bit_stops_the_server(cluster, row_index):
    disk = cluster.hosts[0].disk
    key, value = disk.scan(Table.METADATA, b"", 10_000)[row_index]
    disk.write([Put(Table.METADATA, key, value[:-1] + bytes([value[-1] ^ 1]))])
    with pytest.raises(CorruptLedgerError, match="fails its checksum"):
        restart_server(cluster)


def test_missing_block_stops_the_server(cluster):
    disk = cluster.hosts[0].disk
    key, _ = disk.scan(Table.LOG, bytes(8), 1)[0]
    disk.write([DeleteRange(Table.LOG, key, key)])
    with pytest.raises(CorruptLogError, match="entry 0 is missing"):
        restart_server(cluster)


def test_log_shorter_than_its_checkpoint_stops_the_server(cluster):
    ledger_store = LedgerStore(cluster.hosts[0].disk)
    ledger_store.truncate_records(500)
    ledger_store.flush_writes()
    with pytest.raises(CorruptLedgerError, match="it has 500 entries"):
        restart_server(cluster)


def test_replaced_entry_with_a_valid_checksum_stops_the_server(cluster):
    write_record(cluster.hosts[0].disk, 7, LogRecord(1, b"other", b"accepted"))
    with pytest.raises(CorruptLedgerError, match="differ from those that a quorum signed"):
        restart_server(cluster)


def test_data_of_another_election_is_refused(cluster):
    with pytest.raises(LedgerError, match="another election"):
        LedgerStore(cluster.hosts[0].disk).read_metadata(get_election(3).manifest)


def test_unknown_storage_version_is_refused(cluster, monkeypatch):
    monkeypatch.setattr(store, "STORE_VERSION", 2)
    with pytest.raises(LedgerError, match="storage version 1; expected 2"):
        restart_server(cluster)


def test_servers_store_their_checkpoints_in_different_rounds(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.log.CHECKPOINT_INTERVAL_ENTRIES", 20)
    cluster = start_cluster(4)
    for _ in range(70):
        cluster.commit_payloads(1)
    later_sizes = []
    for host in cluster.hosts:
        stored = map(LedgerStore(host.disk).read_checkpoint, count())
        sizes = [checkpoint.size for checkpoint in takewhile(bool, stored)]
        assert len(sizes) >= 3
        assert max(end - start for start, end in pairwise([0, *sizes])) <= 20
        later_sizes += sizes[1:]
    assert len(set(later_sizes)) == len(later_sizes)
