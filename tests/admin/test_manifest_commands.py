import json
import shutil
import ssl
import tomllib
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from ruvera.admin.officer_key import load_officer_key
from ruvera.election.decision_rules import Rules
from ruvera.election.identity import find_server_index, load_identity
from ruvera.election.manifest import load_manifest
from ruvera.election.result import Tally, build_result
from ruvera.election.roll import Roll
from tests.admin.scripted_election import FIRST
from tests.end_to_end.commands import run_ruvera

CREATE_COMMAND = (
    "manifest create election.toml --inventory inventory.toml --public-keys public "
    "--election election"
)
NOW_S = datetime(2030, 2, 1, tzinfo=UTC).timestamp()


@pytest.fixture(autouse=True)
def key_fingerprints(run_command, monkeypatch):
    """Import the example roll, generate all keys, and return their fingerprints."""
    monkeypatch.setattr("ruvera.cli.manifest.time", SimpleNamespace(time=lambda: NOW_S))
    run_command("roll import members.csv --election election --codes codes.csv")
    Path("public").mkdir()
    fingerprints = []
    inventory = tomllib.loads(Path("inventory.toml").read_text())
    for server in inventory["servers"]:
        name = server["name"]
        result = run_command(f"keys generate --name {name} --host {server['host']} --keys {name}")
        fingerprints.append(result.stdout.split()[2])
        shutil.copy(f"{name}/public-keys.json", f"public/{name}.json")
    return fingerprints + [
        generate_trustee_keys(run_command, name) for name in inventory["trustees"]
    ]


def generate_trustee_keys(run_command, name):
    """Return the fingerprint of the new keys."""
    result = run_command(f"trustee generate-keys --name {name} --keys {name}")
    shutil.copy(f"{name}/public-keys.json", f"public/{name}.json")
    return result.stdout.split()[2]


def edit_file(file_name, old, new):
    text = Path(file_name).read_text()
    assert old in text
    Path(file_name).write_text(text.replace(old, new))


def test_manifest_freezes_the_example_files(run_command, key_fingerprints):
    assert run_command(CREATE_COMMAND).stderr == ""
    manifest = load_manifest(Path("election"))
    assert manifest.options == ("Yes", "No", "Blank vote")
    assert manifest.opens_at_s == datetime(2030, 3, 1, 7, tzinfo=UTC).timestamp()
    assert manifest.questions[0].rules == Rules(
        motion_option=0,
        required_fraction=(1, 2),
        is_strict=True,
        abstention_options=(2,),
        quorum_fraction=(1, 5),
    )
    assert manifest.organization == "Example Housing Federation"
    assert manifest.time_zone == "Europe/Stockholm"
    assert [server.region for server in manifest.servers] == [0, 0, 1, 1, 2, 2, 3, 3]
    assert find_server_index(manifest, load_identity(Path("east-1"))) == 2
    output = run_command("manifest show --election election").stdout
    assert all(text in output for text in (*key_fingerprints, manifest.digest.hex()))
    assert "already exists" in run_command(CREATE_COMMAND, 1).stderr


def test_summary_shows_what_was_understood_of_each_question(run_command):
    output = run_command(CREATE_COMMAND.replace("election.toml", "annual-meeting.toml")).stdout
    expected_lines = [
        "Question 1 [sv]: Fastställs bokslutet?",
        "  Read the annual report <https://example.org/report.pdf> before you vote.",
        "  Majority: 'For' needs more than 2/3 of the votes; blank answers count only as turnout",
        "  Quorum: 6 ballots of 12 members (50.0%)",
        "  - None of the above (a vote that elects nobody)",
        "  Answer: 1 to 3 options, or only 'Blank vote'",
        "  Order: the candidates are shuffled for each member",
        "Ballot size: 13 of 128 slots",
    ]
    assert [line for line in expected_lines if line not in output.splitlines()] == []
    assert len(load_manifest(Path("election")).questions) == 4


def test_motion_option_follows_its_label(run_command):
    edit_file("election.toml", '["Yes", "No"]', '["Blank vote", "No", "Yes"]')
    run_command(CREATE_COMMAND)
    manifest = load_manifest(Path("election"))
    assert manifest.options[manifest.questions[0].rules.motion_option] == "Yes"
    assert manifest.options[-1] == "Blank vote" and manifest.questions[
        0
    ].rules.abstention_options == (2,)


