"""Reads the state of the paper ballots and of a cancellation, and submits their entries."""

import asyncio
from collections.abc import Callable
from itertools import cycle
from random import SystemRandom

from ruvera.api.decision_messages import DECISIONS_PATH, DecisionStatus
from ruvera.client.amendments import RETRY_DELAY_S
from ruvera.client.api import ApiClient
from ruvera.election.decision_entries import DecisionEntry
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError

SUBMISSION_TIMEOUT_S = 60.0
ATTEMPT_TIMEOUT_S = 15.0


async def fetch_decision_status(api: ApiClient) -> DecisionStatus:
    """Return the status on which f + 1 servers agree."""

    def find_agreed_status(statuses: list[DecisionStatus]) -> DecisionStatus | None:
        required_count = api.required_agreement_count
        return next((item for item in statuses if statuses.count(item) >= required_count), None)

    return await api.fetch_agreed_value(
        DECISIONS_PATH, DecisionStatus, lambda _: None, find_agreed_status
    )


async def submit_decision(
    manifest: Manifest, entry: DecisionEntry, is_settled: Callable[[DecisionStatus], bool]
) -> DecisionStatus:
    """Submit `entry` to the servers in turn, and return the first status that `is_settled`."""
    loop, cause = asyncio.get_running_loop(), "the ledger did not commit it"
    deadline_s, server_count = loop.time() + SUBMISSION_TIMEOUT_S, manifest.server_count
    server_indexes = cycle(SystemRandom().sample(range(server_count), server_count))
    while loop.time() < deadline_s:
        try:
            async with ApiClient(manifest) as api:
                if is_settled(status := await fetch_decision_status(api)):
                    return status
            async with ApiClient(manifest, next(server_indexes), ATTEMPT_TIMEOUT_S) as api:
                await api.upload_json(DECISIONS_PATH, entry)
        except RuveraError as error:
            cause = str(error)
        await asyncio.sleep(RETRY_DELAY_S)
    raise RuveraError(
        f"the entry is not confirmed after {SUBMISSION_TIMEOUT_S:.0f} s: {cause}. It may still "
        "take effect; see `ruvera status`. Repeating the command is safe"
    )
