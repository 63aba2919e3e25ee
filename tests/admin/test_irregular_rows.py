"""Total rows and rows with too few cells never change the roll silently."""

import re
from pathlib import Path
from random import Random

import pytest

CHECK_COMMAND = "roll check members.csv"
HEADER = "member_id,name,email"
IDS = range(1001, 1013)
SMALL_IDS = (1, 2, 3, 5, 6, 8, 9, 10, 14, 15, 17, 20)


def build_rows(member_ids, suffix=""):
    return [f"{item},Ana Berg{item},m{item}@example.org{suffix}" for item in member_ids]


def write_rows(*rows):
    Path("members.csv").write_text("\n".join(rows) + "\n")


@pytest.mark.parametrize("label", ["Total", "Summa"])
@pytest.mark.parametrize(
    "rows",
    [
        [*build_rows(IDS[:4]), "4,{},", *build_rows(IDS[4:]), "8,{},", "12,{},"],
        [*build_rows(IDS[:6]), HEADER, *build_rows(IDS[6:]), "12,{},"],
        [*build_rows(IDS[:6]), HEADER, *build_rows(IDS[6:]), "13,{},"],
        [*build_rows(SMALL_IDS), "12,{},", "Exported 2030-01-05,,", "---,,"],
    ],
)
def test_count_in_the_id_column_gets_no_code(run_command, rows, label):
    write_rows(HEADER, *(row.format(label) for row in rows))
    run_command(CHECK_COMMAND, 1)
    assert run_command(f"{CHECK_COMMAND} --skip non-member").stdout.startswith("12 members")


@pytest.mark.parametrize("column", ["name", "branch"])
def test_label_of_a_total_is_doubtful_with_any_number(run_command, column):
    write_rows(f"member_id,{column}", "77,Subtotal", *(f"{item},North" for item in IDS))
    assert "line 2: [non-member] 'Subtotal'" in run_command(CHECK_COMMAND, 1).stderr


def test_fragment_after_an_unquoted_line_break_is_refused(run_command):
    rows = [*build_rows(IDS, ",Main St 1,Lund"), *build_rows([1013], ",Main St\n12B,Lund")]
    write_rows(f"{HEADER},address,city", *rows)
    command = f"{CHECK_COMMAND} --eligible all"
    error = run_command(command, 1).stderr
    assert "line 14: 4 cells" in error and "line 15: 2 cells" in error
    error = run_command(f"{command} --pad-short-rows --expected-count 13", 1).stderr
    assert "Last member, line 15: ['12B'" in error


@pytest.mark.parametrize("suffix", ["", ",city"])
@pytest.mark.parametrize(
    ("status", "condition", "member_count"), [("left", "!=left", 13), ("active", "=active", 12)]
)
def test_missing_cell_does_not_change_who_is_eligible(
    run_command, suffix, status, condition, member_count
):
    rows = [*build_rows([5], f",,left{suffix}"), *build_rows([6], f",{status}{suffix}")]
    write_rows(f"{HEADER},phone,status{suffix}", *build_rows(IDS, f",555,active{suffix}"), *rows)
    command = f"{CHECK_COMMAND} --eligible status{condition}"
    assert "line 15: " in run_command(command, 1).stderr
    assert run_command(f"{command} --pad-short-rows").stdout.startswith(f"{member_count} members")


@pytest.mark.parametrize(
    "rows",
    [
        [HEADER, *build_rows(IDS), "1013,Eva Ek"],
        [f"{HEADER},city", *build_rows(IDS, ",Lund"), *build_rows([1013])],
        [f"{HEADER},city,note", *build_rows(IDS), "1013,Eva Ek"],
        [f"{HEADER},address,note", *build_rows([*IDS, 1013], ',"Main St\nA, B, Lund, Sweden",')],
    ],
)
def test_omitted_last_cells_and_postal_addresses_are_read_with_padding(run_command, rows):
    write_rows(*rows)
    assert run_command(f"{CHECK_COMMAND} --eligible all --pad-short-rows").stdout.startswith(
        "13 members"
    )


@pytest.mark.parametrize("house", ["", "H1"])
def test_stray_quotation_marks_do_not_merge_short_rows(run_command, house):
    rows = [*build_rows([5], f',"{house}'), *build_rows([6], f',{house}",moved')]
    write_rows(f"{HEADER},house,note", *rows, *build_rows(IDS, ",H2"))
    assert (
        "merge lines 2 to 3"
        in run_command(f"{CHECK_COMMAND} --eligible all --pad-short-rows", 1).stderr
    )


def test_date_format_with_minutes_for_the_month_is_refused(run_command):
    write_rows(f"{HEADER},ended", *build_rows(IDS, ",15.06.2031"))
    command = f"{CHECK_COMMAND} --eligible ended>=2030-03-01 --date-format"
    assert "%m" in run_command(f"{command} %d.%M.%Y", 1).stderr
    write_rows(f"{HEADER},ended", *build_rows(IDS, ",15.06.2030 10:30"))
    assert run_command(f"{command} '%d.%m.%Y %H:%M'").stdout.startswith("12 members")


@pytest.mark.parametrize("total", [len(IDS) + 1, sum(IDS) + 1000])
def test_member_with_the_word_total_hides_no_total_row(run_command, total):
    rows = ["1000,Total Care AB,,left", *build_rows(IDS, ",active"), f"{total},Members,,"]
    write_rows(f"{HEADER},status", *rows)
    assert (
        "line 15: [non-member]" in run_command(f"{CHECK_COMMAND} --eligible status!=left", 1).stderr
    )


