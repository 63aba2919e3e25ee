"""The log's recovery from torn, lost and corrupt writes, on a simulated disk."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ruvera.errors import InvariantError
from ruvera.runtime import DeleteRange, Put, PutLogValue, ReplaceRecords, Table
from ruvera.server.log_file import FIRST_FRAME_OFFSET, PAGE_BYTES, CorruptLogError
from ruvera.server.log_storage import BLOCK_BYTES
from tests.simulation.harness.disk import Disk, MemoryFile

ROUND_COUNT = 3
RECORDS = [bytes([index + 1]) * 100 for index in range(ROUND_COUNT)]
END_OFFSET = FIRST_FRAME_OFFSET + ROUND_COUNT * PAGE_BYTES


def write_round(disk, first_index, records, lock):
    disk.write([ReplaceRecords(first_index, records), PutLogValue(b"lock", lock)])


def read_content(disk):
    return disk.read_records(0, 10_000), disk.get_log_value(b"lock")


def create_disk():
    disk = Disk()
    for index, record in enumerate(RECORDS):
        write_round(disk, index, [record], b"old lock")
    return disk


def recover_content(log_data):
    disk = create_disk()
    disk.open_log(MemoryFile(log_data))
    return read_content(disk)


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def list_frame_offsets(data, frame_offset):
    length = len(data[frame_offset : frame_offset + PAGE_BYTES].rstrip(b"\0"))
    return range(frame_offset, frame_offset + length)


def test_round_takes_one_sync_and_changes_no_row(monkeypatch):
    disk, unsynced_writes = create_disk(), []
    rows = disk.scan(Table.LOG, b"", 100)
    file = disk.log_file
    monkeypatch.setattr(file, "sync", lambda: unsynced_writes.append(list(file.unsynced_writes)))
    write_round(disk, ROUND_COUNT, [b"a", b"b"], b"new lock")
    [(seal, frame)] = unsynced_writes
    assert seal[0] < FIRST_FRAME_OFFSET and frame[0] == END_OFFSET
    assert disk.scan(Table.LOG, b"", 100) == rows


def test_replacement_torn_at_every_byte_leaves_the_old_suffix_and_lock():
    disk = create_disk()
    old_data = disk.log_file.read()
    write_round(disk, 1, [b"n" * PAGE_BYTES], b"new lock")
    new_data = disk.log_file.synced_data
    end_offset = len(new_data.rstrip(b"\0"))
    for offset in range(END_OFFSET + 1, end_offset):
        for data in (new_data[:offset] + old_data[offset:], old_data[:offset] + new_data[offset:]):
            assert recover_content(data) == (RECORDS, b"old lock")
    assert recover_content(new_data) == ([RECORDS[0], b"n" * PAGE_BYTES], b"new lock")


@pytest.mark.parametrize("frame_offset", range(FIRST_FRAME_OFFSET, END_OFFSET, PAGE_BYTES))
def test_flipped_bit_in_any_acknowledged_frame_is_corruption(frame_offset):
    data = create_disk().log_file.read()
    for offset in list_frame_offsets(data, frame_offset):
        with pytest.raises(CorruptLogError, match=f"frame at offset {frame_offset}"):
            recover_content(flip_bit(data, offset))


def test_invalid_frame_before_another_is_corruption_without_a_seal():
    data = Disk().log_file.read()[:FIRST_FRAME_OFFSET]
    data += create_disk().log_file.read()[FIRST_FRAME_OFFSET:]
    assert recover_content(data) == (RECORDS, b"old lock")
    with pytest.raises(CorruptLogError, match="fails its checksum"):
        recover_content(flip_bit(data, FIRST_FRAME_OFFSET + PAGE_BYTES))


def test_last_frame_that_is_damaged_after_a_power_loss_took_its_seal_counts_as_torn():
    """No format with one sync can tell these two faults together from a torn write."""
    data = flip_bit(create_disk().log_file.synced_data, END_OFFSET - PAGE_BYTES)
    assert recover_content(data) == (RECORDS[:-1], b"old lock")


@pytest.mark.parametrize("size", range(0, END_OFFSET, PAGE_BYTES // 2)[:-1])
def test_truncated_or_zeroed_tail_is_corruption(size):
    data = create_disk().log_file.read()
    for damaged_data in (data[:size], data[:size].ljust(len(data), b"\0")):
        with pytest.raises(CorruptLogError):
            recover_content(damaged_data)


@pytest.mark.parametrize("offset", [0, PAGE_BYTES])
def test_one_damaged_seal_loses_nothing(offset):
    data = flip_bit(create_disk().log_file.read(), offset)
    assert recover_content(data) == (RECORDS, b"old lock")


def test_database_that_lost_a_compaction_is_corrupt():
    disk = create_disk()
    disk.write([Put(Table.METADATA, b"term", b"2"), PutLogValue(b"lock", b"new lock")])
    with pytest.raises(CorruptLogError, match="database is older"):
        recover_content(disk.log_file.read())


def test_database_without_the_state_of_the_log_is_corrupt():
    disk = create_disk()
    disk.write([Put(Table.METADATA, b"term", b"2"), DeleteRange(Table.LOG, b"", b"")])
    with pytest.raises(CorruptLogError, match="lacks the state"):
        disk.lose_power()


def test_frame_of_an_earlier_generation_is_not_replayed():
    disk = create_disk()
    disk.write([Put(Table.METADATA, b"term", b"2"), ReplaceRecords(0)])
    write_round(disk, 0, [b"new"], b"new lock")
    disk.lose_power()
    assert read_content(disk) == ([b"new"], b"new lock")


def test_gap_in_the_records_is_refused():
    with pytest.raises(InvariantError, match="first_index 4 exceeds the 3 stored records"):
        write_round(create_disk(), 4, [b"record"], b"lock")


@given(st.lists(st.tuples(st.integers(0, END_OFFSET + 100), st.binary(max_size=64)), max_size=4))
def test_overwritten_bytes_give_the_whole_log_or_an_error(changes):
    original_data = create_disk().log_file.read()
    data = bytearray(original_data)
    for offset, content in changes:
        data[offset : offset + len(content)] = content
    # The loss of the latest seal and of its frame has its own test.
    data[:FIRST_FRAME_OFFSET] = original_data[:FIRST_FRAME_OFFSET]
    try:
        content = recover_content(data)
    except CorruptLogError:
        return
    assert content == (RECORDS, b"old lock")


@pytest.mark.parametrize("seed", range(10))
def test_random_transactions_are_atomic_across_power_losses(seed):
    rng, disk = Random(seed), Disk(seed)
    expected = ([], None, None)
    for _ in range(400):
        records, lock, term = list(expected[0]), *expected[1:]
        operations = []
        for _ in range(rng.randint(1, 3)):
            first_index = max(len(records) - rng.choice([0] * 20 + [1, 5, 40]), 0)
            sizes = rng.choices([0, 100, 3000, 70_000], [1, 50, 20, 1], k=rng.randrange(5))
            records[first_index:] = map(rng.randbytes, sizes)
            operations.append(ReplaceRecords(first_index, records[first_index:]))
        if rng.random() < 0.8:
            operations.append(PutLogValue(b"lock", lock := rng.randbytes(500)))
        if rng.random() < 0.05:
            operations.append(Put(Table.METADATA, b"term", term := rng.randbytes(8)))
        outcomes = [(records, lock, term)]
        if rng.random() < 0.1:
            disk.lose_power(operations)
            outcomes.append(expected)
        else:
            disk.write(operations)
        expected = (*read_content(disk), disk.get(Table.METADATA, b"term"))
        assert expected in outcomes
        index, limit = rng.randrange(len(records) + 2), rng.randrange(50)
        assert disk.read_records(index, limit) == expected[0][index : index + limit]


def test_read_after_a_replacement_ignores_the_cached_block():
    disk, compaction = create_disk(), Put(Table.METADATA, b"term", b"1")
    disk.write([ReplaceRecords(ROUND_COUNT, [b"last"]), compaction])
    disk.write([PutLogValue(b"lock", b"new lock")])
    assert disk.read_records(0, 1) == RECORDS[:1]
    disk.write([ReplaceRecords(1, [b"first replacement"])])
    disk.write([ReplaceRecords(2, [bytes(BLOCK_BYTES), b"next block"]), compaction])
    disk.write([ReplaceRecords(4, [b"tail"])])
    disk.write([ReplaceRecords(3, [b"second replacement"]), compaction])
    disk.write([PutLogValue(b"lock", b"old lock")])
    expected = [RECORDS[0], b"first replacement", bytes(BLOCK_BYTES), b"second replacement"]
    assert disk.read_records(0, 10) == expected
    assert [disk.read_records(index, 1)[0] for index in (3, 0, 2, 1)] == [
        expected[index] for index in (3, 0, 2, 1)
    ]
