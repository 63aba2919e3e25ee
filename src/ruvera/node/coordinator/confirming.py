"""The second stage of a round: propose the set, and gather confirmations."""

import logging
from collections.abc import Sequence
from functools import partial

from ruvera.election.cluster import MemberSignature
from ruvera.election.limits import (
    SPARE_MEMBER_COUNT,
    compute_confirmation_quorum,
    compute_dissolve_quorum,
)
from ruvera.errors import InvariantError, VerificationError
from ruvera.node.coordinator.finishing import Certifying, Dissolving
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.node.timing import DEVICE_TIMEOUT_S, FLUSH_DELAY_S
from ruvera.protocol.collectors import ConfirmationCollector, DealCollector
from ruvera.protocol.frames import ClusterReply, Complaint, Confirm
from ruvera.serialization import encode

logger = logging.getLogger(__name__)


class Confirming(RoundStage):
    """Waits for the confirmation quorum, because after a certificate it is too late to dissolve.

    One job verifies the confirmations when this stage could end. No dissolve precedes its result.
    """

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
        self._batch: list[tuple[int, Confirm]] = []
        self._job_count = 0
        self._is_draft_verified = False
        self._quorum = compute_confirmation_quorum(deals.cluster.size)
        self._replication = cluster_round.replication = EvidenceReplication(
            context,
            cluster_round.placement,
            cluster_round.cluster_id,
            encode(self._draft),
            holders,
            cluster_round.list_gateways(),
        )
        cluster_round.fix_set(tuple(deals.headers[item - 1].voter_index for item in positions))
        self._replication.send_draft()
        # The proposals leave first, so that verification overlaps the members' round trip.
        context.runtime.call_later(FLUSH_DELAY_S, self._verify_draft)

    def build_request(self, voter: int) -> bytes | None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._complainers:
            return None
        return encode(self._deals.build_proposal(self._draft, position))

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        position = self._deals.positions[voter]
        if position in self._confirmations.signatures or position in self._complainers:
            return
        if isinstance(reply, Confirm):
            self._batch.append((position, reply))
            # Any server can claim a route, so only the replies of first gateways accumulate.
            if not is_first_gateway:
                self._verify_batch()
        elif isinstance(reply, Complaint) and is_first_gateway:
            self._complainers.add(position)

    def advance(self) -> None:
        confirmed = self._confirmations.signatures.keys()
        if len(confirmed) >= self._quorum:
            self._certify_set()
        elif self._job_count:
            return
        elif self._batch:
            is_late = self.get_age_s() >= min(self._reply_timeout_s, DEVICE_TIMEOUT_S)
            if is_late or self._complainers or len(confirmed) + len(self._batch) >= self._quorum:
                self._verify_batch()
        # A member whose deal came too late for the set can confirm too, but is not waited for.
        elif len((self._deals.deals.keys() | confirmed) - self._complainers) < self._quorum:
            self.round.enter_stage(Dissolving(self.round))
        elif self._is_overdue():
            self.round.absent_voters = self._deals.list_voters_except(confirmed | self._complainers)
            self.round.enter_stage(Dissolving(self.round))

    def _verify_batch(self) -> None:
        batch, self._batch = self._batch, []
        signatures = [MemberSignature(position, reply.signature) for position, reply in batch]
        self._job_count += 1
        job = self._confirmations.create_job(signatures)
        self.round.context.runtime.run_job(job, partial(self._handle_errors, batch))

    def _handle_errors(
        self,
        batch: list[tuple[int, Confirm]],
        errors: list[VerificationError | None] | VerificationError,
    ) -> None:
        if isinstance(errors, VerificationError):
            raise InvariantError("verify_set_signatures raised instead of returning") from errors
        if self.round.stage is not self:
            return
        self._job_count -= 1
        cluster = self.round.context.state.open_clusters.get(self.round.cluster_id)
        for (position, reply), error in zip(batch, errors, strict=True):
            if error is None:
                self._confirmations.add_verified_confirmation(position, reply.signature, reply.macs)
                self._complainers.discard(position)  # Its complaint followed its confirmation.
            # A member that has not yet dealt to a successor may be confirming a predecessor's set.
            elif position in self._deals.deals or (cluster is not None and cluster.epoch == 0):
                logger.warning("dropped a confirmation: %s", error)
        self.advance()

    def _is_overdue(self) -> bool:
        """Return whether to stop waiting: early, if a dissolve is safe and a retry is quick."""
        age_s = self.get_age_s()
        return age_s >= DEVICE_TIMEOUT_S or (
            age_s >= self._reply_timeout_s
            and len(self._confirmations.signatures) >= self._dissolve_quorum + SPARE_MEMBER_COUNT
        )

    def _verify_draft(self) -> None:
        self._replication.start_verification(self._handle_verdict)

    def _handle_verdict(self, is_valid: bool) -> None:
        if self.round.stage is not self:
            return
        self._is_draft_verified = is_valid
        if is_valid:
            self.advance()
        else:  # A gateway has passed on an invalid ballot.
            self.round.enter_stage(Dissolving(self.round))

    def _certify_set(self) -> None:
        if self._is_draft_verified:
            self.round.enter_stage(Certifying(self.round, self._replication, self._confirmations))
