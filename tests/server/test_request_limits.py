"""The limits of the HTTP API hold for every request of a connection."""

import asyncio

import pytest
from aiohttp import web

from ruvera.server.cpu_scheduler import CpuScheduler
from ruvera.server.public_port import MAX_REQUEST_BYTES
from tests.server.support import TIMEOUT_S, wait_for_disconnect, wait_until


def build_request(size=0, target=b"/healthz"):
    prefix = b"GET %s HTTP/1.1\r\nHost: test\r\nPadding: " % target
    return prefix.ljust(size - 4, b"x") + b"\r\n\r\n"


async def read_response(reader):
    return await asyncio.wait_for(reader.readuntil(b"}"), TIMEOUT_S)


@pytest.fixture
async def streams(deployment):
    """A connection whose first request is answered."""
    await deployment.start_server(0)
    reader, writer = await deployment.open_stream()
    writer.write(build_request())
    assert b"200 OK" in await read_response(reader)
    yield reader, writer
    writer.transport.abort()


async def test_later_request_may_have_the_maximum_size(streams):
    reader, writer = streams
    for _ in range(3):
        writer.write(build_request(MAX_REQUEST_BYTES))
        assert b"200 OK" in await read_response(reader)


async def test_later_request_above_the_maximum_size_closes_the_connection(streams):
    reader, writer = streams
    headers = b"".join(b"X-%d: %s\r\n" % (index, b"x" * 6000) for index in range(3))
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: test\r\n" + headers + b"\r\n")
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await read_response(reader)


async def test_requests_behind_a_waiting_one_share_the_limit_and_are_not_parsed(
    streams, monkeypatch
):
    reader, writer = streams
    waiting_routes, parsed_data, parse_data = [], [], web.RequestHandler.data_received

    async def wait_forever(_scheduler, route):
        waiting_routes.append(route)
        await asyncio.Event().wait()

    def record_data(handler, data):
        parsed_data.append(data)
        parse_data(handler, data)

    monkeypatch.setattr(CpuScheduler, "wait_for_turn", wait_forever)
    monkeypatch.setattr(web.RequestHandler, "data_received", record_data)
    writer.write(3 * build_request(5000))
    await wait_until(lambda: waiting_routes)
    assert b"".join(parsed_data) == build_request(5000)
    writer.write(build_request(5000))
    await wait_for_disconnect(reader, writer)


@pytest.mark.parametrize("part_size", [7, MAX_REQUEST_BYTES])
async def test_pipelined_requests_with_bodies_are_answered_in_order(streams, part_size, caplog):
    reader, writer = streams
    post = b"POST /healthz HTTP/1.1\r\nHost: test\r\nContent-Length: 6\r\n\r\na\r\n\r\nb"
    writer.write(post + b"\r\n")
    requests = 100 * build_request()
    for offset in range(0, len(requests), part_size):
        writer.write(requests[offset : offset + part_size])
        await asyncio.sleep(0)
    statuses = [(await read_response(reader)).split()[1] for _ in range(101)]
    assert statuses == [b"405"] + 100 * [b"200"]
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


async def test_long_target_is_refused_before_it_is_routed(streams, monkeypatch):
    reader, writer = streams
    routed_paths, resolve = [], web.UrlDispatcher.resolve

    def record_path(router, request):
        routed_paths.append(request.path)
        return resolve(router, request)

    monkeypatch.setattr(web.UrlDispatcher, "resolve", record_path)
    writer.write(build_request(target=b"/a" * 4000))
    assert b"more than 512 bytes" in await read_response(reader)
    assert routed_paths == ["/"]


@pytest.mark.parametrize("value", [b"foo", b"\xff"])
async def test_unknown_expectation_gets_a_json_error(streams, value):
    reader, writer = streams
    writer.write(b"GET /healthz HTTP/1.1\r\nHost: test\r\nExpect: %s\r\n\r\n" % value)
    assert b'"error":"expectation_failed"' in await read_response(reader)


async def test_body_of_a_connect_request_is_not_parsed_as_requests(streams):
    reader, writer = streams
    body = build_request()
    writer.write(
        b"CONNECT a:1 HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % len(body) + body
    )
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await asyncio.wait_for(reader.readuntil(b"200 OK"), TIMEOUT_S)


@pytest.mark.parametrize(
    ("header", "code"),
    [
        (b"No colon", b"bad_request"),
        (b"\xff: a", b"bad_request"),
        (b"Range: bytes=-0", b"bad_range"),
    ],
)
async def test_invalid_header_gets_a_json_error(streams, header, code):
    reader, writer = streams
    writer.write(b"GET /v1/roll HTTP/1.1\r\nHost: test\r\n%s\r\n\r\n" % header)
    assert b'"error":"%s"' % code in await read_response(reader)


async def test_preflight_request_allows_any_origin_and_header(streams):
    reader, writer = streams
    writer.write(b"OPTIONS /v1/amendments HTTP/1.1\r\nHost: test\r\n\r\n")
    response = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), TIMEOUT_S)
    assert response.startswith(b"HTTP/1.1 204")
    assert b"Allow-Origin: *" in response and b"Allow-Headers: *" in response


async def test_invalid_websocket_upgrade_gets_a_json_error(deployment):
    await deployment.start_server(0)
    async with deployment.session.get(deployment.build_url("/v1/vote")) as response:
        assert (response.status, (await response.json())["error"]) == (400, "bad_request")


async def test_target_with_an_invalid_host_closes_the_connection(streams):
    reader, writer = streams
    writer.write(b"GET http://xn--a/ HTTP/1.1\r\nHost: test\r\n\r\n")
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await asyncio.wait_for(reader.readuntil(b"200 OK"), TIMEOUT_S)


async def test_unparsable_websocket_upgrade_gets_a_json_error(deployment):
    await deployment.start_server(0)
    reader, writer = await deployment.open_stream()
    writer.write(b"GET /v1/vote HTTP/1.1\r\nNo colon\r\n\r\n")
    assert b'"error":"bad_request"' in await read_response(reader)
    writer.transport.abort()
