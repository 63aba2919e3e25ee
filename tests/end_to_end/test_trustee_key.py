"""An election whose one operator runs all servers, by the guides and on real processes."""

import asyncio
import csv
import json
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import load_manifest
from ruvera.simulator.processes import reserve_port
from ruvera.simulator.workload import Fault, TraceRow, write_rows
from tests.admin import server_launcher
from tests.end_to_end.commands import run_ruvera, wait_until

HOST = "127.0.0.1"
SERVERS = ("s0", "s1", "s2")
TRUSTEES = ("anna", "ben", "chloe", "david")
VOTER_COUNT = 12
TIMEOUT_S = 180


def run_command(arguments, expected_exit_code=0, stdin=None):
    """Return the output of a command. None as `expected_exit_code` allows any."""
    result = CliRunner().invoke(main, arguments.split(), stdin, catch_exceptions=False)
    assert expected_exit_code in (None, result.exit_code), result.output
    return result.output


def create_election(stack):
    Path("members.csv").write_text("member_id\n" + "".join(f"M{i}\n" for i in range(20)))
    run_command("roll import members.csv --election election --codes codes.csv --expected-count 20")
    inventory = f'trustees = {list(TRUSTEES)}\nkey_holders = "servers and trustees"\n'
    for name in SERVERS:
        ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
        inventory += f'[[servers]]\nname = "{name}"\nregion = "one"\nhost = "{HOST}"\n'
        inventory += f'port = {ports[0]}\npeer_port = {ports[1]}\noperator = "IT"\n'
        run_command(f"keys generate --name {name} --host {HOST} --keys {name}")
    for name in TRUSTEES:
        run_command(f"trustee generate-keys --name {name} --keys {name}")
        shutil.copytree(name, f"{name}-backup")
    Path("public").mkdir()
    for name in (*SERVERS, *TRUSTEES):
        shutil.copy(f"{name}/public-keys.json", f"public/{name}.json")
    Path("inventory.toml").write_text(inventory)
    now = datetime.now(UTC).replace(microsecond=0)
    Path("election.toml").write_text(
        'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\ngrace_s = 2\n'
        f"opens_at = {now.isoformat()}\ncloses_at = {(now + timedelta(hours=1)).isoformat()}\n"
    )
    inputs = "election.toml --inventory inventory.toml --public-keys public"
    run_command(f"manifest create {inputs} --election election")
    return load_manifest(Path("election"))


def format_options(name):
    return f"--election election --keys {name} --data {name}-data"


def start_process(stack, arguments):
    command = [sys.executable, server_launcher.__file__, *arguments.split()]
    process = stack.enter_context(subprocess.Popen(command))
    stack.callback(process.kill)
    return process


def wait_for_status(text):
    wait_until(lambda: text in run_command("status --election election", None), TIMEOUT_S)


def wait_for_trustee(name, condition):
    path = Path(f"{name}-data/status.json")
    wait_until(lambda: path.exists() and condition(json.loads(path.read_text())), TIMEOUT_S)


def confirm_turnout(name):
    wait_for_trustee(name, lambda status: status["key"]["turnout"])
    output = run_command(f"trustee confirm-turnout {format_options(name)}", stdin="y\n")
    assert f"Turnout: {VOTER_COUNT} ballots of 20 members" in output


async def deposit_ballots(manifest):
    async def deposit_ballot(code, choice):
        deposited = asyncio.Event()
        client = VoterClient(
            manifest,
            None,
            parse_code(code),
            MemoryStateStore(),
            on_progress=lambda progress: progress.deposit_proof and deposited.set(),
        )
        cast = asyncio.create_task(client.cast(choice))
        await asyncio.wait_for(deposited.wait(), TIMEOUT_S)
        cast.cancel()
        await asyncio.wait([cast])

    rows = list(csv.DictReader(Path("codes.csv").read_text("utf-8-sig").splitlines()))
    for index, row in enumerate(rows[:VOTER_COUNT]):
        await deposit_ballot(row["code"], int(index < 5))


def test_result_needs_three_trustees_of_whom_one_is_restored(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    server_launcher.set_clock(time.time())
    with ExitStack() as stack:
        manifest = create_election(stack)
        for name in SERVERS:
            run_command(f"init {format_options(name)}")
            start_process(stack, f"server {format_options(name)} --listen {HOST}")
        trustees = {}
        for name in TRUSTEES:
            trustees[name] = start_process(stack, f"trustee run {format_options(name)}")
        for name in TRUSTEES:
            if name == "david":
                wait_for_status("the election key waits for the trustees david;")
            run_command(
                f"trustee prove-backup --election election --keys {name} --backup {name}-backup"
            )
        wait_for_trustee("anna", lambda status: status["key"]["step"] == "awaiting_close")
        asyncio.run(deposit_ballots(manifest))
        output = run_command(f"trustee confirm-turnout {format_options('anna')}", 1)
        assert "no turnout waits for your confirmation" in output

        trustees["david"].kill()
        server_launcher.set_clock(manifest.closes_at_s + 2 * 3600)
        confirm_turnout("anna")
        confirm_turnout("ben")
        wait_for_status("the result needs 3 trustees, and waits for chloe, david;")
        run_command(f"trustee confirm-turnout {format_options('chloe')}", 1, stdin="n\n")
        trustees["chloe"].kill()
        trustees["chloe"].wait()
        shutil.rmtree("chloe-data")
        shutil.rmtree("chloe")
        shutil.copytree("chloe-backup", "chloe")
        start_process(stack, f"trustee run {format_options('chloe')}")
        confirm_turnout("chloe")
        wait_for_trustee("anna", lambda status: status["is_complete"])
        run_command("export --election election --output record")
    output = run_command("verify record")
    for text in (
        "Verified the total before its decryption: anna, ben, chloe",
        "Could have stopped the vote alone: IT; Could have read a ballot alone: none",
    ):
        assert text in output
    assert json.loads(Path("record/result.json").read_text())["counts"] == [7, 5]
    run_command("keys prove-result --record record --output proof.json")
    proof = json.loads(Path("proof.json").read_text())
    Path("short.json").write_text(json.dumps(proof | {"shares": proof["shares"][1:]}))
    output = run_command("trustee erase-keys --keys anna --proof short.json", 1)
    assert "2 of the 3 required decryption shares of trustees" in output
    run_command("trustee erase-keys --keys anna --proof proof.json")
    run_command("keys erase --keys s0 --proof proof.json")


def test_simulation_acts_as_the_trustees_holders(tmp_path):
    rows = [
        TraceRow(arrival_s=0, voter_index=index, region=0, choice=index % 2, rtt_ms=10)
        for index in range(VOTER_COUNT)
    ]
    for name, row_type, items in (
        ("trace", TraceRow, rows),
        ("faults", Fault, [Fault(2, 1, "wipe", "trustee:0")]),
    ):
        with (tmp_path / f"{name}.csv").open("w") as file:
            write_rows(file, row_type, items)
    run_ruvera(
        tmp_path,
        "simulate --servers 3 --trustee-key --trace trace.csv --faults faults.csv --close-s 5 "
        "--grace-s 5 --output run",
    )
    assert "They held a part of the election key" in run_ruvera(tmp_path, "verify run/record")
