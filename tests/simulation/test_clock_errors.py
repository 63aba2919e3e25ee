"""Correct clocks may differ by twice their tolerated error, beside a wrong minority."""

import pytest

from ruvera.ledger.ticks import VOTING_TICK_INTERVAL_S
from tests.simulation.harness.final_checks import MAX_CLOCK_ERROR_S


@pytest.mark.parametrize("server_count", [3])
def test_tick_of_a_correct_clock_proves_no_other_correct_clock_slow(election):
    """That clock would count as the wrong minority, and the fast one as correct."""
    world = election.world
    world.run_for(3 * VOTING_TICK_INTERVAL_S)
    for host, offset_s in zip(
        world.hosts, (MAX_CLOCK_ERROR_S, -MAX_CLOCK_ERROR_S, 100_000), strict=True
    ):
        host.clock_offset_s = offset_s
    for _ in range(20 * VOTING_TICK_INTERVAL_S):
        world.run_for(0.1)
        for node in election.list_honest_nodes():
            assert node.clock._time.get_passed_time_s() < world.wall_time_origin_s + world.now_s + 5
    election.time.check_ticks()
