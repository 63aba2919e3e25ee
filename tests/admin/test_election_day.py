"""The officer's guide from start to end, on server processes and with the real client.

Each closing time is an hour or more away, and the tests advance the servers' clocks to it.
"""

import asyncio
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import pytest

from ruvera.cli.api_query import query_api
from ruvera.client.state_store import open_file_store
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import load_manifest
from ruvera.protocol.outcome import Outcome
from ruvera.simulator.processes import reserve_port
from tests.admin import server_launcher
from tests.compatibility.servers import format_server_options, is_server_ready
from tests.end_to_end.commands import start_ruvera, wait_for_output, wait_until
from tests.end_to_end.deposits import RESERVE_SIZE, deposit_ballot

HOST = "127.0.0.1"
MEMBER_COUNT = 35
# The smallest roster, which therefore forms however slowly its voters arrive.
CLUSTER_SIZE = 12
TRUSTEE_NAMES = ["anna", "ben"]
HOUR_S = 3600
TIMEOUT_S = 180
OPTIONS = "--election election --codes codes.csv"


def format_time_from_now(offset_s):
    return datetime.fromtimestamp(int(time.time() + offset_s), UTC).isoformat()


def read_column(file_name, column):
    with Path(file_name).open(encoding="utf-8-sig", newline="") as stream:
        return {row["member_id"]: row[column] for row in csv.DictReader(stream)}


def cast_ballots(manifest, votes):
    async def cast_ballot(code, choice):
        credential = parse_code(code)
        with open_file_store(Path("devices"), manifest, credential.voter_index) as store:
            return (await VoterClient(manifest, None, credential, store).cast(choice)).outcome

    async def cast_all():
        return await asyncio.gather(*(cast_ballot(*vote) for vote in votes))

    return set(asyncio.run(cast_all()))


def deposit_ballots(manifest, votes):
    for code, choice in votes:
        asyncio.run(deposit_ballot(manifest, parse_code(code), choice))


def cast_first_cluster(manifest, votes):
    """Fill the reserve with the last of `votes`, and return the outcomes of the first."""
    deposit_ballots(manifest, votes[-RESERVE_SIZE:])
    return cast_ballots(manifest, votes[:CLUSTER_SIZE])


def wait_for_all_servers(manifest, condition):
    def has_condition(server_index):
        return condition(query_api(manifest, server_index, lambda api: api.get_status()))

    wait_until(lambda: all(map(has_condition, range(manifest.server_count))), TIMEOUT_S)


@pytest.fixture
def processes():
    return []


@pytest.fixture
def manifest(run_command, processes):
    """Run the five server `processes` of an open election."""
    rows = (f"M{index},Person {index},p{index}@example.org\n" for index in range(MEMBER_COUNT))
    Path("members.csv").write_text("member_id,name,email\n" + "".join(rows))
    run_command(f"roll import members.csv {OPTIONS} --page-url https://vote.example.org/")
    Path("public").mkdir()
    names = [f"s{index}" for index in range(5)]
    inventory = f'key_holders = "servers"\ntrustees = {TRUSTEE_NAMES}\n'
    for name in TRUSTEE_NAMES:
        run_command(f"trustee generate-keys --name {name} --keys trustee-keys/{name}")
        shutil.copy(f"trustee-keys/{name}/public-keys.json", f"public/{name}.json")
    with ExitStack() as stack:
        for name in names:
            ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
            inventory += f'[[servers]]\nname = "{name}"\nregion = "one"\nhost = "{HOST}"\n'
            inventory += f"port = {ports[0]}\npeer_port = {ports[1]}\n"
            run_command(f"keys generate --name {name} --host {HOST} --keys test-keys/{name}")
            shutil.copy(f"test-keys/{name}/public-keys.json", f"public/{name}.json")
        Path("inventory.toml").write_text(inventory)
        Path("election.toml").write_text(
            'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\n'
            f"opens_at = {format_time_from_now(-60)}\ncloses_at = {format_time_from_now(HOUR_S)}\n"
            f'majority = "4/5"\nquorum_percent = 80\ngrace_s = {HOUR_S}\n'
        )
        run_command(
            "manifest create election.toml --inventory inventory.toml --public-keys public "
            "--election election"
        )
        server_launcher.set_clock(time.time())
        for name in names:
            run_command(f"init {format_server_options(name)}")
            arguments = f"server {format_server_options(name)} --listen {HOST}".split()
            command = [sys.executable, server_launcher.__file__, *arguments]
            processes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(processes[-1].kill)
        manifest = load_manifest(Path("election"))
        wait_until(lambda: all(map(is_server_ready, manifest.servers)), TIMEOUT_S)
        wait_for_all_servers(manifest, lambda status: status.period == "open")
        yield manifest


