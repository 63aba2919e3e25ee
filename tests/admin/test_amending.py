"""A member's amendment is one step, which acts on the right member or on nobody."""

import errno
import fcntl
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from ruvera.admin.amendment_session import AmendmentSession
from ruvera.admin.officer_key import compute_member_tag
from ruvera.client.api import ApiError, UnreachableError
from ruvera.crypto.signing import SigningKey
from ruvera.election.credentials import parse_code
from ruvera.election.roll import Roll
from tests.admin.scripted_election import FIRST, SECOND, ScriptedElection
from tests.support.amendments import append_amendment
from tests.support.elections import OFFICER_KEY, create_test_election

AMENDMENTS_PATH = Path(FIRST, "codes-amendments.csv")
EVA = "--name 'Eva Berg' --email eva@example.org"
KIM = "--name 'Kim Lind' --email kim@example.org"


@pytest.fixture
def create_election(run_command, monkeypatch):
    """Return a function that starts an election of ten members in `row_format`, and `last_rows`."""

    def start_election(header, row_format, last_rows="", options=""):
        rows = "".join(f"{row_format.format(number)}\n" for number in range(10))
        Path("members.csv").write_text(f"{header}\n{rows}{last_rows}")
        return ScriptedElection(run_command, monkeypatch, f"--eligible all {options}")

    return start_election


def create_rejection_hook(code):
    def raise_rejection(_amendment):
        raise ApiError(409, code, code)

    return raise_rejection


def is_locked(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False


def test_rejection_needs_more_than_f_servers(election):
    election.submission_hooks = [create_rejection_hook("voter_counted")]
    assert "Amendment 1" in election.run_command("amend revoke A1").stdout
    election.submission_hooks = [create_rejection_hook("voter_counted")] * 2
    assert "it stands" in election.run_command("amend reissue A2", 1).stderr
    assert election.get_code("roll lookup A2") == election.imported_codes["A2"]


def test_reissue_waits_for_a_reservation_and_follows_a_concurrent_amendment(election):
    election.submission_hooks = [
        *[create_rejection_hook("voter_reserved")] * 6,
        lambda _: append_amendment(election.ledger, "extend", closes_at_s=5_000_000_000),
    ]
    code = election.get_code("amend reissue A1")
    assert len(election.log.entries) == 2 and election.is_working(code)
    assert election.get_code("roll lookup A1") == code
    assert AMENDMENTS_PATH.stat().st_mode & 0o777 == 0o600


def test_reissue_corrects_the_email_and_keeps_the_other_columns(create_election):
    election = create_election("member_id,name,email,flat", "{0},Ann,old{0}@example.org,=7")
    for option in ("--email new@example.org", ""):
        election.run_command(f"amend reissue 1 {option}")
        output = election.run_command("helpdesk lookup new@example.org").stdout
        assert output.startswith("member_id: 1\nname: Ann\nemail: new@example.org\nflat: =7\n")
        election.run_command("helpdesk lookup old1@example.org", 1)


def test_reissue_starts_a_new_line_in_an_edited_amendments_file(election):
    codes = {}
    for member_id in ("A1", "A2"):
        codes[member_id] = election.get_code(f"amend reissue {member_id}")
        AMENDMENTS_PATH.write_bytes(AMENDMENTS_PATH.read_bytes().rstrip())
    assert {item: election.get_code(f"roll lookup {item}") for item in codes} == codes


def test_commit_without_a_proof_is_not_believed(election, monkeypatch):
    def list_without_commit(amendment):
        election.uncommitted_amendments = [amendment]
        raise TimeoutError

    monkeypatch.setattr("ruvera.cli.amend.MEMBER_TIMEOUT_S", 0.2)
    election.submission_hooks = [list_without_commit]
    assert "is not confirmed" in election.run_command("amend add N1", 1).stderr
    assert not AMENDMENTS_PATH.exists()


@pytest.mark.parametrize("computer", [FIRST, SECOND])
def test_repetition_after_a_lost_response_adds_the_member_once(election, monkeypatch, computer):
    def commit_without_response(amendment):
        election.ledger.append_entry(amendment)
        raise TimeoutError

    monkeypatch.setattr("ruvera.cli.amend.MEMBER_TIMEOUT_S", 0)
    election.submission_hooks = [commit_without_response]
    assert "repeating the command is safe" in election.run_command("amend add N1", 1).stderr
    option = "--same-person" if computer == SECOND else ""
    assert election.is_working(election.get_code(f"amend add N1 {option}", computer))
    assert len(election.log.entries) == 1


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ("revoke A1 --codes codes.csv", "not the codes file that the import of this election"),
        ("extend 2100-01-01T12:00", "with a UTC offset"),
        ("extend 2001-01-01T12:00Z", "must be in the future"),
        ("extend 2100-01-01T12:00Z", "other-officer-key.json is missing"),
    ],
)
def test_invalid_command_is_refused_before_any_request(run_command, arguments, message):
    run_command("roll import members.csv --election election --codes codes.csv")
    create_test_election(5, 12).write(Path("other"))
    assert message in run_command(f"amend {arguments} --election other", 1).stderr


