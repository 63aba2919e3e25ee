"""POST /v1/checkpoints reports a rollback, and nothing else reaches the ledger."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from ruvera.api.responses import CHECKPOINT_REPORT_PATH, MAX_CHECKPOINT_BYTES
from ruvera.client.api import ApiClient, ApiError
from ruvera.client.rollback import commit_report, report_checkpoint
from ruvera.election.checkpoint import CheckpointStatus, QuorumKind
from ruvera.election.entries import RollbackReported, decode_entry
from ruvera.election.manifest import MAX_SERVER_COUNT
from ruvera.server.public_port import MAX_REQUEST_BYTES
from tests.server.support import wait_for_disconnect
from tests.support.ledgers import sign_checkpoint


@pytest.fixture
async def api(deployment):
    await deployment.open_election()
    async with ApiClient(deployment.manifest) as api:
        yield api


async def count_reports(api):
    entries = [decode_entry(item.payload) async for item in api.iterate_ledger()]
    return sum(isinstance(entry, RollbackReported) for entry in entries)


@pytest.mark.parametrize("server_count", [3])
async def test_flood_of_false_reports_adds_no_entry_and_hides_no_true_one(deployment, api):
    checkpoint = await api.get_checkpoint()
    assert await report_checkpoint(api, checkpoint) is CheckpointStatus.INCLUDED

    async def send_forgeries():
        async with ApiClient(deployment.manifest) as flood_api:
            for size in range(1000, 1010):
                forged = replace(checkpoint, size=size, recovery_digest=bytes(32))
                with pytest.raises(ApiError, match="signature"):
                    await report_checkpoint(flood_api, forged)

    lost = sign_checkpoint(deployment.election, 1, 1000, bytes(32))
    *_, status = await asyncio.gather(
        *(send_forgeries() for _ in range(20)), commit_report(deployment.manifest, lost)
    )
    assert status is CheckpointStatus.REPORTED
    assert await commit_report(deployment.manifest, lost) is CheckpointStatus.REPORTED
    assert await count_reports(api) == 1
    assert (await deployment.wait_for_status("/readyz", status=503)).error == (503, "rollback")


async def test_checkpoint_of_the_most_servers_is_read(api):
    signatures = b"".join(index.to_bytes(2) + bytes(64) for index in range(MAX_SERVER_COUNT))
    checkpoint = replace(
        await api.get_checkpoint(),
        term=2**53 - 1,
        size=2**31 - 1,
        kind=QuorumKind.FULL_START,
        signatures=signatures,
        recovery_digest=bytes(32),
    )
    with pytest.raises(ApiError, match="signature is invalid"):
        await report_checkpoint(api, checkpoint)


@pytest.mark.parametrize("body", [b"{}", b"[", msgspec.json.encode({"size": -1})])
async def test_malformed_report_names_the_cause(deployment, api, body):
    url = deployment.build_url(CHECKPOINT_REPORT_PATH)
    async with deployment.session.post(url, data=body) as response:
        assert response.status == 400 and "malformed request body" in await response.text()


async def test_larger_report_closes_the_connection(deployment, api):
    reader, writer = await deployment.open_stream()
    prefix = f"POST {CHECKPOINT_REPORT_PATH} HTTP/1.1\r\nPadding: ".encode()
    writer.write(prefix.ljust(MAX_REQUEST_BYTES + MAX_CHECKPOINT_BYTES + 1, b"x"))
    await wait_for_disconnect(reader, writer)
    writer.transport.abort()
