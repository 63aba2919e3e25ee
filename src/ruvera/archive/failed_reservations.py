"""The coordinators that may not reserve a voter, since their reservations of it have failed."""

from collections.abc import Iterable

_MAX_FAILURE_COUNT = 2


class FailedReservations:
    """Keeps the latest 2f coordinators for each voter, so that it bars at most f."""

    def __init__(self, fault_limit: int) -> None:
        self._max_length = _MAX_FAILURE_COUNT * fault_limit
        self._coordinators: dict[int, tuple[int, ...]] = {}

    def add_failures(self, coordinator: int, voters: Iterable[int]) -> None:
        """Record that a cluster of `coordinator` has ended without `voters`."""
        for voter in voters if self._max_length else ():
            coordinators = (*self._coordinators.get(voter, ()), coordinator)
            self._coordinators[voter] = coordinators[-self._max_length :]

    def list_barred_voters(self, coordinator: int, voters: Iterable[int]) -> list[int]:
        """Return those of `voters` whom `coordinator` may not reserve."""
        return [
            voter
            for voter in self._coordinators.keys() & voters
            if self._coordinators[voter].count(coordinator) >= _MAX_FAILURE_COUNT
        ]
