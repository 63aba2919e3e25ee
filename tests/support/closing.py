"""The key directory of a simulated server."""

from collections.abc import Callable
from dataclasses import dataclass, field

from ruvera.election.closing_record import KeyDirectoryRecord, RecordUpdate, SegmentKind


@dataclass
class MemoryKeyDirectoryStore:
    """Keep one for each server, across restarts and lost disks. Reset `record` for a backup."""

    record: KeyDirectoryRecord = KeyDirectoryRecord()  # noqa: RUF009
    # Delays the background writes, which are otherwise immediate.
    schedule_write: Callable[[Callable[[], None]], None] | None = None
    segments: dict[SegmentKind, bytes] = field(default_factory=dict)

    def read_segment(self, kind: SegmentKind) -> bytes | None:
        """A backup whose record predates a segment lacks that segment too."""
        is_kept = self.record.voted_term if kind is SegmentKind.OPENING else self.record.certificate
        return self.segments.get(kind) if is_kept else None

    def write_segment_later(self, kind: SegmentKind, data: bytes) -> None:
        self.segments[kind] = data

    def read_record(self) -> KeyDirectoryRecord:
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
