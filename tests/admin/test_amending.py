"""The officer's client against scripted servers that share one ledger."""

from contextlib import nullcontext
from pathlib import Path

import pytest

from ruvera.admin.amending import Amender
from ruvera.admin.amendment_history import AmendmentHistory
from ruvera.admin.codes_file import CodesFile
from ruvera.admin.helpdesk import search_members
from ruvera.admin.member import Member
from ruvera.client.amendments import AmendmentRejectedError
from ruvera.client.api import ApiError
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.election.credentials import parse_code
from ruvera.errors import InputError, RuveraError
from ruvera.server.officer_api_types import AmendmentPage
from tests.support.amendments import append_amendment
from tests.support.elections import OFFICER_KEY, create_test_election
from tests.support.ledgers import LedgerBuilder

NEW_MEMBER = Member("N1", "Ann", "")


class ScriptedApi:
    """Each submission first calls the next of `submission_hooks`, which may raise."""

    required_agreement_count = 1

    def __init__(self, directory):
        self.ledger = LedgerBuilder(create_test_election(5, 12))
        self.history = AmendmentHistory(directory, self.ledger.manifest)
        self.restorations = []
        self.submission_hooks = []
        self.uncommitted_amendments = []

    async def fetch_agreed_value(self, path, _body_type, check_body, find_agreed_value):
        state = self.ledger.state
        amendments = state.amendments.entries[int(path.partition("=")[2]) :]
        proof = self.ledger.prove_entry(state.amendment_indexes[-1]) if amendments else None
        page = AmendmentPage(amendments + self.uncommitted_amendments, len(amendments), proof)
        check_body(page)
        return find_agreed_value([page])

    async def fetch_json(self, _path, _body_type, amendment):
        if self.submission_hooks:
            self.submission_hooks.pop(0)(amendment)
        if rejection := self.ledger.append_entry(amendment).rejection:
            raise ApiError(409, rejection, rejection)
        return {}

    def create_amender(self, timeout_s=60):
        log = AmendmentLog(self.ledger.manifest)
        return Amender(log, OFFICER_KEY, timeout_s, print, self.history, self.record_restoration)

    def record_restoration(self, amendment, rejection):
        self.restorations.append((amendment.sequence, rejection))

    def recover_ledger(self, amendment_count):
        """Replace the ledger with one that has only its first `amendment_count` amendments."""
        amendments = self.ledger.state.amendments.entries[:amendment_count]
        self.ledger = LedgerBuilder(self.ledger.election)
        for amendment in amendments:
            self.ledger.append_entry(amendment)


@pytest.fixture
def api(monkeypatch, tmp_path):
    api = ScriptedApi(tmp_path)
    monkeypatch.setattr("ruvera.client.amendments.ApiClient", lambda *_: nullcontext(api))
    monkeypatch.setattr("ruvera.client.amendments.RETRY_DELAY_S", 0)
    return api


@pytest.fixture
def codes(run_command):
    run_command("roll import members.csv --election election --codes codes.csv")
    return CodesFile(Path("codes.csv"))


def create_rejection_hook(code):
    def raise_rejection(_amendment):
        raise ApiError(409, code, code)

    return raise_rejection


def test_rejection_needs_more_than_f_servers(api, codes):
    rows = codes.find_members(["A1", "A2"])
    api.submission_hooks = [create_rejection_hook("voter_counted")]
    assert api.create_amender().withdraw_code(AmendmentKind.REVOKE, rows[0]).sequence == 1
    api.submission_hooks = [create_rejection_hook("voter_counted")] * 2
    with pytest.raises(AmendmentRejectedError, match="it stands"):
        api.create_amender().reissue_code(codes, rows[1])
    assert codes.find_members(["A1", "A2"]) == rows


def test_reissue_waits_for_a_reservation_and_follows_a_concurrent_amendment(api, codes):
    api.submission_hooks = [
        *[create_rejection_hook("voter_reserved")] * 6,
        lambda _: append_amendment(api.ledger, "extend", closes_at_s=5_000_000_000),
    ]
    amendment, row = api.create_amender().reissue_code(codes, *codes.find_members(["A1"]))
    assert api.ledger.state.amendments.entries[1:] == [amendment]
    assert parse_code(row.code).derive_signing_key().public_key == amendment.public_key
    assert codes.find_members(["A1"]) == [row]


