"""The CPU load of every server, by which this one assigns work and extends its timeouts.

A busy server reports its own load to each live server in turn, and an idle one sends nothing. No
server reports for another, so a false report can only attract or repel its sender's work. Since the
reports' ages are evenly spread, the others react gradually and do not oscillate. A report leaves
up to half an interval early if another message goes to its receiver, which saves its packets.
See journal/decisions/load-shedding.md.
"""

from collections.abc import Callable, Iterable, Sequence
from heapq import nlargest
from itertools import islice
from math import inf
from statistics import fmean
from typing import Annotated

from msgspec import Meta

from ruvera.consensus.replica import Replica
from ruvera.election.manifest import Manifest
from ruvera.node.timing import PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.runtime import Runtime
from ruvera.serialization import Record

# Loads are shares of a core. All servers below IDLE_LOAD count as equal.
IDLE_LOAD = 0.4
BUSY_LOAD = 0.7
SATURATED_LOAD = 0.85
SATURATED_LAG_S = 0.08
# A saturated server's lag adds this much for each second, so that it differs from a full one.
LOAD_PER_LAG_S = 2.0
MAX_LAG_MS = 600
ZERO_WEIGHT_CPU_SHARE = 1.1
# This lag quarters a weight. One late holder or coordinator delays a whole cluster.
WEIGHT_LAG_MS = 60
# A request, its job, its fsync and its reply each wait, and the slowest of five servers counts.
LAGS_PER_EXCHANGE = 10
MIN_REPORT_INTERVAL_S = 1.5 * PEER_TIMEOUT_S
MIN_REPORT_LIFETIME_S = 5 * PEER_TIMEOUT_S
MAX_REPORTS_PER_TICK = 3
BACKLOG_MEMORY_S = 3 * PEER_TIMEOUT_S
# A backlog counts until its sender withdraws it. Only a stopped server is silent for this long.
BACKLOG_LIFETIME_S = 30 * PEER_TIMEOUT_S


class LoadReport(Record, frozen=True, tag="load_report"):
    """The share of the time in which the sender's event loop was busy, and that loop's lag.

    `has_backlog` is true for BACKLOG_MEMORY_S after casts or deposits waited for capacity.
    """

    cpu_percent: Annotated[int, Meta(ge=0, le=100)]
    lag_ms: Annotated[int, Meta(ge=0, le=MAX_LAG_MS)]
    has_backlog: bool = False

    @property
    def load(self) -> float:
        """The load, which exceeds 1 on a saturated server."""
        return max(self.cpu_percent / 100 + LOAD_PER_LAG_S * self.lag_ms / 1000, IDLE_LOAD)

    @property
    def is_idle(self) -> bool:
        """Whether this says no more than the absence of a report."""
        return self.load <= IDLE_LOAD and not self.has_backlog

    @property
    def weight(self) -> float:
        """The sender's relative share of new work."""
        spare_share = ZERO_WEIGHT_CPU_SHARE - max(self.cpu_percent / 100, IDLE_LOAD)
        return (spare_share / (1 + self.lag_ms / WEIGHT_LAG_MS)) ** 2


_IDLE_REPORT = LoadReport(0, 0)


