"""Arrival patterns and device faults, on servers without faults. Times are virtual."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterReassigned
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedDevice, SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)

PROTOCOL_FRAME_COUNT = 8


def count_attempts(election: SimulatedElection, devices: list[SimulatedDevice]) -> set[int]:
    """Return the distinct numbers of clusters in which the voters of `devices` have dealt."""
    seats = {(deal.voter_index, deal.cluster_id) for deal in election.outcomes.deals}
    counts = Counter(voter for voter, _ in seats)
    return {counts[device.row.voter_index] for device in devices}


@pytest.mark.parametrize(
    "regional_counts",
    [
        (10, 0, 0, 0),
        (3, 3, 2, 2),
        (0, 9, 1, 1),
        (5, 5, 5, 4),
        (0, 0, 20, 1),
        (25, 1, 0, 0),
        (9, 9, 9, 9),
        (0, 37, 0, 1),
        (51, 0, 0, 0),
        (13, 13, 13, 12),
        (50, 3, 3, 3),
        (37, 37, 26, 1),
    ],
    ids=str,
)
def test_every_voter_of_a_burst_is_counted(
    election: SimulatedElection, regional_counts: tuple[int, ...]
) -> None:
    for region, count in enumerate(regional_counts):
        election.add_devices(count, spread_s=1, region=region)
    wait_for_receipts_or_deposits(election, election.devices)
    finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + sum(regional_counts)


def test_nine_voters_are_told_to_vote_again_and_no_sum_is_stored(standing_election):
    election = standing_election
    devices = election.add_devices(9)
    election.wait_for_devices(devices)
    assert {device.result.outcome for device in devices} == {Outcome.VOTE_AGAIN}
    assert finish_election(election) == {"too_few_voters": 9}
    assert (election.get_state().counts, election.ledger.subtotals) == ((0, 0), [])


@pytest.mark.parametrize("frame_count", range(PROTOCOL_FRAME_COUNT))
def test_vanishing_devices_cost_their_clustermates_no_second_attempt(
    election: SimulatedElection, frame_count: int
) -> None:
    dropouts = election.add_devices(3, vanish_at=frame_count / PROTOCOL_FRAME_COUNT)
    clustermates = election.add_devices(17, rtt_ms=70)
    wait_for_receipts(election, clustermates, timeout_s=20)
    assert count_attempts(election, clustermates) == {1}
    finish_election(election)
    assert all(device.has_vanished for device in dropouts)


@pytest.mark.parametrize("return_after_s", [0.5, 30])
def test_device_resumes_from_its_stored_state_after_any_frame(
    election: SimulatedElection, return_after_s: float
) -> None:
    for frame_count in range(PROTOCOL_FRAME_COUNT):
        vanish_at = frame_count / PROTOCOL_FRAME_COUNT
        election.add_devices(1, vanish_at=vanish_at, return_after_s=return_after_s)
    election.add_devices(24)
    election.world.run_for(45)
    election.add_devices(32)
    wait_for_receipts(election, election.devices[:32], timeout_s=20)
    wait_for_receipts(election, election.devices)
    finish_election(election)


def test_voter_on_a_hundred_devices_is_counted_once(election: SimulatedElection) -> None:
    duplicates = election.add_devices(100, spread_s=1, voter_index=0)
    clustermates = election.add_devices(24, spread_s=1)
    wait_for_receipts_or_deposits(election, election.devices, timeout_s=60)
    finish_election(election)
    assert [device.result.outcome for device in duplicates].count(Outcome.RECEIPT) == 1
    assert count_attempts(election, clustermates) <= {0, 1}
    assert election.get_state().ballot_count == RESERVE_SIZE + 25


@pytest.mark.parametrize("behavior", ["invalid_ballot", "bad_shares", "bad_partial_sum"])
def test_malicious_devices_neither_block_nor_expose_honest_voters(
    election: SimulatedElection, behavior: str
) -> None:
    election.add_devices(2, behavior=behavior)
    honest_devices = election.add_devices(24)
    wait_for_receipts_or_deposits(election, honest_devices)
    assert election.list_exposed_voters() == []
    finish_election(election)


def test_invented_cluster_ids_of_one_voter_are_adopted_at_a_bounded_rate(
    election: SimulatedElection,
) -> None:
    hello = election.create_hello(0, response_time_ms=100)
    for host in 20 * election.world.hosts:
        socket = DeviceSocket(host, lambda *_: None)
        socket.deliver_to_server(encode(replace(hello, cluster_id=election.rng.randbytes(32))))
        election.world.run_for(0.3)
    adoptions = [item for _, item, _ in election.ledger.entries if type(item) is ClusterReassigned]
    assert 1 <= len(adoptions) <= 3


@pytest.mark.parametrize("server_count", [4])
def test_six_voters_a_minute_are_counted(election: SimulatedElection) -> None:
    for index in range(50):
        election.add_devices(1, vanish_at=0.25 if index in (4, 20) else None)
        election.world.run_for(10)
    wait_for_receipts_or_deposits(election, election.devices[:30])
    finish_election(election)


@pytest.mark.parametrize("voter_count", [13, 15, 21, 30])
def test_six_voters_a_minute_leave_no_remainder_at_close(
    election: SimulatedElection, voter_count: int
) -> None:
    election.schedule_close(delay_s=10 * voter_count)
    election.world.run_for(5)
    for _ in range(voter_count):
        election.add_devices(1)
        election.world.run_for(10)
    wait_for_receipts_or_deposits(election, election.devices)
    finish_election(election)


def test_device_with_a_three_second_round_trip_gets_a_receipt_among_fast_ones(
    election: SimulatedElection,
) -> None:
    [slow_device] = election.add_devices(1, region=0, rtt_ms=3000)
    election.world.run_for(8)
    while slow_device.finish_s is None and len(election.devices) < 900:
        election.add_devices(30, spread_s=1, region=0, rtt_ms=40)
        election.world.run_for(1)
    assert slow_device.has_receipt
    finish_election(election)


def test_voters_just_before_close_get_receipts_and_later_ones_are_refused(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=15)
    early_devices = election.add_devices(23, spread_s=1)
    election.world.run_for(14)
    early_devices += election.add_devices(3, rtt_ms=70)
    election.world.run_for(2)
    [late_device] = election.add_devices(1)
    wait_for_receipts(election, early_devices)
    finish_election(election)
    assert late_device.result.outcome is Outcome.CLOSED
