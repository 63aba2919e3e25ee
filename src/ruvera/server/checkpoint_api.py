"""The route at which anyone compares a checkpoint with the ledger, and so reports a rollback."""

import asyncio

from aiohttp import web

from ruvera.api.responses import CHECKPOINT_REPORT_PATH, MAX_CHECKPOINT_BYTES, CheckpointResponse
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.errors import VerificationError
from ruvera.node.lifecycle.rollback_reporter import RollbackReporter
from ruvera.server.request_body import read_json_body
from ruvera.server.responses import ApiError, build_json_response
from ruvera.server.state_reader import StateReader


class CheckpointHandlers:
    """Only a contradicting checkpoint costs signature checks, which end at the first false one."""

    def __init__(self, reporter: RollbackReporter, reader: StateReader) -> None:
        self._reporter = reporter
        self._reader = reader

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        return [web.post(CHECKPOINT_REPORT_PATH, self._report_checkpoint)]

    async def _report_checkpoint(self, request: web.Request) -> web.Response:
        checkpoint = await read_json_body(request, Checkpoint, MAX_CHECKPOINT_BYTES)
        # A server that the rollback missed still includes the checkpoint, but has no quorum.
        await self._reader.fetch_state()
        status = self._reporter.classify_checkpoint(checkpoint)
        if status is CheckpointStatus.CONTRADICTING:
            status = await self._submit_report(checkpoint)
        is_included = status is CheckpointStatus.INCLUDED
        closed_root = self._reporter.find_closed_root(checkpoint.size) if is_included else b""
        return build_json_response(CheckpointResponse(status, closed_root))

    async def _submit_report(self, checkpoint: Checkpoint) -> CheckpointStatus:
        results: asyncio.Queue[CheckpointStatus | None] = asyncio.Queue(1)
        try:
            self._reporter.report_checkpoint(checkpoint, results.put_nowait)
        except VerificationError as error:
            raise ApiError(403, "invalid_checkpoint", str(error)) from error
        if (status := await results.get()) is None:
            raise self._reader.build_stale_error()
        return status
