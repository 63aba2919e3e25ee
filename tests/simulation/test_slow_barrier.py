"""The read barrier that a repeated receipt needs, on disks that are slow but work."""

import pytest

from tests.simulation.election import SimulatedElection


@pytest.mark.parametrize(
    "fsync_s",
    [
        0,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, raises=TimeoutError, reason="K197: a fixed 2 s")
        ),
    ],
)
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
