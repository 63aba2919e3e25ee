"""A permanent limit: no server can tell a mirror that is gone from one that is ahead of it."""

from ruvera.consensus.startup.mirror_offers import MIRROR_WAIT_S
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.trustee.support import (
    BALLOT_COUNT,
    Snapshot,
    cast_ballots,
    crash_servers,
    measure_start_s,
)


def test_stopped_mirror_delays_every_cold_start_since_it_may_have_returned(election, mirror):
    with SimulatedMirror(election.world, election.manifest) as other_mirror:
        other_mirror.wait_until_current()
        election.world.run_for(1)
        mirror.crash()
        for _ in range(2):
            crash_servers(election)
            assert MIRROR_WAIT_S < measure_start_s(election) < MIRROR_WAIT_S + 4
        # These directories show two starts without `mirror`, which then alone copies the ballots.
        snapshot = Snapshot(election)
        other_mirror.crash()
        mirror.start()
        cast_ballots(election)
        mirror.wait_until_current()
        mirror.crash()
        snapshot.restore_servers(with_keys=True)
        other_mirror.start()
        election.world.schedule(MIRROR_WAIT_S - 2, mirror.start)
        measure_start_s(election)
    assert election.get_state().ballot_count == BALLOT_COUNT
