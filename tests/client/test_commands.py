"""`ruvera vote`, `receipt`, `status` and `result`, as a user runs them."""

import asyncio
import fcntl
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from unittest.mock import Mock

import click
import pytest
from msgspec.structs import replace

from ruvera.api.responses import Condition
from ruvera.cli.client_support import print_line
from ruvera.client.api import ApiClient
from ruvera.client.state_store import FileStateStore, MemoryStateStore, open_file_store
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import Credential, format_code
from ruvera.election.question import Question
from ruvera.election.receipt import encode_receipt
from ruvera.election.roll import Roll
from ruvera.protocol.device import Device
from ruvera.protocol.frames import Counted, DepositRequest
from ruvera.simulator.local_cluster import LocalCluster
from tests.client.commands import run_command
from tests.client.mock_network import MockConnection
from tests.end_to_end.deposits import deposit_exclusively
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    create_welcome,
    start_voters,
)
from tests.support.deposit_ballots import DepositGateways, create_test_deposit, record_test_deposits
from tests.support.elections import HOST

UNKNOWN_CODE = format_code(Credential(0, bytes(12)))


@pytest.fixture
def ledger(tmp_path):
    """An election in `tmp_path` whose servers refuse connections."""
    with socket.socket() as reservation:
        reservation.bind((HOST, 0))
        ledger = create_open_ledger(ports=[(reservation.getsockname()[1], 0)] * 3)
        ledger.count_ballots(range(10))
        ledger.election.write(tmp_path)
        yield ledger


async def test_vote_and_receipt_on_real_servers(tmp_path):
    async with LocalCluster(tmp_path, server_count=3, roll_size=22) as cluster:

        async def run_in_thread(*arguments, stdin=None):
            return await asyncio.to_thread(
                run_command, cluster.election_directory, *arguments, stdin=stdin
            )

        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        manifest, code = cluster.manifest, format_code(cluster.get_credential(0))
        async with ApiClient(manifest) as api:
            key = await api.get_election_key()
        refused = await run_in_thread(
            "vote", "--code", UNKNOWN_CODE, "--choice", manifest.options[0]
        )
        assert refused.exit_code == 1 and "not on the roll" in refused.stderr
        assert (
            "no unfinished ballot"
            in (await run_in_thread("vote", "--code", code, "--resume")).stderr
        )
        assert "no receipt" in (await run_in_thread("receipt", "--code", code)).stderr
        assert "no result yet" in (await run_in_thread("result")).stderr
        assert "Turnout:  0 of 22" in (await run_in_thread("status")).stdout

        path = tmp_path / "receipt.json"
        clients = [
            VoterClient(manifest, key, cluster.get_credential(index), MemoryStateStore())
            for index in range(1, 10)
        ]

        async def replace_reserve():
            async with ApiClient(manifest) as api:
                while (await api.get_status()).deposits.waiting_count < 10:
                    await asyncio.sleep(0.1)
            await deposit_exclusively(cluster, range(10, 22))

        _, vote, *results = await asyncio.gather(
            replace_reserve(),
            run_in_thread(
                "vote", "--output", path, stdin=f"{code}\n{manifest.options[1].upper()}\n"
            ),
            *(client.cast(0) for client in clients),
        )
        assert all(result.receipt for result in results)
        assert vote.exit_code == 0 and "Your ballot is saved." in vote.stdout
        assert "Not saved yet" in vote.stderr and code not in vote.output
        summary = json.loads((await run_in_thread("receipt", path, "--json")).stdout)
        assert (summary["voter_index"], summary["ballot_count"]) == (0, 10)
        (cluster.election_directory / "roll.bin").unlink()
        foreign = await run_in_thread("receipt", "--code", UNKNOWN_CODE)
        assert foreign.exit_code == 1 and "not on the roll" in foreign.stderr
        name = manifest.servers[2].name
        assert f"as {name} reports" in (await run_in_thread("status", "--server", name)).stdout
        revote = await run_in_thread(
            "vote",
            "--code",
            code,
            "--choice",
            manifest.options[0],
            "--state",
            tmp_path / "second",
            "--json",
        )
        document = json.loads(revote.stdout)
        assert (document["outcome"], document["receipt"]) == ("already_voted", summary)


