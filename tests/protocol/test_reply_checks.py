"""Any division of deals into batches gives the verdicts and the draft of one deal at a time."""

import pickle
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.crypto.group import decode_points, encode_points
from ruvera.crypto.vector_sharing import sum_commitments
from ruvera.election.cluster import MemberSignature
from ruvera.errors import VerificationError
from ruvera.protocol.collectors import ConfirmationCollector
from tests.support.clusters import ScriptedCluster, create_open_ledger, start_voters


@pytest.fixture
def cluster():
    return ScriptedCluster(start_voters(create_open_ledger(), range(14)))


def add_batch(collector, batch):
    """Verify `batch` as a worker does, and return whether each deal is valid."""
    job = collector.create_job([collector.extract_public_deal(*item) for item in batch])
    verdicts = pickle.loads(pickle.dumps(job()))
    collector.add_verified_deals(batch, verdicts)
    return [not isinstance(result, VerificationError) for result in verdicts.results]


@pytest.mark.parametrize("seed", range(12))
def test_draft_sums_exactly_its_set_after_invalid_and_repeated_deals(cluster, seed):
    rng, deals = Random(seed), cluster.broadcast_frame(cluster.roster)
    items = [*deals.items(), *rng.sample(sorted(deals.items()), seed % 3)]
    items += [(position, deals[position % 14 + 1]) for position in rng.sample(sorted(deals), 3)]
    rng.shuffle(items)
    while items:
        batch, items = items[: (size := rng.randint(1, 20))], items[size:]
        expected_verdicts = [deal is deals[position] for position, deal in batch]
        assert add_batch(cluster.deals, batch) == expected_verdicts
    assert cluster.deals.deals == deals
    for set_size in (14, 13, 10):
        positions = sorted(rng.sample(sorted(deals), set_size))
        threshold = cluster.deals.cluster.threshold
        rows = [decode_points(deals[position].commitments, threshold) for position in positions]
        draft = cluster.deals.build_draft(positions)
        assert draft.commitments == encode_points(sum_commitments(rows))
        assert draft.positions == tuple(positions)


def test_batch_of_only_invalid_deals_adds_none(cluster):
    deal = cluster.members[1].deliver_frame(cluster.roster)
    assert add_batch(cluster.deals, [(1, replace(deal, signature=bytes(64)))]) == [False]
    assert cluster.deals.deals == {}


def test_each_confirmation_of_a_batch_has_its_own_verdict(cluster):
    cluster.collect_deals()
    cluster.certify_set(cluster.members)
    signatures = cluster.confirmations.signatures | {3: cluster.confirmations.signatures[4]}
    collector = ConfirmationCollector(cluster.deals.cluster, cluster.draft.positions)
    errors = collector.create_job([MemberSignature(*item) for item in signatures.items()])()
    assert {index: str(error) for index, error in enumerate(errors) if error} == {
        2: "confirmation of position 3: signature is invalid"
    }
