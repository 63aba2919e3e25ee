"""Dates this server's live time, which it measures by its monotonic clock.

The clocks give only a lower and an upper bound of the Unix time. An interval is certain if it has
live time for every Unix time between those bounds, so no minority's clocks can hide an outage.
"""

from collections import deque
from dataclasses import dataclass
from itertools import count
from math import inf

from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.majority_time import MajorityTime

# Of each kind. They cover the slowest commit, and the terms of several leaders that withhold them.
MAX_PENDING_TICK_COUNT = 32


@dataclass(slots=True)
class _LivePeriod:
    """Two monotonic times between which this server was live."""

    started_at_s: float
    ended_at_s: float
    # After a forward step of a clock, the new bounds may include a suspension that followed.
    precedes_step: bool = False


class LiveIntervals:
    """The latest intervals for which this server states a certain or an uncertain tick."""

    def __init__(self, context: NodeContext, time: MajorityTime) -> None:
        self._context = context
        self._time = time
        self.indexes_by_certainty = {
            is_certain: deque[int](maxlen=MAX_PENDING_TICK_COUNT) for is_certain in (True, False)
        }
        # The number of additions to `indexes_by_certainty`.
        self.added_count = 0
        # The interval of the lower bound when this server was last live.
        self.last_index: int | None = None
        # The periods since the bounds last met. Narrower bounds make more of them certain.
        self._periods = deque[_LivePeriod](maxlen=MAX_PENDING_TICK_COUNT)
        self._last_step_s = -inf

    def record_live_time(self, is_continuous: bool) -> None:
        """Record that this server is live and, if `is_continuous`, was so since the last call."""
        ticks, now_s = self._context.state.voting_ticks, self._context.runtime.get_monotonic_s()
        min_time_s = self._time.get_passed_time_s()
        if self._is_recorded(min_time_s):
            return
        max_time_s = self._time.get_max_time_s()
        # The machines may have been suspended, which the monotonic clocks do not show.
        if self._last_step_s != self._time.get_last_step_s():
            self._last_step_s = self._time.get_last_step_s()
            is_continuous = False
            for period in self._periods:
                period.precedes_step = True
        if self._time.get_time_s() < ticks.opens_at_s:
            self._periods.clear()
            return
        if is_continuous and self._periods:
            self._periods[-1].ended_at_s = now_s
        else:
            self._periods.append(_LivePeriod(now_s, now_s))
        if min_time_s < ticks.opens_at_s:
            return
        self.last_index = ticks.get_interval_index(min_time_s)
        if max_time_s < inf:
            self._record_indexes(min_time_s - now_s, max_time_s - now_s)
        if not self._time.uncertainty_s:
            self._periods.clear()
            return
        # One uncertain tick marks the whole outage in which this live time may lie.
        index = next(i for i in count(self.last_index) if not self._is_certain(i))
        if max_time_s == inf or index <= ticks.get_interval_index(max_time_s):
            self._add_index(index, is_certain=False)

    def _is_recorded(self, min_time_s: float) -> bool:
        """Return whether the clocks agree on `last_index`, which is certain already."""
        time, ticks = self._time, self._context.state.voting_ticks
        return (
            not (time.uncertainty_s or self._periods)
            and self._last_step_s == time.get_last_step_s()
            and min_time_s > -inf
            and ticks.get_interval_index(min_time_s) == self.last_index
            and self.last_index in self.indexes_by_certainty[True]
        )

    def _record_indexes(self, min_offset_s: float, max_offset_s: float) -> None:
        get_index = self._context.state.voting_ticks.get_interval_index
        indexes_by_certainty = {True: set[int](), False: set[int]()}
        for period in self._periods:
            first_index = max(get_index(period.started_at_s + max_offset_s), 0)
            last_index = get_index(period.ended_at_s + min_offset_s)
            indexes = range(first_index, last_index + 1)[-MAX_PENDING_TICK_COUNT:]
            indexes_by_certainty[not period.precedes_step].update(indexes)
        for is_certain, index_set in indexes_by_certainty.items():
            for index in sorted(index_set)[-MAX_PENDING_TICK_COUNT:]:
                self._add_index(index, is_certain)

    def _is_certain(self, index: int) -> bool:
        ticks = self._context.state.voting_ticks
        return index in self.indexes_by_certainty[True] or ticks.has_tick(index)

    def _add_index(self, index: int, is_certain: bool) -> None:
        if index not in self.indexes_by_certainty[is_certain]:
            self.indexes_by_certainty[is_certain].append(index)
            self.added_count += 1
