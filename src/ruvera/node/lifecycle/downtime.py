"""Reports each period in which this server saw no live ledger."""

from math import inf

from ruvera.consensus.disk_monitor import STALL_TIMEOUT_S
from ruvera.election.entries import (
    DowntimeReported,
    Entry,
    Verdict,
    convert_to_ms,
    encode_entry,
)
from ruvera.ledger.outages import Outage, find_overlaps
from ruvera.ledger.state import Phase
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.majority_time import MAX_UNIX_TIME_S, MajorityTime
from ruvera.node.lifecycle.witnesses import WitnessQuery, find_downtime_start_s
from ruvera.node.submission import RetryingSubmitter, sign_entry
from ruvera.runtime import Put, Table, call_periodically

TICK_INTERVAL_S = timing.PEER_TIMEOUT_S / 5
# A change of leader is shorter, and costs no reports.
MIN_DOWNTIME_S = 2 * timing.PEER_TIMEOUT_S
# A stalled disk is detected this much later than a crash, and its downtime is backdated by it.
STALL_DETECTION_DELAY_S = STALL_TIMEOUT_S - timing.FAILURE_DETECTION_S
# A machine that boots with a wrong clock usually corrects it within this time.
CLOCK_AGREEMENT_TIMEOUT_S = 120.0
# The value is a big-endian Unix time in seconds. The suffix is its format version.
STORAGE_KEY = b"live_time/1"


