"""Members who leave as soon as their deposit is proven."""

import asyncio

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.ballot_layout import Choice
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.simulator.local_cluster import LocalCluster

DEPOSIT_TIMEOUT_S = 180
# The exclusive deposits that precede an election's first peer cluster.
RESERVE_SIZE = 12
# With 30 minutes left, the reserve of this roll is unlocked after 10 s without a cast.
LARGE_ROLL_SIZE = 2000


async def deposit_ballot(manifest: Manifest, credential: Credential, choice: Choice) -> None:
    proven = asyncio.Event()
    client = VoterClient(
        manifest,
        None,
        credential,
        MemoryStateStore(),
        on_progress=lambda progress: progress.deposit_proof and proven.set(),
    )
    cast = asyncio.create_task(client.cast(choice))
    await asyncio.wait_for(proven.wait(), DEPOSIT_TIMEOUT_S)
    cast.cancel()
    await asyncio.wait([cast])


async def fill_reserve(cluster: LocalCluster, choice: Choice = 0) -> None:
    """Deposit the ballots of the last RESERVE_SIZE members, so that others form peer clusters."""
    indexes = range(cluster.manifest.roll_size)[-RESERVE_SIZE:]
    credentials = map(cluster.get_credential, indexes)
    await asyncio.gather(*(deposit_ballot(cluster.manifest, item, choice) for item in credentials))
