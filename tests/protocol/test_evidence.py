"""The coordinator's checks of deals and releases, and the verification of evidence."""

import pytest
from msgspec.structs import replace

from ruvera.crypto.group import BASE, encode_scalars
from ruvera.election.amendments import AmendmentKind, AmendmentLog
from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.evidence import (
    compute_draft_digest,
    encode_evidence,
    verify_draft,
    verify_evidence,
)
from ruvera.protocol.join import get_ballot_key
from ruvera.serialization import encode
from ruvera.simulator.behaviors import InvalidBallotDevice
from tests.support.amendments import sign_next_amendment
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    start_exposed_voters,
    start_voters,
)


class InflatedSharesDevice(Device):
    def _split_ballot(self, exchange, remainder):
        inflated = [remainder[0] + 1000, *remainder[1:]]
        commitments, shares = super()._split_ballot(exchange, inflated)
        return exchange.key.commit_vector(inflated).encode() + commitments[65:], shares


class HighDegreeDevice(Device):
    def _split_ballot(self, exchange, remainder):
        commitments, shares = super()._split_ballot(exchange, remainder)
        return commitments + BASE.encode(), shares


@pytest.fixture(scope="module")
def cluster():
    scripted_cluster = ScriptedCluster(start_voters(create_open_ledger(), range(12)))
    scripted_cluster.assemble_subtotal()
    return scripted_cluster


def verify_cluster(cluster, draft=None, completion=None, **subtotal_changes):
    draft_data, ledger = encode(draft or cluster.draft), cluster.ledger
    changes = {"draft_digest": compute_draft_digest(draft_data)} | subtotal_changes
    evidence = encode_evidence(draft_data, encode(completion or cluster.completion))
    subtotal = replace(cluster.subtotal, **changes)
    verify_evidence(
        ledger.manifest, ledger.state.election_key, subtotal, evidence, ledger.election.electorate
    )


def copy_second_field(items, field_name):
    """Return `items` with one field of the first item taken from the second."""
    return (replace(items[0], **{field_name: getattr(items[1], field_name)}), *items[1:])


@pytest.mark.parametrize(
    "field_name",
    ["cluster_id", "voter_indexes", "commitment_digests", "ciphertexts", "draft_digest"],
)
def test_evidence_proves_every_field_of_the_subtotal(cluster, field_name):
    verify_cluster(cluster)
    with pytest.raises(VerificationError):
        verify_cluster(cluster, **{field_name: getattr(cluster.subtotal, field_name)[::-1]})


@pytest.mark.parametrize(
    ("part_name", "list_name"),
    [
        ("draft", "headers"),
        ("draft", "dealers"),
        ("completion", "confirmations"),
    ],
)
def test_changed_dropped_or_duplicated_item_is_rejected(cluster, part_name, list_name):
    part = getattr(cluster, part_name)
    items = getattr(part, list_name)
    variants = [items[1:], (items[0], *items), (items[0], *items[:-1])]
    variants += [copy_second_field(items, name) for name in items[0].__struct_fields__]
    for variant in filter(items.__ne__, variants):
        with pytest.raises(VerificationError):
            verify_cluster(cluster, **{part_name: replace(part, **{list_name: variant})})


@pytest.mark.parametrize("version", [0, 1, 2, 3, 5])
def test_version_that_the_manifest_does_not_allow_is_rejected(cluster, version):
    with pytest.raises(VerificationError, match=f"evidence has version {version}"):
        verify_cluster(cluster, draft=replace(cluster.draft, version=version))


def verify_first_draft(cluster, positions, electorate, **changes):
    ledger, draft = cluster.ledger, replace(cluster.deals.build_draft(positions), **changes)
    return verify_draft(ledger.manifest, ledger.state.election_key, encode(draft), electorate)


def test_draft_with_an_exposed_voter_is_rejected():
    ledger = create_open_ledger()
    cluster = ScriptedCluster(start_voters(ledger, range(14)))
    cluster.collect_deals()
    verify_first_draft(cluster, range(1, 15), ledger.election.electorate)
    [exposed_voter] = start_exposed_voters(ledger, [1], first_index=13)
    headers = (*cluster.deals.headers[:-1], exposed_voter.join.header)
    with pytest.raises(VerificationError, match="exposed voter"):
        verify_first_draft(cluster, range(1, 15), ledger.election.electorate, headers=headers)


def test_voter_with_a_revoked_code_may_be_in_the_roster_but_not_in_the_set(cluster):
    manifest, electorate = cluster.ledger.manifest, cluster.ledger.election.electorate
    revocation = sign_next_amendment(AmendmentLog(manifest), AmendmentKind.REVOKE, voter_index=1)
    electorate.amendments.append(revocation)
    verify_first_draft(cluster, [1, *range(3, 13)], electorate)
    with pytest.raises(VerificationError, match="voter 1 joined with a code that was withdrawn"):
        verify_first_draft(cluster, [2, *range(4, 13)], electorate)


def test_header_with_a_forged_signature_is_rejected_outside_the_set_too(cluster):
    *headers, last = cluster.draft.headers
    headers = (*headers, replace(last, signature=headers[0].signature))
    electorate = cluster.ledger.election.electorate
    with pytest.raises(VerificationError, match="join of voter 11"):
        verify_first_draft(cluster, range(1, 12), electorate, headers=headers)


def test_evidence_with_an_incorrect_sum_is_rejected(cluster):
    completion = replace(cluster.completion, opening=encode_scalars([1000, 7]))
    with pytest.raises(VerificationError, match="released sum does not match"):
        verify_cluster(cluster, completion=completion)


def test_draft_whose_commitments_are_of_other_ballots_is_rejected(cluster):
    """A coordinator knows an opening of its own commitment, so that would let it add votes."""
    key = get_ballot_key(cluster.ledger.manifest, cluster.ledger.state.election_key)
    commitments = key.commit_vector([1000, 7]).encode() + cluster.draft.commitments[65:]
    with pytest.raises(VerificationError, match="summed commitments do not match"):
        verify_cluster(
            cluster,
            replace(cluster.draft, commitments=commitments),
            replace(cluster.completion, opening=encode_scalars([1000, 7])),
        )


def test_coordinator_discards_incorrect_releases(cluster):
    releases = cluster.create_release_collector()
    incorrect_release = frames.Release(cluster.cluster_id, encode_scalars([1000, 7]))
    for position, release in cluster.broadcast_frame(cluster.certificate).items():
        assert releases.result is None
        releases.add_release(position, incorrect_release if position in (1, 4, 9, 10) else release)
    assert releases.result[0] == cluster.subtotal


@pytest.mark.parametrize(
    ("device_class", "reason"),
    [
        (InvalidBallotDevice, "ballot of voter 9"),
        (InflatedSharesDevice, "does not share its ballot"),
        (HighDegreeDevice, "7 points"),
    ],
)
def test_invalid_ballot_or_deal_yields_no_subtotal(device_class, reason):
    ledger = create_open_ledger()
    voter = LocalVoter(ledger, 9, device_class)
    voter.cast_ballot(1)
    with pytest.raises(VerificationError, match=reason):
        ScriptedCluster([*start_voters(ledger, range(9)), voter]).assemble_subtotal()
