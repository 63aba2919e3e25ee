from random import Random

import pytest
from msgspec.structs import replace

from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import (
    AmendmentKind,
    AmendmentLog,
    resign_amendment,
    verify_extension,
)
from ruvera.election.electorate import Electorate, verify_member_keys
from ruvera.election.entries import ClusterAborted
from ruvera.errors import VerificationError
from tests.support.amendments import append_amendment, sign_next_amendment
from tests.support.elections import ELECTION_ID, OFFICER_KEY, create_test_election, replace_question
from tests.support.ledgers import LedgerBuilder

ELECTION = create_test_election(5, 30, closes_at_s=1000)
MANIFEST = ELECTION.manifest
NEW_KEY = SigningKey(Random(1).randbytes(32))
LOG = AmendmentLog(MANIFEST)
GRANT = sign_next_amendment(
    LOG, AmendmentKind.REISSUE, voter_index=3, public_key=NEW_KEY.public_key
)


@pytest.fixture
def ledger():
    ledger = LedgerBuilder(ELECTION)
    ledger.open_election()
    return ledger


def amend_voter(ledger, kind, voter_index):
    public_key = NEW_KEY.public_key if kind in ("reissue", "add") else b""
    return append_amendment(ledger, kind, voter_index=voter_index, public_key=public_key)


@pytest.mark.parametrize(
    "amendment",
    [
        replace(GRANT, sequence=2),
        replace(GRANT, kind=AmendmentKind.ADD),
        replace(GRANT, voter_index=4),
        replace(GRANT, public_key=OFFICER_KEY.public_key),
        replace(GRANT, member_tag=bytes(16)),
        replace(GRANT, nonce=bytes(16)),
        replace(GRANT, previous_nonce=bytes(16)),
        resign_amendment(MANIFEST, NEW_KEY, 1, GRANT),
        resign_amendment(replace_question(MANIFEST, text="Other"), OFFICER_KEY, 1, GRANT),
        sign_next_amendment(LOG, "reissue"),
        sign_next_amendment(LOG, "remove", closes_at_s=2000),
        sign_next_amendment(LOG, "remove", nonce=b""),
        sign_next_amendment(LOG, "remove", member_tag=b""),
        sign_next_amendment(LOG, "extend", closes_at_s=2000, nonce=bytes(16)),
    ],
)
def test_forged_or_malformed_amendment_is_rejected(ledger, amendment):
    assert ledger.append_entry(amendment).rejection == "verification_failed"


def test_replayed_grant_does_not_undo_a_revocation(ledger):
    assert ledger.append_entry(GRANT).is_accepted
    assert amend_voter(ledger, "revoke", 3) is None
    assert ledger.append_entry(GRANT).rejection == "wrong_sequence"
    assert amend_voter(ledger, "revoke", 3) == "already_revoked"


def test_member_is_added_once_until_a_removal(ledger):
    fields = {"member_tag": b"t" * 16, "public_key": NEW_KEY.public_key}
    assert append_amendment(ledger, "add", voter_index=30, **fields) is None
    assert append_amendment(ledger, "add", voter_index=31, **fields) == "already_a_member"
    assert append_amendment(ledger, "revoke", voter_index=30, member_tag=b"t" * 16) is None
    assert append_amendment(ledger, "add", voter_index=31, **fields) == "already_a_member"
    assert append_amendment(ledger, "remove", voter_index=30, member_tag=b"t" * 16) is None
    assert append_amendment(ledger, "add", voter_index=31, **fields) is None
    assert ledger.state.amendments.member_count == 31


def test_amendment_must_continue_the_chain_of_its_member(ledger):
    ledger.append_entry(GRANT)
    for fields in (
        {"voter_index": 3, "previous_nonce": b""},
        {"voter_index": 3, "previous_nonce": b"n" * 16},
        {"voter_index": 3, "member_tag": b"t" * 16},
        {"voter_index": 4, "member_tag": GRANT.member_tag},
        {"voter_index": 4, "previous_nonce": GRANT.nonce},
    ):
        assert append_amendment(ledger, "revoke", **fields) == "wrong_predecessor"
    assert append_amendment(ledger, "revoke", voter_index=3, previous_nonce=GRANT.nonce) is None