async def test_status_without_a_leader_omits_the_live_counts(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, server_count=3, roll_size=30) as cluster:
        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        async with ApiClient(cluster.manifest) as api:
            status = await api.get_status()
    status = replace(status, phase="open", leader_index=None, has_quorum=False)
    monkeypatch.setattr("ruvera.cli.status.query_api", lambda *_arguments: status)
    output = (await asyncio.to_thread(run_command, cluster.election_directory, "status")).stdout
    assert "no ballot can be saved" in output and "2 of 3 servers are required" in output
    assert "are live" not in output
    status = replace(status, blocker_details=[Condition("no_majority", "cold start", 3)])
    output = (await asyncio.to_thread(run_command, cluster.election_directory, "status")).stdout
    assert "3 of 3 servers are required" in output


async def test_status_prefers_a_server_with_a_quorum(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, server_count=3, roll_size=30) as cluster:
        await cluster.start(time.time(), time.time() + 3600)
        await cluster.wait_until_open()
        async with ApiClient(cluster.manifest) as api:
            isolated_status = replace(await api.get_status(), leader_index=None, has_quorum=False)
        monkeypatch.setattr("ruvera.cli.status.query_api", lambda *_arguments: isolated_status)
        for options, expected_line in (([], "Quorum:   yes"), (["--server", 0], "Quorum:   no")):
            result = await asyncio.to_thread(
                run_command, cluster.election_directory, "status", *options
            )
            assert expected_line in result.stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["vote", "--code", "1" + UNKNOWN_CODE[1:]], "wrong checksum"),
        (["vote", "--code", UNKNOWN_CODE, "--choice", "1"], "expected one of 'Option 0'"),
        (["vote", "--region", "centre"], "expected one of 'north'"),
        (["vote", "--output", __file__], "already exists"),
        (["receipt", "--code", format_code(Credential(60, bytes(12)))], "not on the roll"),
        (["receipt", "--voter", "-1"], "voter index is -1, expected 0 to"),
        (["receipt", __file__], f"{__file__}: malformed receipt"),
        (["status", "--server", "3"], "expected 0 to 2"),
        (["status"], "connection refused"),
        (["result", "--all-servers"], "no server reported a result"),
    ],
)
def test_error_names_its_cause(ledger, tmp_path, arguments, message):
    result = run_command(tmp_path, *arguments)
    assert (result.exit_code, result.stdout) == (1, "")
    assert message in result.stderr


def test_vote_keeps_trying_without_a_server_and_then_says_to_vote_again(
    ledger, tmp_path, monkeypatch
):
    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 0.5)
    result = run_command(tmp_path, "vote", "--code", UNKNOWN_CODE, "--choice", "option 1")
    assert (result.exit_code, result.stdout) == (3, "")
    assert "connecting" in result.stderr and "Vote again" in result.stderr


def test_vote_connects_while_it_prompts(ledger, tmp_path, monkeypatch):
    async def refuse_connection(_server):
        has_connected.set()
        raise ConnectionRefusedError

    def abort_prompt(*_arguments, **_options):
        assert has_connected.wait(60)
        raise click.Abort

    has_connected = threading.Event()
    monkeypatch.setitem(VoterClient.__init__.__kwdefaults__, "connector", refuse_connection)
    monkeypatch.setattr(click, "prompt", abort_prompt)
    result = run_command(tmp_path, "vote", "--code", UNKNOWN_CODE)
    assert result.exit_code == 1 and "Aborted" in result.stderr


