"""The authentication and the limits of the routes under /v1/trustee."""

import pytest

from ruvera.api import trustee_messages as messages
from ruvera.election.deposit_entries import SetConfirmed, sign_trustee_entry
from ruvera.election.entries import GraceEnded, encode_entry
from ruvera.serialization import encode
from ruvera.server import public_port
from ruvera.server.reader_connection import MAX_REQUEST_BYTES
from ruvera.trustee.http_network import open_http_network
from tests.server.support import Deployment, Response, wait_for_disconnect

PATHS = (messages.DEPOSITS_PATH, messages.ENTRIES_PATH, messages.MISSING_DEPOSITS_PATH)
READER_COUNT = 8


@pytest.fixture
async def deployment(tmp_path, monkeypatch):
    monkeypatch.setattr(public_port, "MAX_READER_COUNT", READER_COUNT)
    deployment = Deployment(tmp_path, 3, trustee_count=4)
    await deployment.open_election()
    yield deployment
    await deployment.close()


def create_token(deployment, server_index=0, trustee_index=1):
    manifest, key = deployment.manifest, deployment.election.trustee_identities[1].signing_key
    return messages.create_token(manifest, manifest.servers[server_index], trustee_index, key)


async def post_body(deployment, path, body, token=None):
    headers = {messages.TOKEN_HEADER: create_token(deployment) if token is None else token}
    url = deployment.build_url(path)
    async with deployment.session.post(url, data=body, headers=headers, expect100=True) as response:
        return Response(response.status, dict(response.headers), await response.read())


async def test_token_is_valid_only_for_its_trustee_and_its_server(deployment):
    tokens = ["", "1:", create_token(deployment, server_index=1)]
    tokens += [create_token(deployment, trustee_index=index) for index in (0, 4)]
    for path in PATHS:
        assert (await post_body(deployment, path, encode([]))).status == 200
        for token in tokens:
            response = await post_body(deployment, path, encode([]), token)
            assert response.error == (403, "not_trustee")


async def test_malformed_and_oversized_bodies_are_refused(deployment):
    digests = [bytes(32)] * messages.MAX_DEPOSIT_BATCH_COUNT
    assert (await post_body(deployment, messages.DEPOSITS_PATH, encode(digests))).body == encode([])
    for path, body, code in [
        (messages.DEPOSITS_PATH, encode([*digests, bytes(32)]), "bad_request"),
        (messages.MISSING_DEPOSITS_PATH, b"\x91" * 100_000, "invalid_upload"),
        (messages.ENTRIES_PATH, bytes(messages.MAX_REQUEST_BODY_BYTES + 1), "bad_request"),
    ]:
        assert (await post_body(deployment, path, body)).error == (400, code)


async def test_server_submits_no_entry_that_the_ledger_would_reject(deployment):
    key = deployment.election.trustee_identities[1].signing_key
    for entry, refusal in [
        (GraceEnded(0), "not_own_entry"),
        (SetConfirmed(2, bytes(32)), "not_own_entry"),
        (SetConfirmed(1, bytes(32)), "verification_failed"),
        (
            sign_trustee_entry(deployment.manifest, key, SetConfirmed(1, bytes(32))),
            "cluster_not_open",
        ),
    ]:
        response = await post_body(deployment, messages.ENTRIES_PATH, encode_entry(entry))
        assert response.body == encode(messages.SubmissionReply(refusal))


async def test_readers_cannot_evict_a_trustees_connection(deployment):
    async def get_health(streams, header=""):
        streams[1].write(f"GET /healthz HTTP/1.1\r\nHost: server\r\n{header}\r\n".encode())
        assert b" 200 " in await streams[0].readuntil(b"}")
        return streams

    header = f"{messages.TOKEN_HEADER}: {create_token(deployment)}\r\n"
    trustee = await get_health(await deployment.open_stream(), header)
    readers = [await get_health(await deployment.open_stream()) for _ in range(READER_COUNT + 1)]
    await wait_for_disconnect(*readers[0])
    await get_health(trustee, header)
    for _, writer in (trustee, *readers):
        writer.transport.abort()


async def test_trustees_client_sends_a_body_above_the_request_limit(deployment):
    server = deployment.manifest.servers[0]
    tokens = {server.name: create_token(deployment)}
    async with open_http_network(deployment.manifest, tokens) as network:
        reply = await network.submit_entry(server, bytes(4 * MAX_REQUEST_BYTES))
    assert reply == messages.SubmissionReply("not_own_entry")