class DowntimeReporter:
    """Stores the time up to which it has nothing to report, so a restart loses no downtime.

    A disk may be old or empty, so the time in which this server did not run, its absence, is only
    assumed to be downtime. It reports the part in which the other servers saw no live ledger.
    """

    def __init__(self, context: NodeContext, time: MajorityTime) -> None:
        self._context = context
        self._time = time
        self._submitter = RetryingSubmitter(context)
        self._stored_time_s = int.from_bytes(
            context.storage.get(Table.METADATA, STORAGE_KEY) or b""
        )
        self._start_monotonic_s = self._return_monotonic_s = context.runtime.get_monotonic_s()
        self._query = WitnessQuery(context, time, self._list_downtimes)
        self._live_monotonic_s: float | None = None
        self._downtime: Outage | None = None
        # The majority's time minus the monotonic time, and the period that it last skipped.
        self._time_offset_s = inf
        self._skipped_period: Outage | None = None
        self._is_reported = self._is_absence_resolved = self._is_failure_recorded = False
        context.machine.subscribe(self._handle_entry, DowntimeReported)
        context.machine.subscribe_commits(self._handle_commit)

    def start(self) -> None:
        """Start the timer."""
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def get_recent_downtime(self) -> Outage | None:
        """Return this server's latest downtime, as long as the ledger may lack reports of it."""
        now_s = self._time.get_time_s()
        live_at_s = max(self._find_live_time_s(), self._context.manifest.opens_at_s)
        if now_s - live_at_s < MIN_DOWNTIME_S:
            return self._downtime
        if self._downtime is not None and not self._is_reported:
            live_at_s = min(live_at_s, self._downtime.started_at_s)
        return Outage(live_at_s, now_s)

    def _find_live_time_s(self) -> float:
        """Return the last Unix time at which this server knows that the ledger was live."""
        if self._live_monotonic_s is not None:
            return self._convert_to_unix_time_s(self._live_monotonic_s)
        return self._stored_time_s

    def _list_downtimes(self) -> list[Outage] | None:
        if not self._stored_time_s:
            return None
        downtimes = self._context.state.outage_log.get_downtimes(self._context.runtime.server_index)
        recent_downtime = self.get_recent_downtime()
        if not self._is_absence_resolved:  # Its clock may be too slow to show the absence.
            recent_downtime = Outage(self._stored_time_s, MAX_UNIX_TIME_S)
        return [*downtimes, recent_downtime] if recent_downtime else downtimes

    def _resolve_absence(self) -> None:
        """Recompute the first downtime, once the other servers have told what they saw."""
        context = self._context
        wait_s = context.runtime.get_monotonic_s() - self._return_monotonic_s
        if wait_s < CLOCK_AGREEMENT_TIMEOUT_S and not self._time.is_confirmed():
            return
        if (witnesses := self._query.poll_witnesses()) is None:
            return
        ended_at_s = self._convert_to_unix_time_s(self._start_monotonic_s)
        absence = Outage(min(self._stored_time_s, ended_at_s), ended_at_s)
        started_at_s = find_downtime_start_s(
            absence, witnesses, context.state.outages, context.manifest.fault_limit
        )
        started_at_s = max(started_at_s, context.manifest.opens_at_s)
        ended_at_s = self._convert_to_unix_time_s(self._return_monotonic_s)
        is_downtime = ended_at_s - started_at_s >= MIN_DOWNTIME_S
        self._downtime = Outage(started_at_s, ended_at_s) if is_downtime else None
        self._is_absence_resolved = True

    def _convert_to_unix_time_s(self, monotonic_s: float) -> float:
        return self._time.get_time_s() - (self._context.runtime.get_monotonic_s() - monotonic_s)

    def _handle_tick(self) -> None:
        if self._context.replica.is_live:
            self._record_live_ledger()
        elif self._live_monotonic_s is not None and not self._is_failure_recorded:
            self._is_failure_recorded = True
            if self._context.replica.is_quorum_stalled:
                self._live_monotonic_s -= STALL_DETECTION_DELAY_S

    def _find_frozen_period(self) -> Outage | None:
        """Return the others' downtime in a period that this server's monotonic clock skipped.

        No clock of a paused virtual machine runs, so to itself the pause resembles a clock step.
        """
        context, skipped = self._context, self._skipped_period
        if skipped is None or self._time.get_time_s() > skipped.ended_at_s + timing.ROUND_TIMEOUT_S:
            return None
        log, servers = context.state.outage_log, range(context.manifest.server_count)
        downtimes = [item for server in servers for item in log.get_downtimes(server)]
        for period in find_overlaps(downtimes, context.manifest.fault_limit + 1):
            ended_at_s = min(period.ended_at_s, skipped.ended_at_s)
            if ended_at_s - max(period.started_at_s, skipped.started_at_s) >= MIN_DOWNTIME_S:
                self._skipped_period = None
                # The skip is noticed some seconds after the pause, so only its length is exact.
                earliest_s = ended_at_s - (skipped.ended_at_s - skipped.started_at_s)
                return Outage(max(period.started_at_s, earliest_s), ended_at_s)
        return None

    def _detect_skipped_period(self, now_s: float) -> None:
        offset_s = now_s - self._context.runtime.get_monotonic_s()
        if (step_s := offset_s - self._time_offset_s) >= MIN_DOWNTIME_S:
            self._skipped_period = Outage(now_s - step_s, now_s)
        self._time_offset_s = offset_s

    def _record_live_ledger(self) -> None:
        context, state = self._context, self._context.state
        if state.grace_ended_index is not None or state.closed_index is not None:
            return
        self._is_absence_resolved |= state.phase is Phase.KEY_GENERATION
        if state.phase is Phase.KEY_GENERATION or state.is_grace_blocked:
            return  # The wait for the key or for the officer is part of the outage.
        downtime, now_s = self.get_recent_downtime(), self._time.get_time_s()
        if downtime != self._downtime or self._live_monotonic_s is None:
            self._downtime, self._is_reported = downtime, False
            self._return_monotonic_s = context.runtime.get_monotonic_s()
        self._live_monotonic_s = context.runtime.get_monotonic_s()
        self._is_failure_recorded = False
        if not self._is_absence_resolved:
            self._resolve_absence()
            return
        self._detect_skipped_period(now_s)
        if (downtime is None or self._is_reported) and (period := self._find_frozen_period()):
            self._downtime = downtime = period
            self._is_reported = False
        if downtime is not None and not self._is_reported:
            if not self._stored_time_s:
                self._store_time(downtime.started_at_s)
            self._submitter.submit_if_due(encode_entry(self._create_report(downtime)))
            return
        if downtime is not None and abs(now_s - downtime.ended_at_s) >= MIN_DOWNTIME_S:
            self._downtime = None
        self._store_time(now_s)

    def _store_time(self, time_s: float) -> None:
        if int(time_s) != self._stored_time_s:
            self._stored_time_s = int(time_s)
            self._context.storage.write([Put(Table.METADATA, STORAGE_KEY, int(time_s).to_bytes(8))])

    def _create_report(self, downtime: Outage) -> DowntimeReported:
        context, server = self._context, self._context.runtime.server_index
        sequence = context.state.outage_log.get_report_count(server)
        started_at_ms, ended_at_ms = map(convert_to_ms, downtime)
        return sign_entry(context, DowntimeReported(server, sequence, started_at_ms, ended_at_ms))

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if isinstance(entry, DowntimeReported) and verdict.is_accepted:
            self._handle_report(entry)

    def _handle_commit(self) -> None:
        if self._live_monotonic_s is None:
            self._handle_tick()  # The downtime before a late opening ends with its commit.

    def _handle_report(self, report: DowntimeReported) -> None:
        if (
            self._downtime is not None
            and report.server == self._context.runtime.server_index
            and report.ended_at_ms == convert_to_ms(self._downtime.ended_at_s)
        ):
            self._is_reported = True