def test_tolerated_losses_are_stated(run_command):
    edit_file("inventory.toml", 'region = "east"', 'region = "north"')
    result = run_command(CREATE_COMMAND)
    assert (
        "Servers: 8. Voting and the count need 5, so 3 may be lost.\n"
        "Regions that may be lost: any one of 'south', 'west'\n"
        "After a restart of most servers, 6 must return.\n"
    ) in result.stdout
    assert "region 'north' has 4 of 8 servers" in result.stderr


def test_region_is_judged_by_the_quorum_and_not_by_a_majority(run_command):
    lines = Path("inventory.toml").read_text().splitlines()
    Path("inventory.toml").write_text("\n".join([*lines[: lines.index("servers = [") + 6], "]"]))
    result = run_command(CREATE_COMMAND)
    assert (
        "need 4, so 1 may be lost.\nRegions that may be lost: any one of 'south'" in result.stdout
    )
    assert "region 'north' has 2 of 5" in result.stderr and "two of the 5 servers" in result.stderr


def test_time_zone_defaults_to_the_offset_of_the_closing_time(run_command):
    edit_file("election.toml", "time_zone", "# time_zone")
    assert "Closes: 2030-03-02 08:00:00 UTC+01:00" in run_command(CREATE_COMMAND).stdout


@pytest.mark.parametrize(
    ("file_name", "old", "new", "message"),
    [
        ("election.toml", "01T08:00:00+01:00", "01T08:00:00", "opens_at has no UTC offset"),
        ("election.toml", "01T08:00:00+01:00", "01", "opens_at"),
        ("election.toml", "03-02", "02-02", "is not after opens_at"),
        ("election.toml", "2030", "2029", "is in the past"),
        ("election.toml", "2030-03-01", "2029-03-01", "opens_at (2029-03-01 08:00:00+01:00) is in"),
        ("election.toml", '"No"]', '"No", "Abstain"]', "role of the options ['No', 'Abstain']"),
        ("election.toml", '"No"]', '"No", "Onthouding"]', "state the role of the options"),
        ("election.toml", '"No"]', '"No", "Later"]\nagainst_options = ["No"]', "options ['Later']"),
        ("election.toml", '"simple"', '"5/4"', "a fraction over 0 and up to 1"),
        ("election.toml", '"simple"', '"1/0"', "a fraction over 0 and up to 1"),
        ("election.toml", '"simple"', '"fraction"', "a fraction over 0 and up to 1"),
        ("election.toml", "tie =", "grace_s = 0\ntie =", "grace_s is 0"),
        ("election.toml", "tie =", "malicious_server_count = 2\ntie =", "tolerate 0 to 1"),
        ("inventory.toml", '"west-1"', '"North-1"', "differ only in case"),
        ("election.toml", "quorum_percent", "quorum", "unknown field `quorum`"),
        ("election.toml", "percent = 20", "percent = 120", "expected 0 to 100"),
        ("election.toml", "percent = 20", "percent = nan", "expected 0 to 100"),
        ("election.toml", '"simple"', '"most"', "expected one of ['simple', 'absolute'"),
        ("election.toml", '"simple"', '"plurality"', "do not apply"),
        ("election.toml", 'motion_option = "Yes"', "", "motion_option must be"),
        ("election.toml", '"Yes", "No"', '"Yes"', "at least 2"),
        ("election.toml", '"No"]', '"No]', "line 2"),
        ("election.toml", '"No"', "“No”", "“No”]'; write text in"),
        ("election.toml", '"No"', r'"Yes\u200b"', "options must be distinct"),
        ("election.toml", '"No"', r'"S\u00ed", "Si\u0301"', "options must be distinct"),
        ("election.toml", '"No"', r'"\u202eseY"', "option number 2 contains the control"),
        ("election.toml", '"No"', r'"No\u001b[2J"', "option number 2 contains the control"),
        pytest.param("election.toml", '"No"', f'"{"x" * 501}"', "at most 500", id="long-option"),
        ("election.toml", "2030-03-02T08:00:00+01", "9999-12-31T23:00:00-05", "the year 9999"),
        ("election.toml", "question", "version = 2\nquestion", "version is 2"),
        ("election.toml", "question", "Question", "the keys are question, options, opens_at"),
        ("election.toml", "percent = 20", "percent = 5%", "example is quorum_percent = 20"),
        ("election.toml", "percent = 20", "percent = true", "example is quorum_percent = 20"),
        ("election.toml", "percent = 20", "percent = 33.33", 'write "1/3" if that is meant'),
        ("election.toml", '"simple"', '"66.67%"', '"2/3" if that is meant, or "6667/10000"'),
        ("election.toml", '"simple"', '"66,6 % of all members"', 'write "2/3" if'),
        ("election.toml", '"simple"', '"67%"', '"2/3" if that is meant, or "67/100"'),
        ("election.toml", '"simple"', '"83.33%"', 'write "5/6" if'),
        ("election.toml", "Stockholm", "Nowhere", "expected a name such as Europe/Stockholm"),
        ("election.toml", "2030-03-02", "2030-04-02", "then has the UTC offset +0200"),
        ("election.toml", "tie =", 'against_options = ["Yes"]\ntie =', "in both motion_option"),
        ("election.toml", "tie =", 'against_options = ["Nee"]\ntie =', "has 'Nee', expected one"),
        ("election.toml", '"Blank vote"', "true", 'example is blank_option = "Blank vote"'),
        ("election.toml", '"Yes", "No"', "1, 2", "example is options = ["),
        ("election.toml", "closes_at", "# closes_at", "example is closes_at = 2030"),
        pytest.param("election.toml", "tie", " " * 2**20 + "tie", "exceeds", id="large-file"),
        ("inventory.toml", 'region = "east"', "region = 1", 'example is region = "north"'),
        ("inventory.toml", 'region = "east"', 'region = "North "', "use one spelling"),
        ("inventory.toml", "north-2.example", "north-1.example", "is used by north-1 and"),
        ("inventory.toml", "west-1.example", "west-9.example", "generated for the host"),
        ("inventory.toml", '"west-1"', '"west-3"', "west-3.json is missing"),
        ("inventory.toml", '"west-1"', '"../west-1"', "server name '../west-1'"),
        ("public/west-1.json", "BEGIN CERTIFICATE", "BEGIN", "west-1.json"),
    ],
)
def test_invalid_input_is_refused_without_output(run_command, file_name, old, new, message):
    edit_file(file_name, old, new)
    assert message in run_command(CREATE_COMMAND, 1).stderr
    assert not Path("election/manifest.json").exists()


