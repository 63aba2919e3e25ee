"""The scenario `leader-faults` of tests/end_to_end, with seeded timings in virtual time."""

from random import Random

import pytest
from msgspec.structs import asdict, replace

from ruvera.node.timing import FAILURE_DETECTION_S
from ruvera.serialization import encode
from ruvera.simulator.schedule import compute_default_grace_s
from tests.end_to_end.traces import create_load
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.scenarios import assert_counted

SERVER_COUNT = 6


def run_leader_faults(seed):
    rows, rng = create_load(300, 15), Random(seed)
    grace_s = compute_default_grace_s(rows)
    with SimulatedElection(seed, SERVER_COUNT, grace_s=grace_s) as election:
        world = election.world
        election.wait_until_open()
        world.run_for(rng.uniform(0, 30))
        election.schedule_close(delay_s=22)
        start_s = world.now_s
        for row in rows:
            arrival_s = start_s + row.arrival_s
            columns = asdict(row) | {"arrival_s": arrival_s, "reading_s": None}
            election.add_devices(1, **columns)

        def run_until(time_s):
            world.run_for(max(0, start_s + time_s + rng.uniform(0, 0.5) - world.now_s))

        def wait_for_leader():
            election.wait_until(lambda: election.find_leader() is not None, 10, "leader")
            return world.hosts[election.find_leader()]

        run_until(2)
        election.crash_server((leader := wait_for_leader()).index)
        run_until(4.5)
        leader.start()
        run_until(6)
        (leader := wait_for_leader()).pause()
        run_until(9)
        leader.resume()
        run_until(10)
        world.isolate_servers([host.index for host in world.hosts if host.region == 0])
        run_until(13)
        world.heal_partitions()
        assert_counted(election, [item for item in election.devices if not item.row.vanish_at])


@pytest.mark.parametrize("seed", [0, 8, 9])
def test_every_connected_voter_is_counted(seed):
    run_leader_faults(seed)


@pytest.mark.parametrize("has_fault", [True, False])
def test_cluster_that_is_adopted_after_a_fault_delays_nobody(election, has_fault):
    gateway = election.find_leader()
    election.schedule_close(delay_s=30)
    if has_fault:
        election.crash_server((gateway + 1) % 5)
    hello = replace(election.create_hello(-1), cluster_id=bytes(32))
    DeviceSocket(election.world.hosts[gateway], lambda *_: None).deliver_to_server(encode(hello))
    election.wait_until(lambda: election.get_state().open_clusters, 10, "adoption")
    election.world.run_for(FAILURE_DETECTION_S)
    election.add_devices(60, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=4)
