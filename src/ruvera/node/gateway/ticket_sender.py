"""The part of a Cast that keeps its ticket in a lobby."""

from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.gateway.actions import Action, ProbeServer, SendMessage
from ruvera.node.gateway.arrival import Arrival
from ruvera.node.lobby.messages import SubmitTickets, Ticket, WithdrawTicket
from ruvera.node.lobby.placement import Placement
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S, TICKET_REFRESH_INTERVAL_S


class TicketSender:
    """Submits a ticket to a lobby of this region, and refreshes it at the root lobby."""

    def __init__(
        self, context: NodeContext, placement: Placement, cast: Arrival, actions: list[Action]
    ) -> None:
        self.joined_s = context.runtime.get_monotonic_s()
        self._context = context
        self._placement = placement
        self._cast = cast
        self._actions = actions
        self._lobby: int | None = None
        self._live_count = 0
        self._sent_s = -inf
        self._probe_due_s = inf
        self._was_routed = self._was_sent_to_root = self._is_silent = False

    def send_if_due(self, request_s: float) -> float:
        """Send the ticket if it is due, has changed, or its lobby or the link to it has failed.

        `request_s` is the time of the heartbeat that the device has not answered, or infinity.
        Return the time of the next call, unless the device or the live servers change first.
        """
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        if now_s >= self._probe_due_s:
            self._probe_due_s = inf
            if self._lobby is not None:
                self._actions.append(ProbeServer(self._lobby))
        # A roster with many vanished members cannot even dissolve, and exposes the others.
        response_time_s = self._cast.hello.response_time_ms / 1000
        silent_s = request_s + PEER_TIMEOUT_S / 2 + 2 * response_time_s
        is_changed, self._is_silent = self._is_silent != (now_s >= silent_s), now_s >= silent_s
        is_changed |= self._may_be_lost(now_s)
        if (
            is_changed
            or now_s - self._sent_s >= TICKET_REFRESH_INTERVAL_S
            or self._lobby not in context.replica.live_servers
            or self._has_root_moved()
            or (self._is_routed() and not self._was_routed)
        ):
            self._send_ticket(now_s, is_changed)
        refresh_s = self._sent_s + TICKET_REFRESH_INTERVAL_S
        return min(refresh_s, self._probe_due_s, inf if self._is_silent else silent_s)

    def handle_discard(self, lobby: int) -> None:
        """Send the ticket to the root if `lobby`, which has discarded its tickets, had it."""
        if self._lobby == lobby:
            self._send_ticket(self._context.runtime.get_monotonic_s(), is_changed=True)

    def is_cut_off(self) -> bool:
        """Return whether the link to the lobby is broken, and no other route has led to a seat."""
        waited_s = self._context.runtime.get_monotonic_s() - self.joined_s
        return self._is_routed() and waited_s >= DEVICE_TIMEOUT_S

    def reset(self) -> None:
        """Record that no lobby holds the ticket, as after a reservation."""
        self._lobby = None

    def withdraw(self) -> None:
        """Remove the ticket of a device that has left."""
        if self._lobby is not None:
            message = WithdrawTicket(self._cast.voter_index, self._cast.join_id)
            lobbies = sorted({self._lobby, self._placement.get_root_lobby()})
            self._actions += (SendMessage(lobby, message) for lobby in lobbies)
            self.reset()

    def _may_be_lost(self, now_s: float) -> bool:
        """Return whether a failed root or coordinator may have had the ticket.

        Until the lobby's handover, a copy for the root could be seated as well.
        """
        return (
            self._lobby is not None
            and now_s - self._sent_s >= self._placement.get_handover_delay_s()
            and len(self._context.replica.live_servers) < self._live_count
        )

    def _has_root_moved(self) -> bool:
        """Return whether the ticket is at a former root, which may not forward it."""
        return (
            self._was_sent_to_root
            and self._lobby != self._placement.get_root_lobby()
            and not self._placement.traffic.is_heavy()
        )

    def _is_routed(self) -> bool:
        return self._lobby in self._context.liveness.unreachable_servers

    def _send_ticket(self, now_s: float, is_changed: bool) -> None:
        runtime, cast, previous_lobby = self._context.runtime, self._cast, self._lobby
        if is_changed or now_s - self.joined_s >= TICKET_REFRESH_INTERVAL_S:
            self._lobby = self._placement.get_root_lobby()
            if is_changed and previous_lobby is not None and previous_lobby != self._lobby:
                message = WithdrawTicket(cast.voter_index, cast.join_id)
                self._actions.append(SendMessage(previous_lobby, message))
        else:
            self._lobby = self._placement.select_lobby()
        if self._sent_s == -inf:
            is_only_copy = cast.arrived_s - cast.started_s < PEER_TIMEOUT_S  # No failover fits.
        else:
            is_only_copy = self._lobby == previous_lobby
        self._sent_s, self._probe_due_s = now_s, now_s + PEER_TIMEOUT_S
        self._was_routed = self._is_routed()
        self._was_sent_to_root = self._lobby == self._placement.get_root_lobby()
        self._live_count = len(self._context.replica.live_servers)
        ticket = Ticket(
            cast.hello.join,
            cast.join_id,
            runtime.server_index,
            cast.hello.response_time_ms,
            int((now_s - self.joined_s) * 1000),
            int((self.joined_s - cast.started_s) * 1000),
            self._is_silent,
            sent_at_s=runtime.get_wall_time_s(),
            needs_claim=not is_only_copy,
        )
        self._actions.append(SendMessage(self._lobby, SubmitTickets((ticket,))))
