"""Every command of docs/client.md on a pseudoterminal, with a person's delay at each prompt."""

import asyncio
import os
import re
import shlex
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import format_code
from ruvera.simulator.local_cluster import LocalCluster

GUIDE = (Path(__file__).parents[2] / "docs/client.md").read_text()
TYPING_DELAY_S = 2
VOTING_PERIOD_S = 75
CONTROL_C = "\x03"
# Makes standard input the controlling terminal, which getpass and Ctrl-C need.
# A shell's background job inherits an ignored SIGINT.
LOGIN_SCRIPT = """import os, signal, sys
os.login_tty(os.dup(0))
signal.signal(signal.SIGINT, signal.SIG_DFL)
os.execv(sys.executable, sys.argv[1:])"""


def run_on_terminal(directory, arguments, answers):
    """Type each value of `answers` after its key is printed. Return the exit status and output."""
    controller, terminal = os.openpty()
    environment = os.environ | {"XDG_CONFIG_HOME": str(directory / "config"), "RUVERA_CODE": ""}
    command = [sys.executable, "-c", LOGIN_SCRIPT, sys.executable, *arguments]
    output, pending_answers = "", list(answers.items())
    with subprocess.Popen(command, stdin=terminal, cwd=directory, env=environment) as process:
        os.close(terminal)
        with suppress(OSError):  # Linux reports the process's exit as EIO.
            while data := os.read(controller, 4096):
                output += data.decode()
                if pending_answers and pending_answers[0][0] in output:
                    time.sleep(TYPING_DELAY_S)
                    os.write(controller, pending_answers.pop(0)[1].encode())
        os.close(controller)
    assert "Traceback" not in output and not pending_answers, output
    return process.returncode, output


@pytest.mark.slow
async def test_documented_commands_work_on_a_terminal(tmp_path):
    def run_python(arguments, answers=None):
        return asyncio.to_thread(run_on_terminal, tmp_path, arguments, answers or {})

    def type_code(voter_index):
        return {"Voting code": format_code(cluster.get_credential(voter_index)) + "\n"}

    def cast_with_library(voter_index):
        credential = cluster.get_credential(voter_index)
        return VoterClient(cluster.manifest, None, credential, MemoryStateStore()).cast(0)

    lines = re.search(r"```sh\n(.*?)```", GUIDE, re.DOTALL)[1].splitlines()
    example = re.search(r"```python\n(.*?)```", GUIDE, re.DOTALL)[1]
    vote, *look_ups, result = (["-m", *shlex.split(line, comments=True)] for line in lines)
    async with LocalCluster(tmp_path, server_count=3, roll_size=18) as cluster:
        await cluster.start(time.time(), time.time() + VOTING_PERIOD_S)
        await cluster.wait_until_open()
        choice = cluster.manifest.options[1] + "\n"
        aborted, interrupted = await asyncio.gather(
            run_python(vote, type_code(0) | {"Type your choice": CONTROL_C}),
            run_python(
                vote, type_code(1) | {"Type your choice": choice, "Ctrl-C leaves": CONTROL_C}
            ),
        )
        assert aborted[0] == 1 and "Aborted" in aborted[1]
        assert interrupted[0] == 3 and "`ruvera receipt`" in interrupted[1]

        # Exactly ten voters, so that no set forms without the slowest.
        outcomes = await asyncio.gather(
            run_python(vote, type_code(0) | {"Type your choice": choice}),
            run_python([*vote[:5], "--resume"], type_code(1)),
            run_python(["-c", example], type_code(2) | {"Choice": choice}),
            *map(cast_with_library, range(11, 18)),
        )
        for voter_index, (exit_status, output) in enumerate(outcomes[:3]):
            assert exit_status == 0 and "Your ballot is saved." in output, output
            assert format_code(cluster.get_credential(voter_index)) not in output
        for command in look_ups:
            exit_status, output = await run_python(command)
            assert exit_status == 0, output
        while (outcome := await run_python([*result, "--json"]))[0] != 0:
            assert time.time() < cluster.manifest.closes_at_s + 120, outcome
            await asyncio.sleep(TYPING_DELAY_S)
        assert '"counts":[7,3]' in "".join(outcome[1].split())
