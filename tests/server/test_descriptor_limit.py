"""K861: open pages must leave descriptors for casts and readers."""

import asyncio
from math import inf

from ruvera.client.transport import open_websocket
from ruvera.protocol import frames
from ruvera.serialization import encode
from ruvera.server import process
from ruvera.server.admission import PUBLIC_DESCRIPTOR_SHARE, compute_session_limit
from tests.server.support import TIMEOUT_S


async def test_server_evicts_an_open_page_at_half_of_its_descriptors(deployment, monkeypatch):
    # Both ends of each connection are descriptors of this process, so the listener is exempt.
    monkeypatch.setattr("ruvera.server.admission.PUBLIC_DESCRIPTOR_SHARE", inf)
    monkeypatch.setattr(process, "raise_descriptor_limit", lambda: 10)
    await deployment.open_election()
    manifest, roll = deployment.manifest, deployment.election.roll
    pages = []
    try:
        for voter in range(5):
            pages.append(await open_websocket(manifest.servers[0]))
            key = roll.get_public_key(voter)
            await pages[-1].send(
                encode(frames.Open(frames.PROTOCOL_VERSION, manifest.digest, voter, key))
            )
            assert isinstance(frames.decode_server_frame(await pages[-1].receive()), frames.Welcome)
        frame = frames.decode_server_frame(await asyncio.wait_for(pages[0].receive(), TIMEOUT_S))
        assert isinstance(frame, frames.RetryAfter)
    finally:
        for page in pages:
            await page.close()


def test_sessions_and_peers_leave_descriptors_for_new_clients():
    for descriptor_limit, server_count in [(1024, 3), (1024, 200), (4096, 200), (20_480, 1000)]:
        used_count = compute_session_limit(descriptor_limit, server_count) + 2 * server_count
        assert used_count < PUBLIC_DESCRIPTOR_SHARE * descriptor_limit
