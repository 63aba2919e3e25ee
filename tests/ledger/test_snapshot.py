"""A restart from a snapshot gives the state of a full replay, and trusts no other snapshot."""

from copy import deepcopy

import pytest
from msgspec.structs import replace

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.log import Log
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import LedgerStore
from ruvera.election import entries
from ruvera.ledger.machine import ElectionMachine
from tests.simulation.harness.disk import run_snapshot_writer
from tests.simulation.harness.world import Disk
from tests.support.elections import create_test_election
from tests.support.ledgers import (
    build_complete_ledger,
    get_state_fields,
    open_ledger,
    sign_checkpoint,
)

ELECTION = create_test_election(5, 40, option_count=3)

ROOT = bytes(range(32))
SECRET = b"secret"


@pytest.fixture(scope="module")
def ledger():
    return build_complete_ledger(ELECTION)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", 1)
    monkeypatch.setattr("ruvera.consensus.log.REPLAY_SLICE_ENTRIES", 4)


def write_ledger(pairs, snapshot_size):
    """Return a store with all `pairs` committed, and a snapshot of the first `snapshot_size`."""
    store = LedgerStore(Disk())
    log = Log(ELECTION.manifest, store, ElectionMachine(ELECTION.manifest, SECRET))
    log.append_records([LogRecord(0, *pair) for pair in pairs])
    log.commit(sign_checkpoint(ELECTION, 0, snapshot_size, log.get_root(snapshot_size)))
    log.save_checkpoint()
    store.write_latest_checkpoint(sign_checkpoint(ELECTION, 0, log.size, log.get_root(log.size)))
    return store


def read_snapshot(store):
    size, data = store.read_snapshot()
    return size, bytes(data)


def store_snapshot(store, size, data):
    store.write_snapshot(size, lambda write: write(data))


def restart_machine(store, secret=SECRET, listener=lambda *_: None):
    """Return the state after a restart, and how many entries were applied to reach it."""
    store.flush_writes()
    machine, calls = ElectionMachine(ELECTION.manifest, secret), []
    append_payload = machine.append
    machine.append = lambda *arguments: calls.append(append_payload(*arguments))
    machine.subscribe(listener)
    log = Log(ELECTION.manifest, store, machine)
    while not log.replay_slice():
        pass
    return get_state_fields(machine.committed), len(calls)


@pytest.mark.parametrize("server_index", [0, 1, 2])
def test_servers_write_their_snapshots_at_different_sizes(ledger, monkeypatch, server_index):
    manifest, store, sizes = ELECTION.manifest, LedgerStore(Disk()), []
    interval = manifest.server_count
    monkeypatch.setattr("ruvera.consensus.log.SNAPSHOT_INTERVAL_ENTRIES", interval)
    monkeypatch.setattr(store, "write_snapshot", lambda size, _writer: sizes.append(size))
    log = Log(manifest, store, ElectionMachine(manifest, SECRET), server_index)
    for pair in ledger.log:
        log.append_records([LogRecord(0, *pair)])
        log.commit(sign_checkpoint(ELECTION, 0, log.size, log.get_root(log.size)))
        log.save_checkpoint()
    assert sizes == list(range(interval + server_index, log.size + 1, interval)) != []


def test_snapshot_at_any_index_gives_the_state_of_a_full_replay(ledger):
    for size in range(1, len(ledger.log) + 1):
        expected = (get_state_fields(ledger.state), len(ledger.log) - size)
        assert restart_machine(write_ledger(ledger.log, size)) == expected


@pytest.mark.parametrize(
    "damage",
    [
        lambda size, data: (size, data[:-1]),
        lambda size, data: (size, data[:500] + bytes([data[500] ^ 1]) + data[501:]),
        lambda size, data: (size, b""),
        lambda size, data: (size - 1, data),
        lambda size, data: (size + 1000, data),
    ],
    ids=["truncated", "flipped_bit", "empty", "wrong_size", "beyond_the_log"],
)
def test_damaged_snapshot_is_ignored(ledger, damage):
    store = write_ledger(ledger.log, 20)
    store_snapshot(store, *damage(*read_snapshot(store)))
    assert restart_machine(store) == (get_state_fields(ledger.state), len(ledger.log))


def test_snapshot_ignores_the_entries_that_commit_before_its_writer_runs(ledger):
    for size in range(1, len(ledger.log)):
        machine, restored = (ElectionMachine(ELECTION.manifest, SECRET) for _ in range(2))
        for pair in ledger.log:
            machine.append(*pair)
        machine.commit(size)
        writer, expected = machine.create_snapshot(ROOT), deepcopy(machine.committed)
        machine.commit(machine.size)
        assert restored.load_snapshot(run_snapshot_writer(writer))(ROOT, ledger.log.__getitem__)
        assert get_state_fields(restored.committed) == get_state_fields(expected)


def test_voter_table_of_several_pieces_is_restored():
    manifest, voter = replace(ELECTION.manifest, roll_size=600_000), 599_999
    machine, restored = ElectionMachine(manifest, SECRET), ElectionMachine(manifest, SECRET)
    machine.committed.voters.reserve_voters(b"cluster", [0, voter])
    snapshot = run_snapshot_writer(machine.create_snapshot(ROOT))
    assert restored.load_snapshot(snapshot)(ROOT, [].__getitem__)
    assert restored.committed.get_reserving_cluster(voter) == b"cluster"
    assert get_state_fields(restored.committed) == get_state_fields(machine.committed)


def test_snapshot_of_another_ledger_server_or_release_is_ignored(ledger, monkeypatch):
    expected = (get_state_fields(ledger.state), len(ledger.log))
    store = write_ledger(ledger.log, 5)
    assert restart_machine(store, b"other secret") == expected
    with monkeypatch.context() as patch:
        patch.setattr("ruvera.ledger.snapshot._hash_source_code", lambda: b"other release")
        assert restart_machine(store) == expected
    store_snapshot(store, *read_snapshot(write_ledger(open_ledger(ELECTION).log, 5)))
    assert restart_machine(store) == expected


def test_snapshot_is_decoded_before_the_first_slice(ledger, monkeypatch):
    store, machine = write_ledger(ledger.log, 20), ElectionMachine(ELECTION.manifest, SECRET)
    store.flush_writes()
    log = Log(ELECTION.manifest, store, machine)
    monkeypatch.delattr("ruvera.ledger.snapshot.SnapshotCodec.decode_state")
    while not machine.size:
        log.replay_slice()
    assert machine.size == 20


def test_replaced_entry_under_a_snapshot_stops_the_server(ledger):
    store = write_ledger(ledger.log, 20)
    store.write_records(
        3, [LogRecord(0, *ledger.log[2]), *store.read_records(4, 100)], lambda: None
    )
    with pytest.raises(CorruptLedgerError, match="differ from those that a quorum signed"):
        restart_machine(store)


def test_listener_gets_the_aborts_and_the_entries_of_open_clusters():
    ledger = open_ledger(ELECTION)
    ledger.count_ballots(range(10))
    aborted_id = ledger.open_cluster(range(10, 20))
    ledger.append_entry(entries.ClusterReassigned(aborted_id, 3, 1))
    ledger.append_entry(entries.ClusterAborted(aborted_id))
    open_id = ledger.open_cluster(range(20, 30))
    ledger.append_entry(entries.ClusterReassigned(open_id, 2, 1))
    size, indexes = len(ledger.log), []
    restart_machine(write_ledger(ledger.log, size), listener=lambda i, *_: indexes.append(i))
    assert indexes == [*range(ledger.state.opened_index + 1), *range(size - 3, size)]
