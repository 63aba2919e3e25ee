import csv
import re
import signal
from pathlib import Path

import pytest

from ruvera.election.credentials import parse_code
from ruvera.election.roll import Roll
from ruvera.text.csv_input import MAX_FILE_BYTES

MEMBERS = "member_id,name,email\nA1,Muñoz,m@example.org\nA7,Wei,\n"
IMPORT_COMMAND = "roll import members.csv --election election --codes codes.csv"


def write_members(text, encoding="utf-8"):
    Path("members.csv").write_bytes(text.encode(encoding))


def read_codes():
    with Path("codes.csv").open(encoding="utf-8-sig", newline="") as stream:
        return list(csv.DictReader(stream))


def test_check_prints_the_count_first_and_writes_nothing(run_command):
    paths = set(Path().rglob("*"))
    assert run_command("roll check members.csv").output.startswith("12 members\n")
    assert set(Path().rglob("*")) == paths


@pytest.mark.parametrize(
    "text",
    [
        MEMBERS.replace(",", ";"),
        MEMBERS.replace(",", "\t"),
        MEMBERS.replace(",", " , "),
        "\N{BYTE ORDER MARK}" + MEMBERS,
        MEMBERS.replace("\n", "\r\n"),
        MEMBERS.replace("\n", "\r"),
        MEMBERS.replace("member_id,name,email", "Member ID,NAME,E-Mail"),
        MEMBERS.replace("member_id,name,email", "Membership no.,Full name,Email address"),
        MEMBERS.replace("member_id,name,email", "ID,Surname,E-post"),
        "id,member_id,name,email\n1,A1,Muñoz,m@example.org\n2,A7,Wei,\n",
        MEMBERS.replace("\n", "\n\n,,\n"),
        "Members, March 2030;;\n\n" + MEMBERS.replace(",", ";"),
        MEMBERS.replace("ñ", "n\N{COMBINING TILDE}"),
        'flat,name,member_id,email\n3,"Muñoz",A1,m@example.org\n4,Wei,A7,',
        MEMBERS.replace("\n", ",\n"),
        MEMBERS.replace("\n", ",\n", 1),
        MEMBERS.replace("\n", ",\n").replace(",\n", "\n", 1),
    ],
)
def test_formatting_does_not_change_the_members(run_command, text):
    write_members(MEMBERS)
    expected_output = run_command("roll check members.csv").stdout
    write_members(text)
    assert run_command("roll check members.csv").stdout.startswith(expected_output)


def test_skipped_content_is_reported(run_command):
    write_members('Title\nmember_id,name,flat\n\nA1,Ann,"Elm Road 1,\nFlat 3"\n')
    assert run_command("roll check members.csv --eligible all").stderr.splitlines() == [
        "Note: lines skipped above the header: 1",
        "Note: line 1 is read as a title, not a member: 'Title'",
        "Note: blank rows skipped: 1, the first on line 3",
        "Note: too few members for an election, which needs 10",
    ]


@pytest.mark.parametrize("member_id", ["1.23457E+11", '"1,23457E+11"', "2e+11"])
def test_id_in_scientific_notation_is_reported(run_command, member_id):
    write_members(f"{MEMBERS}{member_id},Ann,\n{member_id},Bo,\n")
    error = run_command("roll check members.csv --skip duplicate", 1).stderr
    assert "line 4: [rounded-id]" in error and "line 5: [rounded-id]" in error
    assert "scientific notation" in error and "[duplicate]" not in error
    assert "cannot be kept" in run_command("roll check members.csv --keep rounded-id", 1).stderr


@pytest.mark.parametrize("ending", ["\n", ",\n"])
def test_unquoted_comma_before_an_empty_last_cell_is_refused(run_command, ending):
    rows = ["1,Elm Road 1,active,", "2,Elm Road 2, flat 5,active,", ""]
    write_members("member_id,street,status,note\n" + ending.join(rows))
    error = run_command(f"{IMPORT_COMMAND} --eligible status=active", 1).stderr
    assert "line 3: " in error and "line 2: " not in error and "put quotation marks" in error


