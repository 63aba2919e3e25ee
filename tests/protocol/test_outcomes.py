"""No f gateways can make a device tell a counted voter that the ballot is not saved."""

import pytest

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.device import Stage
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_open_ledger,
    create_receipt,
    create_welcome,
    start_voters,
)

SERVER_COUNT = 9


@pytest.fixture
def cluster():
    """A cluster whose members have released, and are counted."""
    scripted_cluster = ScriptedCluster(start_voters(create_open_ledger(SERVER_COUNT), range(12)))
    scripted_cluster.assemble_subtotal()
    scripted_cluster.commit_subtotal()
    return scripted_cluster


def prove_close(ledger):
    ledger.close_election()
    return ledger.prove_entry(len(ledger.log) - 1)


def deliver_from_gateways(device, frame, gateway_count):
    """Return the device's last step after each of `gateway_count` gateways sent `frame` twice."""
    for gateway_index in [*range(gateway_count)] * 2:
        device.gateway_name = f"server-{gateway_index}"
        step = device.handle_frame(encode(frame))
        if step.result is not None:
            break
    return step


def test_close_is_no_exclusion(cluster):
    exclusion = frames.Excluded(cluster.cluster_id, prove_close(cluster.ledger), None)
    with pytest.raises(VerificationError, match="does not exclude"):
        cluster.members[1].deliver_frame(exclusion)


@pytest.mark.parametrize("device_kind", ["seated", "second_cast", "second_page"])
def test_gateways_that_withhold_the_receipt_cannot_end_the_cast(cluster, device_kind):
    ledger = cluster.ledger
    counted = frames.Counted(create_receipt(ledger, 0))
    voter = cluster.members[1] if device_kind == "seated" else LocalVoter(ledger, 0)
    device, entry = voter.load_device(), prove_close(ledger)
    if device_kind == "second_cast":
        device.cast(1)
    lies = [create_welcome(ledger, grace_entry=entry)]
    if device_kind != "second_page":
        lies.append(frames.Refused(frames.RefusalReason.CLOSED, entry))
    for lie in lies:
        assert deliver_from_gateways(device, lie, ledger.manifest.fault_limit).result is None
    assert device.handle_frame(encode(counted)).result.receipt == counted.receipt


def test_seat_in_a_cluster_that_never_opened_ends_once_an_honest_gateway_says_so():
    ledger = create_open_ledger(SERVER_COUNT)
    cluster = ScriptedCluster(start_voters(ledger, range(12)))
    cluster.collect_deals()
    device = cluster.members[1].load_device()
    refusal = frames.Refused(frames.RefusalReason.CLOSED, prove_close(ledger))
    step = deliver_from_gateways(device, refusal, ledger.manifest.fault_limit + 1)
    assert (step.result.outcome, device.stage) == (Outcome.CLOSED, Stage.IDLE)


def test_late_device_does_not_claim_that_no_ballot_is_saved():
    ledger = create_open_ledger(SERVER_COUNT)
    ledger.start_grace()
    voter = LocalVoter(ledger, 0)
    voter.wall_time_s = ledger.manifest.closes_at_s + 10
    welcome = create_welcome(
        ledger, time_until_close_ms=-10_000, grace_entry=ledger.prove_entry(len(ledger.log) - 1)
    )
    result = deliver_from_gateways(voter.load_device(), welcome, SERVER_COUNT).result
    assert (result.outcome, result.reason) == (Outcome.CLOSED, "too_late")
    assert "not saved" not in result.message
