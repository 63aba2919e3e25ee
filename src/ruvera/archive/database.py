"""A data directory of format version 1, which has a row for each record and no log file."""

from contextlib import ExitStack

from ruvera.consensus.errors import CorruptLedgerError
from ruvera.consensus.messages import LogRecord
from ruvera.consensus.store import decode_row
from ruvera.runtime import Table
from ruvera.serialization import Decoder, encode
from ruvera.server.storage import BlockingStorage

_RECORD_DECODER = Decoder[LogRecord](LogRecord, "log record")


class ArchivedStorage(BlockingStorage):
    """Only for reading. The lock and the latest checkpoint are rows of METADATA."""

    format_version = 1

    def read_records(self, first_index: int, limit: int) -> list[bytes]:
        """Return up to `limit` records from `first_index` on, without their rows' checksums."""
        records = []
        rows = self.scan(Table.LOG, first_index.to_bytes(8), limit)
        for index, (key, value) in enumerate(rows, first_index):
            if key != index.to_bytes(8):
                raise CorruptLedgerError(f"entry {index} is missing")
            records.append(encode(decode_row(_RECORD_DECODER, key, value, f"entry {index}")))
        return records

    def _open_log(self, resources: ExitStack) -> None:
        pass
