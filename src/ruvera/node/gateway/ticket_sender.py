"""Keeps the ticket of one waiting device in a lobby."""

from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.seating import MAX_ABSENCE_COUNT
from ruvera.protocol.frames import Hello

REFRESH_INTERVAL_S = 3.0
FIRST_BACKOFF_S = 8.0
MAX_BACKOFF_S = 120.0


class TicketSender:
    """Submits a ticket to a lobby of this region, and refreshes it at the root lobby."""

    def __init__(
        self, context: NodeContext, placement: Placement, hello: Hello, join_id: bytes
    ) -> None:
        self._context = context
        self._placement = placement
        self._hello = hello
        self._join_id = join_id
        self._lobby: int | None = None
        self._joined_s = context.runtime.get_monotonic_s()
        self._earliest_s = self._due_s = self._joined_s + self._compute_delay_s()

    def send_if_due(self) -> None:
        """Send the ticket if it is due or its lobby has failed."""
        runtime = self._context.runtime
        now_s = runtime.get_monotonic_s()
        if now_s < self._due_s and (
            self._lobby is None or self._lobby in self._context.replica.live_servers
        ):
            return
        if now_s - self._earliest_s >= REFRESH_INTERVAL_S:
            self._lobby = self._placement.get_root_lobby()
        else:
            self._lobby = self._placement.select_lobby()
        self._due_s = now_s + REFRESH_INTERVAL_S
        ticket = Ticket(
            self._hello.join,
            self._join_id,
            runtime.server_index,
            self._hello.response_time_ms,
            int((now_s - self._joined_s) * 1000),
            self._hello.earlier_wait_ms,
        )
        runtime.send(self._lobby, SubmitTickets((ticket,)))

    def reset(self) -> None:
        """Record that the voter is reserved, which makes every lobby discard the ticket."""
        self._lobby, self._due_s = None, self._earliest_s

    def withdraw(self) -> None:
        """Remove the ticket, so that no cluster waits for a device that has left."""
        if self._lobby is not None:
            message = WithdrawTicket(self._hello.join.header.voter_index, self._join_id)
            lobbies = sorted({self._lobby, self._placement.get_root_lobby()})
            self._context.runtime.broadcast(lobbies, message)

    def _compute_delay_s(self) -> float:
        context, voter = self._context, self._hello.join.header.voter_index
        failure_count = context.state.get_report_count(voter)
        failure_count += max(0, context.state.get_absence_count(voter) - MAX_ABSENCE_COUNT)
        if failure_count:
            # The backoff also separates a reported voter from its accusers, who rejoin at once.
            # It ends at close, when the lobby decides who takes part in the last cluster.
            until_close_s = context.manifest.closes_at_s - context.runtime.get_wall_time_s()
            return max(0.0, min(MAX_BACKOFF_S, FIRST_BACKOFF_S * failure_count**2, until_close_s))
        return 0.0
