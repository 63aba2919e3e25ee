"""API requests of the commands. Offline commands skip this module and its import of aiohttp."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import click

from ruvera.client.api import ApiClient
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError

T = TypeVar("T")


def _parse_server_index(
    context: click.Context, _parameter: click.Parameter, text: str | None
) -> int | None:
    if text is None:
        return None
    names = [server.name for server in context.params["manifest"].servers]
    for labels in (names, [str(index) for index in range(len(names))]):
        if text in labels:
            return labels.index(text)
    raise InputError(
        f"--server is {text!r}, expected 0 to {len(names) - 1} or a name such as {names[0]!r}"
    )


server_option = click.option(
    "--server",
    "server_index",
    metavar="NAME",
    callback=_parse_server_index,
    help="Ask and trust only the server with this name or index.",
)


def query_api(
    manifest: Manifest, server_index: int | None, request: Callable[[ApiClient], Awaitable[T]]
) -> T:
    """Run `request` on a new ApiClient and return its result."""

    async def run_request() -> T:
        async with ApiClient(manifest, server_index) as api:
            return await request(api)

    return asyncio.run(run_request())
