"""Checks that one data directory keeps every acknowledged transaction across power cuts.

Run it, cut the power, and run it again, any number of times. Each run first verifies the directory
against the acknowledgements file, which must be on a disk that keeps its writes, and then writes
rounds without a pause, so that most cuts interrupt a transaction.

Run from the repository root: python -m benchmarks.power_loss_storage DIRECTORY ACKNOWLEDGEMENTS
"""

from contextlib import closing
from pathlib import Path
from random import Random
from time import monotonic

import click

from ruvera.runtime import Put, PutLogValue, ReplaceRecords, Table
from ruvera.server.storage import BlockingStorage

ROUNDS_PER_ROW = 50


def create_record(index: int, is_latest: bool) -> bytes:
    """Return record `index`. Each round replaces the previous round's record."""
    rng = Random(2 * index + is_latest)
    return rng.randbytes(rng.choice([100, 1300, 9000]))


def verify_rounds(storage: BlockingStorage, acknowledged_count: int) -> int:
    """Return the number of stored rounds, or raise unless they are whole and enough."""
    round_count = int(storage.get_log_value(b"round_count") or 0)
    if round_count < acknowledged_count:
        raise click.ClickException(f"only {round_count} of {acknowledged_count} rounds are stored")
    if storage.read_records(round_count, 1):
        raise click.ClickException(f"record {round_count} is stored without its round")
    for index in range(round_count):
        if storage.read_records(index, 1) != [create_record(index, index == round_count - 1)]:
            raise click.ClickException(f"record {index} of {round_count} differs")
    if int(storage.get(Table.METADATA, b"row_count") or 0) != round_count // ROUNDS_PER_ROW:
        raise click.ClickException(f"the row does not belong to round {round_count}")
    return round_count


def write_round(storage: BlockingStorage, index: int) -> None:
    """Store round `index`, with a row in every ROUNDS_PER_ROW rounds."""
    first_index = max(index - 1, 0)
    records = [create_record(item, item == index) for item in range(first_index, index + 1)]
    row_count, remainder = divmod(index + 1, ROUNDS_PER_ROW)
    rows = [] if remainder else [Put(Table.METADATA, b"row_count", b"%d" % row_count)]
    value = PutLogValue(b"round_count", b"%d" % (index + 1))
    storage.write([ReplaceRecords(first_index, records), value, *rows])


@click.command()
@click.argument("data_directory", type=Path)
@click.argument("acknowledgements_path", type=Path)
@click.option("--write-s", default=60.0, show_default=True, help="Time to write; 0 only verifies.")
def run_check(data_directory: Path, acknowledgements_path: Path, write_s: float) -> None:
    """Verify DATA_DIRECTORY, then write to it."""
    with (
        closing(BlockingStorage(data_directory, bytes(32))) as storage,
        acknowledgements_path.open("ab", buffering=0) as acknowledgements,
    ):
        acknowledged_count = max(map(int, acknowledgements_path.read_bytes().split()), default=0)
        round_count = verify_rounds(storage, acknowledged_count)
        click.echo(
            f"verified {round_count} rounds, of which {acknowledged_count} were acknowledged"
        )
        deadline_s = monotonic() + write_s
        while monotonic() < deadline_s:
            write_round(storage, round_count)
            round_count += 1
            acknowledgements.write(b"%d\n" % round_count)


if __name__ == "__main__":
    run_check()