def test_vote_begins_before_the_review_of_given_answers(tmp_path, monkeypatch):
    async def record_open(_client):
        has_opened.set()

    def abort_review(*_arguments, **_options):
        assert has_opened.wait(10)
        raise click.Abort

    questions = [Question(text=text, options=("Yes", "No")) for text in ("First?", "Second?")]
    has_opened = threading.Event()
    create_open_ledger(questions=questions).election.write(tmp_path)
    monkeypatch.setattr(VoterClient, "open", record_open)
    monkeypatch.setattr("ruvera.cli.answers.sys", Mock(stdin=Mock(isatty=lambda: True)))
    monkeypatch.setattr(click, "prompt", abort_review)
    answers = ("--answer", "1=Yes", "--answer", "2=No")
    assert "Aborted" in run_command(tmp_path, "vote", "--code", UNKNOWN_CODE, *answers).stderr


@pytest.mark.parametrize("is_exclusive", [True, False])
def test_prompt_follows_the_notice_of_a_recorded_deposit(
    ledger, tmp_path, monkeypatch, is_exclusive
):
    async def open_connection(_server):
        return MockConnection([create_welcome(ledger, 20, deposit_entry=entry)], 0)

    election, key = ledger.election, ledger.state.election_key
    entry = record_test_deposits(ledger, create_test_deposit(election, key, 20, 0, is_exclusive))
    monkeypatch.setitem(VoterClient.__init__.__kwdefaults__, "connector", open_connection)
    monkeypatch.setattr("ruvera.cli.vote.STATUS_TIMEOUT_S", 60)
    output = run_command(tmp_path, "vote", "--code", format_code(election.credentials[20])).stderr
    notice = output.partition("Type your choice")[0]
    assert "same choice" in notice and ("cannot be changed or replaced" in notice) == is_exclusive


def test_receipt_file_is_checked_offline(ledger, tmp_path):
    receipt, path = create_receipt(ledger, 3), tmp_path / "receipt.json"
    path.write_bytes(encode_receipt(receipt))
    assert "The receipt is valid" in run_command(tmp_path, "receipt", path).stdout
    assert "expected 4" in run_command(tmp_path, "receipt", path, "--voter", 4).stderr
    path.write_bytes(encode_receipt(replace(receipt, voter_index=20)))
    assert "not valid: voter 20" in run_command(tmp_path, "receipt", path).stderr


def test_code_of_a_receipt_file_is_checked_against_the_roll(ledger, tmp_path):
    path = tmp_path / "receipt.json"
    path.write_bytes(encode_receipt(create_receipt(ledger, 0)))
    own_code, other_code = map(format_code, ledger.election.credentials[:2])

    def check_receipt(code, expected_exit_code):
        result = run_command(tmp_path, "receipt", path, "--code", code)
        assert result.exit_code == expected_exit_code
        return result.stderr

    assert "Not checked: whether the ballot is still in the count" in check_receipt(own_code, 0)
    assert "receipt of voter 0, expected 1" in check_receipt(other_code, 1)
    assert "not on the roll" in check_receipt(UNKNOWN_CODE, 1)
    (tmp_path / "roll.bin").write_bytes(Roll.from_public_keys([bytes(32)] * 60, bytes(16)).data)
    assert "belongs to another election" in check_receipt(own_code, 1)
    (tmp_path / "roll.bin").unlink()
    assert "Only the code's voter index is compared" in check_receipt(own_code, 0)


def test_offline_commands_do_not_import_the_http_client():
    modules = ", ".join(f"ruvera.cli.{name}" for name in ("audit", "keys", "manifest", "roll"))
    script = f"import sys, {modules}; print('aiohttp' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"


