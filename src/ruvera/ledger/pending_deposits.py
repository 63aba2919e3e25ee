"""The deposits that no set has taken, with the trustees' checks of them.

Checked deposits are grouped by everything that decides whether a set may take them. A query visits
the groups, whose number depends on the trustee count, and only the deposits that it returns.
"""

from collections.abc import Iterable, Iterator, Sequence
from copy import copy
from enum import StrEnum
from hashlib import shake_256
from heapq import merge
from itertools import islice
from typing import NamedTuple

from sortedcontainers import SortedDict, SortedList

from ruvera.election.deposit_entries import DepositSummary
from ruvera.election.manifest import Manifest
from ruvera.ledger.trustee_choice import CheckPattern

# A sum of hashes needs this size, since a shorter one has collisions among subsets.
CHECKSUM_SIZE = 256


class RecordedDeposit(NamedTuple):
    """A deposit that the entry at `ledger_index` proves. `is_exclusive` is the device's flag.

    A deposit that only a SetRestored names has neither `holders` nor a `ledger_index`.
    """

    number: int
    voter_index: int
    granted_key: bytes
    is_exclusive: bool
    digest: bytes
    holders: tuple[int, ...]
    ledger_index: int | None

    @property
    def summary(self) -> DepositSummary:
        """The fields that a ledger entry states."""
        return DepositSummary(self.voter_index, self.granted_key, self.is_exclusive, self.digest)

    def compute_checksum_term(self) -> int:
        """Return what this deposit adds to the checksum of the pending deposits."""
        data = b"ruvera/1/pending-deposit" + self.number.to_bytes(8) + self.digest
        return int.from_bytes(shake_256(data).digest(CHECKSUM_SIZE))


class Check(StrEnum):
    """A trustee's statement about one deposit. Unlike an Enum, a StrEnum is hashed in C."""

    EXCLUSIVE = "exclusive"
    FALLBACK = "fallback"
    UNUSABLE = "unusable"


class Standing(NamedTuple):
    """`may_be_exclusive` means that the device said so, and that its voter is not exposed."""

    may_be_exclusive: bool
    is_reserved: bool


class AvailableCounts(NamedTuple):
    """The deposits that a set of some trustees could take, by their kind in that set."""

    exclusive_count: int
    fallback_count: int


# One element for each trustee.
_Checks = tuple[Check | None, ...]


def _compute_check_mask(checks: _Checks, check: Check) -> int:
    return sum(1 << trustee for trustee, item in enumerate(checks) if item is check)


