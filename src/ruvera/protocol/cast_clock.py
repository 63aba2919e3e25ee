"""A device's view of time: when its voter began, and how long the cast has lasted."""

import time
from collections.abc import Callable
from math import inf

from ruvera.protocol.device_state import DeviceState
from ruvera.protocol.frames import Welcome

CAST_TIMEOUT_S = 285.0
# A stored cast of this age has too little time left, so its resumption starts a new deadline.
MIN_EXPIRED_CAST_S = 270.0
# A recovery may drop a receipt or a deposit, and takes longer than this.
RECENT_RECEIPT_S = 15.0
# A voter who began in time by the device's clock may be this late by a gateway's.
CLOCK_TOLERANCE_S = 5.0
MIN_CLOCK_STEP_S = 1.0


class CastClock:
    """Updates the times in `state`, which the caller persists.

    `wall_clock` returns Unix seconds, and `timer_clock` is the clock of the driver's timeout.
    """

    def __init__(self, state: DeviceState) -> None:
        self.wall_clock: Callable[[], float] = time.time
        self.timer_clock: Callable[[], float] | None = None
        self._state = state
        self._cast_started_s: float | None = None
        # When this process got the choice, by `wall_clock`. Unlike `cast_at_s`, it never moves.
        self._chosen_at_s = -inf
        # The largest differences of a gateway's stated time from `wall_clock` and `timer_clock`.
        self._wall_offset_s = self._timer_offset_s = -inf

    def record_stated_time(self, time_s: float) -> None:
        """Record a gateway's unproven Unix time. No statement retracts a later time."""
        self._wall_offset_s = max(self._wall_offset_s, time_s - self.wall_clock())
        if self.timer_clock is not None:
            self._timer_offset_s = max(self._timer_offset_s, time_s - self.timer_clock())

    def get_stated_lag_s(self) -> float:
        """Return how far `wall_clock` is behind any stated time, or 0 within CLOCK_TOLERANCE_S.

        The timer stops during a sleep, and the wall clock can step, so both age each statement.
        """
        lag_s = self._wall_offset_s
        if self.timer_clock is not None:
            lag_s = max(lag_s, self.timer_clock() + self._timer_offset_s - self.wall_clock())
        return lag_s if lag_s > CLOCK_TOLERANCE_S else 0.0

    def start_cast(self, is_resumed: bool) -> None:
        """Start the deadline. A resumed cast keeps its own, unless that has nearly expired."""
        state = self._state
        is_expired = state.cast_at_s is None or self.get_cast_duration_s() >= MIN_EXPIRED_CAST_S
        if not is_resumed or is_expired:
            state.cast_at_s, self._cast_started_s = self.wall_clock(), None
        self._chosen_at_s = -inf if is_resumed else self.wall_clock()
        if self.timer_clock is not None:
            self._cast_started_s = self.timer_clock() - self.get_cast_duration_s()

    def get_cast_duration_s(self) -> float:
        """Return the time since the cast, across restarts, from 0 to CAST_TIMEOUT_S.

        A running cast follows `timer_clock`, so that gateways and the driver share one deadline.
        """
        if self._state.cast_at_s is None:
            return 0.0
        duration_s = self.wall_clock() - self._state.cast_at_s
        if self.timer_clock is not None and self._cast_started_s is not None:
            duration_s = self.timer_clock() - self._cast_started_s
        return min(max(duration_s, 0.0), CAST_TIMEOUT_S)

    def get_max_choice_age_s(self) -> float:
        """Return an upper bound on the time since the member confirmed the choice.

        The timer stops during a sleep, and the wall clock can step. After a restart, no timer shows
        such a step, so the bound is infinite.
        """
        duration_s = self.get_cast_duration_s()
        if duration_s >= CAST_TIMEOUT_S:
            return inf
        return max(self.wall_clock() - self._chosen_at_s, duration_s)

    def correct_cast_time(self) -> bool:
        """Move `cast_at_s` if the wall clock has stepped during the cast. Return whether it has."""
        cast_at_s, duration_s = self._state.cast_at_s, self.get_cast_duration_s()
        if cast_at_s is None or duration_s >= CAST_TIMEOUT_S:
            return False
        if abs(self.wall_clock() - duration_s - cast_at_s) < MIN_CLOCK_STEP_S:
            return False
        self._state.cast_at_s = self.wall_clock() - duration_s
        return True

    def get_begin_time_s(self) -> float:
        """Return when the voter first opened the ballot. If that is unknown, it is now."""
        if self._state.began_at_s is None:
            self._state.began_at_s = self.wall_clock()
        return self._state.began_at_s

    def has_begun_in_time(self, closes_at_s: float) -> bool:
        """Return whether the voter began before `closes_at_s`, by a Welcome or by this clock."""
        return self.get_begin_time_s() < closes_at_s or self._state.began_in_time

    def has_begun_late(self, welcome: Welcome, closes_at_s: float) -> bool:
        """Compare durations, which an offset of the device's clock does not change."""
        began_at_s = self.get_begin_time_s()
        lateness_s = -welcome.time_until_close_ms / 1000 - (self.wall_clock() - began_at_s)
        tolerance_s = CLOCK_TOLERANCE_S if began_at_s < closes_at_s else 0.0
        return not self._state.began_in_time and lateness_s > tolerance_s

    def is_recent(self, time_s: float) -> bool:
        """Return whether no recovery can have completed since the Unix time `time_s`."""
        return 0 <= self.wall_clock() - time_s < RECENT_RECEIPT_S
