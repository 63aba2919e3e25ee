"""A successor's first stage: poll the members, then resume, finish or dissolve the cluster."""

from contextlib import suppress
from statistics import median_low

from msgspec.structs import replace

from ruvera.election.limits import (
    MAX_CLUSTER_SIZE,
    MIN_ACCOMPLICE_COUNT,
    MIN_SET_SIZE,
    compute_confirmation_quorum,
    compute_dissolve_quorum,
)
from ruvera.errors import VerificationError
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.finishing import Attesting, Certifying, Dissolving
from ruvera.node.coordinator.messages import AttachMember
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.coordinator.standby import RecoveredRoster
from ruvera.node.evidence.copies import read_evidence
from ruvera.node.evidence.fetcher import REQUEST_TIMEOUT_S, EvidenceFetcher, Search
from ruvera.node.evidence.messages import EvidenceResponse
from ruvera.node.evidence.permits import is_set_releasable
from ruvera.node.evidence.replication import EvidenceReplication
from ruvera.node.evidence.store import EvidenceStore, verify_cluster_draft
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S
from ruvera.protocol.collectors import ConfirmationCollector
from ruvera.protocol.frames import ClusterReply, Deal, MemberSignatures, Poll, Progress
from ruvera.protocol.roster import Cluster, build_roster, map_positions
from ruvera.serialization import encode

# A dissolve and a second cluster take over twice as long, so a successor that may still finish
# waits this long after the latest answer.
POLL_IDLE_S = 0.7
# Gateways attach their members first. Members whom a lobby has seated again can decline an adopted
# cluster's roster only until their other cluster ends.
FIRST_BROADCAST_AGE_S = 0.2
# A search may ask every server, so it is repeated no sooner than its requests time out.
SEARCH_INTERVAL_S = REQUEST_TIMEOUT_S
# A member that can return has noticed its gateway's failure and reconnected well within this time.
POLL_TIMEOUT_S = 8.0
# A slower member needs three more round trips to reconnect than its deal's timeout allows, so a
# resumed cluster would wait in vain.
MAX_RESPONSE_TIME_MS = 200


