"""The checks can fail: one scenario passes on the product and fails with each planted bug."""

import pytest

from tests.simulation.harness import misbehaviors
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.planted_bugs import PLANTED_BUGS
from tests.simulation.harness.violations import ViolationError

EXPECTED_VIOLATIONS = {
    "acknowledge_before_fsync": "P1: entry .* is durable only on servers",
    "commit_with_minority": "P1: entry .* is durable only on servers",
    "issue_receipt_for_rejected_entry": "P1: voter .* got a receipt for a rejected entry",
    "vote_before_rejoin": "P8: server .* voted as a member without committed entry",
    "omit_overlap_check": "P3: stored sets overlap",
    "confirm_two_sets": "P2: voter .* confirmed two sets",
    "omit_freshness_rule": "P2: voter .* is in a peer sum, but claims otherwise",
}


def run_provoking_election(extra_fsync_s: float = 0.0) -> None:
    with SimulatedElection(seed=0, server_count=5, grace_s=30) as election:
        world = election.world
        world.conditions.max_fsync_s = 0.1
        for host in world.hosts[2:]:
            host.extra_fsync_s = extra_fsync_s
        election.wait_until_open()
        misbehaviors.propose_second_set(election)
        misbehaviors.abort_released_cluster(election)
        election.add_devices(22)
        world.run_for(15)
        election.add_devices(40, spread_s=1)
        wait_for_receipts_or_deposits(election, election.devices)
        misbehaviors.resubmit_counted_ballots(election)
        world.run_for(2)

        leader = world.hosts[election.find_leader()]
        follower = world.hosts[leader.index - 1]
        leader.pause()
        world.run_for(0.5)
        follower.wipe_disk()
        follower.start()
        world.run_for(5)
        leader.resume()
        finish_election(election)


def test_scenario_passes_without_a_planted_bug() -> None:
    run_provoking_election()


@pytest.mark.parametrize("name", PLANTED_BUGS)
def test_planted_bug_is_caught(name: str) -> None:
    # With equal disks, a majority usually stores an entry before its second phase ends.
    extra_fsync_s = 0.3 if name in ("commit_with_minority", "acknowledge_before_fsync") else 0.0
    with PLANTED_BUGS[name](), pytest.raises(ViolationError, match=EXPECTED_VIOLATIONS[name]):
        run_provoking_election(extra_fsync_s)