@pytest.mark.parametrize(
    ("header", "row_format"),
    [
        (f"{HEADER},address,city", "{0},Ana Berg,m{0}@example.org,Main St\n{0}B,Lund"),
        (f"{HEADER},address,city,zip,x", "{0},Ana Berg,m{0}@example.org,Main St\n{0}B,Lund,,2"),
        (f"{HEADER},address", "{0},Ana Berg,m{0}@example.org,Main St\n{0}B"),
        ("member_id,name,address,city", "{0},Ana Berg,Main St\n{0}B,Lund"),
        ("member_id,name,address,email", "{0},Ana Berg,Main St\n{0}B,m{0}@example.org"),
        (HEADER, "{0},Ana\nBerg{0},m{0}@example.org"),
    ],
)
def test_unquoted_line_break_in_every_row_is_refused(run_command, header, row_format):
    write_rows(header, *map(row_format.format, IDS))
    command = f"{CHECK_COMMAND} --eligible all"
    assert re.search(r"line 3: \d cells?, but the header has", run_command(command, 1).stderr)
    run_command(f"{command} --pad-short-rows --expected-count 12", 1)


@pytest.mark.parametrize("other_rows", [[], [f"{item},Eva Ek" for item in SMALL_IDS]])
def test_unquoted_line_break_just_before_the_address_is_refused(run_command, other_rows):
    write_rows(HEADER, "1013,Studio\n54,studio@example.org", *other_rows, *build_rows(IDS))
    assert "line 3: 2 cells" in run_command(CHECK_COMMAND, 1).stderr


@pytest.mark.parametrize("header", ["member_id,email", HEADER, f"{HEADER},note"])
@pytest.mark.parametrize("seed", range(5))
def test_members_without_an_address_continue_no_row(run_command, header, seed):
    rng, name = Random(seed), ",Ana Berg" * ("name" in header)
    rows = [f"{item}{name}" + rng.choice(["", f",m{item}@example.org"]) for item in range(100, 140)]
    write_rows(header, *rows)
    assert run_command(f"{CHECK_COMMAND} --eligible all --pad-short-rows").stdout.startswith(
        "40 members"
    )


def test_line_break_in_the_middle_of_every_row_without_an_address_is_refused(run_command):
    write_rows(HEADER, *(f"{item},Studio\n{item}B," for item in IDS))
    assert "line 3: 2 cells" in run_command(CHECK_COMMAND, 1).stderr


@pytest.mark.parametrize("name", ["Eva Ek", "Total Care AB"])
@pytest.mark.parametrize("total", [len(IDS) + 1, sum(IDS) + 5])
def test_member_whose_id_is_a_count_hides_no_total_row(run_command, name, total):
    write_rows(
        HEADER, *build_rows(IDS[:5]), f"5,{name},", *build_rows(IDS[5:]), f"{total},Members,"
    )
    assert "line 15: [non-member]" in run_command(f"{CHECK_COMMAND} --keep 7", 1).stderr
    assert run_command(f"{CHECK_COMMAND} --keep 7 --skip 15").stdout.startswith("13 members")


@pytest.mark.parametrize("member_id", [35, 36])
def test_member_who_is_doubted_as_a_total_hides_no_subtotal(run_command, member_id):
    ids = [*range(1001, 1036), member_id, *range(1037, 1041)]
    groups = [[*build_rows(ids[start : start + 10]), "10,Summe,"] for start in range(0, 40, 10)]
    write_rows(HEADER, *(row for group in groups for row in group))
    output = run_command(f"{CHECK_COMMAND} --skip 12,23,34", 1).stderr
    assert "line 45: [non-member]" in output


def test_only_columns_of_names_make_relatives_similar(run_command):
    rows = ["1,John Smith,smith@example.org,", "2,John Smith Jr,smith@example.org,Jr"]
    write_rows(f"{HEADER},suffix", *rows, *build_rows(IDS, ","))
    assert run_command(f"{CHECK_COMMAND} --eligible all").stdout.startswith("14 members")
    rows = ["1,Maria Berg,berg@example.org,Maria", "2,Ana Maria Berg,berg@example.org,Ana"]
    write_rows(f"{HEADER},First name", *rows, *build_rows(IDS, ",Ana"))
    output = run_command(CHECK_COMMAND, 1).stderr
    assert "'Ana Maria Berg' resembles 'Maria Berg' on line 2" in output and "equal" not in output


@pytest.mark.parametrize(
    ("second_header", "row_format", "option"),
    [
        ("name,member_id,status,former status", "Eva {0},{0},active,left", ""),
        ("Name,Member_ID,Status,Former status", "Eva {0},{0},active,left", ""),
        ("member_id,name,former status,status", "{0},Eva {0},active,left", "--skip non-member"),
    ],
)
def test_appended_list_with_another_column_order_is_refused(
    run_command, second_header, row_format, option
):
    rows = [f"{item},Kim {item},active,left" for item in IDS]
    appended_rows = [row_format.format(item) for item in range(2001, 2013)]
    write_rows("member_id,name,status,former status", *rows, second_header, *appended_rows)
    error = run_command(f"{CHECK_COMMAND} --eligible status=active {option}", 1).stderr
    assert "line 14: a second header has the columns in another order" in error
