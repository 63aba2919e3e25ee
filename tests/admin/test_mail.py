"""`ruvera mail` against a real SMTP server on loopback, and a scripted ledger."""

import asyncio
import csv
import os
import signal
import threading
import time
from collections import Counter
from multiprocessing import get_context
from pathlib import Path

import pytest

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.mail.delivery_log import DeliveryLog
from ruvera.admin.mail.message import SAMPLE_CODE
from ruvera.admin.mail.settings import encode_address
from ruvera.api.officer_responses import VotedFlag
from ruvera.election.credentials import format_link, read_voter_index
from ruvera.election.decision_entries import ElectionCancelled
from tests.admin.mail_support import (
    INVITE,
    PAGE_URL,
    TEST,
    get_address,
    list_addresses,
    read_letters,
    write_settings,
)
from tests.admin.scripted_election import FIRST, SECOND
from tests.end_to_end.commands import wait_until
from tests.support.amendments import sign_next_amendment
from tests.support.decisions import REASON, create_approvals, create_request
from tests.support.smtp_server import (
    ACCEPT_AND_DISCONNECT,
    DISCONNECT,
    PASSWORD,
    USERNAME,
)


def get_body(server, number):
    return server.list_messages(get_address(number))[-1].get_content()


@pytest.fixture
def election(create_election):
    return create_election()


def set_voted_flags(election, monkeypatch, flags_by_id):
    flags = bytearray(election.log.index_count)
    for member_id, flag in flags_by_id.items():
        flags[read_voter_index(election.imported_codes[member_id])] = flag

    async def fetch_voted_flags(_api, index_count, first_index=0):
        return bytes(flags[first_index:index_count])

    for module in "admin.mail.ledger_view", "cli.ledger_source":
        monkeypatch.setattr(f"ruvera.{module}.fetch_voted_flags", fetch_voted_flags)


def test_each_member_gets_the_own_code_once(election, server):
    election.run_command("mail send invitation", 1, stdin="n\n")
    assert not server.envelopes
    assert "Sent 12 messages; 0 sent earlier" in election.run_command(INVITE).stdout
    assert "Sent 0 messages; 12 sent earlier" in election.run_command(INVITE).stdout
    assert server.list_recipients() == list_addresses(range(12))
    for number in range(12):
        [message] = server.list_messages(get_address(number))
        body, code = message.get_content(), election.imported_codes[f"M{number}"]
        assert f"Name {number}," in body and format_link(PAGE_URL, code) in body
        assert [item for item in election.imported_codes.values() if item in body] == [code]
        assert message["From"].addresses[0].display_name == "Fédération, Inc."
        assert message["Subject"] == "Your invitation to vote: First question?"
        assert message["Date"].datetime and not message.defects


def test_deferrals_and_disconnections_are_retried_and_rejections_get_letters(
    create_election, server
):
    election = create_election(rows={0: ["No Address", "", ""]})
    codes = election.imported_codes
    server.rcpt_replies[get_address(1)] = ["450 4.2.0 Greylisted"] * 2
    server.rcpt_replies[get_address(2)] = ["550 5.1.1 No such user"]
    server.rcpt_replies[get_address(3)] = [DISCONNECT, "421 Closing"]
    server.data_replies[get_address(4)] = [f"451 4.7.1 Scanning {codes['M4']}", DISCONNECT]
    server.data_replies[get_address(5)] = [f"554 5.7.1 Blocked link {codes['M5']}"]
    server.data_replies[get_address(6)] = [ACCEPT_AND_DISCONNECT]
    result = election.run_command(INVITE)
    assert server.list_recipients() == list_addresses([1, 3, 4, 6, *range(6, 12)])
    assert {key: (row["code"], row["reason"]) for key, row in read_letters().items()} == {
        "M0": (codes["M0"], "no address"),
        "M2": (codes["M2"], "rejected: 550 5.1.1 No such user"),
        "M5": (codes["M5"], "rejected: 554 5.7.1 in reply to the message's content"),
    }
    state = b"".join(path.read_bytes() for path in Path(FIRST).glob("mail-*/*.sqlite*"))
    assert b"No such user" in state
    for code in codes.values():
        assert code not in result.output and code.encode() not in state
    server.rcpt_replies[get_address(2)] = ["450 Greylisted"]
    assert "Sent 2 messages" in election.run_command(INVITE).stdout
    assert list(read_letters()) == ["M0"]


