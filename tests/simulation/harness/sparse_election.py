"""One small election with honest servers, in which no further voters arrive to fill a cluster."""

from ruvera.election.manifest import DEFAULT_GRACE_S
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.faults import FaultInjector
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.random_election import add_mixed_devices
from tests.simulation.harness.standing_election import StandingElection

SERVER_COUNTS = (3, 4, 5, 8, 9)
# The faults may pause the grace, and a stalled cluster may outlast it.
RESULT_TIMEOUT_S = 180


def create_election(seed: int) -> SimulatedElection:
    """Return the election of `seed`, which has the default grace."""
    return StandingElection(seed, SERVER_COUNTS[seed % len(SERVER_COUNTS)], grace_s=DEFAULT_GRACE_S)


def run_election(election: SimulatedElection) -> None:
    """Vote under faults shortly before the close, and require that every voter is counted."""
    rng, world = election.rng, election.world
    world.conditions.remote_delay_s = rng.uniform(0.005, 0.045)
    world.conditions.max_fsync_s = rng.choice([0.002, 0.02, 0.1])
    injector = FaultInjector(election)
    election.wait_until_open()
    close_delay_s = rng.choice([10, 60, 200])
    election.schedule_close(close_delay_s)
    spread_s = rng.choice([2, close_delay_s])
    add_mixed_devices(election, rng.randint(12, 50), spread_s, may_vote_again=True)
    world.run_for(rng.uniform(0, spread_s))
    injector.start_faults(mean_gap_s=rng.choice([0.3, 1, 3]))
    world.run_for(rng.uniform(4, 40))
    injector.heal_faults()
    world.run_for(max(0, election.close_s - world.now_s))
    finish_election(election, RESULT_TIMEOUT_S)
