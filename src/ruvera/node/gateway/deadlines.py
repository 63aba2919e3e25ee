"""One deadline for each of many items, on the server's shared ticks."""

from collections.abc import Callable
from math import ceil, inf
from typing import Generic, TypeVar

from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.runtime import Runtime, compute_tick_delay_s

ItemT = TypeVar("ItemT")


class Deadlines(Generic[ItemT]):
    """Calls `on_deadline` at the first tick after an item's earliest scheduled time.

    A later time is ignored, so postponing costs nothing: the callback schedules the item again.
    """

    def __init__(self, runtime: Runtime, on_deadline: Callable[[ItemT], None]) -> None:
        self._runtime = runtime
        self._on_deadline = on_deadline
        self._origin_s = runtime.get_monotonic_s() + compute_tick_delay_s(runtime, TICK_INTERVAL_S)
        self._next_tick = 0
        self._ticks: dict[ItemT, int] = {}
        self._items_by_tick: dict[int, dict[ItemT, None]] = {}

    def schedule_item(self, item: ItemT, due_s: float) -> None:
        """Make sure that `item` has a callback no later than one tick after `due_s`."""
        scheduled_tick = self._ticks.get(item, inf)
        exact_tick = (due_s - self._origin_s) / TICK_INTERVAL_S
        if scheduled_tick <= exact_tick:
            return
        tick = max(ceil(exact_tick), self._next_tick)
        if scheduled_tick <= tick:
            return
        self.discard_item(item)
        self._ticks[item] = tick
        if tick not in self._items_by_tick:
            self._items_by_tick[tick] = {}
            delay_s = self._origin_s + tick * TICK_INTERVAL_S - self._runtime.get_monotonic_s()
            self._runtime.call_later(max(delay_s, 0.0), lambda: self._handle_tick(tick))
        self._items_by_tick[tick][item] = None

    def discard_item(self, item: ItemT) -> None:
        """Cancel the deadline of `item`, if it has one."""
        if (tick := self._ticks.pop(item, None)) is not None:
            del self._items_by_tick[tick][item]

    def _handle_tick(self, tick: int) -> None:
        elapsed_s = self._runtime.get_monotonic_s() - self._origin_s
        self._next_tick = max(self._next_tick, tick + 1, ceil(elapsed_s / TICK_INTERVAL_S - 0.5))
        for item in list(self._items_by_tick[tick]):
            if self._ticks.get(item) == tick:
                self.discard_item(item)
                self._on_deadline(item)
        del self._items_by_tick[tick]
