"""The time in which the ledger was live, as its ticks record it.

The time from `opens_at_s` on is divided into intervals, and each one in which the ledger is live
gets a VotingTicked entry. The intervals without one are the outages. An uncertain tick marks an
outage that may include live time, which the clocks could not date. In the grace, GraceTicked
entries also count the live seconds, so an outage pauses the grace by adding none.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import pairwise
from math import floor
from statistics import median_low
from typing import NamedTuple

from ruvera.election.entries import GraceTicked

VOTING_TICK_INTERVAL_S = 30
# A restart of a majority returns at most this much of the used grace.
GRACE_TICK_INTERVAL_MS = 2000
# A change of leader is shorter, and so is the error of a clock reading.
MIN_PAUSE_S = 2
MAX_GRACE_PAUSE_S = 3600
# The upper bound of the grace's end is a multiple of this after the end that the ticks give.
GRACE_END_RESOLUTION_S = 5


class TimeRange(NamedTuple):
    """Two Unix times."""

    started_at_s: float
    ended_at_s: float


class Outage(NamedTuple):
    """Two Unix times. If `is_uncertain`, the ledger may have been live in any part of them."""

    started_at_s: float
    ended_at_s: float
    is_uncertain: bool


@dataclass(frozen=True, slots=True)
class VotingTicks:
    """`live_ranges` are the sorted, disjoint unions of the intervals that have a certain tick.

    `ticked_ranges` are those of the intervals that have a tick of either kind.
    """

    opens_at_s: float
    live_ranges: tuple[range, ...] = ()
    ticked_ranges: tuple[range, ...] = ()

    def get_interval_index(self, time_s: float) -> int:
        """Return the index of the interval with the Unix time `time_s`."""
        return floor((time_s - self.opens_at_s) / VOTING_TICK_INTERVAL_S)

    def get_proved_time_s(self) -> float:
        """Return a Unix time that has passed, or 0. Briefly fast clocks tick at most twice."""
        ranges = (item for item in reversed(self.live_ranges) if len(item) > 2 or item.start == 0)
        return next((self._get_start_s(item[-1]) for item in ranges), 0.0)

    def has_tick(self, interval_index: int, is_certain: bool = True) -> bool:
        """Return whether the interval has a certain tick or, unless `is_certain`, any tick."""
        ranges = self.live_ranges if is_certain else self.ticked_ranges
        return any(interval_index in item for item in reversed(ranges))

    def add_tick(self, interval_index: int, is_certain: bool = True) -> "VotingTicks":
        """Return a copy with a tick for the interval."""
        live_ranges = self.live_ranges
        return replace(
            self,
            live_ranges=_add_index(live_ranges, interval_index) if is_certain else live_ranges,
            ticked_ranges=_add_index(self.ticked_ranges, interval_index),
        )

    def list_outages(self) -> list[TimeRange]:
        """Return the sorted unions of the intervals without a certain tick, up to the last tick."""
        stop = self._get_stop_index()
        return self._list_times_between((*self.live_ranges, range(stop, stop)))

    def list_outages_until(self, end_s: float | None) -> list[Outage]:
        """Return the outages that start before `end_s`, or all if it is None.

        No tick follows the end of the grace, so the intervals between the last tick and that of
        `end_s` are an uncertain outage.
        """
        ticks, gaps = self, set(self.list_gaps())
        if end_s is not None and self._get_stop_index() < (index := self.get_interval_index(end_s)):
            ticks = self.add_tick(index - 1, is_certain=False)
        return [
            Outage(*item, is_uncertain=item not in gaps)
            for item in ticks.list_outages()
            if end_s is None or item.started_at_s < end_s
        ]

    def list_gaps(self) -> list[TimeRange]:
        """Return the sorted unions of the intervals that lack any tick and precede one."""
        return self._list_times_between(self.ticked_ranges)

    def _get_stop_index(self) -> int:
        return self.ticked_ranges[-1].stop if self.ticked_ranges else 0

    def _list_times_between(self, ranges: Iterable[range]) -> list[TimeRange]:
        return [
            TimeRange(self._get_start_s(before.stop), self._get_start_s(after.start))
            for before, after in pairwise((range(0), *ranges))
            if before.stop < after.start
        ]

    def _get_start_s(self, interval_index: int) -> float:
        return self.opens_at_s + interval_index * VOTING_TICK_INTERVAL_S


def _add_index(ranges: tuple[range, ...], index: int) -> tuple[range, ...]:
    """Return the sorted, disjoint unions of `ranges` and `index`."""
    earlier = [item for item in ranges if item.stop < index]
    later = [item for item in ranges if item.start > index + 1]
    merged = [range(index, index + 1), *ranges[len(earlier) : len(ranges) - len(later)]]
    union = range(min(item.start for item in merged), max(item.stop for item in merged))
    return (*earlier, union, *later)


class _PauseTotal(NamedTuple):
    """The sum of all pauses when the grace had `live_ms` of live time."""

    live_ms: int
    pause_s: int


@dataclass(frozen=True, slots=True)
class GraceTicks:
    """The live time since the closing time, and the total of the pauses at each of its increases.

    The clocks only date the pauses. No clock adds to `live_ms`.
    """

    live_ms: int = 0
    pause_totals: tuple[_PauseTotal, ...] = (_PauseTotal(0, 0),)

    def add_tick(self, tick: GraceTicked) -> "GraceTicks":
        """Return a copy with the accepted `tick`."""
        pause_s, totals = median_low(tick.pauses_ms) / 1000, self.pause_totals
        # No pause shrinks, so a higher total came from a late tick or from briefly fast clocks.
        while totals[-1].pause_s - pause_s >= MIN_PAUSE_S:
            live_ms, totals = totals[-1].live_ms, totals[:-1]
            if pause_s - totals[-1].pause_s >= MIN_PAUSE_S:
                totals += (_PauseTotal(live_ms, round(pause_s)),)
        if pause_s - totals[-1].pause_s >= MIN_PAUSE_S:
            totals += (_PauseTotal(tick.live_ms, round(pause_s)),)
        return GraceTicks(tick.live_ms, totals)

    def compute_pause_s(self, grace_ms: int) -> int:
        """Return by how much the grace ends late. It is the limit until `grace_ms` are used."""
        if self.live_ms < grace_ms:
            return MAX_GRACE_PAUSE_S
        pause_s = max(item.pause_s for item in self.pause_totals if item.live_ms <= grace_ms)
        return min(pause_s, MAX_GRACE_PAUSE_S)

    def list_pauses(self, closes_at_s: float) -> list[TimeRange]:
        """Return the sorted pauses. Each is dated up to one tick interval early."""
        pauses = []
        for (_, previous_s), (live_ms, pause_s) in pairwise(self.pause_totals):
            unpaused_s = closes_at_s + max(live_ms - GRACE_TICK_INTERVAL_MS, 0) / 1000
            pauses.append(TimeRange(unpaused_s + previous_s, unpaused_s + pause_s))
        return pauses


def sum_durations_s(ranges: Iterable[TimeRange], since_s: float) -> float:
    """Return how much of the disjoint `ranges` lies after the Unix time `since_s`."""
    return sum(max(end_s - max(start_s, since_s), 0.0) for start_s, end_s in ranges)