@pytest.mark.parametrize(
    "text",
    [
        'member_id,email,"Fee paid\n2030"\n1,a@example.org,yes\n2,b@example.org,yes\n',
        '"Fee paid\r\n2030";"Member\nID";email\nyes;1;a@example.org\nyes;2;b@example.org\n',
        "name,email,country\nAnn,a@example.org,ID\nBo,b@example.org,SE\n",
        "Email,office@example.org\nmember_id,email\n1,a@example.org\n2,b@example.org\n",
        "Sorted by,Email\n\nmember_id,name,email\n1,Ann,a@example.org\n2,Bo,b@example.org\n",
        "name,email,country,contact\nAnn,a@example.org,ID,Email\nBo,b@example.org,SE,Post\n",
        '"Members of 2030\nmember_id,email\n1,a@example.org\n2,b@example.org\n',
        "member_id,email,office@example.org\n1,a@example.org,\n2,b@example.org,\n",
        "member_id,email\n1,a@example.org,\n2,b@example.org,\n",
    ],
)
def test_header_is_the_first_record_that_is_no_data(run_command, text):
    write_members(text)
    run_command(f"{IMPORT_COMMAND} --eligible all")
    assert [row["email"] for row in read_codes()] == ["a@example.org", "b@example.org"]


@pytest.mark.parametrize(
    "text", ["A1,Ann\nmember_id,name\nS2,Bo\n", "Ann,a@example.org\nname,email\nBo,b@example.org\n"]
)
def test_member_above_the_header_needs_a_decision(run_command, text):
    write_members(text)
    assert "line 1: [above-header]" in run_command("roll check members.csv", 1).stderr
    assert run_command("roll check members.csv --skip above-header").stdout.startswith("1 member\n")


ID_FORMATS = ["user.{letter}", "HSB {number}", '"Haus 1, Whg {number}"', "{number}"]


def build_member_lines(id_format, header):
    row_format = header.replace("name", "Name {letter}").replace("email", "{letter}@example.org")
    return [
        row_format.replace("member_id", id_format).format(letter=letter, number=number)
        for number, letter in enumerate("abcdefghijkl", 1001)
    ]


@pytest.mark.parametrize("id_format", ID_FORMATS)
@pytest.mark.parametrize(
    "header", ["member_id", "member_id,name", "name,member_id", "member_id,name,email"]
)
@pytest.mark.parametrize("leading_count", [1, 12])
def test_every_member_above_the_header_is_named(run_command, id_format, header, leading_count):
    lines = build_member_lines(id_format, header)
    write_members("\n".join([*lines[:leading_count], header, *lines[leading_count:]]))
    error = run_command("roll check members.csv", 1).stderr
    assert error.count("[above-header]") == leading_count


@pytest.mark.parametrize(
    "line",
    ["board,Ann Berg,", "board,,ann@example.org", "1;Ann Berg", "#N/A,,", ",Ann Berg,"],
)
def test_irregular_member_above_the_header_needs_a_decision(run_command, line):
    header = "member_id,name,email"
    write_members("\n".join([line, header, *build_member_lines("{number}", header)]))
    assert "line 1: [above-header]" in run_command("roll check members.csv", 1).stderr


@pytest.mark.parametrize("id_format", ID_FORMATS)
@pytest.mark.parametrize("header", ["member_id,name,email", "name,member_id,email"])
@pytest.mark.parametrize(
    "title", ["Members", "Members of 2030", "Member list,,", "Riverside Club, member list"]
)
def test_title_needs_no_decision_and_is_quoted(run_command, id_format, header, title):
    write_members("\n".join([title, ",,", header, *build_member_lines(id_format, header)]))
    result = run_command("roll check members.csv")
    assert result.stdout.startswith("12 members\n")
    assert f"line 1 is read as a title, not a member: {title!r}" in result.stderr


def test_stray_quotation_mark_does_not_merge_rows_into_the_header(run_command):
    write_members('member_id,name,"note\n1,Ann,\n2,Bo,5"\n3,Cy,\n')
    assert "line 1: check the quotation marks" in run_command(IMPORT_COMMAND, 1).stderr


def test_first_name_inside_the_last_name_is_kept(run_command):
    write_members("member_id,first name,name\n1,Jan,Janssen\n2,Bo,Bo Ek\n")
    run_command(IMPORT_COMMAND)
    assert [row["name"] for row in read_codes()] == ["Jan Janssen", "Bo Ek"]


