from hashlib import sha256

import pytest
from msgspec.structs import replace

from ruvera.election.decision_rules import Rules
from ruvera.election.manifest import (
    OlderManifestError,
    decode_manifest,
    encode_manifest,
    load_manifest,
)
from ruvera.errors import InputError
from tests.support.elections import create_test_election, replace_question

ELECTION = create_test_election(4, 10)
MANIFEST = ELECTION.manifest


def test_digest_is_the_sha256_of_the_file(tmp_path):
    ELECTION.write(tmp_path)
    path = tmp_path / "manifest.json"
    assert load_manifest(tmp_path) == load_manifest(path) == MANIFEST
    assert sha256(path.read_bytes()).digest() == MANIFEST.digest


def test_digest_covers_the_rules():
    digest = MANIFEST.digest
    assert replace_question(MANIFEST, rules=Rules(quorum_fraction=(1, 2))).digest != digest


@pytest.mark.parametrize("version", [1, 2, 3])
def test_older_manifest_is_refused_with_the_release_that_finishes_it(version):
    with pytest.raises(OlderManifestError, match=rf"version {version}.*release 0\.5\.0"):
        decode_manifest(encode_manifest(replace(MANIFEST, version=version)))


def test_majority_of_an_even_server_count_is_more_than_half():
    assert MANIFEST.decryption_threshold == 3


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'"version": 5', b'"version": 6, "new_field": 0', "has version 6"),
        (b"\n", b"\r\n", "edited or reformatted"),
        (b'"questions"', b'"title"', "unknown field `title`"),
        (b"}", b"", "malformed manifest"),
    ],
)
def test_modified_file_is_refused(old, new, message):
    with pytest.raises(InputError, match=message):
        decode_manifest(encode_manifest(MANIFEST).replace(old, new))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"closes_at_s": 0}, "not after"),
        ({"roll_size": 2**40}, "roll_size"),
        ({"grace_s": 0}, "grace_s is 0"),
        ({"malicious_server_count": 1}, "4 servers tolerate 0 to 0"),
        ({"servers": ()}, "1 to 1000 servers"),
        (
            {"servers": (*MANIFEST.servers, replace(MANIFEST.servers[0], name="copy"))},
            "server-0 and copy have the same signing_key",
        ),
    ],
)
def test_invalid_manifest_is_refused(changes, message):
    with pytest.raises(InputError, match=message):
        decode_manifest(encode_manifest(replace(MANIFEST, **changes)))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"options": ("Yes",)}, "at least 2 options"),
        ({"options": tuple(map(str, range(130)))}, "need 129 slots, expected 1 to 128"),
        ({"options": ("Yes", "yes ")}, "distinct"),
        ({"rules": Rules(abstention_options=(2,))}, "expected distinct option indexes"),
        ({"max_choices": 3}, "max_choices is 3, expected 1 to 2"),
        ({"min_choices": 2}, "min_choices is 2, expected 0 to 1"),
        ({"exclusive_options": (2,)}, "exclusive_options is"),
    ],
)
def test_invalid_question_is_refused(changes, message):
    with pytest.raises(InputError, match=message):
        decode_manifest(encode_manifest(replace_question(MANIFEST, **changes)))
