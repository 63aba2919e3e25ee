"""A coordinator that obtains a sum, and does not let the ledger record its voters."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from ruvera.ledger.incidents import IncidentCounts
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.exposure_prover import ExposureProver
from ruvera.node.coordinator.finishing import Certifying, Releasing
from ruvera.node.evidence.messages import EvidenceResponse, StoreEvidence
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import sign_entry
from tests.simulation.test_malicious_servers import FOLLOWER, create_election
from tests.simulation.test_second_devices import add_second_devices, list_summed_sets
from tests.simulation.test_unavoidable_losses import expect_loss
from tests.support.malicious_server import ServerAttack


def send_certificate(stage):
    stage.round.enter_stage(Releasing(stage.round, stage._replication, stage._confirmations))


def sign_without_voters(context, opening):
    return sign_entry(context, replace(opening, voter_indexes=()))


@pytest.mark.parametrize(
    "sign_opening",
    [
        sign_entry,
        pytest.param(sign_without_voters, marks=expect_loss("K19: devices check no reservation")),
    ],
)
@pytest.mark.parametrize("has_budget", [True, False])
def test_second_devices_enter_no_overlapping_sum(monkeypatch, sign_opening, has_budget):
    monkeypatch.setattr(IncidentCounts, "has_budget", lambda *_: has_budget)
    with create_election(FOLLOWER, ServerAttack.STALL_CLUSTERS) as election:
        election.wait_until_open()
        election.world.message_filters.append(
            lambda sender, _, item: (
                sender != FOLLOWER or not isinstance(item, StoreEvidence | EvidenceResponse)
            )
        )
        with (
            patch.object(Placement, "select_coordinator", lambda *_: FOLLOWER),
            patch("ruvera.node.coordinator.dealing.sign_entry", sign_opening),
            patch.object(CollectingDeals, "_select_set", lambda *_: tuple(range(1, 13))),
            patch.object(ExposureProver, "submit_if_needed"),
            patch.object(Certifying, "advance", send_certificate),
        ):
            devices = election.add_devices(12, rtt_ms=70, region=3)
            election.wait_until(lambda: list_summed_sets(election), 60, "sum")
        election.silence_devices(devices)
        election.wait_until(lambda: election.get_state().abort_count, 300, "abort")
        [voters] = list_summed_sets(election)
        add_second_devices(election, sorted(voters)[1:], rtt_ms=70)
        election.world.run_for(200)
        assert list_summed_sets(election) == [voters]
