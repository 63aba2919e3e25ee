import csv
from pathlib import Path

import pytest

from ruvera.admin.member_list import ReadOptions, open_member_list
from ruvera.admin.row_store import decode_row

HEADER = "member_id,name,email\n"
ROWS = "".join(f"{number},Person {number},p{number}@example.org\n" for number in range(1001, 1011))
CHECK_COMMAND = "roll check members.csv"


def read_members(path):
    """Return the IDs and the notes of the member list at `path`."""
    with open_member_list(path, ReadOptions()) as members:
        rows = [decode_row(item) for _, item in members.iterate_encoded_rows()]
        return [row.member.member_id for row in rows], members.list_notes()


def write_members(last_rows, column="", usual_value=""):
    """Write 10 ordinary members, and `last_rows` from line 12 on."""
    text = HEADER + ROWS
    if column:
        text = HEADER.replace("\n", f",{column}\n") + ROWS.replace("\n", f",{usual_value}\n")
    Path("members.csv").write_text(text + last_rows)


@pytest.mark.parametrize(
    ("row", "kind"),
    [
        ("Summa,10,", "non-member"),
        ("Gesamt,10 Mitglieder,", "non-member"),
        ("Page 1 of 1,Register,", "non-member"),
        ("10,,", "non-member"),
        ("001001,Other,", "duplicate"),
        ("1.003,Other,", "duplicate"),
        ('2001,"1004, PERSON",P1004@example.org', "duplicate"),
        ('2001,"Ann,ann@example.org\n2002,Bo",bo@example.org', "quotes"),
        ('2001,"Ann\n2002,Bo",bo@example.org', "quotes"),
        ('2001,"Ann\n2002,Bo",', "quotes"),
        ("2001,Ann,ann.example.org", "email"),
        ("2001,Ann,ann@example.org; bo@example.org", "email"),
        ("2001,Ann,ann@example", "email"),
        ("2001,Ann,n/a", "email"),
        ("2001,ann@example.org,Ann", "email"),
    ],
)
def test_doubtful_row_needs_a_decision(run_command, row, kind):
    write_members(row)
    result = run_command("roll import members.csv --election election --codes codes.csv", 1)
    assert f"line 12: [{kind}]" in result.stderr and not Path("codes.csv").exists()
    for selector in ("12", kind):
        assert run_command(f"{CHECK_COMMAND} --keep {selector}").stdout.startswith("11 members")
        assert run_command(f"{CHECK_COMMAND} --skip {selector}").stdout.startswith("10 members")


@pytest.mark.parametrize(
    "text",
    [
        "member_id,email\n1,a@example.org\n2,\nboard,b@example.org\n",
        "member_id\nann\nbo\ncy\n",
        "member_id\n#1\n#A2\nNancy3\n",
        "member_id,name\nM 1-23,Ann Berg\nM 12-3,Ann Berg\nM 100,Cy\n",
        "member_id,name,email\n1,Ann,home@example.org\n2,Bo,home@example.org\n10,Cy,ö@bücher.se\n",
        "member_id,name,language\n1,Ann,sv\n2,Ann,sv\n3,Ann,sv\n",
    ],
)
def test_ordinary_list_needs_no_decision(run_command, text):
    Path("members.csv").write_text(text)
    assert run_command(CHECK_COMMAND).stdout.startswith("3 members")


def test_same_name_and_street_is_a_doubtful_duplicate(run_command):
    Path("members.csv").write_text("member_id,name,street\n1,Ann,Elm Road 1\n2,Ann,Elm Road 1\n")
    assert "line 3: [duplicate]" in run_command(CHECK_COMMAND, 1).stderr


def test_missing_and_shared_addresses_are_reported(run_command):
    write_members("2001,Ann,\n2002,Bo,p1001@example.org\n")
    assert run_command(CHECK_COMMAND).stderr.splitlines() == [
        "Note: members without an email address: 1, the first on line 12",
        "Note: members with the email address of an earlier one: 1, the first on line 13",
    ]


def test_member_keeps_one_vote_if_the_first_of_its_rows_is_skipped(run_command):
    write_members("2001,Ann,,0\n02001,Ann,,1\n002001,Ann,,1\n", "is_active", "1")
    error = run_command(f"{CHECK_COMMAND} --eligible is_active=1", 1).stderr
    assert "line 14: [duplicate]" in error and "line 13:" not in error
    result = run_command(f"{CHECK_COMMAND} --eligible is_active=1 --skip duplicate")
    assert result.stdout.startswith("11 members")


