"""A malicious leader lists one honest follower as live, but withholds every commit from it."""

import asyncio
import time

import msgspec
import pytest
from msgspec.structs import replace

from ruvera.client.amendments import AmendmentSubmission
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.consensus.authentication import sign_append
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import Append
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.receipt import decode_receipt, verify_receipt
from ruvera.server.loop_runtime import LoopRuntime
from tests.end_to_end.deposits import DEPOSIT_TIMEOUT_S, RESERVE_SIZE, deposit_ballot
from tests.server.support import TIMEOUT_S, wait_until
from tests.support.amendments import sign_next_amendment
from tests.support.elections import OFFICER_KEY

BALLOT_COUNT = 24
AMENDED_VOTER = 29


async def withhold_commits(deployment, monkeypatch, follower):
    """Replace each round for `follower` by a newly signed copy of one heartbeat."""
    manifest, broadcast, heartbeats = deployment.manifest, LoopRuntime.broadcast, []

    def broadcast_false_round(runtime, receivers, message):
        receivers = list(receivers)
        if isinstance(message, Append) and follower in receivers:
            if not message.payloads and follower in message.live_servers:
                heartbeats.append(message)
            if heartbeats:
                key = deployment.election.identities[runtime.server_index].signing_key
                append = replace(heartbeats[0], sent_at_s=message.sent_at_s)
                broadcast(runtime, [follower], sign_append(manifest, key, append))
                receivers.remove(follower)
        broadcast(runtime, receivers, message)

    def send_message(runtime, receiver, message):
        broadcast_false_round(runtime, [receiver], message)

    # The follower would leave the leader after 15 s, and then refuse for lack of a quorum.
    monkeypatch.setattr(ReplicaContext, "suspect_leader", lambda *_: None)
    monkeypatch.setattr(LoopRuntime, "broadcast", broadcast_false_round)
    monkeypatch.setattr(LoopRuntime, "send", send_message)
    await wait_until(lambda: heartbeats)


async def cast_until_stored(manifest, credential, region):
    """Leave with a receipt or a deposit's proof.

    The stale follower may be a device's gateway or the root lobby, and then no cluster forms.
    """
    may_leave = asyncio.Event()
    client = VoterClient(
        manifest,
        None,
        credential,
        MemoryStateStore(),
        region=region,
        on_progress=lambda progress: progress.deposit_proof and may_leave.set(),
    )
    cast = asyncio.create_task(client.cast(0))
    cast.add_done_callback(lambda _: may_leave.set())
    await asyncio.wait_for(may_leave.wait(), DEPOSIT_TIMEOUT_S)
    cast.cancel()
    await asyncio.wait([cast])


@pytest.mark.parametrize("server_count", [5])
async def test_follower_that_lacks_a_commit_denies_nothing(deployment, monkeypatch):
    manifest, log = deployment.manifest, AmendmentLog(deployment.manifest)

    def sign_change(kind, public_key=b""):
        return sign_next_amendment(log, kind, voter_index=AMENDED_VOTER, public_key=public_key)

    async def commit_amendment(amendment):
        await AmendmentSubmission(log, lambda _: amendment).wait_for_commit(TIMEOUT_S, print)

    async def fetch_status(server_index):
        return (await deployment.send_request("/v1/status", server_index)).document

    async def fetch_status_code(path, body=None):
        method, url = "POST" if body else "GET", deployment.build_url(path, follower)
        async with deployment.session.request(method, url, data=body) as response:
            return f"{method} {path}", response.status

    await deployment.open_election()
    leader = (await fetch_status(0))["leader_index"]
    follower, gateway = [index for index in (1, 2, 3) if index != leader][:2]
    await commit_amendment(sign_change(AmendmentKind.REVOKE))
    await deployment.wait_for_status(f"/v1/roll/{AMENDED_VOTER}", follower, 404)
    await withhold_commits(deployment, monkeypatch, follower)

    revocation = msgspec.json.encode(sign_change(AmendmentKind.REVOKE))
    await commit_amendment(sign_change(AmendmentKind.REISSUE, OFFICER_KEY.public_key))
    credentials = deployment.election.credentials[:BALLOT_COUNT]
    await asyncio.gather(
        *(deposit_ballot(manifest, item, 0) for item in credentials[-RESERVE_SIZE:])
    )
    await asyncio.gather(
        *(cast_until_stored(manifest, item, gateway) for item in credentials[:-RESERVE_SIZE])
    )
    closes_at_s = manifest.closes_at_s
    monkeypatch.setattr(LoopRuntime, "get_wall_time_s", lambda _: time.time() + closes_at_s)
    with deployment.run_trustees():
        await deployment.wait_for_result(gateway)
    receipts = [
        decode_receipt((await deployment.wait_for_status(f"/v1/receipts/{index}", gateway)).body)
        for index in range(BALLOT_COUNT)
    ]
    async with asyncio.timeout(TIMEOUT_S):
        while (await fetch_status(follower))["period"] == "open":
            await asyncio.sleep(0.05)

    assert (await fetch_status(follower))["has_quorum"]
    names = ("receipts/0", f"roll/{AMENDED_VOTER}", "roll/0", "voted", "amendments", "recovery")
    names += (f"evidence/{verify_receipt(manifest, receipts[0]).cluster_id.hex()}",)
    status_codes = await asyncio.gather(
        *(fetch_status_code(f"/v1/{name}") for name in (*names, "result", "record")),
        fetch_status_code("/v1/amendments", revocation),
    )
    assert [(request, code) for request, code in status_codes if code != 503] == []
