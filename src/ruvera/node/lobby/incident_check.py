"""The root lobby's check that the clusters behind a voter's reports and absences were real.

A dissolve proof needs no voter's key, so one server can invent a cluster and name any voter in its
abort. It cannot invent the roster, which has a signed join for each key of that proof.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from ruvera.election.entries import ClusterAborted, Entry, Verdict
from ruvera.ledger.state import MAX_REPORTS_PER_ABORT
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.roster_cache import RosterCache
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.timing import PEER_TIMEOUT_S

# Bounds the requests for one voter. Any further abort counts without a check.
MAX_UNVERIFIED_COUNT = 16


@dataclass(slots=True)
class _Incident:
    cluster_id: bytes
    is_report: bool
    requested_s: float | None = None


class IncidentCheck:
    """Lowers the penalties of waiting voters. It never changes an exposure count."""

    def __init__(self, context: NodeContext, rosters: RosterCache) -> None:
        self._context = context
        self._rosters = rosters
        self._unverified: dict[int, list[_Incident]] = {}
        # By voter and `is_report`. The ledger's counts omit voters without a reservation.
        self._abort_counts: Counter[tuple[int, bool]] = Counter()
        self._seated_voters: set[int] = set()
        context.machine.subscribe(self._handle_abort, ClusterAborted)

    def record_seat(self, voter_index: int) -> None:
        """Accept the voter's next incident, even if every copy of its roster is evicted."""
        if voter_index in self._unverified:
            self._seated_voters.add(voter_index)

    def dismiss_invented_incidents(self, voters: Iterable[WaitingVoter], now_s: float) -> bool:
        """Check the unreliable `voters`, and return whether a request for a roster is pending."""
        is_pending = False
        for voter in voters:
            if not voter.is_reliable and self._unverified.get(voter.ticket.voter_index):
                is_pending |= self._check_voter(voter, now_s)
        return is_pending

    def _check_voter(self, voter: WaitingVoter, now_s: float) -> bool:
        state, voter_index = self._context.state, voter.ticket.voter_index
        self._unverified[voter_index] = incidents = [
            incident
            for incident in self._unverified[voter_index]
            if not self._rosters.has_joins(incident.cluster_id, [voter_index])
        ]
        invented_counts: Counter[bool] = Counter()
        for incident in incidents:
            if incident.requested_s is None:
                incident.requested_s = now_s
            invented_counts[incident.is_report] += now_s - incident.requested_s >= PEER_TIMEOUT_S

        def count_remaining(is_report: bool, ledger_count: int) -> int:
            total_count = max(ledger_count, self._abort_counts[voter_index, is_report])
            return total_count - invented_counts[is_report]

        report_count = count_remaining(True, state.get_report_count(voter_index))
        absence_count = count_remaining(False, state.get_absence_count(voter_index))
        voter.report_count = min(voter.report_count, report_count)
        voter.absence_count = min(voter.absence_count, absence_count)
        return invented_counts.total() < len(incidents)

    def _handle_abort(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if not isinstance(entry, ClusterAborted) or not verdict.is_accepted:
            return
        state = self._context.state
        reported_voters = entry.reported_voters[:MAX_REPORTS_PER_ABORT]
        for is_report, voters, get_count in (
            (True, reported_voters, state.get_report_count),
            (False, entry.absent_voters, state.get_absence_count),
        ):
            for voter in filter(get_count, set(voters)):
                self._abort_counts[voter, is_report] += 1
                incidents = self._unverified.setdefault(voter, [])
                if voter not in self._seated_voters and len(incidents) < MAX_UNVERIFIED_COUNT:
                    incidents.append(_Incident(entry.cluster_id, is_report))
        self._seated_voters.difference_update(reported_voters, entry.absent_voters)
