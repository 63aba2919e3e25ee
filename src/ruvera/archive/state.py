"""The part of an election's state that verdicts and the result depend on."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from msgspec.structs import replace

from ruvera.archive import entries as stored
from ruvera.archive.amendments import StoredAmendment
from ruvera.archive.failed_reservations import FailedReservations
from ruvera.archive.incidents import IncidentCounts
from ruvera.archive.manifest import ArchivedManifest
from ruvera.archive.outages import OutageLog
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import Dealing, combine_decryption_shares
from ruvera.election import entries
from ruvera.election.amendments import AmendmentKind, AmendmentLog, VotingResumed
from ruvera.election.checkpoint import verify_server_signature
from ruvera.errors import VerificationError
from ruvera.ledger import suspensions
from ruvera.ledger.state import Phase
from ruvera.ledger.totals import EncryptedTotal, TurnoutHistogram
from ruvera.ledger.voters import NO_CLUSTER, VoterTable
from ruvera.serialization import encode


@dataclass(slots=True)
class OpenCluster:
    """A cluster of version 1, or an adopted one, has no `opening`.

    `forger` is the leader that admitted an opening of version 2 without a valid signature.
    `recorded_voters` are those of RosterRecorded. `proof` is the latest ExposureProved.
    """

    coordinator: int
    epoch: int = 0
    reserved_voters: tuple[int, ...] = ()
    number: int = NO_CLUSTER
    prefix_digest: bytes = bytes(32)
    opening: stored.ClusterOpened | None = None
    forger: int | None = None
    recorded_voters: tuple[int, ...] = ()
    proof: stored.ExposureProved | None = None


class ArchivedState:
    """The state after the first `size` entries. No entry below `min_version` is accepted."""

    def __init__(self, manifest: ArchivedManifest) -> None:
        self.manifest = manifest
        self.size = self.term = self.ballot_count = self.grace_ballot_count = 0
        self.phase = Phase.KEY_GENERATION
        self.min_version = manifest.version

        self.amendments = AmendmentLog(manifest)
        self.amendment_indexes: list[int] = []
        self.stored_amendments: list[StoredAmendment] = []
        self._amendments_digest = manifest.digest
        # The ledger index and the signers of each recovery.
        self.recoveries: list[tuple[int, list[int]]] = []
        self.recovery_digest = b""
        self.is_awaiting_officer = self.is_officer_waived = False

        self.dealings: dict[int, Dealing] = {}
        self.disqualified_dealers: set[int] = set()
        self.confirmed_servers: set[int] = set()
        self.election_key = b""

        self.voters = VoterTable(manifest.roll_size)
        self.open_clusters: dict[bytes, OpenCluster] = {}
        self.cluster_end_indexes: dict[bytes, int] = {}
        self.abort_requests: set[bytes] = set()
        self.opening_counts: Counter[int] = Counter()
        self.failure_scores = suspensions.FailureScores(manifest.fault_limit)
        self.failed_reservations = FailedReservations(manifest.fault_limit)
        # Only the verdicts of versions 1 and 2 depend on these.
        self.exposures = IncidentCounts(manifest)
        self.subtotal_indexes: list[int] = []
        self.turnout = TurnoutHistogram(manifest)
        self.encrypted_total = EncryptedTotal(manifest.slot_count)

        self.outage_log = OutageLog(manifest)
        self.has_grace_started = False
        self._grace_clusters: set[bytes] = set()
        self.grace_ended_at_s: float | None = None
        self.prepared_term: int | None = None
        self.decryption_shares: dict[int, bytes] = {}
        self.decryption_indexes: set[int] = set()
        self.counts: tuple[int, ...] | None = None
        self.decryption_error: str | None = None

    @property
    def leader(self) -> int:
        """The owner of the latest term."""
        return self.term % self.manifest.server_count

    def get_receipt_index(self, voter_index: int) -> int | None:
        """Return the ledger index of the subtotal that counts the untrusted `voter_index`."""
        is_known = voter_index < self.amendments.index_count
        return self.voters.get_receipt_index(voter_index) if is_known else None

    def apply_entry(
        self, entry: stored.Entry | None, verdict: entries.Verdict, version: int
    ) -> None:
        """Apply the next entry under its `verdict`. `entry` is None for a malformed payload."""
        if verdict.is_accepted:
            # Version 4 adds one type of entry, and supersedes no version.
            self.min_version = max(self.min_version, min(version, 3))
            self._apply_accepted_entry(entry, verdict)
        self.size += 1

    def _apply_accepted_entry(self, entry: stored.Entry | None, verdict: entries.Verdict) -> None:
        match entry:
            case stored.ClusterOpened():
                self._open_cluster(entry, verdict)
            case stored.SubtotalCommitted():
                self._count_subtotal(entry)
            case stored.ClusterAborted():
                self._abort_cluster(entry.cluster_id, verdict)
            case entries.ClusterReassigned():
                cluster = self.open_clusters.setdefault(
                    entry.cluster_id, OpenCluster(entry.coordinator)
                )
                cluster.coordinator, cluster.epoch = entry.coordinator, entry.epoch
            case stored.RosterRecorded():
                self.open_clusters[entry.cluster_id].recorded_voters = entry.voter_indexes
            case stored.ExposureProved():
                self._record_exposure_proof(entry)
            case stored.AbortRequested():
                self.abort_requests.add(entry.cluster_id)
            case entries.KeyDealt():
                self.dealings[entry.dealer] = entry.dealing
            case entries.DealerAccused():
                del self.dealings[entry.dealer]
                self.disqualified_dealers.add(entry.dealer)
                self.confirmed_servers.clear()
            case entries.KeyShareConfirmed():
                self.confirmed_servers.add(entry.server)
            case stored.ElectionOpened():
                self.phase, self.election_key = Phase.OPEN, entry.election_key
            case entries.TermStarted():
                self.term = max(self.term, entry.term)
            case stored.Recovered():
                self._record_recovery(entry)
            case VotingResumed():
                self.is_awaiting_officer = self.is_officer_waived = False
            case entries.OfficerWaived():
                self.is_officer_waived = True
            case StoredAmendment():
                self._apply_amendment(entry)
            case stored.DowntimeReported():
                self.outage_log.add_report(entry)
            case stored.GraceStarted():
                self.has_grace_started = True
            case stored.GraceEnded():
                self.grace_ended_at_s, self.is_awaiting_officer = entry.ended_at_ms / 1000, False
            case stored.ClosePrepared():
                self.prepared_term = entry.term
            case stored.ElectionClosed():
                # Only version 1 closes while clusters are open.
                for cluster_id, cluster in list(self.open_clusters.items()):
                    self._end_cluster(cluster_id, cluster.reserved_voters)
                self.phase = Phase.CLOSED
            case entries.DecryptionShared():
                self.decryption_shares[entry.server] = entry.share
                self.decryption_indexes.add(self.size)
                if len(self.decryption_shares) == self.manifest.decryption_threshold:
                    self._decrypt_total()

    def _record_recovery(self, entry: stored.Recovered) -> None:
        self.recoveries.append((self.size, sorted(item.server_index for item in entry.statements)))
        fields = (self.recovery_digest, entry.term, entry.index, entry.nonce)
        self.recovery_digest = hash_fields("recoveries", *fields)
        if self.manifest.officer_key and self.grace_ended_at_s is None and self.min_version == 3:
            self.is_awaiting_officer, self.is_officer_waived = True, False

    def _apply_amendment(self, entry: StoredAmendment) -> None:
        self.amendments.append(entry.convert())
        self.amendment_indexes.append(self.size)
        self.stored_amendments.append(entry)
        self._amendments_digest = hash_fields("amendments", self._amendments_digest, encode(entry))
        if entry.kind is AmendmentKind.ADD:
            self.voters.add_voter()
        elif entry.kind is AmendmentKind.EXTEND:
            self.has_grace_started, self.grace_ballot_count = False, 0
            self._grace_clusters.clear()
            self.turnout.extend_period(entry.closes_at_s)

    def _open_cluster(self, entry: stored.ClusterOpened, verdict: entries.Verdict) -> None:
        voters = tuple(
            voter for voter in entry.voter_indexes if voter not in verdict.unreserved_voters
        )
        cluster = self.open_clusters[entry.cluster_id] = OpenCluster(
            entry.coordinator,
            reserved_voters=voters,
            number=self.voters.reserve_voters(entry.cluster_id, voters),
            prefix_digest=hash_fields("ledger-prefix", self.election_key, self._amendments_digest),
        )
        if self.min_version > 1:
            cluster.opening = entry
            self.opening_counts[entry.coordinator] += 1
        if self.min_version == 2:
            digest = hash_fields(
                "entry", self.manifest.digest, encode(replace(entry, signature=b""))
            )
            try:
                verify_server_signature(self.manifest, entry.coordinator, digest, entry.signature)
            except VerificationError:
                cluster.forger = self.leader
        if self.has_grace_started:
            self._grace_clusters.add(entry.cluster_id)

    def _record_exposure_proof(self, entry: stored.ExposureProved) -> None:
        cluster = self.open_clusters[entry.cluster_id]
        cluster.proof = entry
        has_surplus = not entry.certificate and not set(entry.voter_indexes) >= set(
            cluster.reserved_voters
        )
        if has_surplus and cluster.opening and cluster.forger is None:
            self._add_failure(cluster.opening.coordinator, suspensions.SUSPENSION_SCORE)

    def _count_subtotal(self, entry: stored.SubtotalCommitted) -> None:
        cluster_id, voters = entry.subtotal.cluster_id, entry.subtotal.voter_indexes
        if cluster_id in self._grace_clusters:
            self.grace_ballot_count += len(voters)
        self._end_cluster(
            cluster_id, set(self.open_clusters[cluster_id].reserved_voters).difference(voters)
        )
        self.subtotal_indexes.append(self.size)
        if len(self.subtotal_indexes) % suspensions.SUBTOTALS_PER_DISCOUNT == 0:
            self.failure_scores = self.failure_scores.apply_discount(1)
        self.ballot_count += len(voters)
        self.turnout.add_ballots(entry.wall_time_s, len(voters))
        self.encrypted_total.add_subtotal(entry.subtotal.ciphertexts)

    def _abort_cluster(self, cluster_id: bytes, verdict: entries.Verdict) -> None:
        cluster = self.open_clusters[cluster_id]
        opening, voters = cluster.opening, set(cluster.reserved_voters)
        if not verdict.is_dissolved:
            self.exposures.add_incidents(None, voters.intersection(cluster.recorded_voters))
            if cluster.forger is None:
                self.exposures.add_incidents(opening, voters.difference(cluster.recorded_voters))
        if opening is not None:
            servers = (
                [opening.coordinator, opening.lobby] if cluster.forger is None else [cluster.forger]
            )
            score = suspensions.DISSOLVE_SCORE if verdict.is_dissolved else suspensions.STALL_SCORE
            for server in dict.fromkeys(servers):
                if server is not None:
                    self._add_failure(server, score)
        self._end_cluster(cluster_id, voters)

    def _add_failure(self, server: int, score: int) -> None:
        self.failure_scores = self.failure_scores.add_failure(server, score)

    def _end_cluster(self, cluster_id: bytes, freed_voters: Collection[int]) -> None:
        cluster = self.open_clusters.pop(cluster_id)
        if cluster.opening is not None:
            self.opening_counts[cluster.opening.coordinator] -= 1
            if self.min_version == 3:
                self.failed_reservations.add_failures(cluster.opening.coordinator, freed_voters)
        self.cluster_end_indexes[cluster_id] = self.size
        self.voters.end_cluster(cluster.number, freed_voters, self.size)

    def _decrypt_total(self) -> None:
        total = self.encrypted_total.get_ciphertexts()
        try:
            values = combine_decryption_shares(total, self.decryption_shares, self.ballot_count)
            if sum(values) > self.ballot_count:
                raise VerificationError(f"decrypted counts exceed the {self.ballot_count} ballots")
        except VerificationError as error:
            self.decryption_error = str(error)
        else:
            self.phase, self.counts = Phase.DECRYPTED, (self.ballot_count - sum(values), *values)
