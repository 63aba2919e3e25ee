"""A deposit's verification, its void proof, and the evidence of a set."""

from functools import cache, partial
from itertools import combinations
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.crypto.elgamal import decode_ciphertexts
from ruvera.crypto.group import BASE, VALUE_GENERATOR
from ruvera.crypto.signing import SigningKey
from ruvera.election.deposit_entries import DepositVoided
from ruvera.election.manifest import MAX_TRUSTEE_COUNT
from ruvera.errors import VerificationError
from ruvera.protocol.collectors import SetReleaseCollector
from ruvera.protocol.deposit import compute_deposit_digest, get_encrypted_share, verify_deposit
from ruvera.protocol.deposit_shares import create_void_proof, decode_void_proof, verify_void_proof
from ruvera.protocol.evidence import (
    decode_completion,
    decode_evidence,
    encode_evidence,
    encode_set_draft,
    verify_evidence,
    verify_set_draft,
)
from ruvera.protocol.join import prepare_join
from ruvera.protocol.sizes import compute_max_device_frame_bytes
from ruvera.serialization import encode
from ruvera.simulator.behaviors import InvalidBallotDevice
from tests.page.ballot_types import BALLOT_TYPES
from tests.support.clusters import create_open_ledger
from tests.support.deposit_ballots import (
    confirm_test_set,
    create_set_evidence,
    create_test_deposit,
    create_test_release,
    open_test_share,
    record_test_deposits,
)
from tests.support.elections import create_test_election
from tests.support.questions import generate_answers

SECRET_KEY = 7
KEY = BASE * SECRET_KEY
ELECTION = create_test_election(1, 12, 3, trustee_count=7, trustee_threshold=5)
MANIFEST = ELECTION.manifest


@cache
def get_deposit(voter_index=0, **options):
    return create_test_deposit(ELECTION, KEY, voter_index, voter_index % 3, **options)


def get_set():
    return [get_deposit(index, is_exclusive=index < 10) for index in range(12)]


def verify_as_holder(deposit):
    return verify_deposit(MANIFEST, KEY, deposit, ELECTION.roll.get_public_key(0))


def verify_set(deposits):
    data = encode_set_draft(b"", [item.public for item in deposits])
    return verify_set_draft(MANIFEST, KEY, data, ELECTION.electorate)


def sign_again(public):
    """Return `public` as its voter would sign it. The join's key is the first draw of the seed."""
    signing_key = SigningKey(Random("deposit-0-0").randbytes(32))
    assert signing_key.public_key == public.join.header.signing_key
    digest = compute_deposit_digest(MANIFEST.digest, public)
    return replace(public, signature=signing_key.sign(digest))


def prove_void(deposit, trustee_index, election=ELECTION):
    manifest, key = election.manifest, election.trustee_identities[trustee_index].exchange_key
    share = get_encrypted_share(manifest, deposit, trustee_index)
    return create_void_proof(manifest, deposit.public, trustee_index, key, share, Random(0))


def test_polynomial_has_k_coefficients():
    assert len(verify_as_holder(get_deposit()).commitments) == 2 * 5 - 7


@pytest.mark.parametrize("field", get_deposit().public.__struct_fields__)
def test_gateway_cannot_change_a_public_field(field):
    deposit, other = get_deposit(), get_deposit(seed=1, is_exclusive=False)
    public = replace(deposit.public, **{field: getattr(other.public, field)})
    with pytest.raises(VerificationError):
        verify_as_holder(replace(deposit, public=public))


def test_gateway_cannot_change_a_share():
    deposit = get_deposit()
    changed = replace(deposit, shares=deposit.shares[:-16] + bytes(16))
    with pytest.raises(VerificationError, match="trustee 6 differs"):
        verify_as_holder(changed)
    with pytest.raises(VerificationError, match="trustee 6 differs"):
        open_test_share(ELECTION, KEY, changed, 6)
    with pytest.raises(VerificationError, match="bytes of shares"):
        verify_as_holder(replace(deposit, shares=deposit.shares + b"\x00"))


def test_deposit_needs_the_key_of_its_voter():
    with pytest.raises(VerificationError, match="join of voter 0"):
        verify_as_holder(get_deposit(voter_key=SigningKey(bytes(32))))


def test_voter_cannot_deposit_an_invalid_ballot(monkeypatch):
    prepare_invalid_join = partial(prepare_join, ballot_class=InvalidBallotDevice._ballot_class)
    monkeypatch.setattr("tests.support.deposit_ballots.prepare_join", prepare_invalid_join)
    with pytest.raises(VerificationError, match="ballot"):
        verify_as_holder(create_test_deposit(ELECTION, KEY, 0))


def test_exposed_join_cannot_be_exclusive():
    verify_as_holder(get_deposit(exposure_count=1, is_exclusive=False))
    with pytest.raises(VerificationError, match="exclusive with exposure_count 1"):
        verify_as_holder(get_deposit(exposure_count=1))


def test_voter_cannot_copy_an_ephemeral_key_to_have_its_secret_published():
    deposit, other = get_deposit(), get_deposit(1).public
    public = replace(
        deposit.public, ephemeral_key=other.ephemeral_key, ephemeral_proof=other.ephemeral_proof
    )
    with pytest.raises(VerificationError, match="discrete logarithm proof"):
        verify_as_holder(replace(deposit, public=sign_again(public)))