@pytest.mark.parametrize(
    ("text", "encoding", "message"),
    [
        ("ID;Name\nann;Ann\nID;Name\nbo;Bo\n", "utf-8", "line 3: [non-member]"),
        (MEMBERS + "2027-01-09,Exported by admin,\n", "utf-8", "line 4: [non-member]"),
        (MEMBERS + 'A9,"' + ("x" * 35_000 + "\n") * 2 + '",\n', "utf-8", "line 4: the cells have"),
        (MEMBERS.replace("ñ", "n"), "utf-16-le", "--encoding utf-16"),
    ],
    ids=["repeated-header", "footer", "long-cell", "utf-16"],
)
def test_unusual_content_is_refused_with_its_cause(run_command, text, encoding, message):
    write_members(text, encoding)
    assert message in run_command(IMPORT_COMMAND, 1).stderr
    assert not Path("codes.csv").exists()


def test_lookup_needs_the_exact_case_without_the_options_of_its_import(run_command):
    run_command(IMPORT_COMMAND)
    assert "member_id: A7" in run_command("roll lookup a7 --codes codes.csv").stdout
    run_command("roll import members.csv --election other --codes other.csv")
    Path("codes-import.json").replace("other-import.json")
    for path in ("codes.csv", "other.csv"):
        assert "it has 'A7'" in run_command(f"roll lookup a7 --codes {path}", 1).stderr
        run_command(f"roll lookup A7 --codes {path}")


def test_lookup_names_a_missing_part(run_command, monkeypatch):
    monkeypatch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", 10)
    run_command(IMPORT_COMMAND)
    Path("codes-part2.csv").unlink()
    assert "codes-part2.csv missing" in run_command("roll lookup A12 --codes codes.csv", 1).stderr


def test_workbook_is_refused(run_command):
    Path("members.xlsx").write_bytes(b"PK\x03\x04")
    assert "is a spreadsheet workbook" in run_command("roll check members.xlsx", 1).stderr


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (
            MEMBERS + "\n A7 ,Other,\n",
            "line 5: [duplicate] member_id 'A7' is a duplicate of line 3",
        ),
        (MEMBERS + "a7,Other,\n", "line 4: [duplicate] member_id 'a7' is a duplicate of line 3"),
        (MEMBERS + ",No ID,\n", "line 4: [no-id] member_id is empty"),
        (MEMBERS + "A7\N{ZERO WIDTH SPACE},Wei,\n", "unprintable character"),
        (MEMBERS + "A8,Wei\0,\n", "line 4: a cell contains the control character"),
        (MEMBERS + "A8,Nowak, Jan,j@example.org\n", "line 4: 4 cells, but the header has 3"),
        (MEMBERS + 'A8,"Jan,\nA9,Bo,\n', "line 4: check the quotation marks"),
        (MEMBERS + "Total,2,\n", "line 4: [non-member] 'Total' is not a member_id"),
        (MEMBERS + "-----\n", "line 4: [non-member] '-----' is not a member_id"),
        (MEMBERS + "A8;Jan;\n", "line 4: [no-id] 'A8;Jan;' is not a member_id"),
        (MEMBERS + "member_id,name,email\n", "line 4: [non-member] 'member_id' is not a member_id"),
        ("member_id,Member ID\n1,2\n", "column member_id is duplicated"),
        ("key,name\nA1,Ann\n", "no header with a member_id column"),
        ("member_id\n", "no members"),
        pytest.param("x" * 100_000, "line 1 exceeds 65536 characters", id="long-line"),
    ],
)
def test_invalid_member_list_is_refused_without_output(run_command, text, message):
    write_members(text)
    assert message in run_command(IMPORT_COMMAND, 1).stderr
    assert not Path("election").exists() and not Path("codes.csv").exists()


@pytest.mark.parametrize("header", ["email\n", "Members\nE-Mail\n", ""])
def test_email_is_the_id_in_a_list_without_ids(run_command, header):
    write_members(header + "ann@example.org\nbo@example.org\nANN@example.org\n")
    line_number = header.count("\n") + 3
    assert f"line {line_number}: [duplicate]" in run_command(IMPORT_COMMAND, 1).stderr
    run_command(f"{IMPORT_COMMAND} --skip duplicate")
    assert [(row["member_id"], row["email"]) for row in read_codes()] == [
        ("ann@example.org", "ann@example.org"),
        ("bo@example.org", "bo@example.org"),
    ]


@pytest.mark.parametrize(
    "arguments",
    ["check large.csv", "check members.csv --decisions large.csv", "lookup 1 --codes large.csv"],
)
def test_file_over_the_size_limit_is_refused(run_command, arguments):
    with Path("large.csv").open("wb") as stream:
        stream.truncate(MAX_FILE_BYTES + 1)
    assert f"expected at most {MAX_FILE_BYTES}" in run_command(f"roll {arguments}", 1).stderr


