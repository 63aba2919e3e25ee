import os
import signal
import subprocess
import sys
from contextlib import closing
from itertools import count, islice

import pytest

from ruvera.election.parallel import map_in_processes
from ruvera.errors import RuveraError

# Large tasks keep the workers inside their queue reads, where an interrupt does the most harm.
PROGRAM = """
import signal
from itertools import repeat
from ruvera.election.parallel import map_in_processes
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGHUP, signal.default_int_handler)
try:
    for _ in map_in_processes(len, repeat(bytes(1 << 20), 100_000), 2):
        print(flush=True)
except KeyboardInterrupt:
    pass
"""


def test_map_is_lazy_and_ordered():
    with closing(map_in_processes(abs, count(0, -1), 2)) as results:
        assert list(islice(results, 50)) == list(range(50))


@pytest.mark.parametrize(
    ("send_signal", "signal_number", "expected_exit_code"),
    [
        (os.killpg, signal.SIGINT, 0),
        (os.killpg, signal.SIGHUP, 0),
        (os.kill, signal.SIGKILL, -signal.SIGKILL),
    ],
)
def test_workers_exit_with_their_parent(send_signal, signal_number, expected_exit_code):
    with subprocess.Popen(
        [sys.executable, "-c", PROGRAM],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        start_new_session=True,
    ) as process:
        process.stdout.readline()
        send_signal(process.pid, signal_number)
        try:
            # The pipes reach end of file only after every worker has exited.
            _, stderr = process.communicate(timeout=60)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            raise
    assert process.returncode == expected_exit_code
    assert b"KeyboardInterrupt" not in stderr
    assert expected_exit_code or b"Traceback" not in stderr


def test_killed_worker_gives_an_error_that_names_the_cause(monkeypatch):
    monkeypatch.setattr("ruvera.election.parallel.get_core_count", lambda: 2)
    with pytest.raises(RuveraError, match="worker process"):
        list(map_in_processes(os._exit, [1], 2))
