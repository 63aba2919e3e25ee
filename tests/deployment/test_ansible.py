"""The playbooks, run by ansible-core on local directories, with a mock of `systemctl`."""

import asyncio
import csv
import getpass
import json
import os
import re
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main
from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.credentials import parse_code
from ruvera.election.manifest import load_manifest
from ruvera.simulator.processes import reserve_port
from tests.admin import server_launcher
from tests.deployment import mock_systemctl
from tests.end_to_end.commands import wait_until

ROOT = Path(__file__).parents[2]
HOST = "127.0.0.1"
SERVERS = ("s0", "s1", "s2")
TRUSTEES = ("anna", "ben", "chloe", "david")
VOTER_COUNT = 12
TIMEOUT_S = 240


def run_command(arguments, expected_exit_code=0):
    """Return the output of a command. None as `expected_exit_code` allows any."""
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert expected_exit_code in (None, result.exit_code), result.output
    return result.output


def run_playbook(name, limit="all", expected_error=None, **variables):
    """Return the number of changed tasks. The hosts are subdirectories of the current one."""
    directory = Path.cwd()
    defaults = {
        "ansible_connection": "local",
        "ansible_become": False,
        "ansible_python_interpreter": sys.executable,
        "ruvera_election": "first",
        "ruvera_user": getpass.getuser(),
        "ruvera_install_directory": sys.prefix,
        "ruvera_configuration_root": f"{directory}/hosts/{{{{ inventory_hostname }}}}/etc",
        "ruvera_data_root": f"{directory}/hosts/{{{{ inventory_hostname }}}}/data",
        "ruvera_unit_directory": f"{directory}/units",
        "ruvera_service": "{{ inventory_hostname }}",
        "ruvera_arguments": [f"--listen={HOST}"],
    }
    environment = {
        "PATH": f"{directory}/bin:{os.environ['PATH']}",
        "PWD": str(directory),
        "LC_ALL": "C.UTF-8",
        "ANSIBLE_HOME": f"{directory}/ansible",
        "ANSIBLE_REMOTE_TMP": f"{directory}/ansible/remote",
        "MOCK_UNIT_DIRECTORY": f"{directory}/units",
    }
    options = ["-i", "hosts.json", "-l", limit, "-e", json.dumps(defaults | variables)]
    result = subprocess.run(
        [
            sys.executable,
            "-m",
            "ansible",
            "playbook",
            *options,
            ROOT / f"deploy/ansible/{name}.yml",
        ],
        env=os.environ | environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert bool(result.returncode) == bool(expected_error), result.stdout
    assert (expected_error or "") in result.stdout, result.stdout
    return sum(map(int, re.findall(r" changed=(\d+)", result.stdout)))


def stop_units(directory):
    for path in directory.glob("units/*.pid"):
        with suppress(ProcessLookupError):
            mock_systemctl.stop_unit(path)


@pytest.fixture
def stack(tmp_path, monkeypatch):
    """Write both inventories and the mock, and stop all processes afterwards."""
    monkeypatch.chdir(tmp_path)
    server_launcher.set_clock(time.time())
    for name in ("bin", "units"):
        Path(name).mkdir()
    Path("bin/systemctl").write_text(
        f'#!/bin/sh\nexec "{sys.executable}" "{mock_systemctl.__file__}" "$@"\n'
    )
    Path("bin/systemctl").chmod(0o755)
    with ExitStack() as stack:
        stack.callback(stop_units, tmp_path)
        inventory = f'trustees = {list(TRUSTEES)}\nkey_holders = "servers"\n'
        for name in SERVERS:
            ports = [stack.enter_context(reserve_port(HOST)).getsockname()[1] for _ in range(2)]
            inventory += f'[[servers]]\nname = "{name}"\nregion = "one"\nhost = "{HOST}"\n'
            inventory += f'port = {ports[0]}\npeer_port = {ports[1]}\noperator = "IT"\n'
        Path("inventory.toml").write_text(inventory)
        Path("hosts.json").write_text(run_command("deployment hosts inventory.toml"))
        yield stack


def create_election(name, public_key_directory):
    for trustee in TRUSTEES:
        if not Path(trustee).exists():
            run_command(f"trustee generate-keys --name {trustee} --keys {trustee}")
        shutil.copy(f"{trustee}/public-keys.json", f"{public_key_directory}/{trustee}.json")
    Path("members.csv").write_text("member_id\n" + "".join(f"M{i}\n" for i in range(20)))
    run_command(f"roll import members.csv --election {name} --codes {name}.csv --expected-count 20")
    now = datetime.now(UTC).replace(microsecond=0)
    Path("election.toml").write_text(
        'question = "Merge?"\noptions = ["Yes", "No"]\nmotion_option = "Yes"\ngrace_s = 2\n'
        f"opens_at = {now.isoformat()}\ncloses_at = {(now + timedelta(hours=1)).isoformat()}\n"
    )
    inputs = f"election.toml --inventory inventory.toml --public-keys {public_key_directory}"
    run_command(f"manifest create {inputs} --election {name}")
    return load_manifest(Path(name))


def start_trustees(stack):
    for name in TRUSTEES:
        arguments = f"trustee run --election election --keys {name} --data {name}-data"
        command = [sys.executable, server_launcher.__file__, *arguments.split()]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)


