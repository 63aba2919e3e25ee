"""The check that a roster's members still wait for a seat, before any of them deals.

A join can be in two lobbies, after a repeated ticket or a failover, but its device accepts one
roster. A roster that too few accept can neither finish nor dissolve, and exposes those who dealt.
See journal/decisions/ticket-claims.md.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from ruvera.election.limits import compute_confirmation_quorum
from ruvera.node.context import NodeContext
from ruvera.node.lobby.messages import (
    CancelRoster,
    ClaimReply,
    ClaimTickets,
    ReleaseTickets,
    StartCluster,
    Ticket,
)
from ruvera.node.timing import CLAIM_TIMEOUT_S, PROBE_DELAY_S

# Applies to each lobby, so a malicious one exhausts only its own.
MAX_CLAIM_COUNT = 500


@dataclass(slots=True)
class _Claim:
    lobby: int
    nonce: bytes
    spare_count: int
    on_granted: Callable[[], None]
    # The tickets of each gateway that has not replied.
    pending_tickets: dict[int, list[Ticket]] = field(default_factory=dict)
    join_ids_by_gateway: dict[int, tuple[bytes, ...]] = field(default_factory=dict)
    refused_voters: list[int] = field(default_factory=list)

    def list_pending_voters(self) -> list[int]:
        return [item.voter_index for group in self.pending_tickets.values() for item in group]


class TicketClaims:
    """Asks the members' gateways to lock their tickets, and cancels a roster that gets too few."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._claims: dict[bytes, _Claim] = {}
        context.runtime.subscribe(ClaimReply, self._handle_reply)

    def claim_tickets(
        self, lobby: int, message: StartCluster, on_granted: Callable[[], None]
    ) -> None:
        """Call `on_granted` once a confirmation quorum is locked, or now if no claim is needed."""
        context, tickets = self._context, message.tickets
        delay_s = abs(context.runtime.get_wall_time_s() - message.sent_at_s)
        if delay_s < PROBE_DELAY_S and not message.needs_claim:
            on_granted()
            return
        claim_count = sum(claim.lobby == lobby for claim in self._claims.values())
        if message.nonce in self._claims or claim_count >= MAX_CLAIM_COUNT:
            return
        quorum = compute_confirmation_quorum(len(tickets))
        claim = _Claim(lobby, message.nonce, len(tickets) - quorum, on_granted)
        self._claims[claim.nonce] = claim
        for ticket in tickets:
            claim.pending_tickets.setdefault(ticket.gateway, []).append(ticket)
        for gateway, group in claim.pending_tickets.items():
            join_ids = claim.join_ids_by_gateway[gateway] = tuple(item.join_id for item in group)
            context.runtime.send(gateway, ClaimTickets(claim.nonce, join_ids))
        context.runtime.call_later(PROBE_DELAY_S, lambda: self._probe_gateways(claim))
        context.runtime.call_later(CLAIM_TIMEOUT_S, lambda: self._handle_timeout(claim))

    def _handle_reply(self, sender: int, reply: ClaimReply) -> None:
        claim = self._claims.get(reply.nonce)
        if claim is None:
            return
        for ticket in claim.pending_tickets.pop(sender, ()):
            if ticket.join_id in reply.refused_join_ids:
                claim.refused_voters.append(ticket.voter_index)
        if len(claim.refused_voters) > claim.spare_count:
            self._cancel_roster(claim)
        elif len(claim.refused_voters) + len(claim.list_pending_voters()) <= claim.spare_count:
            self._claims.pop(claim.nonce).on_granted()

    def _probe_gateways(self, claim: _Claim) -> None:
        """Find broken links, so that the next claim is routed around them."""
        for gateway in claim.pending_tickets:
            self._context.liveness.probe_server(gateway)

    def _handle_timeout(self, claim: _Claim) -> None:
        if self._claims.get(claim.nonce) is claim:
            claim.refused_voters += claim.list_pending_voters()
            self._cancel_roster(claim)

    def _cancel_roster(self, claim: _Claim) -> None:
        del self._claims[claim.nonce]
        runtime = self._context.runtime
        for gateway, join_ids in claim.join_ids_by_gateway.items():
            runtime.send(gateway, ReleaseTickets(claim.nonce, join_ids))
        runtime.send(claim.lobby, CancelRoster(claim.nonce, tuple(claim.refused_voters)))
