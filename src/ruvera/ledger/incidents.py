"""How often clusters have recorded each voter as absent or as reported."""

from collections import Counter
from collections.abc import Collection

from ruvera.election.entries import ClusterOpened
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

    def add_incidents(self, opening: ClusterOpened | None, voters: Collection[int]) -> None:
        """Count `voters` if they fit the budget of `opening.coordinator`, or are its first."""
        if opening is not None:
            manifest, totals = self._manifest, self._coordinator_totals
            is_first = totals[opening.coordinator] == 0
            totals[opening.coordinator] += len(voters)
            voters_per_incident = manifest.fault_limit * VOTERS_PER_BUDGETED_INCIDENT
            is_exhausted = totals[opening.coordinator] * voters_per_incident > manifest.roll_size
            if is_exhausted and not is_first:
                return
        for voter in voters:
            self.counts[voter] = self.counts.get(voter, 0) + 1

    def __copy__(self) -> "IncidentCounts":
        result = IncidentCounts(self._manifest)
        result.counts = self.counts.copy()
        result._coordinator_totals = self._coordinator_totals.copy()
        return result
