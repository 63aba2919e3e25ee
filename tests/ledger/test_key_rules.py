"""The ledger's rules for key generation and decryption."""

import pytest
from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import BASE
from ruvera.election import entries
from ruvera.election.entries import Rejection
from ruvera.election.limits import compute_opening_quorum
from ruvera.ledger.state import Phase
from tests.support.elections import create_test_election
from tests.support.ledgers import LedgerBuilder, corrupt_key_share


@pytest.fixture
def ledger():
    return LedgerBuilder(create_test_election(5, 40, option_count=3))


@pytest.mark.parametrize(
    ("server_count", "expected"),
    [(1, 1), (2, 2), (3, 2), (4, 3), (5, 4), (8, 6), (9, 7), (25, 17), (200, 134)],
)
def test_opening_quorum(server_count, expected):
    assert compute_opening_quorum(create_test_election(server_count, 1).manifest) == expected


def test_dealer_set_is_one_dealing_each_from_a_majority(ledger):
    assert ledger.append_dealing(4).is_accepted
    assert ledger.append_dealing(4).rejection == Rejection.DUPLICATE
    assert ledger.append_dealing(1).is_accepted
    assert ledger.state.get_joint_key() is None
    assert ledger.append_dealing(2).is_accepted
    assert ledger.append_dealing(3).rejection == Rejection.DEALER_SET_FULL
    assert list(ledger.state.dealings) == [4, 1, 2]


def test_dealing_needs_the_signature_and_proofs_of_its_dealer(ledger):
    unsigned = entries.KeyDealt(0, ledger.create_dealing(0), bytes(64))
    assert ledger.append_entry(unsigned).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_dealing(1, unsigned.dealing).rejection == Rejection.VERIFICATION_FAILED


def test_opening_needs_the_quorum_and_the_joint_key():
    ledger = LedgerBuilder(create_test_election(9, 1))
    for dealer in range(5):
        ledger.append_dealing(dealer)
    for server_index in range(6):
        assert ledger.confirm_key_share(server_index).is_accepted
    copied = replace(entries.decode_entry(ledger.log[-1][0]), server=6)
    assert ledger.append_entry(copied).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.confirm_key_share(0).rejection == Rejection.DUPLICATE
    assert ledger.append_opening().rejection == Rejection.NO_QUORUM
    ledger.confirm_key_share(8)
    for wrong_key in (BASE.encode(), b"", b"\xff"):
        verdict = ledger.append_joint_entry(entries.ElectionOpened(wrong_key))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
    opening = entries.ElectionOpened(ledger.state.get_joint_key().public_key.encode())
    assert ledger.append_joint_entry(opening, [0, 1]).rejection == Rejection.NO_QUORUM
    assert ledger.append_opening().is_accepted
    assert ledger.state.opened_index == len(ledger.log) - 1


def test_complaint_disqualifies_the_dealer_and_resets_confirmations(ledger):
    invalid = corrupt_key_share(ledger.create_dealing(0), 4)
    ledger.append_dealing(0, invalid)
    ledger.append_dealing(1)
    ledger.append_dealing(2)
    for server_index in range(4):
        assert ledger.confirm_key_share(server_index).is_accepted
    false_complaint = ledger.accuse_dealer(4, 1, corrupt_key_share(ledger.state.dealings[1], 4))
    assert false_complaint.rejection == Rejection.VERIFICATION_FAILED

    assert ledger.accuse_dealer(4, 0, invalid).is_accepted
    assert ledger.accuse_dealer(4, 0, invalid).rejection == Rejection.UNKNOWN_DEALER
    assert ledger.append_dealing(0).rejection == Rejection.DUPLICATE
    assert ledger.append_dealing(3).is_accepted
    assert ledger.append_opening().rejection == Rejection.NO_QUORUM


def test_dealer_set_is_final_after_opening(ledger):
    invalid = corrupt_key_share(ledger.create_dealing(0), 4)
    for dealer, dealing in enumerate([invalid, None, None]):
        ledger.append_dealing(dealer, dealing)
    for server_index in range(4):
        ledger.confirm_key_share(server_index)
    assert ledger.append_opening().is_accepted
    assert ledger.accuse_dealer(4, 0, invalid).rejection == Rejection.WRONG_PHASE
    assert ledger.append_opening().rejection == Rejection.WRONG_PHASE


def test_election_does_not_open_if_the_result_would_depend_on_a_malicious_dealer(ledger):
    invalid = corrupt_key_share(corrupt_key_share(ledger.create_dealing(0), 3), 4)
    for dealer, dealing in enumerate([invalid, None, None]):
        ledger.append_dealing(dealer, dealing)
    for server_index in range(3):
        ledger.confirm_key_share(server_index)
    assert ledger.append_opening().rejection == Rejection.NO_QUORUM


def test_key_entries_need_a_known_server_and_a_complete_dealer_set(ledger):
    ledger.append_dealing(0)
    for entry in (entries.DealerAccused(5, 0, b""), entries.KeyShareConfirmed(0, b"")):
        assert ledger.append_entry(entry).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_joint_entry(entries.ElectionOpened(b"")).rejection == Rejection.NO_QUORUM


def test_close_fixes_the_total(ledger):
    ledger.open_election()
    ledger.count_ballots(range(12), [5, 4])
    ledger.count_ballots(range(12, 22), [0, 10])
    cluster_id = ledger.open_cluster(range(22, 40))
    ledger.close_election()
    assert ledger.state.closed_index == len(ledger.log) - 1
    late = ledger.create_subtotal_entry(cluster_id, range(22, 40), [18, 0])
    assert ledger.append_entry(late).rejection == Rejection.WRONG_PHASE
    ledger.append_decryption_share(4)
    ledger.append_decryption_share(1)
    assert ledger.append_decryption_share(1).rejection == Rejection.DUPLICATE
    assert ledger.state.counts is None
    ledger.append_decryption_share(3)
    assert (ledger.state.phase, ledger.state.counts) == (Phase.DECRYPTED, (3, 5, 14))


def test_only_a_share_of_the_final_total_is_accepted(ledger):
    ledger.open_election()
    first = ledger.count_ballots(range(10), [5, 4])
    ledger.count_ballots(range(10, 20), [1, 1])
    assert ledger.append_decryption_share(0).rejection == Rejection.WRONG_PHASE
    ledger.close_election()
    share = threshold.create_decryption_share(
        ledger.get_proof_context(0),
        decode_ciphertexts(first.subtotal.ciphertexts, 2),
        ledger.recover_key_share(0),
        ledger.rng,
    )
    verdict = ledger.append_entry(entries.DecryptionShared(0, share))
    assert verdict.rejection == Rejection.VERIFICATION_FAILED


def test_election_without_ballots_decrypts_to_zero(ledger):
    ledger.open_election()
    ledger.close_election()
    ledger.decrypt_total()
    assert ledger.state.counts == (0, 0, 0)


@pytest.mark.parametrize("slot_values", [[1000, 0], [6, 6], [-1, 0]])
def test_impossible_total_yields_no_result(ledger, slot_values):
    ledger.open_election()
    ledger.count_ballots(range(10), slot_values)
    ledger.close_election()
    ledger.decrypt_total()
    assert (ledger.state.phase, ledger.state.counts) == (Phase.CLOSED, None)
    assert "10" in ledger.state.decryption_error
