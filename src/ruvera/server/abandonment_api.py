"""The routes by which the officer gives up deposits that the trustees do not count."""

from aiohttp import web

from ruvera.api.officer_responses import ABANDONMENT_PATH, AbandonmentConsent, AbandonmentStatus
from ruvera.errors import VerificationError
from ruvera.ledger.state import ElectionState
from ruvera.node.deposits.abandonment import Abandonment
from ruvera.server.officer_api import MAX_BODY_BYTES
from ruvera.server.request_body import read_json_body
from ruvera.server.responses import ApiError, build_json_response
from ruvera.server.state_reader import StateReader


class AbandonmentHandlers:
    """The officer's signature authenticates a consent, so the routes are public."""

    def __init__(self, abandonment: Abandonment, reader: StateReader) -> None:
        self._abandonment = abandonment
        self._reader = reader

    def list_routes(self) -> list[web.RouteDef]:
        """Return the routes for `Application.add_routes`."""
        return [
            web.get(ABANDONMENT_PATH, self._get_status),
            web.post(ABANDONMENT_PATH, self._accept_consent),
        ]

    async def _get_status(self, _request: web.Request) -> web.Response:
        return build_json_response(_build_status(await self._reader.fetch_voter_state()))

    async def _accept_consent(self, request: web.Request) -> web.Response:
        consent = await read_json_body(request, AbandonmentConsent, MAX_BODY_BYTES)
        if not _build_status(self._reader.get_ready_state()).is_close_blocked:
            raise ApiError(409, "wrong_phase", "the close does not wait for the trustees")
        try:
            self._abandonment.accept_officer_signature(consent.signature)
        except VerificationError as error:
            message = f"the officer's consent is invalid: {error}"
            raise ApiError(403, "verification_failed", message) from error
        return build_json_response({"status": "accepted"})


def _build_status(state: ElectionState) -> AbandonmentStatus:
    is_close_blocked = state.grace_ended_index is not None and not state.deposits.is_settled
    return AbandonmentStatus(is_close_blocked, state.deposits.waiting_count, state.recovery_digest)
