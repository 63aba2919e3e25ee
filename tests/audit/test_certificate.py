import json
from base64 import b64decode
from random import Random

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from ruvera.audit.certificate import CertifiedOutage, CertifiedRecovery
from ruvera.audit.verify import verify_record
from ruvera.cli.main import main
from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.credentials import generate_credential
from ruvera.election.decision_rules import Rules, VoteBase
from ruvera.election.electorate import Electorate, verify_member_keys
from ruvera.election.entries import TermStarted
from ruvera.election.question import Question
from ruvera.election.receipt import RECEIPT_VERSION, Receipt, verify_receipt
from ruvera.election.result import Tally, build_result
from ruvera.errors import VerificationError
from ruvera.page.certificate_files import write_certificate
from ruvera.page.site import build_site
from ruvera.page.translation import load_english
from tests.support.amendments import append_amendment
from tests.support.elections import ELECTION_ID, create_test_election, replace_question
from tests.support.ledgers import LedgerBuilder
from tests.support.records import RecordWriter, commit_subtotal, create_evidence

ELECTION = create_test_election(5, 12)


def read_page(path):
    """Return the page without the characters that isolate the direction of its values."""
    return path.read_text().replace("\u2068", "").replace("\u2069", "")


def render_with_rules(record_path, counts, rules):
    report = verify_record(record_path)
    manifest = replace_question(report.manifest, rules=rules)
    result = build_result(manifest, Tally(sum(counts), (counts,)), 40)
    certificate = replace(report.certificate, questions=manifest.questions, result=result)
    write_certificate(certificate, record_path)
    return read_page(record_path / "certificate.html")


def write_amended_record(path, *, uses_old_code=False):
    """Reissue the code of voter 0, add voter 12, remove voter 11, and count 0 to 9 and 12."""
    ledger = LedgerBuilder(ELECTION)
    ledger.open_election()
    credentials = list(ELECTION.credentials[1:10])
    for kind, index in (("reissue", 0), ("add", 12)):
        credentials.append(generate_credential(index, Random(index)))
        public_key = credentials[-1].derive_signing_key(ELECTION_ID).public_key
        append_amendment(ledger, kind, voter_index=index, public_key=public_key)
    append_amendment(ledger, "remove", voter_index=11)
    electorate = Electorate(ELECTION.roll, ledger.state.amendments)
    if uses_old_code:
        credentials, electorate = ELECTION.credentials[:10], ELECTION.electorate
    votes = [(credential, 1) for credential in credentials]
    subtotal, evidence = create_evidence(
        ELECTION.manifest, electorate, ledger.state.election_key, votes, ledger.rng
    )
    commit_subtotal(ledger, subtotal, evidence)
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {subtotal.cluster_id: evidence}).write_directory(path)


def run_certificate_command(directory, site_election=ELECTION, options="", translations=()):
    (directory / "site").mkdir()
    urls = [f"https://s{index}.example.org" for index in range(5)]
    for name, data in build_site(site_election.manifest, urls, translations).items():
        (directory / "site" / name).write_bytes(data)
    arguments = f"certificate {directory}/record --output {directory}/out --site {directory}/site"
    return CliRunner().invoke(main, f"{arguments} {options}".split(), catch_exceptions=False)


def test_ballot_under_a_replaced_code_gets_no_certificate(tmp_path):
    write_amended_record(tmp_path / "record", uses_old_code=True)
    with pytest.raises(VerificationError, match=r"evidence of ledger entry .* voter 0\b"):
        verify_record(tmp_path / "record")
    assert run_certificate_command(tmp_path).exit_code == 1
    assert not (tmp_path / "out").exists() and not (tmp_path / "site/final").exists()


def test_site_of_another_election_is_refused(tmp_path):
    write_amended_record(tmp_path / "record")
    result = run_certificate_command(tmp_path, create_test_election(5, 12, seed=1))
    assert result.exit_code == 1 and "has the fingerprint" in result.stderr


