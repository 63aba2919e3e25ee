"""K620: when a device sends its deposit without a request, and of which kind."""

import pytest
from msgspec.structs import replace

from ruvera.protocol import frames
from ruvera.protocol.depositor import SMALL_ROLL_SIZE
from ruvera.serialization import encode
from tests.support.clusters import (
    LocalVoter,
    ScriptedCluster,
    create_certificate,
    create_open_ledger,
    create_welcome,
    start_voters,
)
from tests.support.deposit_ballots import record_test_deposits

HEARTBEAT = frames.Waiting(1000, False, frames.WaitReason.QUEUED)


@pytest.fixture
def ledger():
    return create_open_ledger(7, SMALL_ROLL_SIZE + 1, fault_limit=1, trustee_count=4)


@pytest.fixture
def cluster(ledger):
    return ScriptedCluster(start_voters(ledger, range(10)))


@pytest.fixture
def voter(cluster):
    return cluster.members[1]


def deliver_frame(device, frame):
    return device.handle_frame(encode(frame))


def send_hello(device, response_time_ms=0):
    return frames.decode_device_frame(device.build_hello(response_time_ms))


def connect_device(voter, has_certificate=True):
    device = voter.load_device()
    assert send_hello(device).needs_reserve_certificate
    if has_certificate:
        deliver_frame(device, create_certificate(voter.ledger.election))
    return device


def decode_deposit(step):
    (frame,) = step.frames
    return frames.decode_device_frame(frame)


@pytest.mark.parametrize(
    ("response_time_ms", "expected_delay_s"), [(0, 2), (250, 2.25), (500, 2), (5000, 1.5)]
)
def test_delay_follows_the_response_time(voter, response_time_ms, expected_delay_s):
    device = connect_device(voter)
    voter.wall_time_s += 1
    assert not send_hello(device, response_time_ms).needs_reserve_certificate
    assert device.get_deposit_delay_s() == pytest.approx(expected_delay_s - 1)


@pytest.mark.parametrize("has_certificate", [False, True])
def test_deposit_is_exclusive_without_a_certificate(voter, has_certificate):
    step = connect_device(voter, has_certificate).send_deposit()
    assert step.state and decode_deposit(step).public.is_exclusive != has_certificate


@pytest.mark.parametrize(("has_certificate", "expected_delay_s"), [(False, 0.35), (True, 0)])
def test_late_connection_waits_briefly_for_the_certificate(
    voter, has_certificate, expected_delay_s
):
    device = connect_device(voter, has_certificate)
    voter.wall_time_s += 10
    send_hello(device, 100)
    assert device.get_deposit_delay_s() == pytest.approx(expected_delay_s)


@pytest.mark.parametrize(("age_s", "expected_delay_s"), [(0.2, 2.3), (1.9, 0.6), (2.9, 0)])
def test_slow_handshake_does_not_delay_the_deposit_beyond_the_stay(voter, age_s, expected_delay_s):
    device = connect_device(voter, has_certificate=False)
    voter.wall_time_s += age_s
    send_hello(device, 3000)
    assert device.get_deposit_delay_s() == pytest.approx(expected_delay_s, abs=1e-3)


def test_each_hello_is_followed_by_one_copy_until_the_proof(ledger, voter):
    device = connect_device(voter)
    deposit = decode_deposit(device.send_deposit())
    for _ in range(2):
        assert device.get_deposit_delay_s() is None
        assert not deliver_frame(device, frames.DepositRequest(False)).frames
        send_hello(device)
        assert device.get_deposit_delay_s() == 0
        assert decode_deposit(device.send_deposit()) == deposit
    deliver_frame(device, frames.Deposited(record_test_deposits(ledger, deposit)))
    send_hello(device)
    assert device.get_deposit_delay_s() is None


def test_connection_without_a_hello_gets_no_deposit(voter):
    device = connect_device(voter)
    device.build_open()
    assert device.get_deposit_delay_s() is None
    assert not deliver_frame(device, frames.RetryAfter(5000)).frames


@pytest.mark.parametrize(
    ("source", "delay_ms", "is_sent"),
    [("certificate", 0, True), ("welcome", 0, True), (None, 0, False), (None, 2000, True)],
)
def test_redirected_device_deposits_before_it_leaves(ledger, voter, source, delay_ms, is_sent):
    device = connect_device(voter, source == "certificate")
    if source == "welcome":
        deliver_frame(device, create_welcome(ledger))
    step = deliver_frame(device, frames.RetryAfter(delay_ms))
    assert (bool(step.frames), step.retry_after_s) == (is_sent, delay_ms / 1000)


def test_refusal_suspends_the_timer_until_a_gateway_accepts_the_cast(voter):
    device = connect_device(voter)
    deliver_frame(device, frames.Refused(frames.RefusalReason.NOT_OPEN))
    send_hello(device)
    assert device.get_deposit_delay_s() is None
    deliver_frame(device, HEARTBEAT)
    assert device.get_deposit_delay_s() == 2


def test_cast_before_the_opening_deposits_only_once_a_gateway_accepts_it(ledger):
    """K881: it deposited in an outage, and then accepted no `not_open`."""
    voter = LocalVoter(ledger, 0)
    voter.wall_time_s -= 30
    device = voter.load_device()
    device.cast(0)
    send_hello(device)
    for frame in replace(HEARTBEAT, reason=frames.WaitReason.OUTAGE), frames.RetryAfter(5000):
        assert not deliver_frame(device, frame).frames and device.get_deposit_delay_s() is None
    deliver_frame(device, HEARTBEAT)
    assert device.get_deposit_delay_s() == 2


def test_seated_device_deposits_a_fallback_without_a_certificate(cluster, voter):
    cluster.collect_deals()
    device = voter.load_device()
    assert not send_hello(device).needs_reserve_certificate
    assert device.get_deposit_delay_s() == 2
    public = decode_deposit(device.send_deposit()).public
    assert (public.is_exclusive, public.join.header.exposure_count) == (False, 1)


def test_invalid_frames_do_not_strand_a_fallback_that_holders_may_refuse(cluster, voter):
    device = connect_device(voter)
    fallback = decode_deposit(device.send_deposit()).public
    device.replace_join()
    send_hello(device)
    upgrade = decode_deposit(device.send_deposit()).public
    assert replace(upgrade, is_exclusive=False, signature=fallback.signature) == fallback
    assert upgrade.is_exclusive and not deliver_frame(device, cluster.roster).frames
