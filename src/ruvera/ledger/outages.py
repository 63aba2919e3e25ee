"""The ledger's outages, derived from the servers' reports, and how they pause the grace."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from ruvera.election.entries import DowntimeReported
from ruvera.election.manifest import Manifest

MAX_GRACE_PAUSE_S = 3600
# The close is irreversible, so after an outage a waiting extension gets this time to commit.
EXTENSION_WINDOW_S = 60
# Further outages after the grace delay the close no more.
MAX_EXTENSION_WINDOW_COUNT = 5
# The reports of one outage follow each other closely, so older ones cannot complete a majority.
RETAINED_REPORT_COUNT = 4


class Outage(NamedTuple):
    """A period without a live ledger, in Unix seconds."""

    started_at_s: float
    ended_at_s: float

    def intersects(self, other: "Outage") -> bool:
        """Return whether this period and `other` share any time."""
        return self.started_at_s < other.ended_at_s and other.started_at_s < self.ended_at_s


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

    def get_downtimes(self, server: int) -> list[Outage]:
        """Return the latest downtimes that `server` has reported."""
        return self._downtimes.get(server, [])

    def add_report(self, report: DowntimeReported) -> None:
        """Apply the accepted `report`."""
        self._report_counts[report.server] += 1
        start_s = max(report.started_at_ms / 1000, self._manifest.opens_at_s)
        downtime = Outage(start_s, report.ended_at_ms / 1000)
        downtimes = merge_periods([*self._downtimes.get(report.server, ()), downtime])
        self._downtimes[report.server] = downtimes[-RETAINED_REPORT_COUNT:]
        self.outages = merge_periods(self.outages + self._find_outages(downtime))

    def __copy__(self) -> "OutageLog":
        result = OutageLog(self._manifest)
        # `add_report` replaces the lists and never modifies them.
        result.outages, result._downtimes = self.outages, self._downtimes.copy()
        result._report_counts = self._report_counts.copy()
        return result

    def _find_outages(self, window: Outage) -> list[Outage]:
        """Return where a majority of the downtimes that intersect `window` overlap."""
        downtimes = [
            item for items in self._downtimes.values() for item in items if item.intersects(window)
        ]
        return find_overlaps(downtimes, self._manifest.clock_majority)


def find_overlaps(periods: Collection[Outage], min_count: int) -> list[Outage]:
    """Return where at least `min_count` of `periods` overlap, sorted and disjoint."""
    starts_s = sorted(item.started_at_s for item in periods)
    ends_s = sorted(item.ended_at_s for item in periods)
    # They overlap while `min_count + i` periods have started and at most i have ended.
    return merge_periods(map(Outage, starts_s[min_count - 1 :], ends_s))


def sum_durations_s(outages: Iterable[Outage], since_s: float) -> float:
    """Return how much of the disjoint `outages` lies after the Unix time `since_s`."""
    return sum(max(end_s - max(start_s, since_s), 0.0) for start_s, end_s in outages)


def compute_extension_deadline_s(grace_end_s: float, outages: Iterable[Outage]) -> float:
    """Return until when the servers keep an extension possible, given the sorted `outages`."""
    deadline_s, late_outage_count = grace_end_s, 0
    for outage in outages:
        late_outage_count += outage.ended_at_s > grace_end_s
        if late_outage_count <= MAX_EXTENSION_WINDOW_COUNT:
            deadline_s = max(deadline_s, outage.ended_at_s + EXTENSION_WINDOW_S)
    return deadline_s


def compute_grace_end_s(closes_at_s: float, grace_s: float, outages: Iterable[Outage]) -> float:
    """Return when the grace ends if `outages` pause it for up to MAX_GRACE_PAUSE_S in total."""
    end_s = closes_at_s + grace_s
    for outage in merge_periods(outages):
        if outage.started_at_s < end_s and outage.ended_at_s > closes_at_s:
            end_s += outage.ended_at_s - max(outage.started_at_s, closes_at_s)
    return min(end_s, closes_at_s + grace_s + MAX_GRACE_PAUSE_S)


def merge_periods(periods: Iterable[Outage]) -> list[Outage]:
    """Return the union of the non-empty `periods`, sorted and disjoint."""
    merged: list[Outage] = []
    for start_s, end_s in sorted(periods):
        if merged and start_s <= merged[-1].ended_at_s:
            merged[-1] = Outage(merged[-1].started_at_s, max(merged[-1].ended_at_s, end_s))
        elif start_s < end_s:
            merged.append(Outage(start_s, end_s))
    return merged
