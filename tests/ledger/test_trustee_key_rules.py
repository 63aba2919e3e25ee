"""The ledger's rules for the trustees' part of the election key, and the devices' check of it."""

import pytest
from msgspec.structs import replace

from ruvera.crypto import threshold
from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import POINT_SIZE, Point
from ruvera.election import entries
from ruvera.election.entries import Rejection
from ruvera.election.receipt import verify_election_key
from ruvera.errors import VerificationError
from ruvera.ledger.awaited_trustees import list_awaited_key_trustees
from ruvera.ledger.rules.keys import create_opening_entry
from tests.support.deposit_ledgers import DepositLedgerBuilder
from tests.support.elections import create_test_election
from tests.support.ledgers import corrupt_key_share
from tests.support.trustee_key import KeyLedgerBuilder, create_key_election, create_opening_proofs

ELECTION = create_key_election()


@pytest.fixture
def ledger():
    return KeyLedgerBuilder(ELECTION)


@pytest.fixture
def closed_ledger(ledger):
    ledger.open_election()
    ledger.count_ballots(range(10), [3])
    ledger.count_ballots(range(10, 22), [5])
    assert ledger.close_election().is_accepted
    return ledger


def test_opening_needs_the_dealing_and_the_confirmation_of_every_trustee(ledger):
    ledger.generate_server_part()
    own_opening = entries.ElectionOpened(ledger.state.get_joint_key().public_key.encode())
    for create_entry in (ledger.sign_trustee_dealing, ledger.create_key_confirmation):
        ledger.append_for_trustees(create_entry, range(3))
        assert ledger.append_entry(create_entry(0)).rejection == Rejection.DUPLICATE
        assert list_awaited_key_trustees(ledger.state) == ["trustee-3"]
        assert ledger.append_joint_entry(own_opening).rejection == Rejection.NO_QUORUM
        ledger.append_for_trustees(create_entry, [3])
    unsigned_opening = replace(create_opening_entry(ledger.state), trustee_signatures=())
    for entry in (own_opening, unsigned_opening):
        assert ledger.append_joint_entry(entry).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_opening().is_accepted
    assert list_awaited_key_trustees(ledger.state) == []


def test_neither_part_can_cancel_the_other(ledger):
    def subtract_dealing(dealing, other):
        own, cancelled = (Point.decode(item.commitments[:POINT_SIZE]) for item in (dealing, other))
        commitments = (own - cancelled).encode() + dealing.commitments[POINT_SIZE:]
        return replace(dealing, commitments=commitments)

    server_dealing, trustee_dealing = ledger.create_dealing(0), ledger.create_trustee_dealing(0)
    verdicts = [
        ledger.append_dealing(0, subtract_dealing(server_dealing, trustee_dealing)),
        ledger.append_entry(
            ledger.sign_trustee_dealing(0, subtract_dealing(trustee_dealing, server_dealing))
        ),
        # A copy has valid proofs, but only in the context of the server with the same index.
        ledger.append_entry(
            ledger.sign_trustee_dealing(
                0, replace(server_dealing, encrypted_shares=trustee_dealing.encrypted_shares)
            )
        ),
        ledger.append_entry(replace(ledger.sign_trustee_dealing(1), signature=bytes(64))),
        ledger.append_entry(replace(ledger.sign_trustee_dealing(1), trustee=4)),
    ]
    assert {verdict.rejection for verdict in verdicts} == {Rejection.VERIFICATION_FAILED}


def test_replaced_server_dealing_voids_the_trustees_signatures(ledger):
    invalid_dealing = corrupt_key_share(ledger.create_dealing(4), 1)
    for dealer, dealing in (4, invalid_dealing), (0, None), (1, None):
        ledger.append_dealing(dealer, dealing)
    ledger.append_for_trustees(ledger.sign_trustee_dealing)
    old_confirmation = ledger.create_key_confirmation(0)
    ledger.append_for_trustees(ledger.create_key_confirmation)
    assert ledger.accuse_dealer(1, 4, invalid_dealing).is_accepted
    assert ledger.append_entry(old_confirmation).rejection == Rejection.NO_QUORUM
    ledger.append_dealing(2)
    assert ledger.append_entry(old_confirmation).rejection == Rejection.VERIFICATION_FAILED
    assert len(list_awaited_key_trustees(ledger.state)) == 4


