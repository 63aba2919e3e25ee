"""How often clusters have recorded each voter as exposed."""

from collections import Counter
from collections.abc import Collection

from ruvera.archive.entries import ClusterOpened
from ruvera.election.manifest import Manifest

# A malicious server can open and abort clusters of voters who never joined. The budgets of f
# servers cover one in this many voters.
VOTERS_PER_BUDGETED_INCIDENT = 25


class IncidentCounts:
    """`counts` of one kind of unverifiable claim by voter index, with a budget for each server."""

    def __init__(self, manifest: Manifest) -> None:
        self.counts: Counter[int] = Counter()
        self._manifest = manifest
        self._coordinator_totals: Counter[int] = Counter()

    def has_budget(self, coordinator: int, voter_count: int, reserved_count: int = 0) -> bool:
        """Return whether `voter_count` incidents would count after `reserved_count` others."""
        used_count = self._coordinator_totals[coordinator] + reserved_count
        voters_per_incident = self._manifest.fault_limit * VOTERS_PER_BUDGETED_INCIDENT
        is_exhausted = (used_count + voter_count) * voters_per_incident > self._manifest.roll_size
        return used_count == 0 or not is_exhausted

    def add_incidents(self, opening: ClusterOpened | None, voters: Collection[int]) -> None:
        """Count `voters` if they fit the budget of `opening.coordinator`, or are its first."""
        if opening is not None:
            has_budget = self.has_budget(opening.coordinator, len(voters))
            self._coordinator_totals[opening.coordinator] += len(voters)
            if not has_budget:
                return
        for voter in voters:
            self.counts[voter] = self.counts.get(voter, 0) + 1