def test_reissue_corrects_the_email_and_keeps_the_other_columns(run_command, api):
    Path("members.csv").write_text("member_id,name,email,flat\n1,Ann,old@example.org,=7\n")
    run_command("roll import members.csv --election election --codes codes.csv --eligible all")
    codes = CodesFile(Path("codes.csv"))
    for email in ("new@example.org", None):
        _, row = api.create_amender().reissue_code(codes, *codes.find_members(["1"]), email)
        assert (row.member, row.other_cells) == (Member("1", "Ann", "new@example.org"), ["=7"])
        assert search_members(codes, "new@example.org")[0] == [row]
        assert search_members(codes, "old@example.org")[0] == []


def test_reissue_starts_a_new_line_in_an_edited_amendments_file(api, codes):
    rows = []
    for row in codes.find_members(["A1", "A2"]):
        rows.append(api.create_amender().reissue_code(codes, row)[1])
        codes.amendments_path.write_bytes(codes.amendments_path.read_bytes().rstrip())
    assert codes.find_members(["A1", "A2"]) == rows


def test_commit_without_a_proof_is_not_believed(api, codes):
    def list_without_commit(amendment):
        api.uncommitted_amendments = [amendment]
        raise TimeoutError

    api.submission_hooks = [list_without_commit]
    with pytest.raises(RuveraError, match="is not confirmed"):
        api.create_amender(timeout_s=0.2).add_member(codes, NEW_MEMBER, [])
    assert not codes.amendments_path.exists()


def test_repetition_after_a_lost_response_adds_the_member_once(api, codes):
    def commit_without_response(amendment):
        api.ledger.append_entry(amendment)
        raise TimeoutError

    api.submission_hooks = [commit_without_response]
    with pytest.raises(RuveraError, match="repeating the command is safe"):
        api.create_amender(timeout_s=0).add_member(codes, NEW_MEMBER, [])
    amendment, row = api.create_amender().add_member(codes, NEW_MEMBER, [])
    assert api.ledger.state.amendments.entries == [amendment]
    assert parse_code(row.code).derive_signing_key().public_key == amendment.public_key


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("revoke A1 --codes codes.csv", "not the codes file that the import of this election"),
        ("extend 2100-01-01T12:00", "with a UTC offset"),
        ("extend 2001-01-01T12:00Z", "must be in the future"),
        ("extend 2100-01-01T12:00Z", "other-officer-key.json is missing"),
    ],
)
def test_invalid_command_is_refused_before_any_request(run_command, api, codes, arguments, message):
    api.ledger.election.write(Path("other"))
    assert message in run_command(f"amend {arguments} --election other", 1).stderr


def test_dropped_amendments_are_restored_in_order_before_a_new_one(api, codes):
    [row], amender = codes.find_members(["A1"]), api.create_amender()
    amender.withdraw_code(AmendmentKind.REVOKE, row)
    amender.reissue_code(codes, row)
    amender.withdraw_code(AmendmentKind.REVOKE, row)
    amender.add_member(codes, NEW_MEMBER, [])
    expected_amendments = api.ledger.state.amendments.entries
    api.recover_ledger(1)
    assert api.create_amender().reissue_code(codes, row)[0].sequence == 5
    api.create_amender().restore_amendments()
    assert api.ledger.state.amendments.entries[:-1] == expected_amendments
    assert api.restorations == [(2, None), (3, None), (4, None)]


def test_amendment_that_cannot_be_restored_is_reported_and_later_codes_stay_valid(api, codes):
    first, second = codes.find_members(["A1", "A2"])
    api.create_amender().withdraw_code(AmendmentKind.REVOKE, first)
    grant, _ = api.create_amender().reissue_code(codes, second)
    api.recover_ledger(0)
    api.ledger.open_election()
    api.ledger.count_ballots([voter for voter in range(12) if voter != second.voter_index])
    api.create_amender().restore_amendments()
    [amendment] = api.ledger.state.amendments.entries
    assert (amendment.sequence, amendment.public_key) == (1, grant.public_key)
    assert [rejection and "already counted" in rejection for _, rejection in api.restorations] == [
        True,
        None,
    ]


def test_changed_history_is_not_signed(api, codes):
    api.create_amender().withdraw_code(AmendmentKind.REVOKE, *codes.find_members(["A1"]))
    api.history.path.write_text(api.history.path.read_text().replace("revoke", "remove"))
    with pytest.raises(InputError, match="was changed"):
        api.create_amender().restore_amendments()
    assert len(api.ledger.state.amendments.entries) == 1


def test_slower_command_does_not_shorten_the_history(api, codes):
    for row in codes.find_members(["A1", "A2"]):
        api.create_amender().withdraw_code(AmendmentKind.REVOKE, row)
    amendments = api.ledger.state.amendments.entries
    api.history.write_amendments(amendments[:1])
    assert api.history.read_amendments() == amendments
