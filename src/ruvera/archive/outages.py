"""The outages that follow from the servers' reports of downtime, and the end of the grace."""

from collections import Counter
from collections.abc import Iterable
from math import ceil

from ruvera.archive.entries import DowntimeReported
from ruvera.election.manifest import Manifest

_MAX_GRACE_PAUSE_S = 3600
_RETAINED_REPORT_COUNT = 4

# The start and the end, in Unix seconds.
_Period = tuple[float, float]


class OutageLog:
    """`outages` are the sorted periods after `opens_at_s` that a majority reported as downtime."""

    def __init__(self, manifest: Manifest) -> None:
        self.outages: list[_Period] = []
        self.report_counts: Counter[int] = Counter()
        self._manifest = manifest
        self._downtimes: dict[int, list[_Period]] = {}

    def add_report(self, report: DowntimeReported) -> None:
        """Apply the accepted `report`."""
        self.report_counts[report.server] += 1
        start_s = max(report.started_at_ms / 1000, self._manifest.opens_at_s)
        end_s = report.ended_at_ms / 1000
        downtimes = _merge_periods([*self._downtimes.get(report.server, ()), (start_s, end_s)])
        self._downtimes[report.server] = downtimes[-_RETAINED_REPORT_COUNT:]
        periods = [
            period
            for items in self._downtimes.values()
            for period in items
            if period[0] < end_s and start_s < period[1]
        ]
        starts_s, ends_s = (sorted(period[index] for period in periods) for index in (0, 1))
        # A majority overlaps while `majority + i` periods have started and at most i have ended.
        overlaps = zip(starts_s[self._manifest.disk_majority - 1 :], ends_s, strict=False)
        self.outages = _merge_periods([*self.outages, *overlaps])

    def compute_grace_end_s(self, closes_at_s: float) -> float:
        """Return when the grace ends, after the outages have paused it."""
        end_s = unpaused_end_s = closes_at_s + self._manifest.grace_s
        for started_at_s, ended_at_s in self.outages:
            if started_at_s < end_s and ended_at_s > closes_at_s:
                end_s += ended_at_s - max(started_at_s, closes_at_s)
        end_s = min(end_s, unpaused_end_s + _MAX_GRACE_PAUSE_S)
        if self._manifest.version < 3:
            return end_s
        return unpaused_end_s + ceil(round(end_s - unpaused_end_s, 3))


def _merge_periods(periods: Iterable[_Period]) -> list[_Period]:
    """Return the union of the non-empty `periods`, sorted and disjoint."""
    merged: list[_Period] = []
    for start_s, end_s in sorted(periods):
        if merged and start_s <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_s))
        elif start_s < end_s:
            merged.append((start_s, end_s))
    return merged
