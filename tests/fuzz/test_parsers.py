"""Every parser survives seeded fuzzing, in a process with limited memory and time."""

import subprocess
import sys

import pytest

from tests.fuzz.targets import TARGETS


@pytest.mark.parametrize("target", TARGETS)
def test_target_raises_only_documented_errors(target, pytestconfig):
    command = [sys.executable, "-m", "tests.fuzz.run", target]
    process = subprocess.run(
        command, cwd=pytestconfig.rootpath, capture_output=True, text=True, timeout=600
    )
    assert process.returncode == 0, process.stderr
