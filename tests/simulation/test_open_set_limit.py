"""A backlog of deposits opens only a few sets at a time."""

from unittest.mock import patch

import pytest

from ruvera.election import limits
from ruvera.election.deposit_entries import SetConfirmed
from ruvera.election.entries import decode_entry
from ruvera.ledger.deposits import DepositState
from tests.simulation.harness.final_checks import finish_election
from tests.simulation.harness.standing_election import StandingElection

DEPOSIT_COUNT = 52


@pytest.mark.parametrize("is_stalled_until_the_close", [False, True])
def test_backlog_opens_two_sets_at_a_time_and_is_counted(monkeypatch, is_stalled_until_the_close):
    """K712: fifty sets opened at once, and their uploads cost the quorum."""
    monkeypatch.setattr(limits, "MAX_SET_SIZE", 2 * limits.MIN_SET_SIZE)
    with StandingElection(0, 5, grace_s=10) as election:
        election.wait_until_open()
        for trustee in election.trustees:
            trustee.network.rewrite_entry = lambda payload: (
                None if isinstance(decode_entry(payload), SetConfirmed) else payload
            )
        devices = election.add_leaving_devices(DEPOSIT_COUNT, 1, rtt_ms=70.0, is_exclusive=True)
        election.wait_for_devices(devices)
        election.world.run_for(10)
        assert len(election.get_state().deposits.open_sets) == 2
        if is_stalled_until_the_close:
            election.schedule_close()
            election.wait_until(lambda: not election.get_state().deposits.pending, 60, "last set")
        for trustee in election.trustees:
            trustee.network.rewrite_entry = lambda payload: payload
        election.wait_until(lambda: election.get_state().ballot_count >= 40, 60, "four sets")
        assert not finish_election(election)
        assert election.get_state().ballot_count == DEPOSIT_COUNT


def test_idle_servers_do_not_choose_trustees_again(standing_election):
    """K711: each server did so five times a second."""
    election = standing_election
    for trustee in election.trustees:
        trustee.crash()
    election.wait_for_devices(election.add_leaving_devices(22, rtt_ms=70.0, is_exclusive=True))
    election.world.run_for(1)
    size = election.get_state().size
    with patch.object(DepositState, "choose_trustees", return_value=(0, 1, 2)) as choose_trustees:
        election.world.run_for(40)
    entry_count = election.get_state().size - size
    assert 0 < choose_trustees.call_count <= len(election.world.hosts) * entry_count