def test_confirmation_must_prove_the_key_share(ledger):
    ledger.generate_server_part()
    ledger.append_for_trustees(ledger.sign_trustee_dealing)
    entry = replace(
        ledger.create_key_confirmation(0), proof=ledger.create_key_confirmation(1).proof
    )
    assert ledger.append_entry(entry).rejection == Rejection.VERIFICATION_FAILED


def test_endorsement_covers_the_uncounted_deposits(ledger):
    ledger.open_election()
    branch = ledger.create_branch(len(ledger.log))
    deposit_ledger = DepositLedgerBuilder(ELECTION, ledger.log)
    assert deposit_ledger.record_deposits([7]).is_accepted
    ledger.append_payload(*deposit_ledger.log[-1])
    assert ledger.close_election().is_accepted and branch.close_election().is_accepted
    endorsement = branch.create_endorsement(0)
    assert endorsement.root == ledger.state.compute_closing_root()
    assert ledger.append_entry(endorsement).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(ledger.create_endorsement(0)).is_accepted


def test_election_without_a_key_part_rejects_its_entries():
    ledger = KeyLedgerBuilder(create_test_election(5, 40, trustee_count=4))
    assert ledger.append_entry(ledger.sign_trustee_dealing(0)).rejection == Rejection.WRONG_PHASE
    assert list_awaited_key_trustees(ledger.state) == []


def test_endorsements_precede_the_trustees_shares_and_servers_publish_last(closed_ledger):
    ledger = closed_ledger
    ledger.append_for_trustees(ledger.create_endorsement, [0, 1])
    assert ledger.append_entry(ledger.create_trustee_share(0)).rejection == Rejection.NO_QUORUM
    endorsement = ledger.create_endorsement(2)
    for changes, rejection in [
        ({"root": bytes(32)}, Rejection.WRONG_ROOT),
        ({"trustee": 3}, Rejection.VERIFICATION_FAILED),
        ({"trustee": 1}, Rejection.DUPLICATE),
    ]:
        assert ledger.append_entry(replace(endorsement, **changes)).rejection == rejection
    assert list_awaited_key_trustees(ledger.state) == ["trustee-2", "trustee-3"]
    assert ledger.append_entry(endorsement).is_accepted
    ledger.append_for_trustees(ledger.create_trustee_share, [3, 0])
    assert ledger.append_decryption_share(0).rejection == Rejection.NO_QUORUM
    share = ledger.create_trustee_share(2)
    assert ledger.append_entry(replace(share, trustee=1)).rejection == Rejection.VERIFICATION_FAILED
    assert ledger.append_entry(share).is_accepted
    ledger.decrypt_total()
    assert ledger.state.counts == (14, 8)


def test_all_servers_and_the_published_shares_decrypt_no_subtotal(closed_ledger):
    ledger, state = closed_ledger, closed_ledger.state
    ledger.append_for_trustees(ledger.create_endorsement)
    ledger.append_for_trustees(ledger.create_trustee_share, range(3))
    entry = entries.decode_entry(ledger.log[state.subtotal_indexes[0]][0])
    subtotal = decode_ciphertexts(entry.subtotal.ciphertexts, 1)
    server_shares = {
        index: threshold.create_decryption_share(
            b"", subtotal, ledger.recover_key_share(index), ledger.rng
        )
        for index in range(5)
    }
    subtotal_shares = {i: ledger.create_trustee_share(i, subtotal).share for i in range(3)}

    def decrypt_subtotal(trustee_shares):
        rest = threshold.remove_key_part(subtotal, trustee_shares) if trustee_shares else subtotal
        return threshold.combine_decryption_shares(rest, server_shares, 10)

    assert decrypt_subtotal(subtotal_shares) == [3]
    del subtotal_shares[0]
    for trustee_shares in ({}, state.trustee_key.decryption_shares, subtotal_shares):
        with pytest.raises(VerificationError, match="not between 0 and 10"):
            decrypt_subtotal(trustee_shares)


def test_copy_of_the_state_has_its_own_key_part(ledger):
    copy = ledger.state.create_copy()
    ledger.append_for_trustees(ledger.sign_trustee_dealing)
    assert not copy.trustee_key.dealings


def test_device_accepts_only_the_key_that_the_trustees_signed(ledger):
    ledger.open_election()
    proofs = create_opening_proofs(ledger)
    assert verify_election_key(ledger.manifest, proofs.pop("valid")) == ledger.state.election_key
    for proof in proofs.values():
        with pytest.raises(VerificationError, match=r"trustee|signature is invalid"):
            verify_election_key(ledger.manifest, proof)
