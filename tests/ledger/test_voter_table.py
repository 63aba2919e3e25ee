"""A copy of the voter table has the content of its start, whatever changes while it is made."""

from array import array
from copy import deepcopy
from operator import methodcaller
from random import Random
from unittest.mock import patch

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ruvera.errors import InvariantError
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
            free_voters = list(filter(table.is_free, range(table._voter_count)))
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

    table = VoterTable(VOTER_COUNT)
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
    assert table._undo_node == []


class RecordingTable:
    """Forwards to `table`, and appends each change to `calls`."""

    def __init__(self, table, calls):
        self._table, self._calls = table, calls

    def __getattr__(self, name):
        if name not in ("add_voter", "reserve_voters", "end_cluster"):
            return getattr(self._table, name)

        def record_call(*arguments):
            self._calls.append(methodcaller(name, *arguments))
            return self._calls[-1](self._table)

        return record_call


def read_voters(table):
    indexes = range(table._voter_count)
    return (
        [(table.is_free(voter), table.get_receipt_index(voter)) for voter in indexes],
        [table.get_reserving_cluster(voter) for voter in range(len(indexes) + 2)],
        [table.select_taken_voters(indexes[voter : voter + 2]) for voter in indexes],
    )


@pytest.mark.parametrize("seed", range(100))
def test_table_and_its_copies_ignore_the_uncommitted_and_discarded_changes_of_forks(seed):
    rng, table, expected_table = Random(seed), VoterTable(VOTER_COUNT), VoterTable(VOTER_COUNT)
    copies = []
    for _ in range(4):
        fork, expected_fork, calls = table.create_fork(), deepcopy(expected_table), []
        changes = RandomChanges(RecordingTable(fork, calls), rng)
        for _ in range(10):
            call_count = len(calls)
            changes.apply_changes()
            for call in calls[call_count:]:
                call(expected_fork)
            for _ in range(min(len(calls), rng.randrange(3))):
                call = calls.pop(0)
                assert call(table) == call(expected_table)
            assert read_voters(fork) == read_voters(expected_fork)
            assert read_voters(table) == read_voters(expected_table)
            copies.append((deepcopy(vars(expected_table)), table.start_copy()))
        table.discard_fork()
        assert read_voters(table) == read_voters(expected_table)
    for expected, finish_copy in copies:
        assert vars(finish_copy()) == expected


def test_change_that_differs_from_that_of_the_fork_raises():
    table = VoterTable(VOTER_COUNT)
    table.create_fork().reserve_voters(b"cluster", (1, 2))
    with pytest.raises(InvariantError, match="different changes"):
        table.reserve_voters(b"cluster", (1, 3))
