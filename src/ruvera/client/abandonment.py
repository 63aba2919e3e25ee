"""Sends the officer's consent to abandon the deposits."""

import asyncio

from ruvera.api.officer_responses import ABANDONMENT_PATH, AbandonmentConsent, AbandonmentStatus
from ruvera.client.api import ApiClient
from ruvera.crypto.signing import SigningKey
from ruvera.election.deposit_entries import compute_abandonment_digest
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError


async def fetch_abandonment_status(api: ApiClient) -> AbandonmentStatus:
    """Return the status on which enough servers agree."""

    def find_agreed_status(statuses: list[AbandonmentStatus]) -> AbandonmentStatus | None:
        required_count = api.required_agreement_count
        return next((item for item in statuses if statuses.count(item) >= required_count), None)

    return await api.fetch_agreed_value(
        ABANDONMENT_PATH, AbandonmentStatus, lambda _: None, find_agreed_status
    )


async def send_abandonment_consent(
    manifest: Manifest, officer_key: SigningKey, recovery_digest: bytes
) -> int:
    """Send the consent to every server, and return how many hold it.

    Raise RuveraError unless they are enough for the ledger entry.
    """
    digest = compute_abandonment_digest(manifest.digest, recovery_digest)
    consent, failures = AbandonmentConsent(officer_key.sign(digest)), []

    async def send_consent(server_index: int) -> None:
        try:
            async with ApiClient(manifest, server_index) as api:
                await api.fetch_json(ABANDONMENT_PATH, object, consent)
        except RuveraError as error:
            failures.append(f"{manifest.servers[server_index].name}: {error}")

    await asyncio.gather(*map(send_consent, range(manifest.server_count)))
    if (count := manifest.server_count - len(failures)) <= manifest.fault_limit:
        raise RuveraError(
            f"{count} servers accepted the consent, and {manifest.fault_limit + 1} must; "
            f"{failures[0]}"
        )
    return count
