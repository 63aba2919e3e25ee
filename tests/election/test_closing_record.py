"""The locks of the two closing phases, and their file in the key directory."""

from collections import defaultdict
from random import Random

import pytest

from ruvera.election.closing_record import ClosingRecord, FileClosingStore
from ruvera.errors import InputError

ROOT_A, ROOT_B = b"a" * 32, b"b" * 32


def test_one_root_is_prepared_in_a_term():
    record = ClosingRecord().prepare_root(ROOT_A, 0, None).prepare_root(ROOT_A, 5, None)
    assert record.prepare_root(ROOT_B, 5, None) is None
    assert record.prepare_root(ROOT_B, 6, None).prepare_root(ROOT_B, 5, None) is None


def test_only_root_is_signed_again_after_the_term_was_lost():
    record = ClosingRecord().commit_root(ROOT_A, 5)
    assert record.prepare_root(ROOT_A, 2, None).commit_root(ROOT_A, 2) == record


def test_only_a_later_prepare_certificate_overrides_a_lock():
    record = ClosingRecord().commit_root(ROOT_A, 5)
    for certificate_term in (None, 4, 5):
        assert record.prepare_root(ROOT_B, 9, certificate_term) is None
    assert record.prepare_root(ROOT_B, 9, 6).root == ROOT_B
    assert record.commit_root(ROOT_B, 6).locked_term == 6


def test_older_certificate_is_not_committed_after_another_root_was_prepared():
    assert ClosingRecord().prepare_root(ROOT_B, 6, None).commit_root(ROOT_A, 5) is None


def test_no_order_of_messages_commits_two_roots():
    """Five servers: the malicious one signs everything, so three honest ones make a quorum."""
    committed_count = 0
    for seed in range(1000):
        rng, records = Random(seed), [ClosingRecord()] * 4
        preparers, committers = defaultdict(set), defaultdict(set)
        for step in range(60):
            root, term = rng.choice([ROOT_A, ROOT_B]), rng.randint(0, step // 10)
            terms = [item for item in range(term + 1) if len(preparers[root, item]) >= 3]
            for server in rng.sample(range(4), rng.randint(1, 3)):
                if term in terms:
                    record, signers = records[server].commit_root(root, term), committers
                else:
                    record = records[server].prepare_root(root, term, max(terms, default=None))
                    signers = preparers
                if record is not None:
                    records[server] = record
                    signers[root, term].add(server)
        roots = {root for (root, _), servers in committers.items() if len(servers) >= 3}
        assert len(roots) <= 1, seed
        committed_count += len(roots)
    assert committed_count > 500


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