def test_extension_waits_for_the_end_of_an_outage_and_reopens_voting(
    run_command, manifest, processes
):
    server_launcher.set_clock(manifest.closes_at_s)
    wait_for_all_servers(manifest, lambda status: status.period == "grace")
    assert " s left for an extension" in run_command("status --election election").stdout
    for process in processes[:3]:
        process.send_signal(signal.SIGSTOP)
    arguments = f"amend extend {format_time_from_now(2 * HOUR_S)} --election election --yes"
    with start_ruvera(Path.cwd(), arguments) as command:
        assert command.stdout.readline().startswith("Still trying")
        for process in processes[:3]:
            process.send_signal(signal.SIGCONT)
        assert "Amendment 1: voting closes at" in wait_for_output(command)
    wait_for_all_servers(manifest, lambda status: status.period == "open")
    votes = [(code, 0) for code in read_column("codes.csv", "code").values()]
    assert cast_first_cluster(manifest, votes) == {Outcome.RECEIPT}


def test_amended_election_is_counted_verified_and_certified(run_command, manifest, processes):
    def extend_voting(offset_s, expected_exit_code=0):
        arguments = f"amend extend {format_time_from_now(offset_s)} --election election"
        return run_command(arguments, expected_exit_code, stdin="y\n")

    old_codes = read_column("codes.csv", "code")
    extend_voting(3 * HOUR_S)
    result = extend_voting(2 * HOUR_S, 1)
    assert "can never be brought forward" in result.stderr
    run_command(f"amend revoke M0 M1 {OPTIONS}")
    assert "corrects one" in run_command(f"amend reissue M1 M2 --email a@b.se {OPTIONS}", 1).stderr
    run_command(f"amend reissue M1 {OPTIONS}")
    run_command(f"amend reissue M2 --email new@example.org {OPTIONS}")
    run_command(f"amend remove M3 M4 M5 M6 M7 M8 {OPTIONS}")
    run_command(f"amend add N1 --name 'Åsa Ny' --email asa@example.org {OPTIONS}")
    assert "already a member" in run_command(f"amend add N1 {OPTIONS}", 1).stderr
    assert "resembles the member 'M9'" in run_command(f"amend add m-009 {OPTIONS}", 1).stderr
    assert ", member_id N1.\n" in run_command(f"amend list {OPTIONS}").stdout
    new_codes = read_column("codes-amendments.csv", "link")
    assert new_codes["M2"] in run_command("roll lookup M2 --codes codes.csv").stdout

    assert read_column("codes-amendments.csv", "email")["M2"] == "new@example.org"

    wait_for_all_servers(manifest, lambda status: status.amendment_counts.get("add"))
    withdrawn_votes = [(old_codes[f"M{index}"], 0) for index in range(4)]
    assert cast_ballots(manifest, withdrawn_votes) == {Outcome.REJECTED}
    extend_voting(4 * HOUR_S)
    votes = [(link, 1) for link in new_codes.values()]
    votes += [(old_codes[f"M{index}"], 0) for index in range(10, 31)]
    assert cast_first_cluster(manifest, votes) == {Outcome.RECEIPT}

    wait_for_all_servers(manifest, lambda status: status.ballot_count == CLUSTER_SIZE)
    assert (
        "12 of 30 (40.0%); a decision needs 24" in run_command("status --election election").stdout
    )
    for kind in ("revoke", "reissue", "remove"):
        error = run_command(f"amend {kind} M2 {OPTIONS}", 1).stderr
        assert "already counted, and it stands" in error
    output = run_command(f"helpdesk lookup ny asa {OPTIONS}").stdout
    assert output.splitlines()[:4] == [
        "member_id: N1",
        "name: Åsa Ny",
        "email: asa@example.org",
        "voted: yes, the ballot is counted",
    ]
    assert "no (code: revoked)" in run_command(f"helpdesk lookup p0@example.org {OPTIONS}").stdout
    run_command(f"helpdesk non-voters --output reminder.csv {OPTIONS}")
    assert set(read_column("reminder.csv", "email")) == {f"M{i}" for i in (9, *range(31, 35))}
    assert old_codes["M9"] not in Path("reminder.csv").read_text()
    for link in new_codes.values():
        run_command(f"receipt --election election --code {link}")

    server_launcher.set_clock(time.time() + 7 * HOUR_S)
    with ExitStack() as stack:
        for name in TRUSTEE_NAMES:
            options = f"--election election --keys trustee-keys/{name} --data trustee-data/{name}"
            stack.enter_context(start_ruvera(Path.cwd(), f"trustee run {options}"))
        wait_for_all_servers(manifest, lambda status: status.phase == "decrypted")
    run_command("export --election election --output record")
    output = run_command("verify record").stdout
    for text in (
        'The motion passed: "Yes" has 21 of 24 votes; 20 votes were needed (at least 4/5 of',
        "Electorate: 30 members (35 before amendments)",
        "Quorum: 24 ballots",
        "time: 2; Codes revoked: 2; Codes reissued: 2; Members added: 1; Members removed: 6",
        "Grace: ended",
    ):
        assert text in output
    assert "Turnout: 24 of 30" in run_command("result --election election").stdout
    commands = [
        f"helpdesk lookup example 1 {OPTIONS}",
        f"helpdesk lookup M0 {OPTIONS}",
        f"amend list {OPTIONS}",
        f"receipt --election election --code {new_codes['N1']}",
    ]
    outputs = [run_command(command).stdout for command in commands]
    for process in processes:
        process.kill()
        process.wait()
    assert "work with --record" in run_command(commands[0], 1).stderr
    assert [run_command(f"{command} --record record").stdout for command in commands] == outputs
    run_command(f"helpdesk non-voters --output final.csv {OPTIONS} --record record")
    assert Path("final.csv").read_bytes() == Path("reminder.csv").read_bytes()
    run_command("certificate record --output certificate")
    certificate = json.loads(Path("certificate/certificate.json").read_text())
    assert certificate["member_list_digest"] in run_command("roll check members.csv").stdout
    assert certificate["result"]["quorum_ballot_count"] == 24
    assert certificate["grace_ended_at_s"] >= certificate["closes_at_s"] + manifest.grace_s


