"""No f gateways can make a device report a wrong outcome, or end a cast that could succeed."""

import pytest

from ruvera.errors import VerificationError
from ruvera.protocol import frames
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S, RECENT_RECEIPT_S
from ruvera.protocol.device_step import Stage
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
    step = deliver_from_gateways(device, counted, ledger.manifest.fault_limit + 1)
    assert step.result.receipt == counted.receipt


@pytest.mark.parametrize(
    "device_kind", ["old_seat", "stored_receipt", "second_cast", "second_page"]
)
def test_receipt_that_a_recovery_may_have_dropped_needs_an_honest_gateway(device_kind):
    ledger = create_open_ledger(SERVER_COUNT)
    fault_limit, voters = ledger.manifest.fault_limit, start_voters(ledger, range(12))
    cluster, device = ScriptedCluster(voters), voters[0].load_device()
    voters[0].load_device = lambda: device
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    receipt = create_receipt(ledger, 0)
    frame = frames.Counted(receipt)
    if device_kind == "old_seat":
        voters[0].wall_time_s += CAST_TIMEOUT_S
    elif device_kind == "stored_receipt":
        assert deliver_from_gateways(device, frame, 1).result.reason == "saved"
        voters[0].wall_time_s += CAST_TIMEOUT_S
    else:
        device = LocalVoter(ledger, 0).load_device()
    if device_kind == "second_page":
        frame = create_welcome(ledger, receipt=receipt)
    else:
        assert device.cast(1).result is None
    step = deliver_from_gateways(device, frame, fault_limit)
    assert (step.result, step.retry_after_s) == (None, 0)
    assert deliver_from_gateways(device, frame, fault_limit + 1).result.receipt == receipt


@pytest.mark.parametrize(
    ("age_s", "is_own_ballot", "is_accepted"),
    [(RECENT_RECEIPT_S - 1, True, True), (RECENT_RECEIPT_S, True, False), (0, False, False)],
)
def test_one_gateway_suffices_for_a_recently_sealed_ballot(age_s, is_own_ballot, is_accepted):
    ledger = create_open_ledger(SERVER_COUNT)
    voters, device = (
        start_voters(ledger, range(12)),
        (sealer := LocalVoter(ledger, 0)).load_device(),
    )
    state = device.cast(1).state
    if is_own_ballot:
        # A copy deals, so that `device` has no seat, as after a deposit.
        voters[0] = LocalVoter(ledger, 0)
        voters[0].state = state
        voters[0].cast_ballot(None)
    cluster = ScriptedCluster(voters)
    cluster.assemble_subtotal()
    cluster.commit_subtotal()
    sealer.wall_time_s += age_s
    step = deliver_from_gateways(device, frames.Counted(create_receipt(ledger, 0)), 1)
    assert (step.result is not None, step.needs_agreement) == (is_accepted, not is_accepted)


def test_gateways_must_agree_on_the_entry_of_a_receipt():
    ledgers = [create_open_ledger(SERVER_COUNT) for _ in range(2)]
    ledgers[1].open_cluster([])
    for ledger in ledgers:
        ledger.count_ballots(range(10))
    dropped, current = (frames.Counted(create_receipt(ledger, 0)) for ledger in ledgers)
    device = LocalVoter(ledgers[0], 0).load_device()
    device.gateway_name = "honest"
    assert device.handle_frame(encode(current)).result is None
    assert deliver_from_gateways(device, dropped, ledgers[0].manifest.fault_limit).result is None


@pytest.mark.parametrize(
    ("wait_s", "is_closed"), [(269, False), (270, False), (272, False), (280, False), (0, True)]
)
def test_refusal_needs_an_honest_gateway_at_any_age_of_the_cast(wait_s, is_closed):
    ledger = create_open_ledger(SERVER_COUNT)
    [voter] = start_voters(ledger, [0])
    voter.wall_time_s += wait_s
    entry = prove_close(ledger) if is_closed else None
    device, refusal = voter.load_device(), frames.Refused(frames.RefusalReason.WRONG_CODE, entry)
    assert deliver_from_gateways(device, refusal, 2).retry_after_s == 0
    assert deliver_from_gateways(device, refusal, 3).result.reason == "wrong_code"


@pytest.mark.parametrize(("refused_s", "delay_ms"), [(270, 60_000), (270, 0), (10, 60_000)])
def test_delays_confirm_no_refusal(refused_s, delay_ms):
    [voter] = start_voters(create_open_ledger(SERVER_COUNT), [0])
    device = voter.load_device()
    voter.wall_time_s += refused_s
    deliver_from_gateways(device, frames.Refused(frames.RefusalReason.WRONG_CODE), 1)
    voter.wall_time_s += 275 - refused_s
    assert deliver_from_gateways(device, frames.RetryAfter(delay_ms), SERVER_COUNT).result is None
    assert device.end_cast().result.outcome is Outcome.VOTE_AGAIN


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
