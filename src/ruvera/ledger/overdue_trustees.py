"""The trustees whose steps are overdue, as opposed to those that any new deposit or set needs."""

from collections import deque
from typing import NamedTuple

from ruvera.ledger.awaited_trustees import list_awaited_trustees
from ruvera.ledger.state import ElectionState

# A running trustee checks a deposit, or confirms and releases a set, well within this time.
OVERDUE_AFTER_S = 10.0


class _Observation(NamedTuple):
    """The number after the last pending deposit, and the open sets, at the monotonic `time_s`."""

    time_s: float
    end_number: int
    set_ids: frozenset[bytes]


class OverdueTrustees:
    """Shared by the status of a server and that of a trustee."""

    def __init__(self) -> None:
        self._recent = deque[_Observation]()
        self._overdue = _Observation(0.0, 0, frozenset())

    def observe_state(self, state: ElectionState, now_s: float) -> None:
        """Record what is waiting at `now_s`. Call it about every second."""
        deposits = state.deposits
        end_number = deposits.pending.get_end_number()
        self._recent.append(_Observation(now_s, end_number, frozenset(deposits.open_sets)))
        while self._recent[0].time_s <= now_s - OVERDUE_AFTER_S:
            self._overdue = self._recent.popleft()

    def list_names(self, state: ElectionState) -> list[str]:
        """Return those who owe a step for a deposit or a set that is OVERDUE_AFTER_S old."""
        return list_awaited_trustees(state, self._overdue.end_number, self._overdue.set_ids)
