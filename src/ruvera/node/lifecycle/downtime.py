"""Reports each period in which this server saw no live ledger."""

from itertools import chain
from math import inf

from ruvera.consensus.disk_monitor import STALL_TIMEOUT_S
from ruvera.election.closing_record import ClosingStore
from ruvera.election.entries import (
    DowntimeReported,
    Entry,
    Verdict,
    convert_to_ms,
    encode_entry,
)
from ruvera.ledger.outages import (
    RETAINED_REPORT_COUNT,
    Outage,
    find_overlaps,
    merge_periods,
    sum_durations_s,
)
from ruvera.ledger.state import Phase
from ruvera.node import timing
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.live_time import LiveTimeStore
from ruvera.node.lifecycle.majority_time import MAX_UNIX_TIME_S, MajorityTime
from ruvera.node.lifecycle.witnesses import (
    MAX_DOWNTIME_COUNT,
    MAX_REPLY_LENGTH,
    Witness,
    WitnessQuery,
    find_downtime_start_s,
    find_last_return_s,
    find_shared_periods,
)
from ruvera.node.submission import RetryingSubmitter, sign_entry
from ruvera.runtime import call_periodically

TICK_INTERVAL_S = timing.PEER_TIMEOUT_S / 5
# A change of leader is shorter, and costs no reports.
MIN_DOWNTIME_S = 2 * timing.PEER_TIMEOUT_S
# A stalled disk is detected this much later than a crash, and its downtime is backdated by it.
STALL_DETECTION_DELAY_S = STALL_TIMEOUT_S - timing.FAILURE_DETECTION_S
# A machine that boots with a wrong clock usually corrects it within this time.
CLOCK_AGREEMENT_TIMEOUT_S = 120.0
# By then, every server that returned with the ledger has reported the outage.
LATE_REPORT_TIMEOUT_S = CLOCK_AGREEMENT_TIMEOUT_S + timing.QUIET_PERIOD_S


