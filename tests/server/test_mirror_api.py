"""The limits of the routes under /v1/mirror."""

import pytest

from ruvera.api.mirror_messages import (
    MAX_BODY_BYTES,
    UPLOAD_PATH,
    ClusterEvidence,
    MirrorDemand,
    MirrorUpload,
)
from ruvera.server.mirror_api import MAX_UPLOAD_COUNT
from ruvera.server.storage import initialize_data_directory
from ruvera.trustee.http_network import open_http_network
from tests.server.support import Deployment, wait_for_disconnect

TOKEN = bytes(32)


@pytest.fixture
async def lone_server(tmp_path):
    """One of three servers, which has no leader and so accepts uploads."""
    deployment = Deployment(tmp_path, 3)
    initialize_data_directory(deployment.options[0].data_directory, deployment.manifest)
    await deployment.start_server(0)
    await deployment.wait_for_status(f"/v1/mirror/demand?token={TOKEN.hex()}")
    yield deployment
    await deployment.close()


async def start_upload(deployment, size):
    """Return the streams of an upload without its body, and the first status line."""
    reader, writer = await deployment.open_stream()
    headers = f"Host: server\r\nExpect: 100-continue\r\nContent-Length: {size}\r\n"
    writer.write(f"POST {UPLOAD_PATH} HTTP/1.1\r\n{headers}\r\n".encode())
    return reader, writer, await reader.readuntil(b"\r\n\r\n")


async def test_large_uploads_share_a_connection_with_other_requests(lone_server):
    item = ClusterEvidence(TOKEN, bytes(MAX_BODY_BYTES - 1000), b"completion")
    server, expected = lone_server.manifest.servers[0], MirrorDemand(True, None, ())
    async with open_http_network(lone_server.manifest) as network:
        for evidence in [(item,), (), (item,)]:
            assert (
                await network.send_upload(server, MirrorUpload(TOKEN, None, evidence)) == expected
            )
            assert await network.fetch_demand(server, TOKEN) == expected


async def test_oversized_and_malformed_uploads_are_refused(lone_server):
    _, writer, header = await start_upload(lone_server, MAX_BODY_BYTES + 1)
    assert b" 400 " in header
    writer.transport.abort()
    reader, writer, header = await start_upload(lone_server, 100_000)
    assert b" 100 " in header
    writer.write(b"\x91" * 100_000)
    assert b"invalid_upload" in await reader.readuntil(b"}")
    writer.transport.abort()


async def test_stalled_uploads_make_room_for_a_new_one(lone_server):
    uploads = [await start_upload(lone_server, 100_000) for _ in range(MAX_UPLOAD_COUNT)]
    async with open_http_network(lone_server.manifest) as network:
        await network.send_upload(lone_server.manifest.servers[0], MirrorUpload(TOKEN, None))
    await wait_for_disconnect(*uploads[0][:2])
    for _, writer, _ in uploads:
        writer.transport.abort()


async def test_healthy_server_reads_no_upload_and_checks_each_parameter(deployment):
    await deployment.open_election()
    _, writer, header = await start_upload(deployment, 100_000)
    assert b" 409 " in header
    writer.transport.abort()
    for path in ("demand?token=x", "ledger?start=-1", "evidence", "evidence?indexes=" + "1," * 40):
        assert (await deployment.send_request(f"/v1/mirror/{path}")).error == (400, "bad_request")
    for path in ("ledger?start=2000000000", "evidence?indexes=0,2000000000"):
        assert (await deployment.send_request(f"/v1/mirror/{path}")).status == 200
