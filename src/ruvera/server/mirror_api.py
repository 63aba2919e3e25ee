"""The routes through which mirrors follow this server, and repair it."""

import asyncio
import re
from contextlib import suppress

from aiohttp import web

from ruvera.api import mirror_messages as messages
from ruvera.errors import VerificationError
from ruvera.node.node import TallyNode
from ruvera.serialization import Decoder
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.fatal import call_for_request
from ruvera.server.request_body import defer_continue, read_binary_body, verify_content_length
from ruvera.server.responses import ApiError, build_binary_response, parse_integer
from ruvera.server.state_reader import StateReader

# All waiting requests are answered at one commit, outside their turns.
MAX_WAITING_POLL_COUNT = 32
MAX_UPLOAD_COUNT = 16

_TOKEN_PATTERN = re.compile(r"[0-9a-f]{64}")
_UPLOAD_DECODER = Decoder[messages.MirrorUpload](messages.MirrorUpload, "upload")


class MirrorHandlers:
    """Everything that a mirror sends verifies itself, so the routes are public like all others."""

    def __init__(self, node: TallyNode, reader: StateReader) -> None:
        self._replica = node.context.replica
        self._service = node.mirror_service
        self._reader = reader
        self._uploads = ConnectionPool(MAX_UPLOAD_COUNT)
        self._poll_slots = asyncio.Semaphore(MAX_WAITING_POLL_COUNT)
        self._commit_event = asyncio.Event()
        node.context.machine.subscribe_commits(self._commit_event.set)

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        return [
            web.get(messages.LEDGER_PATH, self._get_ledger),
            web.get(messages.EVIDENCE_PATH, self._get_evidence),
            web.get(messages.DEMAND_PATH, self._get_demand),
            web.post(messages.UPLOAD_PATH, self._post_upload, expect_handler=defer_continue),
        ]

    async def _get_ledger(self, request: web.Request) -> web.Response:
        start = parse_integer("start", request.query.get("start", "0"))
        self._reader.get_ready_state()
        if self._replica.committed_size == start and not self._poll_slots.locked():
            self._commit_event.clear()
            with suppress(TimeoutError):
                async with self._poll_slots, asyncio.timeout(messages.LEDGER_POLL_TIMEOUT_S):
                    await self._commit_event.wait()
        return build_binary_response(
            call_for_request(self._replica.mirror_transfer.build_slice, start)
        )

    async def _get_evidence(self, request: web.Request) -> web.Response:
        texts = request.query.get("indexes", "").split(",")
        if len(texts) > messages.MAX_EVIDENCE_BATCH_COUNT:
            message = f"indexes must have at most {messages.MAX_EVIDENCE_BATCH_COUNT} items"
            raise ApiError(400, "bad_request", message)
        indexes = [parse_integer("indexes", text) for text in texts]
        self._reader.get_ready_state()
        return build_binary_response(call_for_request(self._service.read_evidence, indexes))

    async def _get_demand(self, request: web.Request) -> web.Response:
        if not _TOKEN_PATTERN.fullmatch(token := request.query.get("token", "")):
            raise ApiError(400, "bad_request", "token must be 64 lowercase hexadecimal digits")
        if self._replica.is_replaying:
            raise self._reader.build_error(503, "not_ready", "this server is loading its ledger")
        return build_binary_response(
            call_for_request(self._service.handle_contact, bytes.fromhex(token))
        )

    async def _post_upload(self, request: web.Request) -> web.Response:
        verify_content_length(request, messages.MAX_BODY_BYTES)
        if not self._service.accepts_uploads:
            raise ApiError(409, "not_needed", "this server needs nothing from a mirror")
        body = await read_binary_body(request, self._uploads)
        outcome = call_for_request(self._handle_upload, body)
        if isinstance(outcome, VerificationError):
            raise ApiError(400, "invalid_upload", str(outcome))
        return build_binary_response(outcome)

    def _handle_upload(self, body: bytes) -> messages.MirrorDemand | VerificationError:
        """As for a peer's message, only a VerificationError does not stop the server."""
        try:
            return self._service.handle_upload(_UPLOAD_DECODER.decode(body))
        except VerificationError as error:
            return error
