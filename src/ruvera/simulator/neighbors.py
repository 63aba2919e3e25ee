"""A steady stream of simulated voters, so that one person's ballot always finds a cluster."""

import asyncio
import math
import time
from random import Random

from ruvera.client.api import ApiClient
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.simulator.local_cluster import LocalCluster
from ruvera.simulator.questions import draw_answers

_NEIGHBORS_PER_SECOND = 10


def count_neighbors(duration_s: float) -> int:
    """Return the number of roll entries that neighbors use in `duration_s`."""
    return math.ceil(duration_s * _NEIGHBORS_PER_SECOND)


async def run_neighbors(cluster: LocalCluster, first_voter_index: int) -> None:
    """Cast the ballots from `first_voter_index` to the end of the roll while voting is open."""
    manifest, rng = cluster.manifest, Random(0)
    async with ApiClient(manifest) as api:
        election_key = await api.get_election_key()
    await asyncio.sleep(manifest.opens_at_s - time.time())
    async with asyncio.TaskGroup() as group:
        for voter_index in range(first_voter_index, manifest.roll_size):
            if time.time() >= manifest.closes_at_s:
                break
            credential = cluster.get_credential(voter_index)
            client = VoterClient(manifest, election_key, credential, MemoryStateStore())
            group.create_task(client.cast(draw_answers(manifest.questions, rng)))
            await asyncio.sleep(1 / _NEIGHBORS_PER_SECOND)
