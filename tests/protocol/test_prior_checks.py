"""What an attester still verifies after the ledger's opening has attested a cluster's joins."""

from functools import partial

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterOpened
from ruvera.errors import VerificationError
from ruvera.protocol.evidence import PriorChecks, verify_draft_proofs
from ruvera.protocol.roster import derive_cluster, find_join_key
from ruvera.serialization import encode
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters

VOTERS = tuple(range(12))


@pytest.fixture(scope="module")
def cluster():
    scripted_cluster = ScriptedCluster(start_voters(create_open_ledger(), VOTERS))
    scripted_cluster.assemble_subtotal()
    return scripted_cluster


def verify_with_opening(cluster, draft, find_key=None, **opening_changes):
    ledger = cluster.ledger
    opening = replace(ClusterOpened(cluster.cluster_id, 0, VOTERS, (0,)), **opening_changes)
    find_key = find_key or partial(find_join_key, cluster.electorate)
    arguments = ledger.manifest, ledger.state.election_key, encode(draft), find_key
    return verify_draft_proofs(*arguments, PriorChecks(opening=opening))


@pytest.mark.parametrize(
    ("opening_changes", "expected_voters"),
    [
        ({}, []),
        ({"voter_indexes": VOTERS[2:]}, [0, 1]),
        ({"granted_keys": (bytes(32),)}, list(VOTERS)),
    ],
)
def test_exactly_the_unattested_headers_are_verified(cluster, opening_changes, expected_voters):
    verified_voters = []

    def find_key(header):
        verified_voters.append(header.voter_index)
        return find_join_key(cluster.electorate, header)

    verify_with_opening(cluster, cluster.draft, find_key, **opening_changes)
    assert verified_voters == expected_voters


def test_coordinator_cannot_replace_a_signature_after_the_opening(cluster):
    """An auditor would reject such evidence, after the ledger has counted it."""
    first, second, *others = cluster.draft.headers
    headers = (replace(first, signature=second.signature), second, *others)
    with pytest.raises(VerificationError, match="the draft is not for cluster"):
        verify_with_opening(cluster, replace(cluster.draft, headers=headers))
    other_cluster = derive_cluster(cluster.ledger.manifest, cluster.draft.nonce, headers)
    assert other_cluster.cluster_id != cluster.cluster_id


def test_unattested_header_under_a_wrong_key_is_rejected(cluster):
    other_key = cluster.electorate.get_public_key(1)
    with pytest.raises(VerificationError, match="join of voter 0"):
        verify_with_opening(cluster, cluster.draft, lambda _: other_key, voter_indexes=VOTERS[1:])


@pytest.mark.parametrize(
    ("field_name", "message"),
    [("ballot", "ballot of voter 0"), ("signature", "deal of position 1")],
)
def test_opening_attests_no_ballot_and_no_deal(cluster, field_name, message):
    first, second, *others = cluster.draft.dealers
    dealers = (replace(first, **{field_name: getattr(second, field_name)}), second, *others)
    with pytest.raises(VerificationError, match=message):
        verify_with_opening(cluster, replace(cluster.draft, dealers=dealers))
