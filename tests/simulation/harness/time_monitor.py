"""Compares the ledger's ticks and the servers' admission with the true time and liveness."""

from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf, isclose
from weakref import WeakKeyDictionary

from ruvera.election.entries import GraceEnded, VotingTicked
from ruvera.ledger.state import Phase
from ruvera.node.lifecycle.ticker import MAX_TICK_DELAY_S
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.violations import ViolationError

SAMPLE_INTERVAL_S = 0.25
PROMISED_RESOLUTION_S = 30
# A shorter downtime counts as live time.
PROMISED_MIN_PAUSE_S = 2
# Twice the error of a clock that counts as correct, and the age of its reading.
TOLERANCE_S = 5
MAX_CLOCK_RATE = 1.02
# After a downtime, a server makes up for the time in which it had not detected it.
MAX_CORRECTION_S = 4
# A majority's backlog pauses only the last seconds of the grace, and delays its end only so long.
PROMISED_RESERVED_GRACE_S = 20
PROMISED_MAX_BACKLOG_DELAY_S = 300
# A shorter wait in a queue, or fewer unrecorded deposits, are no backlog.
MIN_BACKLOG_WAIT_S = 2
MIN_BACKLOG_DEPOSIT_COUNT = 21
# A server reports a backlog for 3 s after its end, and the last report expires after 5 s.
MAX_BACKLOG_AGE_S = 8


@dataclass
class _Process:
    """One server process. `live_s` has its certain live time by closing time and recovery."""

    live_s: Counter
    down_at_s: float = 0.0
    unknown_times_s: set = field(default_factory=set)


