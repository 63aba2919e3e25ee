"""The one closing root of a server, and its file in the key directory."""

import pytest

from ruvera.consensus.startup.segments import MAX_SEGMENT_BYTES
from ruvera.election.checkpoint import Checkpoint, QuorumKind
from ruvera.election.closing_record import FileKeyDirectoryStore, KeyDirectoryRecord, SegmentKind
from ruvera.errors import InputError

ROOT_A, ROOT_B = b"a" * 32, b"b" * 32
CERTIFICATE = Checkpoint(1, 9, b"c" * 32, bytes(66), QuorumKind.MEMBERS)


def sign_root(key_directory, root, certificate=CERTIFICATE):
    store = FileKeyDirectoryStore(key_directory, bytes(32))
    store.register_election()
    return store.update_record(lambda record: record.sign_root(root, certificate))


def test_one_root_is_signed_ever_and_keeps_its_first_certificate(tmp_path):
    assert sign_root(tmp_path, ROOT_A)
    later_certificate = Checkpoint(7, 12, b"d" * 32, bytes(66), QuorumKind.MEMBERS)
    assert not sign_root(tmp_path, ROOT_B, later_certificate)
    assert sign_root(tmp_path, ROOT_A, later_certificate)
    record = FileKeyDirectoryStore(tmp_path, bytes(32)).read_record()
    assert record == KeyDirectoryRecord(root=ROOT_A, certificate=CERTIFICATE)


def test_decryption_is_write_once_across_processes_and_for_each_election(tmp_path):
    def decrypt_root(manifest_digest, root):
        store = FileKeyDirectoryStore(tmp_path, manifest_digest)
        store.register_election()
        return store.update_record(lambda record: record.decrypt_root(root))

    assert decrypt_root(bytes(32), ROOT_A)
    assert not decrypt_root(bytes(32), ROOT_B)
    assert decrypt_root(bytes(32), ROOT_A)
    assert decrypt_root(b"\1" * 32, ROOT_B)


def test_unusable_key_directory_is_reported_at_the_start(tmp_path):
    with pytest.raises(InputError, match="needs write access"):
        FileKeyDirectoryStore(tmp_path / "missing", bytes(32)).register_election()
    (tmp_path / f"election-{'0' * 64}.json").write_text("{")
    with pytest.raises(InputError, match="malformed"):
        FileKeyDirectoryStore(tmp_path, bytes(32)).register_election()


def test_largest_segment_is_stored_beside_the_record(tmp_path):
    store, data = FileKeyDirectoryStore(tmp_path, bytes(32)), bytes(MAX_SEGMENT_BYTES + 2**20)
    store.register_election()
    store.write_segment(SegmentKind.CLOSE, data)
    assert [store.read_segment(kind) for kind in SegmentKind] == [None, data, None]
    assert store.read_record() == KeyDirectoryRecord()
