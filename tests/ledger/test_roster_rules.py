"""A recorded roster exempts exactly the voters who joined from the exposure budget."""

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, Rejection, RosterRecorded
from ruvera.serialization import encode
from tests.ledger.test_suspension_rules import abort_open_clusters, append_opening, create_ledger
from tests.support.clusters import ScriptedCluster, start_voters

VOTERS = tuple(range(10))
OUTSIDER = 10


@pytest.fixture
def ledger():
    return create_ledger()


@pytest.fixture
def cluster(ledger):
    return ScriptedCluster(start_voters(create_ledger(), VOTERS))


@pytest.fixture
def entry(cluster):
    return RosterRecorded(cluster.cluster_id, VOTERS, encode(cluster.roster))


@pytest.mark.parametrize(("invented_count", "signer"), [(50, 1), (0, 2)])
def test_abort_exposes_the_recorded_voters_without_a_budget_or_a_signed_opening(
    ledger, entry, invented_count, signer
):
    if invented_count:
        append_opening(ledger, 1, range(100, 100 + invented_count))
    append_opening(ledger, 1, (*VOTERS, OUTSIDER), signer, entry.cluster_id)
    assert ledger.state.needs_roster(entry.cluster_id)
    assert ledger.append_entry(entry).is_accepted
    assert not ledger.state.needs_roster(entry.cluster_id)
    assert ledger.append_entry(entry).rejection == Rejection.DUPLICATE
    abort_open_clusters(ledger)
    assert list(map(ledger.state.get_exposure_count, (*VOTERS, OUTSIDER))) == [1] * 10 + [0]
    assert ledger.append_entry(entry).rejection == Rejection.CLUSTER_NOT_OPEN


def test_cluster_within_the_budget_needs_no_roster_and_is_counted_once(ledger, entry):
    append_opening(ledger, 1, VOTERS, cluster_id=entry.cluster_id)
    assert not ledger.state.needs_roster(entry.cluster_id)
    assert ledger.append_entry(entry).is_accepted
    abort_open_clusters(ledger)
    assert ledger.state.get_exposure_count(0) == 1


def test_dissolve_exposes_no_recorded_voter(ledger, cluster, entry):
    append_opening(ledger, 1, VOTERS, cluster_id=entry.cluster_id)
    assert ledger.append_entry(entry).is_accepted
    cluster.collect_deals()
    abort = ClusterAborted(entry.cluster_id, cluster.collect_dissolves(), (), ())
    assert ledger.append_entry(abort).is_dissolved
    assert ledger.state.get_exposure_count(0) == 0


def test_forged_roster_is_rejected(ledger, cluster, entry):
    append_opening(ledger, 1, VOTERS, cluster_id=entry.cluster_id)
    append_opening(ledger, 1, cluster_id=bytes(32))
    first, *others = cluster.roster.members
    unsigned = replace(first, header=replace(first.header, signature=bytes(64)))
    for changes in (
        {"cluster_id": bytes(32)},
        {"voter_indexes": (*VOTERS, OUTSIDER)},
        {"roster": b""},
        {"roster": encode(replace(cluster.roster, members=(unsigned, *others)))},
    ):
        verdict = ledger.append_entry(replace(entry, **changes))
        assert verdict.rejection == Rejection.VERIFICATION_FAILED
