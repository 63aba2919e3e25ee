"""The ledger's records and log values, in the log file and in blocks of the database.

Each transaction takes one sync, of one of the two files, so it is atomic and follows all earlier
ones. A transaction that changes only the log is a frame of the log file. One that also changes
rows, or that does not fit, is a compaction: the database stores the records of all frames, the
latest log values, and the next generation of the log file. Superseded locks thus take no space.
A transaction that only stores rows advances the generation too, and keeps the frames. The log
file's seal thus shows whether the database has lost its last transactions.

This module does no I/O of its own, so the deterministic simulation runs it too.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from ruvera.errors import InvariantError, VerificationError
from ruvera.runtime import DeleteRange, Operation, Put, PutLogValue, ReplaceRecords, Table
from ruvera.serialization import Decoder, Index, Record, encode
from ruvera.server.log_file import SALT_BYTES, CorruptLogError, LogFile

T = TypeVar("T")

# A read by index decodes a whole block.
BLOCK_BYTES = 32_768
_STATE_KEY = b""  # It precedes each block's key, which is the block's end index.
_INDEX_BYTES = 8


class _Frame(Record, frozen=True):
    """`records` replace those from `first_index` on. `values` has the changed log values."""

    first_index: Index
    records: list[bytes]
    values: dict[bytes, bytes]


class _State(Record, frozen=True):
    """The log before the frames of `generation`."""

    generation: Index
    salt: bytes
    record_count: Index
    values: dict[bytes, bytes]


_FRAME_DECODER = Decoder[_Frame](_Frame, "log frame")
_STATE_DECODER = Decoder[_State](_State, "log state")
_BLOCK_DECODER = Decoder[list[bytes]](list[bytes], "log block")


class LogStorage:
    """Holds the records since the last compaction in memory. Reads also see staged writes.

    A transaction is `stage`, a durable commit of the rows that it returns, and `commit`. The first
    one is a compaction. It must precede all reads, since a recovered frame may not be durable.
    """

    def __init__(
        self,
        file: LogFile,
        scan_rows: Callable[[Table, bytes, int], list[tuple[bytes, bytes]]],
        generate_bytes: Callable[[int], bytes],
    ) -> None:
        self._file = file
        self._scan_rows = scan_rows
        self._generate_bytes = generate_bytes
        self._state = _State(0, b"", 0, {})  # As in the database.
        self._values: dict[bytes, bytes] = {}
        self._tail_index = 0  # Blocks hold the earlier records.
        self._tail: list[bytes] = []
        # The first index and the records of the last block read, which a scan reads repeatedly.
        self._cached_block: tuple[int, list[bytes]] = (0, [])
        self._is_tail_compacted = False
        self._is_first_transaction = True
        self._write_file: Callable[[], None] | None = None
        self._recover()

    def get_value(self, key: bytes) -> bytes | None:
        """Return the log value of `key`, or None."""
        return self._values.get(key)

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        """Return up to `limit` records from `first_index` on."""
        records: list[bytes] = []
        index, end_index = first_index, first_index + limit
        while index < (block_limit := min(end_index, self._tail_index)):
            block_index, block = self._read_block(index)
            records += block[index - block_index : block_limit - block_index]
            index = first_index + len(records)
        if index < end_index:
            records += self._tail[index - self._tail_index : end_index - self._tail_index]
        return records

    def stage(self, operations: Iterable[Operation]) -> list[Put | DeleteRange]:
        """Apply the operations on the log in memory, and return the rows of this transaction."""
        if self._is_tail_compacted:
            self._tail_index, self._tail = self._get_record_count(), []
            self._is_tail_compacted = False
        rows: list[Put | DeleteRange] = []
        values: dict[bytes, bytes] = {}
        first_index = self._get_record_count()
        has_changed = self._is_first_transaction
        for operation in operations:
            if isinstance(operation, ReplaceRecords):
                self._replace_records(operation.first_index, operation.records)
                first_index, has_changed = min(first_index, operation.first_index), True
            elif isinstance(operation, PutLogValue):
                values[operation.key], has_changed = operation.value, True
            else:
                rows.append(operation)
        self._values |= values
        self._is_first_transaction = False
        if not has_changed:
            has_new_rows = Put in map(type, rows)
            return [self._stage_next_generation(), *rows] if has_new_rows else rows
        frame = _Frame(first_index, self._tail[first_index - self._tail_index :], values)
        if rows or not self._file.has_capacity(body := encode(frame)):
            return rows + self._stage_compaction()
        self._write_file = partial(self._file.append_frame, body)
        return []

    def commit(self) -> bool:
        """Finish the staged transaction, on any one thread. Return whether it changed the log."""
        write_file, self._write_file = self._write_file, None
        if write_file is not None:
            write_file()
        return write_file is not None

    def _recover(self) -> None:
        rows = self._scan_rows(Table.LOG, _STATE_KEY, 1)
        if not rows and not self._scan_rows(Table.METADATA, b"", 1):
            self._file.initialize()
            return
        if not rows or rows[0][0] != _STATE_KEY:
            raise CorruptLogError("the database lacks the state of the log")
        state = _decode(_STATE_DECODER, rows[0][1])
        self._state, self._values = state, dict(state.values)
        self._tail_index = state.record_count
        for body in self._file.recover_frames(state.generation, state.salt):
            frame = _decode(_FRAME_DECODER, body)
            if frame.first_index > self._get_record_count():
                raise CorruptLogError(f"entry {self._get_record_count()} is missing")
            self._replace_records(frame.first_index, frame.records)
            self._values |= frame.values

    def _get_record_count(self) -> int:
        return self._tail_index + len(self._tail)

    def _replace_records(self, first_index: int, records: Iterable[bytes]) -> None:
        if first_index > self._get_record_count():
            raise InvariantError(
                f"first_index {first_index} exceeds the {self._get_record_count()} stored records"
            )
        if first_index < self._tail_index:
            self._tail_index, self._tail = self._read_block(first_index)
            self._cached_block = (0, [])
        self._tail[first_index - self._tail_index :] = records

    def _read_block(self, index: int) -> tuple[int, list[bytes]]:
        """Return the first index and the records of the block that holds record `index`."""
        first_index, block = self._cached_block
        if first_index <= index < first_index + len(block):
            return first_index, block
        for key, value in self._scan_rows(Table.LOG, (index + 1).to_bytes(_INDEX_BYTES), 1):
            block = _decode(_BLOCK_DECODER, value)
            if 0 <= (first_index := int.from_bytes(key) - len(block)) <= index:
                self._cached_block = first_index, block
                return first_index, block
        raise CorruptLogError(f"entry {index} is missing")

    def _stage_next_generation(self) -> Put:
        self._state = replace(self._state, generation=self._state.generation + 1)
        self._write_file = partial(self._file.continue_generation, self._state.generation)
        return Put(Table.LOG, _STATE_KEY, encode(self._state))

    def _stage_compaction(self) -> list[Put | DeleteRange]:
        first_key = (self._tail_index + 1).to_bytes(_INDEX_BYTES)
        rows: list[Put | DeleteRange] = [DeleteRange(Table.LOG, first_key, b"\xff" * _INDEX_BYTES)]
        end_index = self._tail_index
        for block in _split_blocks(self._tail):
            end_index += len(block)
            rows.append(Put(Table.LOG, end_index.to_bytes(_INDEX_BYTES), encode(block)))
        generation, salt = self._state.generation + 1, self._generate_bytes(SALT_BYTES)
        self._state = state = _State(generation, salt, end_index, dict(self._values))
        self._write_file = partial(self._file.start_generation, state.generation, state.salt)
        self._is_tail_compacted = True  # Reads need the tail until the rows are committed.
        return [*rows, Put(Table.LOG, _STATE_KEY, encode(state))]


def _split_blocks(records: list[bytes]) -> Iterator[list[bytes]]:
    start = byte_count = 0
    for end, record in enumerate(records, 1):
        byte_count += len(record)
        if byte_count >= BLOCK_BYTES or end == len(records):
            yield records[start:end]
            start, byte_count = end, 0


def _decode(decoder: Decoder[T], data: bytes) -> T:
    try:
        return decoder.decode(data)
    except VerificationError as error:
        raise CorruptLogError(str(error)) from error
