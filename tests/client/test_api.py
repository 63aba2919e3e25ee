"""ApiClient and server authentication, against loopback servers with scripted responses."""

import asyncio
import socket
import ssl
from base64 import b64encode
from datetime import UTC, datetime
from io import BytesIO

import msgspec
import pytest
from aiohttp import web
from click.testing import CliRunner
from cryptography import x509
from msgspec.structs import replace

from ruvera.api.responses import (
    MANIFEST_HEADER,
    ErrorResponse,
    LedgerEntry,
    LedgerPage,
)
from ruvera.cli.main import main
from ruvera.client import api as api_module
from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.transport import open_websocket
from ruvera.election.identity import encode_host_name
from ruvera.election.result import Tally, build_result
from ruvera.errors import InputError
from tests.client.mock_network import MockNetwork
from tests.support.clusters import create_open_ledger, create_receipt
from tests.support.elections import HOST
from tests.support.https import start_https_server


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
    result = build_result(ledger.manifest, Tally(10, ((4, 6),)), 30)
    responses.append((200, replace(result, counts=(6, 4))))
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


@pytest.mark.parametrize(("digest", "cause"), [("00" * 32, "another manifest"), ("", "lacks")])
async def test_denial_for_another_election_is_ignored(ledger, responses, digest, cause):
    ledger.count_ballots(range(10))
    receipt = create_receipt(ledger, 3)
    denial = (404, ErrorResponse("no_receipt", ""), (MANIFEST_HEADER, digest))
    responses += [denial, (200, receipt), (200, "flags", (MANIFEST_HEADER, digest))]
    async with ApiClient(ledger.manifest) as api, ApiClient(ledger.manifest, 0) as server_api:
        assert await api.get_receipt(3) == receipt
        with pytest.raises(UnreachableError, match=cause):
            await server_api.get_bytes("/v1/voted")


async def test_refused_status_request_causes_failover(ledger, responses):
    responses += [(404, ErrorResponse("not_found", ""))] * 3
    async with ApiClient(ledger.manifest) as api:
        with pytest.raises(UnreachableError):
            await api.get_status()
    assert not responses


@pytest.mark.parametrize("server_count", [12, 60])
def test_look_up_finds_the_only_servers_that_answer(monkeypatch, server_count):
    async def request_value(_api, _request, parse, server):
        if server not in manifest.servers[-manifest.fault_limit - 1 :]:
            await asyncio.Event().wait()
        return parse(msgspec.json.encode(network.counted.receipt))

    async def fetch_receipt():
        async with ApiClient(manifest) as api:
            return await api.get_receipt(0)

    large_ledger = create_open_ledger(server_count)
    large_ledger.count_ballots(range(10))
    manifest, network = large_ledger.manifest, MockNetwork(large_ledger)
    monkeypatch.setattr("ruvera.client.api.SystemRandom.sample", lambda _, items, _k: list(items))
    monkeypatch.setattr(ApiClient, "_request_value", request_value)
    assert network.run_coroutine(fetch_receipt()) == network.counted.receipt


def test_servers_that_must_agree_are_asked_at_once(monkeypatch):
    async def request_value(_api, _request, parse, _server):
        start_times_s.append(asyncio.get_running_loop().time())
        await asyncio.sleep(0.5)
        return parse(msgspec.json.encode(network.counted.receipt))

    async def fetch_receipt():
        async with ApiClient(large_ledger.manifest) as api:
            return await api.get_receipt(0)

    large_ledger, start_times_s = create_open_ledger(12), []
    large_ledger.count_ballots(range(10))
    network = MockNetwork(large_ledger)
    monkeypatch.setattr(ApiClient, "_request_value", request_value)
    assert network.run_coroutine(fetch_receipt()) == network.counted.receipt
    assert start_times_s == start_times_s[:1] * (large_ledger.manifest.fault_limit + 1)


async def test_address_that_drops_packets_does_not_hide_the_next(ledger, monkeypatch):
    loop, server = asyncio.get_running_loop(), ledger.manifest.servers[0]
    connect_socket, silent_host = loop.sock_connect, "127.0.0.2"

    async def resolve_host(*_arguments, **_options):
        return [
            (socket.AF_INET, socket.SOCK_STREAM, 6, "", (host, server.port))
            for host in (silent_host, HOST)
        ]

    async def connect_unless_silent(client_socket, address):
        if address[0] == silent_host:
            await asyncio.Event().wait()
        await connect_socket(client_socket, address)

    monkeypatch.setattr("ruvera.client.transport.resolve_host", resolve_host)
    monkeypatch.setattr(loop, "sock_connect", connect_unless_silent)
    connection = await asyncio.wait_for(open_websocket(replace(server, host="localhost")), 20)
    await connection.close()


@pytest.mark.parametrize("host", ["south..localhost", "a" * 64 + ".localhost"])
async def test_host_with_an_invalid_label_is_refused_and_skipped(ledger, host):
    with pytest.raises(InputError, match="not a DNS name"):
        encode_host_name(host)
    server = replace(ledger.manifest.servers[0], host=host)
    with pytest.raises(ConnectionError):
        await open_websocket(server)
    async with ApiClient(replace(ledger.manifest, servers=(server,))) as api:
        with pytest.raises(UnreachableError):
            await api.get_status()


@pytest.fixture
def future_certificates(monkeypatch):
    set_start, start = x509.CertificateBuilder.not_valid_before, datetime(2200, 1, 1, tzinfo=UTC)
    monkeypatch.setattr(
        x509.CertificateBuilder, "not_valid_before", lambda builder, _: set_start(builder, start)
    )


async def test_pinned_certificate_is_valid_by_any_clock(future_certificates, ledger):
    await (await open_websocket(ledger.manifest.servers[0])).close()


async def test_timeout_names_the_error_of_a_server_that_answered(tmp_path):
    async def handle_request(_request):
        body = ErrorResponse("no_quorum", "no quorum is reachable")
        return web.Response(status=503, body=msgspec.json.encode(body))

    # Only the first listener accepts connections. Requests to the others time out.
    listeners = [socket.create_server((HOST, 0)) for _ in range(3)]
    ledger = create_open_ledger(ports=[(listener.getsockname()[1], 0) for listener in listeners])
    manifest, identity = ledger.manifest, ledger.election.identities[0]
    server = await start_https_server(
        listeners[0], identity, tmp_path, handle_request, manifest.digest
    )
    try:
        async with ApiClient(manifest, timeout_s=2) as api:
            api._servers = list(manifest.servers)
            with pytest.raises(UnreachableError) as error:
                await api.get_result()
    finally:
        await server.cleanup()
        for listener in listeners:
            listener.close()
    assert "no quorum is reachable" in str(error.value)
