"""Sends a lobby's rosters to their coordinators, and decides whether their tickets need a claim."""

from collections import Counter
from typing import NamedTuple

from ruvera.election.limits import compute_confirmation_quorum
from ruvera.node.context import NodeContext
from ruvera.node.lobby.cluster_watch import ClusterWatch
from ruvera.node.lobby.fault_watch import FaultWatch
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.lobby.tickets import MAX_TICKET_COUNT
from ruvera.node.timing import LOBBY_TIMEOUT_S, PEER_TIMEOUT_S, TICKET_LIFETIME_S

# A cancelled roster leaves no trace in the ledger. A ticket whose claims keep failing is therefore
# seated without one, and its cluster records the absence.
MAX_REFUSED_CLAIM_COUNT = 2


class LastRosterLimits(NamedTuple):
    """How long a last roster waits for a late deal, and whether another roster could follow it.

    Without `may_retry`, one still could after a dissolve within `retry_timeout_s`.
    """

    deal_timeout_s: float = 0.0
    may_retry: bool = False
    retry_timeout_s: float = 0.0


class RosterSender:
    """Selects each roster's coordinator, and records the roster in `clusters`."""

    def __init__(
        self, context: NodeContext, placement: Placement, faults: FaultWatch, clusters: ClusterWatch
    ) -> None:
        self._context = context
        self._runtime = context.runtime
        self._placement = placement
        self._faults = faults
        self._clusters = clusters
        self._refused_claim_counts: Counter[bytes] = Counter()  # by join ID

    def send_roster(self, roster: list[WaitingVoter], limits: LastRosterLimits | None) -> None:
        """Ask a coordinator to start a cluster of `roster`. Only a last roster has `limits`."""
        is_last = limits is not None
        deal_timeout_s, may_retry, retry_timeout_s = limits or LastRosterLimits()
        tickets = tuple(voter.ticket for voter in roster)
        barred = self._context.state.failed_reservations.find_barred_coordinators(
            ticket.voter_index for ticket in tickets
        )
        barred.update(self._clusters.list_failing_coordinators())
        gateways = [ticket.gateway for ticket in tickets]
        coordinator = self._placement.select_coordinator(
            gateways, barred, is_last and not may_retry
        )
        nonce = self._runtime.rng.randbytes(32)
        self._clusters.record_roster(roster, coordinator, nonce)
        refused_count = max(self._refused_claim_counts[ticket.join_id] for ticket in tickets)
        may_cancel = refused_count < MAX_REFUSED_CLAIM_COUNT
        sent_at_s, needs_claim = self._runtime.get_wall_time_s(), self._needs_claim(roster)
        message = StartCluster(
            nonce,
            tickets,
            is_last,
            sent_at_s,
            may_cancel,
            needs_claim,
            int(1000 * deal_timeout_s),
            may_retry,
            int(1000 * retry_timeout_s),
        )
        self._runtime.send(coordinator, message)

    def record_refused_claim(self, join_id: bytes) -> None:
        """Count a roster that was cancelled because the claim of `join_id` failed."""
        if len(self._refused_claim_counts) >= MAX_TICKET_COUNT:
            self._refused_claim_counts.clear()
        self._refused_claim_counts[join_id] += 1

    def _needs_claim(self, roster: list[WaitingVoter]) -> bool:
        """Return whether `roster` depends on joins that may have left or have another seat."""
        now_s = self._runtime.get_monotonic_s()
        last_loss_s = max(self._faults.last_departure_s, self._clusters.last_lost_roster_s)
        quorum = compute_confirmation_quorum(len(roster))
        certain_count = sum(
            voter.needs_claim_until_s <= now_s < voter.cast_s + LOBBY_TIMEOUT_S - PEER_TIMEOUT_S
            for voter in roster
        )
        return now_s - last_loss_s < TICKET_LIFETIME_S or certain_count < quorum
