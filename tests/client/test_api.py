"""ApiClient and server authentication, against loopback servers with scripted responses."""

import asyncio
import socket
import ssl
from base64 import b64encode
from io import BytesIO

import msgspec
import pytest
from aiohttp import web
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.cli.main import main
from ruvera.client import api as api_module
from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.transport import open_websocket
from ruvera.election.result import build_result
from ruvera.server.api_types import ErrorResponse, LedgerEntry, LedgerPage
from tests.support.clusters import create_open_ledger, create_receipt
from tests.support.elections import HOST
from tests.support.https import start_https_server


@pytest.fixture
def responses():
    """The (status, body) of each next request, whichever server gets it."""
    return []


@pytest.fixture
async def ledger(tmp_path, responses):
    async def handle_request(_request):
        status, body = responses.pop(0)
        return web.Response(status=status, body=msgspec.json.encode(body))

    listeners = [socket.create_server((HOST, 0)) for _ in range(3)]
    ledger = create_open_ledger(ports=[(listener.getsockname()[1], 0) for listener in listeners])
    servers = [
        await start_https_server(listener, identity, tmp_path, handle_request)
        for listener, identity in zip(listeners, ledger.election.identities, strict=True)
    ]
    yield ledger
    for server in servers:
        await server.cleanup()


async def test_unready_server_and_forged_key_cause_failover(ledger, responses):
    entry = ledger.prove_entry(len(ledger.log) - 1)
    forged_entry = replace(entry, checkpoint=ledger.create_checkpoint([0]))
    responses += [(503, ErrorResponse("not_ready", "")), (200, forged_entry), (200, entry)]
    async with ApiClient(ledger.manifest) as api:
        assert await api.get_election_key() == ledger.state.election_key
    assert not responses


async def test_page_build_pins_only_a_proven_key(ledger, responses, tmp_path):
    entry = ledger.prove_entry(ledger.state.opened_index)
    forged_entry = replace(entry, checkpoint=ledger.create_checkpoint([0]))
    ledger.election.write(tmp_path / "election")
    arguments = ["page", "build", "--with-key", "--server-url", "https://{name}.example.org"]
    arguments += ["--election", str(tmp_path / "election"), "--output", str(tmp_path / "site")]

    responses += [(200, forged_entry)] * ledger.manifest.server_count
    assert (await asyncio.to_thread(CliRunner().invoke, main, arguments)).exit_code == 1
    assert not (tmp_path / "site").exists()

    responses.append((200, entry))
    assert (await asyncio.to_thread(CliRunner().invoke, main, arguments)).exit_code == 0
    encoded_key = b64encode(ledger.state.election_key.encode()).decode()
    assert f'"electionKey": "{encoded_key}"' in (tmp_path / "site/index.html").read_text()


async def test_receipt_is_verified_and_must_be_the_voters_own(ledger, responses):
    ledger.count_ballots(range(10))
    receipt = create_receipt(ledger, 3)
    responses += [(200, receipt), (404, ErrorResponse("no_receipt", "")), (200, receipt)]
    responses += [(200, replace(receipt, voter_index=20))]
    async with ApiClient(ledger.manifest, 0) as api:
        assert await api.get_receipt(3) == receipt
        assert await api.get_receipt(20) is None
        for reason in ("receipt of voter 3", "not in the subtotal"):
            with pytest.raises(UnreachableError, match=reason):
                await api.get_receipt(20)


async def test_result_with_a_wrong_decision_is_rejected(ledger, responses):
    responses.append((200, replace(build_result(ledger.manifest, [4, 6]), counts=(6, 4))))
    async with ApiClient(ledger.manifest, 0) as api:
        with pytest.raises(UnreachableError, match="does not follow"):
            await api.get_result()


async def test_final_error_keeps_its_code_and_loses_control_characters(ledger, responses):
    responses.append((409, ErrorResponse("not_available", "not\x1b[2J\nyet")))
    async with ApiClient(ledger.manifest, 0) as api:
        with pytest.raises(ApiError) as error:
            await api.get_result()
    assert (error.value.code, str(error.value)) == ("not_available", "not [2J yet")


async def test_iteration_follows_pages(ledger, responses):
    entries = [LedgerEntry(index, *ledger.log[index]) for index in range(3)]
    responses += [(200, LedgerPage(entries[:2], 3, 2)), (200, LedgerPage(entries[2:], 3, None))]
    async with ApiClient(ledger.manifest, 0) as api:
        assert [entry async for entry in api.iterate_ledger()] == entries


async def test_only_a_download_may_exceed_the_size_limit(ledger, responses, monkeypatch):
    monkeypatch.setattr(api_module, "MAX_RESPONSE_BYTES", 100)
    responses += [(200, "x" * 99)] * 2
    stream = BytesIO()
    async with ApiClient(ledger.manifest, 0) as api:
        with pytest.raises(UnreachableError, match="larger than 100 bytes"):
            await api.get_bytes("/v1/roll")
        await api.download("/v1/roll", stream)
    assert len(stream.getvalue()) == 101


async def test_certificate_of_another_server_is_rejected(ledger):
    servers = ledger.manifest.servers
    with pytest.raises(ssl.SSLCertVerificationError):
        await open_websocket(replace(servers[0], port=servers[1].port))


async def test_disconnect_before_tls_is_reported_as_a_reset(ledger):
    async with await asyncio.start_server(lambda _, writer: writer.close(), HOST, 0) as listener:
        server = replace(ledger.manifest.servers[0], port=listener.sockets[0].getsockname()[1])
        with pytest.raises(ConnectionResetError):
            await open_websocket(server)


async def test_api_rejects_the_certificate_of_another_server(ledger):
    first, second, _ = ledger.manifest.servers
    manifest = replace(ledger.manifest, servers=(replace(first, port=second.port),))
    async with ApiClient(manifest) as api:
        with pytest.raises(UnreachableError, match="not the one in the manifest"):
            await api.get_bytes("/healthz")