def test_part_of_another_import_is_refused(run_command, monkeypatch):
    monkeypatch.setattr("ruvera.admin.csv_output.MAX_ROWS_PER_FILE", 10)
    election = ScriptedElection(run_command, monkeypatch)
    run_command("roll import members.csv --election other --codes codes.csv")
    shutil.copy("codes-part2.csv", FIRST)
    assert "codes-part2.csv is not" in election.run_command("amend remove A12", 1).stderr


def test_rows_of_another_election_on_the_same_roll_select_nobody(election):
    election.run_command("amend add ANNA")
    election.run_command("amend reissue A1")
    election.start_election("Second question?")
    code = election.get_code("amend add BORIS")
    for kind in ("reissue", "revoke", "remove"):
        assert "lacks the member's addition" in election.run_command(f"amend {kind} ANNA", 1).stderr
    assert "voted: unknown" in election.run_command("helpdesk lookup ANNA").stdout
    assert "no (code: issued for another" in election.run_command("helpdesk lookup A1").stdout
    for command in ("amend add ANNA", "amend reissue ANNA", "amend reissue A1"):
        assert election.is_working(election.get_code(command))
    assert election.is_working(code)


def test_corrected_address_is_not_added_to_a_list_keyed_by_address(create_election):
    election = create_election("name,email", "Person{0},p{0}@example.org")
    election.run_command("amend reissue p1@example.org --email moved@example.org")
    for command in ("roll lookup", "amend add"):
        assert "'p1@example.org'" in election.run_command(f"{command} moved@example.org", 1).stderr
    assert "email: new@example.org" in election.run_command("amend add new@example.org").stdout


def test_addition_is_compared_by_street_and_by_an_earlier_address(create_election):
    election = create_election(
        "member_id,name,email,street", "M{0},Ann,,Elm Road {0}", "M77,Eva Berg,eva@example.org,"
    )
    election.run_command("amend reissue M77 --email moved@example.org")
    for options in (EVA, "--name ANN --column 'street=elm road 3'"):
        assert "resembles the member" in election.run_command(f"amend add N1 {options}", 1).stderr
    election.run_command(f"amend add N1 {EVA} --allow-similar")
    assert "already a member" in election.run_command("amend add n1 --allow-similar", 1).stderr


def test_addition_is_checked_again_after_a_concurrent_one(election):
    def add_on_second_computer(_amendment):
        with ThreadPoolExecutor() as executor:
            executor.submit(election.run_command, f"amend add N77 {EVA}", 0, SECOND).result()

    election.submission_hooks = [add_on_second_computer]
    assert "may be the same person" in election.run_command(f"amend add N1 {EVA}", 1).stderr
    assert "is not in" in election.run_command("roll lookup N1", 1).stderr
    assert election.is_working(election.get_code(f"amend add n77 {EVA}"))
    assert "resembles the member" in election.run_command(f"amend add N1 {EVA}", 1).stderr
    assert len(election.log.entries) == 1


def test_case_sensitive_id_selects_no_other_member(create_election):
    election = create_election("member_id", "A{0}", options="--case-sensitive-ids")
    for command in ("roll lookup", "amend remove", "amend reissue"):
        assert "it has 'A7'" in election.run_command(f"{command} a7", 1).stderr
    assert election.get_code("amend add a7") == election.get_code("roll lookup a7")
    assert election.is_working(election.get_code("roll lookup A7"))


def test_member_who_is_added_again_in_another_case_has_one_row(election):
    election.run_command("amend remove A1")
    code = election.get_code("amend add a1")
    assert election.get_code("roll lookup A1") == code
    election.run_command("amend remove A1", computer=SECOND)
    assert not election.is_working(code)
    assert election.run_command("amend list").stdout.count("member_id A1.") == 3


