"""Every voter who casts in time is counted, and none who casts after the grace."""

import pytest

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.protocol.outcome import Outcome
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.final_checks import (
    check_grace,
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.gateways import limit_capacity, restrict_gateways
from tests.simulation.harness.outages import end_outage, start_outage


@pytest.fixture
def grace_s():
    """These faults last for minutes after the closing time."""
    return DEFAULT_GRACE_S


def finish_without_loss(election):
    wait_for_receipts_or_deposits(election, election.devices, timeout_s=900)
    finish_election(election)


@pytest.mark.parametrize("reading_s", [None, 2])
@pytest.mark.parametrize(("server_count", "grace_s"), [(25, 45)])
def test_traffic_with_slow_devices_and_dropouts_up_to_close(election, reading_s):
    election.schedule_close(delay_s=3 + (reading_s or 0))
    election.add_devices(200, spread_s=3, reading_s=reading_s)
    election.add_devices(4, spread_s=3, reading_s=reading_s, rtt_ms=3000)
    for index in range(7):
        election.add_devices(1, spread_s=3, reading_s=reading_s, vanish_at=(index + 1) / 8)
    finish_without_loss(election)


def test_overload_for_the_last_ninety_seconds(election, monkeypatch):
    limit_capacity(election, monkeypatch, voters_per_s=2)
    election.schedule_close(delay_s=90)
    election.add_devices(round(1.8 * 2 * 90), spread_s=90)
    election.world.run_for(90)
    assert sum(node.gateway.queued_count for node in election.world.list_programs()) > 120
    finish_without_loss(election)


@pytest.mark.parametrize("is_one_way", [False, True])
@pytest.mark.parametrize("link", [(0, 1), (0, 4), (1, 2), (3, 0), "followers"], ids=str)
def test_broken_links_across_close(election, link, is_one_way):
    world = election.world
    followers = [host.index for host in world.hosts if host.index != election.find_leader()]
    senders, receivers = (followers, followers) if link == "followers" else (link[:1], link[1:])
    world.block_links(senders, receivers)
    if not is_one_way:
        world.block_links(receivers, senders)
    election.schedule_close(delay_s=20)
    wait_for_receipts(election, election.add_devices(130, spread_s=20))
    world.heal_partitions()
    finish_election(election)


@pytest.mark.parametrize("outage_s", [60, 420])
def test_no_server_serves_the_election_key_across_close(election, outage_s):
    election.schedule_close(delay_s=22)
    election.world.run_for(2)
    start_outage(election, "kill")
    for host in election.world.hosts[3:]:
        election.crash_server(host.index)
        host.start()
    devices = election.add_devices(60, spread_s=19, reading_s=0, vote_again_after_s=30)
    election.world.run_for(outage_s)
    assert len(election.privacy.joins) == RESERVE_SIZE
    end_outage(election)
    finish_without_loss(election)
    state = election.get_state()
    assert state.grace_ballot_count == state.ballot_count == RESERVE_SIZE + len(devices)


def test_devices_reach_only_a_minority_until_a_minute_after_close(election):
    election.schedule_close(delay_s=20)
    election.world.isolate_servers([2, 3])
    with restrict_gateways(election, [2, 3]):
        election.add_devices(70, spread_s=20)
        election.world.run_for(80)
    election.world.heal_partitions()
    finish_without_loss(election)


def test_voters_take_up_to_ninety_seconds_to_vote_again(election):
    election.schedule_close(delay_s=280)
    start_outage(election, "partition")
    for _ in range(70):
        election.add_devices(1, spread_s=5, vote_again_after_s=election.rng.uniform(20, 90))
    election.world.run_for(295)
    assert {device.result.outcome for device in election.devices} == {Outcome.VOTE_AGAIN}
    end_outage(election)
    finish_without_loss(election)


def test_member_who_opened_the_ballot_in_time_casts_during_the_grace(election):
    election.schedule_close(delay_s=5)
    devices = election.add_devices(12, reading_s=120)
    election.world.run_for(120)
    newcomers = election.add_devices(6) + election.add_devices(6, reading_s=1)
    wait_for_receipts(election, devices)
    finish_election(election)
    assert {device.result.outcome for device in newcomers} == {Outcome.CLOSED}


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("includes_leader", [False, True])
@pytest.mark.parametrize("grace_s", [40])
@pytest.mark.parametrize("server_count", [6])
def test_slow_clocks_of_a_minority_admit_nobody_after_the_grace(
    election, grace_s, includes_leader, is_isolated
):
    world, leader = election.world, election.find_leader()
    minority = [(leader + offset - includes_leader) % 6 for offset in (1, 2)]
    for index in minority:
        world.hosts[index].clock_offset_s = -200
    if is_isolated:
        world.isolate_servers(minority)
    election.schedule_close(delay_s=10)
    devices = election.add_devices(12)
    world.run_for(10 + grace_s + 2)
    with restrict_gateways(election, minority):
        late_devices = election.add_devices(30, clock_offset_s=-200, rtt_ms=20)
        late_devices += election.add_devices(30, spread_s=60, clock_offset_s=-200)
        world.run_for(60)
    world.heal_partitions()
    wait_for_receipts(election, devices)
    finish_election(election)
    assert {device.result.outcome for device in late_devices} == {Outcome.CLOSED}
    assert check_grace(election) < election.close_s + grace_s + 2


@pytest.mark.parametrize("offset_s", [-30, -200, 200])
def test_slow_device_is_counted_when_its_gateway_with_a_wrong_clock_fails(election, offset_s):
    gateway = election.world.hosts[2]
    gateway.clock_offset_s = offset_s
    election.schedule_close(delay_s=50)
    with restrict_gateways(election, [gateway.index]):
        devices = election.add_devices(1, region=gateway.region, rtt_ms=3000)
        election.world.run_for(49)
    devices += election.add_devices(12, region=3, rtt_ms=70)
    gateway.pause()
    wait_for_receipts_or_deposits(election, devices)
    gateway.resume()
    finish_election(election)


@pytest.mark.parametrize("before_close_s", [40, 15, 1])
def test_half_of_all_devices_vanish_at_once_in_the_last_minute(election, before_close_s):
    election.schedule_close(delay_s=60)
    devices = election.add_devices(160, spread_s=60)
    election.world.run_for(60 - before_close_s)
    election.silence_devices(devices[::2])
    election.world.run_for(before_close_s + 1)
    assert not finish_election(election)
    assert any(device.has_vanished for device in devices)
