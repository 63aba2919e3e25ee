"""Jobs finish late and in any order, as after a worker's crash. Times are virtual."""

import pytest

from ruvera.node.gateway.cast_state import CastState
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts_or_deposits
from tests.simulation.harness.random_election import create_election, run_election


@pytest.mark.parametrize("seed", range(3))
def test_promises_hold_under_random_faults_with_slow_jobs(seed):
    with create_election(seed) as election:
        election.world.max_job_delay_s = 0.3
        run_election(election)
        assert sum(election.get_state().counts) >= 22


def test_a_join_counts_as_admitted_and_has_no_ticket_until_its_verdict(election):
    election.world.max_job_delay_s = 10**6
    election.add_devices(5, rtt_ms=20)
    election.world.run_for(1)
    nodes = election.world.list_programs()
    states = [cast.state for node in nodes for cast in node.gateway._casts.admitted.values()]
    assert states == [CastState.VERIFYING] * 5
    assert sum(node.lobby.voter_count for node in nodes) == 0


def test_jobs_of_up_to_two_seconds_count_every_valid_ballot_and_no_other(election):
    election.world.max_job_delay_s = 2
    reserve_count = election.get_state().deposits.waiting_count
    election.schedule_close(delay_s=30)
    election.add_devices(3, rtt_ms=20, behavior="invalid_ballot")
    wait_for_receipts_or_deposits(election, election.add_devices(60, rtt_ms=70))
    finish_election(election)
    assert sum(election.get_state().counts) == reserve_count + 60
