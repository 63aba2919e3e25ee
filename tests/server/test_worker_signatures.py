"""A TLS worker verifies a Hello's signature, and the server still decides by its own ledger."""

import pytest
from msgspec.structs import replace

from ruvera.client.transport import open_websocket
from ruvera.errors import VerificationError
from ruvera.node import context as context_module
from ruvera.protocol.digests import compute_join_id
from ruvera.protocol.join import sign_header
from ruvera.serialization import encode
from tests.server.device_connections import start_with_tls_worker
from tests.server.support import wait_until
from tests.support.clusters import start_voters
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import LedgerBuilder


@pytest.fixture
async def server(deployment, monkeypatch):
    server = await start_with_tls_worker(deployment, monkeypatch)
    server.context = server.pool._add_verified_header.__self__
    yield server
    assert (server.local_count, server.pool.failure_count) == (0, 0)


@pytest.fixture
def hellos(deployment):
    ledger = LedgerBuilder(deployment.election)
    ledger.open_election()
    return [voter.traffic[-1] for voter in start_voters(ledger, range(2))]


async def deliver_frames(deployment, server, *messages):
    connection = await open_websocket(deployment.manifest.servers[0])
    for message in messages:
        await connection.send(message)
    await wait_until(lambda: server.sessions and server.sessions[-1].frames == list(messages))
    await connection.close()


def replace_header(hello, header):
    return replace(hello, join=replace(hello.join, header=header))


async def test_server_skips_only_the_check_under_the_workers_key(
    deployment, server, hellos, monkeypatch
):
    await deliver_frames(deployment, server, b"malformed", encode(hellos[0]))
    header, roll = hellos[0].join.header, deployment.election.roll
    with pytest.raises(VerificationError, match="signature is invalid"):
        server.context.verify_header(header, roll.get_public_key(1))  # As after an amendment.
    monkeypatch.setattr(context_module, "verify_header", None)
    join_id = server.context.verify_header(header, roll.get_public_key(0))
    assert join_id == compute_join_id(deployment.manifest.digest, header)


async def test_connection_gets_one_verification(deployment, server, hellos):
    await deliver_frames(deployment, server, *map(encode, hellos))
    assert [header for header, _ in server.context._join_ids] == [hellos[0].join.header]


async def test_invalid_hello_reaches_the_session_unverified(deployment, server, hellos):
    header = hellos[0].join.header
    other_key = deployment.election.credentials[1].derive_signing_key(ELECTION_ID)
    for invalid_header in (
        replace(header, attempt=header.attempt + 1),
        replace(header, voter_index=deployment.manifest.roll_size),
        sign_header(deployment.manifest, header, other_key),
    ):
        await deliver_frames(deployment, server, encode(replace_header(hellos[0], invalid_header)))
    assert not server.context._join_ids
