"""Unpacks what a release stored, and runs commands on it."""

import json
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main

FIXTURES = Path(__file__).parents[1] / "fixtures"
RELEASES = sorted(path.name for path in FIXTURES.glob("release-*"))
ARCHIVED_RELEASES = RELEASES[:5]
SERVED_RELEASES = [release for release in RELEASES if release >= "release-0.7"]
for_each_release = pytest.mark.parametrize("release", RELEASES)


def extract_election(release, phase):
    """Unpack a fixture into the working directory, and return the expected values of each voter."""
    shutil.unpack_archive(FIXTURES / release / f"{phase}-election.tar.xz")
    return read_json_lines("voters.jsonl")


def read_json_lines(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def read_commitments(ledger_paths):
    """Return the commitment digest of each voter in the accepted subtotals of `ledger_paths`."""
    commitments = {}
    for line in (line for path in ledger_paths for line in read_json_lines(path)):
        if line["type"] == "subtotal_committed" and line["verdict"]["rejection"] is None:
            subtotal = line["entry"]["subtotal"]
            digests, voters = subtotal["commitment_digests"], subtotal["voter_indexes"]
            size = len(digests) // len(voters)
            commitments |= {
                voter: digests[size * index :][:size] for index, voter in enumerate(voters)
            }
    return commitments


def read_tree(*directories):
    """Return every path under `directories`, with its content if it is a file."""
    paths = (path for directory in directories for path in Path(directory).rglob("*"))
    return {path: path.is_file() and path.read_bytes() for path in paths}


def run_command(arguments, expected_exit_code=0, input_text=None):
    result = CliRunner().invoke(main, arguments.split(), input_text, catch_exceptions=False)
    assert result.exit_code == expected_exit_code, result.output
    return result


def query_receipt(arguments):
    return json.loads(run_command(f"receipt --election election --json {arguments}").stdout)
