"""The routes that take the paper ballots, a request to cancel, and the operators' approvals."""

from aiohttp import web

from ruvera.api.decision_messages import (
    DECISIONS_PATH,
    MAX_DECISION_BYTES,
    DecisionStatus,
)
from ruvera.election.decision_entries import DecisionEntry, compute_decision_digest
from ruvera.election.entries import Rejection, encode_entry
from ruvera.ledger.rules import judge_entry
from ruvera.ledger.state import ElectionState, Phase
from ruvera.node.context import NodeContext
from ruvera.node.submission import RetryingSubmitter
from ruvera.server.connection_pool import ConnectionPool
from ruvera.server.fatal import call_for_request
from ruvera.server.request_body import (
    decode_json_body,
    defer_continue,
    read_binary_body,
    verify_content_length,
)
from ruvera.server.responses import ApiError, build_json_response
from ruvera.server.state_reader import StateReader

MAX_UPLOAD_COUNT = 16
# Every entry but a PaperCounted is smaller.
MAX_SMALL_BODY_BYTES = 8 * 2**10


class DecisionHandlers:
    """The signature authenticates each entry, so the routes are public."""

    def __init__(self, context: NodeContext, reader: StateReader) -> None:
        self._reader = reader
        self._submitter = RetryingSubmitter(context)
        self._uploads = ConnectionPool(MAX_UPLOAD_COUNT)

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        return [
            web.get(DECISIONS_PATH, self._get_status),
            web.post(DECISIONS_PATH, self._submit_entry, expect_handler=defer_continue),
        ]

    async def _get_status(self, _request: web.Request) -> web.Response:
        return build_json_response(build_decision_status(await self._reader.fetch_voter_state()))

    async def _submit_entry(self, request: web.Request) -> web.Response:
        is_awaiting_paper = self._reader.get_ready_state().is_awaiting_paper
        max_bytes = MAX_DECISION_BYTES if is_awaiting_paper else MAX_SMALL_BODY_BYTES
        verify_content_length(request, max_bytes)
        body = await read_binary_body(request, self._uploads)
        entry: DecisionEntry = decode_json_body(body, DecisionEntry)  # type: ignore[arg-type]
        # Only what the ledger would accept is submitted, so a replay cannot fill the ledger.
        if rejection := judge_entry(self._reader.get_ready_state(), entry).rejection:
            status = 403 if rejection == Rejection.VERIFICATION_FAILED else 409
            raise ApiError(status, rejection, f"the entry is refused: {rejection}")
        call_for_request(self._submitter.submit_if_due, encode_entry(entry))
        return build_json_response({"status": "submitted"})


def build_decision_status(state: ElectionState) -> DecisionStatus:
    """Return the body of GET /v1/decisions."""
    decisions, paper = state.decisions, state.decisions.paper
    return DecisionStatus(
        is_open=state.phase is Phase.OPEN,
        has_grace_ended=state.grace_ended_index is not None,
        recovery_digest=state.recovery_digest,
        request_count=decisions.request_count,
        request=decisions.request,
        approvers=tuple(sorted(decisions.approvers)),
        cancellation_reason=state.cancellation_reason,
        paper=state.report_paper(),
        waivers=tuple(sorted(decisions.waivers)),
        online_ballot_count=state.ballot_count if state.is_online_total_final else None,
        paper_digest=compute_decision_digest(state.manifest.digest, paper) if paper else b"",
    )
