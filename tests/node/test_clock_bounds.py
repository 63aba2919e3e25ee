"""Under random errors of a minority's clocks and stopped servers, the time's bounds are true."""

from random import Random

import pytest

from ruvera.ledger.state import Phase
from ruvera.ledger.ticks import VOTING_TICK_INTERVAL_S
from tests.node.lifecycle_deployment import LifecycleDeployment
from tests.simulation.harness.world import START_WALL_TIME_S

OPEN_S, CLOSE_S, GRACE_S = 20, 330, 40
SAMPLE_INTERVAL_S = 0.5
# The error of a reading, and the time in which a failure is not yet detected.
TOLERANCE_S = 4
CLOCK_ERRORS_S = (5, 20, 45, 100, 7200)


class LivenessRecorder:
    """Runs `deployment`, checks each server's bounds, and records the true times of liveness."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.live_times_s, self.quorum_times_s, self.admission_times_s = [], [], []
        self.last_uncertain_s = 0.0

    def run_for(self, duration_s):
        for _ in range(round(duration_s / SAMPLE_INTERVAL_S)):
            self.deployment.world.run_for(SAMPLE_INTERVAL_S)
            self._take_sample(START_WALL_TIME_S + self.deployment.world.now_s)

    def _take_sample(self, now_s):
        servers = [
            server
            for server in self.deployment.world.list_programs()
            if server.replica.is_live and server.state.grace_ended_index is None
        ]
        for clock in (server.clock for server in servers):
            assert clock.get_passed_time_s() <= now_s + TOLERANCE_S
            assert now_s <= clock.get_time_s() + clock.get_uncertainty_s() + TOLERANCE_S
            if clock.get_uncertainty_s():
                self.last_uncertain_s = now_s
        if servers:
            self.live_times_s.append(now_s)
        if len(servers) >= self.deployment.election.manifest.quorum:
            self.quorum_times_s.append(now_s)
        if not all(server.clock.has_grace_expired() for server in servers):
            self.admission_times_s.append(now_s)


def run_random_election(seed):
    rng = Random(seed)
    deployment = LifecycleDeployment(
        rng.choice([4, 5, 5, 8, 9]), seed, CLOSE_S, grace_s=GRACE_S, open_s=OPEN_S
    )
    manifest, recorder = deployment.election.manifest, LivenessRecorder(deployment)
    recorder.run_for(rng.uniform(30, 60))
    hosts = rng.sample(deployment.hosts, manifest.server_count)
    # A cold start needs three quarters of the servers.
    running_hosts = hosts[: len(hosts) - len(hosts) // 4 + rng.choice([0, 0, 0, 1])]
    wrong_hosts = running_hosts[: manifest.server_count - manifest.clock_majority]
    signs = rng.choice([[-1], [1], [-1, 1]])
    for host in hosts[len(running_hosts) :]:
        host.crash()
    for _ in range(3):
        restarted_hosts = running_hosts[: rng.choice([None, None, -1, len(wrong_hosts)])]
        for host in restarted_hosts:
            host.crash()
        for host in wrong_hosts:
            host.clock_offset_s = rng.choice(signs) * rng.choice(CLOCK_ERRORS_S)
        recorder.run_for(rng.uniform(5, 100))
        for host in restarted_hosts:
            host.start()
        recorder.run_for(rng.uniform(20, 90))
    recorder.run_for(max(CLOSE_S + GRACE_S - deployment.world.now_s, 0) + rng.uniform(0, 120))
    for host in hosts:
        host.clock_offset_s = 0
    while deployment.wait_for_leader().state.phase is not Phase.DECRYPTED:
        assert deployment.world.now_s < 1500
        recorder.run_for(1)
    return deployment.wait_for_leader().state, recorder


@pytest.mark.parametrize("seed", range(12))
def test_outages_and_the_end_of_the_grace_are_true_under_random_clocks(seed):
    state, recorder = run_random_election(seed)
    ticks = state.voting_ticks
    for index in (index for item in ticks.live_ranges for index in item):
        start_s = ticks.opens_at_s + index * VOTING_TICK_INTERVAL_S - TOLERANCE_S
        end_s = start_s + VOTING_TICK_INTERVAL_S + 2 * TOLERANCE_S
        assert any(start_s <= time_s <= end_s for time_s in recorder.live_times_s)
    for start_s, end_s in set(ticks.list_outages()).intersection(ticks.list_gaps()):
        times_s = recorder.quorum_times_s
        assert not any(start_s + TOLERANCE_S < time_s < end_s - TOLERANCE_S for time_s in times_s)
    last_admission_s = recorder.admission_times_s[-1]
    assert state.grace_ended_at_s - TOLERANCE_S <= last_admission_s
    if state.max_grace_end_s is None:  # Servers with different bounds certify it as unknown.
        assert recorder.live_times_s[-1] - recorder.last_uncertain_s <= TOLERANCE_S
    else:
        assert last_admission_s <= state.max_grace_end_s
    grace_sample_count = sum(item >= state.closes_at_s for item in recorder.admission_times_s)
    assert grace_sample_count * SAMPLE_INTERVAL_S >= GRACE_S - TOLERANCE_S


@pytest.mark.parametrize(("server_count", "remaining_grace_s"), [(5, 0.3), (9, 1.0)])
def test_upper_bound_covers_a_suspension_of_all_machines_at_the_end_of_the_grace(
    server_count, remaining_grace_s
):
    close_s, grace_s, suspension_s = 30, 10, 100
    deployment = LifecycleDeployment(server_count, 0, close_s, grace_s=grace_s, open_s=10)
    world = deployment.world
    world.run_for(close_s + grace_s - remaining_grace_s)
    for host in deployment.hosts:
        host.pause()
    world.run_for(suspension_s)
    for host in deployment.hosts:
        host.runtime._monotonic_origin_s -= suspension_s  # A suspension stops this clock.
        host.resume()
    server, resumed_at_s = deployment.wait_for_leader(), START_WALL_TIME_S + world.now_s
    assert not server.clock.has_grace_expired()
    world.run_until(lambda: server.state.phase is Phase.DECRYPTED, 120)
    assert resumed_at_s <= server.state.max_grace_end_s <= resumed_at_s + 70
