"""Ticks that could not be committed in their own interval."""

from ruvera.consensus.messages import PreVoteRequest
from ruvera.node.lifecycle.statements import StatementBatch
from tests.simulation.harness.election import SimulatedElection


def test_old_ticks_are_committed_under_a_leader_that_has_restarted_since():
    with SimulatedElection(seed=0, server_count=5) as election:
        world = election.world
        election.wait_until_open()
        world.run_for(5)
        start_s, leader = world.wall_time_origin_s + world.now_s, election.find_leader()
        successor = (leader + 1) % 5
        world.message_filters.append(
            lambda sender, _, item: not isinstance(item, PreVoteRequest) or sender == successor
        )
        world.message_filters.append(lambda *route: not isinstance(route[-1], StatementBatch))
        world.run_for(130)
        election.crash_server(successor)
        world.hosts[successor].start()
        world.run_for(5)
        election.crash_server(leader)
        election.wait_until(lambda: election.find_leader() == successor, 20, "successor")
        world.message_filters.pop()
        world.run_for(90)
        gaps = election.get_state().voting_ticks.list_gaps()
        assert not [item for item in gaps if item.ended_at_s > start_s]
