"""The read barrier passes on a server that reaches only the leader."""

import pytest


@pytest.mark.parametrize("server_count", [5, 8])
def test_first_barrier_passes_across_broken_links(election):
    world, results = election.world, []
    followers = [host.index for host in world.hosts if host.index != election.find_leader()]
    world.block_links(followers, followers)
    world.hosts[followers[0]].program.context.replica.call_after_read_barrier(results.append)
    world.run_for(3)
    assert results == [True]
