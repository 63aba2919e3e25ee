"""Trace rows that the driver starts late, against a server process."""

import asyncio
import time

import pytest

from ruvera.client.api import ApiClient
from ruvera.simulator.device_runner import run_device
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.workload import TraceRow

CLOSE_S = 100
STAY_S = 10
TIMELY_COUNT = 12


@pytest.mark.parametrize("reading_s", [None, 0.001])
async def test_device_that_starts_after_close_began_at_the_time_of_its_row(tmp_path, reading_s):
    async with LocalCluster(tmp_path, server_count=1, roll_size=20, seed=1) as cluster:
        closes_at_s = time.time()
        await cluster.start(closes_at_s - CLOSE_S, closes_at_s, 120)
        await cluster.wait_until_open()
        async with ApiClient(cluster.manifest) as api:
            key = await api.get_election_key()
        while not any(await find_grace_entries(cluster.manifest)):
            await asyncio.sleep(0.2)
        arrivals_s = [CLOSE_S - 0.002] * TIMELY_COUNT + [CLOSE_S + 0.5]
        rows = [
            TraceRow(
                arrival_s=arrival_s,
                voter_index=index,
                region=0,
                choice=0,
                rtt_ms=0,
                reading_s=reading_s,
                leave_after_s=STAY_S,
            )
            for index, arrival_s in enumerate(arrivals_s)
        ]
        records = await asyncio.gather(
            *(run_device(cluster.manifest, key, 1, *item) for item in enumerate(rows))
        )
    assert all(item.history.deposit_s for item in records[:-1])
    assert (records[-1].history.outcome, records[-1].history.deposit_s) == ("closed", None)
    assert [item.is_cast_in_time for item in records] == [True] * TIMELY_COUNT + [False]


async def find_grace_entries(manifest):
    async with ApiClient(manifest) as api:
        return [b"grace_started" in entry.payload async for entry in api.iterate_ledger()]
