"""Deposes a leader that commits what it is sent, and yet keeps the election from progressing."""

from collections import Counter, defaultdict

from ruvera.election.entries import ClusterOpened, ClusterReassigned, Entry, Rejection, Verdict
from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import TimeRange, sum_durations_s
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.lifecycle.ticker import MAX_TICK_DELAY_S
from ruvera.runtime import call_periodically

INTERVAL_S = timing.ROUND_TIMEOUT_S / 3
# One stalled cluster with an honest coordinator spans fewer intervals.
MAX_FAILED_INTERVAL_COUNT = round(timing.ROUND_TIMEOUT_S / INTERVAL_S) + 2
# By then, the servers have aborted a cluster under any honest leader.
MAX_CLUSTER_AGE_S = timing.CAST_DEADLINE_S / 2
# The sum of a leader's pauses after its first, which is usually the outage before its election.
MAX_PAUSE_S = INTERVAL_S / 3


class LeaderMonitor:
    """Judges the leader at multiples of INTERVAL_S, so that all servers suspect it at once."""

    def __init__(self, context: NodeContext, clock: ElectionClock) -> None:
        self._context = context
        self._clock = clock
        self._interval_index = self._backlog_interval_index = 0
        self._due_step: tuple[int | None, ...] | None = None
        # For each open cluster, the index of the interval at whose start it was first seen.
        self._open_clusters: dict[bytes, int] = {}
        # For each recently adopted cluster without an opening, the interval of its adoption.
        self._adoptions: dict[bytes, int] = {}
        self._preempted_clusters: set[bytes] = set()
        # For each leader, the coordinator of each cluster preempted since a successful interval.
        self._preempted_coordinators = defaultdict[int | None, dict[bytes, int]](dict)
        self._subtotal_count = self._abort_count = 0
        self._failed_interval_counts: Counter[int | None] = Counter()
        self._pauses: list[TimeRange] = []
        self._start_monotonic_s = context.runtime.get_monotonic_s()
        # By leader: the Unix time at which its first pause was seen, and the pauses since then.
        self._first_pause_times_s: dict[int | None, float] = {}
        self._pause_durations_s = defaultdict[int | None, float](float)
        context.machine.subscribe_unbatched(self._handle_entry, ClusterOpened, ClusterReassigned)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, timing.PEER_TIMEOUT_S, self._handle_tick)

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        """Count each opening that an adoption has preempted. A voter can invent only the latter."""
        if not isinstance(entry, ClusterOpened | ClusterReassigned):
            return
        if isinstance(entry, ClusterReassigned) and verdict.is_accepted:
            if self._context.state.open_clusters[entry.cluster_id].opening is None:
                self._adoptions[entry.cluster_id] = self._interval_index
        elif verdict.rejection == Rejection.DUPLICATE and entry.cluster_id in self._adoptions:
            self._preempted_clusters.add(entry.cluster_id)
            coordinators = self._preempted_coordinators[self._context.state.leader]
            coordinators[entry.cluster_id] = entry.coordinator

    def _handle_tick(self) -> None:
        replica = self._context.replica
        interval_index = int(self._clock.get_time_s() // INTERVAL_S)
        if self._clock.is_waiting_for_backlog():
            self._backlog_interval_index = interval_index
        if interval_index != self._interval_index:
            self._interval_index = interval_index
            for reason in (
                self._check_closing(),
                self._check_pauses(),
                self._check_clusters(),
            ):
                if reason is not None and replica.is_ready:
                    replica.suspect_leader(reason)

    def _check_closing(self) -> str | None:
        """Detect a leader that lists too few servers as live."""
        state = self._context.state
        has_grace_ended = state.grace_ended_index is not None
        is_due = state.phase is Phase.OPEN and (
            state.is_total_final if has_grace_ended else self._clock.is_transition_overdue(0.0)
        )
        # A leader that resumes its term after an outage is not responsible for that time.
        is_due &= self._context.replica.leader_index is not None
        is_due &= not state.is_grace_blocked
        progress = (state.grace_started_index, state.has_used_grace, state.grace_ended_index)
        step = (self._context.replica.term, *progress)
        was_due, self._due_step = step == self._due_step, step if is_due else None
        return f"closing made no progress for {INTERVAL_S:g} s" if is_due and was_due else None

    def _check_pauses(self) -> str | None:
        """Detect a leader that pauses the grace too briefly for LiveListMonitor."""
        leader = self._context.replica.leader_index
        previous_pauses, self._pauses = self._pauses, self._list_pauses()
        # A backlog is no outage. Its pause is recorded in the next interval at the latest.
        if 0 < self._backlog_interval_index >= self._interval_index - 2:
            return None
        # This process cannot know under which leader an outage before its start occurred.
        uptime_s = self._context.runtime.get_monotonic_s() - self._start_monotonic_s
        started_at_s = self._clock.get_time_s() - uptime_s
        since_s = self._first_pause_times_s.get(leader, started_at_s)
        pause_s = sum_durations_s(self._pauses, since_s) - sum_durations_s(previous_pauses, since_s)
        if pause_s > 0 and leader not in self._first_pause_times_s:
            self._first_pause_times_s[leader] = self._clock.get_time_s()
            return None
        self._pause_durations_s[leader] += pause_s
        total_s = self._pause_durations_s[leader]
        is_excessive = pause_s > 0 and total_s >= MAX_PAUSE_S
        return f"further outages paused the grace for {total_s:.0f} s" if is_excessive else None

    def _list_pauses(self) -> list[TimeRange]:
        """Return the recorded pauses, and the one that overdue ticks imply."""
        state, now_s = self._context.state, self._clock.get_passed_time_s()
        pauses = state.grace_ticks.list_pauses(state.closes_at_s)
        recorded_s = state.grace_ticks.live_ms / 1000 + state.grace_ticks.pause_totals[-1].pause_s
        overdue_at_s = state.closes_at_s + recorded_s + MAX_TICK_DELAY_S
        is_running = state.grace_started_index is not None and not state.is_grace_blocked
        is_due = is_running and not state.has_used_grace and state.grace_ended_index is None
        if is_due and self._context.replica.leader_index is not None and overdue_at_s < now_s:
            pauses.append(TimeRange(overdue_at_s, now_s))
        return pauses

    def _count_honest_preemptions(self) -> int:
        """Return a lower bound of the honest coordinators' clusters that the leader has preempted.

        A malicious coordinator can request the adoption that preempts its own opening.
        """
        state = self._context.state
        counts = Counter(self._preempted_coordinators[state.leader].values())
        return sum(sorted(counts.values(), reverse=True)[state.manifest.fault_limit :])

    def _check_clusters(self) -> str | None:
        """Detect a leader that invents clusters, seizes them, or replaces no coordinator."""
        state, index = self._context.state, self._interval_index
        if state.is_grace_blocked:
            self._open_clusters = {}  # They wait for the officer.
        stalled_count = sum(
            key in self._open_clusters and bool(item.reserved_voters or item.opening)
            for key, item in state.open_clusters.items()
        )
        failure_count = stalled_count + state.abort_count - self._abort_count
        # Each failed interval needs a preemption of its own, so that one cannot support them all.
        if self._count_honest_preemptions() > self._failed_interval_counts[state.leader]:
            failure_count += len(self._preempted_clusters)
        success_count = len(state.subtotal_indexes) - self._subtotal_count
        self._open_clusters = {
            key: self._open_clusters.get(key, index) for key in state.open_clusters
        }
        # A leader that withholds an opening for a whole interval is deposed for ignoring it.
        self._adoptions = {key: item for key, item in self._adoptions.items() if item >= index - 1}
        self._preempted_clusters.clear()
        self._subtotal_count, self._abort_count = len(state.subtotal_indexes), state.abort_count
        # No success excuses a cluster that an honest leader would have aborted.
        oldest_age_s = INTERVAL_S * (index - min(self._open_clusters.values(), default=index))
        if failure_count <= success_count and oldest_age_s < MAX_CLUSTER_AGE_S:
            if success_count:
                self._failed_interval_counts.clear()
                self._preempted_coordinators.clear()
            return None
        leader = self._context.replica.leader_index
        self._failed_interval_counts[leader] += 1
        if self._failed_interval_counts[leader] < MAX_FAILED_INTERVAL_COUNT:
            return None
        return f"clusters failed in {MAX_FAILED_INTERVAL_COUNT} intervals of {INTERVAL_S:g} s"
