from hashlib import sha256

import pytest
from msgspec.structs import replace

from ruvera.election.manifest import Rules, decode_manifest, encode_manifest, load_manifest
from ruvera.errors import InputError
from tests.support.elections import create_test_election

ELECTION = create_test_election(4, 10)
MANIFEST = ELECTION.manifest


def test_digest_is_the_sha256_of_the_file(tmp_path):
    ELECTION.write(tmp_path)
    path = tmp_path / "manifest.json"
    assert load_manifest(tmp_path) == load_manifest(path) == MANIFEST
    assert sha256(path.read_bytes()).digest() == MANIFEST.digest


def test_digest_covers_the_rules():
    digest = MANIFEST.digest
    assert replace(MANIFEST, rules=Rules(quorum_ballot_count=1)).digest != digest


@pytest.mark.parametrize("version", [1, 2])
def test_field_of_version_3_is_refused_in_an_older_file(version):
    data = encode_manifest(replace(MANIFEST, version=version, organization="A"))
    assert decode_manifest(data).organization == ""
    with pytest.raises(InputError, match="edited or reformatted"):
        decode_manifest(data.replace(b'"region_names"', b'"organization": "A",\n  "region_names"'))


def test_majority_of_an_even_server_count_is_more_than_half():
    assert MANIFEST.majority == 3


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'"version": 3', b'"version": 4, "new_field": 0', "has version 4"),
        (b"\n", b"\r\n", "edited or reformatted"),
        (b'"question"', b'"title"', "unknown field `title`"),
        (b"}", b"", "malformed manifest"),
    ],
)
def test_modified_file_is_refused(old, new, message):
    with pytest.raises(InputError, match=message):
        decode_manifest(encode_manifest(MANIFEST).replace(old, new))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"options": ("Yes",)}, "2 to 8 options"),
        ({"options": tuple("abcdefghi")}, "2 to 8 options"),
        ({"options": ("Yes", "yes ")}, "distinct"),
        ({"closes_at_s": 0}, "not after"),
        ({"rules": Rules(blank_option=2)}, "blank_option 2"),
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
