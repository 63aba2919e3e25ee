"""The ledger's state for the answers that a later commit could reverse.

A leader can list a follower as live and withhold every commit from it. That follower's denial
would complete the agreement of the malicious servers, so liveness does not suffice.
"""

import asyncio

from ruvera.consensus.read_barrier import BARRIER_INTERVAL_S
from ruvera.ledger.state import ElectionState
from ruvera.node.gateway.receipts import needs_branch_confirmation
from ruvera.node.node import TallyNode
from ruvera.server.fatal import call_for_request
from ruvera.server.responses import ApiError


class StateReader:
    """Each method that returns a state raises an ApiError with status 503 if it cannot."""

    def __init__(self, node: TallyNode) -> None:
        self._node = node

    def get_ready_state(self) -> ElectionState:
        """Return the state of a server that has caught up since its start."""
        if not self._node.context.replica.is_ready:
            raise self.build_error(503, "not_ready", "this server has not caught up yet")
        return self._node.context.state

    async def fetch_voter_state(self, max_age_s: float = BARRIER_INTERVAL_S) -> ElectionState:
        """Return a state with every ballot and amendment that is older than `max_age_s`."""
        state = self.get_ready_state()
        return await self.fetch_state(max_age_s) if state.closed_index is None else state

    async def fetch_state(self, max_age_s: float = BARRIER_INTERVAL_S) -> ElectionState:
        """Return a state with every commit that is older than `max_age_s`.

        With the default, consecutive requests never wait for the interval between two barriers.
        """
        self.get_ready_state()
        context = self._node.context
        if not context.replica.is_live:
            raise self.build_stale_error()
        results: asyncio.Queue[bool] = asyncio.Queue(1)
        call_for_request(context.replica.confirm_commits, max_age_s, results.put_nowait)
        if not await results.get():
            raise self.build_stale_error()
        return context.state

    async def confirm_branch(self) -> None:
        """Raise an ApiError with status 503 if a recovery may have dropped local commits."""
        context = self._node.context
        if needs_branch_confirmation(context):
            results: asyncio.Queue[bool] = asyncio.Queue(1)
            call_for_request(context.replica.confirm_branch, results.put_nowait)
            if not await results.get():
                raise self.build_stale_error()

    def build_stale_error(self) -> ApiError:
        """Return the error of a server whose ledger no quorum confirms."""
        return self.build_error(503, "no_quorum", "this server's ledger may be out of date")

    def build_error(self, status: int, code: str, message: str) -> ApiError:
        """Return an error whose `message` is followed by the server's blockers."""
        return ApiError(status, code, "; ".join([message, *self._node.describe_blockers()]))