def test_late_reply_is_not_taken_for_that_to_the_next_message(election, server, monkeypatch):
    monkeypatch.setattr("ruvera.admin.mail.smtp.TIMEOUT_S", 2)
    write_settings(server, connection_count=1, retry_delays_s=[])
    server.rcpt_replies[get_address(1)] = ["550 5.1.1 No such user"]

    async def delay_first_reply(address):
        await asyncio.sleep(3 if address == get_address(0) else 0)

    server.on_message = delay_first_reply
    assert "1 message not sent yet" in election.run_command(INVITE, 1).stderr
    assert list(read_letters()) == ["M1"]
    assert server.list_recipients() == list_addresses([0, *range(2, 12)])


def test_a_message_that_is_always_deferred_fails_the_command_and_is_sent_later(election, server):
    server.rcpt_replies[get_address(3)] = ["452 4.2.2 Mailbox full"] * 3
    assert (
        "1 message not sent yet (452 4.2.2 Mailbox full)" in election.run_command(INVITE, 1).stderr
    )
    election.run_command(INVITE)
    assert server.list_recipients() == list_addresses(range(12))


def test_a_server_that_limits_connections_gets_every_message_in_one_pass(election, server):
    server.max_connection_count = 1
    write_settings(server, connection_count=8, retry_delays_s=[])
    election.run_command(INVITE)
    assert server.list_recipients() == list_addresses(range(12))


def test_many_rejections_in_a_row_stop_the_command(election, server, monkeypatch):
    monkeypatch.setattr("ruvera.admin.mail.sender.MAX_CONSECUTIVE_REJECTIONS", 3)
    write_settings(server, connection_count=1)
    for number in range(12):
        server.rcpt_replies[get_address(number)] = ["550 Relaying denied"]
    assert "rejected 3 messages in a row" in election.run_command(INVITE, 1).stderr
    server.rcpt_replies.clear()
    election.run_command(INVITE)
    assert server.list_recipients() == list_addresses(range(12))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_a_killed_command_repeats_only_the_messages_in_flight(
    create_election, server, signal_number
):
    election, connection_count, kill_counts = create_election(90), 4, (1, 30, 60)
    process = None

    async def kill_process(_address):
        if len(server.envelopes) in kill_counts:
            os.kill(process.pid, signal_number)
        # No reply may let the command finish before it has handled the signal.
        while len(server.envelopes) >= kill_count and process.exitcode is None:
            await asyncio.sleep(0.01)

    server.on_message = kill_process
    for kill_count in kill_counts:
        process = get_context("fork").Process(target=election.run_command, args=[INVITE, 1])
        process.start()
        process.join(60)
        assert kill_count <= len(server.envelopes) < 90
    server.on_message = None
    election.run_command(INVITE)
    counts = Counter(server.list_recipients())
    assert sorted(counts) == list_addresses(range(90))
    assert 90 < counts.total() <= 90 + len(kill_counts) * connection_count


def test_other_connections_send_during_a_commit_but_none_sends_twice(election, server, monkeypatch):
    connection_count, execute_statement, message_counts = 4, DeliveryLog._execute_statement, []
    is_committing = threading.Event()

    async def delay_later_replies(_address):
        if len(server.envelopes) > 1:
            await asyncio.to_thread(is_committing.wait, 60)

    def delay_first_commit(log, *arguments):
        if not is_committing.is_set():
            is_committing.set()
            wait_until(lambda: len(log._pending_rows) == connection_count - 1, 60)
            time.sleep(0.2)
            message_counts.append(len(server.envelopes))
        execute_statement(log, *arguments)

    server.on_message = delay_later_replies
    monkeypatch.setattr(DeliveryLog, "_execute_statement", delay_first_commit)
    election.run_command(INVITE)
    assert message_counts == [connection_count]
    assert server.list_recipients() == list_addresses(range(12))