def test_site_receives_a_record_that_verifies_and_no_other_file(tmp_path):
    write_amended_record(tmp_path / "record")
    (tmp_path / "record/codes.csv").write_text("private")
    assert run_certificate_command(tmp_path).exit_code == 0
    final_directory = tmp_path / "site/final"
    archive_path = (
        final_directory / json.loads((final_directory / "record.json").read_text())["url"]
    )
    assert verify_record(archive_path).result == verify_record(tmp_path / "record").result
    assert b"private" not in archive_path.read_bytes()


def test_site_links_to_a_record_url_instead_of_a_copy(tmp_path):
    write_amended_record(tmp_path / "record")
    url = "https://example.org/record.zip"
    assert run_certificate_command(tmp_path, options=f"--record-url {url}").exit_code == 0
    assert json.loads((tmp_path / "site/final/record.json").read_text())["url"] == url
    assert not (tmp_path / "site/final/record.zip").exists()


@pytest.mark.parametrize("url", ["javascript:alert(1)", "example.org/a", "https://", "https://["])
def test_invalid_record_url_is_refused(tmp_path, url):
    write_amended_record(tmp_path / "record")
    result = run_certificate_command(tmp_path, options=f"--record-url {url}")
    assert result.exit_code == 1 and "record URL" in result.stderr
    assert not (tmp_path / "out").exists()


def test_static_files_prove_each_key_and_receipt(tmp_path, monkeypatch):
    def read_document(name):
        return json.loads((tmp_path / f"site/final/{name}.json").read_text())

    monkeypatch.setattr("ruvera.audit.publication.VOTERS_PER_FILE", 4)
    write_amended_record(tmp_path / "record")
    assert run_certificate_command(tmp_path).exit_code == 0
    assert read_document("result")["counts"] == [0, 11]
    manifest, counted_voters = ELECTION.manifest, []
    for number in range(4):
        document = read_document(f"voters/{number}")
        voters = dict(enumerate(document["voters"], 4 * number))
        keys = {index: b64decode(item["public_key"]) for index, item in voters.items()}
        assert keys.pop(11, b"") == b""
        grants = msgspec.convert(document["grants"], list[Amended])
        verify_member_keys(manifest, keys, b64decode(document["proof"]), grants)
        for voter_index, item in voters.items():
            if index := item["ledger_index"]:
                entry = read_document(f"entries/{index // 64}")[str(index)]
                entry |= {"index": index, "checkpoint": read_document("checkpoint")}
                proven_entry = msgspec.convert(entry, ProvenEntry)
                verify_receipt(
                    manifest, Receipt(RECEIPT_VERSION, manifest.digest, voter_index, proven_entry)
                )
                counted_voters.append(voter_index)
    assert counted_voters == [*range(10), 12]


@pytest.mark.parametrize(
    ("delay_s", "expected"),
    [(None, "latest end is unknown"), (5, None), (25, "certainly ended by")],
)
def test_page_states_what_the_clocks_left_uncertain(record_path, delay_s, expected):
    certificate = verify_record(record_path).certificate
    max_end_s = delay_s and certificate.grace_ended_at_s + delay_s
    outages = [CertifiedOutage(60, 150, is_uncertain=True)]
    write_certificate(replace(certificate, max_grace_end_s=max_end_s, outages=outages), record_path)
    page = read_page(record_path / "certificate.html")
    assert "(0:01:30), or part of that time" in page
    assert expected in page if expected else "no earlier than stated" not in page


def test_page_states_the_incidents_and_keeps_text_as_text(record_path):
    certificate = verify_record(record_path).certificate
    certificate = replace(
        certificate,
        questions=(Question(text="<script>$questions", options=("<b>", "B", "C")),),
        outages=[CertifiedOutage(60, 150)],
        recoveries=[CertifiedRecovery(7, ["north-1", "east-1"])],
        is_officer_waived=True,
    )
    write_certificate(certificate, record_path)
    page = read_page(record_path / "certificate.html")
    assert "&lt;script&gt;$questions" in page and "<b>" not in page
    assert "00:01:00 UTC to 1970-01-01 00:02:30 UTC (0:01:30)" in page
    assert "ledger entry 7, with the consent of north-1, east-1" in page
    assert "closed the election without the officer" in page
    assert certificate.ledger_root in page and certificate.roll_root in page


