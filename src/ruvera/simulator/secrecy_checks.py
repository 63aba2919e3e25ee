"""The checks of P2 and P5 that read the servers' files and the exported ledger."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from math import ceil
from pathlib import Path

from ruvera.election.record_lines import LedgerLine
from ruvera.simulator.checker import Violation
from ruvera.simulator.report import DeviceRecord

# Each sample costs two passes over every file.
MAX_SAMPLE_COUNT = 16
_CHUNK_BYTES = 2**26


def check_share_storage(records: Sequence[DeviceRecord], output_directory: Path) -> list[Violation]:
    """Search every file below `output_directory` for encrypted shares, raw or in hexadecimal."""
    dealers = [record for record in records if record.share_sample]
    voters_by_pattern = {
        pattern: record.history.voter_index
        for record in dealers[:: ceil(len(dealers) / MAX_SAMPLE_COUNT) or 1]
        for pattern in (record.share_sample, record.share_sample.hex().encode())
    }
    return [
        Violation("P2", f"{path} holds an encrypted share of voter {voter_index}")
        for path in sorted(filter(Path.is_file, output_directory.rglob("*")))
        for chunk in _read_chunks(path)
        for pattern, voter_index in voters_by_pattern.items()
        if pattern in chunk
    ]


def check_decryption_order(lines: Iterable[LedgerLine]) -> Iterator[Violation]:
    """Check that no decryption share precedes the close. A rejected one is public too."""
    for line in lines:
        if line.type == "election_closed" and line.verdict["rejection"] is None:
            return
        if line.type in ("decryption_shared", "trustee_decryption_shared"):
            yield Violation("P5", f"entry {line.index} is a decryption share before the close")


def _read_chunks(path: Path) -> Iterator[bytes]:
    # The servers still run, and may have deleted the file.
    with suppress(FileNotFoundError), path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            yield chunk