def test_latin_1_needs_the_encoding_option(run_command):
    write_members(MEMBERS, "latin-1")
    assert "--encoding cp1252 for Latin-1" in run_command(IMPORT_COMMAND, 1).stderr
    assert "not a known text encoding" in run_command(f"{IMPORT_COMMAND} --encoding x", 1).stderr
    run_command(f"{IMPORT_COMMAND} --encoding cp1252")
    assert read_codes()[0]["name"] == "Muñoz"


@pytest.mark.parametrize("process_count", [1, 2])
def test_import_issues_one_valid_code_for_each_member(run_command, monkeypatch, process_count):
    monkeypatch.setattr("ruvera.admin.codes.KEYS_PER_TASK", 5)
    for module in ("admin.codes", "admin.codes_index", "election.roll"):
        monkeypatch.setattr(f"ruvera.{module}.compute_process_count", lambda _: process_count)
    output = run_command(f"{IMPORT_COMMAND} --page-url https://vote.example.org/").stdout
    roll, rows = Roll.open(Path("election")), read_codes()
    assert f"Roll fingerprint: {roll.root.hex()}" in output
    assert [row["member_id"] for row in rows] == [f"A{number}" for number in range(1, 13)]
    voter_indexes = []
    for row in rows:
        credential = parse_code(row["code"])
        voter_indexes.append(credential.voter_index)
        public_key = credential.derive_signing_key(roll.election_id).public_key
        assert roll.get_public_key(credential.voter_index) == public_key
        assert row["link"] == f"https://vote.example.org/#code={row['code']}"
        assert row["name"].encode() not in bytes(roll.data)
    assert voter_indexes != sorted(voter_indexes) == list(range(roll.size))
    assert Path("codes.csv").stat().st_mode & 0o777 == 0o600


def test_formulas_stay_text_and_can_be_looked_up(run_command):
    write_members("member_id,name,email\n-5,=1+1,@x\n007,\t+cmd,\n")
    run_command(f"{IMPORT_COMMAND} --keep email")
    rows = read_codes()
    assert [list(row.values())[:3] for row in rows] == [
        ["-5", "'=1+1", "'@x"],
        ["007", "'+cmd", ""],
    ]
    assert rows[0]["code"] in run_command("roll lookup --codes codes.csv -- -5").stdout


@pytest.mark.parametrize("delimiter", ",;")
def test_no_cell_is_a_formula_with_either_separator(run_command, delimiter):
    write_members('member_id,name,email,=note\n1,Ann;=1+1;x,+ann@example.org,"a, b; ""@c"\n')
    run_command(f"{IMPORT_COMMAND} --eligible all")
    lines = Path("codes.csv").read_text(encoding="utf-8-sig").splitlines()
    cells = [cell.lstrip(' "') for row in csv.reader(lines, delimiter=delimiter) for cell in row]
    assert {cell for cell in cells if cell.startswith(tuple("=+-@"))} <= {"+ann@example.org"}
    assert read_codes()[0]["email"] == "+ann@example.org"
    assert "name: Ann;=1+1;x" in run_command("roll lookup 1 --codes codes.csv").stdout


@pytest.mark.parametrize(
    ("cell", "prefix"),
    [
        *((item, "") for item in ("+358 40 555 0100", "+1 (555) 010-0100", "+4670123", "-12.50")),
        *((item, "'") for item in ("+1-555-0100", "+1 +A1", "-1+cmd|x", "+1 2(A1)")),
    ],
)
def test_only_a_number_that_a_spreadsheet_would_compute_gets_an_apostrophe(
    run_command, cell, prefix
):
    write_members(f"member_id,phone\n1,{cell}\n")
    run_command(f"{IMPORT_COMMAND} --eligible all")
    assert read_codes()[0]["phone"] == prefix + cell


def test_codes_file_keeps_all_input_columns(run_command):
    write_members("member_id;First name;last_name;Code;\n1;Ann;Berg;0123;x\n")
    run_command(f"{IMPORT_COMMAND} --eligible all")
    (row,) = read_codes()
    assert parse_code(row.pop("code")).voter_index == 0
    assert row == {
        "member_id": "1",
        "name": "Ann Berg",
        "email": "",
        "link": "",
        "First name": "Ann",
        "last_name": "Berg",
        "Code_8": "0123",
        "column 5": "x",
    }


