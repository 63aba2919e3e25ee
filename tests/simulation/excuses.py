"""Proves from the record of a run, for each uncounted voter, that no cluster could count it."""

from collections import Counter
from collections.abc import Iterable, Iterator
from math import inf

from ruvera.election.entries import ClusterAborted, ClusterOpened, SubtotalCommitted
from ruvera.simulator.checker import PROMISED_MIN_SET_SIZE
from tests.simulation.attack_record import SAMPLE_INTERVAL_S
from tests.simulation.election import SimulatedElection
from tests.simulation.privacy_monitor import PROMISED_WEIGHTS

# A device that casts, or whose cluster or fault has ended, has a ticket within this time.
JOIN_TIMEOUT_S = 10
# Rosters that a lobby forms together open within this time.
OPENING_SPREAD_S = 1
# The lobby seats this many while it keeps the later voters as its reserve.
REGULAR_ROSTER_SIZE = 20
# A lobby needs this much of the grace for the tickets, a hold and an opening.
SEATING_TIME_S = 2 * JOIN_TIMEOUT_S
UNEXPLAINED_CAUSES = ("unseated", "passed_over", "falsely_exposed")


class Excuses:
    """An index of the frames, casts and commits of `election` so far."""

    def __init__(self, election: SimulatedElection) -> None:
        self._election = election
        self._exposed_voters = set(election.list_exposed_voters())
        self._opening_times_s: dict[bytes, float] = {}
        self._end_times_s: dict[bytes, float] = {}
        self._dissolved_clusters: set[bytes] = set()
        self._exposing_clusters: set[bytes] = set()
        for time_s, entry, verdict in election.ledger.entries:
            match entry if verdict.is_accepted else None:
                case ClusterOpened():
                    self._opening_times_s[entry.cluster_id] = time_s
                case SubtotalCommitted():
                    self._end_times_s[entry.subtotal.cluster_id] = time_s
                case ClusterAborted():
                    self._end_times_s[entry.cluster_id] = time_s
                    if verdict.is_dissolved:
                        self._dissolved_clusters.add(entry.cluster_id)
                    else:
                        self._exposing_clusters.add(entry.cluster_id)
        # A roster goes out before its opening commits.
        for time_s, _, cluster_id in election.outcomes.deals:
            opened_s = self._opening_times_s.get(cluster_id, inf)
            self._opening_times_s[cluster_id] = min(time_s, opened_s)

    def classify_voters(self, lost_voters: set[int]) -> dict[int, str]:
        """Return the cause for each of `lost_voters`, who are all that are timely and uncounted."""
        companions = lost_voters - self._exposed_voters
        return {voter: self._find_cause(voter, len(companions - {voter})) for voter in lost_voters}

    def count_exposures(self, voter: int) -> int:
        """Return how many clusters got a deal of `voter`, and did not dissolve."""
        deals = self._election.outcomes.deals
        clusters = {deal.cluster_id for deal in deals if deal.voter_index == voter}
        return len(clusters - self._dissolved_clusters)

    def _find_cause(self, voter: int, companion_count: int) -> str:
        is_exposed = voter in self._exposed_voters
        exposure_count = self.count_exposures(voter) if is_exposed else 0
        if is_exposed and not exposure_count:
            return "malicious_mark" if self._has_only_malicious_marks(voter) else "falsely_exposed"
        if _is_balanced([exposure_count, *[0] * companion_count]):
            return "attacked_grace" if self._is_grace_used_up() else "unseated"
        missed_clusters = list(self._list_missed_rosters(voter, exposure_count))
        if not missed_clusters:
            return "exposure" if is_exposed else "too_few_voters"
        if voter in list_reported_dealers(self._election):
            return "invalid_shares"
        causes = [self._explain_omission(voter, cluster_id) for cluster_id in missed_clusters]
        return "passed_over" if "passed_over" in causes else causes[-1]

    def _has_only_malicious_marks(self, voter: int) -> bool:
        """Return whether a malicious server caused each exposing abort that reserved `voter`."""
        election = self._election
        if not election.malicious_servers:
            return False
        clusters = {
            entry.cluster_id
            for _, entry, verdict in election.ledger.entries
            if isinstance(entry, ClusterOpened) and verdict.is_accepted
            if voter in entry.voter_indexes and entry.cluster_id in self._exposing_clusters
        }
        record = election.attack_record
        return bool(clusters) and all(
            record.has_used_malicious_gateway(
                voter, self._opening_times_s[key] - JOIN_TIMEOUT_S, self._end_times_s[key]
            )
            for key in clusters - record.list_malicious_clusters()
        )

    def _explain_omission(self, voter: int, cluster_id: bytes) -> str:
        """Return why the subtotal of `cluster_id` lacks `voter`, although it had room."""
        time_s = self._opening_times_s[cluster_id]
        if self._is_during_fault(time_s):
            return "fault"
        if not self._election.malicious_servers:
            return "passed_over"
        record, start_s = self._election.attack_record, time_s - JOIN_TIMEOUT_S
        if record.has_used_malicious_gateway(voter, start_s, self._end_times_s[cluster_id]):
            return "malicious_gateway"
        if cluster_id in record.list_malicious_clusters():
            return "malicious_roster"
        samples = (item for item in record.samples if start_s <= item.time_s < time_s)
        return "passed_over" if all(item.is_admitting for item in samples) else "outage"

    def _is_grace_used_up(self) -> bool:
        """Return whether malicious servers' roles left less than SEATING_TIME_S of the grace."""
        election = self._election
        samples = election.attack_record.samples if election.malicious_servers else []
        counts = Counter(
            item.is_attacked
            for item in samples
            if item.time_s >= election.close_s and item.has_honest_majority
        )
        return counts[True] > 0 and counts[False] * SAMPLE_INTERVAL_S < SEATING_TIME_S

    def _list_missed_rosters(self, voter: int, exposure_count: int) -> Iterator[bytes]:
        """Yield each counted cluster that had room for `voter`, who was waiting."""
        election = self._election
        for subtotal in (entry.subtotal for entry in election.ledger.subtotals):
            time_s = self._opening_times_s[subtotal.cluster_id]
            members = election.privacy.clusters[subtotal.cluster_id].roster.members
            counts = {
                header.voter_index: self._get_assumed_count(
                    header.voter_index, header.exposure_count
                )
                for header in (member.header for member in members)
            }
            start_s = self._find_wait_start_s(voter, time_s)
            is_in_reserve = len(members) == REGULAR_ROSTER_SIZE and all(
                item != voter
                and (count or self._find_first_cast_s(item) < start_s + JOIN_TIMEOUT_S)
                for item, count in counts.items()
            )
            has_room = _is_balanced([exposure_count, *map(counts.get, subtotal.voter_indexes)])
            # A member who misses the set leaves room only after the lobby has formed the roster.
            # The ledger's count of such a member may have risen since, so use the stated one.
            roster_counts = (
                counts[header.voter_index]
                if header.voter_index in subtotal.voter_indexes
                else header.exposure_count
                for header in (member.header for member in members)
            )
            has_room &= voter in counts or _is_balanced([exposure_count, *roster_counts])
            if has_room and start_s + JOIN_TIMEOUT_S < time_s and not is_in_reserve:
                yield subtotal.cluster_id

    def _get_assumed_count(self, voter: int, stated_count: int) -> int:
        return self._election.get_state().get_exposure_count(voter, stated_count)

    def _find_first_cast_s(self, voter: int) -> float:
        rows = (device.row for device in self._election.devices)
        return min(row.arrival_s for row in rows if row.voter_index == voter)

    def _find_wait_start_s(self, voter: int, time_s: float) -> float:
        """Return since when `voter` had been casting without a seat at `time_s`, or infinity."""
        election = self._election
        cast_times_s = [
            start_s
            for device in election.devices
            if device.row.voter_index == voter and device.row.behavior == "honest"
            for start_s, end_s in device.cast_intervals_s
            if start_s <= time_s < end_s - JOIN_TIMEOUT_S
        ]
        spread_s = OPENING_SPREAD_S if election.malicious_servers else 0
        release_times_s = [
            self._end_times_s.get(cluster_id, 0)
            for cluster_id, cluster in election.privacy.clusters.items()
            if self._opening_times_s.get(cluster_id, inf) < time_s + spread_s
            and any(member.header.voter_index == voter for member in cluster.roster.members)
        ]
        return max([min(cast_times_s, default=inf), *release_times_s])

    def _is_during_fault(self, time_s: float) -> bool:
        intervals_s = self._election.fault_intervals_s
        return any(start_s <= time_s <= end_s + JOIN_TIMEOUT_S for start_s, end_s in intervals_s)


def list_reported_dealers(election: SimulatedElection) -> set[int]:
    """Return the voters whose penalty for invalid shares also applies to their honest devices."""
    return {
        device.row.voter_index
        for device in election.devices
        if device.row.behavior == "bad_shares"
        and election.get_state().get_report_count(device.row.voter_index)
    }


def _is_balanced(exposure_counts: Iterable[int]) -> bool:
    member_counts = Counter(min(count, 2) for count in exposure_counts)
    weight_sum = sum(PROMISED_WEIGHTS[count] * size for count, size in member_counts.items())
    return member_counts[0] >= max(PROMISED_MIN_SET_SIZE, weight_sum)
