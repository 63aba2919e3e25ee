"""The first stage of a round: send the roster, reserve the voters and wait for their deals."""

import logging
from functools import partial
from math import inf
from typing import NamedTuple

from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.election.limits import MIN_SET_SIZE, compute_confirmation_quorum, compute_holder_count
from ruvera.errors import InvariantError, VerificationError
from ruvera.node.coordinator.confirming import Confirming
from ruvera.node.coordinator.finishing import Dissolving
from ruvera.node.coordinator.join_attestations import JoinAttestations
from ruvera.node.coordinator.messages import AttestJoins
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.lobby.messages import StartCluster, Ticket
from ruvera.node.submission import RetryingSubmitter, sign_entry
from ruvera.node.timing import (
    DEVICE_TIMEOUT_S,
    FAILURE_DETECTION_S,
)
from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.frames import ClusterReply, Deal, DissolveRequest
from ruvera.protocol.reply_checks import DealVerdicts, PublicDeal
from ruvera.protocol.roster import build_roster
from ruvera.protocol.sizes import compute_share_size
from ruvera.serialization import encode

logger = logging.getLogger(__name__)

# Both cover one TCP retransmission on a fast link. The shorter one applies while a member who is
# left out soon has another cluster, and no surge fills the queues.
# See journal/decisions/deal-grace.md.
BASE_DEAL_TIMEOUT_S = 0.4
SHORT_BASE_DEAL_TIMEOUT_S = 0.25
RESPONSE_TIME_FACTOR = 1.5
# A round trip carries TCP's initial window. A phone may send the rest of a deal at 1 Mbit/s.
INITIAL_WINDOW_BYTES = 14_000
UPLINK_BYTES_PER_S = 125_000


def compute_deal_timeout_s(
    ticket: Ticket, is_retry_quick: bool = False, deal_bytes: int = 0
) -> float:
    """Return how long after the roster a cluster waits for the deal of `ticket`.

    Each member has its own timeout, so a dropout delays a cluster little more than its deal would.
    """
    base_s = SHORT_BASE_DEAL_TIMEOUT_S if is_retry_quick else BASE_DEAL_TIMEOUT_S
    base_s += max(0, deal_bytes - INITIAL_WINDOW_BYTES) / UPLINK_BYTES_PER_S
    timeout_s = base_s + RESPONSE_TIME_FACTOR * ticket.response_time_ms / 1000
    return min(timeout_s * (1 + ticket.join.header.attempt**2), DEVICE_TIMEOUT_S)


class _ReceivedDeal(NamedTuple):
    voter: int
    age_s: float
    deal: Deal
    public: PublicDeal


