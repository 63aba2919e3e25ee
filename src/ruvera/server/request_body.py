"""Reads the body of a POST request."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.reader_connection import read_large_body
from ruvera.server.responses import ApiError

BODY_TIMEOUT_S = 5.0
UPLOAD_TIMEOUT_S = 60.0

T = TypeVar("T")


def verify_content_length(request: web.Request, max_bytes: int) -> None:
    """Raise ApiError unless `request` announces a body of 1 to `max_bytes` bytes."""
    if not 0 < (request.content_length or 0) <= max_bytes:
        raise ApiError(400, "bad_request", f"Content-Length must be 1 to {max_bytes}")


async def defer_continue(_request: web.Request) -> None:
    """Send no `100 Continue` yet: `read_binary_body` does, once the upload is admitted."""


async def read_binary_body(request: web.Request, pool: ConnectionPool) -> bytes:
    """Return the body of `request` after `verify_content_length`, or raise ApiError."""
    try:
        async with asyncio.timeout(UPLOAD_TIMEOUT_S):
            return await read_large_body(request, pool)
    except (TimeoutError, ConnectionError) as error:
        raise ApiError(400, "bad_request", "the request body is incomplete") from error


async def read_json_body(request: web.Request, body_type: type[T], max_bytes: int) -> T:
    """Return the decoded body of `request`, or raise ApiError."""
    verify_content_length(request, max_bytes)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return decode_json_body(await request.read(), body_type)
    except (TimeoutError, ConnectionError) as error:
        raise ApiError(400, "bad_request", "the request body is incomplete") from error


def decode_json_body(body: bytes, body_type: type[T]) -> T:
    """Return the value in `body`, or raise ApiError."""
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ApiError(400, "bad_request", f"malformed request body: {error}") from error
