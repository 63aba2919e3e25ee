"""JSON responses, errors and parameter parsing for the HTTP API."""

import re
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from ruvera.api.responses import MANIFEST_HEADER, ErrorResponse
from ruvera.election.verified_roll import CorruptRollError
from ruvera.errors import RuveraError
from ruvera.serialization import encode
from ruvera.server.fatal import abort_process

MAX_INDEX = 2**31 - 1
RETRY_AFTER_S = 1
_INTEGER_PATTERN = re.compile(r"[0-9]{1,10}")


class ApiError(RuveraError):
    """A refused request, with its HTTP status and a stable code."""

    def __init__(
        self, status: int, code: str, message: str, silent_servers: tuple[int, ...] = ()
    ) -> None:
        super().__init__(message)
        self.silent_servers = silent_servers
        self.status = status
        self.code = code


REFUSAL_KEY = web.RequestKey("refusal", ApiError)
# The index of the trustee whose token the request has.
TRUSTEE_KEY = web.RequestKey("trustee", int)


def build_json_response(body: object, status: int = 200) -> web.Response:
    """Return a response with `body` as JSON. Wrap encoded JSON in msgspec.Raw."""
    return web.Response(
        body=msgspec.json.encode(body), status=status, content_type="application/json"
    )


def build_binary_response(body: object) -> web.Response:
    """Return a response with `body` as MessagePack."""
    return web.Response(body=encode(body), content_type="application/vnd.msgpack")


def parse_integer(name: str, text: str, minimum: int = 0, maximum: int = MAX_INDEX) -> int:
    """Return the value of the request parameter `name`, or raise ApiError."""
    if not _INTEGER_PATTERN.fullmatch(text) or not minimum <= int(text) <= maximum:
        message = f"{name} must be an integer from {minimum} to {maximum}, got {text[:40]!r}"
        raise ApiError(400, "bad_request", message)
    return int(text)


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Answer preflight requests, and give every refusal an ErrorResponse body."""
    try:
        if REFUSAL_KEY in request:
            raise request.pop(REFUSAL_KEY)
        if request.method == "OPTIONS":  # A browser's CORS preflight.
            return web.Response(status=204, headers={"Access-Control-Allow-Headers": "*"})
        return await handler(request)
    except ApiError as error:
        body = ErrorResponse(error.code, str(error), error.silent_servers)
        response = build_json_response(body, error.status)
        if error.status == 503:
            response.headers["Retry-After"] = str(RETRY_AFTER_S)
    except CorruptRollError as error:
        abort_process(error)
    except web.HTTPError as error:
        code = error.reason.lower().replace(" ", "_")
        message = f"{error.reason}: {request.method} {request.path[:100]!a}"
        response = build_json_response(ErrorResponse(code, message), error.status)
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
    return response


class JsonErrorHandler(web.RequestHandler):
    """An HTTP connection whose errors outside the middlewares also have an ErrorResponse body."""

    def __init__(
        self,
        headers: dict[str, str],
        wait_for_error_turn: Callable[[], Awaitable[None]],
        server: web.Server,
        **options: Any,
    ) -> None:
        super().__init__(server, **options)
        self._error_headers = headers
        self._wait_for_error_turn = wait_for_error_turn
        self._has_error = False

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if self._has_error:
            await self._wait_for_error_turn()
        return await super().finish_response(request, resp, start_time)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        reason = super().handle_error(request, status, exc, message).reason
        body = ErrorResponse(reason.lower().replace(" ", "_"), message or reason)
        response = build_json_response(body, status)
        response.headers.update(self._error_headers)
        response.force_close()
        self._has_error = True
        return response


def build_common_headers(manifest_digest: bytes) -> dict[str, str]:
    """Name the election, and allow any origin: all data is public, and pages have another host."""
    return {
        MANIFEST_HEADER: manifest_digest.hex(),
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Expose-Headers": MANIFEST_HEADER,
        "Cache-Control": "no-store",
        "X-Content-Type-Options": "nosniff",
        "Server": "ruvera",
    }


async def add_common_headers(
    manifest_digest: bytes, _: web.Request, response: web.StreamResponse
) -> None:
    """Add the headers of `build_common_headers` to `response`."""
    response.headers.update(build_common_headers(manifest_digest))
