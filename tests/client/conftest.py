"""Fixtures that the tests of the client share."""

import socket

import msgspec
import pytest
from aiohttp import web

from tests.support.clusters import create_open_ledger
from tests.support.elections import HOST
from tests.support.https import start_https_server


@pytest.fixture
def responses():
    """The (status, body) of each next request, whichever server gets it."""
    return []


@pytest.fixture
async def ledger(tmp_path, responses):
    async def handle_request(_request):
        status, body, *headers = responses.pop(0)
        return web.Response(status=status, body=msgspec.json.encode(body), headers=headers)

    listeners = [socket.create_server((HOST, 0)) for _ in range(3)]
    ledger = create_open_ledger(ports=[(listener.getsockname()[1], 0) for listener in listeners])
    servers = [
        await start_https_server(
            listener, identity, tmp_path, handle_request, ledger.manifest.digest
        )
        for listener, identity in zip(listeners, ledger.election.identities, strict=True)
    ]
    yield ledger
    for server in servers:
        await server.cleanup()
