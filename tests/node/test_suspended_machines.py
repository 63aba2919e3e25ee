"""A suspension of all machines stops their monotonic clocks, and falsifies no certified time."""

from random import Random

import pytest

from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import VOTING_TICK_INTERVAL_S
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.simulation.harness.world import START_WALL_TIME_S

OPEN_S, CLOSE_S, GRACE_S = 10, 120, 10
TOLERANCE_S = 4


def suspend_all_hosts(deployment, duration_s, stopped_clock_hosts=()):
    """The wall clocks of `stopped_clock_hosts` stop too, so those servers see no step."""
    hosts = [host for host in deployment.hosts if host.program]
    for host in hosts:
        host.pause()
    deployment.world.run_for(duration_s)
    for host in stopped_clock_hosts:
        host.clock_offset_s -= duration_s
    for host in hosts:
        host.runtime._monotonic_origin_s -= duration_s
        host.resume()


def check_certified_times(deployment, suspended_at_s, duration_s):
    """Finish the election, and compare its outages and its latest end with the true times."""
    world, last_admission_s = deployment.world, deployment.world.now_s
    while deployment.wait_for_leader().state.phase is not Phase.DECRYPTED:
        assert world.now_s < 1500
        if not all(server.clock.has_grace_expired() for server in world.list_programs()):
            last_admission_s = world.now_s
        if world.now_s > 700:  # The end of the grace needs a majority of all clocks.
            for host in deployment.hosts:
                host.clock_offset_s = 0
        world.run_for(0.25)
    state = deployment.wait_for_leader().state
    assert START_WALL_TIME_S + last_admission_s <= state.max_grace_end_s
    assert state.grace_ended_at_s <= START_WALL_TIME_S + last_admission_s + TOLERANCE_S
    margin_s = VOTING_TICK_INTERVAL_S + TOLERANCE_S
    max_start_s = START_WALL_TIME_S + suspended_at_s + margin_s
    min_end_s = START_WALL_TIME_S + suspended_at_s + duration_s - margin_s
    outages = state.list_certified_outages()
    assert any(start_s <= max_start_s and min_end_s <= end_s for start_s, end_s, _ in outages)


@pytest.mark.parametrize("remaining_grace_s", [0.3, 1.0, 60])
@pytest.mark.parametrize("clock_fault", ["none", "slow", "stopped"])
@pytest.mark.parametrize(("server_count", "crashed_count"), [(5, 0), (5, 1), (9, 0), (9, 3)])
def test_certificate_covers_a_suspension_of_all_machines(
    server_count, crashed_count, clock_fault, remaining_grace_s
):
    deployment = LifecycleDeployment(server_count, 0, CLOSE_S, grace_s=GRACE_S, open_s=OPEN_S)
    deployment.run_until_time(20)
    hosts, duration_s = deployment.list_hosts_from_leader(), 150
    wrong_hosts = hosts[: server_count // 2]
    for host in hosts[server_count - crashed_count :]:
        host.crash()
    for host in wrong_hosts if clock_fault == "slow" else ():
        host.clock_offset_s = -duration_s
    deployment.run_until_time(suspended_at_s := CLOSE_S + GRACE_S - remaining_grace_s)
    suspend_all_hosts(deployment, duration_s, wrong_hosts if clock_fault == "stopped" else ())
    check_certified_times(deployment, suspended_at_s, duration_s)


@pytest.mark.parametrize("seed", range(12))
def test_certificate_covers_a_suspension_under_random_clocks(seed):
    rng = Random(seed)
    deployment = LifecycleDeployment(
        rng.choice([4, 5, 8, 9, 16]), seed, CLOSE_S, grace_s=GRACE_S, open_s=OPEN_S
    )
    manifest = deployment.election.manifest
    deployment.run_until_time(30)
    hosts = rng.sample(deployment.hosts, manifest.server_count)
    wrong_hosts = hosts[: manifest.server_count - manifest.clock_majority]
    for host in hosts[rng.randint(manifest.quorum, manifest.server_count) :]:
        host.crash()
    for host in wrong_hosts:
        host.clock_offset_s = rng.choice([0, -150, -150, -20, 100, 7200])
    suspended_at_s = CLOSE_S + GRACE_S - rng.uniform(0.2, rng.choice([3, 60]))
    deployment.run_until_time(suspended_at_s)
    duration_s = rng.choice([100, 150])
    suspend_all_hosts(deployment, duration_s, wrong_hosts[: rng.choice([0, 1, None])])
    check_certified_times(deployment, suspended_at_s, duration_s)


def test_suspension_beside_restarted_servers_leaves_the_time_unknown():
    """The suspended servers see exactly what they see if their peers boot with fast clocks."""
    deployment = LifecycleDeployment(5, close_s=10_000)
    deployment.run_until_time(20)
    restarted_hosts, suspended_hosts = deployment.hosts[:2], deployment.hosts[2:4]
    for host in (*restarted_hosts, deployment.hosts[4]):
        host.crash()
    suspend_all_hosts(deployment, 7200, suspended_hosts)
    for host in restarted_hosts:
        host.start()
    deployment.wait_until_ready()
    deployment.world.run_for(15)
    now_s = START_WALL_TIME_S + deployment.world.now_s
    for server in deployment.world.list_programs():
        max_time_s = server.clock.get_time_s() + server.clock.get_uncertainty_s()
        assert max_time_s == pytest.approx(now_s, abs=1)
