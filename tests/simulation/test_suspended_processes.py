"""Servers and devices that are suspended around the close cost no connected voter the vote."""

import pytest

from ruvera.protocol.frames import Confirm, Deal, Release, Roster
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.scenarios import assert_counted, get_root
from tests.simulation.harness.standing_election import StandingElection

GRACE_S = 15


@pytest.mark.parametrize("seed", range(2))
def test_cpu_starvation_in_a_short_grace_loses_no_connected_voter(seed):
    """Each server is suspended for about 17% of the time, in bursts of up to 4 s."""
    with StandingElection(seed, 8, grace_s=GRACE_S) as election:
        world, rng = election.world, election.rng
        election.wait_until_open()
        election.schedule_close(20)
        for host in world.hosts:
            time_s = rng.expovariate(1 / 10)
            while time_s < 20 + 2 * GRACE_S:
                world.schedule(time_s, host.pause)
                world.schedule(time_s := time_s + rng.uniform(0, 4), host.resume)
                time_s += rng.expovariate(1 / 10)
        election.add_devices(200, spread_s=19)
        world.run_for(25 + 2 * GRACE_S)
        assert not finish_election(election)
        assert election.get_state().ballot_count == 200


@pytest.mark.parametrize("frame_type", [Deal, Confirm, Release])
def test_one_absent_member_and_eight_later_ones_cost_the_others_nothing(
    election, network, frame_type
):
    election.schedule_close(1)
    devices = election.add_devices(20, rtt_ms=70)
    network.disconnect_devices(devices[:1], 1000, Roster)
    network.disconnect_devices(devices[1:9], 1000, frame_type)
    assert_counted(election, devices[9:], timeout_s=3, absent_voters=range(9))


def test_voters_of_a_server_that_alone_takes_itself_for_the_root_are_counted(election):
    """As after the restart of a server that its peers still exempt for a slow fsync."""
    server = min({1, 2, 3} - {get_root(election), election.find_leader()})
    election.world.hosts[server].program.placement.get_root_lobby = lambda: server
    election.world.hosts[server].program.placement.select_lobby = lambda: server
    election.schedule_close(4)
    devices = election.add_devices(5, region=server, rtt_ms=70)
    devices += election.add_devices(15, region=0, rtt_ms=70)
    election.world.run_for(1.9)
    assert election.world.hosts[server].program.lobby.voter_count == 5
    assert_counted(election, devices, timeout_s=1)