def test_column_option_names_an_unknown_spelling(run_command):
    write_members(MEMBERS.replace("member_id,name,email", "Adhérent,name,Courriel"))
    command = f"{IMPORT_COMMAND} --column member_id=Adhérent --column email="
    assert "has no column 'Mél'" in run_command(f"{command}Mél", 1).stderr
    run_command(f"{command}Courriel")
    assert read_codes()[0]["email"] == "m@example.org"


@pytest.mark.parametrize(("row_limit", "expected_counts"), [(5, [5, 5, 2]), (6, [6, 6])])
def test_codes_file_is_split(run_command, monkeypatch, row_limit, expected_counts):
    monkeypatch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", row_limit)
    run_command(IMPORT_COMMAND)
    paths = [Path("codes.csv"), *sorted(Path().glob("codes-*.csv"))]
    assert [len(path.read_bytes().splitlines()) - 1 for path in paths] == expected_counts
    assert "lotte@example.org" in run_command("roll lookup A12 --codes codes.csv").stdout


def test_part_of_another_import_is_kept_and_stops_the_import(run_command):
    Path("codes-part2.csv").write_text("old")
    assert "codes-part2.csv already exists" in run_command(IMPORT_COMMAND, 1).stderr
    assert Path("codes-part2.csv").read_text() == "old" and not Path("codes.csv").exists()


def test_lookup_never_prints_the_code_of_another_member(run_command):
    write_members("member_id\nAb\naB\nC1\n")
    run_command(f"{IMPORT_COMMAND} --case-sensitive-ids")
    codes = [row["code"] for row in read_codes()]
    command = "roll lookup --codes codes.csv"
    assert run_command(f"{command} aB").stdout == f"member_id: aB\ncode: {codes[1]}\n"
    assert codes[2] in run_command(f"{command} ' C1 '").stdout
    assert "it has 'C1'" in run_command(f"{command} c1", 1).stderr
    assert "it has 'Ab'; it has 'aB'" in run_command(f"{command} ab", 1).stderr
    assert "is not in codes.csv" in run_command(f"{command} C", 1).stderr


def test_second_import_overwrites_nothing(run_command):
    run_command(IMPORT_COMMAND)
    rows = read_codes()
    for options in ("--election other --codes codes.csv", "--election election --codes other.csv"):
        assert "already exists" in run_command(f"roll import members.csv {options}", 1).stderr
    assert read_codes() == rows


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--codes election/codes.csv", "must be outside the election directory"),
        ("--page-url http://vote.example.org/", "must start with https://"),
    ],
)
def test_options_that_would_disclose_codes_are_refused(run_command, options, message):
    assert message in run_command(f"{IMPORT_COMMAND} {options}", 1).stderr


def test_failed_roll_write_leaves_no_codes(run_command, monkeypatch):
    def fail_write(stream, keys, election_id):
        raise OSError("No space left on device")

    monkeypatch.setattr("ruvera.admin.codes.write_roll", fail_write)
    assert "No space left" in run_command(IMPORT_COMMAND, 1).stderr
    assert not Path("codes.csv").exists()


