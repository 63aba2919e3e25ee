"""A coordinator that obtains a sum, and does not let the ledger record its voters."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from ruvera.ledger.incidents import IncidentCounts
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.lobby.seating import WaitingVoter

from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.finishing import Certifying, Releasing
from ruvera.node.coordinator.messages import ForwardRequest, RosterCopy, StandbyRoster
from ruvera.node.coordinator.roster_cache import MAX_ROSTER_COUNT
from ruvera.node.evidence.messages import EvidenceResponse, StoreEvidence
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import sign_entry
from ruvera.serialization import encode
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.test_malicious_servers import FOLLOWER, create_election
from tests.simulation.test_second_devices import (
    add_second_devices,
    expose_next_cluster,
    list_summed_sets,
)
from tests.support.malicious_server import ServerAttack

pytestmark = pytest.mark.usefixtures("proved_ballot_count")


def send_certificate(stage):
    """Send the certificate with the holders' permits or, after a timeout, without them."""
    if stage._replication.permits or stage.get_age_s() >= 1:
        stage.round.enter_stage(Releasing(stage.round, stage._replication, stage._confirmations))


def sign_without_voters(context, opening):
    return sign_entry(context, replace(opening, voter_indexes=()))


def sign_without_first_voter(context, opening):
    return sign_entry(context, replace(opening, voter_indexes=opening.voter_indexes[1:]))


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
    """Yield 12 devices whose coordinator submits no proof, and sums them all."""
    election.wait_until_open()
    election.world.message_filters.append(
        lambda sender, _, message: sender != FOLLOWER or not is_withheld(message)
    )
    with (
        patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER),
        patch("ruvera.node.coordinator.dealing.sign_entry", sign_opening),
        patch.object(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 13))),
        patch.object(CollectingDeals, "_submit_proof"),
        patch.object(ExposureProver, "submit_if_needed"),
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
@pytest.mark.parametrize("proved_ballot_count", [0], indirect=True)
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


@pytest.mark.parametrize(
    ("proved_ballot_count", "has_budget", "sign_opening", "certify_set"),
    [
        *((0, False, *evasion) for evasion in EVASIONS),
        *((1000, True, *evasion) for evasion in EVASIONS),
        (0, True, sign_without_voters, send_certificate),
        (0, True, sign_without_first_voter, send_certificate),
    ],
)
def test_no_sum_is_released_that_an_abort_would_not_record(
    monkeypatch, proved_ballot_count, has_budget, sign_opening, certify_set
):
    monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", proved_ballot_count)
    monkeypatch.setattr(IncidentCounts, "has_budget", lambda *_: has_budget)
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        with attack_cluster(election, sign_opening, certify_set):
            election.wait_until(lambda: count_confirmations(election) == 12, 60, "confirmations")
            election.world.run_for(10)
        assert not any(cluster.released_voters for cluster in election.privacy.clusters.values())


def confirm_unbalanced_set(election, monkeypatch):
    """Expose 12 voters, let 11 of them confirm a set on new devices, and return the 12."""
    expose_next_cluster(election, lambda: election.add_devices(12, rtt_ms=70))
    [voters] = list_summed_sets(election)
    monkeypatch.setattr(
        "ruvera.node.lobby.tickets.WaitingVoter",
        lambda *arguments, **fields: WaitingVoter(*arguments, **fields | {"exposure_count": 0}),
    )
    monkeypatch.setattr(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 12)))
    add_second_devices(election, sorted(voters)[1:], rtt_ms=70)
    election.wait_until(lambda: count_confirmations(election) == 12 + 11, 200, "confirmations")
    return voters


def test_successor_dissolves_a_set_that_no_holder_permits(election, monkeypatch):
    voters = confirm_unbalanced_set(election, monkeypatch)
    election.world.run_for(0.5)
    [cluster] = election.get_state().open_clusters.values()
    election.crash_server(cluster.coordinator)
    election.wait_until(lambda: election.get_state().abort_count > 1, 300, "second abort")
    assert {election.get_state().get_exposure_count(voter, 0) for voter in voters} == {1}


def test_coordinator_cannot_ignore_the_ledgers_exposure_counts(election, monkeypatch):
    voters = confirm_unbalanced_set(election, monkeypatch)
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
