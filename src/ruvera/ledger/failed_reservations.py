"""The clusters that reserved a voter without counting it, and the limits that follow from them.

A reservation needs no join, and any server can replay one. Without these limits, a malicious server
could keep a chosen voter reserved until the close. See journal/decisions/replayed-joins.md.
"""

from collections.abc import Iterable

from ruvera.crypto.hashing import hash_fields
from ruvera.election.entries import ClusterOpened

# A single failure is common, and must not delay the voter's next cluster.
MAX_FAILURE_COUNT = 2

# A digest of every failure, and the coordinators of the latest ones, oldest first. A snapshot
# holds one for each dropout, and pickles a NamedTuple several times more slowly.
_History = tuple[bytes, tuple[int, ...]]
_NO_FAILURES: _History = (b"", ())


class FailedReservations:
    """Keeps MAX_FAILURE_COUNT * f coordinators for each voter, so that it bars at most f."""

    def __init__(self, fault_limit: int) -> None:
        self._fault_limit = fault_limit
        self._histories: dict[int, _History] = {}

    def add_failures(self, opening: ClusterOpened, voters: Iterable[int], end_index: int) -> None:
        """Record that the entry `end_index` has ended the cluster of `opening` without `voters`."""
        max_length = MAX_FAILURE_COUNT * self._fault_limit
        for voter in voters if max_length else ():
            digest, coordinators = self._histories.get(voter, _NO_FAILURES)
            self._histories[voter] = (
                hash_fields("failed-reservation", digest, opening.cluster_id, end_index),
                (*coordinators, opening.coordinator)[-max_length:],
            )

    def get_challenge(self, voter: int) -> bytes | None:
        """Return what the voter's device must sign for its next reservation, if anything."""
        digest, coordinators = self._histories.get(voter, _NO_FAILURES)
        return digest if len(coordinators) >= MAX_FAILURE_COUNT else None

    def list_barred_voters(self, coordinator: int, voters: Iterable[int]) -> list[int]:
        """Return those of `voters` whom `coordinator` may not reserve."""
        return [
            voter
            for voter in self._histories.keys() & voters
            if self._get_coordinators(voter).count(coordinator) >= MAX_FAILURE_COUNT
        ]

    def find_barred_coordinators(self, voters: Iterable[int]) -> set[int]:
        """Return the coordinators that may not reserve one of `voters`."""
        return {
            coordinator
            for voter in self._histories.keys() & voters
            for coordinator in self._get_coordinators(voter)
            if self.list_barred_voters(coordinator, [voter])
        }

    def _get_coordinators(self, voter: int) -> tuple[int, ...]:
        _digest, coordinators = self._histories[voter]
        return coordinators

    def __copy__(self) -> "FailedReservations":
        result = FailedReservations(self._fault_limit)
        result._histories = self._histories.copy()
        return result
