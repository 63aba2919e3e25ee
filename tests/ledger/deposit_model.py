"""A naive model of the rules of deposits and sets, which scans everything for each entry.

It takes signatures as valid, and asserts the safety properties on every accepted entry.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import combinations, pairwise
from math import ceil
from operator import itemgetter

from ruvera.election import deposit_entries, entries
from ruvera.election.amendments import Amended, AmendmentKind, VotingResumed
from ruvera.election.deposit_entries import compute_set_id

MIN_SET_SIZE = 10
# Stands for the ID of the paged set in `sets`, which has its uncounted members.
PAGED_SET_KEY = b"paged"


@dataclass
class ModelDeposit:
    number: int
    summary: deposit_entries.DepositSummary
    checks: dict[int, str] = field(default_factory=dict)


class DepositModel:
    def __init__(self, manifest, max_per_kind):
        self.manifest = manifest
        self.max_per_kind = max_per_kind
        self.fault_limit = manifest.trustee_count - manifest.trustee_threshold
        self.keys = dict.fromkeys(range(manifest.roll_size), b"")  # Only of voters with a key.
        self.pending: dict[int, ModelDeposit] = {}  # By voter, oldest first.
        self.sets: dict[bytes, dict[int, ModelDeposit]] = {}
        self.head, self.pages, self.prepared_pages = [], [], []  # Voters of the paged set.
        self.clusters: dict[bytes, list[int]] = {}
        self.counted, self.exposed, self.depositors, self.barred = set(), set(), set(), set()
        self.set_voters = set()  # Of all sets that ever opened.
        self.reservation_counts = Counter()
        self.recorded_count = self.cluster_count = 0
        self.has_grace_ended = self.awaits_officer = self.awaits_recovery = self.is_waived = False

    @property
    def reserved(self):
        return {voter for voters in self.clusters.values() for voter in voters}

    @property
    def deposits(self):
        return self.pending | {v: d for members in self.sets.values() for v, d in members.items()}

    @property
    def is_paused(self):
        return self.awaits_officer or self.awaits_recovery

    @property
    def is_total_final(self):
        is_settled = not self.sets and self.count_exclusive() < MIN_SET_SIZE
        return self.has_grace_ended and not self.clusters and is_settled

    def is_exclusive(self, voter):
        deposit = self.pending[voter]
        objection_count = list(deposit.checks.values()).count("fallback")
        is_accepted = voter not in self.exposed and objection_count <= self.fault_limit
        return deposit.summary.is_exclusive and is_accepted

    def count_exclusive(self):
        return sum(map(self.is_exclusive, self.pending))

    def compute_reserve_size(self):
        if not self.manifest.has_version_4_rules:
            return MIN_SET_SIZE + 2
        voters = self.reserved | {voter for voter in self.pending if not self.is_exclusive(voter)}
        return max(MIN_SET_SIZE, MIN_SET_SIZE * ceil(len(voters) / self.max_per_kind)) + 2

    def select_voters(self, trustees, has_statements):
        """Return the exclusive and the fallback members of the next set, or None."""
        exclusive, fallback, reserved = [], [], self.reserved
        for voter, deposit in self.pending.items():
            checks = {deposit.checks.get(trustee) for trustee in trustees}
            if voter not in reserved and checks <= {"exclusive", "fallback"}:
                is_exclusive = checks == {"exclusive"} and self.is_exclusive(voter)
                (exclusive if is_exclusive else fallback).append(voter)
        limit, kept_count = self.max_per_kind, self.compute_reserve_size()
        is_all_available = len(exclusive) + len(fallback) == len(self.pending)
        if not self.manifest.has_version_4_rules:
            limit = (
                len(self.pending)
                if self.has_grace_ended and is_all_available and not self.clusters
                else limit
            )
        elif len(fallback) > limit and any(map(self.is_exclusive, fallback)):
            is_all_available = False
        if (has_statements or self.has_grace_ended) and is_all_available and not self.clusters:
            kept_count, covered_count = 0, limit
            while (
                covered_count < max(len(exclusive), len(fallback))
                and len(exclusive) - kept_count >= 2 * MIN_SET_SIZE
            ):
                kept_count, covered_count = kept_count + MIN_SET_SIZE, covered_count + limit
        exclusive = exclusive[: max(0, len(exclusive) - kept_count)][:limit]
        if self.is_paused or len(exclusive) < MIN_SET_SIZE:
            return None
        return exclusive, fallback[:limit]

    def apply_entry(self, entry, verdict, recovery_digest):
        """`recovery_digest` is the ledger's before `entry`."""
        if isinstance(entry, deposit_entries.SetOpened):
            self._open_set(entry, verdict, recovery_digest)
        elif isinstance(entry, deposit_entries.DepositsRecorded):
            assert verdict.is_accepted == (not self.has_grace_ended and not self.is_paused)
        if not verdict.is_accepted:
            return
        match entry:
            case deposit_entries.DepositsRecorded():
                self._record_deposits(entry, verdict)
            case deposit_entries.DepositsChecked():
                assert entry.recovery_digest == recovery_digest
                self._record_checks(entry)
            case deposit_entries.DepositVoided():
                self.barred.add(
                    (entry.voter_index, self.pending.pop(entry.voter_index).summary.granted_key)
                )
            case deposit_entries.DepositsAbandoned():
                assert self.has_grace_ended and not self.is_total_final and not self.awaits_recovery
                assert self.head or PAGED_SET_KEY not in self.sets
                self._abandon_deposits()
            case entries.ClusterOpened():
                self._open_cluster(entry, verdict)
            case entries.ClusterReassigned():
                self.clusters.setdefault(entry.cluster_id, [])
            case entries.ClusterAborted():
                voters = self.clusters.pop(entry.cluster_id)
                self.exposed.update(() if verdict.is_dissolved else voters)
            case entries.PagePrepared():
                voters = list(entry.subtotal.voter_indexes)
                assert voters == self.pages[entry.page_index] and voters not in self.prepared_pages
                self.prepared_pages.append(voters)
            case entries.SubtotalCommitted():
                self._count_subtotal(entry.subtotal)
            case Amended():
                self._apply_amendment(entry)
            case entries.RollbackReported():
                self.awaits_recovery = True
            case entries.Recovered():
                self._recover()
            case VotingResumed():
                self.awaits_officer = self.is_waived = False
            case entries.OfficerWaived():
                self.is_waived = True
            case entries.GraceEnded():
                self.has_grace_ended, self.awaits_officer = True, False
                if self.is_waived:
                    self.pending, self.sets = {}, {}
            case entries.ElectionClosed():
                assert self.is_total_final

    def _record_deposits(self, entry, verdict):
        expected_conflicts, deposits = {}, self.deposits
        clusters = {voter: key for key, voters in self.clusters.items() for voter in voters}
        for summary in entry.deposits:
            voter = summary.voter_index
            if self.keys.get(voter) != summary.granted_key:
                expected_conflicts[voter] = ("key_not_current", b"")
            elif voter in self.counted:
                expected_conflicts[voter] = ("counted", b"")
            elif voter in deposits:
                expected_conflicts[voter] = ("has_deposit", deposits[voter].summary.digest)
            elif (voter, summary.granted_key) in self.barred:
                expected_conflicts[voter] = ("barred", b"")
            else:
                if voter in clusters:
                    expected_conflicts[voter] = ("reserved", clusters[voter])
                self.pending[voter] = ModelDeposit(self.recorded_count, summary)
                self.depositors.add(voter)
                self.recorded_count += 1
        conflicts = {item.voter_index: (item.reason, item.reference) for item in verdict.conflicts}
        assert conflicts == expected_conflicts

    def _record_checks(self, entry):
        for voter, deposit in list(self.pending.items()):
            for check in "exclusive", "fallback", "unusable":
                is_open = deposit.checks.get(entry.trustee, "unusable") == "unusable"
                if is_open and deposit.number in getattr(entry, check):
                    deposit.checks[entry.trustee] = check
            if list(deposit.checks.values()).count("unusable") > self.fault_limit:
                del self.pending[voter]

    def _abandon_deposits(self):
        choices = []
        for trustees in combinations(
            range(self.manifest.trustee_count), self.manifest.trustee_threshold
        ):
            checks = {
                voter: {deposit.checks.get(trustee) for trustee in trustees}
                for voter, deposit in self.pending.items()
            }
            kept = [x for x in checks if "unusable" not in checks[x] and x not in self.reserved]
            count = sum(self.is_exclusive(x) and checks[x] == {"exclusive"} for x in kept)
            if count >= MIN_SET_SIZE and all(None not in item for item in checks.values()):
                choices.append(((len(kept), count), kept))
        _, kept = max(choices, key=itemgetter(0), default=(None, self.pending))
        if len(kept) < len(self.pending):
            self.pending = {voter: self.pending[voter] for voter in kept}
        else:
            self.pending, self.sets = {}, {}

    def _open_set(self, entry, verdict, recovery_digest):
        selection = self.select_voters(entry.trustees, bool(entry.statements))
        is_current = not entry.statements or (
            self.manifest.has_version_4_rules
            and (entry.recovery_digest, entry.deposit_count, entry.cluster_count)
            == (recovery_digest, self.recorded_count, self.cluster_count)
        )
        assert verdict.is_accepted == (selection is not None and is_current)
        if not verdict.is_accepted:
            return
        exclusive, fallback = selection
        voters = sorted(exclusive + fallback, key=lambda voter: self.pending[voter].number)
        assert len(set(exclusive) - self.exposed) >= MIN_SET_SIZE
        assert not set(voters) & (self.set_voters | self.counted | self.reserved)
        self.set_voters.update(voters)
        members = {voter: self.pending.pop(voter) for voter in voters}
        if len(members) > 2 * self.max_per_kind:
            self.sets[PAGED_SET_KEY], self.head = members, exclusive[:MIN_SET_SIZE]
            others = [voter for voter in voters if voter not in self.head]
            count = ceil(len(others) / (2 * self.max_per_kind))
            offsets = [index * len(others) // count for index in range(count + 1)]
            self.pages = [others[start:end] for start, end in pairwise(offsets)]
            return
        digests = [deposit.summary.digest for deposit in members.values()]
        self.sets[compute_set_id(self.manifest.digest, recovery_digest, digests)] = members

    def _open_cluster(self, entry, verdict):
        assert not self.has_grace_ended and not self.is_paused
        exclusive = {voter for voter, item in self.pending.items() if item.summary.is_exclusive}
        excluded = self.counted | self.reserved | self.exposed | self.set_voters | exclusive
        voters = [
            voter
            for voter in entry.voter_indexes
            if voter not in excluded
            and self.keys.get(voter) in (b"", *entry.granted_keys)
            and self.reservation_counts[voter] < 3
        ]
        assert set(verdict.unreserved_voters) == set(entry.voter_indexes) - set(voters)
        self.clusters[entry.cluster_id] = voters
        self.reservation_counts.update(voters)
        self.cluster_count += 1

    def _count_subtotal(self, subtotal):
        voters = set(subtotal.voter_indexes)
        assert len(voters) == len(subtotal.voter_indexes) >= MIN_SET_SIZE
        assert not voters & self.counted
        assert not self.is_total_final
        if subtotal.cluster_id in self.sets:
            assert voters == self.sets.pop(subtotal.cluster_id).keys()
        elif subtotal.cluster_id not in self.clusters:
            self._count_part(list(subtotal.voter_indexes))
        else:
            assert voters <= set(self.clusters.pop(subtotal.cluster_id))
            assert not voters & (self.set_voters | self.exposed)
            self.pending = {v: item for v, item in self.pending.items() if v not in voters}
        self.counted |= voters

    def _count_part(self, voters):
        if self.head:
            assert voters == self.head and sorted(self.prepared_pages) == sorted(self.pages)
            self.head = []
        else:
            self.prepared_pages.remove(voters)
        for voter in voters:
            del self.sets[PAGED_SET_KEY][voter]
        if not self.sets[PAGED_SET_KEY]:
            del self.sets[PAGED_SET_KEY]

    def _apply_amendment(self, entry):
        if entry.kind is AmendmentKind.EXTEND:
            return
        assert entry.voter_index not in self.counted | self.reserved | self.deposits.keys()
        self.keys.pop(entry.voter_index, None)
        if entry.public_key:
            self.keys[entry.voter_index] = entry.public_key

    def _recover(self):
        if not self.is_total_final:
            self.exposed |= self.reserved
            self.clusters = {}
            self.prepared_pages = [] if self.head else self.prepared_pages
            for deposit in self.pending.values():
                deposit.checks = {}
        self.awaits_recovery = False
        if not self.has_grace_ended:
            self.awaits_officer, self.is_waived = True, False
