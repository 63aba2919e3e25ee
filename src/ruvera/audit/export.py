"""Downloads the election record through the public API, with failover between servers."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, ExitStack, aclosing, closing, suppress
from itertools import cycle
from math import inf
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TypeVar

from ruvera.api.responses import CANCELLED_CODE
from ruvera.audit.ledger_spool import LedgerSpool
from ruvera.audit.lost_evidence import verify_declared_loss
from ruvera.client.api import ApiClient, ApiError, MissingEvidenceError, UnreachableError
from ruvera.client.failover import HEDGE_DELAY_S
from ruvera.crypto.group import POINT_SIZE
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.decision_entries import ElectionCancelled
from ruvera.election.entries import (
    DecryptionShared,
    SubtotalCommitted,
    decode_verdict,
    try_decode_entry,
)
from ruvera.election.files import create_file, stage_directory
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.manifest import Manifest
from ruvera.election.record import MissingEvidenceTimeout, RecordChunk, generate_record
from ruvera.election.result import Tally
from ruvera.election.roll import Roll, compute_roll_file_size, verify_roll
from ruvera.election.trustee_key_entries import TrusteeDecryptionShared
from ruvera.errors import InputError, VerificationError
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.protocol.sizes import compute_max_evidence_bytes

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MAX_CLIENT_COUNT = 8
_MAX_EVIDENCE_REQUESTS = 64
# The waits for lost evidence overlap among the consecutive subtotals that fit into this size.
_MAX_BUFFERED_BYTES = 100 * 2**20
# An export that has begun waits 5 minutes for each part. The first five delays outlast a leader
# election, and only they apply to the first request.
_RETRY_DELAYS_S = (0.25, 0.5, 1, 2, 4, *[10] * 30)
_INITIAL_RETRY_COUNT = 5
# Each part is one hedged request, so a slow server delays only that part.
_ROLL_PART_BYTES = 512 * 2**10
# A server whose ledger pages arrive below this rate is replaced.
_MIN_LEDGER_BYTES_PER_S = 128 * 2**10
_MIN_RATE_WINDOW_S = 5.0
# A ledger is verified only once it is complete. A download above this size starts again with
# twice the limit, probably from another server.
_BASE_LEDGER_BYTES = 32 * 2**20
_LEDGER_BYTES_PER_ENTRY = 2 * 2**10


async def export_record(
    manifest: Manifest,
    output_directory: Path,
    *,
    include_result: bool = True,
    declared_lost_count: int = 0,
) -> list[SubtotalCommitted]:
    """Write the record to `output_directory`, which must be missing or empty.

    Returns the subtotals whose evidence no server sent. Their evidence in the record is empty.
    If they are more than `declared_lost_count`, it writes nothing and raises InputError.
    Raises ApiError if `include_result` is true and there is no result yet. The roll, ledger and
    evidence are compared with their digests; `verify_record` checks the rest.
    """
    async with AsyncExitStack() as exit_stack:
        directory = exit_stack.enter_context(stage_directory(output_directory))
        # Each client starts at a random server, which spreads the evidence requests.
        clients = [
            await exit_stack.enter_async_context(ApiClient(manifest))
            for _ in range(min(_MAX_CLIENT_COUNT, manifest.server_count))
        ]
        tally, checkpoint = await _call_with_retries(
            lambda: _fetch_final_state(clients[0], include_result), _INITIAL_RETRY_COUNT
        )
        ledger = exit_stack.enter_context(closing(LedgerSpool(directory)))
        source = _ApiSource(manifest, clients, ledger)
        roll = await source.download_roll(manifest, directory)
        await source.download_ledger(checkpoint)
        while include_result and not source.has_final_entries():
            checkpoint = await source.fetch_later_checkpoint()
            await source.download_ledger(checkpoint)
        buffered_count = _MAX_BUFFERED_BYTES // compute_max_evidence_bytes(
            manifest, MAX_CLUSTER_SIZE
        )
        chunks = generate_record(manifest, roll, checkpoint, tally, source, buffered_count)
        await write_record(chunks, directory)
        verify_declared_loss(
            manifest, source.subtotals_without_evidence, declared_lost_count, source.silent_servers
        )
    return source.subtotals_without_evidence


async def write_record(chunks: AsyncGenerator[RecordChunk, None], directory: Path) -> None:
    """Write `chunks` to new files in `directory`."""
    async with aclosing(chunks):
        with ExitStack() as exit_stack:
            streams = {}
            async for file_name, data in chunks:
                if file_name not in streams:
                    streams[file_name] = exit_stack.enter_context(
                        create_file(directory / file_name)
                    )
                streams[file_name].write(data)


class _ApiSource:
    """A RecordSource over the HTTP API. An interrupted download resumes; a false one restarts."""

    def __init__(
        self, manifest: Manifest, clients: Sequence[ApiClient], ledger: LedgerSpool
    ) -> None:
        self._manifest = manifest
        self.subtotals_without_evidence: list[SubtotalCommitted] = []
        self.silent_servers: set[int] = set()
        self._clients = cycle(clients)
        self._ledger = ledger
        self._evidence_timeout = MissingEvidenceTimeout()
        self._request_limit = ConcurrencyLimit(_MAX_EVIDENCE_REQUESTS)
        self._request_count = 0
        self._request_ended = asyncio.Event()
        self._request_queue = asyncio.Lock()
        # A subtotal keeps one through an outage, but not while its evidence is missing.
        self._subtotal_slots = asyncio.Semaphore(_MAX_EVIDENCE_REQUESTS)

    async def download_roll(self, manifest: Manifest, directory: Path) -> Roll:
        file_size = compute_roll_file_size(manifest)
        with NamedTemporaryFile(dir=directory) as stream:

            async def resume_download(client: ApiClient) -> Roll:
                while part_size := min(_ROLL_PART_BYTES, file_size - stream.tell()):
                    stream.write(await client.get_roll_part(stream.tell(), part_size))
                stream.flush()
                with suppress(InputError, VerificationError):
                    verify_roll(manifest, roll := Roll.open(Path(stream.name)))
                    return roll
                stream.seek(0)
                raise VerificationError("the downloaded roll is not the one in the manifest")

            return await self._fetch_part(resume_download)

    async def download_ledger(self, checkpoint: Checkpoint) -> None:
        ledger = self._ledger
        # At most every second entry is a subtotal, with two points for each slot.
        entry_bytes = _LEDGER_BYTES_PER_ENTRY + POINT_SIZE * self._manifest.slot_count
        max_bytes = _BASE_LEDGER_BYTES + entry_bytes * checkpoint.size

        async def resume_download(client: ApiClient) -> None:
            nonlocal max_bytes
            due_s = time.monotonic() + _MIN_RATE_WINDOW_S
            async for entry in client.iterate_ledger(ledger.size):
                ledger.append_entry(entry.payload, entry.verdict)
                entry_bytes = len(entry.payload) + len(entry.verdict)
                if (total_bytes := ledger.byte_count) > max_bytes:
                    max_bytes *= 2
                    ledger.truncate(0)
                    raise VerificationError(f"the downloaded ledger has over {total_bytes} bytes")
                if ledger.size == checkpoint.size:
                    break
                due_s += entry_bytes / _MIN_LEDGER_BYTES_PER_S
                if time.monotonic() > due_s:
                    client.shuffle_servers()
                    due_s = time.monotonic() + _MIN_RATE_WINDOW_S
            else:
                raise VerificationError(f"the server has not sent ledger entry {ledger.size}")
            if not ledger.has_prefix(checkpoint.size, checkpoint.root):
                ledger.truncate(0)
                raise VerificationError("the downloaded ledger does not match its checkpoint")

        if checkpoint.size > ledger.size:
            await self._fetch_part(resume_download)

    def has_final_entries(self) -> bool:
        """Return whether the downloaded ledger has the decryption or the cancellation."""
        counts = Counter(
            type(try_decode_entry(payload))
            for payload, verdict in self._ledger.iterate_entries(0, self._ledger.size)
            if decode_verdict(verdict).is_accepted
        )
        is_decrypted = (
            counts[DecryptionShared] >= self._manifest.decryption_threshold
            and counts[TrusteeDecryptionShared] >= self._manifest.trustee_key_threshold
        )
        return is_decrypted or ElectionCancelled in counts

    async def fetch_later_checkpoint(self) -> Checkpoint:
        async def request_checkpoint(client: ApiClient) -> Checkpoint:
            checkpoint = await client.get_checkpoint()
            if checkpoint.size <= self._ledger.size:
                raise VerificationError(
                    f"the checkpoint of size {checkpoint.size} does not cover the result"
                )
            return checkpoint

        return await self._fetch_part(request_checkpoint)

    async def read_entries(self, first_index: int, limit: int) -> list[tuple[bytes, bytes]]:
        return list(self._ledger.iterate_entries(first_index, first_index + limit))

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        async def request_evidence(client: ApiClient) -> bytes:
            try:
                return await self._download_evidence(client, entry)
            except MissingEvidenceError as error:
                await subtotal_slot.aclose()
                if self._evidence_timeout.should_retry(entry.subtotal.cluster_id):
                    raise
                self.silent_servers |= error.silent_servers
            self.subtotals_without_evidence.append(entry)
            return b""

        try:
            async with AsyncExitStack() as subtotal_slot:
                await subtotal_slot.enter_async_context(self._subtotal_slots)
                return await self._fetch_part(request_evidence)
        except UnreachableError as error:
            raise UnreachableError(
                f"evidence of cluster {entry.subtotal.cluster_id.hex()} is unavailable; start one "
                f"of the servers with the indexes {list(entry.holders)} and export again ({error})"
            ) from error

    async def _download_evidence(self, client: ApiClient, entry: SubtotalCommitted) -> bytes:
        async with self._request_queue:
            while self._request_count >= self._request_limit.count:
                self._request_ended.clear()
                await self._request_ended.wait()
        self._request_count += 1
        due_s = time.monotonic() + HEDGE_DELAY_S
        try:
            return await client.get_committed_evidence(entry)
        except MissingEvidenceError:
            due_s = inf  # The servers' search was slow, and not the link.
            raise
        finally:
            self._request_limit.record_download(time.monotonic() <= due_s)
            self._request_count -= 1
            self._request_ended.set()

    async def _fetch_part(self, request: Callable[[ApiClient], Awaitable[T]]) -> T:
        client = next(self._clients)

        async def run_request() -> T:
            try:
                return await request(client)
            except (ApiError, VerificationError) as error:
                # The checkpoint proves that the part exists, so a server is behind or faulty.
                client.shuffle_servers()
                raise UnreachableError(str(error)) from error

        return await _call_with_retries(run_request)


async def _fetch_final_state(
    client: ApiClient, include_result: bool
) -> tuple[Tally | None, Checkpoint]:
    try:
        tally = (await client.get_result()).tally if include_result else None
    except ApiError as error:
        if error.code != CANCELLED_CODE:
            raise
        tally = None
    return tally, await client.get_checkpoint()


async def _call_with_retries(
    request: Callable[[], Awaitable[T]], max_retry_count: int | None = None
) -> T:
    for retry_index, delay_s in enumerate(_RETRY_DELAYS_S[:max_retry_count]):
        try:
            return await request()
        except UnreachableError as error:
            if retry_index == _INITIAL_RETRY_COUNT:
                logger.warning("Retrying for up to %.0f s: %s", sum(_RETRY_DELAYS_S), error)
            await asyncio.sleep(delay_s)
    return await request()