class Polling(RoundStage):
    """Takes a step only if the members who answered can complete it.

    A certificate that too few can release, or a dissolve that too few can sign, would split the
    members so that neither succeeds, and expose them all.
    """

    def __init__(
        self,
        cluster_round: Round,
        fetcher: EvidenceFetcher,
        store: EvidenceStore,
        holders: tuple[int, ...],
        roster: RecoveredRoster | None = None,
    ) -> None:
        super().__init__(cluster_round)
        if roster is not None:
            context, start = cluster_round.context, roster.start
            headers = roster.deals.headers
            frame = encode(
                build_roster(context.electorate, start.nonce, headers, start.reserve_proof)
            )
            cluster_round.roster = frame
            cluster_round.rosters.add_roster(cluster_round.cluster_id, frame)
        self._recovered_roster = roster
        self._fetcher = fetcher
        self._store = store
        self._holders = holders
        self._request = encode(Poll(cluster_round.cluster_id))
        self._answers: dict[int, Progress] = {}
        self._unreleased_voters: set[int] = set()
        # A gateway may forge an answer, so a voter can have several unverified confirmations.
        self._signatures: list[tuple[int, bytes]] = []
        # The unverified signatures of the certificates on which members have released.
        self._certificates: list[MemberSignatures] = []
        self._last_answer_age_s = 0.0
        self._recovered: tuple[EvidenceReplication, ConfirmationCollector] | None = None
        self._is_searching = False
        self._next_search_age_s = 0.0
        self._next_broadcast_age_s = FIRST_BROADCAST_AGE_S
        self._has_broadcast = False

    def build_request(self, voter: int) -> bytes | None:
        return self._request

    def handle_reply(self, voter: int, reply: ClusterReply, is_first_gateway: bool) -> None:
        if isinstance(reply, Deal):
            self.round.send_request(voter)  # The member had no roster, so it has missed the poll.
        if not isinstance(reply, Progress):
            return
        if voter not in self._answers and len(self._answers) < MAX_CLUSTER_SIZE:
            self._last_answer_age_s = self.get_age_s()
        if not reply.has_released:
            self._unreleased_voters.add(voter)
        if voter not in self._answers or reply.has_released:
            self._answers[voter] = reply
        if reply.certificate_signatures and reply.certificate_signatures not in self._certificates:
            self._certificates.append(reply.certificate_signatures)
        if reply.confirmation is not None:
            self._signatures.append((voter, reply.confirmation))
            if self._recovered is not None:
                _add_confirmations(*self._recovered, self._signatures[-1:])

    def handle_unseated_voter(self, gateway: int, message: AttachMember) -> None:
        self.round.send_roster(gateway, message.join_id)

    def advance(self) -> None:
        idle_s = self.get_age_s() - self._last_answer_age_s
        may_count = self.round.context.may_count_ballots
        if self._recovered is None:
            self._search_draft()
        elif may_count and self._may_finish(*self._recovered, idle_s):
            replication, confirmations = self._recovered
            self.round.replication = replication
            replication.send_draft()
            self.round.enter_stage(Certifying(self.round, replication, confirmations))
            return
        is_idle = idle_s >= POLL_IDLE_S
        may_broadcast = is_idle or not self._has_broadcast
        if may_count and self._recovered_roster is not None and self._can_resume():
            self._resume_dealing(self._recovered_roster)
        elif (self._can_dissolve() and (is_idle or self._is_certificate_impossible())) or (
            self.get_age_s() >= POLL_TIMEOUT_S and self._has_unreleased_quorum()
        ):
            self.round.enter_stage(Dissolving(self.round))
        elif may_broadcast and self.get_age_s() >= self._next_broadcast_age_s:
            age_s = self.get_age_s()
            # A broadcast restarts the gateways' ATTACH_INTERVAL_S, so the gaps must be longer.
            gap_s = max(age_s, PEER_TIMEOUT_S) + PEER_TIMEOUT_S
            self._next_broadcast_age_s = age_s + min(gap_s, DEVICE_TIMEOUT_S)
            self._has_broadcast = True
            if not self._holders:  # The cluster was adopted, so no gateway attaches its voters.
                self.round.rosters.broadcast_roster(self.round.cluster_id)

    def _has_unreleased_quorum(self) -> bool:
        """Return whether a dissolve quorum of the opening's voters have each denied a release.

        No forged answer can hide these, or change the size of the opening.
        """
        context = self.round.context
        cluster = context.state.open_clusters.get(self.round.cluster_id)
        if cluster is None or cluster.opening is None:
            return False
        voters = cluster.opening.voter_indexes
        quorum = compute_dissolve_quorum(max(len(voters), MIN_SET_SIZE))
        return len(self._unreleased_voters.intersection(voters)) >= quorum

    def _can_resume(self) -> bool:
        """Return whether a new set can be proposed, with a dissolve to fall back on."""
        return not self._signatures and not self.round.dissolve_signatures and self._can_dissolve()

    def _resume_dealing(self, roster: RecoveredRoster) -> None:
        """Send the roster again. A device answers it with its stored deal."""
        own_index, start = self.round.context.runtime.server_index, roster.start
        tickets = tuple(
            replace(item, response_time_ms=min(item.response_time_ms, MAX_RESPONSE_TIME_MS))
            for item in start.tickets
        )
        start = replace(start, tickets=tickets)
        self.round.restrict_members(start.tickets)
        self.round.enter_stage(CollectingDeals(self.round, own_index, start, roster.deals))

    def _may_finish(
        self, replication: EvidenceReplication, confirmations: ConfirmationCollector, idle_s: float
    ) -> bool:
        state, draft = self.round.context.state, replication.verified_draft
        count = len(confirmations.signatures)
        # No holder would sign a permit for any other set.
        is_releasable = is_set_releasable(state, self.round.cluster_id, draft.draft)
        if not is_releasable or not self._can_certify(draft.cluster, count, idle_s):
            return False
        # The signatures of members who have since vanished are in the predecessor's certificate.
        quorum = compute_confirmation_quorum(draft.cluster.size)
        while self._certificates and len(confirmations.signatures) < quorum:
            with suppress(VerificationError):
                confirmations.add_certificate(self._certificates.pop())
        return len(confirmations.signatures) >= quorum

    def _count_releases(self) -> int:
        return sum(answer.has_released for answer in self._answers.values())

    def _can_certify(self, cluster: Cluster, count: int, idle_s: float) -> bool:
        """Return whether to certify the set that `count` members of `cluster` have confirmed."""
        quorum = compute_confirmation_quorum(cluster.size)
        if count >= quorum:
            return True
        # More releases than the tolerated liars show that a predecessor had the quorum. Repeating
        # its certificate is then the only way to end a cluster that cannot dissolve.
        return (
            count >= cluster.threshold
            and self._count_releases() > quorum - cluster.threshold
            and idle_s >= POLL_IDLE_S
            and not self._can_dissolve()
        )

    def _is_certificate_impossible(self) -> bool:
        """Return whether no holder has the draft, or too many members have not confirmed."""
        answers = self._answers.values()
        if self._recovered is None and self._next_search_age_s > 0:
            return not any(answer.has_released for answer in answers)
        member_count = median_low(answer.member_count for answer in answers)
        possible_count = member_count - sum(answer.confirmation is None for answer in answers)
        return possible_count < compute_confirmation_quorum(member_count)

    def _can_dissolve(self) -> bool:
        answers = self._answers.values()
        if not answers:
            return False
        signer_count = len(self.round.dissolve_signatures)
        signer_count += sum(not answer.has_released for answer in answers)
        member_count = median_low(answer.member_count for answer in answers)
        return signer_count >= compute_dissolve_quorum(member_count)

    def _search_draft(self) -> None:
        answers = self._answers.values()
        if (
            self._is_searching
            or self.get_age_s() < self._next_search_age_s
            or len(self._signatures) < MIN_ACCOMPLICE_COUNT
        ):
            return
        context = self.round.context
        candidates = [holder for holder in self._holders if holder in context.replica.live_servers]
        if self._next_search_age_s > 0 and any(answer.has_released for answer in answers):
            # The draft exists, perhaps only on a server that replaced a slow holder.
            candidates = list(context.replica.live_servers)
        self._is_searching = True
        self._fetcher.start_search(
            Search(self.round.cluster_id, candidates, self._accept_draft, self._end_search)
        )

    def _end_search(self) -> None:
        self._is_searching = False
        self._next_search_age_s = self.get_age_s() + SEARCH_INTERVAL_S

    def _accept_draft(self, response: EvidenceResponse) -> bool:
        if response.draft is None:
            return False
        try:
            replication = _create_replication(
                self.round, self._store, response.draft, self._holders
            )
        except VerificationError:
            return False
        draft = replication.verified_draft
        confirmations = ConfirmationCollector(draft.cluster, draft.draft.positions)
        _add_confirmations(replication, confirmations, self._signatures)
        if len(confirmations.signatures) < MIN_ACCOMPLICE_COUNT:
            return False  # A holder can build a valid draft of a set that was never proposed.
        self._recovered = replication, confirmations
        self._end_search()
        return True


