"""The key directory of a simulated server."""

from collections.abc import Callable
from dataclasses import dataclass

from ruvera.election.closing_record import ClosingRecord, RecordUpdate


@dataclass
class MemoryClosingStore:
    """Keep one for each server, across restarts and lost disks. Reset `record` for a backup."""

    record: ClosingRecord = ClosingRecord()  # noqa: RUF009
    # Delays the background writes, which are otherwise immediate.
    schedule_write: Callable[[Callable[[], None]], None] | None = None

    def read_record(self) -> ClosingRecord:
        return self.record

    def update_record(self, update: RecordUpdate) -> bool:
        record = update(self.record)
        self.record = record or self.record
        return record is not None

    def update_record_later(self, update: RecordUpdate, on_done: Callable[[bool], None]) -> None:
        if self.schedule_write is None:
            on_done(self.update_record(update))
        else:
            self.schedule_write(lambda: on_done(self.update_record(update)))