class PendingDeposits:
    """Only DepositState modifies it."""

    def __init__(self, manifest: Manifest) -> None:
        self._fault_limit = manifest.trustee_count - manifest.trustee_threshold
        self._threshold = manifest.trustee_threshold
        self._no_checks: _Checks = (None,) * manifest.trustee_count
        self._deposits: SortedDict = SortedDict()  # By number, like the next two.
        self._standings: dict[int, Standing] = {}
        self._checks: dict[int, _Checks] = {}
        self._unreserved_count = 0
        self._checksum = 0
        # By `is_reserved`: the deposits with `may_be_exclusive`, and those of them that have so
        # many FALLBACK checks that no set can count them as exclusive.
        self._claimed_counts = [0, 0]
        self._refuted_counts = [0, 0]
        self._groups: dict[tuple[Standing, _Checks], SortedList] = {}

    def __len__(self) -> int:
        return len(self._deposits)

    def __copy__(self) -> "PendingDeposits":
        result = object.__new__(PendingDeposits)
        vars(result).update((name, copy(value)) for name, value in vars(self).items())
        result._groups = {key: numbers.copy() for key, numbers in self._groups.items()}
        return result

    @property
    def exclusive_count(self) -> int:
        """The deposits, checked or not, that some set could count as exclusive."""
        return sum(self._claimed_counts) - sum(self._refuted_counts)

    @property
    def fallback_count(self) -> int:
        """The other deposits."""
        return len(self) - self.exclusive_count

    @property
    def unreserved_fallback_count(self) -> int:
        """The fallback deposits of voters whom no cluster reserves."""
        return self._unreserved_count - self.unreserved_exclusive_count

    @property
    def unreserved_exclusive_count(self) -> int:
        """The exclusive deposits that no open cluster's subtotal can delete."""
        return self._claimed_counts[False] - self._refuted_counts[False]

    def get_deposit(self, number: int) -> RecordedDeposit | None:
        """Return the deposit with `number`, if it is pending."""
        deposit: RecordedDeposit | None = self._deposits.get(number)
        return deposit

    def list_deposits(self, numbers: Iterable[int]) -> list[RecordedDeposit]:
        """Return the pending ones of the deposits with `numbers`."""
        return list(filter(None, map(self.get_deposit, numbers)))

    def get_ordered_view(self) -> Sequence[RecordedDeposit]:
        """Return all deposits by number, without copying them."""
        view: Sequence[RecordedDeposit] = self._deposits.values()
        return view

    def compute_checksum(self, excluded: Iterable[RecordedDeposit] = ()) -> bytes:
        """Return a value that identifies the deposits other than the pending ones in `excluded`."""
        checksum = self._checksum - sum(item.compute_checksum_term() for item in excluded)
        return (checksum % (1 << 8 * CHECKSUM_SIZE)).to_bytes(CHECKSUM_SIZE)

    def iterate_deposits(self, first_number: int = 0) -> Iterator[RecordedDeposit]:
        """Yield the deposits from `first_number` on, oldest first, until the next modification."""
        return (self._deposits[number] for number in self._deposits.irange(first_number))

    def get_check(self, number: int, trustee: int) -> Check | None:
        """Return the check of the pending deposit `number` by `trustee` since the last recovery."""
        return self._checks.get(number, self._no_checks)[trustee]

    def is_new_check(self, number: int, trustee: int, check: Check) -> bool:
        """Return whether `check` has an effect. Only an UNUSABLE one can be replaced."""
        previous = self.get_check(number, trustee)
        is_open = previous is None or (previous is Check.UNUSABLE and check is not previous)
        return is_open and number in self._deposits

    def is_unusable(self, number: int) -> bool:
        """Return whether so many trustees cannot use the deposit that no set can take it."""
        return self._checks.get(number, ()).count(Check.UNUSABLE) > self._fault_limit

    def is_checked_exclusive(self, number: int) -> bool:
        """Return whether the deposit is exclusive, and `t` trustees have checked it as such."""
        check_count = self._checks.get(number, ()).count(Check.EXCLUSIVE)
        return check_count >= self._threshold and self._standings[number].may_be_exclusive

    def count_unchecked(self, trustee: int) -> int:
        """Return how many deposits have no check by `trustee`."""
        groups = self._groups.items()
        return len(self) - sum(len(numbers) for (_, checks), numbers in groups if checks[trustee])

    def get_end_number(self) -> int:
        """Return the number after that of the newest deposit, or 0."""
        number: int = next(reversed(self._deposits), -1)
        return number + 1

    def has_found_all_usable(self, trustee: int, end_number: int | None = None) -> bool:
        """Return whether `trustee` has checked all deposits before `end_number` as usable."""
        end_number = self.get_end_number() if end_number is None else end_number
        usable_count: int = sum(
            numbers.bisect_left(end_number)
            for (_, checks), numbers in self._groups.items()
            if checks[trustee] in (Check.EXCLUSIVE, Check.FALLBACK)
        )
        deposit_count: int = self._deposits.bisect_left(end_number)
        return usable_count == deposit_count

    def count_available(self, trustees: Iterable[int]) -> AvailableCounts:
        """Return how many deposits of unreserved voters all of `trustees` have found usable."""
        exclusive, fallback = self._list_available_groups(tuple(trustees))
        return AvailableCounts(sum(map(len, exclusive)), sum(map(len, fallback)))

    def list_check_patterns(self) -> list[CheckPattern]:
        """Return the groups of checked deposits whose voters no cluster reserves."""
        patterns = []
        for (standing, checks), numbers in self._groups.items():
            if not standing.is_reserved:
                exclusive_mask = _compute_check_mask(checks, Check.EXCLUSIVE)
                usable_mask = exclusive_mask | _compute_check_mask(checks, Check.FALLBACK)
                exclusive_mask = exclusive_mask if standing.may_be_exclusive else 0
                patterns.append(CheckPattern(usable_mask, exclusive_mask, len(numbers)))
        return patterns

    def list_oldest(
        self, trustees: Iterable[int], counts: AvailableCounts
    ) -> list[RecordedDeposit]:
        """Return `counts` of the oldest available deposits of each kind, ordered by number."""
        groups_by_kind = zip(self._list_available_groups(tuple(trustees)), counts, strict=True)
        numbers = merge(*(islice(merge(*groups), count) for groups, count in groups_by_kind))
        return [self._deposits[number] for number in numbers]

    def list_unavailable(self, trustees: Iterable[int]) -> list[RecordedDeposit]:
        """Return the checked deposits that are not available to `trustees`."""
        exclusive, fallback = self._list_available_groups(tuple(trustees))
        available_ids = set(map(id, (*exclusive, *fallback)))
        groups = (item for item in self._groups.values() if id(item) not in available_ids)
        return self.list_deposits(merge(*groups))

    def add_deposit(self, deposit: RecordedDeposit, standing: Standing) -> None:
        """Add an unchecked deposit."""
        self._deposits[deposit.number] = deposit
        self._checksum += deposit.compute_checksum_term()
        self._index_deposit(deposit.number, standing, None)

    def remove_deposit(self, number: int) -> None:
        """Remove a pending deposit."""
        self._checksum -= self._deposits.pop(number).compute_checksum_term()
        self._unindex_deposit(number)

    def set_standing(self, number: int, standing: Standing) -> None:
        """Replace the standing of a pending deposit."""
        _, checks = self._unindex_deposit(number)
        self._index_deposit(number, standing, checks)

    def set_check(self, number: int, trustee: int, check: Check) -> None:
        """Record a check for which `is_new_check` holds."""
        standing, checks = self._unindex_deposit(number)
        checks = checks or self._no_checks
        self._index_deposit(number, standing, (*checks[:trustee], check, *checks[trustee + 1 :]))

    def clear_checks(self) -> None:
        """Make every deposit unchecked."""
        self._checks, self._groups, self._refuted_counts = {}, {}, [0, 0]

    def _index_deposit(self, number: int, standing: Standing, checks: _Checks | None) -> None:
        self._standings[number] = standing
        self._count_deposit(standing, checks, 1)
        if checks is not None:
            self._checks[number] = checks
            if (numbers := self._groups.get((standing, checks))) is None:
                numbers = self._groups[standing, checks] = SortedList()
            numbers.add(number)

    def _unindex_deposit(self, number: int) -> tuple[Standing, _Checks | None]:
        standing, checks = self._standings.pop(number), self._checks.pop(number, None)
        self._count_deposit(standing, checks, -1)
        if checks is not None:
            numbers = self._groups[standing, checks]
            numbers.remove(number)
            if not numbers:
                del self._groups[standing, checks]
        return standing, checks

    def _count_deposit(self, standing: Standing, checks: _Checks | None, change: int) -> None:
        may_be_exclusive, is_reserved = standing
        if not is_reserved:
            self._unreserved_count += change
        if may_be_exclusive:
            self._claimed_counts[is_reserved] += change
            if checks is not None and checks.count(Check.FALLBACK) > self._fault_limit:
                self._refuted_counts[is_reserved] += change

    def _list_available_groups(
        self, trustees: tuple[int, ...]
    ) -> tuple[list[SortedList], list[SortedList]]:
        exclusive: list[SortedList] = []
        fallback: list[SortedList] = []
        for (standing, checks), numbers in self._groups.items():
            named_checks = [checks[trustee] for trustee in trustees]
            if standing.is_reserved or None in named_checks or Check.UNUSABLE in named_checks:
                continue
            is_exclusive = standing.may_be_exclusive and Check.FALLBACK not in named_checks
            (exclusive if is_exclusive else fallback).append(numbers)
        return exclusive, fallback
