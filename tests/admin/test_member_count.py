"""An import needs the register's count, and reads a large list as it reads a small one."""

import csv
from pathlib import Path
from random import Random

import pytest
from click.testing import CliRunner

from ruvera.cli.main import main

IMPORT_COMMAND = "roll import members.csv --election election --codes codes.csv"


def test_import_requires_the_expected_count(run_command):
    result = CliRunner().invoke(main, IMPORT_COMMAND.split())
    assert result.exit_code == 2 and "--expected-count" in result.stderr


@pytest.mark.parametrize(
    ("text", "expected_count", "message"),
    [
        (
            "Sorted by,ID,\nNummer,Person,Ort\n1,Ann,Lund\n2,Bo,Ume\n",
            2,
            "Header, line 1: ['Sorted by', 'ID', '']\n  First member, line 2: ['Person',",
        ),
        (
            "name,member_id\nA,1\nB,2\nC,3\nD,7\nE,8\nAntal,5\nF,9\n",
            6,
            "count or sum of the rows above, line 7: ['5', 'Antal',",
        ),
    ],
)
def test_header_or_subtotal_in_an_unknown_language_gets_no_code(
    run_command, text, expected_count, message
):
    Path("members.csv").write_text(text)
    result = run_command(f"{IMPORT_COMMAND} --eligible all --expected-count {expected_count}", 1)
    assert "more members than" in result.stderr and message in result.stderr
    assert not Path("election").exists() and not Path("codes.csv").exists()


@pytest.mark.parametrize("command", [IMPORT_COMMAND, "roll check members.csv"])
def test_shortfall_names_the_omitted_rows_and_no_count_to_copy(run_command, command):
    rows = "".join(f"M{letter}1,,active\n" for letter in "ABCDEFGHIJKLMNOPQ")
    Path("members.csv").write_text(f"member_id,email,status\nX1,x,active\nY1,,aktiv\n{rows}")
    options = "--eligible status=active --skip email --expected-count 19"
    output = run_command(f"{command} {options}", 1).output
    assert "fewer members than" in output and "Skipped by decision, line 2: ['X1'" in output
    assert "'aktiv': 1" in output and "17" not in output


def test_check_writes_the_members_for_a_comparison_although_the_count_differs(run_command):
    Path("members.csv").write_text("Title\nname;member_id\n=Ann;1.0\n\nBo;2\n")
    run_command("roll check members.csv --expected-count 3 --output read.csv", 1)
    assert list(csv.reader(Path("read.csv").read_text("utf-8-sig").splitlines())) == [
        ["line", "member_id", "name", "email"],
        ["3", "1", "'=Ann", ""],
        ["5", "2", "Bo", ""],
    ]


@pytest.mark.parametrize(("seed", "process_count"), [(0, 2), (1, 1), (2, 1)])
def test_batches_and_hash_collisions_do_not_change_the_result(
    run_command, monkeypatch, seed, process_count
):
    rng = Random(seed)
    rows = [
        f"{rng.choice(['', '0'])}{rng.randrange(500, 700)},Ana Berg{rng.randrange(3)},"
        f"{rng.choice(['', 'x', f'm{rng.randrange(30)}@example.org'])},{rng.choice('aab')}\n"
        for _ in range(120)
    ]
    Path("members.csv").write_text("member_id,name,email,status\n" + "".join(rows))
    commands = [
        f"roll check members.csv --eligible status=a {options}"
        for options in ("", "--skip duplicate --keep email")
    ]
    expected_outputs = [
        run_command(item, code).output for code, item in zip((1, 0), commands, strict=True)
    ]
    monkeypatch.setattr("ruvera.admin.member_list.KEYS_PER_TASK", 7)
    monkeypatch.setattr("ruvera.admin.row_store._ROWS_PER_READ", 5)
    monkeypatch.setattr("ruvera.admin.member_list.compute_process_count", lambda _: process_count)
    monkeypatch.setattr("ruvera.admin.duplicates.crc32", lambda key: sum(key) % 4 << 30)
    assert [run_command(item, None).output for item in commands] == expected_outputs
