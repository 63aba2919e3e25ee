"""Reads the body of a POST request."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from ruvera.server.responses import ApiError

BODY_TIMEOUT_S = 5.0

T = TypeVar("T")


async def read_json_body(request: web.Request, body_type: type[T], max_bytes: int) -> T:
    """Return the decoded body of `request`, or raise ApiError."""
    if not 0 < (request.content_length or 0) <= max_bytes:
        raise ApiError(400, "bad_request", f"Content-Length must be 1 to {max_bytes}")
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return msgspec.json.decode(await request.read(), type=body_type)
    except (TimeoutError, ConnectionError) as error:
        raise ApiError(400, "bad_request", "the request body is incomplete") from error
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(400, "bad_request", f"malformed request body: {error}") from error
