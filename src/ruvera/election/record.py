"""The files of an election record, generated as a stream for a directory or a ZIP archive.

manifest.json    the manifest
roll.bin         the public roll
checkpoint.json  a majority's signatures on the ledger's size and Merkle root
ledger.jsonl     one LedgerLine for each entry under the checkpoint, in index order
evidence.jsonl   one EvidenceLine for each accepted subtotal, in index order
result.json      the ElectionResult, whose version is also the version of this layout
"""

import asyncio
import io
import time
import zipfile
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence
from contextlib import ExitStack, aclosing
from math import ceil
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec

from ruvera.election.amendments import Amended, AmendmentLog
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.entries import SubtotalCommitted, decode_entry, decode_verdict
from ruvera.election.files import encode_json_document
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.manifest import MANIFEST_FILE, Manifest, encode_manifest
from ruvera.election.record_lines import EvidenceLine, build_ledger_line
from ruvera.election.result import Tally, build_result
from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.errors import VerificationError

T = TypeVar("T")

CHECKPOINT_FILE = "checkpoint.json"
LEDGER_FILE = "ledger.jsonl"
EVIDENCE_FILE = "evidence.jsonl"
RESULT_FILE = "result.json"
RECORD_FILES = (MANIFEST_FILE, ROLL_FILE, CHECKPOINT_FILE, LEDGER_FILE, EVIDENCE_FILE, RESULT_FILE)
# Optional: a checkpoint of the exporter that the ledger neither includes, retires nor reports.
SAVED_CHECKPOINT_FILE = "saved-checkpoint.json"
MISSING_EVIDENCE_WAIT_S = 30.0
_ROLL_CHUNK_BYTES = 1 << 20
_ENTRIES_PER_READ = 1000
_MAX_PENDING_FETCHES = 64
_JSON_ENCODER = msgspec.json.Encoder()


class RecordChunk(NamedTuple):
    """The next bytes of `file_name`. All chunks of one file are consecutive."""

    file_name: str
    data: bytes


class RecordSource(Protocol):
    """Where the ledger and the evidence come from: a server's own node, or the HTTP API."""

    async def read_entries(self, first_index: int, limit: int) -> Sequence[tuple[bytes, bytes]]:
        """Return 1 to `limit` committed (payload, verdict) pairs from `first_index` on."""

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        """Return the evidence of `entry`, empty if lost, or raise RuveraError. Calls overlap."""


class MissingEvidenceTimeout:
    """Gives the holders of each cluster MISSING_EVIDENCE_WAIT_S to return."""

    def __init__(self) -> None:
        self._deadlines_s: dict[bytes, float] = {}

    def should_retry(self, cluster_id: bytes) -> bool:
        """Return False once the wait has ended. The first call starts its timeout."""
        now_s = time.monotonic()
        return now_s < self._deadlines_s.setdefault(cluster_id, now_s + MISSING_EVIDENCE_WAIT_S)


async def generate_record(
    manifest: Manifest,
    roll: Roll,
    checkpoint: Checkpoint,
    tally: Tally | None,
    source: RecordSource,
    max_buffered_count: int = _MAX_PENDING_FETCHES,
) -> AsyncGenerator[RecordChunk, None]:
    """Yield the whole record. `checkpoint` must cover the decryption of `tally`.

    Without `tally` there is no result file. Such a record serves to locate a forgery.
    While one subtotal's evidence is awaited, that of `max_buffered_count` more clusters is fetched.
    """
    yield RecordChunk(MANIFEST_FILE, encode_manifest(manifest))
    for offset in range(0, len(roll.data), _ROLL_CHUNK_BYTES):
        yield RecordChunk(ROLL_FILE, bytes(roll.data[offset : offset + _ROLL_CHUNK_BYTES]))
    yield RecordChunk(CHECKPOINT_FILE, encode_json_document(checkpoint))
    amendments = AmendmentLog(manifest)
    async for page in _read_ledger_pages(source, checkpoint.size):
        for _, amendment in _select_accepted_entries(page, Amended):
            amendments.append(amendment)
        lines = [build_ledger_line(*item) for item in page]
        yield RecordChunk(LEDGER_FILE, _JSON_ENCODER.encode_lines(lines))
    # An election without ballots still has the file.
    yield RecordChunk(EVIDENCE_FILE, b"")
    evidence_lines = _generate_evidence_lines(source, checkpoint.size, max_buffered_count)
    async with aclosing(evidence_lines):
        async for line in evidence_lines:
            yield RecordChunk(EVIDENCE_FILE, line)
    if tally is not None:
        result = build_result(manifest, tally, amendments.member_count)
        yield RecordChunk(RESULT_FILE, encode_json_document(result))


