from random import Random

import pytest

from ruvera.election.credentials import (
    Credential,
    format_code,
    format_link,
    generate_credential,
    parse_code,
)
from ruvera.election.manifest import MAX_ROLL_SIZE
from ruvera.errors import InputError
from tests.support.elections import ELECTION_ID

CREDENTIAL = Credential(1, bytes(range(12)))
CODE = "0000-2001-081G-8186-0W40-J2GB-WM5R"


def test_code_format_and_key_derivation_are_stable():
    assert format_code(CREDENTIAL) == CODE
    expected_key = "3eadd80d26ce3d1b1f9cdc3009140b5b8fd0b9d5272d73dd0629771fd7a77dd3"
    assert CREDENTIAL.derive_signing_key(ELECTION_ID).public_key.hex() == expected_key


@pytest.mark.parametrize("voter_index", [0, 1_999_999, MAX_ROLL_SIZE - 1])
def test_code_round_trips(voter_index):
    credential = generate_credential(voter_index, Random(0))
    assert parse_code(format_code(credential)) == credential


@pytest.mark.parametrize(
    "text",
    [
        CODE.lower(),
        CODE.replace("-", ""),
        f" {CODE.replace('-', ' ')}\n",
        CODE.replace("-", "\N{EN DASH}"),
        CODE.replace("0", "o").replace("1", "l"),
        format_link("https://vote.example.org/", CODE),
        f"Your voting code: {CODE}",
        f"{CODE}.",
        f"\ufeff{CODE[:2]}\u200b\u00ad{CODE[2:]}\u200e",
        f"https://vote.example.org/#code={CODE}?utm_source=x",
        f"(https://vote.example.org/?utm_source=x#code={CODE})",
        f"https://mail.example.org/?url=https%3A%2F%2Fvote.example.org%2F%23code%3D{CODE}&a=1",
        f"https://mail.example.org/?q=https%253A%252F%252Fvote.example.org%2523code%253D{CODE}",
        f"https://mail.example.org/?u=https-3A__example.org_-23code-3D{CODE.replace('-', '-2D')}",
        f"{CODE} or https://vote.example.org/#code={CODE}",
    ],
)
def test_code_ignores_formatting(text):
    assert parse_code(text) == CREDENTIAL


def test_checksum_detects_each_substitution_and_transposition():
    code = CODE.replace("-", "")
    typos = {
        code[:index] + character + code[index + 1 :]
        for index in range(len(code))
        for character in "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
    } | {
        code[:index] + code[index + 1] + code[index] + code[index + 2 :]
        for index in range(len(code) - 1)
    }
    for typo in typos - {code}:
        with pytest.raises(InputError, match="checksum"):
            parse_code(typo)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"Your voting code: {CODE[:-1]}0.", "checksum"),
        (f"{CODE} {format_code(Credential(2, bytes(12)))}", "2 different voting codes"),
        pytest.param("0" * 10_001, "at most 10000", id="long-text"),
        ("", "has 0 letters"),
        (CODE[:-1], "has 27 letters"),
        (CODE[:-1] + "?", "invalid character"),
    ],
)
def test_malformed_code_names_the_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_code(text)


def test_code_has_another_key_in_each_election():
    keys = {CREDENTIAL.derive_signing_key(item).public_key for item in (ELECTION_ID, bytes(16))}
    assert len(keys) == 2


def test_voter_index_salts_the_key():
    other_key = Credential(2, CREDENTIAL.secret).derive_signing_key(ELECTION_ID)
    assert other_key.public_key != CREDENTIAL.derive_signing_key(ELECTION_ID).public_key


def test_repr_omits_the_secret():
    assert repr(CREDENTIAL) == "Credential(voter_index=1)"
