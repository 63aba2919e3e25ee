"""Streams the roll and the election record without stalling the event loop."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing

from aiohttp import web

from ruvera.election.entries import SubtotalCommitted
from ruvera.node.node import TallyNode
from ruvera.server.fatal import call_or_abort
from ruvera.server.responses import ApiError

logger = logging.getLogger(__name__)

MAX_DOWNLOADS = 4
MAX_EVIDENCE_FETCHES = 512
CHUNK_BYTES = 256 * 2**10


class NodeRecordSource:
    """Awaitable access to a node's ledger and evidence."""

    def __init__(self, node: TallyNode) -> None:
        self._node = node
        self._fetch_slots = asyncio.Semaphore(MAX_EVIDENCE_FETCHES)

    async def read_entries(self, first_index: int, limit: int) -> Sequence[tuple[bytes, bytes]]:
        """Return up to `limit` committed (payload, verdict) pairs from `first_index` on."""
        return self._node.context.replica.read_entries(first_index, limit)

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        """Return the evidence of `entry` from this server or a holder, or raise ApiError."""
        results: asyncio.Queue[bytes | None] = asyncio.Queue(1)
        async with self._fetch_slots:
            call_or_abort(self._node.evidence.fetch, entry, results.put_nowait)
            evidence = await results.get()
        if evidence is None:
            message = f"no holder of cluster {entry.subtotal.cluster_id.hex()} is reachable"
            raise ApiError(503, "evidence_unreachable", message)
        return evidence


class Downloads:
    """Serves at most MAX_DOWNLOADS streamed responses at a time."""

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(MAX_DOWNLOADS)

    async def stream_file(
        self,
        request: web.Request,
        file_name: str,
        content_type: str,
        chunks: AsyncGenerator[bytes, None],
    ) -> web.StreamResponse:
        """Send `chunks` as the attachment `file_name`."""
        if self._slots.locked():
            raise ApiError(503, "busy", f"{MAX_DOWNLOADS} downloads are already running")
        response = web.StreamResponse()
        response.content_type = content_type
        response.headers["Content-Disposition"] = f'attachment; filename="{file_name}"'
        try:
            async with self._slots, aclosing(chunks):
                await response.prepare(request)
                async for chunk in chunks:
                    await response.write(chunk)
                    await asyncio.sleep(0)  # A write to a fast client never suspends.
        except (ApiError, ConnectionError) as error:
            logger.warning("download of %s failed: %s", file_name, error)
            # The status is already sent, so only a broken connection can signal the failure.
            if request.transport is not None:
                request.transport.abort()
        return response


async def split_into_chunks(data: memoryview) -> AsyncGenerator[bytes, None]:
    """Yield `data` in parts of CHUNK_BYTES."""
    for offset in range(0, len(data), CHUNK_BYTES):
        yield bytes(data[offset : offset + CHUNK_BYTES])