def test_percentages_exclude_the_blank_ballots_that_the_rule_excludes(record_path):
    page = render_with_rules(record_path, (12, 11, 11), Rules(abstention_options=(2,)))
    assert "<td>12</td><td>52.17%</td>" in page and "(abstention)</th><td>11</td><td></td>" in page


def test_records_of_different_lengths_give_one_certificate_whose_root_verify_prints(tmp_path):
    ledger = LedgerBuilder(ELECTION)
    ledger.open_election()
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path / "first")
    ledger.append_entry(TermStarted(9, 0))
    RecordWriter(ledger, {}).write_directory(tmp_path / "second")
    first, second = (verify_record(tmp_path / name) for name in ("first", "second"))
    assert first.entry_count < second.entry_count and first.certificate == second.certificate
    output = CliRunner().invoke(main, ["verify", str(tmp_path / "second")]).stdout
    assert f"Ledger ({first.entry_count} entries): {first.certificate.ledger_root}" in output
    assert f" {first.entry_count} ledger entries." in output


def test_verify_ends_with_the_outcome_and_the_verdict_after_the_amendments(tmp_path):
    write_amended_record(tmp_path / "record")
    lines = CliRunner().invoke(main, ["verify", str(tmp_path / "record")]).stdout.splitlines()
    assert lines[2].startswith("Amendment") and '"Option 1" won' in lines[-4]
    assert lines[-2].startswith("The record is valid")


def test_certificate_has_one_quorum_after_amendments(tmp_path):
    rules = Rules(quorum_fraction=(1, 2))
    ledger = LedgerBuilder(create_test_election(5, 12, rules=rules))
    ledger.open_election()
    append_amendment(ledger, "add", voter_index=12, public_key=bytes(32))
    ledger.close_election()
    ledger.decrypt_total()
    RecordWriter(ledger, {}).write_directory(tmp_path)
    certificate = verify_record(tmp_path).certificate
    assert certificate.result.quorum_ballot_count == 7


def test_certificate_has_the_site_languages_the_organization_and_the_time_zone(tmp_path):
    english = load_english()
    messages = english.messages | {"certificate.title": "Ergebnis <amtlich>"}
    german = replace(english, language="de", name="Deutsch", messages=messages)
    write_amended_record(tmp_path / "record")
    options = "--organization Hus&Hem --time-zone Asia/Kolkata"
    translations = [german, english, replace(english, language="qaa", direction="rtl")]
    result = run_certificate_command(tmp_path, options=options, translations=translations)
    assert result.exit_code == 0
    for directory in (tmp_path / "out", tmp_path / "site/final"):
        page = read_page(directory / "certificate.html")
        assert "Ergebnis &lt;amtlich&gt;" in page and "91,67\N{NO-BREAK SPACE}%" in page
        assert "Hus&amp;Hem" in page and "UTC+05:30" in page and "certificate-en.html" in page
        assert "91.67%" in read_page(directory / "certificate-en.html")
        assert 'dir="rtl"' in read_page(directory / "certificate-qaa.html")


def test_machine_translated_certificate_says_so(tmp_path):
    write_amended_record(tmp_path / "record")
    result = run_certificate_command(tmp_path, options="--translation sv --translation en")
    assert "Svenska is machine-translated" in result.stderr
    assert "maskinöversatta" in read_page(tmp_path / "out/certificate.html")
    assert "machine-translated" not in read_page(tmp_path / "out/certificate-en.html")


def test_result_precedes_a_long_question(record_path):
    certificate = verify_record(record_path).certificate
    question = replace(certificate.questions[0], text="word " * 999 + "end")
    write_certificate(replace(certificate, questions=(question,)), record_path)
    before, _, after = read_page(record_path / "certificate.html").partition("Most votes")
    assert before.count("word ") == 60 and question.text in after


