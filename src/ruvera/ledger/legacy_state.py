"""The state that only the verdicts on entries of versions 1 and 2 depend on."""

from ruvera.election.entries import ClusterOpened, verify_signed_entry
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


class LegacyState:
    """The recorded rosters, the unverified openings, and the prepared close."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        # By cluster ID: the voters of RosterRecorded, and the leader of a version 2 ClusterOpened.
        self.recorded_voters: dict[bytes, tuple[int, ...]] = {}
        self.opening_leaders: dict[bytes, int] = {}
        self.prepared_term: int | None = None

    def find_forger(self, opening: ClusterOpened | None) -> int | None:
        """Return the leader that admitted `opening` without its coordinator's signature, if any."""
        if opening is not None and opening.cluster_id in self.opening_leaders:
            try:
                verify_signed_entry(self._manifest, opening, opening.coordinator, version=2)
            except VerificationError:
                return self.opening_leaders[opening.cluster_id]
        return None

    def remove_cluster(self, cluster_id: bytes) -> None:
        """Forget a cluster that has ended."""
        self.recorded_voters.pop(cluster_id, None)
        self.opening_leaders.pop(cluster_id, None)

    def __copy__(self) -> "LegacyState":
        result = LegacyState(self._manifest)
        result.prepared_term = self.prepared_term
        result.recorded_voters = self.recorded_voters.copy()
        result.opening_leaders = self.opening_leaders.copy()
        return result