def test_officer_restores_a_replaced_code_that_a_recovery_dropped(run_command, manifest, processes):
    def stop_servers():
        while processes:
            process = processes.pop()
            process.kill()
            process.wait()

    codes = read_column("codes.csv", "code")
    for process in processes:
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    # A key directory's segment of the opening may otherwise preserve the reissue.
    directories = ("data", "test-keys")
    for name in directories:
        shutil.copytree(name, f"old-{name}")
    for process in processes:
        process.send_signal(signal.SIGCONT)
    run_command(f"amend reissue M0 {OPTIONS}")
    assert "No recovery awaits" in run_command("amend resume --election election").stdout
    stop_servers()
    for name in directories:
        shutil.rmtree(name)
        Path(f"old-{name}").rename(name)
    shutil.rmtree("data/s3")  # Four servers with data would resume without a recovery.
    with ExitStack() as stack:
        stack.callback(stop_servers)
        for server in manifest.servers[:4]:
            options = format_server_options(server.name)
            output = run_command(f"recover {options} --without-trustees --yes").stdout
            assert "restored from a backup" in output and "ruvera amend resume" in output
            assert output.index("--without-officer") < output.index("Consent recorded")
            arguments = f"server {format_server_options(server.name)} --listen {HOST}".split()
            processes.append(
                subprocess.Popen([sys.executable, server_launcher.__file__, *arguments])
            )
        wait_until(lambda: all(map(is_server_ready, manifest.servers[:4])), TIMEOUT_S)
        status = query_api(manifest, 0, lambda api: api.get_status())
        assert "ruvera amend resume" in str(status.blockers)
        output = run_command("amend resume --election election", stdin="y\n").stdout
        assert "restored after a recovery" in output and "resumed with 1 amendment." in output
        assert cast_ballots(manifest, [(codes["M0"], 0)]) != {Outcome.RECEIPT}
        codes |= read_column("codes-amendments.csv", "code")
        votes = [(code, 0) for code in codes.values()]
        shutil.rmtree("devices")
        assert cast_first_cluster(manifest, votes) == {Outcome.RECEIPT}
