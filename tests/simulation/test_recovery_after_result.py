"""K822: a server is ready after a recovery that follows the result."""

from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.recovery_steps import create_snapshots, start_recovery


def test_deposits_are_restored_after_a_recovery_that_follows_the_result(election):
    finish_election(election)
    start_recovery(election, create_snapshots(election), are_trustees_waived=True)
    nodes = election.list_honest_nodes()
    election.wait_until(lambda: all(x.context.state.recoveries for x in nodes), 90, "recovery")
    election.world.run_for(60)
    assert [node.deposits.copier.is_restored for node in nodes] == [True] * 5
