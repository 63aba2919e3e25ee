import re
import shlex
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from tests.admin.scripted_election import ScriptedElection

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
