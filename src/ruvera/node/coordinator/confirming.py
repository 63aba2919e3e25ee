"""The second stage of a round: propose the set, and gather confirmations or reports."""

from collections import Counter
from collections.abc import Sequence

from ruvera.errors import VerificationError
from ruvera.node.coordinator.finishing import Certifying, Dissolving
from ruvera.node.coordinator.round import Round, Stage
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.protocol.collectors import ConfirmationCollector, DealCollector
from ruvera.protocol.frames import ClusterReply, Complaint, Confirm, Report
from ruvera.serialization import encode

# Members can still vanish between confirming and releasing, when it is too late to dissolve.
SPARE_MEMBER_COUNT = 2
SPARE_GRACE_S = 3.0
CONFIRM_TIMEOUT_S = 12.0
# A dissolve names the most reported dealer, and every other one with this many reports.
MIN_REPORT_COUNT = 2


class Confirming(Stage):
    """Waits for a threshold of confirmations, with spare ones where they can be had."""

    def __init__(
        self,
        cluster_round: Round,
        deals: DealCollector,
        positions: tuple[int, ...],
        holders: Sequence[int],
    ) -> None:
        super().__init__(cluster_round)
        context = cluster_round.context
        self._deals = deals
        self._draft = deals.build_draft(positions)
        self._confirmations = ConfirmationCollector(deals.cluster, positions)
        self._complainers: set[int] = set()
        self._reports: dict[int, int] = {}
        self._quorum_age_s: float | None = None
        self._replication = cluster_round.replication = EvidenceReplication(
            context, cluster_round.placement, cluster_round.cluster_id, encode(self._draft), holders
        )
        self._replication.send_draft()
        # The proposals leave first, so that verification overlaps the members' round trip.
        context.runtime.call_later(0.002, self._verify_draft)

    def build_request(self, voter: int) -> bytes | None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._reports:
            return None
        if position in self._complainers:
            return encode(self._deals.build_dealer_commitments(self._draft, position))
        return encode(self._deals.build_proposal(self._draft, position))

    def handle_reply(self, voter: int, reply: ClusterReply) -> None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._reports:
            return
        match reply:
            case Confirm():
                self._confirmations.add_confirmation(position, reply.signature, reply.macs)
            case Complaint() if position not in self._complainers:
                self._complainers.add(position)
                self.round.send_request(voter)
            case Report() if reply.position in self._draft.positions:
                self._reports[position] = reply.position

    def advance(self) -> None:
        age_s, cluster = self.get_age_s(), self._deals.cluster
        confirmed = self._confirmations.signatures
        if self._quorum_age_s is None and len(confirmed) >= cluster.threshold:
            self._quorum_age_s = age_s
        have_dealers_answered = self._deals.deals.keys() <= confirmed.keys() | self._reports.keys()
        # After a report, the set is certified only with the spare confirmations.
        max_report_count = cluster.size - cluster.threshold - SPARE_MEMBER_COUNT
        if len(confirmed) >= cluster.threshold + SPARE_MEMBER_COUNT:
            self._certify_set()
        elif len(self._reports) > max_report_count or (self._reports and have_dealers_answered):
            self._dissolve_cluster()
        elif self._quorum_age_s is None:
            if age_s >= CONFIRM_TIMEOUT_S:
                self._dissolve_cluster()
        elif age_s >= self._quorum_age_s + SPARE_GRACE_S or have_dealers_answered:
            if self._reports:
                self._dissolve_cluster()
            else:
                self._certify_set()

    def _verify_draft(self) -> None:
        try:
            _ = self._replication.verified_draft
        except VerificationError:
            # A gateway passed on an invalid join.
            if self.round.stage is self:
                self._dissolve_cluster()

    def _certify_set(self) -> None:
        self._verify_draft()
        if self.round.stage is self:
            self.round.enter_stage(Certifying(self.round, self._replication, self._confirmations))

    def _dissolve_cluster(self) -> None:
        report_counts = Counter(self._reports.values()).most_common()
        self.round.reported_voters = tuple(
            self._deals.headers[position - 1].voter_index
            for rank, (position, count) in enumerate(report_counts)
            if rank == 0 or count >= MIN_REPORT_COUNT
        )
        self.round.enter_stage(Dissolving(self.round))
