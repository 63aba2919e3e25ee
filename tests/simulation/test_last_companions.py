"""The exposed voters of a last roster that has just enough companions."""

import pytest

from ruvera.ledger.state import ElectionState
from tests.simulation import misbehaviors
from tests.simulation.test_unavoidable_losses import add_voters, list_uncounted_voters


@pytest.mark.parametrize(("vanish_at", "expected_count"), [(None, 3), (2 / 8, 2)])
def test_reported_voter_is_a_companion_in_the_last_roster(
    election, monkeypatch, vanish_at, expected_count
):
    misbehaviors.abort_released_cluster(election)
    exposed_devices = add_voters(election, 12)
    election.wait_until(lambda: election.get_state().abort_count, 60, "abort")
    monkeypatch.setattr(ElectionState, "get_report_count", lambda _, voter: int(voter == 12))
    election.schedule_close(5)
    add_voters(election, 1, vanish_at=vanish_at)
    assert list_uncounted_voters(election, add_voters(election, 11)) == []
    assert (
        len(exposed_devices) - len(list_uncounted_voters(election, exposed_devices))
        == expected_count
    )
