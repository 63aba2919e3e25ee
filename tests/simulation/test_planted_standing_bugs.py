"""The monitor of deposits can fail: one scenario passes, and fails with each planted bug."""

import pytest

from ruvera.election.deposit_entries import SetConfirmed
from ruvera.election.entries import decode_entry
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.planted_standing_bugs import PLANTED_STANDING_BUGS
from tests.simulation.harness.standing_election import StandingElection
from tests.simulation.harness.violations import ViolationError

EXPECTED_VIOLATIONS = {
    "share_with_constant_polynomial": "P2: k - 1 trustees can open the deposit",
    "reuse_polynomial": "P2: voter .* reused a join, a key or a polynomial",
    "open_set_of_five_exclusive_deposits": "P2: a set has only . ballots that no peer sum has",
    "take_reserved_voters": "P3: a set has the reserved or counted voters",
    "reserve_members_of_sets": "P2: a cluster reserves voter .* after its set",
    "release_without_confirmations": "P2: trustee . released a set with . confirmations",
}


def run_provoking_election():
    """Open a set beside a stalled cluster, stall the set too, and let its members vote again."""
    with StandingElection(seed=0, server_count=5) as election:
        election.wait_until_open()
        election.schedule_close(55)
        election.wait_for_devices(election.add_leaving_devices(12, spread_s=1))
        election.add_devices(8, rtt_ms=40.0)
        election.add_devices(12, rtt_ms=40.0, vanish_at=0.2)
        for trustee in election.trustees[:2]:
            trustee.network.rewrite_entry = lambda payload: (
                None if isinstance(decode_entry(payload), SetConfirmed) else payload
            )
        election.world.run_for(13)
        election.add_leaving_devices(10, spread_s=2)
        election.wait_until(lambda: election.deposits.sets, 5, "set")
        for voter_index in range(12):
            election.add_devices(1, rtt_ms=40.0, voter_index=voter_index)
        election.add_devices(8, rtt_ms=40.0)
        election.world.run_for(5)
        for trustee in election.trustees:
            trustee.network.rewrite_entry = lambda payload: payload
        assert not finish_election(election)


def test_scenario_passes_without_a_planted_bug():
    run_provoking_election()


@pytest.mark.parametrize("name", PLANTED_STANDING_BUGS)
def test_planted_bug_is_caught(name):
    expected_violation = EXPECTED_VIOLATIONS[name]
    with PLANTED_STANDING_BUGS[name](), pytest.raises(ViolationError, match=expected_violation):
        run_provoking_election()