class TimeMonitor:
    """Samples which honest processes are live, by the true Unix time."""

    def __init__(self, election):
        self._election = election
        self._processes = WeakKeyDictionary()
        self._samples = []  # the true time, and the live processes
        self._quorum_samples = []  # `world.now_s`, and whether a quorum could take a deposit
        # The true times at which a live server committed. Samples can miss a short live period.
        self._live_commit_times_s = set()
        self._late_servers = set()
        self._last_admission_s = 0.0
        self._backlog_times_s = {}  # by honest server, when it last had a backlog
        election.world.schedule(SAMPLE_INTERVAL_S, self._sample_periodically)

    def attach_node(self, node):
        """Observe the commits of `node`."""
        election, world = self._election, self._election.world

        def record_commit():
            if _is_voting_live(node):
                self._live_commit_times_s.add(world.wall_time_origin_s + world.now_s)

        if node.context.runtime.server_index not in election.malicious_servers:
            node.context.machine.subscribe_commits(record_commit)

    def check_ticks(self):
        """Raise ViolationError for an outage or a live time that the samples contradict."""
        if self._late_servers:
            raise ViolationError(
                "grace", f"servers {self._late_servers} admitted after their grace"
            )
        state = self._election.get_state()
        entries = [
            entry for _, entry, verdict in self._election.ledger.entries if verdict.is_accepted
        ]
        live_times_s = [time_s for time_s, processes in self._samples if processes]
        all_times_s = [*live_times_s, *self._live_commit_times_s]
        for entry in entries:
            if isinstance(entry, VotingTicked) and entry.is_certain:
                start_s = state.manifest.opens_at_s + entry.interval_index * PROMISED_RESOLUTION_S
                end_s = start_s + PROMISED_RESOLUTION_S
                if not any(start_s - TOLERANCE_S <= t <= end_s + TOLERANCE_S for t in all_times_s):
                    raise ViolationError("outages", f"no server was live at the tick of {start_s}")
        self._check_outages(state)
        self._check_certified_ranges(state, live_times_s)
        grace_times_s = [time_s for time_s in live_times_s if time_s >= state.closes_at_s]
        max_gap_s = PROMISED_MIN_PAUSE_S + 2 * SAMPLE_INTERVAL_S
        live_s = sum(min(b - a, max_gap_s) for a, b in pairwise(grace_times_s))
        if state.grace_ticks.live_ms / 1000 > live_s * MAX_CLOCK_RATE + TOLERANCE_S:
            raise ViolationError("grace", f"the ticks exceed the live time of {live_s:.1f} s")

    def _check_outages(self, state):
        """Servers that were live and kept running state the tick, unless a recovery drops it.

        An uncertain outage may include the time in which one of them did not know the time.
        """
        election = self._election
        if election.ledger.recoveries:
            return
        survivors = {id(self._processes.get(node)) for node in election.list_honest_nodes()}
        for start_s, end_s, is_uncertain in state.list_certified_outages():
            # A server measures its time periodically, so it can miss a single instant.
            for (time_s, processes), (next_s, next_processes) in pairwise(self._samples):
                is_inside = start_s + TOLERANCE_S < time_s < end_s - TOLERANCE_S
                is_full_interval = isclose(next_s - time_s, SAMPLE_INTERVAL_S, rel_tol=0.01)
                live_ids = survivors.intersection(map(id, processes), map(id, next_processes))
                if is_uncertain:
                    live_ids -= {id(item) for item in processes if time_s in item.unknown_times_s}
                if is_inside and is_full_interval and len(live_ids) >= state.manifest.quorum:
                    raise ViolationError(
                        "outages", f"a quorum was live at {time_s:.0f}, in an outage"
                    )

    def _check_certified_ranges(self, state, live_times_s):
        """The certificate covers each true outage, and its latest end follows every admission."""
        if state.max_grace_end_s is None:
            end_s = max(live_times_s, default=0.0) - MAX_TICK_DELAY_S
        elif (end_s := state.max_grace_end_s) + TOLERANCE_S < self._last_admission_s:
            raise ViolationError(
                "grace", f"a server admitted at {self._last_admission_s:.0f}, after the latest end"
            )
        outages, margin_s = state.list_certified_outages(), PROMISED_RESOLUTION_S + TOLERANCE_S
        times_s = [state.manifest.opens_at_s, *(item for item in live_times_s if item < end_s)]
        for down_at_s, up_at_s in pairwise([*times_s, end_s]):
            max_start_s, min_end_s = down_at_s + margin_s, up_at_s - margin_s
            is_covered = any(a <= max_start_s and min_end_s <= b for a, b, _ in outages)
            if max_start_s < min_end_s and not is_covered:
                raise ViolationError(
                    "outages", f"the certificate omits the outage {down_at_s:.0f} to {up_at_s:.0f}"
                )

    def _sample_periodically(self):
        self._election.world.schedule(SAMPLE_INTERVAL_S, self._sample_periodically)
        self.take_sample()

    def take_sample(self):
        """Record the live processes. A step of the clocks needs a sample just before it."""
        world = self._election.world
        time_s, live_processes = world.wall_time_origin_s + world.now_s, []
        has_majority_backlog = self._count_backlogs() > len(world.hosts) // 2
        for host in self._election.list_honest_hosts():
            if (node := host.program) is None:
                continue
            process = self._processes.setdefault(node, _Process(Counter(), world.now_s))
            state = node.context.state
            if not (host.is_running and _is_voting_live(node)):
                process.down_at_s = world.now_s
                continue
            live_processes.append(process)
            if node.clock.get_uncertainty_s():
                process.unknown_times_s.add(time_s)
            if not node.clock.has_grace_expired() and not self._is_admission_void(time_s, state):
                self._last_admission_s = time_s
            if time_s > state.closes_at_s and world.now_s - process.down_at_s > MAX_CORRECTION_S:
                scope = state.closes_at_s, state.recovery_digest
                grace_s = state.manifest.grace_s
                may_pause = (
                    process.live_s[scope] >= grace_s - PROMISED_RESERVED_GRACE_S
                    and time_s < state.closes_at_s + grace_s + PROMISED_MAX_BACKLOG_DELAY_S
                )
                if not (may_pause and has_majority_backlog):
                    process.live_s[scope] += SAMPLE_INTERVAL_S
                is_late = process.live_s[scope] > grace_s * MAX_CLOCK_RATE + TOLERANCE_S
                if is_late and not node.clock.has_grace_expired():
                    self._late_servers.add(host.index)
        self._samples.append((time_s, live_processes))
        live_count = len(live_processes) + len(self._election.malicious_servers)
        self._quorum_samples.append((world.now_s, live_count >= self._election.manifest.quorum))

    def find_live_period_s(self, min_start_s, duration_s):
        """Return the first time from `min_start_s` on after which a quorum stayed live so long.

        Both times are values of `world.now_s`. Without such a period, return `min_start_s`.
        """
        start_s = min_start_s
        for time_s, is_live in self._quorum_samples:
            if time_s > start_s + duration_s:
                return start_s
            if time_s >= start_s and not is_live:
                start_s = time_s + SAMPLE_INTERVAL_S
        return min_start_s

    def _is_admission_void(self, time_s, state):
        """Return whether `state` lags behind a committed GraceEnded, which no ballot may follow."""
        election = self._election
        is_recovering = any(item.end_s == inf for item in election.ledger.recoveries)
        if time_s < state.closes_at_s or is_recovering:
            return False
        return bool(list_entries(election, GraceEnded))

    def _count_backlogs(self):
        """Count the malicious servers, and the honest ones with a backlog. No report is read."""
        now_s = self._election.world.now_s
        for node in self._election.list_honest_nodes():
            if _has_backlog(node):
                self._backlog_times_s[node.context.runtime.server_index] = now_s
        ages_s = (now_s - time_s for time_s in self._backlog_times_s.values())
        honest_count = sum(age_s <= MAX_BACKLOG_AGE_S for age_s in ages_s)
        return honest_count + len(self._election.malicious_servers)


def _is_voting_live(node):
    state = node.context.state
    is_open = state.phase is Phase.OPEN and state.grace_ended_index is None
    return is_open and not state.is_grace_blocked and node.context.replica.is_live


def _has_backlog(node):
    """Return whether casts or deposits wait for the capacity of the live server `node`."""
    now_s, driver = node.context.runtime.get_monotonic_s(), node.gateway._driver
    return node.context.replica.is_live and (
        any(now_s - cast.started_s >= MIN_BACKLOG_WAIT_S for cast in node.gateway._queue)
        or len(driver.backlog) >= MIN_BACKLOG_DEPOSIT_COUNT
        or driver._recorder.is_saturated
    )
