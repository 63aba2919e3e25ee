"""Has the servers compare a checkpoint with their ledger, which reports any rollback."""

import asyncio

from ruvera.api.responses import CHECKPOINT_REPORT_PATH, CheckpointResponse
from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.manifest import Manifest

REPORT_TIMEOUT_S = 10.0
RETRY_DELAY_S = 0.5


async def report_checkpoint(api: ApiClient, checkpoint: Checkpoint) -> CheckpointStatus:
    """Return the status of `fetch_checkpoint_response`."""
    return (await fetch_checkpoint_response(api, checkpoint)).status


async def fetch_checkpoint_response(api: ApiClient, checkpoint: Checkpoint) -> CheckpointResponse:
    """Return the response on which f + 1 servers agree, so that an honest one has the report.

    After CONTRADICTING, that server submits the report until it commits.
    """

    def find_agreed_status(bodies: list[CheckpointResponse]) -> CheckpointResponse | None:
        is_agreed = bodies.count(bodies[-1]) >= api.required_agreement_count
        return bodies[-1] if is_agreed else None

    return await api.fetch_agreed_value(
        CHECKPOINT_REPORT_PATH, CheckpointResponse, lambda _: None, find_agreed_status, checkpoint
    )


async def commit_report(
    manifest: Manifest, checkpoint: Checkpoint, timeout_s: float = REPORT_TIMEOUT_S
) -> CheckpointStatus | None:
    """Repeat `report_checkpoint` until any report has committed, for at most `timeout_s`.

    Return the last status, or None if too few servers answered.
    """
    status = None
    try:
        async with asyncio.timeout(timeout_s), ApiClient(manifest) as api:
            while (status := await report_checkpoint(api, checkpoint)) is (
                CheckpointStatus.CONTRADICTING
            ):
                await asyncio.sleep(RETRY_DELAY_S)
    except (ApiError, UnreachableError, TimeoutError):
        pass
    return status