def test_closing_time_only_moves_later_and_only_until_the_grace_ends(ledger):
    assert append_amendment(ledger, "extend", closes_at_s=2000) is None
    assert append_amendment(ledger, "extend", closes_at_s=2000) == "not_later"
    assert append_amendment(ledger, "extend", closes_at_s=1500) == "not_later"
    assert verify_extension(MANIFEST, ledger.state.amendments.latest_extension) == 2000
    ledger.end_grace()
    assert append_amendment(ledger, "extend", closes_at_s=3000) == "grace_ended"
    assert amend_voter(ledger, "remove", 0) == "grace_ended"
    assert ledger.state.closes_at_s == 2000


@pytest.mark.parametrize("kind", ["revoke", "reissue", "remove"])
def test_key_is_fixed_while_reserved_and_once_counted(ledger, kind):
    ledger.open_cluster(range(10), b"a" * 32)
    ledger.open_cluster(range(10, 20), b"b" * 32)
    assert amend_voter(ledger, kind, 0) == amend_voter(ledger, kind, 10) == "voter_reserved"
    assert ledger.append_entry(ledger.create_subtotal_entry(b"a" * 32, range(10))).is_accepted
    assert ledger.append_entry(ClusterAborted(b"b" * 32)).is_accepted
    assert amend_voter(ledger, kind, 0) == "voter_counted"
    assert amend_voter(ledger, kind, 10) is None


def test_additions_and_removals_change_the_electorate(ledger):
    assert amend_voter(ledger, "add", 31) == amend_voter(ledger, "add", 29) == "not_next_index"
    assert amend_voter(ledger, "reissue", 30) == "not_a_member"
    for kind, voter_index in (("add", 30), ("add", 31), ("remove", 0), ("revoke", 1)):
        assert amend_voter(ledger, kind, voter_index) is None
    assert amend_voter(ledger, "remove", 0) == amend_voter(ledger, "reissue", 0) == "not_a_member"
    assert ledger.state.amendments.member_count == 31
    ledger.open_cluster([0, 1, 2, 31], b"a" * 32)
    assert ledger.state.open_clusters[b"a" * 32].reserved_voters == (2, 31)


def test_copy_of_the_state_has_its_own_amendments(ledger):
    state_copy = ledger.state.create_copy()
    amend_voter(ledger, "remove", 0)
    assert state_copy.amendments.has_key(0) and state_copy.amendments.next_sequence == 1


def test_superseded_key_stays_provable_but_is_not_current(ledger):
    electorate = Electorate(ELECTION.roll, ledger.state.amendments)
    ledger.append_entry(GRANT)
    append_amendment(ledger, "reissue", voter_index=3, public_key=OFFICER_KEY.public_key)
    for key in (ELECTION.credentials[3].derive_signing_key(ELECTION_ID), NEW_KEY, OFFICER_KEY):
        signature = key.sign(b"join")
        assert electorate.is_superseded(3, b"join", signature) == (key is not OFFICER_KEY)
        assert electorate.find_signing_key(3, b"join", signature) == key.public_key
        keys = {3: key.public_key, 4: electorate.get_public_key(4)}
        verify_member_keys(MANIFEST, keys, *electorate.prove_keys(keys))


@pytest.mark.parametrize(
    ("keys", "grants"),
    [
        ({3: NEW_KEY.public_key}, []),
        ({4: NEW_KEY.public_key}, [GRANT]),
        ({4: NEW_KEY.public_key}, [replace(GRANT, voter_index=4)]),
        ({3: OFFICER_KEY.public_key}, [GRANT]),
        ({3: NEW_KEY.public_key, 4: NEW_KEY.public_key}, [GRANT]),
    ],
)
def test_server_cannot_invent_a_member(keys, grants):
    with pytest.raises(VerificationError):
        verify_member_keys(MANIFEST, keys, b"", grants)


def test_grant_is_no_extension():
    with pytest.raises(VerificationError, match="does not extend"):
        verify_extension(MANIFEST, GRANT)
