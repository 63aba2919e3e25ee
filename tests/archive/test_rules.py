"""The rules of amendments and sets that no stored vector reaches."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from ruvera.archive.amendments import StoredAmendment
from ruvera.archive.cluster import Cluster, JoinHeader
from ruvera.archive.manifest import decode_manifest
from ruvera.archive.rules import judge_entry
from ruvera.archive.state import ArchivedState
from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentKind
from ruvera.errors import VerificationError

OFFICER_KEY = SigningKey(bytes(32))
MANIFEST_DATA = (Path(__file__).parents[1] / "fixtures/version-1/manifest.json").read_bytes()
MANIFEST = replace(decode_manifest(MANIFEST_DATA), version=3, officer_key=OFFICER_KEY.public_key)
KEY = bytes(range(32))


def sign_amendment(sequence, kind, voter_index=0, public_key=b"", closes_at_s=0, key=OFFICER_KEY):
    fields = (voter_index, public_key, closes_at_s)
    signature = key.sign(
        hash_fields("amendment", MANIFEST.digest, sequence, kind.encode(), *fields)
    )
    return StoredAmendment(sequence, AmendmentKind(kind), *fields, signature)


def create_cluster(exposure_counts, voters=range(50)):
    pairs = zip(voters, exposure_counts, strict=False)
    headers = [JoinHeader(voter, 1, KEY, KEY, count, KEY, bytes(64)) for voter, count in pairs]
    return Cluster(MANIFEST, KEY, headers)


def test_amendment_needs_the_officers_signature_and_fits_the_ledger():
    state = ArchivedState(MANIFEST)
    state.voters.end_cluster(state.voters.reserve_voters(b"counted", [0]), (), 7)
    state.voters.reserve_voters(b"open", [1])
    for amendment, expected_rejection in [
        (sign_amendment(1, "revoke", 2, key=SigningKey(KEY)), "verification_failed"),
        (sign_amendment(1, "revoke", 2, KEY), "verification_failed"),
        (sign_amendment(2, "revoke", 2), "wrong_sequence"),
        (sign_amendment(1, "reissue", 0, KEY), "voter_counted"),
        (sign_amendment(1, "reissue", 1, KEY), "voter_reserved"),
        (sign_amendment(1, "extend", closes_at_s=1), "not_later"),
        (sign_amendment(1, "add", MANIFEST.roll_size + 1, KEY), "not_next_index"),
        (sign_amendment(1, "revoke", 2), None),
        (sign_amendment(2, "revoke", 2), "already_revoked"),
        (sign_amendment(2, "remove", 2), None),
        (sign_amendment(3, "reissue", 2, KEY), "not_a_member"),
    ]:
        verdict = judge_entry(state, amendment, 3)
        assert verdict.rejection == expected_rejection
        state.apply_entry(amendment, verdict, 3)
    assert state.amendments.member_count == MANIFEST.roll_size - 1


@pytest.mark.parametrize(
    ("exposed_counts", "is_version_1", "required_count"),
    [([], False, 10), ([1, 1, 1], False, 12), ([2], False, 20), ([True] * 3, True, 10)],
)
def test_set_needs_enough_unexposed_members(exposed_counts, is_version_1, required_count):
    cluster = create_cluster(exposed_counts + [0] * required_count)
    positions = range(1, len(cluster.headers) + 1)
    cluster.verify_set(positions, is_version_1=is_version_1)
    with pytest.raises(VerificationError, match=f"expected at least {required_count}"):
        cluster.verify_set(positions[:-1], is_version_1=is_version_1)


def test_no_ballot_enters_a_set_twice():
    with pytest.raises(VerificationError, match="lists a voter twice"):
        create_cluster([0] * 11, [0, *range(10)])
    with pytest.raises(VerificationError, match="not strictly ascending"):
        create_cluster([0] * 10).verify_set([1, *range(1, 11)])
