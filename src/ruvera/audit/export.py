"""Downloads the election record through the public API, with failover between servers."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, ExitStack, aclosing
from itertools import cycle
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import BinaryIO, TypeVar, TypeVarTuple, cast

from ruvera.client.api import ApiClient, UnreachableError
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.entries import SubtotalCommitted
from ruvera.election.files import create_file, stage_directory
from ruvera.election.manifest import Manifest
from ruvera.election.record import RecordChunk, generate_record
from ruvera.election.roll import Roll
from ruvera.errors import RuveraError

T = TypeVar("T")
ArgumentsT = TypeVarTuple("ArgumentsT")

_MAX_CLIENT_COUNT = 8
# Together these outlast a leader election, during which no server may be ready.
_RETRY_DELAYS_S = (0.25, 0.5, 1, 2, 4)


async def export_record(
    manifest: Manifest, output_directory: Path, *, include_result: bool = True
) -> None:
    """Write the record to `output_directory`, which must be missing or empty.

    Raises ApiError if `include_result` is true and there is no result yet. The record is not
    verified here: see `verify_record`.
    """
    async with AsyncExitStack() as exit_stack:
        directory = exit_stack.enter_context(stage_directory(output_directory))
        # Each client starts at a random server, which spreads the evidence requests.
        clients = [
            await exit_stack.enter_async_context(ApiClient(manifest))
            for _ in range(min(_MAX_CLIENT_COUNT, manifest.server_count))
        ]
        counts = None
        if include_result:
            counts, checkpoint = await _call_with_retries(_fetch_final_state, manifest, clients[0])
        else:
            checkpoint = await _call_with_retries(clients[0].get_checkpoint)
        roll = await _call_with_retries(_download_roll, clients[0], directory)
        chunks = generate_record(manifest, roll, checkpoint, counts, _ApiSource(clients))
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
    """A RecordSource over the HTTP API."""

    def __init__(self, clients: Sequence[ApiClient]) -> None:
        self._clients = cycle(clients)

    async def read_entries(self, first_index: int, limit: int) -> list[tuple[bytes, bytes]]:
        return await _call_with_retries(self._fetch_ledger_page, first_index, limit)

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        cluster_id = entry.subtotal.cluster_id
        try:
            return await _call_with_retries(lambda: next(self._clients).get_evidence(cluster_id))
        except RuveraError as error:
            raise UnreachableError(
                f"evidence of cluster {cluster_id.hex()} is unavailable; start one of the servers "
                f"with the indexes {list(entry.holders)} and export again ({error})"
            ) from error

    async def _fetch_ledger_page(self, first_index: int, limit: int) -> list[tuple[bytes, bytes]]:
        entries = []
        async for entry in next(self._clients).iterate_ledger(first_index):
            entries.append((entry.payload, entry.verdict))
            if len(entries) == limit:
                return entries
        raise UnreachableError(f"no server has sent ledger entry {first_index + len(entries)}")


async def _fetch_final_state(
    manifest: Manifest, client: ApiClient
) -> tuple[tuple[int, ...], Checkpoint]:
    await client.get_result()
    status = await client.get_status()
    # A checkpoint covers the result only if the same server reports it after the result.
    async with ApiClient(manifest, status.server_index) as server_client:
        result = await server_client.get_result()
        return result.counts, await server_client.get_checkpoint()


async def _download_roll(client: ApiClient, directory: Path) -> Roll:
    with NamedTemporaryFile(dir=directory) as stream:
        await client.download("/v1/roll", cast(BinaryIO, stream))
        stream.flush()
        return Roll.open(Path(stream.name))


async def _call_with_retries(
    request: Callable[[*ArgumentsT], Awaitable[T]], *arguments: *ArgumentsT
) -> T:
    for delay_s in _RETRY_DELAYS_S:
        try:
            return await request(*arguments)
        except UnreachableError:
            await asyncio.sleep(delay_s)
    return await request(*arguments)
