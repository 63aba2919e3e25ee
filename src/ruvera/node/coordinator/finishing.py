"""The stages that finish or dissolve a cluster, under its first coordinator or a successor."""

from msgspec.structs import replace

from ruvera.node.coordinator.messages import AttachMember
from ruvera.node.coordinator.round import Ending, Round, RoundStage
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.protocol.collectors import ConfirmationCollector, ReleaseCollector
from ruvera.protocol.frames import ClusterReply, Deal, DissolveRequest, Progress, Release
from ruvera.protocol.roster import map_positions
from ruvera.serialization import encode


class Certifying(RoundStage):
    """Withholds the certificate until a successor could finish, and holders permit a release."""

    def __init__(
        self,
        cluster_round: Round,
        replication: EvidenceReplication,
        confirmations: ConfirmationCollector,
    ) -> None:
        super().__init__(cluster_round)
        self._replication = replication
        self._confirmations = confirmations

    def advance(self) -> None:
        replication = self._replication
        if replication.is_draft_replicated and replication.permits:
            self.round.enter_stage(Releasing(self.round, replication, self._confirmations))
        else:
            draft = replication.verified_draft.draft
            voters = tuple(draft.headers[item - 1].voter_index for item in draft.positions)
            self.round.fix_set(voters)
            replication.retry_if_overdue()


class Releasing(RoundStage):
    """Sends the certificate and waits for a threshold of correct releases."""

    def __init__(
        self,
        cluster_round: Round,
        replication: EvidenceReplication,
        confirmations: ConfirmationCollector,
    ) -> None:
        super().__init__(cluster_round)
        self._confirmations = confirmations
        self._certificate = confirmations.build_certificate()
        self._replication = replication
        self._positions = map_positions(replication.verified_draft.draft.headers)
        self._releases = ReleaseCollector(replication.verified_draft, self._certificate)

    def build_request(self, voter: int) -> bytes | None:
        position = self._positions.get(voter)
        if position is None or self._releases.has_release(position):
            return None
        certificate = replace(self._certificate, permits=self._replication.permits)
        return encode(self._confirmations.attach_macs(certificate, position))

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        if isinstance(reply, Release) and voter in self._positions:
            self._releases.add_release(self._positions[voter], reply)

    def advance(self) -> None:
        if self._releases.result is not None:
            subtotal, completion = self._releases.result
            self._replication.send_completion(subtotal, encode(completion))
            self.round.enter_stage(Attesting(self.round, self._replication))


class Attesting(RoundStage):
    """Waits until the evidence is durable and attested."""

    def __init__(self, cluster_round: Round, replication: EvidenceReplication) -> None:
        super().__init__(cluster_round)
        self._replication = replication

    def advance(self) -> None:
        if entry := self._replication.build_entry():
            self.round.enter_stage(Ending(self.round, entry))
        else:
            self._replication.retry_if_overdue()


class Dissolving(RoundStage):
    """Asks every member for its Dissolve statement."""

    def __init__(self, cluster_round: Round) -> None:
        super().__init__(cluster_round)
        self.has_released_member = False
        self._request = encode(DissolveRequest(cluster_round.cluster_id))

    def build_request(self, voter: int) -> bytes | None:
        return self._request

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        self.has_released_member |= isinstance(reply, Progress) and reply.has_released
        if isinstance(reply, Deal):
            self.round.send_request(voter)  # A gateway drops a request that precedes the roster.

    def handle_unseated_voter(self, gateway: int, message: AttachMember) -> None:
        self.round.send_roster(gateway, message.join_id)
