"""The second stage of a round: propose the set, and gather confirmations or reports."""

from collections import Counter
from collections.abc import Sequence

from ruvera.election.limits import compute_confirmation_quorum, compute_dissolve_quorum
from ruvera.errors import VerificationError
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.coordinator.finishing import Certifying, Dissolving
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.node.lobby.rule import SPARE_COUNT
from ruvera.node.timing import DEVICE_TIMEOUT_S, FLUSH_DELAY_S, PEER_TIMEOUT_S
from ruvera.protocol.collectors import ConfirmationCollector, DealCollector
from ruvera.protocol.frames import ClusterReply, Complaint, Confirm, Report
from ruvera.serialization import encode

# A dissolve names the most reported dealer, and every other one with this many reports.
MIN_REPORT_COUNT = 2


class Confirming(RoundStage):
    """Waits for the confirmation quorum, because after a certificate it is too late to dissolve."""

    def __init__(
        self,
        cluster_round: Round,
        deals: DealCollector,
        positions: tuple[int, ...],
        holders: Sequence[int],
        reply_timeout_s: float,
    ) -> None:
        super().__init__(cluster_round)
        context = cluster_round.context
        self._deals = deals
        self._reply_timeout_s = reply_timeout_s
        self._dissolve_quorum = compute_dissolve_quorum(deals.cluster.size)
        self._draft = deals.build_draft(positions)
        self._confirmations = ConfirmationCollector(deals.cluster, positions)
        self._complainers: set[int] = set()
        self._reports: dict[int, int] = {}
        self._quorum = compute_confirmation_quorum(deals.cluster.size)
        self._replication = cluster_round.replication = EvidenceReplication(
            context, cluster_round.placement, cluster_round.cluster_id, encode(self._draft), holders
        )
        self._replication.send_draft()
        # The commit overlaps the members' round trip. `Certifying` repeats a lost submission.
        self._prover = ExposureProver(context, cluster_round.cluster_id, self._draft)
        self._prover.submit_if_needed()
        # The proposals leave first, so that verification overlaps the members' round trip.
        context.runtime.call_later(FLUSH_DELAY_S, self._verify_draft)

    def build_request(self, voter: int) -> bytes | None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._reports:
            return None
        if position in self._complainers:
            return encode(self._deals.build_dealer_commitments(self._draft, position))
        return encode(self._deals.build_proposal(self._draft, position))

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._reports:
            return
        match reply:
            case Confirm():
                self._add_confirmation(position, reply)
            case Complaint() if is_first_gateway and position not in self._complainers:
                self._complainers.add(position)
                self.round.send_request(voter)
            case Report() if is_first_gateway and reply.position in self._draft.positions:
                self._reports[position] = reply.position

    def advance(self) -> None:
        confirmed = self._confirmations.signatures.keys()
        # A member whose deal came too late for the set can confirm too, but is not waited for.
        possible_count = len((self._deals.deals.keys() | confirmed) - self._reports.keys())
        if len(confirmed) >= self._quorum:
            self._certify_set()
        elif possible_count < self._quorum:
            # The remaining reports may name further dealers, each of whom would cost a dissolve.
            if possible_count == len(confirmed) or self.get_age_s() >= PEER_TIMEOUT_S:
                self._dissolve_cluster(self._list_reported_positions())
        elif self._is_overdue():
            self.round.absent_voters = self._deals.list_voters_except({*confirmed, *self._reports})
            self._dissolve_cluster(self._list_reported_positions())

    def _add_confirmation(self, position: int, reply: Confirm) -> None:
        try:
            self._confirmations.add_confirmation(position, reply.signature, reply.macs)
        except VerificationError:
            # A member that has not yet dealt to a successor may be confirming a predecessor's set.
            cluster = self.round.context.state.open_clusters.get(self.round.cluster_id)
            if position in self._deals.deals or (cluster is not None and cluster.epoch == 0):
                raise

    def _is_overdue(self) -> bool:
        """Return whether to stop waiting: early, if a dissolve is safe and a retry is quick."""
        age_s = self.get_age_s()
        return age_s >= DEVICE_TIMEOUT_S or (
            age_s >= self._reply_timeout_s
            and len(self._confirmations.signatures) >= self._dissolve_quorum + SPARE_COUNT
            and self.has_companions()
        )

    def _verify_draft(self) -> None:
        try:
            _ = self._replication.verified_draft
        except VerificationError:
            # A gateway passed on an invalid ballot, which would otherwise spoil the next cluster.
            election_key = self.round.context.state.election_key
            if self.round.stage is self and election_key is not None:
                self._dissolve_cluster(self._deals.list_invalid_ballots(election_key))

    def _certify_set(self) -> None:
        self._verify_draft()
        if self.round.stage is self:
            self.round.enter_stage(
                Certifying(self.round, self._replication, self._confirmations, self._prover)
            )

    def _list_reported_positions(self) -> list[int]:
        return [
            position
            for rank, (position, count) in enumerate(Counter(self._reports.values()).most_common())
            if rank == 0 or count >= MIN_REPORT_COUNT
        ]

    def _dissolve_cluster(self, reported_positions: list[int]) -> None:
        self.round.reported_voters = tuple(
            self._deals.headers[position - 1].voter_index for position in reported_positions
        )
        self.round.enter_stage(Dissolving(self.round))