class CollectingDeals(RoundStage):
    """Collects deals until every member has dealt or timed out.

    One job verifies the deals when this stage could end, and no decision precedes its result.
    """

    def __init__(
        self, cluster_round: Round, lobby: int, message: StartCluster, deals: DealCollector
    ) -> None:
        super().__init__(cluster_round)
        context = cluster_round.context
        own_index = context.runtime.server_index
        self._deals = deals
        self.roster = cluster_round.roster = encode(
            build_roster(context.electorate, message.nonce, deals.headers, message.reserve_proof)
        )
        self._tickets = {ticket.voter_index: ticket for ticket in message.tickets}
        self._pending_tickets = dict(self._tickets)
        placement = cluster_round.placement
        self._is_retry_quick = placement.traffic.is_heavy() and not placement.is_surging()
        self._quorum = compute_confirmation_quorum(deals.cluster.size)
        self._batch: list[_ReceivedDeal] = []
        self._unverified_count = 0  # In `_batch`, or in a job.
        self._deal_ages_s: dict[int, float] = {}  # The arrival of each valid deal, by voter.
        self._threshold_age_s = 0.0
        self._timer_age_s = inf
        self._dissolve_request: bytes | None = None
        other_count = compute_holder_count(context.manifest) - 1
        self._holders = (own_index, *cluster_round.placement.select_first_holders(other_count))
        self._lobby, self._nonce = lobby, message.nonce
        self._submitter = RetryingSubmitter(context)
        # The opening exists once its attestations have arrived.
        self.opening: bytes | None = None
        self.attestations: JoinAttestations | None = None

    @property
    def standbys(self) -> tuple[int, ...]:
        """The holder that the leader selects first as a successor, unless there is only one."""
        return self._holders[1:2]

    def build_request(self, voter: int) -> bytes | None:
        return self.roster if voter in self._pending_tickets else self._dissolve_request

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        if isinstance(reply, Deal) and voter in self._pending_tickets:
            if is_first_gateway:
                del self._pending_tickets[voter]
            public = self._deals.extract_public_deal(self._deals.positions[voter], reply)
            self._batch.append(_ReceivedDeal(voter, self.get_age_s(), reply, public))
            self._unverified_count += 1
            # Any server can claim a route, so only the deals of first gateways accumulate.
            if not is_first_gateway or self._dissolve_request is not None:
                self._verify_batch()

    def advance(self) -> None:
        if not self._pending_tickets:
            self._verify_batch()
        reservation = self.round.context.state.open_clusters.get(self.round.cluster_id)
        if reservation is None:
            if self.opening is None:
                self._collect_attestations()
            if self.opening is not None:
                self._submitter.submit_if_due(self.opening)
            return
        age_s = self.get_age_s()
        is_final = not self._pending_tickets or age_s >= DEVICE_TIMEOUT_S
        deal_count = len(self._deals.deals) + self._unverified_count
        can_propose = deal_count >= self._quorum and self._dissolve_request is None
        # Members of a failed gateway have come back on other gateways by then. Only dealers get
        # the request for a dissolve, so one before the first deal could only prevent the set.
        is_overdue = age_s >= FAILURE_DETECTION_S and deal_count > 0
        if not is_final and (not (can_propose or is_overdue) or self._is_deal_expected(age_s)):
            return
        if self._unverified_count:
            self._verify_batch()
        elif can_propose and (positions := self._select_set(reservation.reserved_voters)):
            # No dealer needs much longer for its confirmation than for its deal.
            timeout_s = max(FAILURE_DETECTION_S, 2 * max(self._deal_ages_s.values()))
            stage = Confirming(self.round, self._deals, positions, self._holders, timeout_s)
            self.round.enter_stage(stage)
        elif is_final or (can_propose and not reservation.reserved_voters):
            self.round.absent_voters = self._deals.list_voters_except(self._deals.deals)
            self.round.enter_stage(Dissolving(self.round))
        elif is_overdue and not self._dissolve_request:
            self._request_dissolve()

    def _verify_batch(self) -> None:
        batch, self._batch = self._batch, []
        if batch:
            job = self._deals.create_job([item.public for item in batch])
            self.round.context.runtime.run_job(job, partial(self._handle_verdicts, batch))

    def _handle_verdicts(
        self, batch: list[_ReceivedDeal], verdicts: DealVerdicts | VerificationError
    ) -> None:
        if isinstance(verdicts, VerificationError):
            raise InvariantError("verify_deals raised instead of returning an error") from verdicts
        if self.round.stage is not self:
            return
        self._unverified_count -= len(batch)
        deals = [(item.public.position, item.deal) for item in batch]
        self._deals.add_verified_deals(deals, verdicts)
        for item, result in zip(batch, verdicts.results, strict=True):
            if isinstance(result, VerificationError):
                logger.warning("dropped a deal: %s", result)
                continue
            self._pending_tickets.pop(item.voter, None)
            self._deal_ages_s.setdefault(item.voter, item.age_s)
            if self._dissolve_request is not None:
                self.round.send_request(item.voter)
        ages_s, threshold = sorted(self._deal_ages_s.values()), self._deals.cluster.threshold
        self._threshold_age_s = max(ages_s[:threshold], default=0.0)
        self._timer_age_s = inf  # The timeout may now be later than the timer that has fired.
        self.advance()

    def _collect_attestations(self) -> None:
        """Build the opening from f + 1 attestations. An amendment restarts their collection."""
        context, cluster_id = self.round.context, self.round.cluster_id
        voters = tuple(voter for voter in self._tickets if self._has_current_key(voter))
        if self.attestations is None or self.attestations.request.voter_indexes != voters:
            request = AttestJoins(self._nonce, tuple(self._deals.headers), voters)
            self.attestations = JoinAttestations(context, self.round.placement, cluster_id, request)
        if quorum := self.attestations.get_quorum():
            entry = ClusterOpened(
                cluster_id,
                self._holders[0],
                voters,
                self._holders,
                self._lobby,
                granted_keys=self.attestations.granted_keys,
                attestations=quorum,
            )
            self.opening = encode_entry(sign_entry(context, entry))
        else:
            self.attestations.request_if_due()

    def _has_current_key(self, voter: int) -> bool:
        ticket = self._tickets[voter]
        signature = ticket.join.header.signature
        return not self.round.context.electorate.is_superseded(voter, ticket.join_id, signature)

    def _request_dissolve(self) -> None:
        """Give up on the set, but keep offering the roster, since only dealers can dissolve."""
        self.round.absent_voters = self._deals.list_voters_except(self._deals.deals)
        self._dissolve_request = encode(DissolveRequest(self.round.cluster_id))
        for voter in self._tickets:
            if voter not in self._pending_tickets:
                self.round.send_request(voter)

    def _is_deal_expected(self, age_s: float) -> bool:
        context, tickets = self.round.context, self._pending_tickets.values()
        deal_bytes = self._deals.cluster.size * compute_share_size(context.manifest)
        # A late deal among the first threshold means that the servers or the network are slow for
        # all. A dissolve would then repeat the work, and the next cluster would be slower still.
        timeout_s = max(
            2 * self._threshold_age_s,
            *(compute_deal_timeout_s(item, self._is_retry_quick, deal_bytes) for item in tickets),
        )
        if age_s < timeout_s < self._timer_age_s:
            # A tick would be too coarse, since this timeout is on the path of every receipt.
            self._timer_age_s = timeout_s
            context.runtime.call_later(timeout_s - age_s, lambda: self.round.stage.advance())
        return age_s < timeout_s

    def _select_set(self, reserved_voters: tuple[int, ...]) -> tuple[int, ...] | None:
        """Return the positions of the reserved dealers with current keys and casts, if enough."""
        fixed_voters = self.round.context.state.open_clusters[self.round.cluster_id].fixed_voters
        positions = tuple(
            position
            for voter, position in self._deals.positions.items()
            if position in self._deals.deals
            and voter in (fixed_voters or reserved_voters)
            and self._has_current_key(voter)
            and not self.round.is_cast_superseded(voter)
        )
        return positions if len(positions) >= max(MIN_SET_SIZE, len(fixed_voters)) else None