async def generate_archive(
    chunks: AsyncGenerator[RecordChunk, None],
) -> AsyncGenerator[bytes, None]:
    """Yield an uncompressed ZIP archive of `chunks`, in non-empty parts."""
    output = _OutputBuffer()
    async with aclosing(chunks):
        with zipfile.ZipFile(output, "w") as archive, ExitStack() as member_stack:
            file_name = None
            async for chunk in chunks:
                if chunk.file_name != file_name:
                    member_stack.close()
                    file_name = chunk.file_name
                    member = archive.open(file_name, "w", force_zip64=True)
                    member_stack.enter_context(member)
                member.write(chunk.data)
                if data := output.drain():
                    yield data
    yield output.drain()


class _OutputBuffer(io.RawIOBase):
    """An unseekable stream, which makes `zipfile` write each member's size after its data."""

    def __init__(self) -> None:
        self._parts: list[bytes] = []

    def write(self, data: Any) -> int:
        self._parts.append(bytes(data))
        return len(data)

    def drain(self) -> bytes:
        parts, self._parts = self._parts, []
        return b"".join(parts)


async def _read_ledger_pages(
    source: RecordSource, size: int
) -> AsyncGenerator[list[tuple[int, bytes, bytes]], None]:
    first_index = 0
    while first_index < size:
        entries = await source.read_entries(first_index, min(_ENTRIES_PER_READ, size - first_index))
        if not entries:
            raise VerificationError(f"ledger ends at index {first_index}, expected size {size}")
        yield [(index, *pair) for index, pair in enumerate(entries, first_index)]
        first_index += len(entries)
        # A local source never suspends, and a server's other tasks must keep running.
        await asyncio.sleep(0)


def _select_accepted_entries(
    page: list[tuple[int, bytes, bytes]], entry_type: type[T]
) -> Iterator[tuple[int, T]]:
    for index, payload, verdict in page:
        entry = decode_entry(payload) if decode_verdict(verdict).is_accepted else None
        if isinstance(entry, entry_type):
            yield index, entry


async def _generate_evidence_lines(
    source: RecordSource, size: int, max_buffered_count: int
) -> AsyncGenerator[bytes, None]:
    async def fetch_line(index: int, entry: SubtotalCommitted) -> bytes:
        evidence = await source.fetch_evidence(entry)
        line = EvidenceLine(index, entry.subtotal.cluster_id.hex(), evidence)
        return _JSON_ENCODER.encode_lines([line])

    # Each task with its weight, since a set has the evidence of many clusters.
    pending: deque[tuple[asyncio.Task[bytes], int]] = deque()
    total_weight = 0
    try:
        async for page in _read_ledger_pages(source, size):
            for index, entry in _select_accepted_entries(page, SubtotalCommitted):
                weight = ceil(len(entry.subtotal.voter_indexes) / MAX_CLUSTER_SIZE)
                pending.append((asyncio.create_task(fetch_line(index, entry)), weight))
                total_weight += weight
                while total_weight >= max_buffered_count:
                    task, weight = pending.popleft()
                    total_weight -= weight
                    yield await task
        while pending:
            yield await pending.popleft()[0]
    finally:
        for task, _ in pending:
            task.cancel()
        await asyncio.gather(*(task for task, _ in pending), return_exceptions=True)