def test_duplicate_of_a_skipped_row_replaces_it(run_command):
    write_members("2001,Ann,x\n02001,Ann,\n002001,Ann,\n")
    error = run_command(f"{CHECK_COMMAND} --skip email", 1).stderr
    assert "line 14: [duplicate]" in error and "line 13:" not in error
    result = run_command(f"{CHECK_COMMAND} --skip email --skip duplicate")
    assert result.stdout.startswith("11 members")


def test_decision_on_a_line_overrides_one_on_a_kind(run_command):
    write_members("2001,Ann,x\n2002,Bo,y\n2003,Cy,z\n")
    assert run_command(f"{CHECK_COMMAND} --skip email --keep 12,14").stdout.startswith("12 members")
    assert "both keep and skip" in run_command(f"{CHECK_COMMAND} --skip 12 --keep 12", 1).stderr
    assert "line 5, which is not doubtful" in run_command(f"{CHECK_COMMAND} --skip 5", 1).stderr


@pytest.mark.parametrize(
    ("encoding", "delimiter"), [("utf-8", ";"), ("cp1252", ";"), ("utf-16", "\t")]
)
def test_completed_report_applies_after_the_lines_have_moved(run_command, encoding, delimiter):
    write_members("2001,Ann,x\n2002,Bö,y\n")
    run_command(f"{CHECK_COMMAND} --report report.csv", 1)
    rows = list(csv.reader(Path("report.csv").read_text(encoding="utf-8-sig").splitlines()))
    rows[1][0], rows[2][0] = "Skip", "keep "
    with Path("report.csv").open("w", encoding=encoding, newline="") as stream:
        csv.writer(stream, delimiter=delimiter).writerows(rows)
    write_members("2002,Bö,y\n2001,Ann,x\n")
    run_command("roll import members.csv --election e --codes codes.csv --decisions report.csv")
    codes = Path("codes.csv").read_text()
    assert "2002,Bö" in codes and "2001,Ann" not in codes


@pytest.mark.parametrize(
    ("row", "kind"),
    [
        ("Total,10,", "non-member"),
        (HEADER, "non-member"),
        (",Total: 10,", "no-id"),
        ("Printed on 1 May", "no-id"),
        *[
            (f"{value},Ann,ann@example.org", "no-id")
            for value in ("#N/A", "#DIV/0!", "#WERT!", "#¡REF!", "Err:502", "NULL", "\\N", "nan")
        ],
        ("1001,Person 1001,p1001@example.org", "duplicate"),
        ("1002.0,Other,", "duplicate"),
    ],
)
def test_row_without_its_own_id_can_only_be_skipped(run_command, row, kind):
    write_members(row)
    for selector in ("12", kind):
        error = run_command(f"{CHECK_COMMAND} --keep {selector}", 1).stderr
        assert f"line 12: [{kind}]" in error and "(cannot be kept)" in error
        assert run_command(f"{CHECK_COMMAND} --skip {selector}").stdout.startswith("10 members")


@pytest.mark.parametrize("member_ids", [("7", "7", "7"), ("7", "07", "07"), ("7", "07", "7")])
@pytest.mark.parametrize("first_status", [0, 1])
def test_member_in_three_rows_keeps_one_vote(run_command, member_ids, first_status):
    write_members(
        f"{{}},Ann,,{first_status}\n{{}},Ann,,1\n{{}},Ann,,1".format(*member_ids), "active", "1"
    )
    result = run_command(f"{CHECK_COMMAND} --eligible active=1 --skip duplicate")
    assert result.stdout.startswith("11 members")


@pytest.mark.parametrize(
    ("file_name", "text", "message"),
    [
        ("report.xlsx", "PK", "is a spreadsheet workbook"),
        ("report.csv", "row_key\nrow-0123456789abcdef\n", "has no column 'decision'"),
        ("report.csv", "decision,row_key\nskip,12\n", "line 2: decision is 'skip' and row_key"),
    ],
)
def test_unusable_report_is_refused(run_command, file_name, text, message):
    Path(file_name).write_text(text)
    assert message in run_command(f"{CHECK_COMMAND} --decisions {file_name}", 1).stderr


@pytest.mark.parametrize("option", ["", "--pad-short-rows"])
def test_quotation_marks_that_merge_two_rows_into_a_short_one_are_refused(run_command, option):
    write_members('2001,"Ann\n2002"')
    assert "line 12: " in run_command(f"{CHECK_COMMAND} {option}", 1).stderr