def test_terminated_import_leaves_no_codes_and_can_be_repeated(run_command, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(
            "ruvera.admin.codes_file.format_code", lambda _: signal.raise_signal(signal.SIGTERM)
        )
        assert "Aborted" in run_command(IMPORT_COMMAND, 1).stderr
    assert not Path("codes.csv").exists()
    run_command(IMPORT_COMMAND)


@pytest.mark.parametrize("last_column", ["", "note"])
def test_row_that_shifts_into_a_last_column_that_others_omit_is_refused(run_command, last_column):
    rows = "1,Ann,active\n2,Berg, Eva,active\n3,Cy,active\n"
    write_members(f"member_id,name,status,{last_column}\n{rows}")
    error = run_command(f"{IMPORT_COMMAND} --eligible status=active", 1).stderr
    assert ("line 2: 3 cells" if last_column else "line 3: 4 cells") in error


@pytest.mark.parametrize("condition", ["status=active", "status!=left"])
def test_rows_that_only_look_shifted_can_be_padded(run_command, condition):
    rows = "1,active\n2,left,active\n3,left\n4,active,left\n5,active,\n"
    write_members(f"member_id,status,former status\n{rows}")
    command = f"{IMPORT_COMMAND} --eligible {condition}"
    assert "--pad-short-rows" in run_command(command, 1).stderr
    run_command(f"{command} --pad-short-rows")
    assert [row["member_id"] for row in read_codes()] == ["1", "4", "5"]


@pytest.mark.parametrize("header", ["member_id,name,city", "Medlemsnummer,Person,Ort"])
@pytest.mark.parametrize("title", ["Sorted by,ID,", "Sorted by,ID,Name"])
def test_title_that_names_the_id_does_not_silently_become_the_header(run_command, title, header):
    write_members(f"{title}\n{header}\n1,Ann,Lund\n2,Bo,Ume\n")
    assert "line 2: [header]" in run_command(f"{IMPORT_COMMAND} --eligible all", 1).stderr


def test_member_with_a_cell_that_names_the_id_is_no_second_header(run_command):
    write_members("ID,state\n1,ID\n2,WA\n")
    run_command(f"{IMPORT_COMMAND} --eligible all")
    assert len(read_codes()) == 2


@pytest.mark.parametrize("row", ["Berg, Eva,1,left", "Berg, Eva,,left", "Berg, Eva,left,active"])
def test_shifted_row_does_not_change_who_is_eligible(run_command, row):
    write_members(f"member_id,name,door,status,note\n1,Ann,,\n2,{row}\n3,Cy,,left\n4,Di,,active\n")
    assert "line 2: 4 cells" in run_command(f"{IMPORT_COMMAND} --eligible status!=left", 1).stderr


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        (["1,Ann", "2,Berg, Eva", "3,Cy,Bo"], "--pad-short-rows --eligible note="),
        (["1,Ann", "2,Berg, Eva"], "--pad-short-rows --eligible all"),
        (["1,Lund, Ann,", "2,Berg, Eva,"], "--eligible all"),
    ],
)
def test_unquoted_comma_that_the_cell_count_hides_is_doubtful(run_command, rows, options):
    write_members("\n".join(["member_id,name,note", *rows]))
    assert "line 3: [separator]" in run_command(f"roll check members.csv {options}", 1).stderr
    quoted_rows = (re.sub(r"(\w+, \w+)", r'"\1"', row) for row in rows)
    write_members("\n".join(["member_id,name,note", *quoted_rows]))
    assert run_command(f"roll check members.csv {options}").stdout.startswith("2 members")


def test_space_after_every_separator_is_not_doubtful(run_command):
    write_members('member_id, name, note\n1, Ann, x,\n2, "Berg, Eva", y,\n')
    assert run_command("roll check members.csv --eligible all").stdout.startswith("2 members")


def test_omitted_last_cells_are_padded_on_request(run_command):
    write_members("member_id,active,paid,left\n1,yes,yes\n2,no,yes,2029-01-01\n3,yes,no\n")
    command = f"{IMPORT_COMMAND} --eligible active=yes"
    assert "line 4: 3 cells" in run_command(command, 1).stderr
    assert "rows padded from 3 cells: 2" in run_command(f"{command} --pad-short-rows").stderr
    assert [row["member_id"] for row in read_codes()] == ["1", "3"]


def test_row_that_shifts_into_a_column_that_must_be_empty_is_refused(run_command):
    write_members("member_id,name,removed by\n1,Ann\n2,Berg, Eva\n3,Cy,Bo\n")
    assert (
        "line 2: 2 cells, but the header has 3"
        in run_command(f"{IMPORT_COMMAND} --eligible 'removed by='", 1).stderr
    )


def test_stated_number_in_another_format_needs_its_own_statement(run_command):
    write_members("member_id,shares\n1,0\n2,0.0000\n3,5\n")
    command = f"{IMPORT_COMMAND} --eligible shares!=0"
    assert "line 3: 'shares' is '0.0000'" in run_command(command, 1).stderr
    run_command(f"{command} --eligible shares!=0.0000")
    assert [row["member_id"] for row in read_codes()] == ["3"]


def test_byte_order_mark_contradicts_another_encoding(run_command):
    Path("members.csv").write_text("member_id,email\n1,a@example.org\n", "utf-8-sig")
    assert "byte order mark" in run_command(f"{IMPORT_COMMAND} --encoding cp1252", 1).stderr
    run_command(f"{IMPORT_COMMAND} --encoding UTF8")
    assert read_codes()[0]["member_id"] == "1"
