"""A short decrease of the reserve's size opens no set while clusters are open."""

import pytest

from ruvera.election.deposit_entries import SetOpened
from ruvera.ledger.deposits import DepositState
from ruvera.node.deposits.reserve_history import PEAK_WINDOW_S
from ruvera.node.gateway import cast_deposit
from ruvera.node.lobby.exclusive_requests import ExclusiveRequests
from ruvera.protocol.frames import DepositRequest
from tests.simulation.harness.observers import list_entries, record_frames

MIN_RESERVE_SIZE = 12
PEAK_RESERVE_SIZE = 22


def set_reserve_size(monkeypatch, size):
    monkeypatch.setattr(DepositState, "reserve_size", size)


@pytest.fixture
def election(standing_election, monkeypatch):
    """An election whose reserve is full at PEAK_RESERVE_SIZE."""
    set_reserve_size(monkeypatch, PEAK_RESERVE_SIZE)
    standing_election.schedule_close(1500)
    devices = standing_election.add_leaving_devices(PEAK_RESERVE_SIZE, spread_s=1, rtt_ms=40.0)
    standing_election.wait_for_devices(devices)
    assert standing_election.get_state().deposits.pending.exclusive_count == PEAK_RESERVE_SIZE
    return standing_election


def open_stalled_cluster(election):
    """Open a cluster that stays open for 20 s."""
    election.add_devices(8, rtt_ms=40.0)
    election.add_devices(12, rtt_ms=40.0, vanish_at=0.2)
    election.wait_until(lambda: election.get_state().open_clusters, 2, "cluster")


def test_an_oscillating_reserve_size_opens_no_set(election, monkeypatch):
    open_stalled_cluster(election)
    for size in [MIN_RESERVE_SIZE, PEAK_RESERVE_SIZE] * 3:
        set_reserve_size(monkeypatch, size)
        election.world.run_for(2)
    assert not list_entries(election, SetOpened)


def test_a_set_opens_once_the_peak_has_expired(election, monkeypatch):
    open_stalled_cluster(election)
    set_reserve_size(monkeypatch, MIN_RESERVE_SIZE)
    election.world.run_for(15)
    open_stalled_cluster(election)
    election.world.run_for(PEAK_WINDOW_S - 16)
    assert not list_entries(election, SetOpened)
    election.wait_until(lambda: list_entries(election, SetOpened), 2, "set")
    assert election.get_state().open_clusters


def test_a_set_opens_at_once_without_an_open_cluster(election, monkeypatch):
    set_reserve_size(monkeypatch, MIN_RESERVE_SIZE)
    election.wait_until(election.list_set_voters, 5, "set")


def test_a_set_opens_at_the_turnover_age_despite_a_recent_peak(election, monkeypatch):
    election.world.run_for(140)
    open_stalled_cluster(election)
    set_reserve_size(monkeypatch, MIN_RESERVE_SIZE)
    election.world.run_for(3)
    assert not list_entries(election, SetOpened)
    election.wait_until(lambda: list_entries(election, SetOpened), 10, "set")
    assert election.get_state().open_clusters


@pytest.mark.parametrize("server_count", [8])
def test_gateways_share_a_shortfall_of_the_reserve_in_heavy_traffic(election, monkeypatch):
    election.add_devices(480, spread_s=1, rtt_ms=40.0)
    election.world.run_for(2)
    # As in an overload: each cast gets a request at once, and none from the root.
    monkeypatch.setattr(cast_deposit, "REQUEST_DELAY_S", 0.0)
    monkeypatch.setattr(ExclusiveRequests, "request_if_needed", lambda *_: False)
    set_reserve_size(monkeypatch, PEAK_RESERVE_SIZE + 10)
    requests = record_frames(election, DepositRequest)
    election.add_devices(150, spread_s=0.1, rtt_ms=40.0)
    election.add_devices(350, spread_s=3, rtt_ms=40.0)
    election.world.run_for(5)
    assert 10 <= sum(request.is_exclusive for request in requests) <= 30