def test_vote_ends_while_a_write_of_its_state_stalls(ledger, tmp_path, monkeypatch, caplog):
    has_ended, finished_calls = threading.Event(), []
    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 0.5)
    monkeypatch.setattr("ruvera.client.voter.LAST_WRITE_TIMEOUT_S", 0.01)
    monkeypatch.setattr(os, "fsync", lambda _: finished_calls.append(has_ended.wait(60)))
    result = run_command(tmp_path, "vote", "--code", UNKNOWN_CODE, "--choice", "option 1")
    assert not finished_calls
    has_ended.set()
    assert result.exit_code == 3 and "does not finish" in caplog.text


def test_vote_exits_while_a_name_lookup_hangs(ledger, tmp_path):
    script = """
import socket, threading
from ruvera.cli.client_support import print_line
from ruvera.cli.main import main
from ruvera.client import voter

def resolve_never(host, port, family=0, type=0, proto=0, flags=0):
    if flags & socket.AI_NUMERICHOST:
        raise socket.gaierror
    threading.Event().wait()

socket.getaddrinfo, voter.CAST_TIMEOUT_S = resolve_never, 1
main()
"""
    options = ["--election", tmp_path, "--state", tmp_path, "--code", UNKNOWN_CODE]
    command = [sys.executable, "-c", script, "vote", *options, "--choice", "option 1"]
    assert subprocess.run(command, timeout=60, check=False).returncode == 3


def test_unwritable_output_directory_is_reported_before_the_vote(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr("os.access", lambda _path, mode: not mode & os.W_OK)
    result = run_command(tmp_path, "vote", "--output", tmp_path / "receipt.json")
    assert result.exit_code == 1 and "not writable; nothing was done" in result.stderr


def test_resume_without_servers_saves_the_unconfirmed_receipt(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr("ruvera.client.voter.RECEIPT_CHECK_TIMEOUT_S", 0.1)
    voter, receipt, path = LocalVoter(ledger, 0), create_receipt(ledger, 0), tmp_path / "out.json"
    voter.deliver_frame(Counted(receipt))
    with open_file_store(tmp_path / "config/ruvera", ledger.manifest, 0) as store:
        store.save(voter.state)
    code = format_code(ledger.election.credentials[0])
    result = run_command(tmp_path, "vote", "--code", code, "--resume", "--output", path)
    assert result.exit_code == 3 and "do not confirm" in result.stderr
    assert path.read_bytes() == encode_receipt(receipt)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_cast_that_cannot_store_its_choice_names_the_cause(
    ledger, tmp_path, monkeypatch, caplog, is_interrupted
):
    def fail_write(_store, state):
        if is_interrupted and not has_stalled.is_set():
            has_stalled.set()
            time.sleep(0.5)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            has_ended.wait(60)
        raise OSError("No space left on device")

    has_stalled, has_ended = threading.Event(), threading.Event()
    monkeypatch.setattr("ruvera.client.state_store.FileStateStore.save", fail_write)
    monkeypatch.setattr("ruvera.client.voter.LAST_WRITE_TIMEOUT_S", 0.01)
    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 60 if is_interrupted else 1)
    code, choice = format_code(ledger.election.credentials[0]), ledger.manifest.options[1]
    # A shell's background job ignores SIGINT.
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        result = run_command(tmp_path, "vote", "--code", code, "--choice", choice)
    finally:
        has_ended.set()
        signal.signal(signal.SIGUSR1, previous_handler)
    if is_interrupted:
        assert result.exit_code == 1 and "interrupted" in result.stderr
    else:  # The device would deposit, but no server answers.
        assert result.exit_code == 3 and "No space" in caplog.text


@pytest.mark.parametrize("is_prompted", [False, True])
def test_resume_sends_no_choice_that_a_full_disk_failed_to_replace(
    ledger, tmp_path, monkeypatch, caplog, is_prompted
):
    def record_cast(device, choice):
        choices.append(choice)
        return cast_ballot(device, choice)

    def run_vote(*options, label=None):
        options += ("--choice", label) if label and not is_prompted else ()
        return run_command(tmp_path, "vote", "--code", code, *options, stdin=label and f"{label}\n")

    voter, code = LocalVoter(ledger, 0), format_code(ledger.election.credentials[0])
    voter.cast_ballot(0)
    with open_file_store(tmp_path / "config/ruvera", ledger.manifest, 0) as store:
        store.save(voter.state)
    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 0.1)
    with monkeypatch.context() as patch:
        patch.setattr(FileStateStore, "save", Mock(side_effect=OSError("No space left on device")))
        assert run_vote(label="Option 1").exit_code == 3 and "No space" in caplog.text
    choices, cast_ballot = [], Device.cast
    monkeypatch.setattr(Device, "cast", record_cast)
    unconfirmed = run_vote("--resume")
    assert unconfirmed.exit_code == 1 and "Choose again" in unconfirmed.stderr and not choices
    assert run_vote("--resume", label="Option 1").exit_code == 3 and choices == [((1,),)]


