"""K880: the root lobby asks only new casts for the exclusive deposits that a set needs."""

import pytest

from ruvera.election.limits import RESERVE_SIZE
from tests.simulation.harness.gateways import limit_capacity

NO_NEW_CAST = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K880: a queue leaves the lobby no new cast"
)


@pytest.mark.parametrize("queued_count", [0, pytest.param(100, marks=NO_NEW_CAST)])
def test_old_deposits_get_a_set_while_members_vote(standing_election, monkeypatch, queued_count):
    election = standing_election
    election.schedule_close(600)
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, rtt_ms=70.0))
    if queued_count:
        limit_capacity(election, monkeypatch, voters_per_s=3)
        election.add_devices(queued_count, rtt_ms=70.0)
    election.add_devices(540, spread_s=180, rtt_ms=70.0)
    election.world.run_for(180)
    assert election.get_state().ballot_count >= 100
    if not election.list_set_voters():
        pytest.fail("no set has opened within 180 s")