def test_other_spelling_of_a_removed_member_is_named(election):
    election.run_command("amend remove A1")
    assert "the former member 'A1'" in election.run_command("amend add A01", 1).stderr
    election.run_command("amend add A01 --allow-similar")
    assert "'A01' is a member" in election.run_command("amend remove A1", 1).stderr


def test_undecodable_name_is_refused_before_the_commit(election):
    assert "not text" in election.run_command("amend add N1 --name J\udcf6rg", 1).stderr
    assert not election.log.entries


@pytest.mark.parametrize("command", ["revoke A1", "reissue A1", "add N1"])
def test_lock_is_held_during_the_commit_and_does_not_delay_an_extension(election, command):
    def extend_voting(_amendment):
        assert is_locked(FIRST)
        with ThreadPoolExecutor() as executor:
            executor.submit(election.run_command, "amend extend 2100-01-01T12:00Z --yes").result()

    election.submission_hooks = [extend_voting]
    election.run_command(f"amend {command}")
    expected_amendments = election.log.entries
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    assert len(expected_amendments) == 2 and election.log.entries == expected_amendments
    assert not list(Path(FIRST).glob("*.pending"))


def test_prompt_does_not_hold_the_lock(election, monkeypatch):
    lock_states = []
    monkeypatch.setattr("click.confirm", lambda *_, **__: lock_states.append(is_locked(FIRST)))
    election.recover_ledger(0)
    election.run_command("amend resume")
    assert lock_states == [False]


