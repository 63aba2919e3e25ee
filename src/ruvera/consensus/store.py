"""The ledger's format on disk: checksummed metadata, records, checkpoints, lock and snapshot."""

import zlib
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from ruvera.consensus.errors import CorruptLedgerError, LedgerError
from ruvera.consensus.messages import Lock, LogRecord, ProvedCommit
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, VerificationError
from ruvera.runtime import (
    DeleteRange,
    Operation,
    Put,
    PutLogValue,
    ReplaceRecords,
    SnapshotWriter,
    Storage,
    Table,
)
from ruvera.serialization import Bytes32, Decoder, Index, Record, Term, encode

T = TypeVar("T")

STORE_VERSION = 1
_METADATA_KEY = b"ledger/metadata"
_CHECKPOINT_PREFIX = b"ledger/checkpoint/"
_LATEST_CHECKPOINT_KEY = b"ledger/latest-checkpoint"
_LOCK_KEY = b"ledger/lock"
_PROVENANCE_KEY = b"ledger/provenance"
_MISSING_COMMIT_KEY = b"ledger/missing-commit"
_DISCARD_CONSENT_KEY = b"ledger/discard-consent"
_TRUSTEE_WAIVER_KEY = b"ledger/trustee-waiver"
_KEPT_BRANCH_KEY = b"ledger/kept-branch"
_MIRROR_TOKENS_KEY = b"ledger/mirror-tokens"
_INDEX_SIZE = 8
_CHECKSUM_SIZE = 4


class Metadata(Record, frozen=True):
    """`has_data` is false from the loss or rollback of a disk until the server has rejoined.

    `has_recovery_consent` is true from `ruvera recover` until the server has rejoined.
    """

    manifest_digest: Bytes32
    term: Term
    has_data: bool
    has_recovery_consent: bool = False


class StoredLock(Record, frozen=True):
    """`lock`, and those of its entries that the log has replaced. They are its last ones."""

    lock: Lock
    replaced_records: tuple[LogRecord, ...] = ()


class Provenance(Record, frozen=True):
    """Whose data directory this is. Both flags hold until the server has rejoined.

    `missing_root` is that of the key directory's commit when this directory was found to lack it.
    A recovery may since have dropped that commit, so it does not count as a second rollback.
    `is_initialized_late` says that the election may have had commits before `ruvera init`.
    """

    server: Index | None = None
    missing_root: Bytes32 | None = None
    has_old_data: bool = False
    is_initialized_late: bool = False


class MirrorTokens(Record, frozen=True):
    """The mirrors for whose checkpoints a cold start waits."""

    tokens: tuple[Bytes32, ...] = ()


class KeptBranch(Record, frozen=True):
    """The root that a consent to a recovery names, and its commit once anyone has shown that."""

    root: Bytes32
    commit: ProvedCommit | None = None


_KEPT_BRANCH_DECODER = Decoder[KeptBranch | None](KeptBranch | None, "kept branch")
_PROVENANCE_DECODER = Decoder[Provenance](Provenance, "provenance")
_MISSING_COMMIT_DECODER = Decoder[ProvedCommit | None](ProvedCommit | None, "missing commit")
_MIRROR_TOKENS_DECODER = Decoder[MirrorTokens](MirrorTokens, "mirror tokens")
_LOCK_DECODER = Decoder[StoredLock](StoredLock, "lock")
_METADATA_DECODER = Decoder[Metadata](Metadata, "ledger metadata")
_RECORD_DECODER = Decoder[LogRecord](LogRecord, "log record")
_CHECKPOINT_DECODER = Decoder[Checkpoint](Checkpoint, "checkpoint")


def initialize_storage(
    storage: Storage,
    manifest: Manifest,
    on_durable: Callable[[], None] | None = None,
    *,
    is_late: bool = False,
) -> None:
    """Declare that the empty log is complete, as it is only before an election's first start.

    With `is_late`, that start may have happened, so it needs all servers.
    """
    if storage.get(Table.METADATA, _METADATA_KEY) is not None or storage.read_records(0, 1):
        raise InputError("the data directory is already initialized; it was left unchanged")
    metadata = Metadata(manifest.digest, term=0, has_data=True)
    rows = {_METADATA_KEY: metadata, _PROVENANCE_KEY: Provenance(is_initialized_late=is_late)}
    storage.write([_encode_row(Table.METADATA, *row) for row in rows.items()], on_durable)


