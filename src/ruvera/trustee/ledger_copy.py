"""A mirror's durable copy of the ledger, in the layout of a server's data directory."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from ruvera.consensus.branches import prove_commit
from ruvera.consensus.log import NO_VERDICT, Log
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.mirror_slices import LedgerSlice, find_new_checkpoint, get_history
from ruvera.consensus.store import LedgerStore
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.entries import (
    Entry,
    SubtotalCommitted,
    Verdict,
    decode_entry,
    get_attested_entry,
)
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, InvariantError, VerificationError
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import ElectionState
from ruvera.runtime import Put, Storage, Table
from ruvera.serialization import Bytes32, Decoder, Index, Record, encode

CommittedEntry = tuple[int, Entry, Verdict]
# Returns True only if it has found all payloads admissible. Otherwise the rules check each one.
Prevalidator = Callable[[Sequence[bytes]], Awaitable[bool]]

_METADATA_KEY = b"mirror/metadata"
_DROPPED_PREFIX = b"mirror/dropped/"
_DROPPED_ENTRIES_PER_WRITE = 256


class RuleViolationError(VerificationError):
    """A quorum has certified a verdict that the ledger's rules do not give."""


class DroppedBranch(Record, frozen=True):
    """The entries from `first_index` on under `checkpoint`, which a recovery has dropped."""

    first_index: Index
    checkpoint: Checkpoint


class MirrorMetadata(Record, frozen=True):
    """`secret` is no key of the election. It yields the tokens, and authenticates snapshots.

    While `contradiction` is set, the copy follows only a commit with a further recovery.
    """

    secret: Bytes32
    contradiction: Checkpoint | None = None
    dropped_branches: tuple[DroppedBranch, ...] = ()


async def wait_for_callback(start: Callable[[Callable[[], None]], None]) -> None:
    """Call `start(callback)`, and return once it has called `callback`."""
    event = asyncio.Event()
    start(event.set)
    await event.wait()


async def skip_prevalidation(_payloads: Sequence[bytes]) -> bool:
    """The Prevalidator that leaves all checks to the rules."""
    return False


class LedgerCopy:
    """One branch of the ledger. After `drop_entries`, only a new instance may be used."""

    def __init__(
        self,
        manifest: Manifest,
        storage: Storage,
        rng: Random,
        prevalidate: Prevalidator = skip_prevalidation,
    ) -> None:
        self._prevalidate = prevalidate
        self._storage = storage
        self._store = LedgerStore(storage)
        if (data := storage.get(Table.METADATA, _METADATA_KEY)) is not None:
            self.metadata = Decoder[MirrorMetadata](MirrorMetadata, "mirror metadata").decode(data)
        elif storage.scan(Table.METADATA, b"", 1):
            raise InputError("the data directory is a server's; give the mirror its own directory")
        else:
            self._write_metadata(MirrorMetadata(rng.randbytes(32)))
        self._store.write_metadata(self._store.read_metadata(manifest))
        self._machine = ElectionMachine(manifest, self.metadata.secret)
        self.log = Log(manifest, self._store, self._machine)
        self._new_entries: list[CommittedEntry] = []

    @property
    def state(self) -> ElectionState:
        """The state after the committed entries."""
        return self._machine.committed

    @property
    def history(self) -> frozenset[bytes]:
        """The committed Recovered entries."""
        return get_history(prove_commit(self.log, holder=0))

    def read_subtotal_entry(self, index: int) -> SubtotalCommitted:
        """Return the subtotal at `index`, or the one that the PagePrepared there stores."""
        (record,) = self.log.read_records(index, index + 1)
        if (entry := get_attested_entry(decode_entry(record.payload))) is None:
            raise InvariantError(f"ledger entry {index} is not a subtotal")
        return entry

    async def load_log(self) -> None:
        """Replay the stored entries, or raise CorruptLedgerError."""
        while not self.log.replay_slice():
            await asyncio.sleep(0)
        self._machine.subscribe(lambda *item: self._new_entries.append(item))
        await wait_for_callback(self._store.call_when_durable)

    async def append_slice(self, ledger_slice: LedgerSlice) -> Sequence[CommittedEntry]:
        """Judge and fsync the verified `ledger_slice`, which extends the log.

        Returns the entries that it commits. Raises RuleViolationError, and then stores none.
        """
        log, first_index = self.log, self.log.size
        records = ledger_slice.records[first_index - ledger_slice.first_index :]
        payloads = [record.payload for record in records]
        is_prevalidated = await self._prevalidate(payloads)
        log.append_records([LogRecord(0, item, NO_VERDICT) for item in payloads], is_prevalidated)
        judged_records = log.read_records(first_index, log.size)
        for index, (own, other) in enumerate(
            zip(judged_records, records, strict=True), first_index
        ):
            if own.verdict != other.verdict:
                log.truncate(first_index)
                raise RuleViolationError(
                    f"the certified verdict of entry {index} violates the rules"
                )
        if (checkpoint := find_new_checkpoint(log, ledger_slice)) is not None:
            log.commit(checkpoint)
        log.save_checkpoint()
        await wait_for_callback(self._store.call_when_durable)
        entries, self._new_entries = self._new_entries, []
        return entries

    def set_contradiction(self, checkpoint: Checkpoint | None) -> None:
        """Store that a quorum signed the contradicting `checkpoint`, or None after a recovery."""
        self._write_metadata(replace(self.metadata, contradiction=checkpoint))

    async def drop_entries(self, branch: DroppedBranch) -> None:
        """Move the entries of `branch` out of the log, since a recovery has replaced them."""
        size, prefix = branch.checkpoint.size, _DROPPED_PREFIX + branch.checkpoint.root
        for start in range(branch.first_index, size, _DROPPED_ENTRIES_PER_WRITE):
            records = self.log.read_records(start, min(start + _DROPPED_ENTRIES_PER_WRITE, size))
            rows = [
                Put(Table.METADATA, prefix + index.to_bytes(8), encode(record))
                for index, record in enumerate(records, start)
            ]
            await wait_for_callback(partial(self._storage.write, rows))
        # After a crash between the next two writes, the same branch is dropped again.
        branches = tuple(dict.fromkeys((*self.metadata.dropped_branches, branch)))
        self._write_metadata(replace(self.metadata, dropped_branches=branches, contradiction=None))
        self._store.truncate_checkpoints(branch.first_index)
        self._store.truncate_records(branch.first_index)
        await wait_for_callback(self._store.call_when_durable)

    def read_dropped_records(self, branch: DroppedBranch) -> list[LogRecord]:
        """Return the entries of one of `metadata.dropped_branches`."""
        first_key = _DROPPED_PREFIX + branch.checkpoint.root + branch.first_index.to_bytes(8)
        rows = self._storage.scan(
            Table.METADATA, first_key, branch.checkpoint.size - branch.first_index
        )
        decoder = Decoder[LogRecord](LogRecord, "dropped entry")
        return [decoder.decode(value) for _, value in rows]

    def _write_metadata(self, metadata: MirrorMetadata) -> None:
        self.metadata = metadata
        self._storage.write([Put(Table.METADATA, _METADATA_KEY, encode(metadata))])
