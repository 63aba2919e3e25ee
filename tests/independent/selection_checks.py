"""Replays the ledger's rules for deposits and sets. Like `checks`, this imports no product code."""

from collections import Counter
from dataclasses import dataclass, field
from hashlib import shake_256
from itertools import combinations, pairwise
from math import ceil

from msgspec import msgpack

from tests.independent.ballot_checks import build_layout
from tests.independent.public_record import MIN_SET_SIZE, hash_fields
from tests.independent.set_checks import decode_proven_entry

CHECK_KINDS = ("exclusive", "fallback", "unusable")
# The key of a paged set's uncounted deposits in `open_sets`.
PAGED_SET_KEY = "paged"


@dataclass
class Deposit:
    """`fields` is the record in `deposits_recorded`, and `checks` has each trustee's check."""

    number: int
    fields: list
    checks: dict = field(default_factory=dict)

    @property
    def voter_index(self):
        return self.fields[0]


@dataclass
class PagedSet:
    """`parts` are the head and then the pages. `preparations` has the fields by page index."""

    recovery_digest: bytes
    parts: list
    preparations: dict = field(default_factory=dict)
    is_head_counted: bool = False


def compute_checksum(deposits):
    inputs = (b"ruvera/1/pending-deposit" + i.number.to_bytes(8) + i.fields[3] for i in deposits)
    total = sum(int.from_bytes(shake_256(data).digest(256)) for data in inputs)
    return (total % 2**2048).to_bytes(256)


