"""Which cluster reserves or has counted each voter."""

from array import array
from collections.abc import Callable, Collection, Sequence
from functools import lru_cache
from operator import itemgetter
from typing import Any

# The cluster number of a free voter, and of a cluster that reserves nobody.
NO_CLUSTER = 0
_NO_RECEIPT = -1
# More than the subtotals of the rounds that are not yet committed.
_CACHED_SUBTOTAL_COUNT = 512
# A thread holds the GIL while it copies this many voters.
_COPY_SLICE_VOTER_COUNT = 65_536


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
        # The empty tail of a linked list of [voters, their previous number, next node]. Only an
        # unfinished copy references an earlier node.
        self._undo_tail: list[Any] = []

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

    def reserve_voters(self, cluster_id: bytes, voters: Collection[int]) -> int:
        """Reserve the free `voters`, and return the number of their cluster."""
        numbers, cluster_number = self._cluster_numbers, len(self._receipt_indexes)
        self._record_undo(voters, NO_CLUSTER)
        for voter in voters:
            numbers[voter] = cluster_number
        self._receipt_indexes.append(_NO_RECEIPT)
        self._open_cluster_ids[cluster_number] = cluster_id
        return cluster_number

    def end_cluster(
        self, cluster_number: int, freed_voters: Collection[int], ledger_index: int
    ) -> None:
        """Free `freed_voters`. The entry at `ledger_index` counts the cluster's other voters."""
        if cluster_number != NO_CLUSTER:
            if freed_voters:
                self._record_undo(freed_voters, cluster_number)
            for voter in freed_voters:
                self._cluster_numbers[voter] = NO_CLUSTER
            self._receipt_indexes[cluster_number] = ledger_index
            del self._open_cluster_ids[cluster_number]

    def start_copy(self) -> Callable[[], "VoterTable"]:
        """Return a function that returns a copy of the present table, later and on any thread."""
        result, voter_count, first_node = VoterTable(0), len(self._cluster_numbers), self._undo_tail
        result._receipt_indexes = self._receipt_indexes[:]
        result._open_cluster_ids = self._open_cluster_ids.copy()

        def finish_copy() -> VoterTable:
            numbers, nodes = array("I"), [first_node]
            for start in range(0, voter_count, _COPY_SLICE_VOTER_COUNT):
                end = min(start + _COPY_SLICE_VOTER_COUNT, voter_count)
                numbers += self._cluster_numbers[start:end]
            # Each change is recorded before it is made, so these nodes cover all copied changes.
            while nodes[-1]:
                nodes.append(nodes[-1][2])
            for voters, previous_number, _ in reversed(nodes[:-1]):
                for voter in voters:
                    if voter < voter_count:
                        numbers[voter] = previous_number
            result._cluster_numbers = numbers
            return result

        return finish_copy

    def _record_undo(self, voters: Collection[int], previous_number: int) -> None:
        node, self._undo_tail = self._undo_tail, []
        node += voters, previous_number, self._undo_tail