@pytest.mark.parametrize("template", ["{own}{other}", "comment\n{own}", "{own}comment\n"])
def test_certificate_with_additional_content_is_refused(run_command, template):
    own, other = (load_identity(Path(name)).certificate for name in ("north-1", "west-1"))
    certificate = template.format(own=own, other=other)
    edit_file("public/north-1.json", json.dumps(own), json.dumps(certificate))
    assert "north-1.json: certificate must be exactly one" in run_command(CREATE_COMMAND, 1).stderr
    assert not Path("election/manifest.json").exists()


def test_certificate_with_an_invalid_version_is_refused(run_command):
    certificate = load_identity(Path("north-1")).certificate
    der = ssl.PEM_cert_to_DER_cert(certificate)
    der = der.replace(b"\xa0\x03\x02\x01\x02", b"\xa0\x03\x02\x01\x07", 1)
    edit_file("public/north-1.json", *map(json.dumps, (certificate, ssl.DER_cert_to_PEM_cert(der))))
    assert "north-1.json: 7 is not a valid X509 version" in run_command(CREATE_COMMAND, 1).stderr


def test_certificate_that_openssl_cannot_parse_is_refused(run_command):
    certificate = load_identity(Path("north-1")).certificate
    # The first occurrence is the issuer's name. Tag 0x0c is UTF8String, and 0x04 is OCTET STRING.
    der = ssl.PEM_cert_to_DER_cert(certificate).replace(b"\x0c\x07north-1", b"\x04\x07north-1", 1)
    edit_file("public/north-1.json", *map(json.dumps, (certificate, ssl.DER_cert_to_PEM_cert(der))))
    assert "north-1.json: OpenSSL cannot load" in run_command(CREATE_COMMAND, 1).stderr