async def cast_ballots(manifest):
    """Return once each ballot has a receipt or is deposited."""

    async def cast_ballot(code, choice):
        def cancel_if_deposited(progress):
            if progress.deposit_proof:
                task.cancel()

        client = VoterClient(
            manifest, None, parse_code(code), MemoryStateStore(), on_progress=cancel_if_deposited
        )
        task = asyncio.create_task(client.cast(choice))
        with suppress(asyncio.CancelledError):
            await task

    rows = list(csv.DictReader(Path("election.csv").read_text("utf-8-sig").splitlines()))
    casts = [cast_ballot(rows[index]["code"], int(index < 5)) for index in range(VOTER_COUNT)]
    await asyncio.wait_for(asyncio.gather(*casts), TIMEOUT_S)


def list_secret_key_files():
    """Return the servers' secret keys anywhere, including Ansible's temporary directories."""
    paths = (path for path in Path().rglob("*") if path.parts[0] not in TRUSTEES)
    return sorted(str(path) for path in paths if path.name in ("secret-keys.json", "tls-key.pem"))


def list_running_servers():
    return sorted(path.stem for path in Path("units").glob("*.pid"))


def test_playbooks_run_an_election_and_start_the_next(stack):
    assert run_playbook("prepare") > 0
    key_files = [
        f"hosts/{name}/etc/elections/first/keys/{file_name}"
        for name in SERVERS
        for file_name in ("secret-keys.json", "tls-key.pem")
    ]
    assert list_secret_key_files() == key_files
    assert sorted(os.listdir("public-keys")) == [f"{name}.json" for name in SERVERS]
    manifest = create_election("election", "public-keys")
    first = {"ruvera_fingerprint": manifest.digest.hex()}
    run_playbook("start", "s0", "its fingerprint is not", ruvera_fingerprint="ab" * 32)
    assert list_running_servers() == []
    run_playbook("start", **first)
    assert run_playbook("prepare", "s0") == run_playbook("start", "s0", **first) == 0

    start_trustees(stack)
    check = "deployment check --election election"
    wait_until(lambda: "Passed" in run_command(check, None), TIMEOUT_S)
    asyncio.run(cast_ballots(manifest))

    # Nothing may stop a server or touch its keys during the vote.
    run_playbook("retire", "s0", "Set ruvera_proof")
    run_playbook("retire", "s0", "result-proof.json", ruvera_proof="election/manifest.json")
    run_playbook("prepare", "s0", "the host has no keys for second", ruvera_election="second")
    assert (list_secret_key_files(), list_running_servers()) == (key_files, list(SERVERS))
    second = {"ruvera_election": "second", "ruvera_public_key_directory": "second-keys"}
    shutil.copytree("public-keys", "second-keys", ignore=shutil.ignore_patterns("s0.json"))
    run_playbook("prepare", "s0", **second)
    second["ruvera_election_source"] = "second"
    second["ruvera_fingerprint"] = create_election("second", "second-keys").digest.hex()
    run_playbook("start", "s0", "is not retired", **second)
    run_playbook("start", "s0", "another manifest", **second | {"ruvera_election": "first"})

    server_launcher.set_clock(manifest.closes_at_s + 2 * 3600)
    wait_until(
        lambda: "prints the result" in run_command("status --election election", None), TIMEOUT_S
    )
    run_command("export --election election --output record")
    assert json.loads(Path("record/result.json").read_text())["counts"] == [7, 5]
    run_command("keys prove-result --record record --output proof.json")
    run_playbook("retire", ruvera_proof="proof.json")
    assert list_running_servers() == []
    assert list_secret_key_files() == [path.replace("first", "second") for path in key_files[:2]]
    assert all(any(Path(f"hosts/{name}/data/first").iterdir()) for name in SERVERS)

    run_playbook("start", "s0", **second)
    assert run_playbook("retire", "s0", ruvera_proof="proof.json") == 0
    run_playbook("retire", "s0", "does not belong", **second, ruvera_proof="proof.json")
    assert (len(list_secret_key_files()), list_running_servers()) == (2, ["s0"])


def test_inventory_has_only_one_operators_servers():
    command = ["deployment", "hosts", str(ROOT / "examples/inventory.toml")]
    inventory = json.loads(run_command([*command, "--operator", "North Hosting"]))
    assert list(inventory["ruvera_servers"]["hosts"]) == ["north-1", "north-2"]
    assert "--operator is missing, expected one of 'North Hosting'" in run_command(command, 1)
    assert "--operator is 'North', expected" in run_command([*command, "--operator", "North"], 1)