@pytest.mark.parametrize(
    "command", ["revoke A1", "reissue A1", "add N1", "extend 2100-01-01T12:00Z --yes"]
)
def test_full_disk_stops_a_command_before_its_commit(election, monkeypatch, command):
    def fail_sync(_descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    code = election.get_code("amend reissue A2")
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", fail_sync)
        assert "No space left" in election.run_command(f"amend {command}", 1).stderr
    assert len(election.log.entries) == 1 and election.get_code("roll lookup A2") == code
    assert "Amendment 2" in election.run_command(f"amend {command}").stdout


def test_failure_after_the_commit_names_the_commit(election, monkeypatch):
    def fail_sync(_descriptor):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    with monkeypatch.context() as patch:
        election.submission_hooks = [lambda _: patch.setattr("os.fsync", fail_sync)]
        assert "amendment 1 has taken effect" in election.run_command("amend add N1", 1).stderr
    assert election.is_working(election.get_code("amend add N1"))


def test_lookup_prints_no_dead_code_after_a_killed_reissue(election):
    election.kill_command("amend reissue A1")
    assert "has not finished" in election.run_command("roll lookup A1", 1).stderr
    election.run_command("amend revoke A2")
    assert election.is_working(election.get_code("roll lookup A1"))


def test_each_import_has_its_own_election_id(election, run_command):
    run_command("roll import members.csv --election other --codes codes.csv")
    other_id = Roll.open(Path("other")).election_id
    credential = parse_code(election.imported_codes["A1"])
    public_key = election.ledger.election.roll.get_public_key(credential.voter_index)
    assert credential.derive_signing_key(election.log.manifest.election_id).public_key == public_key
    assert credential.derive_signing_key(other_id).public_key != public_key


def test_copy_without_the_import_options_does_not_add_a_member_again(election):
    Path(SECOND, "codes-import.json").unlink()
    code = election.get_code("amend add EVA --allow-similar")
    assert election.get_code("amend add Eva --allow-similar --same-person", SECOND) == code
    assert len(election.log.entries) == 1


def test_batch_continues_after_an_outage_between_two_members(election, monkeypatch):
    read_ledger, errors = AmendmentSession._read_ledger, [UnreachableError("outage")] * 3

    async def read_after_outage(session):
        if election.log.entries and errors:
            raise errors.pop()
        await read_ledger(session)

    monkeypatch.setattr(AmendmentSession, "_read_ledger", read_after_outage)
    election.run_command("amend reissue A1 A2")
    assert len(election.log.entries) == 2 and not errors


def test_file_of_amendments_keeps_its_mode_and_its_symbolic_link(election):
    election.run_command("amend reissue A1")
    path = Path(FIRST, "codes-amendments.csv")
    target_path = path.rename("shared.csv").resolve()
    target_path.chmod(0o640)
    path.symlink_to(target_path)
    assert election.get_code("amend reissue A1") in target_path.read_text()
    assert path.is_symlink() and target_path.stat().st_mode & 0o777 == 0o640


def test_copy_that_lacks_a_second_addition_does_not_call_the_member_removed(election):
    election.run_command("amend remove A1")
    assert "member removed" in election.run_command("helpdesk lookup A1", 0, SECOND).stdout
    election.run_command("amend add A1")
    election.run_command("amend remove A2")
    assert "voted: unknown" in election.run_command("helpdesk lookup A1", 0, SECOND).stdout
    assert "member removed" in election.run_command("helpdesk lookup A2", 0, SECOND).stdout


def test_addition_of_a_similar_member_is_repeated_without_the_override(election):
    code = election.get_code("amend add A01 --allow-similar")
    assert "without --allow-similar" in election.run_command("amend add N2", 1, SECOND).stderr
    assert election.get_code("amend add A01 --same-person", SECOND) == code


@pytest.mark.parametrize("error_number", [errno.ENOTSUP, errno.EINVAL])
def test_file_system_without_groups_allows_amendments(election, monkeypatch, error_number):
    def fail_chown(*_arguments):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr("os.chown", fail_chown)
    election.run_command("amend reissue A1 A2")
    assert AMENDMENTS_PATH.stat().st_mode & 0o777 == 0o600


def test_damaged_code_stops_only_the_look_up_of_its_member(election):
    code = election.get_code("amend reissue A1")
    damaged_code = code[:-2] + ("2" if code[-2] != "2" else "3") + code[-1]
    AMENDMENTS_PATH.write_text(AMENDMENTS_PATH.read_text().replace(code, damaged_code))
    assert "code: valid" in election.run_command("helpdesk lookup A2").stdout
    assert "code of 'A1' is damaged" in election.run_command("helpdesk lookup A1", 1).stderr


def test_amendment_needs_no_exclusive_lock_on_a_read_only_file(election, monkeypatch):
    lock_file = fcntl.flock

    def lock_like_nfs(descriptor, operation):
        if not Path(f"/proc/self/fd/{descriptor}").is_dir():
            raise OSError(errno.EBADF, os.strerror(errno.EBADF))
        lock_file(descriptor, operation)

    monkeypatch.setattr("fcntl.flock", lock_like_nfs)
    assert election.is_working(election.get_code("amend reissue A1"))


def test_codes_files_in_another_directory_are_locked_too(election, run_command):
    lock_states = []
    election.submission_hooks = [lambda _: lock_states.extend(map(is_locked, (FIRST, SECOND)))]
    run_command(f"amend reissue A1 --election {SECOND}/election --codes {FIRST}/codes.csv")
    assert lock_states == [True, True]


@pytest.mark.parametrize(
    ("header", "options"),
    [
        ("First name,Last name", "--column 'First name=Ana' --column 'Last name=Berg1'"),
        ("Vorname,Name", "--column Vorname=Ana --name Berg1"),
    ],
)
def test_addition_is_compared_by_the_name_in_the_columns(create_election, header, options):
    election = create_election(f"member_id,{header},email", "M{0},Ana,Berg{0},m{0}@example.org")
    result = election.run_command(f"amend add X1 {options} --email m1@example.org", 1)
    assert "resembles the member 'M1'" in result.stderr


NAME_COLUMNS_HEADER = "member_id,name,First name,Last name,email"


@pytest.mark.parametrize("cells", ["A.,", "Annie,Berg", ",B.", "A.,B."])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_full_name_is_similar_beside_another_first_or_last_name(
    create_election, run_command, cells, is_reversed
):
    old_cells, new_cells = (cells, "Ana,Berg") if is_reversed else ("Ana,Berg", cells)
    old_row, new_row = (
        f"{member_id},Ana Berg,{item},ana@example.org\n"
        for member_id, item in [("X1", old_cells), ("X2", new_cells)]
    )
    election = create_election(NAME_COLUMNS_HEADER, "M{0},Bo Ek,,,m{0}@example.org", old_row)
    columns = zip(("First name", "Last name"), new_cells.split(","), strict=True)
    options = " ".join(f"--column '{name}={value}'" for name, value in columns if value)
    command = f"amend add X2 --name 'Ana Berg' --email ana@example.org {options}"
    assert "resembles the member 'X1'" in election.run_command(command, 1).stderr
    Path("members.csv").write_text(Path("members.csv").read_text() + new_row)
    assert "line 13: [duplicate]" in run_command("roll check members.csv", 1).stderr


def test_relatives_with_one_address_and_last_name_are_not_similar(create_election):
    rows = "X1,van Berg,Ana,,berg@example.org\nX2,van Berg,Bo,,berg@example.org\n"
    election = create_election(NAME_COLUMNS_HEADER, "M{0},Bo Ek,,,m{0}@example.org", rows)
    options = "--name 'van Berg' --column 'First name=Cy' --email berg@example.org"
    assert election.is_working(election.get_code(f"amend add X3 {options}"))


def test_copy_doubts_the_namesake_of_a_member_whom_another_copy_reissued(create_election):
    election = create_election("member_id,name,email", "M{0},Ana Berg{0},m{0}@example.org")
    election.run_command("amend reissue M2 --email new@example.org")
    result = election.run_command(
        "amend add X1 --name 'Ana Berg2' --email new@example.org", 1, SECOND
    )
    assert "may be the member 'M2'" in result.stderr
    assert election.is_working(election.get_code(f"amend add X2 {EVA}", SECOND))


@pytest.mark.parametrize("option", ["", "--allow-similar"])
def test_copy_repeats_an_addition_from_between_two_recoveries(election, option):
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    code = election.get_code("amend add N1")
    election.recover_ledger(0)
    election.run_command("amend resume --yes")
    assert election.get_code(f"amend add N1 --same-person {option}", SECOND) == code
    assert election.is_working(code) and election.log.member_count == 13


@pytest.mark.parametrize("option", ["", "--allow-similar", "--same-person"])
@pytest.mark.parametrize("details", [KIM, "--name 'Kim Lind'", "--email kim@example.org"])
def test_code_is_not_given_to_a_second_person_with_the_same_id(election, details, option):
    code = election.get_code(f"amend add N1 {EVA}")
    result = election.run_command(f"amend add N1 {details} {option}", 1, SECOND)
    assert "another name and address" in result.stderr and code not in result.output
    assert not Path(SECOND, "codes-amendments.csv").exists()


def test_addition_is_repeated_with_its_name_and_its_address(election):
    code = election.get_code(f"amend add N1 {EVA}")
    details = "--name 'BERG, Éva' --email EVA@example.org"
    assert election.get_code(f"amend add N1 {details}", SECOND) == code


@pytest.mark.parametrize(
    ("first_details", "details"),
    [
        (EVA, "--name 'Eva Berg' --email other@example.org"),
        (EVA, "--name 'Kim Berg' --email eva@example.org"),
        (EVA, "--name 'Eva Berg'"),
        (EVA, ""),
        ("--name 'Eva Berg'", "--name 'Eva Berg'"),
        ("--name 'Eva Berg'", "--email kim@example.org"),
        ("", ""),
    ],
)
def test_code_of_a_possibly_different_person_needs_a_confirmation(election, first_details, details):
    code = election.get_code(f"amend add N1 {first_details}")
    result = election.run_command(f"amend add N1 {details} --allow-similar", 1, SECOND)
    assert "--same-person" in result.stderr and code not in result.output
    assert not Path(SECOND, "codes-amendments.csv").exists()
    assert election.get_code(f"amend add N1 {details} --same-person", SECOND) == code


@pytest.mark.parametrize("command", ["reissue", "revoke", "remove"])
def test_row_of_a_lost_addition_selects_no_other_person_with_its_id(election, command):
    election.run_command(f"amend add N1 {EVA}", computer=SECOND)
    election.recover_ledger(0)
    code = election.get_code(f"amend add N1 {KIM}")
    result = election.run_command(f"amend {command} N1", 1, SECOND)
    assert "another name and address" in result.stderr and election.is_working(code)


def test_row_of_a_lost_addition_selects_no_namesake_with_its_id(election):
    election.run_command(f"amend add N1 {EVA}", computer=SECOND)
    election.recover_ledger(0)
    code = election.get_code("amend add N1 --name 'Eva Berg' --email other@example.org")
    result = election.run_command("amend reissue N1", 1, SECOND)
    assert "--same-person" in result.stderr and election.is_working(code)


def test_member_tag_depends_on_the_officers_key_and_the_election(election):
    manifest = election.log.manifest
    election.run_command("amend add N1")
    assert election.log.entries[0].member_tag == compute_member_tag(manifest, OFFICER_KEY, "n1")
    other_tags = [
        compute_member_tag(manifest, SigningKey(bytes(32)), "n1"),
        compute_member_tag(replace(manifest, election_id=bytes(16)), OFFICER_KEY, "n1"),
    ]
    assert election.log.entries[0].member_tag not in other_tags
