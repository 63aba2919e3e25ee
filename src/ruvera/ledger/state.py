"""The election state after a prefix of the ledger, and the effect of each accepted entry."""

from array import array
from collections import Counter
from collections.abc import Iterable
from copy import copy
from enum import Enum
from typing import NamedTuple

from ruvera.crypto.elgamal import encode_ciphertexts
from ruvera.crypto.group import Point
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import Dealing, JointKey, combine_dealings, combine_decryption_shares
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog
from ruvera.election.entries import (
    ENTRY_VERSION,
    AbortRequested,
    ClosePrepared,
    ClusterAborted,
    ClusterOpened,
    ClusterReassigned,
    DealerAccused,
    DecryptionShared,
    DowntimeReported,
    ElectionClosed,
    ElectionOpened,
    Entry,
    GraceEnded,
    GraceStarted,
    KeyDealt,
    KeyShareConfirmed,
    Recovered,
    RosterRecorded,
    SubtotalCommitted,
    TermStarted,
    Verdict,
    is_signed_by_coordinator,
)
from ruvera.election.limits import MAX_CLUSTER_SIZE, compute_closing_quorum
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.ledger.outages import Outage, OutageLog, compute_grace_end_s
from ruvera.ledger.suspensions import (
    DISSOLVE_SCORE,
    STALL_SCORE,
    SUBTOTALS_PER_DISCOUNT,
    FailureScores,
)
from ruvera.ledger.totals import EncryptedTotal, TurnoutHistogram

MAX_INCIDENT_COUNT = 255
# A malicious server can open and abort clusters of voters who never joined. The budgets of f
# servers cover one in this many voters, so sets can still be balanced. The exposures of the voters
# in a recorded roster need no budget.
VOTERS_PER_BUDGETED_INCIDENT = 25
# An abort names the most reported dealers first. Any others are reported in their next cluster.
MAX_REPORTS_PER_ABORT = 4

_MUTABLE_TYPES = (
    dict,
    list,
    set,
    array,
    bytearray,
    AmendmentLog,
    OutageLog,
    EncryptedTotal,
    TurnoutHistogram,
)


class Phase(Enum):
    """OPEN means that the key is ready; the election clock has the voting period."""

    KEY_GENERATION = "key_generation"
    OPEN = "open"
    CLOSED = "closed"
    DECRYPTED = "decrypted"


class OpenCluster(NamedTuple):
    """A cluster that is neither committed nor aborted. `epoch` counts its reassignments.

    An adopted cluster has no `opening`. `opening_leader` is the leader that admitted that entry.
    `joined_voters` is empty until the roster is recorded.
    """

    coordinator: int
    epoch: int
    reserved_voters: tuple[int, ...] = ()
    holders: tuple[int, ...] = ()
    opening: ClusterOpened | None = None
    opening_leader: int = 0
    joined_voters: tuple[int, ...] = ()


class Recovery(NamedTuple):
    """An accepted Recovered entry, and the servers whose operators authorized it."""

    ledger_index: int
    signers: tuple[int, ...]


