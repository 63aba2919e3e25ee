"""K880: a set gets its exclusive deposits even if the root lobby sees no new cast."""

import pytest

from ruvera.election.limits import MIN_SET_SIZE, RESERVE_SIZE
from tests.simulation.harness.gateways import limit_capacity


@pytest.mark.parametrize("queued_count", [0, 100])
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
    assert len(election.list_set_voters()) >= MIN_SET_SIZE
    assert election.get_state().deposits.pending.exclusive_count < RESERVE_SIZE + MIN_SET_SIZE


def test_queued_casts_fill_a_set_when_no_further_member_casts(standing_election, monkeypatch):
    """In the grace, the queues are the only source."""
    election = standing_election
    election.schedule_close(600)
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, rtt_ms=70.0))
    election.world.run_for(135)
    limit_capacity(election, monkeypatch, voters_per_s=0)
    election.add_devices(60, spread_s=1, rtt_ms=70.0)
    election.world.run_for(10)
    assert election.get_state().deposits.recorded_count == RESERVE_SIZE
    election.wait_until(election.list_set_voters, 20, "a set")
    election.world.run_for(30)
    # Two sets replace the reserve, and each gateway may request one deposit too many for each.
    max_count = RESERVE_SIZE + 2 * (MIN_SET_SIZE + len(election.world.hosts))
    assert election.get_state().deposits.recorded_count <= max_count


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K880: an empty queue supplies no deposit"
)
def test_fallbacks_that_are_recorded_after_a_queue_get_a_set(standing_election, monkeypatch):
    election = standing_election
    election.schedule_close(600)
    election.wait_for_devices(election.add_leaving_devices(RESERVE_SIZE, rtt_ms=70.0))
    with monkeypatch.context() as patch:
        limit_capacity(election, patch, voters_per_s=0)
        devices = election.add_devices(5, rtt_ms=70.0)
        election.add_leaving_devices(40, spread_s=1, rtt_ms=70.0)
        election.world.run_for(30)
    election.world.run_for(240)
    assert election.get_state().deposits.recorded_count == RESERVE_SIZE + 45
    if not all(device.has_receipt for device in devices):
        pytest.fail("the members who stayed have no receipt after 270 s")
