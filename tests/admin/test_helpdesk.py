from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.helpdesk import CodeStatus, search_members, write_non_voters
from ruvera.election.amendments import AmendmentLog
from ruvera.election.credentials import Credential, format_code, read_voter_index
from ruvera.errors import InputError
from tests.support.amendments import sign_next_amendment
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 12).manifest
IMPORT_COMMAND = "roll import members.csv --election election --codes codes.csv"
OUTPUT_PATH = Path("reminder.csv")


@pytest.fixture
def codes(run_command, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", 5)
        run_command(IMPORT_COMMAND)
    return CodesFile(Path("codes.csv"))


@pytest.mark.parametrize(
    ("query", "expected_ids"),
    [
        (" a1", ["A1"]),
        ("LOTTE@example.org", ["A12"]),
        ("munoz", ["A4"]),
        ("Sondergaard Bjorn", ["A2"]),
        ("bjoern soendergaard", ["A2"]),
        ("Grzegorz Nowak", ["A7"]),
        ("o\N{RIGHT SINGLE QUOTATION MARK}neill", ["A9"]),
    ],
)
def test_search_by_id_name_or_email(codes, query, expected_ids):
    assert [row.member.member_id for row in search_members(codes, query)[0]] == expected_ids


@pytest.mark.parametrize(
    ("name", "query"),
    [
        ("Østby", "Ostby"),
        ("Y\N{LATIN SMALL LETTER DOTLESS I}lmaz", "Yilmaz"),
        ("Müller", "Mueller"),
        ("Müller", "Muller"),
        ("Mueller", "Müller"),
        ("Łukasz Weiß", "lukasz weiss"),
        ("Иванов", "ivanov"),
        ("陈伟", "陈"),
    ],
)
def test_search_ignores_the_transliteration(run_command, name, query):
    Path("members.csv").write_text(f"member_id,name\n1,Ann\n2,{name}\n3,Bo\n")
    run_command(IMPORT_COMMAND)
    rows, _ = search_members(CodesFile(Path("codes.csv")), query)
    assert [row.member.name for row in rows] == [name]


@pytest.mark.parametrize(
    ("member_id", "query"), [("1.001", "1001"), ("1 001", "1001"), ("1001", "1,001"), ("7", "007")]
)
def test_id_in_another_format_is_found_but_not_amended(run_command, member_id, query):
    Path("members.csv").write_text(f"member_id,name\n{member_id},Bo\n17,Cy\n")
    run_command(IMPORT_COMMAND)
    codes = CodesFile(Path("codes.csv"))
    assert [row.member.name for row in search_members(codes, query)[0]] == ["Bo"]
    with pytest.raises(InputError, match=f"is not in codes.csv; it has '{member_id}'"):
        codes.find_members([query])


def test_search_finds_each_row_of_each_block(codes, monkeypatch):
    monkeypatch.setattr("ruvera.admin.codes_index.ROWS_PER_BLOCK", 5)
    for row in codes.iterate_rows():
        assert search_members(codes, row.member.name) == ([row], False)


def test_search_reports_more_matches(codes, monkeypatch):
    monkeypatch.setattr("ruvera.admin.helpdesk.MAX_MATCH_COUNT", 2)
    rows, has_more = search_members(codes, "example")
    assert [row.member.member_id for row in rows] == ["A1", "A2"] and has_more


def test_stored_index_is_private_reused_and_rebuilt_when_outdated(run_command, monkeypatch):
    def find_ids(query):
        rows, _ = search_members(CodesFile(codes_path), query)
        return [row.member.member_id for row in rows]

    monkeypatch.setattr("ruvera.admin.codes_index.MIN_STORED_SOURCE_BYTES", 0)
    run_command(IMPORT_COMMAND)
    codes_path, index_path = Path("codes.csv"), Path("codes-index.sqlite")
    status = index_path.stat()
    assert find_ids("lotte") == ["A12"]
    assert index_path.stat().st_ino == status.st_ino and status.st_mode & 0o777 == 0o600
    code = CodesFile(codes_path).find_members(["A1"])[0].code
    assert code[-9:].lower().encode() not in index_path.read_bytes().lower()
    codes_path.write_bytes(codes_path.read_bytes().replace(b"Amara", b"Annabel"))
    assert (find_ids("annabel"), find_ids("lotte")) == (["A1"], ["A12"])
    index_path.write_bytes(index_path.read_bytes()[:5000])
    assert find_ids("lotte") == ["A12"]


def test_search_does_not_match_a_code(codes):
    assert search_members(codes, next(codes.iterate_rows()).code) == ([], False)


@pytest.mark.parametrize("voter_index", [0, 1, 1_999_999, 2**24 - 1])
def test_voter_index_is_read_from_a_code(voter_index):
    assert read_voter_index(format_code(Credential(voter_index, b"\xff" * 12))) == voter_index


def test_reminder_omits_a_code_that_was_reissued_elsewhere(codes):
    log = AmendmentLog(
        MANIFEST, [sign_next_amendment(AmendmentLog(MANIFEST), "reissue", public_key=bytes(32))]
    )
    _, counts = write_non_voters(codes, log, b"\0\0" + b"\1" * 10, OUTPUT_PATH, includes_codes=True)
    assert counts == {CodeStatus.OUTDATED: 1, CodeStatus.VALID: 1}
    assert [row.voter_index for row in CodesFile(OUTPUT_PATH).iterate_rows()] == [1]


def test_missing_part_gives_no_reminder_list(codes):
    Path("codes-part3.csv").unlink()
    codes = CodesFile(codes.path)
    with pytest.raises(InputError, match="have 10 members, expected 12"):
        write_non_voters(
            codes, AmendmentLog(MANIFEST), bytes(12), OUTPUT_PATH, includes_codes=False
        )
    assert not OUTPUT_PATH.exists()
