"""Who began in time, whatever the device's clock reads."""

import pytest

from ruvera.election.amendments import AmendmentKind
from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.support.clusters import LocalVoter, append_amendment, create_open_ledger, create_welcome


@pytest.fixture
def voter():
    return LocalVoter(create_open_ledger(), 0)


def open_ballot(voter, wall_time_s, welcome=None):
    """Restart the device at `wall_time_s`, and return its refusal after `welcome`."""
    voter.wall_time_s, device = wall_time_s, voter.load_device()
    voter.apply_step(device.open())
    for gateway_name in ("first", "second") if welcome else ():
        device.gateway_name = gateway_name
        voter.apply_step(device.handle_frame(encode(welcome)))
    return voter.result and voter.result.reason


def open_in_grace(voter, clock_offset_s=0, **changes):
    ledger = voter.ledger
    ledger.start_grace()
    changes |= {"period": frames.Period.GRACE, "time_until_close_ms": -20_000}
    welcome = create_welcome(ledger, grace_entry=ledger.prove_entry(len(ledger.log) - 1), **changes)
    return open_ballot(voter, ledger.manifest.closes_at_s + 20 + clock_offset_s, welcome)


def test_voter_whose_fast_clock_was_corrected_began_in_time(voter):
    open_ballot(voter, voter.ledger.manifest.closes_at_s + 200, create_welcome(voter.ledger))
    assert open_in_grace(voter) is None


@pytest.mark.parametrize("clock_offset_s", [-120, 0, 120])
def test_voter_who_reached_no_server_began_in_time(voter, clock_offset_s):
    open_ballot(voter, voter.ledger.manifest.closes_at_s - 1 + clock_offset_s)
    assert open_in_grace(voter, clock_offset_s) is None


@pytest.mark.parametrize(("has_welcome", "offset_s"), [(False, -10), (True, -10), (True, 10)])
def test_visit_before_the_opening_is_no_beginning(voter, has_welcome, offset_s):
    welcome = create_welcome(voter.ledger, period=frames.Period.BEFORE_OPENING)
    open_ballot(voter, voter.ledger.manifest.opens_at_s + offset_s, has_welcome and welcome)
    assert open_in_grace(voter) == "too_late"


def test_slow_clock_does_not_admit_a_newcomer(voter):
    assert open_in_grace(voter, -120) == "too_late"


@pytest.mark.parametrize(("begin_offset_s", "is_welcomed"), [(-1, True), (10, False)])
def test_unproven_grace_admits_only_a_timely_voter_and_refuses_none(
    voter, begin_offset_s, is_welcomed
):
    closes_at_s = voter.ledger.manifest.closes_at_s
    open_ballot(voter, closes_at_s + begin_offset_s)
    welcome = create_welcome(voter.ledger, period=frames.Period.GRACE, time_until_close_ms=-20_000)
    voter.wall_time_s, device = closes_at_s + 20, voter.load_device()
    device.open()
    for device.gateway_name in ("first", "second", "third"):
        step = device.handle_frame(encode(welcome))
        assert step.result is None and (step.retry_after_s is None) == is_welcomed
    assert (device.status is not None) == is_welcomed


def test_revoked_code_is_reported_as_such_in_the_grace(voter):
    assert open_in_grace(voter, voter_key=None) == "wrong_code"


def start_cast(voter):
    """Return a device whose cast has run for 120 s by its timer."""
    device = voter.load_device()
    device.timer_clock = lambda: 0.0
    voter.apply_step(device.cast(0))
    device.timer_clock = lambda: 120.0
    return device


@pytest.mark.parametrize("step_s", [-3600, -60, 600])
def test_restart_after_a_clock_step_keeps_the_casts_age(voter, step_s):
    device = start_cast(voter)
    voter.wall_time_s += 120 + step_s
    voter.apply_step(device.handle_frame(encode(frames.Waiting(1000, False))))
    assert voter.load_device().get_cast_duration_s() == 120


def test_clock_step_while_the_device_is_stopped_shortens_the_casts_age(voter):
    """The limit K211: a stopped device has only the wall clock."""
    start_cast(voter)
    voter.wall_time_s += 120 - 60
    assert voter.load_device().get_cast_duration_s() == 120 - 60


def test_open_ballot_follows_a_dropped_extension_once_enough_servers_agree(voter):
    ledger, device = voter.ledger, voter.load_device()
    closes_at_s, welcome = ledger.manifest.closes_at_s, encode(create_welcome(ledger))
    append_amendment(ledger, AmendmentKind.EXTEND, closes_at_s=closes_at_s + 7200)
    device.handle_frame(encode(create_welcome(ledger)))
    for _ in range(2):
        assert device.handle_frame(welcome).retry_after_s == 0
    assert device.status.closes_at_s == closes_at_s + 7200
    device.gateway_name = "second"
    device.handle_frame(welcome)
    assert device.status.closes_at_s == closes_at_s


@pytest.mark.parametrize(
    ("lateness_s", "clock_offset_s", "open_delay_s", "welcome_delay_s"),
    [(-1, 4, 4, 0), (3, 0, 0, 4)],
)
def test_slow_exchange_admits_a_timely_voter_and_so_one_who_is_late_by_less(
    voter, lateness_s, clock_offset_s, open_delay_s, welcome_delay_s
):
    """A limit: both devices observe the same."""
    ledger = voter.ledger
    began_at_s = ledger.manifest.closes_at_s + lateness_s + clock_offset_s
    open_ballot(voter, began_at_s)
    ledger.start_grace()
    welcome = create_welcome(
        ledger,
        grace_entry=ledger.prove_entry(len(ledger.log) - 1),
        period=frames.Period.GRACE,
        time_until_close_ms=-1000 * (lateness_s + open_delay_s),
    )
    refusal = open_ballot(voter, began_at_s + open_delay_s + welcome_delay_s, welcome)
    assert refusal is None