def test_a_second_command_is_refused_while_the_first_runs(election, server):
    from_first_command = get_context("fork").Event()
    may_continue = get_context("fork").Event()

    async def block_reply(_address):
        from_first_command.set()
        await asyncio.to_thread(may_continue.wait, 60)

    server.on_message = block_reply
    process = get_context("fork").Process(target=election.run_command, args=[INVITE])
    process.start()
    try:
        assert from_first_command.wait(60)
        assert "another `ruvera mail` command" in election.run_command(INVITE, 1).stderr
    finally:
        may_continue.set()
        process.join(60)
    assert server.list_recipients() == list_addresses(range(12))


def test_reminders_go_to_the_list_of_non_voters(election, server, monkeypatch):
    set_voted_flags(election, monkeypatch, {"M0": VotedFlag.COUNTED, "M1": VotedFlag.DEPOSITED})
    election.run_command("amend revoke M2")
    election.run_command("amend remove M3")
    election.run_command("amend reissue M4", computer=SECOND)
    election.run_command("amend extend 2100-01-01T00:00Z --yes")
    election.run_command("helpdesk non-voters --output list.csv")
    expected = sorted(
        row["email"] for row in csv.DictReader(Path("list.csv").read_text().splitlines())
    )
    assert "No message for M4" in election.run_command("mail send reminder --yes", 1).stderr
    assert server.list_recipients() == expected == list_addresses(range(5, 12))
    assert "Voting closes: 2100-01-01 00:00:00 UTC" in get_body(server, 5)
    assert "pass --round 2" in election.run_command("mail send reminder --yes", 1).stdout
    election.run_command("mail send reminder --round 2 --yes", 1)
    assert server.list_recipients() == sorted(expected * 2)


def test_only_the_latest_reissued_code_is_sent(election, server):
    election.run_command(INVITE)
    server.envelopes.clear()
    election.run_command("amend reissue M1 M2")
    code = election.get_code(f"amend reissue M1 --email {get_address(21)}")
    election.run_command("amend revoke M2")
    added_code = election.get_code(f"amend add N --name New --email {get_address(22)}")
    for command in "mail send reissue --yes", "mail send reissue --yes", INVITE:
        election.run_command(command)
    assert server.list_recipients() == list_addresses([21, 22])
    assert code in get_body(server, 21) and "new voting code" in get_body(server, 21)
    assert added_code in get_body(server, 22) and "You are invited" in get_body(server, 22)


def test_a_code_that_is_revoked_during_the_mailing_is_not_sent(election, server, monkeypatch):
    monkeypatch.setattr("ruvera.admin.mail.ledger_view.MAX_AMENDMENTS_AGE_S", 0)
    write_settings(server, connection_count=1)

    async def revoke_code(address):
        if address == get_address(4):
            index = read_voter_index(election.imported_codes["M5"])
            amendment = sign_next_amendment(election.log, "revoke", voter_index=index)
            assert election.ledger.append_entry(amendment).is_accepted

    server.on_message = revoke_code
    assert "1 omitted (code: revoked)" in election.run_command(INVITE).stderr
    assert server.list_recipients() == list_addresses(set(range(12)) - {5})


def test_recovery_notice_waits_until_dropped_revocations_are_restored(
    election, server, monkeypatch
):
    command = "mail send recovery --yes"
    assert "no recovery" in election.run_command(command, 1).stderr
    election.run_command("amend revoke M2")
    election.recover_ledger(0)
    assert "a recovery awaits the officer" in election.run_command(command, 1).stderr
    election.run_command("amend resume --yes", computer=SECOND)
    assert "the ledger lacks amendments" in election.run_command(command, 1).stderr
    election.run_command("amend resume --yes")
    set_voted_flags(election, monkeypatch, {"M0": VotedFlag.COUNTED})
    for _ in range(2):
        election.run_command(command)
    assert server.list_recipients() == list_addresses([1, *range(3, 12)])
    assert "please vote again" in get_body(server, 1)
    election.recover_ledger(1)
    election.run_command("amend resume --yes")
    assert "Sent 10 messages" in election.run_command(command).stdout


def test_nothing_is_sent_after_the_closing_time(election, server, monkeypatch):
    monkeypatch.setattr("time.time", lambda: election.log.closes_at_s)
    assert "voting closed at" in election.run_command(INVITE, 1).stderr
    assert not server.envelopes


