"""A mirror's or a trustee's outbound HTTPS connections."""

from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from http import HTTPStatus
from io import BytesIO
from typing import TypeVar

import aiohttp

from ruvera.api import mirror_messages as messages
from ruvera.api import trustee_messages
from ruvera.api.mirror_messages import ClusterEvidence, MirrorDemand, MirrorUpload
from ruvera.api.trustee_messages import SubmissionReply
from ruvera.client.api import ApiClient, describe_connect_error, read_body
from ruvera.client.http_resolver import HttpResolver
from ruvera.client.progress import limit_stall
from ruvera.client.rollback import report_checkpoint
from ruvera.client.tls import build_url, get_pinned_context
from ruvera.consensus.mirror_slices import LedgerSlice
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import RuveraError
from ruvera.protocol.frames import Deposit
from ruvera.serialization import Decoder, encode

T = TypeVar("T")

TRANSFER_TIMEOUT_S = 60.0
DEPOSIT_TIMEOUT_S = 15.0
# A connection from before a server's restart must fail well within that server's wait for mirrors.
DEMAND_TIMEOUT_S = 4.0

_SLICE_DECODER = Decoder[LedgerSlice](LedgerSlice, "ledger slice")
_EVIDENCE_DECODER = Decoder[tuple[ClusterEvidence, ...]](messages.EvidenceBatch, "evidence")
_DEMAND_DECODER = Decoder[MirrorDemand](MirrorDemand, "demand")
_DEPOSIT_DECODER = Decoder[tuple[Deposit, ...]](trustee_messages.DepositBatch, "deposits")
_REPLY_DECODER = Decoder[SubmissionReply](SubmissionReply, "submission reply")
_DIGEST_DECODER = Decoder[tuple[bytes, ...]](trustee_messages.DepositDigests, "deposit digests")


class HttpNetwork:
    """Implements TrusteeNetwork. Only the certificates that the manifest pins are accepted.

    `tokens` are a trustee's, by server name. A mirror has none.
    """

    def __init__(
        self, session: aiohttp.ClientSession, api: ApiClient, tokens: Mapping[str, str]
    ) -> None:
        self._headers = {name: {trustee_messages.TOKEN_HEADER: tokens[name]} for name in tokens}
        self._session = session
        self._api = api

    async def fetch_slice(self, server: ServerInfo, start: int) -> LedgerSlice:
        return await self._request(server, f"{messages.LEDGER_PATH}?start={start}", _SLICE_DECODER)

    async def fetch_evidence(
        self, server: ServerInfo, ledger_indexes: Sequence[int]
    ) -> Sequence[ClusterEvidence]:
        path = f"{messages.EVIDENCE_PATH}?indexes={','.join(map(str, ledger_indexes))}"
        return await self._request(server, path, _EVIDENCE_DECODER)

    async def fetch_demand(self, server: ServerInfo, token: bytes) -> MirrorDemand:
        path = f"{messages.DEMAND_PATH}?token={token.hex()}"
        return await self._request(server, path, _DEMAND_DECODER, timeout_s=DEMAND_TIMEOUT_S)

    async def send_upload(self, server: ServerInfo, upload: MirrorUpload) -> MirrorDemand:
        return await self._request(server, messages.UPLOAD_PATH, _DEMAND_DECODER, encode(upload))

    async def report_checkpoint(self, checkpoint: Checkpoint) -> CheckpointStatus:
        try:
            return await report_checkpoint(self._api, checkpoint)
        except RuveraError as error:
            raise ConnectionError(str(error)) from error

    async def fetch_deposits(
        self, server: ServerInfo, digests: Sequence[bytes]
    ) -> Sequence[Deposit]:
        path = trustee_messages.DEPOSITS_PATH
        return await self._request(
            server, path, _DEPOSIT_DECODER, encode(digests), DEPOSIT_TIMEOUT_S
        )

    async def submit_entry(self, server: ServerInfo, payload: bytes) -> SubmissionReply:
        path = trustee_messages.ENTRIES_PATH
        return await self._request(server, path, _REPLY_DECODER, payload, DEPOSIT_TIMEOUT_S)

    async def exchange_missing_deposits(
        self, server: ServerInfo, deposits: Sequence[Deposit]
    ) -> Sequence[bytes]:
        path, body = trustee_messages.MISSING_DEPOSITS_PATH, encode(deposits)
        return await self._request(server, path, _DIGEST_DECODER, body, DEPOSIT_TIMEOUT_S)

    async def _request(
        self,
        server: ServerInfo,
        path: str,
        decoder: Decoder[T],
        body: bytes | None = None,
        timeout_s: float = TRANSFER_TIMEOUT_S,
    ) -> T:
        try:
            async with (
                limit_stall(timeout_s),
                self._session.request(
                    "GET" if body is None else "POST",
                    build_url(server, path),
                    data=None if body is None else BytesIO(body),
                    headers=self._headers.get(server.name),
                    # A server aborts the connection if a large body arrives before it is admitted.
                    expect100=body is not None,
                    ssl=get_pinned_context(server.certificate),
                    allow_redirects=False,
                    timeout=aiohttp.ClientTimeout(),
                ) as response,
            ):
                size = response.content_length
                if size is None or size > messages.MAX_BODY_BYTES:
                    raise ConnectionError(f"its response has the Content-Length {size}")
                data = await read_body(response, size, is_download=True)
                if response.status != HTTPStatus.OK:
                    raise ConnectionError(f"its response has the status {response.status}")
                return decoder.decode(data)
        except aiohttp.ClientConnectorError as error:
            raise ConnectionError(describe_connect_error(error)) from error
        except (aiohttp.ClientError, RuveraError, UnicodeError) as error:
            raise ConnectionError(str(error)) from error


@asynccontextmanager
async def open_http_network(
    manifest: Manifest,
    tokens: Mapping[str, str] | None = None,
    network_class: type[HttpNetwork] = HttpNetwork,
) -> AsyncIterator[HttpNetwork]:
    """Yield a network whose connections close with the context."""
    # Unreachable servers must not use up a shared limit.
    connector = aiohttp.TCPConnector(limit=0, resolver=HttpResolver())
    async with (
        aiohttp.ClientSession(connector=connector, auto_decompress=False) as session,
        ApiClient(manifest) as api,
    ):
        yield network_class(session, api, tokens or {})
