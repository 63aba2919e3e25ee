"""A grace that has little or no time for a second roster."""

import pytest

from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.frames import RetryAfter
from ruvera.serialization import encode
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.scenarios import SlowStore, add_voters, assert_counted


def wait_for_roster(election):
    """Run until a lobby sends the next roster."""
    rosters = record_messages(election, StartCluster)
    election.world.run_until(lambda: rosters, 300, poll_interval_s=0.001)


@pytest.mark.parametrize(
    "grace_s",
    [300, 30],
)
def test_member_whose_seated_device_leaves_is_counted_on_the_waiting_one(election):
    election.schedule_close(5)
    devices = add_voters(election, 15)
    seated_devices = add_voters(election, 1, spread_s=0.1, voter_index=0)
    wait_for_roster(election)
    election.silence_devices(seated_devices)
    assert_counted(election, devices)


@pytest.mark.parametrize(
    ("grace_s", "dealer_count"),
    [(300, 1), (30, 0), (30, 1)],
)
def test_invalid_dealer_and_a_dropout_in_a_late_roster_strand_nobody(election, dealer_count):
    election.schedule_close(5)
    devices = add_voters(election, 9 - dealer_count)
    add_voters(election, dealer_count, behavior="bad_shares")
    election.world.run_for(21)
    # These began in time, but could reach no server until now.
    devices += add_voters(election, 5, clock_offset_s=-60)
    add_voters(election, 1, clock_offset_s=-60, vanish_at=2 / 8)
    assert_counted(election, devices)


@pytest.mark.parametrize("grace_s", [30])
def test_second_device_does_not_cost_a_member_with_slow_storage_the_vote(election, monkeypatch):
    election.schedule_close(15)
    devices = add_voters(election, 12)
    devices[-1].store = SlowStore(election.world, monkeypatch, 8)
    seated_devices = add_voters(election, 1, spread_s=0.1, voter_index=0)
    wait_for_roster(election)
    election.silence_devices(seated_devices)
    assert_counted(election, devices[1:])


@pytest.mark.parametrize("grace_s", [30])
@pytest.mark.parametrize(
    "device_count",
    [15, 30],
)
def test_voters_who_reach_a_cut_off_gateway_late_in_the_grace_are_counted(
    election, monkeypatch, device_count
):
    election.schedule_close(25)
    election.world.isolate_servers([2])
    devices = add_voters(election, device_count, region=3)
    with monkeypatch.context() as patch:
        patch.setattr(Lobby, "_seat_voters", lambda *_: None)
        election.world.run_for(47)
        # As after a short outage, in which each gateway sends its devices elsewhere.
        for socket in list(election.sockets):
            socket.send_to_device(encode(RetryAfter(0, 2)))
        election.world.run_for(1)
    assert_counted(election, devices)
