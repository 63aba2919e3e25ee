"""Confirms that no commit older than BARRIER_INTERVAL_S is unknown here, with 2(f + 1) messages.

A read barrier takes 2n messages, so one on every server takes 2n². Instead, all servers ask the
same f + 1 witnesses, which report the entries that they had committed when their own recent
barriers passed. One witness is honest, so a server that has committed all the reported entries has
every commit from before the oldest of those barriers. See journal/decisions/follower-redesigns.md.

A caller whose reports are late gets a barrier of this server. A renewal never does, because all
servers renew at the same time. It asks f further witnesses instead, and accepts late reports.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf
from typing import Annotated, NamedTuple

from msgspec import Meta

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.read_barrier import BARRIER_INTERVAL_S, BARRIER_TIMEOUT_S, ReadBarrier
from ruvera.consensus.witnesses import select_witnesses, uses_witnesses
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.serialization import Bytes32, Index, Record

# It covers a round trip, and a witness's barrier with its commit. The server then runs its own.
COMMIT_REPORT_TIMEOUT_S = 0.6


class CommitRequest(Record, frozen=True, tag="ledger.commit_request"):
    """Asks for a CommitReport."""

    request_id: int


class CommitReport(Record, frozen=True, tag="ledger.commit_report"):
    """The `size` entries under `root` include each commit up to `age_s` before the request came."""

    request_id: int
    size: Index
    root: Bytes32
    age_s: Annotated[float, Meta(ge=0, le=BARRIER_INTERVAL_S)]


class _Caller(NamedTuple):
    """`callback` needs every commit up to the monotonic time `required_at_s`."""

    required_at_s: float
    callback: Callable[[bool], None]


@dataclass(slots=True)
class _Request:
    request_id: int
    started_s: float
    callers: list[_Caller]
    witnesses: list[int]
    reports: dict[int, CommitReport] = field(default_factory=dict)
    is_overdue: bool = False


class RecentCommits:
    """Both sides of the exchange."""

    def __init__(self, context: ReplicaContext, barrier: ReadBarrier) -> None:
        self._context = context
        self._barrier = barrier
        # The monotonic time before which every commit is known to be in this server's log.
        self._current_at_s = -inf
        self._request: _Request | None = None
        # The same time by this server's own barriers alone, and the size and root at the last pass.
        self._barrier_at_s = -inf
        self._barrier_prefix = 0, EMPTY_ROOT
        # By sender, the ID and the monotonic arrival time of its request.
        self._unanswered_requests: dict[int, tuple[int, float]] = {}
        self._is_barrier_pending = False
        barrier.on_passed = self._record_barrier

    def add_callback(self, max_age_s: float, callback: Callable[[bool], None]) -> None:
        """Pass `callback` whether this server has every commit that is older than `max_age_s`."""
        context = self._context
        caller = _Caller(context.runtime.get_monotonic_s() - max_age_s, callback)
        if self._current_at_s > caller.required_at_s:
            callback(True)
        elif max_age_s < BARRIER_INTERVAL_S or not uses_witnesses(context.manifest):
            self._run_barrier(callback)
        elif self._request is None or self._request.is_overdue:
            self._request_reports([caller])
        else:
            self._request.callers.append(caller)

    def renew_confirmation(self, max_age_s: float) -> None:
        """Start a confirmation for later callers, if the last one is older than `max_age_s`."""
        now_s = self._context.runtime.get_monotonic_s()
        if self._current_at_s > now_s - max_age_s:
            return
        if not uses_witnesses(self._context.manifest):
            self._run_barrier(lambda _has_passed: None)
        elif self._request is None or now_s - self._request.started_s > BARRIER_TIMEOUT_S:
            self._request_reports([])

    def handle_report(self, sender: int, report: CommitReport) -> None:
        """Count `report` if it answers the outstanding request."""
        if self._request is not None and report.request_id == self._request.request_id:
            self._request.reports[sender] = report
            self.handle_tick()

    def handle_tick(self) -> None:
        """Finish the outstanding request if the entries of f + 1 reports are committed here."""
        request, log = self._request, self._context.log
        if request is None:
            return
        ages_s = [
            report.age_s
            for report in request.reports.values()
            if report.size <= log.committed_size and log.has_prefix(report.size, report.root)
        ]
        if len(ages_s) <= self._context.manifest.fault_limit:
            return
        current_at_s = self._current_at_s = max(self._current_at_s, request.started_s - max(ages_s))
        self._request = None
        if later_callers := [item for item in request.callers if item.required_at_s > current_at_s]:
            self._request_reports(later_callers)
        for caller in request.callers:
            if caller.required_at_s <= current_at_s:
                caller.callback(True)

    def handle_request(self, sender: int, request: CommitRequest) -> None:
        """Report this server's last barrier or, if that is outdated, its next."""
        if self._context.is_ready and uses_witnesses(self._context.manifest):
            now_s = self._context.runtime.get_monotonic_s()
            self._unanswered_requests[sender] = request.request_id, now_s
            self._report_or_run_barrier()

    def _request_reports(self, callers: list[_Caller]) -> None:
        runtime, witnesses = self._context.runtime, select_witnesses(self._context)
        if self._request is not None:
            callers = [*self._request.callers, *callers]
        request_id = runtime.rng.getrandbits(63)
        request = _Request(request_id, runtime.get_monotonic_s(), callers, witnesses)
        self._request = request
        runtime.broadcast(witnesses, CommitRequest(request_id))
        runtime.call_later(COMMIT_REPORT_TIMEOUT_S, lambda: self._expire_request(request))

    def _expire_request(self, request: _Request) -> None:
        if request is not self._request:
            return
        context, callers = self._context, request.callers
        request.is_overdue, request.callers = True, []
        for caller in callers:
            self._run_barrier(caller.callback)
        if not callers:
            servers = select_witnesses(context, spare_count=context.manifest.fault_limit)
            receivers = [server for server in servers if server not in request.witnesses]
            context.runtime.broadcast(receivers, CommitRequest(request.request_id))

    def _run_barrier(self, callback: Callable[[bool], None]) -> None:
        called_at_s = self._context.runtime.get_monotonic_s()

        def finish_barrier(has_passed: bool) -> None:
            if has_passed:
                self._current_at_s = max(self._current_at_s, called_at_s)
            callback(has_passed)

        self._barrier.add_callback(finish_barrier)

    def _record_barrier(self, started_s: float) -> None:
        """Report any passed barrier, since the next one cannot start within BARRIER_INTERVAL_S."""
        if started_s > self._barrier_at_s and uses_witnesses(self._context.manifest):
            log = self._context.log
            self._barrier_at_s = started_s
            self._barrier_prefix = log.committed_size, log.get_root(log.committed_size)
            self._send_reports()

    def _send_reports(self) -> None:
        for server, (request_id, arrived_at_s) in list(self._unanswered_requests.items()):
            if (age_s := max(arrived_at_s - self._barrier_at_s, 0.0)) < BARRIER_INTERVAL_S:
                report = CommitReport(request_id, *self._barrier_prefix, age_s)
                self._context.runtime.send(server, report)
                del self._unanswered_requests[server]

    def _report_or_run_barrier(self) -> None:
        self._send_reports()
        if self._unanswered_requests and not self._is_barrier_pending:
            self._is_barrier_pending = True
            self._run_barrier(self._answer_requests)

    def _answer_requests(self, has_passed: bool) -> None:
        self._is_barrier_pending = False
        if has_passed:
            self._report_or_run_barrier()
        else:
            self._unanswered_requests.clear()  # Each sender runs its own barrier.