class ServerLoads:
    """The gateway calls `record_sample`, on every tick while `is_reporting`.

    `mean_load` is that of the live servers. `lag_s` is this server's lag or, if that is greater,
    one that a quarter of the servers and more than f reach.
    `has_backlog` pauses the grace, so it needs a majority of all servers, as the clocks do.
    It does not depend on how late any server's ticks are.
    """

    def __init__(self, runtime: Runtime, manifest: Manifest, replica: Replica) -> None:
        self.mean_load = IDLE_LOAD
        self.lag_s = 0.0
        self.has_backlog = False
        self._backlog_expiry_s = -inf
        self._runtime = runtime
        self._replica = replica
        self._server_count = server_count = manifest.server_count
        self._min_reporter_count = max(manifest.fault_limit + 1, server_count // 4)
        self._majority = manifest.clock_majority
        self._interval_s = max(
            MIN_REPORT_INTERVAL_S, server_count / MAX_REPORTS_PER_TICK * TICK_INTERVAL_S
        )
        # Each report that is not idle, with its expiry.
        self._reports: dict[int, tuple[LoadReport, float]] = {}
        # The expiry of each server's backlog, which outlives its report.
        self._backlog_expiries_s: dict[int, float] = {}
        self._has_own_backlog: Callable[[], bool] = lambda: False
        self._last_sample_s = runtime.get_monotonic_s()
        self._loads: dict[int, float] = {}
        self._weights: dict[int, float] = {}
        # Advances by `server_count` in one interval of reporting.
        self._turn = 0.0
        # By peer, the value of `_turn` after which it gets a report in a packet of its own.
        self._due_turns: dict[int, float] = {
            (runtime.server_index + offset) % server_count: offset
            for offset in range(1, server_count)
        }
        self._next_summary_s = 0.0
        runtime.subscribe(LoadReport, self._handle_report)
        replica.set_load_source(self.get_load)

    @property
    def has_reports(self) -> bool:
        """Whether any server's report is not idle."""
        return bool(self._loads)

    @property
    def is_reporting(self) -> bool:
        """Whether this server's report is not idle."""
        return self._runtime.server_index in self._loads

    @property
    def own_load(self) -> float:
        """The load of this server."""
        return self.get_load(self._runtime.server_index)

    @property
    def is_busy(self) -> bool:
        """Whether optional work would delay voters, on this server or on the others."""
        return max(self.own_load, self.mean_load) >= BUSY_LOAD

    @property
    def is_saturated(self) -> bool:
        """Whether further voters would only lengthen the queues of the servers' event loops."""
        return self.mean_load >= SATURATED_LOAD and self.lag_s >= SATURATED_LAG_S

    def extend_timeout_s(self, timeout_s: float) -> float:
        """Return `timeout_s` plus the queueing of an exchange, in which a retry only adds work."""
        return timeout_s + LAGS_PER_EXCHANGE * self.lag_s

    def get_load(self, server: int) -> float:
        """Return the last load of `server`, or IDLE_LOAD if it has reported none recently."""
        return self._loads.get(server, IDLE_LOAD)

    def get_mean_load(self, servers: Iterable[int]) -> float:
        """Return the mean load of `servers`, which must not be empty. None counts as over 1."""
        return fmean([min(self.get_load(x), 1.0) for x in servers]) if self._loads else IDLE_LOAD

    def sample_servers(self, servers: Sequence[int], count: int) -> list[int]:
        """Return `count` distinct `servers` at random, with a preference for spare CPU time."""
        if not self._loads or not count:
            return self._runtime.rng.sample(servers, count)
        draws = self._runtime.rng.choices(servers, self._list_weights(servers), k=4 * count)
        sample = dict.fromkeys(draws)
        if len(sample) < count:
            sample |= dict.fromkeys(sorted(servers, key=self.get_load))
        return list(islice(sample, count))

    def select_server(self, servers: Sequence[int]) -> int:
        """Return one of `servers` at random, with a preference for spare CPU time."""
        if not self._loads:
            return self._runtime.rng.choice(servers)
        return self._runtime.rng.choices(servers, self._list_weights(servers))[0]

    def set_backlog_source(self, has_backlog: Callable[[], bool]) -> None:
        """Have each sample ask `has_backlog` whether to call `record_backlog`."""
        self._has_own_backlog = has_backlog

    def record_backlog(self) -> None:
        """Record that casts or deposits wait for this server's capacity."""
        self._backlog_expiry_s = self._runtime.get_monotonic_s() + BACKLOG_MEMORY_S

    def record_sample(self, cpu_share: float, lag_s: float) -> None:
        """Record this server's smoothed measurements, and send the reports that are due."""
        runtime, now_s = self._runtime, self._runtime.get_monotonic_s()
        lag_ms = min(max(round(1000 * lag_s), 0), MAX_LAG_MS)
        elapsed_s, self._last_sample_s = now_s - self._last_sample_s, now_s
        if not self._replica.is_live:
            # An outage serves no backlog, and its reports may not arrive.
            self._backlog_expiry_s += elapsed_s
            for server in self._backlog_expiries_s:
                self._backlog_expiries_s[server] += elapsed_s
        if self._has_own_backlog():
            self.record_backlog()
        had_backlog = runtime.server_index in self._backlog_expiries_s
        has_backlog = now_s < self._backlog_expiry_s
        report = LoadReport(min(round(100 * cpu_share), 100), lag_ms, has_backlog)
        self._handle_report(runtime.server_index, report)
        if had_backlog and not has_backlog:
            # This server may become idle, and so silent, before each peer has had its turn.
            runtime.broadcast(sorted(self._due_turns), report)
        elif not report.is_idle:
            self._send_reports(report, elapsed_s)
        if now_s >= self._next_summary_s:
            self._next_summary_s = now_s + PEER_TIMEOUT_S / 2
            self._summarize_reports(now_s)

    def attach_report(self, receiver: int) -> None:
        """Send a report that is half due now, so that it shares a packet with another message."""
        own_report = self._reports.get(self._runtime.server_index)
        if own_report and self._due_turns.get(receiver, inf) < self._turn + self._server_count / 2:
            # A due time on a tick would alternate between that tick and the next by rounding.
            interval_share = 1 - TICK_INTERVAL_S / 2 / self._interval_s
            self._due_turns[receiver] = self._turn + self._server_count * interval_share
            self._runtime.send(receiver, own_report[0])

    def _list_weights(self, servers: Sequence[int]) -> list[float]:
        get_weight, idle_weight = self._weights.get, _IDLE_REPORT.weight
        return [get_weight(server, idle_weight) for server in servers]

    def _send_reports(self, report: LoadReport, elapsed_s: float) -> None:
        self._turn += self._server_count * min(elapsed_s / self._interval_s, 1.0)
        receivers = [server for server, turn in self._due_turns.items() if turn < self._turn]
        for server in receivers:
            self._due_turns[server] += self._server_count
        if live_receivers := set(receivers).intersection(self._replica.live_servers):
            self._runtime.broadcast(sorted(live_receivers), report)

    def _handle_report(self, sender: int, report: LoadReport) -> None:
        if report.has_backlog:
            self._backlog_expiries_s[sender] = self._runtime.get_monotonic_s() + BACKLOG_LIFETIME_S
        else:
            self._backlog_expiries_s.pop(sender, None)
        if not report.is_idle:
            # A saturated server's ticks are late, so its report outlives one interval.
            lifetime_s = max(2 * self._interval_s, MIN_REPORT_LIFETIME_S)
            self._reports[sender] = report, self._runtime.get_monotonic_s() + lifetime_s
            self._loads[sender], self._weights[sender] = report.load, report.weight
        elif self._reports.pop(sender, None):
            del self._loads[sender], self._weights[sender]

    def _summarize_reports(self, now_s: float) -> None:
        for server in [key for key, (_, end_s) in self._reports.items() if end_s <= now_s]:
            del self._reports[server], self._loads[server], self._weights[server]
        own_index = self._runtime.server_index
        self.mean_load = self.get_mean_load(self._replica.live_servers or [own_index])
        lags_ms = nlargest(
            self._min_reporter_count, (item.lag_ms for item, _ in self._reports.values())
        )
        own_report, _ = self._reports.get(own_index, (_IDLE_REPORT, 0.0))
        common_lag_ms = lags_ms[-1] if len(lags_ms) == self._min_reporter_count else 0
        self.lag_s = max(own_report.lag_ms, common_lag_ms) / 1000
        expiries_s = self._backlog_expiries_s
        self._backlog_expiries_s = {
            key: end_s for key, end_s in expiries_s.items() if end_s > now_s
        }
        self.has_backlog = len(self._backlog_expiries_s) >= self._majority
