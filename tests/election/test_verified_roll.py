import pytest

from ruvera.election.roll import ROLL_FILE, Roll
from ruvera.election.verified_roll import ROLL_DIGEST_FILE, CorruptRollError, open_verified_roll
from ruvera.errors import InputError, VerificationError
from tests.support.elections import create_test_election

ELECTION = create_test_election(3, 70)
ROLL_DATA = bytes(ELECTION.roll.data)
OFFSETS = range(0, len(ROLL_DATA), 16)


@pytest.fixture
def open_roll(tmp_path):
    ELECTION.write(tmp_path)
    return lambda manifest=ELECTION.manifest: open_verified_roll(manifest, tmp_path, tmp_path)


def flip_bit(directory, offset):
    with (directory / ROLL_FILE).open("r+b") as stream:
        stream.write(ROLL_DATA[:offset] + bytes([ROLL_DATA[offset] ^ 1]) + ROLL_DATA[offset + 1 :])


def test_only_the_first_start_rehashes_the_keys(open_roll, monkeypatch):
    open_roll()
    monkeypatch.delattr(Roll, "rehash_keys")
    roll = open_roll()
    for index in range(roll.size):
        assert roll.get_public_key(index) == ELECTION.roll.get_public_key(index)
        assert roll.prove_membership(index) == ELECTION.roll.prove_membership(index)
    with pytest.raises(VerificationError, match="outside a roll of 70"):
        roll.get_public_key(70)


def test_later_start_refuses_each_changed_field(open_roll, tmp_path):
    open_roll()
    for offset in OFFSETS:
        flip_bit(tmp_path, offset)
        with pytest.raises(InputError, match=r"roll\.bin|fingerprint"):
            open_roll()


def test_cached_digest_does_not_apply_to_another_manifest(open_roll):
    open_roll()
    with pytest.raises(InputError, match="but the manifest expects"):
        open_roll(create_test_election(3, 21).manifest)


def test_corrupt_cache_is_replaced(open_roll, tmp_path):
    open_roll()
    path = tmp_path / ROLL_DIGEST_FILE
    expected_digest = path.read_bytes()
    path.write_bytes(b"")
    assert open_roll().root == ELECTION.roll.root
    assert path.read_bytes() == expected_digest


def test_unwritable_cache_causes_only_a_warning(open_roll, tmp_path, caplog):
    (tmp_path / ROLL_DIGEST_FILE).mkdir()
    assert open_roll().root == ELECTION.roll.root
    assert "each start rehashes the roll" in caplog.text


def test_change_during_use_never_returns_a_wrong_key_or_proof(open_roll, tmp_path):
    roll, error_count = open_roll(), 0
    for offset in OFFSETS:
        flip_bit(tmp_path, offset)
        for index in range(0, roll.size, 3):
            try:
                assert roll.get_public_key(index) == ELECTION.roll.get_public_key(index)
                assert roll.prove_membership(index) == ELECTION.roll.prove_membership(index)
            except CorruptRollError:
                error_count += 1
    assert error_count and not issubclass(CorruptRollError, VerificationError)
