"""Runs the ruvera command as a user does."""

import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

COMMAND_TIMEOUT_S = 400


@contextmanager
def start_ruvera(
    directory: Path, arguments: str, output=subprocess.PIPE
) -> Iterator[subprocess.Popen[str]]:
    """Start a command in `directory`, and kill it on exit."""
    with subprocess.Popen(
        [sys.executable, "-m", "ruvera", *arguments.split()],
        cwd=directory,
        stdout=output,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_output(process: subprocess.Popen[str], expected_exit_code: int = 0) -> str:
    output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == expected_exit_code, output
    assert "Traceback" not in output, output
    return output


def run_ruvera(directory: Path, arguments: str, expected_exit_code: int = 0) -> str:
    with start_ruvera(directory, arguments) as process:
        return wait_for_output(process, expected_exit_code)


def list_process_ids(working_directory: Path) -> list[int]:
    """Return the live processes that run in `working_directory` or name it. Linux only."""
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            # Only root can read the working directory of a server, which is not dumpable.
            is_named = bytes(working_directory) + b"/" in (path / "cmdline").read_bytes()
            if is_named or (path / "cwd").readlink() == working_directory:
                process_ids.append(int(path.name))
    return process_ids


def wait_until(condition: Callable[[], bool], timeout_s: float = 30) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline_s, f"the condition is false after {timeout_s} s"
        time.sleep(0.1)
