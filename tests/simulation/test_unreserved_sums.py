"""A coordinator that tries to obtain a sum whose voters the ledger does not reserve."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.finishing import Certifying, Releasing
from ruvera.node.coordinator.messages import ForwardRequest, RosterCopy, StandbyRoster
from ruvera.node.coordinator.roster_cache import MAX_ROSTER_COUNT
from ruvera.node.evidence.messages import EvidenceResponse, StoreEvidence
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import sign_entry
from ruvera.serialization import encode
from tests.simulation.harness.attack_scenarios import FOLLOWER, create_election
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_entries
from tests.simulation.harness.scenarios import (
    add_second_devices,
    expose_next_cluster,
    list_summed_sets,
    seat_exposed_voters,
)
from tests.support.ledgers import add_signature
from tests.support.malicious_server import ServerAttack


def send_certificate(stage):
    """Send the certificate with the holders' permits or, after a timeout, without them."""
    if stage._replication.permits or stage.get_age_s() >= 1:
        stage.round.enter_stage(Releasing(stage.round, stage._replication, stage._confirmations))


def sign_after_invalid_roster(context, opening):
    send_invalid_roster(context, opening.cluster_id)
    return sign_entry(context, opening)


def send_invalid_roster(context, cluster_id):
    request = ForwardRequest(cluster_id, (), encode(["roster"]), is_roster=True)
    context.runtime.broadcast(range(5), request)


def evict_roster_and_send_certificate(stage):
    for index in range(MAX_ROSTER_COUNT):
        send_invalid_roster(stage.round.context, index.to_bytes(32))
    send_certificate(stage)


def is_withheld(message):
    """Return whether `message` would let the other servers finish the cluster."""
    if isinstance(message, StoreEvidence):
        return message.completion is not None
    return isinstance(message, EvidenceResponse | StandbyRoster | RosterCopy)


@contextmanager
def attack_cluster(election, sign_opening, certify_set):
    """Yield 12 devices whose coordinator sums them all."""
    election.wait_until_open()
    election.world.message_filters.append(
        lambda sender, _, message: sender != FOLLOWER or not is_withheld(message)
    )
    with (
        patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER),
        patch("ruvera.node.coordinator.dealing.sign_entry", sign_opening),
        patch.object(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 13))),
        patch.object(Certifying, "advance", certify_set),
    ):
        yield election.add_devices(12, rtt_ms=70, region=3)


def count_confirmations(election):
    return sum(len(cluster.confirmations) for cluster in election.privacy.clusters.values())


EVASIONS = [
    (sign_entry, send_certificate),
    (sign_after_invalid_roster, send_certificate),
    (sign_entry, evict_roster_and_send_certificate),
]


@pytest.mark.parametrize(("sign_opening", "certify_set"), EVASIONS)
def test_second_devices_enter_no_overlapping_sum(sign_opening, certify_set):
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        with attack_cluster(election, sign_opening, certify_set) as devices:
            election.wait_until(lambda: list_summed_sets(election), 60, "sum")
        election.silence_devices(devices)
        election.wait_until(lambda: election.get_state().abort_count, 300, "abort")
        [voters] = list_summed_sets(election)
        add_second_devices(election, sorted(voters)[1:], rtt_ms=70)
        election.world.run_for(200)
        assert list_summed_sets(election) == [voters]


@pytest.mark.parametrize("reserved_slice", [slice(0), slice(1, None)], ids=["none", "one_less"])
def test_no_sum_is_released_that_an_abort_would_not_record(reserved_slice):
    def sign_opening(_context, opening):
        voters = opening.voter_indexes[reserved_slice]
        opening = replace(opening, voter_indexes=voters, attestations=())
        return add_signature(election.configuration, opening, FOLLOWER)

    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        with attack_cluster(election, sign_opening, send_certificate):
            election.wait_until(lambda: count_confirmations(election) == 12, 60, "confirmations")
            election.world.run_for(10)
        assert not any(cluster.released_voters for cluster in election.privacy.clusters.values())


def confirm_exposed_set(election, monkeypatch):
    """Expose 13 voters, let 12 of them confirm a set on new devices, and return the 13."""
    expose_next_cluster(election, lambda: election.add_devices(13, rtt_ms=70))
    [voters] = list_summed_sets(election)
    seat_exposed_voters(monkeypatch)
    monkeypatch.setattr(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 13)))
    add_second_devices(election, sorted(voters)[1:], rtt_ms=70)
    election.wait_until(lambda: count_confirmations(election) == 13 + 12, 200, "confirmations")
    return voters


def test_successor_dissolves_a_set_that_no_holder_permits(election, monkeypatch):
    voters = confirm_exposed_set(election, monkeypatch)
    election.world.run_for(0.5)
    [cluster] = election.get_state().open_clusters.values()
    election.crash_server(cluster.coordinator)
    election.wait_until(lambda: election.get_state().abort_count > 1, 300, "second abort")
    assert list_entries(election, ClusterAborted)[1].dissolve_proof is not None
    assert list_summed_sets(election) == [voters]


def test_coordinator_cannot_ignore_the_ledgers_exposures(election, monkeypatch):
    voters = confirm_exposed_set(election, monkeypatch)
    monkeypatch.setattr(Certifying, "advance", send_certificate)
    election.world.run_for(10)
    assert list_summed_sets(election) == [voters]


@pytest.mark.parametrize("permit", [None, bytes(64)], ids=["withheld", "invalid"])
def test_holders_that_give_no_valid_permit_are_replaced(monkeypatch, permit):
    def sign_permit(context, cluster_id, draft):
        if context.runtime.server_index in context.state.open_clusters[cluster_id].holders[1:]:
            return permit
        return sign_release_permit(context, cluster_id, draft)

    monkeypatch.setattr("ruvera.node.evidence.store.sign_release_permit", sign_permit)
    with SimulatedElection(0, 17) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(12, rtt_ms=70))
        assert (election.manifest.fault_limit, election.get_state().abort_count) == (4, 0)
