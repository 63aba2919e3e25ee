"""The fixture of an annual meeting: several questions, a key part, a mirror and postal votes.

`open-meeting` is a snapshot during voting. `closed-meeting` and `cancelled-meeting` continue it.
The functions that run commands use the working directory.
"""

import asyncio
import json
import shutil
import sqlite3
import tempfile
import time
from collections.abc import Iterator
from contextlib import chdir, closing, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

from ruvera.consensus.replica import CHECKPOINT_SAVE_INTERVAL_S
from ruvera.election.manifest import Manifest
from ruvera.protocol.device_step import Stage
from tests.compatibility.elections import (
    CLUSTER_SIZE,
    SERVER_NAMES,
    cast_ballots,
    create_election,
    save_receipt,
    sleep_until,
    write_expected_values,
)
from tests.compatibility.fixtures import read_json_lines, run_command
from tests.compatibility.servers import (
    TRUSTEE_NAMES,
    format_server_options,
    start_mirror,
    start_servers,
    start_trustees,
)
from tests.end_to_end.commands import wait_until
from tests.end_to_end.deposits import RESERVE_SIZE

OFFICER_OPTIONS = "--election election --codes codes.csv"
CANCELLATION_REASON = "Wrong-motion"
TIMEOUT_S = 400
MEMBER_COUNT = 40
POSTAL_MEMBERS = "member_id\nA32\nA33\nA34\n"
ELECTION_FILE = """organization = "Test federation"
quorum_percent = 20
grace_s = 30
opens_at = $opens_at
closes_at = $closes_at

[[questions]]
question = { es = "¿Aprobar las cuentas?", en = "Adopt the accounts?" }
options = [{ es = "Sí", en = "Yes" }, { es = "No", en = "No" }]
motion_option = "Sí"

[[questions]]
question = { es = "Junta directiva", en = "Board" }
options = ["Kim", "Eva", "Li"]
blank_option = { es = "En blanco", en = "Blank" }
seats = 2
randomize_options = true
"""
# Under ten paper ballots are entered encrypted.
PAPER_COUNTS = [[2, 1], [1, 2, 0, 1]]
PAPER_TOTALS = """ballots = 3
question.1 = { "Sí" = 2, "No" = 1 }
question.2 = { "Kim" = 1, "Eva" = 2, "Li" = 0, "En blanco" = 1 }
"""


def select_answers(row_index: int) -> list[list[int]]:
    return [[int(row_index % 3 == 0)], [[0, 1], [0], [0, 2], [1], [3]][row_index % 5]]


@contextmanager
def start_processes() -> Iterator[Manifest]:
    # The servers' lock comes first, so that no follower reaches another test's copy of them.
    with start_servers(Path()) as manifest, start_mirror(Path()), start_trustees(Path()):
        yield manifest


def read_follower_status(name: str) -> dict:
    """Return the `status.json` of a trustee or of the mirror."""
    return json.loads(Path("data", name, "status.json").read_text())


def count_fragments(server_name: str) -> int:
    with closing(sqlite3.connect(f"file:data/{server_name}/tally.sqlite?mode=ro", uri=True)) as db:
        keys = db.execute("SELECT key FROM evidence").fetchall()
    return sum(key.startswith(b"stored-fragment/") for (key,) in keys)


def open_meeting(port: int) -> tuple[Manifest, list[dict]]:
    """Leave a counted cluster, pending deposits, postal marks and amendments."""
    closes_at = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=110)
    create_election(Path(), MEMBER_COUNT, port, closes_at, ELECTION_FILE, "servers and trustees")
    for name in TRUSTEE_NAMES:
        keys = f"test-keys/{name}"
        with tempfile.TemporaryDirectory() as backup:
            shutil.copytree(keys, backup, dirs_exist_ok=True)
            run_command(f"trustee prove-backup --election election --keys {keys} --backup {backup}")
    with start_processes() as manifest:
        sleep_until(manifest.opens_at_s)
        cast = cast_ballots(Path(), manifest, select_answers, [Stage.SAVED], RESERVE_SIZE)
        voters = asyncio.run(cast)
        save_receipt(Path(), voters)
        Path("postal.csv").write_text(POSTAL_MEMBERS)
        run_command(f"postal mark postal.csv --output voted-online.csv {OFFICER_OPTIONS}")
        for amendment in ("reissue A35", "revoke A36", "add B0 --name Ek --email b0@example.org"):
            run_command(f"amend {amendment} {OFFICER_OPTIONS}")
        wait_until(lambda: all(map(count_fragments, SERVER_NAMES)), TIMEOUT_S)
        wait_until(lambda: read_follower_status("mirror")["ballot_count"] == CLUSTER_SIZE)
        wait_until(lambda: read_follower_status("mirror")["missing_evidence_count"] == 0)
    return manifest, voters


def close_meeting() -> None:
    """With all processes running, enter the paper ballots, decrypt the total and export it."""
    wait_until(lambda: read_follower_status("anna")["is_awaiting_paper"], TIMEOUT_S)
    online_count = CLUSTER_SIZE + RESERVE_SIZE
    wait_until(lambda: read_follower_status("mirror")["ballot_count"] == online_count, TIMEOUT_S)
    Path("totals.toml").write_text(PAPER_TOTALS)
    run_command(f"postal count postal.csv --totals totals.toml {OFFICER_OPTIONS} --yes")
    for name in TRUSTEE_NAMES:
        wait_until(
            lambda name=name: read_follower_status(name)["key"]["step"] == "awaiting_confirmation",
            TIMEOUT_S,
        )
        run_command(f"trustee confirm-turnout {format_server_options(name)}", input_text="y\n")
    for name in TRUSTEE_NAMES:
        wait_until(lambda name=name: read_follower_status(name)["is_complete"], TIMEOUT_S)
    wait_until(lambda: read_follower_status("mirror")["has_result"], TIMEOUT_S)
    run_command("export --election election --output record")
    run_command("keys prove-result --record record --output result-proof.json")


def cancel_meeting() -> None:
    run_command(f"cancel request --election election --reason {CANCELLATION_REASON}")
    run_command(
        "cancel approve --election election --keys test-keys/north --keys test-keys/east --yes"
    )
    for name in TRUSTEE_NAMES:
        wait_until(lambda name=name: read_follower_status(name)["is_cancelled"], TIMEOUT_S)
    run_command("export --election election --output record")
    run_command("keys prove-result --record record --output result-proof.json")


def compute_expected_counts() -> list[list[int]]:
    """Return the counts of each question, from `voters.jsonl` and the paper ballots."""
    counts = [list(question_counts) for question_counts in PAPER_COUNTS]
    for voter in read_json_lines("voters.jsonl"):
        for question_counts, answer in zip(counts, voter["choice"], strict=True):
            for option in answer:
                question_counts[option] += 1
    return counts


def generate_meetings(output_directory: Path, port: int) -> None:
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        manifest, voters = open_meeting(port)
        write_expected_values(Path(), manifest, voters)
        snapshot = shutil.make_archive(str(output_directory / "open-meeting"), "xztar")
    for phase, finish_meeting in (("cancelled", cancel_meeting), ("closed", close_meeting)):
        with tempfile.TemporaryDirectory() as directory, chdir(directory):
            shutil.unpack_archive(snapshot)
            with start_processes():
                finish_meeting()
                # `export --data` confirms only the entries of a stored checkpoint.
                time.sleep(2 * CHECKPOINT_SAVE_INTERVAL_S)
            write_expected_values(Path(), manifest, voters)
            shutil.make_archive(str(output_directory / f"{phase}-meeting"), "xztar")