def test_postal_voter_gets_no_reminder(election, server):
    Path("postal.csv").write_text("member_id\nM0\nM1\n")
    election.run_command("postal mark postal.csv --output online.csv")
    election.run_command("mail send reminder --yes")
    assert server.list_recipients() == list_addresses(range(2, 12))


def cancel_election(election):
    ledger = election.ledger
    ledger.open_election()
    ledger.append_entry(create_request(ledger.state))
    for entry in create_approvals(ledger.election, ledger.state, range(ledger.manifest.quorum)):
        ledger.append_entry(entry)
    ledger.append_joint_entry(ElectionCancelled(REASON))


def test_no_code_is_sent_after_a_cancellation(election, server):
    cancel_election(election)
    assert "the election is cancelled" in election.run_command(INVITE, 1).stderr
    assert not server.envelopes


def test_cancellation_is_announced_once_to_every_member(election, server, monkeypatch):
    command = "mail send cancellation --yes"
    election.run_command(INVITE)
    server.envelopes.clear()
    election.run_command("amend remove M0")
    election.run_command("amend revoke M1")
    Path("postal.csv").write_text("member_id\nM2")
    election.run_command("postal mark postal.csv --output online.csv")
    set_voted_flags(election, monkeypatch, {"M3": VotedFlag.COUNTED})
    assert "is not cancelled" in election.run_command(command, 1).stderr
    assert "(the reason" in election.run_command("mail preview cancellation").stdout
    cancel_election(election)
    assert "Sent 11 messages" in election.run_command(command).stdout
    assert "Sent 0 messages" in election.run_command(command).stdout
    assert server.list_recipients() == list_addresses(range(1, 12))
    for number in range(1, 12):
        body = get_body(server, number)
        assert REASON in body and election.imported_codes[f"M{number}"] not in body


def test_member_text_stays_text_in_the_body(create_election, server):
    names = ["<a href=x>Bo</a>", "{code} {link} \\1", "=?utf-8?q?=0D=0ABcc:_x?=", "." + "é" * 2000]
    rows = {number: [name, get_address(number), ""] for number, name in enumerate(names)}
    rows[5] = ["Jörg", "jörg@straße.example", ""]
    election = create_election(rows=rows)
    election.run_command(INVITE)
    [ordinary] = server.list_messages(get_address(11))
    for number, name in enumerate(names):
        [message] = server.list_messages(get_address(number))
        assert message.get_content_type() == "text/plain"
        assert message.get_content().startswith(f"Hello {name},\r\n")
        assert message.keys() == ordinary.keys() and message["Subject"] == ordinary["Subject"]
    assert "jörg@xn--strae-oqa.example" in server.list_recipients()


@pytest.mark.parametrize(
    "text",
    ["a@example.org\r\nBcc: b@example.org", "a@example.org, b@example.org", "=?a?q?b?=@x.org"],
)
def test_text_that_is_not_one_address_is_refused(text):
    assert encode_address(text) is None


def test_language_of_each_member(create_election, server):
    cells = ["de_CH", "Français", "SV", "Spanish", "fi", "tlh"]
    rows = {number: ["", get_address(number), cell] for number, cell in enumerate(cells)}
    election = create_election(rows=rows)
    election._run_command("mail templates texts")
    finnish = Path("texts/en.toml").read_text().replace("You are invited", "Kutsu {member_id}")
    Path("texts/fi.toml").write_text(finnish)
    write_settings(
        server, language_column="language", languages=["en", "de"], template_directory="texts"
    )
    election.run_command(INVITE)
    starts = ["Sie sind", "Nous vous", "Du är", "Le invitamos", "Kutsu M4", "You are"]
    for number, start in enumerate(starts):
        assert get_body(server, number).startswith(start)
    assert "Sie sind" in get_body(server, 5) and "You are" not in get_body(server, 0)


