"""Downloads the election record through the public API, with failover between servers."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, ExitStack, aclosing, suppress
from itertools import cycle
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import BinaryIO, TypeVar, cast

from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.crypto.merkle import MerkleTree
from ruvera.election.checkpoint import Checkpoint, hash_ledger_leaf
from ruvera.election.entries import SubtotalCommitted
from ruvera.election.files import create_file, stage_directory
from ruvera.election.manifest import Manifest
from ruvera.election.record import RecordChunk, generate_record
from ruvera.election.roll import Roll
from ruvera.errors import InputError, VerificationError

logger = logging.getLogger(__name__)

T = TypeVar("T")

_MAX_CLIENT_COUNT = 8
# An export that has begun waits 5 minutes for each part. The first five delays outlast a leader
# election, and only they apply to the first request.
_RETRY_DELAYS_S = (0.25, 0.5, 1, 2, 4, *[10] * 30)
_INITIAL_RETRY_COUNT = 5


async def export_record(
    manifest: Manifest, output_directory: Path, *, include_result: bool = True
) -> None:
    """Write the record to `output_directory`, which must be missing or empty.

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
        counts, checkpoint = await _call_with_retries(
            lambda: _fetch_final_state(manifest, clients[0], include_result), _INITIAL_RETRY_COUNT
        )
        source = _ApiSource(clients)
        roll = await source.download_roll(manifest, directory)
        await source.download_ledger(checkpoint)
        chunks = generate_record(manifest, roll, checkpoint, counts, source)
        await write_record(chunks, directory)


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

    def __init__(self, clients: Sequence[ApiClient]) -> None:
        self._clients = cycle(clients)
        self._entries: list[tuple[bytes, bytes]] = []

    async def download_roll(self, manifest: Manifest, directory: Path) -> Roll:
        with NamedTemporaryFile(dir=directory) as stream:

            async def resume_download(client: ApiClient) -> Roll:
                with suppress(ApiError, InputError):
                    await client.download("/v1/roll", cast(BinaryIO, stream), stream.tell())
                    stream.flush()
                    roll = Roll.open(Path(stream.name)).rehash_keys()
                    if (roll.size, roll.root) == (manifest.roll_size, manifest.roll_root):
                        return roll
                stream.seek(0)
                stream.truncate()
                raise VerificationError("the downloaded roll is not the one in the manifest")

            return await self._fetch_part(resume_download)

    async def download_ledger(self, checkpoint: Checkpoint) -> None:
        entries = self._entries

        async def resume_download(client: ApiClient) -> None:
            async for entry in client.iterate_ledger(len(entries)):
                entries.append((entry.payload, entry.verdict))
                if len(entries) == checkpoint.size:
                    break
            else:
                raise VerificationError(f"the server has not sent ledger entry {len(entries)}")
            tree = MerkleTree(hash_ledger_leaf(*pair) for pair in entries)
            if tree.get_root(checkpoint.size) != checkpoint.root:
                entries.clear()
                raise VerificationError("the downloaded ledger does not match its checkpoint")

        await self._fetch_part(resume_download)

    async def read_entries(self, first_index: int, limit: int) -> list[tuple[bytes, bytes]]:
        return self._entries[first_index : first_index + limit]

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        try:
            return await self._fetch_part(lambda client: client.get_committed_evidence(entry))
        except UnreachableError as error:
            raise UnreachableError(
                f"evidence of cluster {entry.subtotal.cluster_id.hex()} is unavailable; start one "
                f"of the servers with the indexes {list(entry.holders)} and export again ({error})"
            ) from error

    async def _fetch_part(self, request: Callable[[ApiClient], Awaitable[T]]) -> T:
        client = next(self._clients)

        async def run_request() -> T:
            try:
                return await request(client)
            except (ApiError, VerificationError) as error:
                # The checkpoint proves that the part exists, so this server is behind or faulty.
                client.rotate_servers()
                raise UnreachableError(str(error)) from error

        return await _call_with_retries(run_request)


async def _fetch_final_state(
    manifest: Manifest, client: ApiClient, include_result: bool
) -> tuple[tuple[int, ...] | None, Checkpoint]:
    if not include_result:
        return None, await client.get_checkpoint()
    result = await client.get_result()
    status = await client.get_status()
    # A checkpoint covers the result only if the same server reports it after the result.
    async with ApiClient(manifest, status.server_index) as server_client:
        await server_client.get_result()
        return result.counts, await server_client.get_checkpoint()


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