@pytest.mark.parametrize(
    ("changes", "texts"),
    [
        ({"required_fraction": (6667, 10000)}, ["did not pass", "66.667%", "Votes needed: 17"]),
        ({"required_fraction": (1, 1)}, ["did not pass", "needs all of the votes"]),
        ({"is_strict": True}, ["did not pass", "more than 2/3 of the votes", "needed: 17"]),
        ({"base": VoteBase.MEMBERS}, ["votes of 16 of 40 members", "2/3 of all members", "d: 27"]),
        ({"quorum_fraction": (5, 8)}, ["below the quorum", "24 of 40", "quorum of 25 ballots"]),
    ],
)
def test_page_explains_the_decision(record_path, changes, texts):
    rules = replace(Rules(motion_option=0, required_fraction=(2, 3)), **changes)
    page = render_with_rules(record_path, (16, 8, 0), rules)
    assert [text for text in texts if text not in page] == []


def test_exactly_half_of_all_ballots_is_not_called_a_tie(record_path):
    rules = Rules(
        motion_option=0,
        required_fraction=(1, 2),
        is_strict=True,
        base=VoteBase.BALLOTS,
        abstention_options=(2,),
    )
    page = render_with_rules(record_path, (10, 6, 4), rules)
    assert "That is exactly half. Votes needed: 11." in page and " tie" not in page


def test_motion_without_a_vote_is_not_said_to_pass_on_a_tie(record_path):
    page = render_with_rules(
        record_path, (0, 0, 0), Rules(motion_option=0, required_fraction=(1, 2))
    )
    assert "did not pass" in page and "No vote was counted" in page and " tie" not in page


def test_lost_evidence_is_certified_as_unverified_and_is_never_valid(record_path, tmp_path):
    path = record_path / "evidence.jsonl"
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    lines[1]["evidence"] = ""
    path.write_text("".join(f"{json.dumps(line)}\n" for line in lines))
    index = lines[1]["ledger_index"]
    warning = f"lacks the proofs of 12 ballots (ledger entries {index})"
    with pytest.raises(VerificationError, match=f"evidence of ledger entry {index} is lost"):
        verify_record(record_path)
    result = CliRunner().invoke(main, ["verify", str(record_path)])
    assert result.exit_code == 3 and warning in result.stdout and "is valid" not in result.stdout
    result = CliRunner().invoke(main, f"certificate {record_path} --output {tmp_path}/out".split())
    assert result.exit_code == 0 and warning in result.stdout
    assert warning in read_page(tmp_path / "out/certificate.html")
    document = json.loads((tmp_path / "out/certificate.json").read_text())
    assert document["unverified_subtotals"] == [{"ledger_index": index, "ballot_count": 12}]


def test_equal_labels_in_a_translation_remove_no_row(record_path):
    english = load_english()
    keys = ("outages", "recoveries", "member_list", "roll")
    messages = english.messages | {f"certificate.{key}": "Liste" for key in keys}
    german = replace(english, language="de", messages=messages)
    write_certificate(verify_record(record_path).certificate, record_path, [english, german])
    expected_row_count = read_page(record_path / "certificate.html").count("<dt>")
    assert read_page(record_path / "certificate-de.html").count("<dt>") == expected_row_count


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("--output {}/site/final", "--output must be outside"),
        ("--time-zone +01:00:30", "+01:00"),
        ("--organization \udce5", "not text"),
    ],
)
def test_unusable_option_is_refused_with_its_cause(tmp_path, options, expected_text):
    write_amended_record(tmp_path / "record")
    result = run_certificate_command(tmp_path, options=options.format(tmp_path))
    assert result.exit_code == 1 and expected_text in result.stderr


def test_page_does_not_attribute_a_pause_to_outages_alone(record_path):
    """The ticks of a backlog's pause equal those of an outage."""
    certificate = verify_record(record_path).certificate
    end_s = certificate.closes_at_s + certificate.grace_s + 90
    write_certificate(replace(certificate, grace_ended_at_s=end_s, outages=[]), record_path)
    page = read_page(record_path / "certificate.html")
    assert "Outages or overload paused the grace for 0:01:30." in page
