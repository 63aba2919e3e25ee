"""The reserve is replaced early only where that delays a small share of the members."""

import pytest

from ruvera.election.deposit_entries import SetOpened
from ruvera.node.deposits import reserve_history
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_entries

RESERVE_SIZE = 12


@pytest.fixture
def election(standing_election):
    """An election with a full reserve."""
    standing_election.schedule_close(1500)
    devices = standing_election.add_leaving_devices(RESERVE_SIZE, spread_s=1, rtt_ms=40.0)
    standing_election.wait_for_devices(devices)
    return standing_election


def is_set_due(election):
    (is_due,) = {
        node.deposits.reserve_history.is_set_due() for node in election.list_honest_nodes()
    }
    return is_due


def count_clusters(election, cluster_count):
    for _ in range(cluster_count):
        wait_for_receipts(election, election.add_devices(20, rtt_ms=40.0), timeout_s=5)


def test_reserve_is_due_after_enough_voters_and_the_minimum_age(election, monkeypatch):
    monkeypatch.setattr(reserve_history, "VOTERS_PER_TURNOVER_DEPOSIT", 4)
    count_clusters(election, 3)
    assert not is_set_due(election)
    election.world.run_for(reserve_history.CLOSING_TURNOVER_AGE_S)
    assert is_set_due(election)
    monkeypatch.setattr(reserve_history, "VOTERS_PER_TURNOVER_DEPOSIT", 7)
    assert not is_set_due(election)


@pytest.mark.parametrize("is_busy", [False, True])
def test_last_minute_replaces_a_busy_reserve_only_just_before_the_close(
    election, monkeypatch, is_busy
):
    monkeypatch.setattr(reserve_history, "BUSY_VOTERS_PER_DEPOSIT", 3 if is_busy else 4)
    election.world.run_for(20)
    count_clusters(election, 2)
    election.schedule_close(14)
    election.world.run_for(2)
    assert is_set_due(election) != is_busy
    election.world.run_for(3)
    assert is_set_due(election)


@pytest.mark.parametrize(("lone_count", "cluster_count"), [(0, 0), (1, 0), (1, 1)])
def test_reserve_is_due_early_only_if_members_find_no_cluster(election, lone_count, cluster_count):
    count_clusters(election, cluster_count)
    election.wait_for_devices(election.add_leaving_devices(lone_count, rtt_ms=40.0))
    election.world.run_for(50)
    assert not is_set_due(election)
    election.world.run_for(70)
    assert is_set_due(election) == (lone_count > cluster_count)
    assert not list_entries(election, SetOpened)
