"""Which cluster reserves or has counted each voter.

The array of all voters exceeds the processor's caches, so the committed table shares it with its
speculative fork. The fork writes each change, and records it in an undo log. The committed table
later makes the same changes in the same order, which only advances its position in that log. Until
then its reads skip them: it ignores the cluster numbers that it has not assigned, and looks up the
voters that only the fork has freed.
"""

from array import array
from collections.abc import Callable, Collection, Sequence
from copy import copy
from functools import lru_cache
from operator import itemgetter
from typing import Any

from ruvera.errors import InvariantError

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
        self._voter_count = voter_count
        self._cluster_numbers = array("I", [NO_CLUSTER]) * voter_count
        # Both by cluster number.
        self._receipt_indexes = array("i", [_NO_RECEIPT])
        self._open_cluster_ids: dict[int, bytes] = {}
        # This table's position in a linked list of [voters, their previous number, next node]. The
        # last node is empty, so this one is empty unless a fork is ahead.
        self._undo_node: list[Any] = []
        self._is_fork = False
        # By voter, the clusters from which only the fork has freed them, oldest first.
        self._uncommitted_frees: dict[int, tuple[int, ...]] = {}

    def add_voter(self) -> None:
        """Append a free voter."""
        self._voter_count += 1
        if len(self._cluster_numbers) < self._voter_count:
            self._cluster_numbers.append(NO_CLUSTER)

    def is_free(self, voter: int) -> bool:
        """Return whether `voter` is neither reserved nor counted."""
        return self._get_cluster_number(voter) == NO_CLUSTER

    def select_taken_voters(self, voters: Sequence[int]) -> set[int]:
        """Return those of `voters` who are reserved or counted."""
        # The cache misses of one gather overlap. For one index, `itemgetter` returns no tuple.
        if (
            len(voters) > 1
            and not any(itemgetter(*voters)(self._cluster_numbers))
            and (self._is_fork or self._uncommitted_frees.keys().isdisjoint(voters))
        ):
            return set()
        return set(filter(self._get_cluster_number, voters))

    def get_reserving_cluster(self, voter: int) -> bytes | None:
        """Return the ID of the open cluster that reserves the untrusted `voter`, if any."""
        if voter >= self._voter_count:
            return None
        return self._open_cluster_ids.get(self._get_cluster_number(voter))

    def get_receipt_index(self, voter: int) -> int | None:
        """Return the ledger index of the subtotal that counts `voter`, if any."""
        index = self._receipt_indexes[self._get_cluster_number(voter)]
        return None if index == _NO_RECEIPT else index

    def reserve_voters(self, cluster_id: bytes, voters: Collection[int]) -> int:
        """Reserve the free `voters`, and return the number of their cluster."""
        cluster_number = len(self._receipt_indexes)
        self._change_voters(voters, NO_CLUSTER, cluster_number)
        self._receipt_indexes.append(_NO_RECEIPT)
        self._open_cluster_ids[cluster_number] = cluster_id
        return cluster_number

    def end_cluster(
        self, cluster_number: int, freed_voters: Collection[int], ledger_index: int
    ) -> None:
        """Free `freed_voters`. The entry at `ledger_index` counts the cluster's other voters."""
        if cluster_number != NO_CLUSTER:
            if freed_voters:
                self._free_voters(freed_voters, cluster_number)
            self._receipt_indexes[cluster_number] = ledger_index
            del self._open_cluster_ids[cluster_number]

    def create_fork(self) -> "VoterTable":
        """Return an equal table that shares this one's array, and ends any earlier fork.

        Until `discard_fork`, this table may only repeat the changes of the fork, in their order.
        """
        self.discard_fork()
        fork = copy(self)
        fork._receipt_indexes = self._receipt_indexes[:]
        fork._open_cluster_ids = self._open_cluster_ids.copy()
        fork._is_fork = True
        return fork

    def discard_fork(self) -> None:
        """Undo the changes that only the fork has made. It must not be used afterwards."""
        # An unfinished copy needs no record of this: it undoes the changes of the same voters.
        self._undo_node = _undo_changes(self._cluster_numbers, self._undo_node)
        self._uncommitted_frees.clear()

    def start_copy(self) -> Callable[[], "VoterTable"]:
        """Return a function that returns a copy of the present table, later and on any thread."""
        result, voter_count, first_node = VoterTable(0), self._voter_count, self._undo_node
        result._receipt_indexes = self._receipt_indexes[:]
        result._open_cluster_ids = self._open_cluster_ids.copy()

        def finish_copy() -> VoterTable:
            numbers = array("I")
            for start in range(0, voter_count, _COPY_SLICE_VOTER_COUNT):
                end = min(start + _COPY_SLICE_VOTER_COUNT, voter_count)
                numbers += self._cluster_numbers[start:end]
            # Each change is recorded before it is made, so the log covers all copied changes.
            _undo_changes(numbers, first_node)
            result._voter_count, result._cluster_numbers = voter_count, numbers
            return result

        return finish_copy

    def _get_cluster_number(self, voter: int) -> int:
        number = self._cluster_numbers[voter]
        if not self._undo_node:
            return number
        if voter in self._uncommitted_frees:
            number = self._uncommitted_frees[voter][0]
        return number if number < len(self._receipt_indexes) else NO_CLUSTER

    def _free_voters(self, voters: Collection[int], cluster_number: int) -> None:
        frees = self._uncommitted_frees
        if self._is_fork:
            for voter in voters:
                frees[voter] = (*frees.get(voter, ()), cluster_number)
        elif self._undo_node:
            for voter in voters:
                if later_numbers := frees.pop(voter)[1:]:
                    frees[voter] = later_numbers
        self._change_voters(voters, cluster_number, NO_CLUSTER)

    def _change_voters(self, voters: Collection[int], previous_number: int, number: int) -> None:
        if node := self._undo_node:
            if self._is_fork or node[1] != previous_number or node[0] != voters:
                raise InvariantError("the voter table and its fork have made different changes")
            self._undo_node = node[2]
            return
        numbers, self._undo_node = self._cluster_numbers, []
        node += voters, previous_number, self._undo_node
        for voter in voters:
            numbers[voter] = number


def _undo_changes(numbers: "array[int]", first_node: list[Any]) -> list[Any]:
    """Undo the changes from `first_node` on in `numbers`, and return the log's last node."""
    nodes, voter_count = [first_node], len(numbers)
    while nodes[-1]:
        nodes.append(nodes[-1][2])
    for voters, previous_number, _ in reversed(nodes[:-1]):
        for voter in voters:
            if voter < voter_count:
                numbers[voter] = previous_number
    return nodes[-1]