@pytest.mark.parametrize("suffix", [".0", ".00", ",00"])
def test_ids_with_a_spreadsheets_decimal_zeros_equal_the_clean_ones(tmp_path, suffix):
    path, member_ids = tmp_path / "members.csv", list(map(str, range(100, 110)))
    path.write_text("member_id;name\n" + "".join(f"{item}{suffix};Ana\n" for item in member_ids))
    note = "IDs whose number format was removed: 10, the first on line 2"
    assert read_members(path) == (member_ids, [note])


@pytest.mark.parametrize("separator", [",", "'", "\u2019"])
@pytest.mark.parametrize("suffix", ["", ".00"])
def test_ids_with_a_spreadsheets_digit_groups_equal_the_clean_ones(tmp_path, separator, suffix):
    numbers, path = [999, 1001, 1_234_567], tmp_path / "members.csv"
    member_ids = [f"{number:_}{suffix}".replace("_", separator) for number in numbers]
    path.write_text("member_id;name\n" + "".join(f"{item};Ana\n" for item in member_ids))
    assert read_members(path)[0] == list(map(str, numbers))


@pytest.mark.parametrize("cell_format", ['="{}"', '"=""{}"""'])
def test_id_that_an_export_wraps_in_a_text_formula_equals_the_clean_one(tmp_path, cell_format):
    path, member_ids = tmp_path / "members.csv", ["00101", "00102", "A7"]
    path.write_text("\n".join(["member_id", *map(cell_format.format, member_ids)]))
    assert read_members(path)[0] == member_ids


def test_decimal_zeros_are_kept_beside_ids_with_other_decimals(tmp_path):
    member_ids, path = ["101.0", "101.1", "102.0"], tmp_path / "members.csv"
    path.write_text("\n".join(["member_id", *member_ids]))
    assert read_members(path)[0] == member_ids


@pytest.mark.parametrize(
    "last_row", ["77,Person 1001,p1001@example.org", "077,Person 1001,p1001@example.org", "77,P,"]
)
def test_duplicate_of_a_skipped_duplicate_does_not_replace_it(run_command, last_row):
    write_members(f"77,Person 1001,p1001@example.org\n{last_row}\n")
    assert run_command(f"{CHECK_COMMAND} --skip duplicate").stdout.startswith("10 members")
    assert "line 13: [duplicate]" in run_command(f"{CHECK_COMMAND} --skip 12", 1).stderr
    assert run_command(f"{CHECK_COMMAND} --skip 12 --keep 13").stdout.startswith("11 members")


def test_decision_on_a_duplicate_spares_the_identical_original(run_command):
    write_members("2001,Ann,by post\n" * 2)
    run_command(f"{CHECK_COMMAND} --keep email --report report.csv", 1)
    path = Path("report.csv")
    path.write_text(path.read_text().replace("\n,13,", "\nskip,13,"))
    result = run_command(f"{CHECK_COMMAND} --keep email --decisions report.csv")
    assert result.stdout.startswith("11 members")


@pytest.mark.parametrize(
    "row", ["Total,,7", "North Total,,7", "Anzahl,,12", "Summa,,12066", ",,12"]
)
def test_total_row_is_doubtful_if_the_id_is_not_the_first_column(run_command, row):
    rows = "".join(f"Person {index},,{1000 + index}\n" for index in range(12))
    Path("members.csv").write_text(f"name,email,member_id\n{rows}{row}\n")
    assert "line 14: [non-member]" in run_command(CHECK_COMMAND, 1).stderr
    assert "12 members" in run_command(f"{CHECK_COMMAND} --skip non-member").stdout


def test_ids_that_start_at_zero_are_no_totals(run_command):
    Path("members.csv").write_text("member_id\n" + "".join(f"{index}\n" for index in range(12)))
    assert "12 members" in run_command(CHECK_COMMAND).stdout


def test_subtotals_are_doubtful_in_any_language(run_command):
    rows = [f"Person {index},,{1000 + index}" for index in range(20)]
    rows = [*rows[:12], "Nord Anzahl,,12", *rows[12:], "Ann,,#N/A", "Süd Anzahl,,9", "Alle,,21"]
    rows = ["name,email,member_id", *rows, "Total members,,77", "Exported,,2027-01-09"]
    Path("members.csv").write_text("\n".join(rows), "utf-8")
    assert "20 members" in run_command(f"{CHECK_COMMAND} --skip non-member --skip no-id").stdout
