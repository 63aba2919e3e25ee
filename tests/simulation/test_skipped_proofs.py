"""A coordinator that obtains a sum, and does not let the ledger record its voters."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.ledger.incidents import IncidentCounts
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.coordinator.finishing import Certifying, Releasing
from ruvera.node.coordinator.messages import ForwardRequest, RosterCopy, StandbyRoster
from ruvera.node.coordinator.roster_cache import MAX_ROSTER_COUNT
from ruvera.node.evidence.messages import EvidenceResponse, StoreEvidence
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import sign_entry
from ruvera.serialization import encode
from tests.simulation.test_malicious_servers import FOLLOWER, create_election
from tests.simulation.test_second_devices import add_second_devices, list_summed_sets
from tests.simulation.test_unavoidable_losses import expect_loss
from tests.support.malicious_server import ServerAttack


def send_certificate(stage):
    stage.round.enter_stage(Releasing(stage.round, stage._replication, stage._confirmations))


def sign_without_voters(context, opening):
    return sign_entry(context, replace(opening, voter_indexes=()))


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


UNRECORDED = expect_loss("K19: devices do not check that the ledger would record their sum")


@pytest.mark.parametrize(
    ("has_budget", "sign_opening", "certify_set"),
    [
        (True, sign_entry, send_certificate),
        (True, sign_after_invalid_roster, send_certificate),
        (True, sign_entry, evict_roster_and_send_certificate),
        (False, sign_entry, send_certificate),
        pytest.param(False, sign_after_invalid_roster, send_certificate, marks=UNRECORDED),
        pytest.param(False, sign_entry, evict_roster_and_send_certificate, marks=UNRECORDED),
        pytest.param(True, sign_without_voters, send_certificate, marks=UNRECORDED),
    ],
)
def test_second_devices_enter_no_overlapping_sum(
    monkeypatch, has_budget, sign_opening, certify_set
):
    monkeypatch.setattr(IncidentCounts, "has_budget", lambda *_: has_budget)
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        election.world.message_filters.append(
            lambda sender, _, item: (
                sender != FOLLOWER
                or not isinstance(
                    item, StoreEvidence | EvidenceResponse | StandbyRoster | RosterCopy
                )
            )
        )
        with (
            patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER),
            patch("ruvera.node.coordinator.dealing.sign_entry", sign_opening),
            patch.object(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 13))),
            patch.object(ExposureProver, "submit_if_needed"),
            patch.object(Certifying, "advance", certify_set),
        ):
            devices = election.add_devices(12, rtt_ms=70, region=3)
            election.wait_until(lambda: list_summed_sets(election), 60, "sum")
        election.silence_devices(devices)
        election.wait_until(lambda: election.get_state().abort_count, 300, "abort")
        [voters] = list_summed_sets(election)
        add_second_devices(election, sorted(voters)[1:], rtt_ms=70)
        election.world.run_for(200)
        assert list_summed_sets(election) == [voters]
