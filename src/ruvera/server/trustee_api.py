"""The routes through which trustees fetch and supply deposits, and submit their entries."""

import hmac
import re
import time
from contextlib import suppress

from aiohttp import web

from ruvera.api import trustee_messages as messages
from ruvera.crypto.signing import verify_signature
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.node import TallyNode
from ruvera.protocol.frames import Deposit
from ruvera.serialization import Decoder
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.fatal import call_for_request
from ruvera.server.reader_connection import move_connection
from ruvera.server.request_body import defer_continue, read_binary_body, verify_content_length
from ruvera.server.responses import (
    TRUSTEE_KEY,
    ApiError,
    build_binary_response,
    build_json_response,
)
from ruvera.server.state_reader import StateReader

# For each trustee, whose mirror also uses them.
MAX_CONNECTION_COUNT = 16

_TOKEN_PATTERN = re.compile(r"([0-9]{1,2}):([0-9a-f]{128})")
_DIGESTS_DECODER = Decoder[tuple[bytes, ...]](messages.DepositDigests, "deposit digests")
_DEPOSITS_DECODER = Decoder[tuple[Deposit, ...]](messages.DepositBatch, "deposits")


class TrusteeAuthenticator:
    """Recognizes a trustee's request before it is queued, so that readers cannot displace it."""

    def __init__(self, context: NodeContext) -> None:
        manifest = context.manifest
        server = manifest.servers[context.runtime.server_index]
        self._trustees = manifest.trustees
        self._digest = messages.compute_token_digest(manifest, server)
        self._signatures = [b""] * manifest.trustee_count
        self._pools = [ConnectionPool(MAX_CONNECTION_COUNT) for _ in manifest.trustees]
        self._contact_times_s: dict[str, float] = {}

    async def get_contacts(self, _: web.Request) -> web.Response:
        """Answer the public route CONTACTS_PATH."""
        now_s = time.monotonic()
        ages_s = {name: now_s - time_s for name, time_s in self._contact_times_s.items()}
        return build_json_response(messages.TrusteeContacts(ages_s))

    def authenticate_request(self, request: web.Request) -> None:
        """Set TRUSTEE_KEY of `request` if it has a valid token, and move its connection."""
        match = _TOKEN_PATTERN.fullmatch(request.headers.get(messages.TOKEN_HEADER, ""))
        if match is None or (index := int(match[1])) >= len(self._trustees):
            return
        with suppress(VerificationError):
            if not hmac.compare_digest(
                signature := bytes.fromhex(match[2]), self._signatures[index]
            ):
                verify_signature(self._trustees[index].signing_key, self._digest, signature)
                self._signatures[index] = signature
            request[TRUSTEE_KEY] = index
            self._contact_times_s[self._trustees[index].name] = time.monotonic()
            move_connection(request, self._pools[index])


class TrusteeHandlers:
    """Each route requires a trustee's token."""

    def __init__(self, node: TallyNode, reader: StateReader) -> None:
        self._service = node.trustee_service
        self._reader = reader
        self._uploads = [
            ConnectionPool(MAX_CONNECTION_COUNT) for _ in node.context.manifest.trustees
        ]

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        handlers = {
            messages.DEPOSITS_PATH: self._post_deposits,
            messages.ENTRIES_PATH: self._post_entry,
            messages.MISSING_DEPOSITS_PATH: self._post_missing_deposits,
        }
        return [web.post(*item, expect_handler=defer_continue) for item in handlers.items()]

    async def _post_deposits(self, request: web.Request) -> web.Response:
        _, body = await self._read_request(request)
        try:
            digests = _DIGESTS_DECODER.decode(body)
        except VerificationError as error:
            raise ApiError(400, "bad_request", str(error)) from error
        return build_binary_response(call_for_request(self._service.read_deposits, digests))

    async def _post_entry(self, request: web.Request) -> web.Response:
        trustee_index, body = await self._read_request(request)
        return build_binary_response(
            call_for_request(self._service.submit_entry, trustee_index, body)
        )

    async def _post_missing_deposits(self, request: web.Request) -> web.Response:
        _, body = await self._read_request(request)
        outcome = call_for_request(self._exchange_missing_deposits, body)
        if isinstance(outcome, VerificationError):
            raise ApiError(400, "invalid_upload", str(outcome))
        return build_binary_response(outcome)

    def _exchange_missing_deposits(self, body: bytes) -> tuple[bytes, ...] | VerificationError:
        try:
            return self._service.exchange_missing_deposits(_DEPOSITS_DECODER.decode(body))
        except VerificationError as error:
            return error

    async def _read_request(self, request: web.Request) -> tuple[int, bytes]:
        if (index := request.get(TRUSTEE_KEY)) is None:
            message = f"{messages.TOKEN_HEADER} must be a trustee's token for this server"
            raise ApiError(403, "not_trustee", message)
        verify_content_length(request, messages.MAX_REQUEST_BODY_BYTES)
        body = await read_binary_body(request, self._uploads[index])
        self._reader.get_ready_state()
        return index, body