async def test_library_cast_ends_while_a_write_of_its_state_stalls(ledger, monkeypatch):
    class StalledStore(MemoryStateStore):
        def save(self, state):
            has_ended.wait(60)
            super().save(state)

    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 0.01)
    monkeypatch.setattr("ruvera.client.voter.LAST_WRITE_TIMEOUT_S", 0.01)
    has_ended, store = threading.Event(), StalledStore()
    await VoterClient(ledger.manifest, None, ledger.election.credentials[0], store).cast(0)
    state = store.state
    has_ended.set()
    assert state is None


@pytest.mark.parametrize("failing_outputs", ["file", "stdout", "stderr", "stdout stderr", "pipe"])
def test_failed_output_does_not_hide_a_saved_ballot(ledger, tmp_path, failing_outputs):
    script = f"""
from pathlib import Path
from unittest.mock import Mock
from ruvera.cli import main, receipt
from ruvera.client.voter import VoterClient
from ruvera.election.receipt import load_receipt
from ruvera.protocol.frames import Counted
from tests.client.mock_network import MockConnection, RecentDealer

async def open_connection(_server):
    return MockConnection([Counted(load_receipt(Path("{tmp_path}/receipt.json")))], 0)

VoterClient.__init__.__kwdefaults__.update(connector=open_connection, device_class=RecentDealer)
if "file" == {failing_outputs!r}:
    receipt.write_new_file = Mock(side_effect=OSError("No space left"))
main.main()
"""
    content, path = encode_receipt(create_receipt(ledger, 0)), tmp_path / "out.json"
    (tmp_path / "receipt.json").write_bytes(content)
    options = ["--election", tmp_path, "--state", tmp_path, "--output", path, "--json"]
    options += ["--code", format_code(ledger.election.credentials[0]), "--choice", "option 1"]
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with (
        Path("/dev/full").open("wb") as full_device,
        os.fdopen(reader),
        os.fdopen(writer, "w") as full_pipe,
    ):
        streams = {
            name: full_device if name in failing_outputs else subprocess.PIPE
            for name in ("stdout", "stderr")
        }
        streams |= {"stderr": full_pipe} if failing_outputs == "pipe" else {}
        command, root = [sys.executable, "-c", script, "vote", *options], Path(__file__).parents[2]
        result = subprocess.run(command, cwd=root, timeout=60, check=False, text=True, **streams)
    assert result.returncode == 0
    assert result.stdout is None or json.loads(result.stdout)["receipt"]
    assert result.stderr is None or "No space left" in result.stderr
    if failing_outputs == "file":
        assert "`ruvera receipt --output" in result.stderr
    else:
        assert path.read_bytes() == content
    assert failing_outputs != "stdout" or "saved and counts" in result.stderr


