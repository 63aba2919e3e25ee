"""A copy of the voter table has the content of its start, whatever changes while it is made."""

from array import array
from copy import deepcopy
from unittest.mock import patch

from hypothesis import given
from hypothesis import strategies as st

from ruvera.ledger import voters
from ruvera.ledger.voters import VoterTable

VOTER_COUNT = 12


class RandomChanges:
    """Reserves, counts, frees and adds voters of `table`."""

    def __init__(self, table, rng):
        self._table, self._rng, self._open_clusters = table, rng, {}

    def apply_changes(self):
        table, rng = self._table, self._rng
        for _ in range(rng.randrange(4)):
            free_voters = list(filter(table.is_free, range(len(table._cluster_numbers))))
            if self._open_clusters and rng.random() < 0.5:
                number = rng.choice(list(self._open_clusters))
                members = self._open_clusters.pop(number)
                table.end_cluster(number, [item for item in members if rng.random() < 0.8], number)
            elif free_voters and rng.random() < 0.8:
                members = tuple(rng.sample(free_voters, min(len(free_voters), 4)))
                self._open_clusters[table.reserve_voters(b"cluster", members)] = members
            else:
                table.add_voter()


@given(st.randoms(use_true_random=False))
def test_overlapping_copies_ignore_changes_before_and_between_their_slices(rng):
    class InterruptedArray(array):
        def __getitem__(self, key):
            if isinstance(key, slice):
                changes.apply_changes()
            return super().__getitem__(key)

    table = VoterTable(0)
    table._cluster_numbers = InterruptedArray("I", [0] * VOTER_COUNT)
    changes, copies = RandomChanges(table, rng), []
    for _ in range(3):
        changes.apply_changes()
        copies.append((deepcopy(vars(table)), table.start_copy()))
    with patch.object(voters, "_COPY_SLICE_VOTER_COUNT", 5):
        for expected, finish_copy in copies:
            assert vars(finish_copy()) == expected


def test_long_undo_list_is_applied_and_freed():
    table = VoterTable(1)
    finish_copy = table.start_copy()
    for index in range(200_000):
        table.end_cluster(table.reserve_voters(b"cluster", (0,)), (0,), index)
    table.reserve_voters(b"cluster", (0,))
    assert finish_copy().is_free(0)
    del finish_copy
    assert table._undo_tail == []