def compute_selection_limit(record):
    """Return `M`."""
    layout, trustee_count = build_layout(record), len(record.manifest["trustees"])
    opening_size = 32 * (layout.bit_count + 1)
    ballot_size = 33 + 81 + 130 * layout.slot_count + 16 + 2 * opening_size
    ballot_size += (2 * 65 + 33 + 32) * (layout.bit_count > 1)
    coefficient_count = 2 * record.manifest["trustee_threshold"] - trustee_count
    deposit_size = ballot_size + 65 * coefficient_count + 32 * trustee_count + 640
    return min(1000, (4 * 2**20 - trustee_count * (opening_size + 640)) // deposit_size) // 2


class DepositReplay:
    """The state of deposits, sets and reservations. Each `apply_` method handles one tag."""

    def __init__(self, record):
        self.record = record
        self.violations = []
        self.trustee_count = len(record.manifest["trustees"])
        self.threshold = record.manifest["trustee_threshold"]
        self.limit = compute_selection_limit(record)
        self.deposit_count = 0
        self.pending, self.open_sets, self.open_clusters = {}, {}, {}
        self.paged_set = None
        self.counted, self.exposed, self.barred = set(), set(), set()
        self.granted_keys, self.deletion_reasons = {}, {}
        self.has_grace_ended = self.is_waived = False
        for entry in record.entries:
            if entry.is_accepted and (apply := getattr(self, f"apply_{entry.tag}", None)):
                apply(entry, *entry.fields)
            elif (entry.tag, entry.rejection) == ("set_opened", "set_too_small"):
                _, exclusive_count = self.select_deposits(entry.fields[0])
                if exclusive_count >= MIN_SET_SIZE:
                    self.report_violation(entry, "is rejected, although it fills a set")

    def report_violation(self, entry, description):
        self.violations.append(f"entry {entry.index}, {entry.tag}, {description}")

    def map_reservations(self):
        return {voter: key for key, voters in self.open_clusters.items() for voter in voters}

    def list_deposits(self):
        return [*self.pending.values(), *(i for items in self.open_sets.values() for i in items)]

    def is_exclusive(self, deposit):
        fallback_count = Counter(deposit.checks.values())["fallback"]
        return (
            deposit.fields[2]
            and deposit.voter_index not in self.exposed
            and fallback_count <= self.trustee_count - self.threshold
        )

    def split_available(self, trustees):
        """Return the available deposits that count as exclusive, and the other available ones."""
        exclusive, others, reservations = [], [], self.map_reservations()
        for deposit in self.pending.values():
            kinds = {deposit.checks.get(trustee, "unusable") for trustee in trustees}
            if "unusable" not in kinds and deposit.voter_index not in reservations:
                is_exclusive = kinds == {"exclusive"} and self.is_exclusive(deposit)
                (exclusive if is_exclusive else others).append(deposit)
        return exclusive, others

    def select_deposits(self, trustees):
        """Return the deposits of the set in order, and the number of exclusive ones."""
        exclusive, others = self.split_available(trustees)
        is_unlocked = (
            self.has_grace_ended
            and not self.open_clusters
            and len(exclusive) + len(others) == len(self.pending)
            and PAGED_SET_KEY not in self.open_sets
        )
        if not is_unlocked:
            exclusive, others = exclusive[:-12][: self.limit], others[: self.limit]
        return sorted(exclusive + others, key=lambda item: item.number), len(exclusive)

    def number_deposit(self, fields):
        self.deposit_count += 1
        return Deposit(self.deposit_count - 1, fields)

    def delete_deposit(self, voter_index, reason):
        self.pending.pop(voter_index, None)
        self.deletion_reasons[voter_index] = reason

    def drop_all_deposits(self):
        for deposit in self.list_deposits():
            self.delete_deposit(deposit.voter_index, "abandoned")
        self.open_sets.clear()

    def open_set(self, recovery_digest, deposits):
        digests = b"".join(deposit.fields[3] for deposit in deposits)
        set_id = hash_fields("set", self.record.manifest_digest, recovery_digest, digests)
        self.open_sets[set_id] = deposits
        for deposit in deposits:
            self.pending.pop(deposit.voter_index, None)

    def freeze_deposits(self, recovery_digest, head, deposits):
        """Open a paged set, and return its `members_digest`."""
        numbers = [item.number for item in head]
        others = [item for item in deposits if item.number not in numbers]
        page_count = ceil(len(others) / (2 * self.limit))
        offsets = [index * len(others) // page_count for index in range(page_count + 1)]
        pages = [others[start:end] for start, end in pairwise(offsets)]
        self.paged_set = PagedSet(recovery_digest, [head, *pages])
        self.open_sets[PAGED_SET_KEY] = deposits
        for deposit in deposits:
            del self.pending[deposit.voter_index]
        context = (self.record.manifest_digest, self.record.get_election_key(), recovery_digest)
        fields = (msgpack.encode(numbers), compute_checksum(deposits))
        return hash_fields("paged-set-members", *context, *fields)

    def has_due_pages(self):
        return PAGED_SET_KEY in self.open_sets and self.paged_set.is_head_counted

    def apply_page_prepared(self, entry, page_index, subtotal, *_):
        paged_set, page = self.paged_set, self.paged_set.parts[1 + page_index]
        digests = b"".join(deposit.fields[3] for deposit in page)
        context = (self.record.manifest_digest, paged_set.recovery_digest)
        expected = [hash_fields("set-page", *context, digests), [i.voter_index for i in page]]
        page_ids = [fields[0][0] for fields in paged_set.preparations.values()]
        if subtotal[:2] != expected or subtotal[0] in page_ids:
            self.report_violation(entry, "is not for an open page")
        paged_set.preparations[page_index] = entry.fields[1:]

    def count_part(self, entry, subtotal):
        paged_set = self.paged_set
        preparations = {fields[0][0]: fields for fields in paged_set.preparations.values()}
        if paged_set.is_head_counted:
            is_valid = preparations.get(subtotal[0], [])[:4] == entry.fields[:4]
        else:
            is_valid = subtotal[1] == [deposit.voter_index for deposit in paged_set.parts[0]]
            is_valid &= len(preparations) == len(paged_set.parts) - 1
        if not is_valid or self.counted.intersection(subtotal[1]):
            self.report_violation(entry, "is neither a due page nor the head of prepared pages")
        paged_set.is_head_counted, voters = True, set(subtotal[1])
        if deposits := [
            i for i in self.open_sets.pop(PAGED_SET_KEY) if i.voter_index not in voters
        ]:
            self.open_sets[PAGED_SET_KEY] = deposits

    def apply_amended(self, entry, _sequence, kind, voter_index, public_key, *_):
        if kind != "extend":
            self.change_keys(entry, [voter_index], public_key or None)

    def apply_postal_marked(self, entry, *fields):
        self.change_keys(entry, fields[-1], None)

    def change_keys(self, entry, voter_indexes, public_key):
        depositors = {deposit.voter_index for deposit in self.list_deposits()}
        if (depositors | self.counted | set(self.map_reservations())).intersection(voter_indexes):
            self.report_violation(entry, "changes the key of a voter who is not free")
        self.granted_keys |= dict.fromkeys(voter_indexes, public_key)

    def apply_cluster_opened(self, entry, cluster_id, _coordinator, voter_indexes, *_):
        voters = set(voter_indexes) - set(entry.unreserved_voters)
        excluded = {item.voter_index for items in self.open_sets.values() for item in items}
        excluded |= {index for index, item in self.pending.items() if item.fields[2]}
        excluded |= {index for index, key in self.granted_keys.items() if key is None}
        if voters & (excluded | self.exposed):
            self.report_violation(entry, "reserves a voter whom no cluster may count")
        self.open_clusters[cluster_id] = voters

    def apply_cluster_reassigned(self, _entry, cluster_id, *_):
        self.open_clusters.setdefault(cluster_id, set())

    def apply_cluster_aborted(self, entry, cluster_id, *_):
        voters = self.open_clusters.pop(cluster_id, set())
        if not entry.is_dissolved:
            self.exposed |= voters

    def apply_subtotal_committed(self, entry, subtotal, *_):
        cluster_id, voter_indexes = subtotal[:2]
        is_known = cluster_id in self.open_clusters or cluster_id in self.open_sets
        if not is_known and PAGED_SET_KEY in self.open_sets:
            self.count_part(entry, subtotal)
        elif self.open_clusters.pop(cluster_id, None) is None:
            deposits = self.open_sets.pop(cluster_id, [])
            if [deposit.voter_index for deposit in deposits] != voter_indexes:
                self.report_violation(entry, "has other voters than an open cluster or set")
        self.counted.update(voter_indexes)
        for voter_index in voter_indexes:
            self.pending.pop(voter_index, None)

    def apply_deposits_recorded(self, entry, deposits, *_):
        digests = {item.voter_index: item.fields[3] for item in self.list_deposits()}
        reservations, conflicts = self.map_reservations(), []
        for fields in deposits:
            voter_index, granted_key = fields[:2]
            if granted_key != self.granted_keys.get(voter_index, b""):
                conflicts.append([voter_index, "key_not_current", b""])
            elif voter_index in self.counted:
                conflicts.append([voter_index, "counted", b""])
            elif voter_index in digests:
                conflicts.append([voter_index, "has_deposit", digests[voter_index]])
            elif (voter_index, granted_key) in self.barred:
                conflicts.append([voter_index, "barred", b""])
            else:
                if voter_index in reservations:
                    conflicts.append([voter_index, "reserved", reservations[voter_index]])
                self.pending[voter_index] = self.number_deposit(fields)
        if conflicts != entry.conflicts:
            self.report_violation(entry, f"has the conflicts {entry.conflicts}, not {conflicts}")

    def apply_deposits_checked(self, _entry, trustee, _recovery_digest, *lists):
        kinds = {
            i: kind for kind, numbers in zip(CHECK_KINDS, lists, strict=False) for i in numbers
        }
        for deposit in [item for item in self.pending.values() if item.number in kinds]:
            if deposit.checks.get(trustee, "unusable") == "unusable":
                deposit.checks[trustee] = kinds[deposit.number]
            if Counter(deposit.checks.values())["unusable"] > self.trustee_count - self.threshold:
                self.delete_deposit(deposit.voter_index, "unusable")

    def apply_deposit_voided(self, _entry, voter_index, *_):
        self.barred.add((voter_index, self.pending[voter_index].fields[1]))
        self.delete_deposit(voter_index, "voided")

    def apply_set_opened(self, entry, trustees, *fields):
        record = self.record
        deposits, exclusive_count = self.select_deposits(trustees)
        if exclusive_count < MIN_SET_SIZE or len(set(trustees)) != self.threshold:
            self.report_violation(entry, f"has {exclusive_count} exclusive deposits of {trustees}")
        if any(fields):
            self.report_violation(entry, "has fields that only version 4 allows")
        recovery_digest = record.compute_recovery_digest(entry.index)
        encoded_deposits = msgpack.encode([deposit.fields for deposit in deposits])
        context = (record.manifest_digest, record.get_election_key(), recovery_digest)
        if len(deposits) > 2 * self.limit:
            head = self.split_available(trustees)[0][:MIN_SET_SIZE]
            members_digest = self.freeze_deposits(recovery_digest, head, deposits)
        else:
            members_digest = hash_fields("set-members", *context, encoded_deposits)
            self.open_set(recovery_digest, deposits)
        if entry.members_digest != members_digest:
            self.report_violation(entry, "selects other deposits than the rules")

    def apply_paged_set_restored(self, entry, _trustee, opening, recovery_digest, *lists):
        deposits = {i.number: i for i in self.pending.values() if i.number not in lists[1]}
        head = [deposits[number] for number in lists[0]]
        opening = decode_proven_entry(self.record, msgpack.decode(opening))
        members_digest = self.freeze_deposits(recovery_digest, head, list(deposits.values()))
        if opening is None or opening.members_digest != members_digest or self.open_clusters:
            self.report_violation(entry, "restores other deposits than a quorum had frozen")
        if any(item.voter_index in self.exposed for item in head):
            self.report_violation(entry, "has under ten exclusive deposits")
        for deposit in self.pending.values():
            deposit.checks.clear()

    def apply_set_restored(self, entry, _trustee, _opening, recovery_digest, deposits, _signature):
        voters = {fields[0] for fields in deposits}
        members = {item.voter_index for items in self.open_sets.values() for item in items}
        if voters & (members | self.counted | set(self.map_reservations())):
            self.report_violation(entry, "has a voter who is in another sum")
        if sum(item[2] and item[0] not in self.exposed for item in deposits) < MIN_SET_SIZE:
            self.report_violation(entry, "has under ten exclusive deposits")
        self.open_set(recovery_digest, list(map(self.number_deposit, deposits)))

    def apply_deposits_abandoned(self, entry, *_):
        if self.has_due_pages():
            self.report_violation(entry, "precedes a due page")
        choices = [
            self.split_available(trustees)
            for trustees in combinations(range(self.trustee_count), self.threshold)
            if all(item.checks.keys() >= set(trustees) for item in self.pending.values())
        ]
        exclusive, others = max(
            (choice for choice in choices if len(choice[0]) >= MIN_SET_SIZE),
            key=lambda choice: (len(choice[0]) + len(choice[1]), len(choice[0])),
            default=(list(self.pending.values()), []),
        )
        unavailable = self.pending.keys() - {item.voter_index for item in exclusive + others}
        for voter_index in unavailable:
            self.delete_deposit(voter_index, "abandoned")
        if not unavailable:
            self.drop_all_deposits()

    def apply_recovered(self, *_):
        self.is_waived = False
        if self.has_grace_ended and self.is_closable():
            return
        for deposit in self.pending.values():
            deposit.checks.clear()
        if self.paged_set and not self.paged_set.is_head_counted:
            self.paged_set.preparations.clear()
        self.exposed.update(self.map_reservations())
        self.open_clusters.clear()

    def apply_officer_waived(self, *_):
        self.is_waived = True

    def apply_voting_resumed(self, *_):
        self.is_waived = False

    def apply_grace_ended(self, entry, *_):
        self.has_grace_ended = True
        if self.is_waived and self.has_due_pages():
            self.report_violation(entry, "drops a due page")
        if self.is_waived:
            self.drop_all_deposits()

    def apply_election_cancelled(self, *_):
        self.drop_all_deposits()

    def is_closable(self):
        exclusive_count = sum(map(self.is_exclusive, self.pending.values()))
        return not (self.open_sets or self.open_clusters) and exclusive_count < MIN_SET_SIZE

    def apply_election_closed(self, entry, *_):
        if not self.is_closable():
            self.report_violation(entry, "leaves a cluster, a set or ten exclusive deposits")

    def map_uncounted_deposits(self):
        """Map each uncounted voter who deposited to the certificate's reason."""
        reasons = self.deletion_reasons | dict.fromkeys(self.pending, "waiting")
        return {voter: reason for voter, reason in reasons.items() if voter not in self.counted}


def check_selection(history, record):
    """Each set has the deposits that the rules select, and the certificate lists the others."""
    replay = DepositReplay(record)
    yield from replay.violations
    if "uncounted_deposits" in history.certificate:
        items = history.certificate["uncounted_deposits"]
        reasons = {item["voter_index"]: item["reason"] for item in items}
        if reasons != (expected_reasons := replay.map_uncounted_deposits()):
            yield f"the certificate lists the uncounted {reasons}, expected {expected_reasons}"