def test_prompt_says_that_a_dealt_ballot_may_still_count(ledger, tmp_path):
    cluster = ScriptedCluster(start_voters(ledger, range(10, 20)))
    cluster.collect_deals()
    with open_file_store(tmp_path / "config/ruvera", ledger.manifest, 10) as store:
        store.save(cluster.members[1].state)
    code = format_code(ledger.election.credentials[10])
    for _ in range(2):
        output = run_command(tmp_path, "vote", "--code", code, stdin="").stderr
        assert "may still be counted" in output


@pytest.mark.parametrize("method", ["__init__", "load"])
def test_vote_ends_while_a_read_of_its_state_stalls(ledger, tmp_path, monkeypatch, method):
    def stall_call(*_arguments):
        has_ended.wait(20)
        raise OSError("the stall has ended")

    has_ended = threading.Event()
    monkeypatch.setattr(FileStateStore, method, stall_call)
    # The other call must not time out on a busy machine.
    timeout_s = {"__init__": 0.1, "load": 3}[method]
    monkeypatch.setattr("ruvera.client.state_store.READ_TIMEOUT_S", timeout_s)
    result = run_command(tmp_path, "vote", "--code", UNKNOWN_CODE, "--choice", "option 1")
    has_ended.set()
    assert result.exit_code == 1 and "cannot read the device state" in result.stderr


def test_interrupt_after_a_deposit_reports_no_receipt_and_the_vote_resumes(tmp_path, monkeypatch):
    def interrupt_after_proof(text, **options):
        print_line(text, **options)
        if "Ctrl-C" in text:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    gateways = DepositGateways(create_open_ledger(voter_count=10, trustee_count=4))
    gateways.ledger.election.write(tmp_path)
    code = format_code(gateways.ledger.election.credentials[0])
    monkeypatch.setitem(VoterClient.__init__.__kwdefaults__, "connector", gateways.open_connection)
    monkeypatch.setattr("ruvera.cli.vote.print_line", interrupt_after_proof)
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        for options, expected_text in (
            (["--choice", "option 1"], "Your ballot is deposited, and you may leave."),
            (["--resume"], "Your ballot is deposited, and you may leave."),
            (["--choice", "option 0"], "cannot be replaced: it counts instead of the one that"),
        ):
            result = run_command(tmp_path, "vote", "--code", code, "--json", *options)
            output = json.loads(result.stdout)
            assert (result.exit_code, output["reason"], output["receipt"]) == (3, "deposited", None)
            assert result.stderr.count(expected_text) == 1
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert gateways.deposit_count == 1


def test_vote_says_that_its_deposit_is_lost_and_repeats_it(tmp_path, monkeypatch):
    class LosingGateways(DepositGateways):
        """Follow the first proof with another request, as after a deletion."""

        def create_connection(self, server):
            self.connection = super().create_connection(server)
            return self.connection

        def record_deposit(self, deposit):
            self.deposits.append(deposit)
            super().record_deposit(deposit)
            if self.deposit_count == 1:
                answers = self.connection._answers
                asyncio.get_running_loop().call_soon(answers.put_nowait, DepositRequest(True))

    def interrupt_after_second_proof(text, **options):
        print_line(text, **options)
        if "Ctrl-C" in text and gateways.deposit_count == 2:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    gateways = LosingGateways(create_open_ledger(voter_count=10, trustee_count=4))
    gateways.deposits = []
    gateways.ledger.election.write(tmp_path)
    code = format_code(gateways.ledger.election.credentials[0])
    monkeypatch.setitem(VoterClient.__init__.__kwdefaults__, "connector", gateways.open_connection)
    monkeypatch.setattr("ruvera.cli.vote.print_line", interrupt_after_second_proof)
    monkeypatch.setattr("ruvera.client.voter.CAST_TIMEOUT_S", 30)
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        result = run_command(tmp_path, "vote", "--code", code, "--choice", "option 1")
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    notices = re.findall("you may leave|Do not leave", result.stderr)
    assert notices == ["you may leave", "Do not leave", "you may leave"]
    assert gateways.deposits[0] == gateways.deposits[1]
