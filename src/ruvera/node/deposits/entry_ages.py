"""For how long this server has had a DepositsRecorded, so that a device can date a deposit."""

from ruvera.election.deposit_entries import DepositsRecorded
from ruvera.election.entries import Entry, Verdict
from ruvera.node.context import NodeContext
from ruvera.node.timing import CAST_DEADLINE_S


class EntryAges:
    """An entry without a time is older than any cast, or is from the snapshot before the start."""

    def __init__(self, context: NodeContext) -> None:
        self._runtime = context.runtime
        self._started_s = context.runtime.get_monotonic_s()
        # By ledger index, oldest first.
        self._commit_times_s: dict[int, float] = {}
        context.machine.subscribe(self._handle_entry, DepositsRecorded)

    def get_min_age_ms(self, ledger_index: int) -> int:
        """Return a lower bound on the time since the commit of the entry at `ledger_index`."""
        commit_s = self._commit_times_s.get(ledger_index, self._started_s)
        return int(1000 * min(self._runtime.get_monotonic_s() - commit_s, CAST_DEADLINE_S))

    def _handle_entry(self, index: int, _entry: Entry, _verdict: Verdict) -> None:
        times_s, now_s = self._commit_times_s, self._runtime.get_monotonic_s()
        times_s[index] = now_s
        while now_s - times_s[oldest_index := next(iter(times_s))] > CAST_DEADLINE_S:
            del times_s[oldest_index]
