"""Lets the tests and benchmarks in web/ control a local election through stdin and stdout.

Each input line is the JSON array [method, *arguments], and each output line is the JSON result.
This module also runs against release 0.2.0, the baseline of the latency benchmark.
"""

import asyncio
import json
import sys

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import Credential, format_code
from ruvera.election.manifest import Manifest
from ruvera.simulator.local_cluster import LocalCluster


async def cast_ballots(
    manifest: Manifest, credentials: list[Credential], choice: int, interval_s: float = 0.0
) -> list[str]:
    """Vote with one Python device every `interval_s`, and return the reason of each result."""
    async with ApiClient(manifest) as api:
        key = await api.get_election_key()

    async def cast_ballot(index: int, credential: Credential) -> str:
        await asyncio.sleep(index * interval_s)
        result = await VoterClient(manifest, key, credential, MemoryStateStore()).cast(choice)
        return result.reason

    return await asyncio.gather(*(cast_ballot(*item) for item in enumerate(credentials)))


class ElectionController:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster

    async def list_subtotals(self) -> list[list[int]]:
        async with ApiClient(self.cluster.manifest) as api:
            return [subtotal.voter_indexes async for subtotal in api.iterate_subtotals()]

    async def cast_until_counted(self, voter_indexes: list[int], counted_index: int) -> None:
        """Cast for `voter_indexes`, and leave once a subtotal has the voter `counted_index`."""
        credentials = list(map(self.cluster.get_credential, voter_indexes))
        casts = asyncio.create_task(cast_ballots(self.cluster.manifest, credentials, 0))
        while not any(counted_index in item for item in await self.list_subtotals()):
            await asyncio.sleep(0.2)
        casts.cancel()
        await asyncio.wait([casts])

    async def serve_commands(self, site_url: str = "") -> None:
        """Print the election's description, and run commands until stdin ends."""
        cluster = self.cluster
        credentials = map(cluster.get_credential, range(cluster.manifest.roll_size))
        description = {
            "siteUrl": site_url,
            "directory": str(cluster.directory),
            "electionDirectory": str(cluster.election_directory),
            "closesAtS": cluster.manifest.closes_at_s,
            "codes": list(map(format_code, credentials)),
        }
        print(json.dumps(description), flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            method, *arguments = json.loads(line)
            print(json.dumps(await getattr(self, method)(*arguments)), flush=True)
        assert [crash for server in cluster.servers if (crash := server.describe_crash())] == []
