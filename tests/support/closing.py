"""The key directory of a simulated server."""

from dataclasses import dataclass

from ruvera.election.closing_record import ClosingRecord, RecordUpdate


@dataclass
class MemoryClosingStore:
    """Keep one for each server, across restarts and lost disks. Reset `record` for a backup."""

    record: ClosingRecord = ClosingRecord()  # noqa: RUF009

    def read_record(self) -> ClosingRecord:
        return self.record

    def update_record(self, update: RecordUpdate) -> bool:
        record = update(self.record)
        self.record = record or self.record
        return record is not None