@pytest.mark.parametrize(
    ("subject", "body", "expected_error"),
    [
        ("For {name}", "{link}", "subject has the placeholder {name}"),
        ("Vote", "{link} {nmae}", "body has the placeholder {nmae}"),
        ("Vote", "{name}: {link}", "body needs {link} or {code}"),
        ("Vote", "{{link}}", "body has a doubled or unmatched brace"),
        ("Vote", "{link} {name", "body has a doubled or unmatched brace"),
        ("{{title}}", "{link}", "subject has a doubled or unmatched brace"),
    ],
)
def test_invalid_template_is_refused(election, server, subject, body, expected_error):
    Path("texts").mkdir()
    Path("texts/en.toml").write_text(f'[reminder]\nsubject = "{subject}"\nbody = "{body}"')
    write_settings(server, template_directory="texts")
    assert f"en.toml: [reminder] {expected_error}" in election.run_command(INVITE, 1).stderr


def test_preview_and_test_message_have_no_real_code(election, server):
    preview = election.run_command("mail preview reminder --member M3 --language de").stdout
    assert "Guten Tag Name 3" in preview
    election.run_command(TEST)
    assert server.list_recipients() == ["officer@example.org"]
    for text in preview, server.list_messages("officer@example.org")[0].get_content():
        assert SAMPLE_CODE in text
        assert not any(code in text for code in election.imported_codes.values())


def test_a_damaged_code_is_not_sent(election, server):
    path, code = Path(FIRST, "codes.csv"), election.imported_codes["M7"]
    damaged_code = code[:-1] + ("A" if code[-1] != "A" else "B")
    path.write_bytes(path.read_bytes().replace(code.encode(), damaged_code.encode()))
    assert "1 omitted (code: damaged" in (error := election.run_command(INVITE, 1).stderr)
    assert "No message for M7 Name 7 (code: damaged" in error
    assert len(server.envelopes) == len(list(CodesFile(path).iterate_rows())) - 1


def test_rate_limit_is_shared_by_the_connections(election, server):
    write_settings(server, messages_per_second=20)
    start_time_s = time.monotonic()
    election.run_command(INVITE)
    assert time.monotonic() - start_time_s >= 10 / 20


@pytest.mark.parametrize("security", ["starttls", "tls"])
def test_certificate_and_name_are_verified(election, start_server, security):
    server = start_server(security=security, name="other.example.org")
    write_settings(server, security=security)
    assert "certificate verify failed" in election.run_command(INVITE, 1).stderr
    server = start_server(security=security)
    write_settings(server, security=security, ca_file="")
    assert "certificate verify failed" in election.run_command(INVITE, 1).stderr
    assert not server.envelopes
    write_settings(server, security=security)
    election.run_command(INVITE)
    assert len(server.envelopes) == 12


def test_a_server_without_tls_gets_nothing_by_default(election, start_server):
    server = start_server(security="none")
    assert "STARTTLS" in election.run_command(INVITE, 1).stderr
    assert not server.envelopes
    write_settings(server, security="none")
    election.run_command(TEST)


def test_a_stopped_server_is_reported_at_once(election, server):
    server.stop_server()
    result = election.run_command(INVITE, 1)
    assert "cannot use the mail server 127.0.0.1" in result.stderr
    assert "next attempt" not in result.stderr


def test_password_comes_from_the_environment_or_a_prompt(election, start_server, monkeypatch):
    server = start_server(requires_login=True)
    assert "refuses the sender" in election.run_command(INVITE, 1).stderr
    write_settings(server, username=USERNAME)
    assert "535" in election.run_command(INVITE, 1, stdin="wrong\n").stderr
    assert PASSWORD not in election.run_command(TEST, stdin=f"{PASSWORD}\n").output
    monkeypatch.setenv("RUVERA_SMTP_PASSWORD", PASSWORD)
    election.run_command(INVITE)
    assert len(server.envelopes) == 13


@pytest.mark.parametrize(
    ("settings", "expected_error"),
    [
        ({"host": "smtp.example.org", "security": "none"}, "would expose the codes"),
        ({"sender": "a@example.org, b@example.org"}, "expected one ASCII address"),
        ({"reply_to": "A\nBcc: <a@example.org>"}, "expected one ASCII address"),
        ({"password": "secret"}, "unknown field `password`"),
        ({"messages_per_second": 0}, "messages_per_second"),
        ({"languages": ["fi"]}, "'fi' has no template"),
        ({"language_column": "Sprache"}, "expected one of the columns"),
    ],
)
def test_invalid_settings_are_refused(election, server, settings, expected_error):
    write_settings(server, **settings)
    # A preview opens no connection.
    assert expected_error in election.run_command("mail preview invitation", 1).stderr


