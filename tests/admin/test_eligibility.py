import csv
import shlex
from pathlib import Path

import pytest

IMPORT_COMMAND = "roll import members.csv --election election --codes codes.csv"
MEMBERS = """member_id,name,Stemrecht,membership_end,weight
1,Ann,J,,1
2,Bo,j,2031-01-01,1.0
3,Cy,N,,1
4,Di,J,2024-05-01,0
5,Ed,,2030-03-01 00:00:00,40
"""


@pytest.fixture(autouse=True)
def write_members(run_command):
    Path("members.csv").write_text(MEMBERS)


def format_options(*statements):
    return " ".join(f"--eligible {shlex.quote(statement)}" for statement in statements)


def read_member_ids():
    with Path("codes.csv").open(encoding="utf-8-sig", newline="") as stream:
        return "".join(row["member_id"] for row in csv.DictReader(stream))


def test_check_shows_the_values_of_each_other_column(run_command):
    assert run_command("roll check members.csv").stdout.splitlines()[2:] == [
        "Column 'Stemrecht' ('J': 2, empty: 1, 'j': 1, 'N': 1)",
        "Column 'membership_end' (empty: 2, '2031-01-01': 1, '2024-05-01': 1, "
        "'2030-03-01 00:00:00': 1)",
        "Column 'weight' ('1': 2, '1.0': 1, '0': 1, '40': 1)",
    ]


def test_summary_of_a_column_with_many_values_has_the_empty_cells(run_command):
    rows = (f"{index},{f'v{index}' if index < 2000 else ''}\n" for index in range(2100))
    Path("members.csv").write_text("member_id,proxy\n" + "".join(rows))
    output = run_command("roll check members.csv").stdout
    assert "(empty: 100, 'v0': 1," in output and "other values: 1,993)" in output


def test_import_without_a_statement_issues_no_code(run_command):
    assert "--eligible all" in run_command(IMPORT_COMMAND, 1).stderr
    assert not Path("election").exists() and not Path("codes.csv").exists()


def test_names_and_empty_columns_need_no_statement(run_command):
    Path("members.csv").write_text("member_id,first name,surname,\n1,Ann,Berg,\n")
    run_command(IMPORT_COMMAND)
    assert read_member_ids() == "1"


@pytest.mark.parametrize(
    ("statements", "expected_ids"),
    [
        (["all"], "12345"),
        (["stemrecht = J"], "124"),
        (["Stemrecht=J", "Stemrecht="], "1245"),
        (["Stemrecht!=N", "Stemrecht!="], "124"),
        (["membership_end="], "13"),
        (["membership_end=", "membership_end>=2030-03-01"], "1235"),
        (["membership_end!=", "membership_end>2030-03-01"], "2"),
        (["weight>0", "weight<=1"], "123"),
        (["Stemrecht=J", "weight>=1"], "12"),
    ],
)
def test_only_eligible_members_get_codes(run_command, statements, expected_ids):
    run_command(f"{IMPORT_COMMAND} {format_options(*statements)}")
    assert read_member_ids() == expected_ids


def test_excluded_values_are_shown(run_command):
    output = run_command("roll check members.csv --eligible Stemrecht=J").stdout
    assert "Not eligible by 'Stemrecht': 2 (empty: 1, 'N': 1)" in output


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (format_options("status=J"), "exactly one of the columns ['Stemrecht',"),
        (format_options("all", "Stemrecht=J"), "expected all alone"),
        (format_options("Stemrecht!=Nee"), "the value 'nee', which no row has"),
        (format_options("Stemrecht=J", "Stemrecht!=J"), "contradicts"),
        (format_options("membership_end>=today"), "expected a number or a date"),
        (format_options("membership_end>=2030-03-01"), "line 2: 'membership_end' is ''"),
        ("--eligible all --skip Stemrecht=N", "--eligible selects members by a column"),
    ],
)
def test_unclear_statement_issues_no_code(run_command, options, message):
    assert message in run_command(f"{IMPORT_COMMAND} {options}", 1).stderr
    assert not Path("codes.csv").exists()


def test_ambiguous_date_or_number_is_not_guessed(run_command):
    Path("members.csv").write_text("member_id,end,debt\n1,01/04/2030,1.234\n2,04/01/2030,0\n")
    error = run_command(f"{IMPORT_COMMAND} --eligible 'debt<2'", 1).stderr
    assert "line 2: 'debt' is '1.234'" in error
    command = f"{IMPORT_COMMAND} --eligible 'end>=2030-03-01'"
    assert "line 2: 'end' is '01/04/2030', expected a date" in run_command(command, 1).stderr
    run_command(f"{command} --date-format %d/%m/%Y")
    assert read_member_ids() == "1"


def test_ineligible_row_that_merges_other_rows_is_reported(run_command):
    Path("members.csv").write_text('member_id,name,vote\n1,Ann,Y\n2,"Bo,Y\n3,Cy",N\n')
    error = run_command(f"{IMPORT_COMMAND} --eligible vote=Y --keep quotes", 1).stderr
    assert "line 3: [quotes]" in error and "cannot be kept" in error


@pytest.mark.parametrize("date_format", ["%m/%d/%y", "%x"])
def test_century_of_a_two_digit_year_is_not_guessed(run_command, date_format):
    Path("members.csv").write_text("member_id,born\n1,03/14/62\n2,03/14/99\n")
    command = f"{IMPORT_COMMAND} --eligible 'born<=2009-01-01' --date-format {date_format}"
    assert "a year needs four digits" in run_command(command, 1).stderr


def test_time_of_a_bound_is_not_ignored(run_command):
    options = format_options("membership_end=", "membership_end>=2030-03-01T12:00")
    assert "expected a number or a date" in run_command(f"{IMPORT_COMMAND} {options}", 1).stderr