@pytest.mark.parametrize("text", ["four-fifths", "Four fifths", "4/5", "8 / 10", "80%", "80.0 %"])
def test_any_fraction_can_be_the_majority(run_command, text):
    edit_file("election.toml", '"simple"\ntie = "reject"', f'"{text}"')
    assert "Majority: 'Yes' needs at least 4/5 of the votes" in run_command(CREATE_COMMAND).stdout
    assert load_manifest(Path("election")).questions[0].rules.required_fraction == (4, 5)


@pytest.mark.parametrize(
    ("text", "description"),
    [
        ("100%", "all the votes; blank answers count only as turnout"),
        ("55%", "at least 11/20 of the votes"),
        ("6667/10000", "at least 6667/10000 of"),
        ("2/3 of all members", "at least 2/3 of all members; members who abstain"),
        ("Majority of all members", "more than half of all members;"),
    ],
)
def test_majority_is_described(run_command, text, description):
    edit_file("election.toml", '"simple"\ntie = "reject"', f'"{text}"')
    assert f"Majority: 'Yes' needs {description}" in run_command(CREATE_COMMAND).stdout


@pytest.mark.parametrize(
    ("statement", "role", "expected_decision"),
    [
        ('abstention_options = ["Onthouding"]', "counts only as turnout", "passed"),
        ('against_options = ["No", "Onthouding"]', "counts against the motion", "rejected"),
    ],
)
def test_stated_role_decides_how_an_option_counts(run_command, statement, role, expected_decision):
    edit_file("election.toml", '"No"]', f'"No", "Onthouding"]\n{statement}')
    assert f"- Onthouding ({role})" in run_command(CREATE_COMMAND).stdout
    result = build_result(load_manifest(Path("election")), Tally(12, ((5, 3, 3, 1),)), 12)
    assert result.outcome.decision.value == expected_decision


def test_abstention_cannot_win_a_plurality_vote(run_command):
    edit_file("election.toml", '["Yes", "No"]', '["None", "A", "B"]')
    edit_file("election.toml", 'motion_option = "Yes"', 'abstention_options = ["None"]')
    edit_file("election.toml", '"simple"\ntie = "reject"', '"plurality"')
    run_command(CREATE_COMMAND)
    result = build_result(load_manifest(Path("election")), Tally(12, ((7, 2, 3, 0),)), 12)
    assert result.outcome.winning_option == 2


def test_plurality_vote_needs_a_statement_of_the_options_that_cannot_win(run_command):
    edit_file("election.toml", '["Yes", "No"]', '["A", "B", "Onthouding"]')
    edit_file("election.toml", 'motion_option = "Yes"', "")
    edit_file("election.toml", '"simple"\ntie = "reject"', '"plurality"')
    assert "'B', 'Onthouding'] cannot win" in run_command(CREATE_COMMAND, 1).stderr
    assert not Path("election/manifest.json").exists()
    edit_file("election.toml", '"plurality"', '"plurality"\nabstention_options = []')
    assert "- Onthouding (can win)" in run_command(CREATE_COMMAND).stdout


def test_manifest_has_the_officer_key_member_list_digest_and_settings(run_command):
    edit_file("election.toml", "tie =", "grace_s = 60\nmalicious_server_count = 0\ntie =")
    assert "legal deadline is 2030-03-02 08:01:00 UTC+01:00" in run_command(CREATE_COMMAND).stdout
    manifest, key_path = load_manifest(Path("election")), Path("election-officer-key.json")
    assert (manifest.grace_s, manifest.fault_limit) == (60, 0)
    assert manifest.help_contact == "help@example.org"
    assert manifest.member_list_digest.hex() in run_command("roll check members.csv").stdout
    assert load_officer_key(key_path, manifest).public_key == manifest.officer_key
    assert key_path.stat().st_mode & 0o777 == 0o600
    Path("election/manifest.json").unlink()
    run_command(CREATE_COMMAND)
    assert load_manifest(Path("election")) == manifest