@pytest.mark.parametrize("kind", ["invitation", "reissue", "reminder"])
def test_member_whose_code_this_copy_lacks_is_named(election, server, kind):
    election.run_command("amend reissue M1 M2", computer=SECOND)
    election.run_command("amend add N --name New --email n@example.org", computer=SECOND)
    election.run_command("amend revoke M2", computer=SECOND)
    election.run_command("amend reissue M3")
    election.kill_command("amend reissue M4")
    error = election.run_command(f"mail send {kind} --yes", 1).stderr
    assert error.count("No message for") == 3 and "voter 12 was added" in error
    assert "No message for M1 Name 1" in error and "No message for M4 Name 4" in error
    assert set(read_letters("reminder-1" if kind == "reminder" else kind, "unsent")) == {
        "",
        "M1",
        "M4",
    }
    assert get_address(3) in server.list_recipients()
    election.run_command("amend add N --name New --email n@example.org")
    election.run_command(f"amend reissue M1 --email {get_address(1)}")
    election.run_command(f"mail send {kind} --yes")
    assert {*list_addresses([1, 4]), "n@example.org"} <= set(server.list_recipients())


def test_copy_that_lacks_a_reissue_needs_the_address(election, server):
    election.run_command(f"amend reissue M1 --email {get_address(21)}", computer=SECOND)
    error = election.run_command("amend reissue M1 M2", 1).stderr
    assert "M1 is unchanged" in error and "--email" in error and len(election.log.entries) == 2
    election.run_command(f"amend reissue M1 --email {get_address(21)}")
    code = election.get_code("amend reissue M1")
    election.run_command("mail send reissue --yes")
    assert server.list_recipients() == list_addresses([2, 21]) and code in get_body(server, 21)


def test_cancellation_is_not_sent_to_an_address_that_may_be_replaced(election, server):
    election.run_command(f"amend reissue M1 --email {get_address(21)}", computer=SECOND)
    cancel_election(election)
    assert "No message for M1 " in election.run_command("mail send cancellation --yes", 1).stderr
    assert server.list_recipients() == list_addresses([0, *range(2, 12)])


def test_damaged_reissued_code_does_not_stop_the_other_messages(election, server):
    path, code = Path(FIRST, "codes-amendments.csv"), election.get_code("amend reissue M7")
    path.write_bytes(path.read_bytes().replace(code.encode(), b"#NAME?"))
    assert "No message for M7 " in election.run_command(INVITE, 1).stderr
    assert server.list_recipients() == list_addresses(set(range(12)) - {7})


def test_letters_have_the_link_of_the_emails(create_election, server):
    election, page_url = create_election(rows={0: ["No Address", "", ""]}), "https://new.example/"
    write_settings(server, page_url=page_url)
    election.run_command(INVITE)
    assert format_link(page_url, election.imported_codes["M1"]) in get_body(server, 1)
    assert read_letters()["M0"]["link"] == format_link(page_url, election.imported_codes["M0"])


def test_letters_file_of_all_members_is_refused_as_the_codes_file(create_election, server):
    election = create_election(rows={number: [f"Name {number}", "", ""] for number in range(12)})
    election.run_command(INVITE)
    [path] = Path(FIRST).glob("mail-*/invitation-letters.csv")
    command = f"amend reissue M1 --election {FIRST}/election --codes {path}"
    assert "is an export" in election._run_command(command, 1).stderr


def test_member_whose_deposit_is_missing_is_reminded(election, monkeypatch):
    set_voted_flags(election, monkeypatch, {"M1": VotedFlag.MISSING})
    monkeypatch.setattr("ruvera.cli.ledger_source._ServerLedger.get_receipts", lambda *_: [None])
    assert "voted: unknown; a ballot was" in election.run_command("helpdesk lookup M1").stdout
    election.run_command("helpdesk non-voters --output list.csv")
    assert get_address(1) in Path("list.csv").read_text()