def resume_attesting(cluster_round: Round, store: EvidenceStore) -> Attesting | None:
    """Return the last stage if this server holds the complete evidence, which needs no member."""
    context, cluster_id = cluster_round.context, cluster_round.cluster_id
    stored = read_evidence(context.storage, cluster_id, None, None)
    if stored.draft is None or stored.completion is None or not context.may_count_ballots:
        return None
    holders = context.state.open_clusters[cluster_id].holders
    try:
        replication = _create_replication(cluster_round, store, stored.draft, holders)
        subtotal = replication.verified_draft.verify_completion(stored.completion)
    except VerificationError:
        return None
    if not is_set_releasable(context.state, cluster_id, replication.verified_draft.draft):
        return None
    cluster_round.replication = replication
    replication.send_draft()
    replication.send_completion(subtotal, stored.completion)
    return Attesting(cluster_round, replication)


def _create_replication(
    cluster_round: Round, store: EvidenceStore, draft: bytes, holders: tuple[int, ...]
) -> EvidenceReplication:
    """Return the replication of a predecessor's `draft`, or raise VerificationError."""
    context, cluster_id = cluster_round.context, cluster_round.cluster_id
    verified_draft = store.find_verified_draft(cluster_id, draft) or verify_cluster_draft(
        context, cluster_id, draft
    )
    replication = EvidenceReplication(context, cluster_round.placement, cluster_id, draft, holders)
    replication.verified_draft = verified_draft
    return replication


def _add_confirmations(
    replication: EvidenceReplication,
    confirmations: ConfirmationCollector,
    signatures: list[tuple[int, bytes]],
) -> None:
    positions = map_positions(replication.verified_draft.draft.headers)
    for voter, signature in signatures:
        if voter in positions:
            with suppress(VerificationError):
                confirmations.add_confirmation(positions[voter], signature)