class LedgerStore:
    """Reads and writes the ledger's rows. Writes wait for `flush_writes`, and are then atomic."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._issued_write_count = 0
        self._durable_write_count = 0
        self._operations: list[Operation] = []
        self._lock: StoredLock | None = None
        self._callbacks: deque[tuple[int, Callable[[], None]]] = deque()
        self._unissued_callbacks: list[Callable[[], None]] = []

    @property
    def commit_count(self) -> int:
        """The number of durable transactions, including those without rows of the ledger."""
        return self._storage.commit_count

    @property
    def pending_callback_count(self) -> int:
        """The number of callbacks that wait for an fsync."""
        return len(self._callbacks)

    def flush_writes(self) -> None:
        """Issue the writes so far, with one fsync."""
        operations, self._operations = self._operations, []
        if self._lock is not None:
            operations.append(PutLogValue(_LOCK_KEY, encode(self._lock)))
            self._lock = None
        if operations:
            self._issued_write_count += 1
            self._callbacks += [(self._issued_write_count, c) for c in self._unissued_callbacks]
            self._unissued_callbacks = []
            self._storage.write(operations, self._handle_durable_write)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every earlier write is durable, which may be at once."""
        self.flush_writes()
        self.call_after_issued_writes(callback)

    def call_after_next_flush(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every earlier write is durable, but cause no fsync for it."""
        if self._operations or self._lock is not None:
            self._unissued_callbacks.append(callback)
        else:
            self.call_after_issued_writes(callback)

    def call_after_issued_writes(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every write that has been flushed is durable."""
        if self._durable_write_count == self._issued_write_count:
            callback()
        else:
            self._callbacks.append((self._issued_write_count, callback))

    def read_metadata(self, manifest: Manifest) -> Metadata:
        """Return the stored metadata, or that of an empty disk."""
        value = self._storage.get(Table.METADATA, _METADATA_KEY)
        if value is None:
            if self._storage.read_records(0, 1):
                raise CorruptLedgerError("it has log records but no metadata")
            return Metadata(manifest.digest, term=0, has_data=False)
        metadata = decode_row(_METADATA_DECODER, _METADATA_KEY, value, "the metadata")
        if metadata.manifest_digest != manifest.digest:
            raise LedgerError(
                f"the data directory belongs to another election: its manifest digest is "
                f"{metadata.manifest_digest.hex()}, expected {manifest.digest.hex()}"
            )
        return metadata

    def write_metadata(self, metadata: Metadata) -> None:
        """Replace the stored metadata."""
        self._operations.append(_encode_row(Table.METADATA, _METADATA_KEY, metadata))

    def read_provenance(self) -> Provenance:
        """Return the value of the last `write_provenance`, or the default."""
        stored = self._read_row(_PROVENANCE_DECODER, _PROVENANCE_KEY, "the provenance")
        return stored or Provenance()

    def write_provenance(self, provenance: Provenance) -> None:
        """Replace the stored provenance."""
        self._operations.append(_encode_row(Table.METADATA, _PROVENANCE_KEY, provenance))

    def read_missing_commit(self) -> ProvedCommit | None:
        """Return the value of the last `write_missing_commit`, or None."""
        return self._read_row(_MISSING_COMMIT_DECODER, _MISSING_COMMIT_KEY, "an offered commit")

    def write_missing_commit(self, commit: ProvedCommit | None) -> None:
        """Replace the latest offered commit that the log lacks."""
        self._operations.append(_encode_row(Table.METADATA, _MISSING_COMMIT_KEY, commit))

    def read_discard_consent(self) -> bool:
        """Return whether the last consent to a recovery also gave up unavailable commits."""
        return self._storage.get(Table.METADATA, _DISCARD_CONSENT_KEY) == bytes([True])

    def write_discard_consent(self, has_consent: bool) -> None:
        """Replace the value of `read_discard_consent`."""
        self._operations.append(Put(Table.METADATA, _DISCARD_CONSENT_KEY, bytes([has_consent])))

    def read_trustee_waiver(self) -> bool:
        """Return whether the last consent to a recovery waived the trustees' copies."""
        return self._storage.get(Table.METADATA, _TRUSTEE_WAIVER_KEY) == bytes([True])

    def write_trustee_waiver(self, is_waived: bool) -> None:
        """Replace the value of `read_trustee_waiver`."""
        self._operations.append(Put(Table.METADATA, _TRUSTEE_WAIVER_KEY, bytes([is_waived])))

    def read_kept_branch(self) -> KeptBranch | None:
        """Return the branch that the last consent to a recovery named, if any."""
        return self._read_row(_KEPT_BRANCH_DECODER, _KEPT_BRANCH_KEY, "the kept branch")

    def write_kept_branch(self, branch: KeptBranch | None) -> None:
        """Replace the value of `read_kept_branch`."""
        self._operations.append(_encode_row(Table.METADATA, _KEPT_BRANCH_KEY, branch))

    def read_mirror_tokens(self) -> tuple[bytes, ...]:
        """Return the value of the last `write_mirror_tokens`, or no tokens."""
        stored = self._read_row(_MIRROR_TOKENS_DECODER, _MIRROR_TOKENS_KEY, "the mirror tokens")
        return (stored or MirrorTokens()).tokens

    def write_mirror_tokens(self, tokens: Sequence[bytes]) -> None:
        """Replace the tokens of the mirrors that have contacted this server."""
        row = _encode_row(Table.METADATA, _MIRROR_TOKENS_KEY, MirrorTokens(tuple(tokens)))
        self._operations.append(row)

    def read_records(self, first_index: int, limit: int) -> list[LogRecord]:
        """Return up to `limit` consecutive durable records from `first_index` on."""
        values = self._storage.read_records(first_index, limit)
        return [_decode_value(_RECORD_DECODER, value, "an entry") for value in values]

    def write_records(
        self, first_index: int, records: Sequence[LogRecord], on_durable: Callable[[], None]
    ) -> None:
        """Replace the records from `first_index` on with `records`."""
        self._operations.append(ReplaceRecords(first_index, list(map(encode, records))))
        self._unissued_callbacks.append(on_durable)

    def truncate_records(self, size: int) -> None:
        """Delete every record from index `size` on."""
        self._operations.append(ReplaceRecords(size))

    def read_lock(self) -> StoredLock | None:
        """Return the value of the last `write_lock`, or None."""
        return self._read_log_value(_LOCK_DECODER, _LOCK_KEY, "the lock")

    def write_lock(self, lock: StoredLock) -> None:
        """Replace the stored lock."""
        self._lock = lock

    def read_checkpoint(self, sequence_number: int) -> Checkpoint | None:
        """Return the stored checkpoint with `sequence_number`, counted from 0, or None."""
        key = _CHECKPOINT_PREFIX + _encode_index(sequence_number)
        return self._read_row(_CHECKPOINT_DECODER, key, f"checkpoint {sequence_number}")

    def write_checkpoint(self, sequence_number: int, checkpoint: Checkpoint) -> None:
        """Store `checkpoint` under `sequence_number`."""
        key = _CHECKPOINT_PREFIX + _encode_index(sequence_number)
        self._operations.append(_encode_row(Table.METADATA, key, checkpoint))

    def read_latest_checkpoint(self) -> Checkpoint | None:
        """Return the checkpoint of the last `write_latest_checkpoint`, or None."""
        key = _LATEST_CHECKPOINT_KEY
        return self._read_log_value(_CHECKPOINT_DECODER, key, "the latest checkpoint")

    def write_latest_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Replace the one stored checkpoint that has no sequence number."""
        self._operations.append(PutLogValue(_LATEST_CHECKPOINT_KEY, encode(checkpoint)))

    def truncate_checkpoints(self, size: int) -> None:
        """Delete the latest checkpoint, and each one of over `size` entries. Only a mirror may."""
        count = 0
        while (checkpoint := self.read_checkpoint(count)) and checkpoint.size <= size:
            count += 1
        first_key = _CHECKPOINT_PREFIX + _encode_index(count)
        self._operations += [
            DeleteRange(Table.METADATA, first_key, _CHECKPOINT_PREFIX + b"\xff" * _INDEX_SIZE),
            PutLogValue(_LATEST_CHECKPOINT_KEY, b""),
        ]

    def read_snapshot(self) -> tuple[int, memoryview]:
        """Return the unverified size and output of the last `write_snapshot`, or a size of 0."""
        value = memoryview(self._storage.read_snapshot())
        return int.from_bytes(value[:_INDEX_SIZE]), value[_INDEX_SIZE:]

    def write_snapshot(self, size: int, writer: SnapshotWriter) -> None:
        """Replace the state machine's snapshot with one of the first `size` entries."""

        def write_with_size(write: Callable[[bytes], object]) -> None:
            write(_encode_index(size))
            writer(write)

        # A restart ignores a snapshot that is ahead of the stored checkpoint.
        self.call_when_durable(partial(self._storage.write_snapshot, write_with_size))

    def _read_row(self, decoder: Decoder[T], key: bytes, description: str) -> T | None:
        value = self._storage.get(Table.METADATA, key)
        return None if value is None else decode_row(decoder, key, value, description)

    def _read_log_value(self, decoder: Decoder[T], key: bytes, description: str) -> T | None:
        value = self._storage.get_log_value(key)
        return _decode_value(decoder, value, description) if value else None

    def _handle_durable_write(self) -> None:
        self._durable_write_count += 1
        while self._callbacks and self._callbacks[0][0] <= self._durable_write_count:
            self._callbacks.popleft()[1]()


def _encode_index(index: int) -> bytes:
    return index.to_bytes(_INDEX_SIZE, "big")


def _compute_checksum(key: bytes, body: bytes) -> bytes:
    return zlib.crc32(body, zlib.crc32(key)).to_bytes(_CHECKSUM_SIZE, "big")


def _encode_row(table: Table, key: bytes, value: Record | None) -> Put:
    body = bytes([STORE_VERSION]) + encode(value)
    return Put(table, key, _compute_checksum(key, body) + body)


def decode_row(decoder: Decoder[T], key: bytes, value: bytes, description: str) -> T:
    """Return the content of the ledger's row `key`, or raise LedgerError."""
    body = value[_CHECKSUM_SIZE:]
    if not body or value[:_CHECKSUM_SIZE] != _compute_checksum(key, body):
        raise CorruptLedgerError(f"{description} fails its checksum")
    if body[0] != STORE_VERSION:
        raise LedgerError(f"unsupported ledger storage version {body[0]}; expected {STORE_VERSION}")
    return _decode_value(decoder, body[1:], description)


def _decode_value(decoder: Decoder[T], value: bytes, description: str) -> T:
    try:
        return decoder.decode(value)
    except VerificationError as error:
        raise CorruptLedgerError(f"{description}: {error}") from error
