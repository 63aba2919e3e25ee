"""Operators in the inventory, the choice of the key's holders, and a trustee's backup."""

import re
import shutil
import tomllib
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from ruvera.election.manifest import load_manifest
from ruvera.trustee.key_record import KeyRecordFile

CREATE_COMMAND = (
    "manifest create election.toml --inventory inventory.toml --public-keys public "
    "--election election"
)
NOW_S = datetime(2030, 2, 1, tzinfo=UTC).timestamp()
TRUSTEES = ["anna", "ben", "chloe", "david"]
TRUSTEE_KEY = 'key_holders = "servers and trustees"'
EIGHT_OPERATORS = list("ABCDEFGH")


@pytest.fixture(autouse=True)
def public_keys(run_command, monkeypatch):
    monkeypatch.setattr("ruvera.cli.manifest.time", SimpleNamespace(time=lambda: NOW_S))
    run_command("roll import members.csv --election election --codes codes.csv")
    Path("public").mkdir()
    servers = tomllib.loads(Path("inventory.toml").read_text())["servers"]
    for server in servers:
        run_command("keys generate --name {name} --host {host} --keys {name}".format(**server))
    for name in TRUSTEES:
        run_command(f"trustee generate-keys --name {name} --keys {name}")
    for name in (*(server["name"] for server in servers), *TRUSTEES):
        shutil.copy(f"{name}/public-keys.json", f"public/{name}.json")


def write_inventory(operators, settings):
    """Write the example's servers with `operators`, where None omits one, below `settings`."""
    servers = tomllib.loads(Path("inventory.toml").read_text())["servers"]
    lines = [f"trustees = {TRUSTEES}", settings]
    for server, operator in zip(servers, operators, strict=True):
        fields = server | {"operator": operator}
        lines += ["[[servers]]", *(f'{key} = "{value}"' for key, value in fields.items() if value)]
    Path("inventory.toml").write_text("\n".join(lines))


@pytest.mark.parametrize(
    ("operators", "settings", "expected_names"),
    [
        (EIGHT_OPERATORS, "", ["none", "none", "none"]),
        (list("AAAAABBC"), 'key_holders = "servers"', ["A, B", "A, B", "A"]),
        (list("AAAABBBB"), 'key_holders = "servers"', ["A, B", "A, B", "none"]),
        ([None] * 8, 'key_holders = "servers"', ["whoever runs the servers"] * 3),
        (["IT"] * 8, TRUSTEE_KEY, ["IT", "none", "none"]),
    ],
)
def test_summary_names_what_one_operator_can_do(run_command, operators, settings, expected_names):
    write_inventory(operators, settings)
    for command in (CREATE_COMMAND, "manifest show --election election"):
        assert re.findall(r"  Can .* alone: (.*)", run_command(command).stdout) == expected_names
    assert load_manifest(Path("election")).has_trustee_key == (settings == TRUSTEE_KEY)


@pytest.mark.parametrize(
    ("operators", "settings", "message"),
    [
        ([None] * 8, "", 'Add operator = "NAME" to each server'),
        (list("AABCDEFG"), "", "and A runs 2. Choose one of these lines"),
        ([*"ABCDEFG", None], "", "operator is missing for west-2"),
        ([*"ABCDEFG", "a "], "", "both 'A' and 'a'; use one spelling"),
        ([*"ABCDEFG", " "], "", "must be one line of 1 to 100 printable characters"),
        ([*"ABCDEFG", "Anna"], TRUSTEE_KEY, "trustee anna is also an operator"),
        (EIGHT_OPERATORS, 'key_holders = "trustees"', '"servers and trustees"'),
    ],
)
def test_unsafe_or_unclear_inventory_is_refused(run_command, operators, settings, message):
    write_inventory(operators, settings)
    assert message in run_command(CREATE_COMMAND, 1).stderr
    assert not Path("election/manifest.json").exists()


def test_backup_must_be_the_trustees_own_keys_on_another_device(run_command):
    write_inventory(EIGHT_OPERATORS, TRUSTEE_KEY)
    assert (
        "The result needs 3, and is lost with the keys of 2" in run_command(CREATE_COMMAND).stdout
    )
    shutil.copytree("anna", "copy")
    Path("link").symlink_to("anna")
    for backup, message in {
        "public": "trustee-secret-keys.json is missing",
        "ben": "has the keys of trustee ben",
        "link": "is the same file",
        "copy": "is on the same file system",
    }.items():
        command = f"trustee prove-backup --election election --keys anna --backup {backup}"
        assert message in run_command(command, 1).stderr
    record = KeyRecordFile(load_manifest(Path("election")), Path("anna")).read_record()
    assert not record.is_backup_proved
    command = "trustee confirm-turnout --election election --keys anna --data public"
    assert "is not a trustee's status file" in run_command(command, 1).stderr


def test_holders_commands_explain_an_election_without_a_key_part(run_command):
    write_inventory(EIGHT_OPERATORS, "")
    run_command(CREATE_COMMAND)
    result = run_command("trustee prove-backup --election election --keys anna --backup ben", 1)
    assert "the servers hold the whole election key" in result.stderr
