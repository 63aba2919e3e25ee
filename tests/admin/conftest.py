import csv
import re
import shlex
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from tests.admin.mail_support import PAGE_URL, get_address, write_settings
from tests.admin.scripted_election import ScriptedElection
from tests.support.smtp_server import SmtpServer

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.fixture
def run_command(tmp_path, monkeypatch):
    """Return a function that runs `ruvera` in a directory with the example files.

    An import without --expected-count expects the count that `roll check` prints.
    """
    shutil.copytree(EXAMPLES_DIRECTORY, tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)

    def invoke_main(arguments, expected_exit_code=0, stdin=None):
        if arguments.startswith("roll import") and "--expected-count" not in arguments:
            options = re.sub(r"^roll import|--(election|codes|page-url) \S+", "", arguments)
            match = re.match(r"[\d,]+", invoke_main(f"roll check {options}", None).stdout)
            arguments += f" --expected-count {match[0].replace(',', '') if match else 1}"
        result = CliRunner().invoke(main, shlex.split(arguments), stdin, catch_exceptions=False)
        assert expected_exit_code in (None, result.exit_code), result.output
        return result

    return invoke_main


@pytest.fixture
def election(run_command, monkeypatch):
    """Return a running election of the example members A1 to A12."""
    return ScriptedElection(run_command, monkeypatch)


@pytest.fixture
def start_server(run_command):
    servers = []

    def start_new_server(**options):
        servers.append(SmtpServer(**options))
        write_settings(servers[-1])
        return servers[-1]

    yield start_new_server
    for server in servers:
        server.stop_server()


@pytest.fixture
def server(start_server):
    return start_server()


@pytest.fixture
def create_election(run_command, monkeypatch):
    """Return a function that starts an election of M0, M1 and so on. `rows` replaces some."""

    def create_new_election(member_count=12, rows=None):
        with open("members.csv", "w", newline="") as stream:
            writer = csv.writer(stream)
            writer.writerow(["member_id", "name", "email", "language"])
            for number in range(member_count):
                cells = (rows or {}).get(number, [f"Name {number}", get_address(number), ""])
                writer.writerow([f"M{number}", *cells])
        return ScriptedElection(run_command, monkeypatch, f"--page-url {PAGE_URL} --eligible all")

    return create_new_election
