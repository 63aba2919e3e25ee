from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.helpdesk import CodeStatus, search_members, write_non_voters
from ruvera.election.amendments import Amended, AmendmentKind, AmendmentLog
from ruvera.election.credentials import Credential, format_code, read_voter_index
from ruvera.errors import InputError
from tests.support.elections import create_test_election

MANIFEST = create_test_election(1, 12).manifest
OUTPUT_PATH = Path("reminder.csv")


@pytest.fixture
def codes(run_command, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", 5)
        run_command("roll import members.csv --election election --codes codes.csv")
    return CodesFile(Path("codes.csv"))


@pytest.mark.parametrize(
    ("query", "expected_ids"),
    [
        (" a1", ["A1"]),
        ("LOTTE@example.org", ["A12"]),
        ("munoz", ["A4"]),
        ("Grzegorz Nowak", ["A7"]),
        ("o\N{RIGHT SINGLE QUOTATION MARK}neill", ["A9"]),
    ],
)
def test_search_by_id_name_or_email(codes, query, expected_ids):
    assert [row.member.member_id for row in search_members(codes, query)[0]] == expected_ids


def test_search_does_not_match_a_code(codes):
    assert search_members(codes, next(codes.iterate_rows()).code) == ([], 0)


@pytest.mark.parametrize("voter_index", [0, 1, 1_999_999, 2**24 - 1])
def test_voter_index_is_read_from_a_code(voter_index):
    assert read_voter_index(format_code(Credential(voter_index, b"\xff" * 12))) == voter_index


def test_reminder_omits_a_code_that_was_reissued_elsewhere(codes):
    log = AmendmentLog(MANIFEST, [Amended(1, AmendmentKind.REISSUE, 0, bytes(32), 0, bytes(64))])
    _, counts = write_non_voters(codes, log, b"\0\0" + b"\1" * 10, OUTPUT_PATH, includes_codes=True)
    assert counts == {CodeStatus.OUTDATED: 1, CodeStatus.VALID: 1}
    assert [row.voter_index for row in CodesFile(OUTPUT_PATH).iterate_rows()] == [1]


def test_missing_part_gives_no_reminder_list(codes):
    Path("codes-part3.csv").unlink()
    with pytest.raises(InputError, match="have 10 members, expected 12"):
        write_non_voters(
            codes, AmendmentLog(MANIFEST), bytes(12), OUTPUT_PATH, includes_codes=False
        )
    assert not OUTPUT_PATH.exists()