class ElectionState:
    """A deterministic function of the manifest and the entries. Only `apply_entry` modifies it.

    Every `voter_index` argument must be less than `amendments.index_count`.
    """

    def __init__(self, manifest: Manifest) -> None:
        self.manifest = manifest
        self.size = 0
        self.phase = Phase.KEY_GENERATION
        # Version 1 entries have weaker rules, so a ledger never returns to them.
        self.min_entry_version = min(manifest.version, ENTRY_VERSION)
        self.amendments = AmendmentLog(manifest)
        self.amendment_indexes = array("I")
        self._term = 0
        self.recoveries: list[Recovery] = []

        self.dealings: dict[int, Dealing] = {}
        self.disqualified_dealers: set[int] = set()
        self.confirmed_servers: set[int] = set()
        self.election_key: Point | None = None
        self.opened_index: int | None = None

        self.open_clusters: dict[bytes, OpenCluster] = {}
        self.abort_requests: dict[bytes, AbortRequested] = {}
        # These three cover the clusters that have a version 2 ClusterOpened entry.
        self.opening_counts: Counter[int] = Counter()  # the open ones, by first coordinator
        self.abort_count = 0
        self._failure_scores = FailureScores(manifest.fault_limit)
        self.subtotal_indexes = array("I")
        self.ballot_count = 0
        self.turnout = TurnoutHistogram(manifest)
        self.encrypted_total = EncryptedTotal(manifest.slot_count)
        self._cluster_end_indexes: dict[bytes, int] = {}

        self._reserving_clusters: dict[int, bytes] = {}
        self._receipt_indexes = array("i", [-1]) * manifest.roll_size
        self._exposure_counts = bytearray(manifest.roll_size)
        self._absence_counts = bytearray(manifest.roll_size)
        self._report_counts = bytearray(manifest.roll_size)
        # By the server that is responsible, and the kind of count.
        self._incident_totals: Counter[tuple[int, str]] = Counter()

        self.outage_log = OutageLog(manifest)
        self.grace_started_index: int | None = None
        self.grace_ended_index: int | None = None
        self.grace_ended_at_s: float | None = None
        # The counted ballots of the clusters that opened in the grace.
        self.grace_ballot_count = 0
        self._grace_clusters: set[bytes] = set()

        self.prepared_term: int | None = None
        self.closed_index: int | None = None
        self.decryption_shares: dict[int, bytes] = {}
        self.counts: tuple[int, ...] | None = None
        self.decryption_error: str | None = None

    @property
    def leader(self) -> int:
        """The owner of the latest term, whichever leader its TermStarted entry names."""
        return self._term % self.manifest.server_count

    @property
    def closes_at_s(self) -> float:
        """The closing time after all extensions."""
        return self.amendments.closes_at_s

    @property
    def outages(self) -> list[Outage]:
        """The periods, from the opening to the end of the grace, in which the ledger was down."""
        return self.outage_log.outages

    @property
    def suspended_servers(self) -> frozenset[int]:
        """The servers, at most 2f, that may be neither a lobby nor a coordinator."""
        return self._failure_scores.suspended_servers

    @property
    def is_total_final(self) -> bool:
        """Whether the grace and every cluster have ended, so that no subtotal can follow."""
        return self.grace_ended_index is not None and not self.open_clusters

    @property
    def closing_quorum(self) -> int:
        """How many servers sign each closing phase. After a recovery, how many of its signers.

        That is a bare majority only if few more recovered, so any two quorums still share an
        honest server.
        """
        manifest = self.manifest
        if not self.recoveries:
            return compute_closing_quorum(manifest)
        signer_count = len(self.recoveries[-1].signers)
        return max(manifest.majority, signer_count // 2 + manifest.fault_limit + 1)

    def compute_grace_end_s(self, unreported_outages: Iterable[Outage] = ()) -> float:
        """Return the Unix time at which the grace ends, unless it is paused or extended again."""
        outages = [*self.outages, *unreported_outages]
        return compute_grace_end_s(self.closes_at_s, self.manifest.grace_s, outages)

    def compute_closing_root(self) -> bytes:
        """Return a digest of every value that the result depends on."""
        return hash_fields(
            "closing-root",
            self.election_key.encode() if self.election_key else b"",
            encode_ciphertexts(self.encrypted_total.get_ciphertexts()),
            self.ballot_count,
            self.amendments.member_count,
        )

    def get_joint_key(self) -> JointKey | None:
        """Return the key of the current dealer set, or None while that set is incomplete."""
        if len(self.dealings) < self.manifest.majority:
            return None
        return combine_dealings(tuple(self.dealings.values()))

    def get_reserving_cluster(self, voter_index: int) -> bytes | None:
        """Return the ID of the open cluster that reserves the voter, if any."""
        return self._reserving_clusters.get(voter_index)

    def get_receipt_index(self, voter_index: int) -> int | None:
        """Return the ledger index of the subtotal that counts the voter, if any."""
        index = self._receipt_indexes[voter_index]
        return index if index >= 0 else None

    def get_cluster_end_index(self, cluster_id: bytes) -> int | None:
        """Return the ledger index of the entry that committed or aborted the cluster, if any."""
        return self._cluster_end_indexes.get(cluster_id)

    def needs_roster(self, cluster_id: bytes) -> bool:
        """Return whether, without RosterRecorded, an abort might not count the exposures."""
        cluster = self.open_clusters.get(cluster_id)
        if cluster is None or cluster.opening is None or cluster.joined_voters:
            return False
        coordinator, voter_count = cluster.opening.coordinator, len(cluster.reserved_voters)
        # The coordinator's other clusters may be aborted first.
        used_count = self._incident_totals[coordinator, "exposure"]
        used_count += MAX_CLUSTER_SIZE * (self.opening_counts[coordinator] - 1)
        return voter_count > 0 and not (
            self._fits_budget(used_count, voter_count)
            and is_signed_by_coordinator(self.manifest, cluster.opening)
        )

    def is_free(self, voter_index: int) -> bool:
        """Return whether the voter is neither reserved nor counted."""
        return (
            self._receipt_indexes[voter_index] < 0 and voter_index not in self._reserving_clusters
        )

    def get_exposure_count(self, voter_index: int) -> int:
        """Return how many clusters reserved the voter and were aborted without a dissolve proof."""
        return self._exposure_counts[voter_index]

    def get_absence_count(self, voter_index: int) -> int:
        """Return how many clusters recorded the voter as absent, up to MAX_INCIDENT_COUNT."""
        return self._absence_counts[voter_index]

    def get_report_count(self, voter_index: int) -> int:
        """Return how many clusters recorded the voter as reported, up to MAX_INCIDENT_COUNT."""
        return self._report_counts[voter_index]

    def create_copy(self) -> "ElectionState":
        """Return an independent copy. Containers hold immutable values, so one level suffices."""
        result = copy(self)
        for name, value in vars(self).items():
            if isinstance(value, _MUTABLE_TYPES):
                setattr(result, name, copy(value))
        return result

    def apply_entry(
        self, entry: Entry | None, verdict: Verdict, version: int = ENTRY_VERSION
    ) -> None:
        """Apply the next entry under its `verdict`. `entry` is None for a malformed payload."""
        if verdict.is_accepted:
            self.min_entry_version = version
            self._apply_accepted_entry(entry, verdict)
        self.size += 1

    def _apply_accepted_entry(self, entry: Entry | None, verdict: Verdict) -> None:
        match entry:
            case ClusterOpened():
                self._open_cluster(entry, verdict)
            case SubtotalCommitted():
                self._count_subtotal(entry)
            case ClusterReassigned():
                self._reassign_cluster(entry)
            case ClusterAborted():
                self._abort_cluster(entry, verdict)
            case KeyDealt():
                self.dealings[entry.dealer] = entry.dealing
            case DealerAccused():
                del self.dealings[entry.dealer]
                self.disqualified_dealers.add(entry.dealer)
                # The next dealer set has a different key, and therefore different shares.
                self.confirmed_servers.clear()
            case KeyShareConfirmed():
                self.confirmed_servers.add(entry.server)
            case ElectionOpened():
                self.phase = Phase.OPEN
                self.election_key = Point.decode(entry.election_key)
                self.opened_index = self.size
            case RosterRecorded():
                self._record_roster(entry)
            case AbortRequested():
                self.abort_requests[entry.cluster_id] = entry
            case TermStarted():
                self._term = max(self._term, entry.term)
            case Recovered():
                signers = sorted(item.server_index for item in entry.statements)
                self.recoveries.append(Recovery(self.size, tuple(signers)))
            case Amended():
                self._apply_amendment(entry)
            case DowntimeReported():
                self.outage_log.add_report(entry)
            case GraceStarted():
                self.grace_started_index = self.size
            case GraceEnded():
                self.grace_ended_index, self.grace_ended_at_s = self.size, entry.ended_at_ms / 1000
            case ClosePrepared():
                self.prepared_term = entry.term
            case ElectionClosed():
                self._close_election()
            case DecryptionShared():
                self.decryption_shares[entry.server] = entry.share
                if len(self.decryption_shares) == self.manifest.majority:
                    self._decrypt_total()

    def _apply_amendment(self, entry: Amended) -> None:
        self.amendments.append(entry)
        self.amendment_indexes.append(self.size)
        if entry.kind is AmendmentKind.ADD:
            self._receipt_indexes.append(-1)
            for counts in (self._exposure_counts, self._absence_counts, self._report_counts):
                counts.append(0)
        elif entry.kind is AmendmentKind.EXTEND:
            self.grace_started_index, self.grace_ballot_count = None, 0
            self._grace_clusters.clear()
            self.turnout.extend_period(entry.closes_at_s)

    def _open_cluster(self, entry: ClusterOpened, verdict: Verdict) -> None:
        voters = entry.voter_indexes
        if verdict.unreserved_voters:
            voters = tuple(voter for voter in voters if voter not in verdict.unreserved_voters)
        for voter in voters:
            self._reserving_clusters[voter] = entry.cluster_id
        cluster = OpenCluster(entry.coordinator, 0, voters, entry.holders)
        if self.min_entry_version > 1:
            cluster = cluster._replace(opening=entry, opening_leader=self.leader)
            self.opening_counts[entry.coordinator] += 1
        self.open_clusters[entry.cluster_id] = cluster
        if self.grace_started_index is not None:
            self._grace_clusters.add(entry.cluster_id)

    def _reassign_cluster(self, entry: ClusterReassigned) -> None:
        # An unknown ID belongs to a coordinator that failed before ClusterOpened committed.
        cluster = self.open_clusters.get(entry.cluster_id, OpenCluster(entry.coordinator, 0))
        self.open_clusters[entry.cluster_id] = cluster._replace(
            coordinator=entry.coordinator, epoch=entry.epoch
        )

    def _record_roster(self, entry: RosterRecorded) -> None:
        cluster = self.open_clusters[entry.cluster_id]
        self.open_clusters[entry.cluster_id] = cluster._replace(joined_voters=entry.voter_indexes)

    def _count_subtotal(self, entry: SubtotalCommitted) -> None:
        subtotal = entry.subtotal
        for voter in subtotal.voter_indexes:
            self._receipt_indexes[voter] = self.size
        if subtotal.cluster_id in self._grace_clusters:
            self.grace_ballot_count += len(subtotal.voter_indexes)
        opening = self.open_clusters[subtotal.cluster_id].opening
        voters = self._end_cluster(subtotal.cluster_id).difference(subtotal.voter_indexes)
        if self._use_incident_budget(opening, "absence", len(voters)):
            _increment_counts(self._absence_counts, voters)
        self.subtotal_indexes.append(self.size)
        if len(self.subtotal_indexes) % SUBTOTALS_PER_DISCOUNT == 0:
            self._failure_scores = self._failure_scores.apply_discount(1)
        self.ballot_count += len(subtotal.voter_indexes)
        self.turnout.add_ballots(entry.wall_time_s, len(subtotal.voter_indexes))
        self.encrypted_total.add_subtotal(subtotal.ciphertexts)

    def _abort_cluster(self, entry: ClusterAborted, verdict: Verdict) -> None:
        cluster = self.open_clusters[entry.cluster_id]
        voters = self._end_cluster(entry.cluster_id)
        joined_voters = voters.intersection(cluster.joined_voters)
        if not verdict.is_dissolved:
            _increment_counts(self._exposure_counts, joined_voters)
        if cluster.opening is not None:
            server, lobby = cluster.opening.coordinator, cluster.opening.lobby
            if not is_signed_by_coordinator(self.manifest, cluster.opening):
                server, lobby, voters = cluster.opening_leader, None, set()
            score = DISSOLVE_SCORE if verdict.is_dissolved else STALL_SCORE
            self._failure_scores = self._failure_scores.add_failure(server, score)
            if lobby is not None and lobby != server:
                self._failure_scores = self._failure_scores.add_failure(lobby, score)
            self.abort_count += 1
        unproven_voters = set() if verdict.is_dissolved else voters - joined_voters
        for kind, counts, affected_voters in (
            ("exposure", self._exposure_counts, unproven_voters),
            ("absence", self._absence_counts, voters.intersection(entry.absent_voters)),
            (
                "report",
                self._report_counts,
                voters.intersection(entry.reported_voters[:MAX_REPORTS_PER_ABORT]),
            ),
        ):
            if self._use_incident_budget(cluster.opening, kind, len(affected_voters)):
                _increment_counts(counts, affected_voters)

    def _use_incident_budget(
        self, opening: ClusterOpened | None, kind: str, voter_count: int
    ) -> bool:
        """Charge `voter_count` to the coordinator. Return whether it fits or is the first."""
        if opening is None:
            return True
        used_count = self._incident_totals[opening.coordinator, kind]
        self._incident_totals[opening.coordinator, kind] += voter_count
        return self._fits_budget(used_count, voter_count)

    def _fits_budget(self, used_count: int, voter_count: int) -> bool:
        manifest, total = self.manifest, used_count + voter_count
        min_roll_size = total * manifest.fault_limit * VOTERS_PER_BUDGETED_INCIDENT
        return used_count == 0 or min_roll_size <= manifest.roll_size

    def _end_cluster(self, cluster_id: bytes) -> set[int]:
        """Remove an open cluster and its reservations, and return the voters that it reserved."""
        cluster = self.open_clusters.pop(cluster_id)
        voters = cluster.reserved_voters
        if cluster.opening is not None:
            self.opening_counts[cluster.opening.coordinator] -= 1
        self._cluster_end_indexes[cluster_id] = self.size
        self.abort_requests.pop(cluster_id, None)
        self._grace_clusters.discard(cluster_id)
        for voter in voters:
            del self._reserving_clusters[voter]
        return set(voters)

    def _close_election(self) -> None:
        for cluster_id in list(self.open_clusters):
            self._end_cluster(cluster_id)
        self.phase = Phase.CLOSED
        self.closed_index = self.size

    def _decrypt_total(self) -> None:
        """Set `counts`, or `decryption_error` if a forged subtotal made the sum impossible."""
        total = self.encrypted_total.get_ciphertexts()
        try:
            values = combine_decryption_shares(total, self.decryption_shares, self.ballot_count)
        except VerificationError as error:
            self.decryption_error = str(error)
            return
        if sum(values) > self.ballot_count:
            self.decryption_error = f"decrypted counts exceed the {self.ballot_count} ballots"
            return
        self.counts = (self.ballot_count - sum(values), *values)
        self.phase = Phase.DECRYPTED


def _increment_counts(counts: bytearray, voter_indexes: Iterable[int]) -> None:
    for voter_index in voter_indexes:
        counts[voter_index] = min(counts[voter_index] + 1, MAX_INCIDENT_COUNT)
