"""Mail arrives as it was previewed, whatever the texts, the languages and the server's replies."""

import re
import shutil
import ssl
from email.header import decode_header, make_header
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.admin.codes_file import CodesFile
from ruvera.admin.mail.message import SAMPLE_CODE, MessageComposer
from ruvera.admin.mail.settings import MailSettings, load_mail_settings
from ruvera.admin.mail.smtp import create_tls_context
from ruvera.admin.mail.template import BUILT_IN_DIRECTORY, MessageKind
from ruvera.election.question import Wording
from tests.admin.mail_support import (
    INVITE,
    PAGE_URL,
    TEST,
    get_address,
    list_addresses,
    read_letters,
    write_settings,
)
from tests.admin.scripted_election import FIRST, ScriptedElection

PREVIEW = "mail preview invitation"
ASCII_WORDS = ["budget", "Inc.,", '"the"', "(2030)", "a;b:", "O'Neil", "@", "a_b", "\\", "x" * 70]
OTHER_WORDS = ["écoulé", "présenté", "à", "für", "größere", "総会", "Общее", "🗳", "ש", "–"]  # noqa: RUF001


@pytest.fixture
def election(create_election):
    return create_election()


def generate_text(rng, max_word_count, extra_words=()):
    words = [*ASCII_WORDS, *extra_words, *rng.choice([[], OTHER_WORDS, OTHER_WORDS * 9])]
    return " ".join(rng.choices(words, k=rng.randint(1, max_word_count)))


def write_template(name, text):
    Path("texts").mkdir(exist_ok=True)
    Path("texts", name).write_text(text, encoding="utf-8")


def read_english_template():
    return (BUILT_IN_DIRECTORY / "en.toml").read_text(encoding="utf-8")


@pytest.mark.parametrize("seed", range(4))
def test_generated_subjects_and_names_arrive_as_previewed(create_election, server, seed):
    rng = Random(seed)
    names = [f"{generate_text(rng, 20, ['.', '='])} {number}" for number in range(12)]
    election = create_election(rows={i: [name, get_address(i), ""] for i, name in enumerate(names)})
    for number in range(12):
        subject, name = generate_text(rng, 30, ["=?utf-8?q?x?=", "?="]), generate_text(rng, 4)
        name = f"Union {name}"
        write_template(
            "en.toml",
            f"[invitation]\nsubject = '''{subject} '''\nbody = '''{{name}}\n\n{{link}}'''",
        )
        mailbox = f"{name} <vote@example.org>"
        write_settings(server, template_directory="texts", sender=mailbox, reply_to=mailbox)
        preview = election.run_command(f"{PREVIEW} --member M{number}").stdout
        election.run_command(f"{TEST} --member M{number}")
        message = server.list_messages("officer@example.org")[-1]
        body = message.get_content().replace("\r\n", "\n")
        assert preview == f"From: {mailbox}\nSubject: {message['Subject']}\n\n{body}"
        assert message["Subject"] == subject and body.startswith(names[number])
        raw_subject = re.sub(r"\r?\n", "", dict(message.raw_items())["Subject"])
        assert str(make_header(decode_header(raw_subject))) == subject
        for header in "From", "Reply-To":
            [address] = message[header].addresses
            assert (address.display_name, address.addr_spec) == (name, "vote@example.org")


def test_every_address_of_the_import_gets_its_message_or_a_letter(create_election, server):
    rng = Random(0)
    characters = "aö総_1!#$%&'*+/=?^`{|}~-"
    local_parts = ["".join(rng.choices(characters, k=4)) for _ in range(80)]
    domains = ["example.org", "bücher.example", "a_b.example", "ö_ö.example"]
    addresses = [f"{item}{i}@{rng.choice(domains)}" for i, item in enumerate(local_parts)]
    election = create_election(80, {i: [f"Name {i}", item, ""] for i, item in enumerate(addresses)})
    election.run_command(INVITE)
    sent_parts = {address.rpartition("@")[0] for address in server.list_recipients()}
    letters = read_letters()
    for number, address in enumerate(addresses):
        assert (address.rpartition("@")[0] in sent_parts) != (f"M{number}" in letters), address


def test_sender_with_an_internationalized_domain_is_encoded(election, server):
    write_settings(server, sender="Wahl <wahl@bücher.example>", reply_to="hilfe@bücher.example")
    election.run_command(TEST)
    [message] = server.list_messages("officer@example.org")
    assert server.envelopes[0].mail_from == "wahl@xn--bcher-kva.example"
    assert message["From"] == "Wahl <wahl@xn--bcher-kva.example>"
    assert message["Reply-To"] == "hilfe@xn--bcher-kva.example"


def test_replies_that_are_not_text_stop_no_other_message(election, server):
    server.rcpt_replies[get_address(1)] = [b"550 5.1.1 Empf\xe4nger \x1b[2J\x00unbekannt"]
    server.rcpt_replies[get_address(2)] = [b"450 sp\xe4ter"] * 3
    server.rcpt_replies[get_address(3)] = [b"\xff\xfe no status", b"550 " + b"x" * 100_000]
    server.data_replies[get_address(4)] = [b"no status"]
    error = election.run_command(INVITE, 1).stderr
    assert "No message for M2 Name 2" in error and "450 sp\ufffdter" in error
    assert read_letters()["M1"]["reason"] == "rejected: 550 5.1.1 Empf\ufffdnger [2J unbekannt"
    assert server.list_recipients() == list_addresses([0, *range(3, 12)])


