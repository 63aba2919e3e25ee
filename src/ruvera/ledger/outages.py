"""The ledger's outages, derived from the servers' reports, and how they pause the grace."""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from ruvera.election.entries import DowntimeReported
from ruvera.election.manifest import Manifest

MAX_GRACE_PAUSE_S = 3600
# The reports of one outage follow each other closely, so older ones cannot complete a majority.
_RETAINED_REPORT_COUNT = 4


class Outage(NamedTuple):
    """A period without a live ledger, in Unix seconds."""

    started_at_s: float
    ended_at_s: float


class OutageLog:
    """`outages` are the sorted periods after `opens_at_s` that a majority reported as downtime."""

    def __init__(self, manifest: Manifest) -> None:
        self.outages: list[Outage] = []
        self._manifest = manifest
        self._report_counts: Counter[int] = Counter()
        self._downtimes: dict[int, list[Outage]] = {}

    def get_report_count(self, server: int) -> int:
        """Return the number of accepted reports of `server`."""
        return self._report_counts[server]

    def add_report(self, report: DowntimeReported) -> None:
        """Apply the accepted `report`."""
        self._report_counts[report.server] += 1
        start_s = max(report.started_at_ms / 1000, self._manifest.opens_at_s)
        downtime = Outage(start_s, report.ended_at_ms / 1000)
        downtimes = _merge_periods([*self._downtimes.get(report.server, ()), downtime])
        self._downtimes[report.server] = downtimes[-_RETAINED_REPORT_COUNT:]
        self.outages = _merge_periods(self.outages + self._find_outages(downtime))

    def __copy__(self) -> "OutageLog":
        result = OutageLog(self._manifest)
        # `add_report` replaces the lists and never modifies them.
        result.outages, result._downtimes = self.outages, self._downtimes.copy()
        result._report_counts = self._report_counts.copy()
        return result

    def _find_outages(self, window: Outage) -> list[Outage]:
        """Return where a majority of the downtimes that intersect `window` overlap."""
        downtimes = [
            item
            for items in self._downtimes.values()
            for item in items
            if item.started_at_s < window.ended_at_s and window.started_at_s < item.ended_at_s
        ]
        starts_s = sorted(item.started_at_s for item in downtimes)
        ends_s = sorted(item.ended_at_s for item in downtimes)
        # A majority overlaps while `majority + i` downtimes have started and at most i have ended.
        return list(map(Outage, starts_s[self._manifest.majority - 1 :], ends_s))


def compute_grace_end_s(closes_at_s: float, grace_s: float, outages: Iterable[Outage]) -> float:
    """Return when the grace ends if `outages` pause it for up to MAX_GRACE_PAUSE_S in total."""
    end_s = closes_at_s + grace_s
    for outage in _merge_periods(outages):
        if outage.started_at_s < end_s and outage.ended_at_s > closes_at_s:
            end_s += outage.ended_at_s - max(outage.started_at_s, closes_at_s)
    return min(end_s, closes_at_s + grace_s + MAX_GRACE_PAUSE_S)


def _merge_periods(periods: Iterable[Outage]) -> list[Outage]:
    """Return the union of the non-empty `periods`, sorted and disjoint."""
    merged: list[Outage] = []
    for start_s, end_s in sorted(periods):
        if merged and start_s <= merged[-1].ended_at_s:
            merged[-1] = Outage(merged[-1].started_at_s, max(merged[-1].ended_at_s, end_s))
        elif start_s < end_s:
            merged.append(Outage(start_s, end_s))
    return merged
