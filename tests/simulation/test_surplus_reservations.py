"""A coordinator that adds voters who never joined to the opening of a real cluster."""

import pytest
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.coordinator.surplus_reservations import report_surplus_reservations

from ruvera.election.entries import ClusterOpened
from tests.simulation.final_checks import finish_election, wait_for_receipts
from tests.simulation.observers import list_entries
from tests.simulation.test_coordinator_rules import BEFORE_DEAL


def reserve_surplus_voters(monkeypatch, surplus_voters):
    def create_opening(cluster_id, coordinator, voters, *fields, **keywords):
        return ClusterOpened(cluster_id, coordinator, voters + surplus_voters, *fields, **keywords)

    monkeypatch.setattr("ruvera.node.coordinator.dealing.ClusterOpened", create_opening)
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", 0)


@pytest.mark.parametrize("surplus_voters", [(), (900,)])
def test_gateways_get_a_coordinator_suspended_for_a_surplus_reservation(
    election, monkeypatch, surplus_voters
):
    reserve_surplus_voters(monkeypatch, surplus_voters)
    # The coordinator submits no proof against itself.
    monkeypatch.setattr(ExposureProver, "submit_if_needed", lambda _: None)
    election.add_devices(2, vanish_at=BEFORE_DEAL, rtt_ms=70)
    wait_for_receipts(election, election.add_devices(18, rtt_ms=200))
    [opening] = list_entries(election, ClusterOpened)
    expected_servers = {opening.coordinator} if surplus_voters else set()
    assert election.get_state().suspended_servers == expected_servers
    finish_election(election)


@pytest.mark.parametrize("prover", ["gateway", "coordinator"])
def test_cluster_cannot_end_before_the_proof_of_its_surplus(election, monkeypatch, prover):
    def delay_report(context, *arguments):
        delay_s = 3 if prover == "gateway" else 1000
        context.runtime.call_later(
            delay_s, lambda: report_surplus_reservations(context, *arguments)
        )

    reserve_surplus_voters(monkeypatch, (900,))
    monkeypatch.setattr(
        "ruvera.node.coordinator.roster_cache.report_surplus_reservations", delay_report
    )
    if prover == "gateway":
        monkeypatch.setattr(ExposureProver, "submit_if_needed", lambda _: None)
    wait_for_receipts(election, election.add_devices(18, rtt_ms=70))
    [opening] = list_entries(election, ClusterOpened)
    assert election.get_state().suspended_servers == {opening.coordinator}
