"""The content and headers of the downloads of the roll and the election record."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Sequence

from aiohttp import web

from ruvera.election.entries import SubtotalCommitted
from ruvera.election.record import MissingEvidenceTimeout
from ruvera.node.evidence.fetcher import Search
from ruvera.node.node import TallyNode
from ruvera.node.timing import PEER_TIMEOUT_S
from ruvera.server.fatal import call_for_request
from ruvera.server.responses import ApiError

logger = logging.getLogger(__name__)

MAX_EVIDENCE_FETCHES = 512
CHUNK_BYTES = 256 * 2**10


class EvidenceReader:
    """Awaitable access to evidence, with one limit on the searches of all requests."""

    def __init__(self, node: TallyNode) -> None:
        self._node = node
        self._fetch_slots = asyncio.Semaphore(MAX_EVIDENCE_FETCHES)
        # Requests for one cluster share a search, which may ask every server.
        self._searches: dict[bytes, tuple[Search, asyncio.Future[bytes | None]]] = {}

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        """Return the evidence of `entry` from this server or a holder, or raise ApiError."""
        cluster_id = entry.subtotal.cluster_id

        def handle_result(evidence: bytes | None) -> None:
            # A search outlives a request that is cancelled, and keeps its slot.
            self._fetch_slots.release()
            self._searches.pop(cluster_id)[1].set_result(evidence)

        await self._fetch_slots.acquire()
        if cluster_id in self._searches:
            self._fetch_slots.release()
        else:
            search = call_for_request(self._node.evidence.fetch, entry, handle_result)
            self._searches[cluster_id] = search, asyncio.get_running_loop().create_future()
        search, result = self._searches[cluster_id]
        evidence = await asyncio.shield(result)
        if evidence is None:
            error = self._build_search_error(search)
            logger.warning("%s", error)
            raise error
        return evidence

    def _build_search_error(self, search: Search) -> ApiError:
        servers, silent_servers = self._node.context.manifest.servers, search.list_silent_servers()
        message = f"no server sent the evidence of cluster {search.cluster_id.hex()}"
        if silent_servers:
            message += f"; it timed out on {', '.join(servers[i].name for i in silent_servers)}"
        return ApiError(503, "evidence_unreachable", message, tuple(silent_servers))


class NodeRecordSource:
    """The RecordSource of one download."""

    def __init__(self, node: TallyNode, evidence_reader: EvidenceReader) -> None:
        self._replica = node.context.replica
        self._evidence_reader = evidence_reader
        self._evidence_timeout = MissingEvidenceTimeout()

    async def read_entries(self, first_index: int, limit: int) -> Sequence[tuple[bytes, bytes]]:
        """Return up to `limit` committed (payload, verdict) pairs from `first_index` on."""
        return self._replica.read_entries(first_index, limit)

    async def fetch_evidence(self, entry: SubtotalCommitted) -> bytes:
        """Return the evidence of `entry`, or raise ApiError. Only an export declares a loss."""
        while True:
            try:
                return await self._evidence_reader.fetch_evidence(entry)
            except ApiError:
                if not self._evidence_timeout.should_retry(entry.subtotal.cluster_id):
                    raise
            await asyncio.sleep(PEER_TIMEOUT_S)


class Download(web.StreamResponse):
    """A response that a browser saves as `file_name`. ReaderBudget sends its `chunks`."""

    def __init__(
        self, file_name: str, content_type: str, chunks: AsyncGenerator[bytes, None]
    ) -> None:
        super().__init__()
        self.chunks = chunks
        self.content_type = content_type
        self.headers["Content-Disposition"] = f'attachment; filename="{file_name}"'


def create_range_download(
    request: web.Request, file_name: str, content_type: str, data: memoryview
) -> Download:
    """Return the download of the part of `data` that `request` asks for."""
    try:
        start, end, _ = request.http_range.indices(len(data))
    except ValueError:
        start = end = 0
    # aiohttp reads a suffix of zero bytes as the whole file.
    if start >= end or request.headers.get("Range", "").rstrip("0") == "bytes=-":
        raise ApiError(416, "bad_range", f"Range must be one range within {len(data)} bytes")
    download = Download(file_name, content_type, _split_into_chunks(data[start:end]))
    download.headers["Accept-Ranges"] = "bytes"
    download.content_length = end - start
    if "Range" in request.headers:
        download.set_status(206)
        download.headers["Content-Range"] = f"bytes {start}-{end - 1}/{len(data)}"
    return download


async def _split_into_chunks(data: memoryview) -> AsyncGenerator[bytes, None]:
    for offset in range(0, len(data), CHUNK_BYTES):
        yield bytes(data[offset : offset + CHUNK_BYTES])