@pytest.mark.parametrize("message_count", [1, 3])
@pytest.mark.parametrize(
    ("command", "reply"),
    [
        ("MAIL", "452 Too many messages"),
        ("MAIL", "554 Too many messages"),
        ("RCPT", "452 4.5.3 Too many recipients"),
        ("RCPT", "421 Closing"),
        ("DATA", "451 4.7.0 Reconnect"),
    ],
)
def test_limit_of_a_session_costs_no_pass(election, server, command, reply, message_count):
    server.session_limit = (command, message_count, reply)
    write_settings(server, connection_count=1, retry_delays_s=[])
    election.run_command(INVITE)
    assert server.list_recipients() == list_addresses(range(12))


def test_deferred_greeting_is_no_error_of_the_settings(election, server):
    server.ehlo_replies = ["451 4.3.0 Try later"]
    election.run_command(INVITE)
    assert server.list_recipients() == list_addresses(range(12))
    server.ehlo_replies = ["451 4.3.0 Try later"]
    error = election.run_command(TEST, 1).stderr
    assert "451 4.3.0 Try later" in error and "password" not in error


def test_own_certificate_authority_is_verified_alike_in_every_python_version(server):
    context = create_tls_context(load_mail_settings(Path("mail.toml")))
    assert context.verify_mode == ssl.CERT_REQUIRED and context.check_hostname
    assert not context.verify_flags & ssl.VERIFY_X509_STRICT


@pytest.mark.parametrize(
    ("cell", "expected_questions"),
    [("fi", ["Kysymys"]), ("Suomi", ["Kysymys"]), ("sv_FI", ["Fråga"]), ("", ["Fråga", "Kysymys"])],
)
def test_language_without_a_template_has_its_own_question(
    create_election, cell, expected_questions
):
    election = create_election(rows={0: ["Ann", get_address(0), cell]})
    manifest, codes = election.log.manifest, CodesFile(Path(FIRST, "codes.csv"))
    [question] = manifest.questions
    finnish = Wording(language="fi", text="Kysymys", options=question.options)
    question = replace(question, language="sv", text="Fråga", translations=(finnish,))
    settings = MailSettings(sender="a@example.org", host="localhost", language_column="language")
    composer = MessageComposer(replace(manifest, questions=(question,)), codes, settings)
    text = composer.compose_text(
        MessageKind.INVITATION, next(codes.iterate_rows()), SAMPLE_CODE, 0, ""
    )
    assert re.findall(r"^- (.*)$", text.body, re.M) == expected_questions
    assert ("You are invited" in text.body) == ("Kysymys" in expected_questions)


@pytest.mark.parametrize("cell", ["pt_BR", "PT-br", "pt", "Português"])
@pytest.mark.parametrize("file_name", ["pt_BR.toml", "pt-br.TOML", "pt.toml.txt"])
def test_template_is_found_under_any_spelling(create_election, server, file_name, cell):
    election = create_election(rows={0: ["Ann", get_address(0), cell]})
    write_template(file_name, read_english_template().replace("Hello", "Olá"))
    write_settings(server, template_directory="texts", language_column="language")
    assert "Olá Ann" in election.run_command(PREVIEW).stdout


@pytest.mark.parametrize(
    ("file_names", "settings", "expected_error"),
    [
        (["fi.toml"], {}, "no member would get texts/fi.toml"),
        (["sv.toml"], {}, "no member would get texts/sv.toml"),
        (["en.toml", "fi.toml"], {}, "no member would get texts/fi.toml"),
        (["en (1).toml"], {"language_column": "language"}, "no member would get texts/en (1).toml"),
        (["pt_BR.toml", "pt-BR.toml"], {"languages": ["pt-BR"]}, "are of the same language"),
        (["en.toml", "sv.toml"], {}, None),
        (["fi.toml"], {"language_column": "language"}, None),
        ([], {}, None),
    ],
)
def test_template_that_nobody_can_get_is_refused(
    election, server, file_names, settings, expected_error
):
    shutil.copytree(BUILT_IN_DIRECTORY, "texts")
    for name in file_names:
        write_template(name, read_english_template().replace("Hello", "Hi"))
    write_settings(server, template_directory="texts", **settings)
    result = election.run_command(INVITE, 1 if expected_error else 0)
    assert not expected_error or (expected_error in result.stderr and not server.envelopes)


def test_placeholder_that_is_also_a_column_needs_a_prefix(run_command, monkeypatch, server):
    rows = (f"M{number},{get_address(number)},Dr,Club\n" for number in range(12))
    Path("members.csv").write_text("member_id,email,title,questions\n" + "".join(rows))
    election = ScriptedElection(run_command, monkeypatch, f"--page-url {PAGE_URL} --eligible all")
    assert "- First question?" in election.run_command(PREVIEW).stdout
    write_settings(server, template_directory="texts")
    template = '[invitation]\nsubject = "{title}"\nbody = "Dear TITLE\\n\\n{election.title} {link}"'
    write_template("en.toml", template.replace("TITLE", "{title}"))
    assert "write {member.title} or {election.title}" in election.run_command(INVITE, 1).stderr
    write_template("en.toml", template.replace("TITLE", "{member.title}"))
    preview = election.run_command(PREVIEW).stdout
    assert "Subject: First question?\n\nDear Dr\n\nFirst question? https" in preview
