"""Stores the time up to which this server has reported all of its downtime."""

from collections.abc import Iterable
from heapq import nlargest
from math import ceil, inf

from msgspec.structs import replace

from ruvera.election.closing_record import ClosingStore
from ruvera.election.entries import convert_to_ms
from ruvera.ledger.outages import RETAINED_REPORT_COUNT, Outage, merge_periods
from ruvera.node.context import NodeContext
from ruvera.runtime import Put, Table

# The value is a big-endian Unix time in seconds. The suffix is its format version.
STORAGE_KEY = b"live_time/1"
# The time changes once a second, so every other value is copied.
KEY_DIRECTORY_INTERVAL_S = 1.5
# After a recovery, each server repeats them one by one, which takes about a minute.
MAX_STORED_OUTAGE_COUNT = 256


class LiveTimeStore:
    """The key directory has a copy, which survives a lost or restored data directory."""

    def __init__(self, context: NodeContext, closing_store: ClosingStore) -> None:
        record = closing_store.read_record()
        data_time_s = int.from_bytes(context.storage.get(Table.METADATA, STORAGE_KEY) or b"")
        # A Unix time, or 0 if none is stored.
        self.time_s = max(data_time_s, record.live_time_s)
        self.is_in_data_directory = bool(data_time_s)
        self._context = context
        self._closing_store = closing_store
        self._recorded_downtimes = [Outage(*item) for item in record.downtimes_s]
        self._next_copy_s = -inf

    def add_downtime(self, downtime: Outage) -> None:
        """List `downtime` until the ledger has it, with the precision of a report."""
        self._recorded_downtimes.append(Outage(*(convert_to_ms(item) / 1000 for item in downtime)))

    def list_missing_downtimes(self) -> list[Outage]:
        """Return the downtimes of the key directory and of `add_downtime` that the ledger lacks."""
        downtimes = self._get_ledger_downtimes()
        last_end_s = downtimes[-1].ended_at_s if downtimes else 0.0
        return [item for item in self._recorded_downtimes if item.ended_at_s > last_end_s]

    def list_reported_downtimes(self) -> list[Outage]:
        """Return the latest downtimes that this server has reported, or is about to."""
        downtimes = [*self._get_ledger_downtimes(), *self.list_missing_downtimes()]
        return downtimes[-RETAINED_REPORT_COUNT:]

    def list_dropped_downtimes(self) -> list[Outage]:
        """Return the downtimes of the key directory and of `add_downtime` without an outage."""
        outages = self._context.state.outages
        return [item for item in self._recorded_downtimes if not any(map(item.intersects, outages))]

    def store_time(self, time_s: float) -> None:
        """Store the Unix time `time_s`, without waiting for either write."""
        if int(time_s) != self.time_s:
            self.time_s, self.is_in_data_directory = int(time_s), True
            self._context.storage.write([Put(Table.METADATA, STORAGE_KEY, self.time_s.to_bytes(8))])
            self._copy_to_key_directory(self.time_s, [])

    def store_live_periods(
        self, down_at_s: float, periods_s: Iterable[tuple[float, float]]
    ) -> None:
        """Have the next process omit the sorted `periods_s` from its downtime since `down_at_s`."""
        downtimes, time_s = [], int(down_at_s)
        for start_s, end_s in periods_s:
            if int(end_s) > max(start_s, time_s):
                downtimes.append(Outage(time_s, ceil(start_s)))
                time_s = int(end_s)
        if 0 < len(downtimes) < RETAINED_REPORT_COUNT:
            self._copy_to_key_directory(time_s, merge_periods(downtimes))

    def _get_ledger_downtimes(self) -> list[Outage]:
        return self._context.state.outage_log.get_downtimes(self._context.runtime.server_index)

    def _list_stored_downtimes(self) -> list[Outage]:
        """Return the longest recorded outages before the latest reports, and those reports."""
        reports = self.list_reported_downtimes()
        first_start_s = reports[0].started_at_s if reports else 0.0
        outages = [item for item in self._context.state.outages if item.ended_at_s <= first_start_s]
        longest = nlargest(MAX_STORED_OUTAGE_COUNT, outages, lambda item: item[1] - item[0])
        return sorted(longest) + reports

    def _copy_to_key_directory(self, time_s: int, unreported: list[Outage]) -> None:
        now_s = self._context.runtime.get_monotonic_s()
        if now_s < self._next_copy_s or time_s < self._context.manifest.opens_at_s:
            return
        self._next_copy_s, downtimes = inf, (*self._list_stored_downtimes(), *unreported)

        def finish_write(_is_stored: bool) -> None:
            self._next_copy_s = now_s + KEY_DIRECTORY_INTERVAL_S

        self._closing_store.update_record_later(
            lambda record: replace(record, live_time_s=time_s, downtimes_s=downtimes), finish_write
        )