def test_officer_key_is_never_written_to_the_public_directory(run_command):
    result = run_command(f"{CREATE_COMMAND} --officer-key election/key.json", 1)
    assert "must be outside the election directory" in result.stderr


def test_member_list_digest_of_another_import_is_refused(run_command):
    run_command("roll import members.csv --election other --codes other.csv")
    shutil.copy("other/roll.bin", "election")
    assert "different imports" in run_command(CREATE_COMMAND, 1).stderr


def test_all_missing_key_files_are_named(run_command):
    for name in ("north-2", "west-1"):
        Path(f"public/{name}.json").unlink()
    error = run_command(CREATE_COMMAND, 1).stderr
    assert "north-2.json is missing" in error and "west-1.json is missing" in error


def test_public_keys_of_another_server_are_refused(run_command):
    shutil.copy("public/east-1.json", "public/west-1.json")
    assert "not for the name 'west-1'" in run_command(CREATE_COMMAND, 1).stderr


@pytest.mark.parametrize(
    ("percent", "expected_count"),
    [("7", 70), ("16.1", 161), ("0.01", 1), ('"1/3"', 334), ('"5%"', 50)],
)
def test_quorum_has_no_floating_point_error(run_command, percent, expected_count):
    edit_file("election.toml", "percent = 20", f"percent = {percent}")
    Path("members.csv").write_text("member_id\n" + "\n".join(map(str, range(1000))))
    run_command("roll import members.csv --election large --codes large.csv")
    run_command(f"{CREATE_COMMAND} --election large")
    assert load_manifest(Path("large")).questions[0].rules.compute_quorum(1000) == expected_count


def test_missing_file_is_named(run_command):
    Path("election/roll.bin").unlink()
    expected_error = "Error: election/roll.bin: No such file or directory\n"
    assert run_command(CREATE_COMMAND, 1).stderr == expected_error


def test_public_keys_saved_on_windows_give_the_same_fingerprint(run_command, key_fingerprints):
    path = Path("public/east-1.json")
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert key_fingerprints[2] in run_command(CREATE_COMMAND).stdout


def test_secret_key_file_is_reported_as_disclosed(run_command):
    shutil.copy("east-1/secret-keys.json", "public/east-1.json")
    assert "operator of east-1 to generate new keys" in run_command(CREATE_COMMAND, 1).stderr


def test_mistyped_ip_address_is_refused(run_command):
    result = run_command("keys generate --name a --host 192.0.2.300 --keys a", 1)
    assert "not a DNS name or an IP address" in result.stderr


def test_question_is_escaped_for_a_terminal_that_lacks_its_characters(run_command, monkeypatch):
    edit_file("election.toml", "Should", r"\u0141ukasz: should")
    run_command(CREATE_COMMAND)
    monkeypatch.setenv("PYTHONIOENCODING", "latin-1")
    assert r"\u0141ukasz" in run_ruvera(Path(), "manifest show --election election")


def test_keys_are_generated_in_the_root_of_an_empty_volume(run_command):
    Path("volume/lost+found").mkdir(parents=True)
    command = "keys generate --name a --host a.example.org --keys volume"
    run_command(command)
    assert "is not empty" in run_command(command, 1).stderr


def test_second_election_on_an_amended_roll_is_refused(run_command, election):
    command = CREATE_COMMAND.replace("--election election", f"--election {FIRST}/next")
    shutil.copytree("roll", f"{FIRST}/next")
    election.run_command("amend extend 2100-01-01T12:00Z --yes")
    run_command(command)
    Path(FIRST, "next/manifest.json").unlink()
    election.run_command("amend reissue A1")
    assert "revoked codes would work again" in run_command(command, 1).stderr
    shutil.copytree("election", f"{FIRST}/next", dirs_exist_ok=True)
    run_command(command)


def test_roll_gets_no_second_manifest_after_the_opening_time(run_command, monkeypatch):
    run_command(CREATE_COMMAND)
    opens_at_s = load_manifest(Path("election")).opens_at_s
    Path("election/manifest.json").unlink()
    monkeypatch.setattr("ruvera.cli.manifest.time", SimpleNamespace(time=lambda: opens_at_s))
    assert "one election only" in run_command(CREATE_COMMAND, 1).stderr
    Path("election/roll-source.json").rename("source.json")
    assert "needs its own import" in run_command(CREATE_COMMAND, 1).stderr
    assert not Path("election/manifest.json").exists()
    Path("source.json").rename("election/roll-source.json")
    run_command(f"{CREATE_COMMAND} --never-opened")


