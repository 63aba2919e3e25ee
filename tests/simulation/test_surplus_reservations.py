"""A coordinator that adds voters who never joined to the opening of a real cluster."""

from ruvera.election.entries import ClusterOpened
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.scenarios import BEFORE_DEAL, assert_counted


def test_opening_with_a_surplus_voter_reserves_nobody(election, monkeypatch):
    def create_opening(cluster_id, coordinator, voters, *fields, **keywords):
        return ClusterOpened(cluster_id, coordinator, (*voters, 900), *fields, **keywords)

    monkeypatch.setattr("ruvera.node.coordinator.dealing.ClusterOpened", create_opening)
    election.add_devices(2, vanish_at=BEFORE_DEAL, rtt_ms=70)
    assert_counted(election, election.add_devices(18, rtt_ms=200))
    assert election.privacy.clusters and list_entries(election, ClusterOpened) == []