def test_voter_cannot_raise_the_degree():
    deposit = get_deposit()
    public = replace(deposit.public, commitments=deposit.public.commitments + BASE.encode())
    with pytest.raises(VerificationError, match="for 2 points"):
        verify_as_holder(replace(deposit, public=sign_again(public)))


def test_only_an_invalid_share_has_a_void_proof():
    deposit = get_deposit(invalid_trustees=(2,))
    shares = [open_test_share(ELECTION, KEY, deposit, index) for index in range(7)]
    assert [index for index, share in enumerate(shares) if share is None] == [2]
    void = decode_void_proof(prove_void(deposit, 2))
    assert verify_void_proof(MANIFEST, KEY, void) == verify_as_holder(deposit).digest
    with pytest.raises(VerificationError, match="is valid"):
        verify_void_proof(MANIFEST, KEY, decode_void_proof(prove_void(deposit, 3)))


@pytest.mark.parametrize("field", ["shared_point", "encrypted_share", "trustee_index", "ballot"])
def test_trustee_cannot_void_a_valid_deposit(field):
    void = decode_void_proof(prove_void(get_deposit(), 2))
    join = replace(void.public.join, ballot=get_deposit(1).public.join.ballot)
    changes = {
        "shared_point": {"shared_point": BASE.encode()},
        "encrypted_share": {"encrypted_share": void.encrypted_share[::-1]},
        "trustee_index": {"trustee_index": 7},
        "ballot": {"public": replace(void.public, join=join)},
    }
    with pytest.raises(VerificationError):
        verify_void_proof(MANIFEST, KEY, replace(void, **changes[field]))


def test_ledger_voids_only_the_deposit_of_the_proof():
    ledger = create_open_ledger(voter_count=10, trustee_count=4)
    election, key = ledger.election, ledger.state.election_key
    invalid = create_test_deposit(election, key, 0, invalid_trustees=(1,))
    unrecorded = create_test_deposit(election, key, 1, invalid_trustees=(1,), seed=1)
    record_test_deposits(ledger, invalid, create_test_deposit(election, key, 1))
    proof = prove_void(invalid, 1, election)
    for entry in (
        DepositVoided(1, 1, proof),
        DepositVoided(0, 2, proof),
        DepositVoided(1, 1, prove_void(unrecorded, 1, election)),
    ):
        assert ledger.append_entry(entry).rejection == "verification_failed"
    assert ledger.append_entry(DepositVoided(0, 1, proof)).is_accepted
    assert [ledger.state.has_deposit(voter) for voter in (0, 1)] == [False, True]
    record_test_deposits(ledger, create_test_deposit(election, key, 0, seed=1))
    assert not ledger.state.has_deposit(0)


def test_set_evidence_yields_the_sum_of_the_ballots():
    subtotal, evidence = create_set_evidence(ELECTION, KEY, get_set())
    verify_evidence(MANIFEST, KEY, subtotal, evidence, ELECTION.electorate)
    assert subtotal.voter_indexes == tuple(range(12))
    for ephemeral, commitment in decode_ciphertexts(subtotal.ciphertexts, MANIFEST.slot_count):
        assert commitment - ephemeral * SECRET_KEY == VALUE_GENERATOR * 4


def test_any_k_correct_releases_finish_a_set_and_fewer_do_not():
    draft = verify_set(get_set())
    releases = [create_test_release(ELECTION, KEY, get_set(), index) for index in range(7)]
    confirmations, results = confirm_test_set(ELECTION, draft.set_id), set()
    for indexes in combinations(range(2, 7), 3):
        collector = SetReleaseCollector(draft, confirmations)
        collector.add_release(0, releases[1])
        collector.add_release(1, b"\xff" * len(releases[1]))
        for index in indexes:
            assert collector.result is None
            collector.add_release(index, releases[index])
        results.add(collector.result)
    assert len(results) == 1
    assert None not in results


def test_set_needs_ten_exclusive_deposits_of_distinct_voters():
    with pytest.raises(VerificationError, match="9 exclusive deposits"):
        verify_set(get_set()[1:])
    with pytest.raises(VerificationError, match="a voter twice"):
        verify_set([*get_set()[:9], get_deposit(seed=1)])


@pytest.mark.parametrize("defect", ["too few", "duplicate", "another set", "opening"])
def test_set_evidence_with_a_wrong_completion_is_refused(defect):
    subtotal, evidence = create_set_evidence(ELECTION, KEY, get_set())
    parts = decode_evidence(evidence)
    completion = decode_completion(parts.completion)
    first, *others = completion.confirmations
    foreign = replace(first, signature=confirm_test_set(ELECTION, bytes(32))[0].signature)
    changes = {
        "too few": {"confirmations": others},
        "duplicate": {"confirmations": [others[0], *others]},
        "another set": {"confirmations": [foreign, *others]},
        "opening": {"opening": bytes(len(completion.opening))},
    }
    evidence = encode_evidence(parts.draft, encode(replace(completion, **changes[defect])))
    with pytest.raises(VerificationError):
        verify_evidence(MANIFEST, KEY, subtotal, evidence, ELECTION.electorate)


@pytest.mark.parametrize("ballot_type", BALLOT_TYPES)
def test_largest_deposit_fits_a_device_frame(ballot_type):
    questions = BALLOT_TYPES[ballot_type]
    election = create_test_election(1, 10, questions=questions, trustee_count=MAX_TRUSTEE_COUNT)
    deposit = create_test_deposit(election, KEY, 0, generate_answers(questions, Random(0)))
    assert len(encode(deposit)) <= compute_max_device_frame_bytes(election.manifest)