def test_history_of_an_earlier_release_does_not_block_a_new_election(run_command):
    Path(f"amendments-{'0' * 16}.json").write_text(json.dumps({"version": 2, "roll_root": ""}))
    run_command(CREATE_COMMAND)
    assert load_manifest(Path("election")).election_id == Roll.open(Path("election")).election_id


def test_browser_url_of_the_inventory_is_the_default_of_the_page(run_command):
    run_command(CREATE_COMMAND)
    assert load_manifest(Path("election")).requires_browser_certificates
    run_command("page build --election election --output site")
    assert "wss://east-1.tally.example.org:8443/v1/vote" in Path("site/index.html").read_text()


def test_browser_url_must_differ_from_the_pinned_host(run_command):
    edit_file("inventory.toml", "{name}.tally.example.org", "{host}")
    assert "use another DNS name" in run_command(CREATE_COMMAND, 1).stderr


def test_summary_says_what_the_trustees_tolerate(run_command, key_fingerprints):
    result = run_command(CREATE_COMMAND)
    expected_texts = [
        "Trustees: 4. Counting deposited ballots needs 3, so 1 may be lost.",
        "Malicious trustees tolerated: 1.",
        "Grace: 260 s",
        "the keys of 5 servers, together with 2 trustees or 9 voters",
        *key_fingerprints,
    ]
    assert [text for text in expected_texts if text not in result.stdout] == []
    assert result.stderr == ""


def test_threshold_of_all_trustees_causes_a_warning(run_command):
    edit_file("inventory.toml", '"david"]', '"david"]\ntrustee_threshold = 4')
    assert "the loss of any one trustee" in run_command(CREATE_COMMAND).stderr


def test_unsafe_trustee_threshold_is_refused(run_command):
    edit_file("inventory.toml", '"david"]', '"david", "eva"]\ntrustee_threshold = 3')
    generate_trustee_keys(run_command, "eva")
    assert "5 trustees need 4 to 5" in run_command(CREATE_COMMAND, 1).stderr


@pytest.mark.parametrize(
    ("source", "message"),
    [
        ("ben/public-keys.json", "generated for 'ben', not for 'anna'"),
        ("anna/trustee-secret-keys.json", "must never leave their machine"),
        ("north-1/public-keys.json", "malformed trustee key file public/anna.json"),
    ],
)
def test_wrong_trustee_key_file_is_refused(run_command, source, message):
    shutil.copy(source, "public/anna.json")
    assert message in run_command(CREATE_COMMAND, 1).stderr


def test_trustee_run_records_its_election_in_the_key_directory(run_command, monkeypatch):
    run_command(CREATE_COMMAND)
    monkeypatch.setattr("ruvera.cli.trustee.run_trustee_process", lambda *_: None)
    run_command("trustee run --election election --keys anna --data data")
    output = run_command("trustee erase-keys --keys anna --cancelled", 1, stdin="n\n").output
    assert f"election {load_manifest(Path('election')).digest.hex()[:16]}" in output


def test_trustee_refuses_other_keys_and_erases_its_own_only_on_request(run_command):
    run_command(CREATE_COMMAND)
    run_command("trustee generate-keys --name anna --keys other")
    for keys, message in ("other", "not belong to any trustee"), ("north-1", "is missing"):
        command = f"trustee run --election election --keys {keys} --data data"
        assert message in run_command(command, 1).stderr
    assert "not empty" in run_command("trustee generate-keys --name anna --keys anna", 1).stderr
    run_command("trustee erase-keys --keys anna", 2)
    run_command("trustee erase-keys --keys anna --cancelled", 1, stdin="n\n")
    assert Path("anna/trustee-secret-keys.json").exists()
    run_command("trustee erase-keys --keys anna --cancelled", stdin="y\n")
    assert not Path("anna/trustee-secret-keys.json").exists()
