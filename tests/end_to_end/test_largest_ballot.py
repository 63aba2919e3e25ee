"""The largest ballot in the largest cluster passes every size limit of real servers."""

import asyncio
import time
from contextlib import AsyncExitStack
from random import Random

from ruvera.audit.export import export_record
from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.receipt import verify_receipt
from ruvera.simulator.local_cluster import LocalCluster
from tests.end_to_end.deposits import RESERVE_SIZE, fill_reserve
from tests.end_to_end.harness import extend_python_path
from tests.support.questions import LARGEST, generate_answers


class LargeRosterCluster(LocalCluster):
    server_module = "tests.end_to_end.large_roster_server"


async def test_fifty_members_with_128_slots_get_receipts_and_exportable_evidence(
    tmp_path, monkeypatch
):
    # All devices share this process, so each prepares for this roster and states a long delay.
    monkeypatch.setattr("ruvera.protocol.shares.EXPECTED_CLUSTER_SIZE", MAX_CLUSTER_SIZE)
    monkeypatch.setattr("ruvera.client.voter.DEAL_COMPUTE_TIME_S", 3.0)
    rng = Random(0)
    async with AsyncExitStack() as stack:
        stack.enter_context(extend_python_path())
        cluster = LargeRosterCluster(
            tmp_path, 5, MAX_CLUSTER_SIZE + RESERVE_SIZE + 1, questions=LARGEST
        )
        await stack.enter_async_context(cluster)
        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        await fill_reserve(cluster, generate_answers(LARGEST, rng))
        manifest, clients = cluster.manifest, []
        api = await stack.enter_async_context(ApiClient(manifest))
        election_key = await api.get_election_key()
        for index in range(MAX_CLUSTER_SIZE):
            credential = cluster.get_credential(index)
            clients.append(VoterClient(manifest, election_key, credential, MemoryStateStore()))
            await clients[-1].wait_for_status()
        # A Hello is the first frame of this connection, and does not fit into the upgrade request.
        await clients[0].close()
        results = await asyncio.gather(
            *(client.cast(generate_answers(LARGEST, rng)) for client in clients)
        )
        lost_subtotals = await export_record(manifest, tmp_path / "record", include_result=False)
    ballot_counts = {verify_receipt(manifest, result.receipt).ballot_count for result in results}
    assert (ballot_counts, lost_subtotals) == ({MAX_CLUSTER_SIZE}, [])
