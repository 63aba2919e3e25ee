"""The first stage of a round: send the roster, reserve the voters and wait for their deals."""

from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.election.limits import MIN_SET_SIZE, compute_holder_count
from ruvera.node.coordinator.confirming import SPARE_MEMBER_COUNT, Confirming
from ruvera.node.coordinator.finishing import Dissolving
from ruvera.node.coordinator.round import Round, Stage
from ruvera.node.lobby.messages import StartCluster, Ticket
from ruvera.node.submission import RetryingSubmitter
from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.frames import ClusterReply, Deal
from ruvera.protocol.roster import build_roster
from ruvera.serialization import encode

BASE_GRACE_S = 0.4
RESPONSE_TIME_FACTOR = 1.5
MAX_GRACE_S = 10.0
# No further cluster can form, so a member has time to fail over to another gateway.
LAST_CLUSTER_GRACE_S = 8.0
NO_SPARE_TIMEOUT_S = 4.0
DEAL_TIMEOUT_S = 10.0


def compute_grace_s(ticket: Ticket, is_last: bool) -> float:
    """Return how long after the roster a cluster waits for the deal of `ticket`.

    Each member has its own grace, so a dropout delays a cluster no more than its deal would have.
    """
    grace_s = BASE_GRACE_S + RESPONSE_TIME_FACTOR * ticket.response_time_ms / 1000
    grace_s *= 1 + ticket.join.header.attempt**2
    return min(max(grace_s, LAST_CLUSTER_GRACE_S if is_last else 0.0), MAX_GRACE_S)


class Dealing(Stage):
    """Collects deals until every member has dealt or used up its grace."""

    is_roster = True

    def __init__(self, cluster_round: Round, message: StartCluster, deals: DealCollector) -> None:
        super().__init__(cluster_round)
        context = cluster_round.context
        own_index = context.runtime.server_index
        self._deals = deals
        self._roster = encode(build_roster(context.roll, message.nonce, deals.headers))
        self._grace_s = {
            ticket.join.header.voter_index: compute_grace_s(ticket, message.is_last)
            for ticket in message.tickets
        }
        self._quorum_age_s: float | None = None
        other_count = compute_holder_count(context.manifest) - 1
        self._holders = (
            own_index,
            *cluster_round.placement.select_holders(other_count, [own_index]),
        )
        entry = ClusterOpened(
            cluster_round.cluster_id, own_index, tuple(deals.positions), self._holders
        )
        self._opening = encode_entry(entry)
        self._submitter = RetryingSubmitter(context)

    def build_request(self, voter: int) -> bytes | None:
        return self._roster if voter in self._grace_s else None

    def handle_reply(self, voter: int, reply: ClusterReply) -> None:
        if isinstance(reply, Deal) and self._grace_s.pop(voter, None) is not None:
            self._deals.add_deal(self._deals.positions[voter], reply)

    def advance(self) -> None:
        reservation = self.round.context.state.open_clusters.get(self.round.cluster_id)
        if reservation is None:
            self._submitter.submit_if_due(self._opening)
        age_s, cluster = self.get_age_s(), self._deals.cluster
        dealer_count = len(self._deals.deals)
        if self._quorum_age_s is None and dealer_count >= cluster.threshold:
            self._quorum_age_s = age_s
        if reservation is None or (self._grace_s and age_s < self._get_deadline_s()):
            return
        positions = self._select_set(reservation.reserved_voters)
        if positions is not None and dealer_count >= cluster.threshold:
            self.round.enter_stage(Confirming(self.round, self._deals, positions, self._holders))
        elif not self._grace_s or age_s >= DEAL_TIMEOUT_S or not reservation.reserved_voters:
            self.round.absent_voters = tuple(
                voter
                for voter, position in self._deals.positions.items()
                if position not in self._deals.deals
            )
            self.round.enter_stage(Dissolving(self.round))

    def _get_deadline_s(self) -> float:
        if self._quorum_age_s is None:
            return DEAL_TIMEOUT_S
        # A slow quorum means that the servers or the network are slow for the others too.
        deadline_s = max(*self._grace_s.values(), 2 * self._quorum_age_s)
        if len(self._deals.deals) < self._deals.cluster.threshold + SPARE_MEMBER_COUNT:
            deadline_s = max(deadline_s, NO_SPARE_TIMEOUT_S)
        return min(deadline_s, DEAL_TIMEOUT_S)

    def _select_set(self, reserved_voters: tuple[int, ...]) -> tuple[int, ...] | None:
        """Return the positions of the reserved dealers, or None if too few are unexposed."""
        state, deals = self.round.context.state, self._deals
        positions = sorted(
            deals.deals.keys() & {deals.positions[voter] for voter in reserved_voters}
        )
        headers = [deals.headers[position - 1] for position in positions]
        unexposed_count = sum(
            not header.is_exposed and not state.is_exposed(header.voter_index) for header in headers
        )
        return tuple(positions) if unexposed_count >= MIN_SET_SIZE else None
