"""Counts a backlog in a paged last set, while disks are replaced and recoveries drop entries.

A malicious trustee restores the set with any exclusions, and over f servers may forge a subtotal.
"""

from collections import Counter
from random import Random

from tests.standing_model.ledger import (
    MAX_PART_SIZE,
    MIN_SET_SIZE,
    Ballot,
    Entry,
    Ledger,
    require_invariant,
)

TRUSTEES = (0, 1, 2)
_Part = tuple[Ballot, ...]


class LastSetPhase:
    """The trustees act as one. After some recoveries, the operators waive the officer."""

    def __init__(self, rng: Random, mutant: str, coverage: Counter) -> None:
        self._rng, self._mutant, self._coverage = rng, mutant, coverage
        self._ledger = Ledger(mutant, len(TRUSTEES))
        self._serial = self._voting_size = 0
        self._is_officer_waived = False
        self._stored_pages: set[_Part] = set()  # Some server or mirror has their evidence.
        self._preparations: list[Entry] = []
        self._confirmed_sets: dict[int, _Part] = {}

    def run_phase(self) -> None:
        rng, voter_count = self._rng, self._rng.randint(MAX_PART_SIZE + 2, 5 * MAX_PART_SIZE)
        deposits = [Ballot(x, x, x, 0, x < MIN_SET_SIZE + 2) for x in range(voter_count)]
        deposits[-1] = deposits[-1]._replace(cheated_trustee=0)
        if is_forged := rng.random() < 0.1:
            self._forge_subtotal(voter_count)
        for deposit in deposits:
            self._ledger.apply_entry(Entry("deposit_recorded", 0, (deposit,)))
        self._voting_size = len(self._ledger.entries)
        weights_by_action = {
            self._run_trustees: 6, self._open_set: 4, self._prepare_page: 10, self._count_head: 4,
            self._count_page: 4, self._end_grace: 2, self._replace_disks: 1,
            self._recover_ledger: 2, self._replay_preparation: 2, self._restore_maliciously: 4,
        }  # fmt: skip
        actions, weights = list(weights_by_action), list(weights_by_action.values())
        if rng.random() < 0.3:
            self._count_head_before_the_grace_ends()
        for action in rng.choices(actions, weights, k=rng.randint(10, 80)):
            action()
        if rng.random() < 0.2:
            self._ledger.apply_entry(Entry("deposits_abandoned", has_proof=True))
        for action in actions[:6] * 40:
            action()
        ledger = self._ledger
        require_invariant(ledger.apply_entry(Entry("election_closed")), "no result")
        is_complete = ledger.counted >= set(range(voter_count - 1))
        require_invariant(is_complete or ledger.is_abandoned, "uncounted deposit")
        is_valid = ledger.page_drafts <= ledger.set_parts or self._mutant == "page_outside_set"
        require_invariant(is_valid != is_forged, "the audit's verdict is wrong")

    def _count_head_before_the_grace_ends(self) -> None:
        """Drop a confirmed set with the end of the grace, restore it, and recover again."""
        self._end_grace()
        for action in (self._run_trustees, self._open_set, self._prepare_page) * 8:
            action()
        self._recover_ledger(self._voting_size)
        self._restore_maliciously()
        for action in (self._run_trustees, self._prepare_page, self._count_head) * 12:
            action()
        self._recover_ledger(len(self._ledger.entries))

    def _forge_subtotal(self, first_voter: int) -> None:
        """Count accomplices' pads in a peer cluster, with the evidence of a page."""
        voters = range(first_voter, first_voter + MIN_SET_SIZE)
        roster = tuple(Ballot(voter, voter, voter, 0) for voter in voters)
        self._ledger.apply_entry(Entry("cluster_opened", -1, roster, True))
        self._ledger.apply_entry(Entry("subtotal_committed", -1, roster, has_page_draft=True))

    def _end_grace(self) -> None:
        if not self._ledger.has_grace_ended:
            self._ledger.apply_entry(Entry("grace_ended", has_proof=self._is_officer_waived))

    def _run_trustees(self) -> None:
        ledger, withheld = self._ledger, set()
        for number, members in self._confirmed_sets.items():
            others = tuple(item for item in ledger.pending.values() if item not in members)
            entry = Entry("paged_set_restored", number, members, True, excluded=others)
            if self._mutant != "check_dropped_last_set" and self._rng.random() < 0.5:
                self._coverage["restored last sets"] += ledger.apply_entry(entry)
            if self._mutant != "check_dropped_last_set":
                withheld.update(members)
        confirmed = {item for members in self._confirmed_sets.values() for item in members}
        for deposit in [item for item in ledger.pending.values() if item not in withheld]:
            if deposit.cheated_trustee is not None:
                ledger.apply_entry(Entry("deposit_voided", 0, (deposit,), True))
            elif deposit in confirmed:
                ledger.apply_entry(Entry("deposit_unusable", 0, (deposit,)))
            elif not ledger.checks[deposit]:
                for index in TRUSTEES:
                    fields = (ledger.recovery_count, (deposit,), True, (index,))
                    ledger.apply_entry(Entry("deposits_checked", *fields))
        for number, members in ledger.open_sets.items():
            is_repeated = number in self._confirmed_sets and members == self._confirmed_sets[number]
            if ledger.has_prepared_pages(number) and (is_repeated or confirmed.isdisjoint(members)):
                self._confirmed_sets[number] = members

    def _open_set(self) -> None:
        ledger, self._serial = self._ledger, self._serial + 1
        members = tuple(ledger.list_available(TRUSTEES))
        if len(members) == len(ledger.pending):
            ledger.apply_entry(Entry("set_opened", self._serial, members, True, TRUSTEES))

    def _restore_maliciously(self) -> None:
        """Restore a confirmed set, and exclude the deposits that it lacks or some that it has."""
        for number, members in self._confirmed_sets.items():
            kept = members[: len(members) - self._rng.randrange(3)]
            others = tuple(item for item in self._ledger.pending.values() if item not in kept)
            entry = Entry("paged_set_restored", number, members, True, excluded=others)
            self._ledger.apply_entry(entry)

    def _prepare_page(self) -> None:
        ledger = self._ledger
        for number, members in ledger.open_sets.items():
            pages = [x for x in ledger.split_members(members)[1:] if x not in ledger.prepared_pages]
            for page in self._rng.sample(pages, min(1, len(pages))):
                self._stored_pages.add(page)
                entry = Entry("page_prepared", number, page, recovery_count=ledger.recovery_count)
                self._preparations.append(entry)
                ledger.apply_entry(entry)

    def _replay_preparation(self) -> None:
        if self._preparations:
            self._ledger.apply_entry(self._rng.choice(self._preparations))

    def _count_head(self) -> None:
        for number, members in list(self._ledger.open_sets.items()):
            if self._confirmed_sets.get(number) == members:
                self._ledger.apply_entry(Entry("set_committed", number, members))

    def _count_page(self) -> None:
        ledger = self._ledger
        if ledger.awaits_officer and self._mutant == "due_pages_await_officer":
            return
        for page, number in list(ledger.prepared_pages.items())[:1]:
            if ledger.apply_entry(Entry("page_committed", number, page)):
                self._coverage["pages"] += 1
                require_invariant(page in self._stored_pages, "page counted without evidence")

    def _replace_disks(self) -> None:
        """Replace every disk, each after the repair of the previous one."""
        if self._mutant == "unrepaired_pages":
            self._stored_pages -= self._ledger.prepared_pages.keys()

    def _recover_ledger(self, size: int = 0) -> None:
        """Drop a suffix. Mirrors may lack the evidence of the pages of an uncounted head."""
        entries, recovery_count = self._ledger.entries, self._ledger.recovery_count
        sizes = (self._rng.randint(self._voting_size, len(entries)), len(entries))
        size = size or self._rng.choice(sizes)
        self._ledger = ledger = Ledger(self._mutant, len(TRUSTEES))
        for entry in entries[:size]:
            ledger.apply_entry(entry)
        # As with recovery digests, no later branch repeats an earlier count.
        ledger.apply_entry(Entry("recovered", recovery_count=recovery_count + 1))
        self._is_officer_waived = ledger.awaits_officer and self._rng.random() < 0.3
        if not self._is_officer_waived:
            ledger.apply_entry(Entry("voting_resumed"))
        if not ledger.summed_sets:
            self._stored_pages.clear()
        self._coverage["recoveries of a backlog"] += 1
