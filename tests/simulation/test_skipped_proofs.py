"""A coordinator that obtains a sum, and does not let the ledger record its voters."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.ledger.incidents import IncidentCounts
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.coordinator.finishing import Certifying, Releasing
from ruvera.node.coordinator.messages import ForwardRequest, RosterCopy, StandbyRoster
from ruvera.node.coordinator.roster_cache import MAX_ROSTER_COUNT
from ruvera.node.coordinator.takeover import Polling
from ruvera.node.evidence.messages import EvidenceResponse, StoreEvidence
from ruvera.node.evidence.permits import sign_release_permit
from ruvera.node.lobby.placement import Placement
from ruvera.node.lobby.seating import WaitingVoter
from ruvera.node.submission import sign_entry
from ruvera.serialization import encode
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import finish_election, wait_for_receipts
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


@pytest.fixture
def old_election(monkeypatch):
    """An election whose clusters all have `predates_proofs`, like those of 0.4.0."""
    monkeypatch.setattr("ruvera.ledger.state.EXPOSURE_ENTRY_VERSION", None)
    with SimulatedElection(0, 5) as election:
        election.wait_until_open()
        yield election


def upgrade_after_releases(election, monkeypatch, release_count):
    """Let `release_count` of 11 release an unbalanced set under 0.4.0, and restart the servers."""
    build_request = Releasing.build_request

    def build_certificate(stage, voter):
        return build_request(stage, voter) if voter <= release_count else None

    confirm_unbalanced_set(election, monkeypatch)
    with monkeypatch.context() as old_release:
        for module in ("member", "versions"):
            old_release.setattr(f"ruvera.protocol.{module}.verify_permits", lambda *_: None)
        old_release.setattr(Certifying, "advance", send_certificate)
        old_release.setattr(Releasing, "build_request", build_certificate)
        old_release.setattr(Releasing, "advance", lambda *_: None)
        election.world.run_for(2)
        [cluster_id] = election.get_state().open_clusters
        released_voters = election.privacy.clusters[cluster_id].released_voters
        assert len(released_voters) == release_count
        for host in election.world.hosts:
            election.crash_server(host.index)
    for host in election.world.hosts:
        host.start()
    election.wait_until_open()
    election.wait_until(lambda: election.get_state().get_cluster_end_index(cluster_id), 300, "end")
    assert len(released_voters) == release_count


SPLIT_CLUSTER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K237: 7 releases neither finish nor dissolve"
)


@pytest.mark.parametrize("release_count", [11, 8, pytest.param(7, marks=SPLIT_CLUSTER)])
def test_successor_finishes_an_unbalanced_set_that_was_already_released(
    old_election, monkeypatch, release_count
):
    upgrade_after_releases(old_election, monkeypatch, release_count)
    assert old_election.get_state().abort_count == 1
    wait_for_receipts(old_election, old_election.devices[-11:])
    finish_election(old_election)


def test_successor_obtains_no_further_release_of_an_unbalanced_set(old_election, monkeypatch):
    upgrade_after_releases(old_election, monkeypatch, release_count=7)
    assert old_election.get_state().ballot_count == 0


def test_false_claims_of_releases_yield_no_first_release(old_election, monkeypatch):
    monkeypatch.setattr(Polling, "_count_releases", lambda _: 11)
    upgrade_after_releases(old_election, monkeypatch, release_count=0)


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
