"""Members who leave as soon as their deposit is proven."""

import asyncio
from collections.abc import Iterable, Mapping

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.ballot_layout import Choice
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest
from ruvera.protocol.outcome import CastResult
from ruvera.simulator.local_cluster import LocalCluster

DEPOSIT_TIMEOUT_S = 180
# The exclusive deposits that precede an election's first peer cluster.
RESERVE_SIZE = 12
# At most this many exclusive deposits stay pending while the trustees run, and they are the newest.
MAX_PENDING_COUNT = 21


async def deposit_ballot(
    manifest: Manifest,
    credential: Credential,
    choice: Choice,
    is_exclusive: bool = False,
) -> None:
    proven = asyncio.Event()
    client = VoterClient(
        manifest,
        None,
        credential,
        MemoryStateStore(),
        on_progress=lambda progress: progress.deposit_proof and proven.set(),
    )
    if is_exclusive:
        client.device.stop_dealing()
    cast = asyncio.create_task(client.cast(choice))
    await asyncio.wait_for(proven.wait(), DEPOSIT_TIMEOUT_S)
    cast.cancel()
    await asyncio.wait([cast])


async def fill_reserve(cluster: LocalCluster, choice: Choice = 0) -> None:
    """Deposit the ballots of the last RESERVE_SIZE members, so that others form peer clusters."""
    indexes = range(cluster.manifest.roll_size)[-RESERVE_SIZE:]
    credentials = map(cluster.get_credential, indexes)
    await asyncio.gather(*(deposit_ballot(cluster.manifest, item, choice) for item in credentials))


async def deposit_exclusively(
    cluster: LocalCluster, indexes: Iterable[int], choice: Choice = 0
) -> None:
    """Deposit the ballots of the members at `indexes`, whatever the size of the reserve."""
    await asyncio.gather(
        *(
            deposit_ballot(cluster.manifest, credential, choice, is_exclusive=True)
            for credential in map(cluster.get_credential, indexes)
        )
    )


async def cast_until_counted(
    cluster: LocalCluster,
    choices: Mapping[int, Choice],
    first_later_index: int,
    stores: Mapping[int, MemoryStateStore] | None = None,
) -> list[CastResult]:
    """Cast `choices`, by voter index, and return the results before the voting period ends.

    MAX_PENDING_COUNT members from `first_later_index` on then deposit option 0, so that sets take
    all earlier deposits.
    """
    answers = {index: asyncio.Event() for index in choices}

    async def cast_ballot(index: int) -> CastResult:
        client = VoterClient(
            cluster.manifest,
            None,
            cluster.get_credential(index),
            stores[index] if stores else MemoryStateStore(),
            on_progress=lambda progress: progress.deposit_proof and answers[index].set(),
        )
        result = await client.cast(choices[index])
        answers[index].set()
        return result

    async with asyncio.TaskGroup() as group:
        casts = [group.create_task(cast_ballot(index)) for index in choices]
        for answer in answers.values():
            await answer.wait()
        end_index = first_later_index + MAX_PENDING_COUNT
        await deposit_exclusively(cluster, range(first_later_index, end_index))
    return [cast.result() for cast in casts]
