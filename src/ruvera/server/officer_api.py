"""The routes that take and list the officer's amendments, and that tell who has voted."""

from bisect import bisect_left
from itertools import accumulate

from aiohttp import web

from ruvera.api.officer_responses import (
    VOTERS_PER_PAGE,
    AmendmentPage,
    AwaitedRecovery,
    PastRecovery,
    VotedPage,
)
from ruvera.api.responses import MAX_PAGE_LIMIT
from ruvera.api.voted_flags import compute_voted_flags
from ruvera.crypto.hashing import hash_fields
from ruvera.election.amendments import (
    Amended,
    AmendmentRejection,
    AnyAmendment,
    VotingResumed,
    is_uncommitted_refusal,
    judge_amendment,
)
from ruvera.election.entries import Rejection, encode_entry
from ruvera.errors import VerificationError
from ruvera.ledger.rules import judge_entry
from ruvera.node.context import NodeContext
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.submission import RetryingSubmitter
from ruvera.server.fatal import call_for_request
from ruvera.server.request_body import read_json_body
from ruvera.server.responses import ApiError, build_json_response, parse_integer
from ruvera.server.state_reader import StateReader

MAX_BODY_BYTES = 1024
# That of a PostalMarked.
MAX_AMENDMENT_BYTES = 14 * 2**10


class OfficerHandlers:
    """The signature authenticates an amendment, so the routes are public like all others."""

    def __init__(self, context: NodeContext, reader: StateReader, copier: DepositCopier) -> None:
        self._copier = copier
        self._reader = reader
        self._context = context
        self._submitter = RetryingSubmitter(context)

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        return [
            web.get("/v1/amendments", self._get_amendments),
            web.post("/v1/amendments", self._submit_amendment),
            web.get("/v1/recovery", self._get_recovery),
            web.post("/v1/recovery", self._submit_resumption),
            web.get("/v1/voted", self._get_voted),
        ]

    async def _get_amendments(self, request: web.Request) -> web.Response:
        start, state = _parse_start(request), await self._reader.fetch_voter_state()
        page, last_entry = state.amendments.entries[start : start + MAX_PAGE_LIMIT], None
        voter_counts = accumulate(len(item.list_voters()) for item in page)
        del page[sum(count <= VOTERS_PER_PAGE for count in voter_counts) :]
        if page:
            ledger_index = state.amendment_indexes[page[-1].sequence - 1]
            last_entry = self._context.replica.prove_entry(ledger_index)
        return build_json_response(AmendmentPage(page, len(state.amendments.entries), last_entry))

    async def _submit_amendment(self, request: web.Request) -> web.Response:
        amendment: Amended = await read_json_body(request, AnyAmendment, MAX_AMENDMENT_BYTES)  # type: ignore[arg-type]
        # Only what changes the state is submitted, so a replay cannot fill the ledger.
        try:
            rejection = judge_amendment(self._reader.get_ready_state(), amendment)
            # An acceptance promises nothing, so it does not wait for a read barrier.
            if rejection == AmendmentRejection.WRONG_SEQUENCE or not self._context.replica.is_live:
                rejection = judge_amendment(await self._reader.fetch_voter_state(), amendment)
            # The officer's client takes these as final, even just after its previous amendment.
            if rejection not in (None, AmendmentRejection.WRONG_SEQUENCE):
                state = await self._reader.fetch_voter_state(max_age_s=0.0)
                rejection = judge_amendment(state, amendment)
                if is_uncommitted_refusal(state, amendment, rejection):
                    rejection = None
        except VerificationError as error:
            raise ApiError(403, "invalid_amendment", str(error)) from error
        if rejection is not None:
            raise ApiError(
                409, rejection, f"amendment {amendment.sequence} is refused: {rejection}"
            )
        call_for_request(self._submitter.submit_if_due, encode_entry(amendment))
        return build_json_response({"status": "submitted"})

    async def _get_recovery(self, _request: web.Request) -> web.Response:
        state = await self._reader.fetch_voter_state()
        digest = state.recovery_digest if state.unconfirmed_recovery else None
        recoveries = tuple(
            PastRecovery(
                hash_fields("recovery-id", self._context.replica.prove_entry(index).payload),
                bisect_left(state.amendment_indexes, index),
            )
            for index, *_ in state.recoveries
        )
        return build_json_response(AwaitedRecovery(digest, recoveries))

    async def _submit_resumption(self, request: web.Request) -> web.Response:
        entry = await read_json_body(request, VotingResumed, MAX_BODY_BYTES)
        if rejection := judge_entry(await self._reader.fetch_voter_state(), entry).rejection:
            status = 403 if rejection == Rejection.VERIFICATION_FAILED else 409
            raise ApiError(status, rejection, f"the resumption is refused: {rejection}")
        call_for_request(self._submitter.submit_if_due, encode_entry(entry))
        return build_json_response({"status": "submitted"})

    async def _get_voted(self, request: web.Request) -> web.Response:
        start, state = _parse_start(request), await self._reader.fetch_voter_state()
        voter_indexes = range(start, start + VOTERS_PER_PAGE)
        flags = compute_voted_flags(state, voter_indexes, self._copier.may_be_lost)
        return build_json_response(VotedPage(flags))


def _parse_start(request: web.Request) -> int:
    return parse_integer("start", request.query.get("start", "0"))
