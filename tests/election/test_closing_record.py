"""The one closing root of a server, and its file in the key directory."""

import json
from base64 import b64encode

import pytest

from ruvera.consensus.excerpts import MAX_EXCERPT_BYTES
from ruvera.election.checkpoint import Checkpoint, QuorumKind
from ruvera.election.closing_record import ClosingRecord, ExcerptKind, FileClosingStore
from ruvera.errors import InputError

ROOT_A, ROOT_B = b"a" * 32, b"b" * 32
CERTIFICATE = Checkpoint(1, 9, b"c" * 32, bytes(66), QuorumKind.MEMBERS)


def sign_root(key_directory, root, certificate=CERTIFICATE):
    store = FileClosingStore(key_directory, bytes(32))
    store.register_election()
    return store.update_record(lambda record: record.sign_root(root, certificate))


def test_one_root_is_signed_ever_and_keeps_its_first_certificate(tmp_path):
    assert sign_root(tmp_path, ROOT_A)
    later_certificate = Checkpoint(7, 12, b"d" * 32, bytes(66), QuorumKind.MEMBERS)
    assert not sign_root(tmp_path, ROOT_B, later_certificate)
    assert sign_root(tmp_path, ROOT_A, later_certificate)
    record = FileClosingStore(tmp_path, bytes(32)).read_record()
    assert record == ClosingRecord(root=ROOT_A, certificate=CERTIFICATE)


@pytest.mark.parametrize(
    ("fields", "is_binding"),
    [
        ({}, False),
        ({"locked_term": 0}, True),
        ({"decrypted_root": b64encode(ROOT_A).decode()}, True),
    ],
)
def test_version_1_lock_or_decryption_stays_binding(tmp_path, fields, is_binding):
    path = tmp_path / f"election-{'0' * 64}.json"
    document = {"version": 1, "root": b64encode(ROOT_A).decode(), "first_term": 0, "last_term": 3}
    content = json.dumps(document | {"locked_term": None, "decrypted_root": None} | fields)
    path.write_text(content)
    FileClosingStore(tmp_path, bytes(32)).register_election()
    assert path.read_text() == content
    assert sign_root(tmp_path, ROOT_B) != is_binding
    assert sign_root(tmp_path, ROOT_A) == is_binding


def test_decryption_is_write_once_across_processes_and_for_each_election(tmp_path):
    def decrypt_root(manifest_digest, root):
        store = FileClosingStore(tmp_path, manifest_digest)
        store.register_election()
        return store.update_record(lambda record: record.decrypt_root(root))

    assert decrypt_root(bytes(32), ROOT_A)
    assert not decrypt_root(bytes(32), ROOT_B)
    assert decrypt_root(bytes(32), ROOT_A)
    assert decrypt_root(b"\1" * 32, ROOT_B)


def test_unusable_key_directory_is_reported_at_the_start(tmp_path):
    with pytest.raises(InputError, match="needs write access"):
        FileClosingStore(tmp_path / "missing", bytes(32)).register_election()
    (tmp_path / f"election-{'0' * 64}.json").write_text("{")
    with pytest.raises(InputError, match="malformed"):
        FileClosingStore(tmp_path, bytes(32)).register_election()


def test_registration_creates_a_file_that_every_release_reads(tmp_path):
    FileClosingStore(tmp_path, bytes(32)).register_election()
    [path] = tmp_path.iterdir()
    assert json.loads(path.read_bytes()) == {"version": 1}


def test_largest_excerpt_is_stored_beside_the_record(tmp_path):
    store, data = FileClosingStore(tmp_path, bytes(32)), bytes(MAX_EXCERPT_BYTES + 2**20)
    store.register_election()
    store.write_excerpt(ExcerptKind.CLOSE, data)
    assert [store.read_excerpt(kind) for kind in ExcerptKind] == [None, data, None]
    assert store.read_record() == ClosingRecord()


def test_live_time_and_downtimes_of_an_earlier_release_are_ignored(tmp_path):
    data = '{"version": 3, "voted_term": 7, "live_time_s": 9, "downtimes_s": [[1.5, 8]]}'
    (tmp_path / f"election-{bytes(32).hex()}.json").write_text(data)
    assert FileClosingStore(tmp_path, bytes(32)).read_record() == ClosingRecord(voted_term=7)
