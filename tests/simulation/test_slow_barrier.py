"""Read barriers and repeated receipts on disks that are slow but work."""

import pytest

from ruvera.protocol.frames import Counted
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.gateways import RawDevice, create_open


@pytest.mark.parametrize("fsync_s", [0, 2])
def test_read_barriers_pass_while_ballots_commit(fsync_s):
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        world, results = election.world, []
        for host in world.hosts:
            host.extra_fsync_s = fsync_s
        for _ in range(60):
            election.add_devices(3)
            world.hosts[0].program.context.replica.call_after_read_barrier(results.append)
            world.run_for(1)
        assert election.get_state().ballot_count > 0 and results
        if not all(results):
            raise TimeoutError(f"{results.count(False)} of {len(results)} barriers timed out")


def test_repeated_receipt_waits_for_no_commit():
    with SimulatedElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        wait_for_receipts(election, election.add_devices(20))
        world, hello = election.world, election.create_hello(0)
        for host in world.hosts:
            host.extra_fsync_s = 2
        election.add_devices(24)
        world.run_for(10)
        # The sudden delay causes one change of leader, during which no page gets a Welcome.
        world.run_until(lambda: world.hosts[0].program.context.replica.is_live, 30)
        for _ in range(20):
            election.add_devices(6)
            device = RawDevice(election, 0, hello)
            page = RawDevice(election, 0, create_open(election, 0))
            world.run_for(1.5)
            assert isinstance(device.received[-1], Counted) and page.received[-1].receipt
