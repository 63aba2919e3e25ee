"""Writes the fixtures of a release: python -m tests.compatibility.generate OUTPUT_DIRECTORY."""

import argparse
import asyncio
import shutil
import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

from ruvera.page.translation import ENGLISH_FILE
from ruvera.protocol.device_step import Stage
from tests.compatibility.elections import (
    CLUSTER_SIZE,
    cast_ballots,
    create_election,
    save_receipt,
    send_invitations,
    sleep_until,
    write_expected_values,
)
from tests.compatibility.meeting import generate_meetings
from tests.compatibility.servers import start_servers, start_trustees
from tests.end_to_end.commands import run_ruvera
from tests.end_to_end.deposits import RESERVE_SIZE

OPTION_COUNT = 3
# This member of the open election is in the cluster that has only dealt, and so has not voted.
REJECTED_ADDRESS = "a79@example.org"
ELECTION_FILE = """question = "¿Instalar paneles solares? <b>Test election</b>"
options = ["Sí", "No"]
blank_option = "En blanco"
motion_option = "Sí"
tie = "pass"
quorum_percent = 20
grace_s = 30
opens_at = $opens_at
closes_at = $closes_at
"""


def select_option(row_index: int) -> int:
    return row_index % OPTION_COUNT


def generate_closed_election(directory: Path, port: int) -> None:
    closes_at = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=45)
    create_election(directory, CLUSTER_SIZE + 5, port, closes_at, ELECTION_FILE)
    with start_servers(directory) as manifest, start_trustees(directory):
        sleep_until(manifest.opens_at_s)
        voters = asyncio.run(cast_ballots(directory, manifest, select_option, [Stage.SAVED]))
        save_receipt(directory, voters)
        sleep_until(manifest.closes_at_s + manifest.grace_s + 10)
        run_ruvera(directory, "export --election election --output record")
    write_expected_values(directory, manifest, voters)


def generate_open_election(directory: Path, port: int) -> None:
    stages = [Stage.SAVED, Stage.RELEASED, Stage.CONFIRMED, Stage.DEALT]
    member_count = len(stages) * CLUSTER_SIZE + RESERVE_SIZE
    create_election(directory, member_count, port, datetime(2200, 1, 1, tzinfo=UTC), ELECTION_FILE)
    with start_servers(directory) as manifest, start_trustees(directory):
        sleep_until(manifest.opens_at_s)
        send_invitations(directory, REJECTED_ADDRESS)
        voters = asyncio.run(cast_ballots(directory, manifest, select_option, stages, RESERVE_SIZE))
        save_receipt(directory, voters)
    write_expected_values(directory, manifest, voters)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--first-port", type=int, default=21410, help="of 28 loopback ports")
    arguments = parser.parse_args()
    output_directory, first_port = arguments.output_directory.resolve(), arguments.first_port
    output_directory.mkdir()
    (output_directory / "translation.json").write_bytes(ENGLISH_FILE.read_bytes())
    for name, generate, port in (
        ("closed", generate_closed_election, first_port),
        ("open", generate_open_election, first_port + 10),
    ):
        with tempfile.TemporaryDirectory() as directory:
            generate(Path(directory), port)
            shutil.make_archive(str(output_directory / f"{name}-election"), "xztar", directory)
    generate_meetings(output_directory, first_port + 20)


if __name__ == "__main__":
    main()
