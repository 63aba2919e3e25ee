"""Which cluster reserves or has counted each voter."""

from array import array
from collections.abc import Iterable, Sequence
from functools import lru_cache
from operator import itemgetter

# The cluster number of a free voter, and of a cluster that reserves nobody.
NO_CLUSTER = 0
_NO_RECEIPT = -1
# More than the subtotals of the rounds that are not yet committed.
_CACHED_SUBTOTAL_COUNT = 512


@lru_cache(maxsize=_CACHED_SUBTOTAL_COUNT)
def find_absent_voters(reserved_voters: tuple[int, ...], voters: tuple[int, ...]) -> frozenset[int]:
    """Return the `reserved_voters` that `voters` lack. A subtotal needs this three times."""
    return frozenset(reserved_voters).difference(voters)


class VoterTable:
    """Each voter points to a numbered cluster, so a subtotal writes only to its absent voters."""

    def __init__(self, voter_count: int) -> None:
        self._cluster_numbers = array("I", [NO_CLUSTER]) * voter_count
        # Both by cluster number.
        self._receipt_indexes = array("i", [_NO_RECEIPT])
        self._open_cluster_ids: dict[int, bytes] = {}

    def add_voter(self) -> None:
        """Append a free voter."""
        self._cluster_numbers.append(NO_CLUSTER)

    def is_free(self, voter: int) -> bool:
        """Return whether `voter` is neither reserved nor counted."""
        return self._cluster_numbers[voter] == NO_CLUSTER

    def select_taken_voters(self, voters: Sequence[int]) -> set[int]:
        """Return those of `voters` who are reserved or counted."""
        numbers = self._cluster_numbers
        # The cache misses of one gather overlap. For one index, `itemgetter` returns no tuple.
        if len(voters) > 1 and not any(itemgetter(*voters)(numbers)):
            return set()
        return {voter for voter in voters if numbers[voter]}

    def get_reserving_cluster(self, voter: int) -> bytes | None:
        """Return the ID of the open cluster that reserves the untrusted `voter`, if any."""
        if voter >= len(self._cluster_numbers):
            return None
        return self._open_cluster_ids.get(self._cluster_numbers[voter])

    def get_receipt_index(self, voter: int) -> int | None:
        """Return the ledger index of the subtotal that counts `voter`, if any."""
        index = self._receipt_indexes[self._cluster_numbers[voter]]
        return None if index == _NO_RECEIPT else index

    def reserve_voters(self, cluster_id: bytes, voters: Iterable[int]) -> int:
        """Reserve the free `voters`, and return the number of their cluster."""
        numbers, cluster_number = self._cluster_numbers, len(self._receipt_indexes)
        for voter in voters:
            numbers[voter] = cluster_number
        self._receipt_indexes.append(_NO_RECEIPT)
        self._open_cluster_ids[cluster_number] = cluster_id
        return cluster_number

    def end_cluster(
        self, cluster_number: int, freed_voters: Iterable[int], ledger_index: int
    ) -> None:
        """Free `freed_voters`. The entry at `ledger_index` counts the cluster's other voters."""
        if cluster_number != NO_CLUSTER:
            for voter in freed_voters:
                self._cluster_numbers[voter] = NO_CLUSTER
            self._receipt_indexes[cluster_number] = ledger_index
            del self._open_cluster_ids[cluster_number]

    def __copy__(self) -> "VoterTable":
        result = VoterTable(0)
        result._cluster_numbers = self._cluster_numbers[:]
        result._receipt_indexes = self._receipt_indexes[:]
        result._open_cluster_ids = self._open_cluster_ids.copy()
        return result
