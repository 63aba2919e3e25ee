"""Finds the recovery that awaits the officer, and submits the officer's confirmation of it."""

import asyncio
from collections import Counter
from itertools import cycle
from random import SystemRandom

from ruvera.api.officer_responses import AwaitedRecovery
from ruvera.client.amendments import ATTEMPT_TIMEOUT_S, RETRY_DELAY_S
from ruvera.client.api import ApiClient
from ruvera.election.amendments import VotingResumed
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError


async def fetch_awaited_recovery(api: ApiClient) -> AwaitedRecovery:
    """Return what f + 1 servers report, so that none obtains a signature for a later recovery."""

    def find_agreed_body(bodies: list[AwaitedRecovery]) -> AwaitedRecovery | None:
        [(body, count)] = Counter(bodies).most_common(1)
        return body if count >= api.required_agreement_count else None

    return await api.fetch_agreed_value(
        "/v1/recovery", AwaitedRecovery, lambda _: None, find_agreed_body
    )


async def submit_resumption(manifest: Manifest, entry: VotingResumed, timeout_s: float) -> None:
    """Submit `entry` to the servers in turn until it has committed, or raise RuveraError."""
    loop, cause = asyncio.get_running_loop(), ""
    deadline_s, server_count = loop.time() + timeout_s, manifest.server_count
    for server_index in cycle(SystemRandom().sample(range(server_count), server_count)):
        try:
            async with ApiClient(manifest) as api, ApiClient(manifest, server_index) as server_api:
                recovery = await fetch_awaited_recovery(api)
                if recovery.digest != entry.recovery_digest:
                    break
                async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
                    await server_api.fetch_json("/v1/recovery", object, entry)
        except (RuveraError, TimeoutError) as error:
            cause = str(error)
        if loop.time() >= deadline_s:
            raise RuveraError(
                f"voting has not resumed after {timeout_s:.0f} s: "
                f"{cause or 'the ledger did not commit it'}. Repeating the command is safe"
            )
        await asyncio.sleep(RETRY_DELAY_S)
    if recovery.digest is not None:
        raise RuveraError("another recovery has happened meanwhile; repeat the command")