class DowntimeReporter:
    """Stores the time up to which it has nothing to report, so a restart loses no downtime.

    A disk may be old or empty, so the time in which this server did not run, its absence, is only
    assumed to be downtime. It reports the part in which the other servers saw no live ledger.
    """

    def __init__(
        self, context: NodeContext, time: MajorityTime, closing_store: ClosingStore
    ) -> None:
        self._context = context
        self._time = time
        self._submitter = RetryingSubmitter(context)
        self._store = LiveTimeStore(context, closing_store)
        self._start_monotonic_s = self._return_monotonic_s = context.runtime.get_monotonic_s()
        self._query = WitnessQuery(context, time, self._build_witness)
        self._agreement_deadline_s, self._eviction_time_s = inf, -inf
        # The Unix time from which the absence is downtime, while its end waits for the clocks.
        self._down_at_s: float | None = None
        # The monotonic start and end of each downtime that waits for the reports of an earlier one.
        self._queued_periods_s: list[tuple[float, float]] = []
        # This server's reported downtimes, as far as enough other servers shared them.
        self._shared_downtimes: list[Outage] = []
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
        if self._downtime is not None and self._is_absence_resolved and not self._is_reported:
            live_at_s = min(live_at_s, self._downtime.started_at_s)
        return Outage(live_at_s, now_s)

    def list_pending_outages(self) -> list[Outage]:
        """Return the ended downtimes that may be outages, although the ledger lacks them."""
        is_resolved = self._is_absence_resolved
        reported = self._shared_downtimes if is_resolved else self._store.list_reported_downtimes()
        periods = [item for item in reported if not self._has_expired(item)]
        return [
            item for item in periods + self._list_ended_downtimes() if not self._is_recorded(item)
        ]

    def _has_expired(self, period: Outage) -> bool:
        """Later downtime uses none of the grace, and so does not count toward the timeout."""
        downtimes = self._store.list_reported_downtimes()
        if recent_downtime := self.get_recent_downtime():
            downtimes.append(recent_downtime)
        downtime_s = sum_durations_s(merge_periods(downtimes), period.ended_at_s)
        age_s = self._time.get_time_s() - period.ended_at_s - downtime_s
        return age_s >= CLOCK_AGREEMENT_TIMEOUT_S + self._context.manifest.grace_s

    def _list_ended_downtimes(self) -> list[Outage]:
        queued = [
            Outage(*map(self._convert_to_unix_time_s, item)) for item in self._queued_periods_s
        ]
        return [self._downtime, *queued] if self._downtime else queued

    def _is_recorded(self, period: Outage) -> bool:
        outages = self._context.state.outages
        total_s = sum_durations_s(merge_periods([*outages, period]), 0.0)
        return total_s - sum_durations_s(outages, 0.0) < MIN_DOWNTIME_S

    def _finish_downtime(self, downtime: Outage) -> None:
        """Keep of the reported `downtime` only the parts that were an outage."""
        if not self._is_recorded(downtime):
            if (witnesses := self._query.poll_witnesses()) is None:
                return
            self._add_shared_periods(downtime, witnesses)
        self._downtime = None

    def _add_shared_periods(self, downtime: Outage, witnesses: list[Witness]) -> None:
        # A bare quorum's honest servers may be no majority, but no ledger is live without them.
        manifest = self._context.manifest
        honest_count = max(manifest.quorum, len(witnesses)) - manifest.fault_limit
        periods = find_shared_periods(
            downtime, witnesses, min(manifest.clock_majority, honest_count)
        )
        self._shared_downtimes = [*self._shared_downtimes, *periods][-MAX_DOWNTIME_COUNT:]

    def _find_live_time_s(self) -> float:
        """Return the last Unix time at which this server knows that the ledger was live."""
        if self._live_monotonic_s is not None:
            return self._convert_to_unix_time_s(self._live_monotonic_s)
        return self._store.time_s

    def _build_witness(self) -> Witness:
        if not self._store.time_s:
            return Witness(None, has_data_record=False)
        downtimes = self._store.list_reported_downtimes() + self._list_ended_downtimes()
        # After a recovery, servers with old key directories must report these too.
        downtimes += self._store.list_dropped_downtimes()
        recent_downtime = self.get_recent_downtime()
        if not self._is_absence_resolved:  # Its clock may be too slow to show the absence.
            recent_downtime = Outage(self._store.time_s, MAX_UNIX_TIME_S)
        if recent_downtime:
            downtimes.append(recent_downtime)
        # A restarted server takes every other end as a time that has passed.
        downtimes = merge_periods(
            Outage(start_s, end_s if self._time.has_passed(end_s) else MAX_UNIX_TIME_S)
            for start_s, end_s in downtimes
        )[-MAX_REPLY_LENGTH:]
        return Witness(downtimes, self._store.is_in_data_directory)

    def _resolve_absence(self) -> None:
        """Recompute the first downtime, once the other servers have told what they saw."""
        context, now_s = self._context, self._context.runtime.get_monotonic_s()
        self._agreement_deadline_s = min(
            self._agreement_deadline_s, now_s + CLOCK_AGREEMENT_TIMEOUT_S
        )
        is_time_known = self._time.is_confirmed() or (
            now_s >= self._agreement_deadline_s and self._may_report_time(self._return_monotonic_s)
        )
        if self._down_at_s is not None and not is_time_known:
            self._store.store_live_periods(self._down_at_s, self._list_certain_live_periods())
            return
        if (witnesses := self._query.poll_witnesses()) is None:
            return
        elapsed_s = now_s - self._return_monotonic_s
        returned_at_s = self._time.get_time_s() - elapsed_s
        peer_return_s = find_last_return_s(witnesses, context.manifest.fault_limit)
        # Peers that kept running know the stopped servers' clocks too, and so can confirm the time.
        if is_time_known or abs(returned_at_s - peer_return_s) < MIN_DOWNTIME_S:
            for downtime in self._store.list_reported_downtimes():  # Also of earlier processes.
                self._add_shared_periods(downtime, witnesses)
            absence = self._find_absence(returned_at_s, witnesses)
            self._downtime = absence and self._split_absence(absence, witnesses)
            self._is_absence_resolved, self._is_reported = True, False
            return
        # No minority's clocks move this end too late, so its report need not wait for them.
        returned_at_s = max(self._time.get_min_time_s() - elapsed_s, peer_return_s)
        self._down_at_s = max(returned_at_s, self._store.time_s)
        if partial_downtime := self._find_absence(returned_at_s, witnesses):
            self._store.add_downtime(partial_downtime)
            self._down_at_s = partial_downtime.started_at_s

    def _list_certain_live_periods(self) -> list[tuple[float, float]]:
        """Return when this process saw a live ledger, whichever minority of the clocks is wrong."""
        now_s = self._context.runtime.get_monotonic_s()
        max_offset_s = self._time.get_max_time_s() - now_s
        min_offset_s = self._time.get_min_time_s() - now_s
        times_s = [self._return_monotonic_s, *chain(*self._queued_periods_s), now_s]
        return [
            (start_s + max_offset_s, end_s + min_offset_s)
            for start_s, end_s in zip(times_s[::2], times_s[1::2], strict=True)
        ]

    def _find_absence(self, returned_at_s: float, witnesses: list[Witness]) -> Outage | None:
        """Return the first downtime of this process, if it ended at Unix time `returned_at_s`."""
        context = self._context
        ended_at_s = returned_at_s - (self._return_monotonic_s - self._start_monotonic_s)
        absence = Outage(min(self._store.time_s, ended_at_s), ended_at_s)
        started_at_s: float = context.manifest.opens_at_s
        # Restored key directories must not outvote the only surviving data directories.
        for group in (witnesses, [item for item in witnesses if item.has_data_record]):
            records = [item.downtimes for item in group if item.downtimes is not None]
            start_s = find_downtime_start_s(
                absence, records, context.state.outages, context.manifest.fault_limit
            )
            started_at_s = max(started_at_s, start_s)
        is_downtime = returned_at_s - started_at_s >= MIN_DOWNTIME_S
        return Outage(started_at_s, returned_at_s) if is_downtime else None

    def _split_absence(self, absence: Outage, witnesses: list[Witness]) -> Outage:
        """Queue the reports of the earlier outages in `absence`, and return the rest of it."""
        witnesses = [item for item in witnesses if item.downtimes is not None]
        min_count = max(len(witnesses) - self._context.manifest.fault_limit, 1)
        periods = find_shared_periods(absence, witnesses, min_count)
        for period in periods[:-1]:
            self._store.add_downtime(period)
        return Outage(periods[-1].started_at_s, absence.ended_at_s) if periods[1:] else absence

    def _convert_to_unix_time_s(self, monotonic_s: float) -> float:
        return self._time.get_time_s() - (self._context.runtime.get_monotonic_s() - monotonic_s)

    def _may_report_time(self, monotonic_s: float) -> bool:
        """Reports that end in the future could overlap with those of a later minority."""
        return self._time.has_passed(self._convert_to_unix_time_s(monotonic_s))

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
        monotonic_s, last_live_s = context.runtime.get_monotonic_s(), self._live_monotonic_s
        may_report = self._is_absence_resolved and not self._would_evict_pending_report()
        is_reportable = may_report and downtime != self._downtime
        if last_live_s is None or (is_reportable and self._may_report_time(monotonic_s)):
            self._downtime, self._is_reported = downtime, False
            self._return_monotonic_s = monotonic_s
            self._query.cancel_query()
        elif downtime != self._downtime:
            self._queued_periods_s.append((last_live_s, monotonic_s))
        self._live_monotonic_s = monotonic_s
        self._is_failure_recorded = False
        if missing_downtimes := self._store.list_missing_downtimes():
            self._report_missing_downtime(missing_downtimes[0])
            return
        if not self._is_absence_resolved:
            self._resolve_absence()
            return
        self._detect_skipped_period(now_s)
        if (downtime is None or self._is_reported) and (period := self._find_frozen_period()):
            self._downtime = downtime = period
            self._is_reported = False
        queue = self._queued_periods_s
        if downtime is None and queue and may_report and self._may_report_time(queue[0][1]):
            self._downtime = downtime = self._list_ended_downtimes()[0]
            self._is_reported = False
            del self._queued_periods_s[0]
        if downtime is not None and not self._is_reported:
            if not self._store.time_s:
                self._store.store_time(downtime.started_at_s)
            self._submitter.submit_if_due(encode_entry(self._create_report(downtime)))
            return
        if downtime is not None and abs(now_s - downtime.ended_at_s) >= MIN_DOWNTIME_S:
            self._finish_downtime(downtime)
        if not self._queued_periods_s:
            self._store.store_time(now_s)

    def _report_missing_downtime(self, downtime: Outage) -> None:
        """Report `downtime`, but let the other servers repeat the report that it would evict."""
        state, now_s = self._context.state, self._context.runtime.get_monotonic_s()
        reports = state.outage_log.get_downtimes(self._context.runtime.server_index)
        if len(reports) < RETAINED_REPORT_COUNT or any(map(reports[0].intersects, state.outages)):
            self._eviction_time_s = now_s + timing.QUIET_PERIOD_S
        elif now_s < self._eviction_time_s:
            return
        self._submitter.submit_if_due(encode_entry(self._create_report(downtime)))

    def _would_evict_pending_report(self) -> bool:
        """Return whether the oldest report that the ledger retains still awaits other servers'."""
        context = self._context
        reports = context.state.outage_log.get_downtimes(context.runtime.server_index)
        return (
            len(reports) >= RETAINED_REPORT_COUNT
            and self._time.get_time_s() - reports[0].ended_at_s < LATE_REPORT_TIMEOUT_S
            and any(
                item.intersects(reports[0]) and not self._is_recorded(item)
                for item in self._shared_downtimes
            )
        )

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
