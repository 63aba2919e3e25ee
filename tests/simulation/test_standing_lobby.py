"""The lobby and the peer clusters of an election with trustees."""

import pytest
from msgspec.structs import replace

from ruvera.election.entries import ClusterAborted, ClusterOpened, ClusterReassigned
from ruvera.node.coordinator.messages import AttestJoins, ForwardRequest, JoinsAttested
from ruvera.node.lobby.messages import RequestExclusiveDeposit, StartCluster
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.observers import (
    list_entries,
    list_roster_sizes,
    record_frames,
    record_messages,
)
from tests.simulation.harness.standing_election import StandingElection

RESERVE_SIZE = 12


@pytest.fixture
def election(standing_election: StandingElection):
    """An election whose reserve is full, and too close to its end to be spent."""
    standing_election.schedule_close(1500)
    devices = standing_election.add_leaving_devices(RESERVE_SIZE, spread_s=1, rtt_ms=40.0)
    standing_election.wait_for_devices(devices)
    assert get_exclusive_count(standing_election) == RESERVE_SIZE
    return standing_election


def get_exclusive_count(election):
    return election.get_state().deposits.pending.exclusive_count


def add_members(election, count, **columns):
    return election.add_devices(count, rtt_ms=40.0, **columns)


def wait_for_entry(election, entry_type, timeout_s):
    election.wait_until(lambda: list_entries(election, entry_type), timeout_s, entry_type.__name__)
    return election.world.now_s


def test_a_burst_fills_the_reserve_once_and_seats_the_others(standing_election):
    election = standing_election
    election.schedule_close(1500)
    devices = election.add_devices(RESERVE_SIZE + 40, spread_s=1.5, rtt_ms=40.0)
    election.world.run_for(5)
    assert get_exclusive_count(election) == RESERVE_SIZE
    assert sum(device.has_receipt for device in devices) == 40


@pytest.mark.parametrize(("count", "min_wait_s", "max_wait_s"), [(20, 0, 1), (12, 1, 2)])
def test_a_roster_needs_no_deposit(election, count, min_wait_s, max_wait_s):
    deposits, start_s = record_frames(election, frames.Deposit), election.world.now_s
    devices = add_members(election, count)
    wait_for_receipts(election, devices, max_wait_s)
    assert min(device.finish_s for device in devices) - start_s > min_wait_s
    assert list_roster_sizes(election) == [count]
    assert not deposits


def test_a_fallback_depositor_keeps_its_ticket(election):
    devices = add_members(election, 11)
    election.world.run_for(40)  # The root moves meanwhile.
    assert all(device.deposit_s for device in devices)
    assert not list_roster_sizes(election)
    wait_for_receipts(election, devices + add_members(election, 1), 2)
    assert election.get_state().deposits.waiting_count == RESERVE_SIZE


def test_an_old_reserve_is_replaced(election):
    election.world.run_for(130)
    election.wait_for_devices(election.add_leaving_devices(1, rtt_ms=40.0))
    assert get_exclusive_count(election) == RESERVE_SIZE
    election.world.run_for(20)
    election.add_leaving_devices(10, spread_s=1, rtt_ms=40.0)
    election.wait_until(election.list_set_voters, 10, "set")
    assert len(election.list_set_voters()) == 11
    assert get_exclusive_count(election) == RESERVE_SIZE


def test_the_last_minute_replaces_only_a_reserve_that_is_15_s_old(election):
    requests = record_messages(election, RequestExclusiveDeposit)
    election.schedule_close(50)
    wait_for_receipts(election, add_members(election, 20), 2)
    assert not requests
    election.world.run_for(15)
    add_members(election, 30)
    election.wait_until(election.list_set_voters, 10, "set")
    assert len(requests) == 10


def test_a_slow_device_deposits_instead_of_delaying_a_cluster(election):
    [slow_device] = election.add_devices(1, rtt_ms=1200.0, reading_s=6.0)
    election.wait_until(lambda: slow_device.deposit_s, 10, "deposit")
    assert get_exclusive_count(election) == RESERVE_SIZE + 1


@pytest.mark.parametrize("server_count", [9])
def test_the_members_deal_while_attestations_are_missing(election):
    replies = record_messages(election, JoinsAttested, should_drop=lambda _: len(replies) <= 8)
    deals = record_frames(election, frames.Deal)
    devices = add_members(election, 20)
    election.wait_until(lambda: len(deals) == 20, 1, "deals")
    assert not list_roster_sizes(election)
    wait_for_receipts(election, devices, 5)
    [opening] = list_entries(election, ClusterOpened)
    assert len(opening.attestations) == election.manifest.fault_limit + 1 == 3


def test_no_server_attests_a_voter_who_did_not_sign_a_join(election):
    requests = record_messages(election, AttestJoins)
    wait_for_receipts(election, add_members(election, 20), 2)
    sender, receiver, request = requests[0]
    replies = record_messages(election, JoinsAttested)
    headers = (replace(request.headers[0], voter_index=500), *request.headers[1:])
    for message in (
        replace(request, voter_indexes=(500,)),
        replace(request, voter_indexes=(500,), headers=headers),
        request,
    ):
        election.world.hosts[sender].runtime.send(receiver, message)
    election.world.run_for(1)
    assert len(replies) == 1


def test_a_dissolved_cluster_retries_while_the_trustees_are_down(election):
    for trustee in election.trustees:
        trustee.crash()
    devices = add_members(election, 14)
    add_members(election, 6, vanish_at=0.2)
    wait_for_receipts(election, devices, 8)
    [abort] = list_entries(election, ClusterAborted)
    assert abort.dissolve_proof is not None


def test_a_cluster_that_cannot_dissolve_is_aborted_after_20_s_of_a_live_ledger(election):
    devices = add_members(election, 8)
    add_members(election, 12, vanish_at=0.2)
    opened_s = wait_for_entry(election, ClusterOpened, 2)
    assert 19.5 < wait_for_entry(election, ClusterAborted, 25) - opened_s < 22
    deposits = election.get_state().deposits
    assert all(deposits.is_exposed(device.row.voter_index) for device in devices)
    assert not finish_election(election)
    assert {device.row.voter_index for device in devices} <= set(election.list_set_voters())


def test_an_outage_does_not_count_toward_the_abort(election):
    add_members(election, 8)
    add_members(election, 12, vanish_at=0.2)
    opened_s = wait_for_entry(election, ClusterOpened, 2)
    servers = range(election.manifest.server_count)
    unblock_links = election.world.block_links(servers, servers)
    election.world.run_for(30)
    unblock_links()
    assert wait_for_entry(election, ClusterAborted, 40) - opened_s > 30 + 15


def test_an_outage_does_not_count_toward_the_abort_after_f_changes_of_the_leader(election):
    add_members(election, 8)
    add_members(election, 12, vanish_at=0.2)
    opened_s = wait_for_entry(election, ClusterOpened, 2)
    servers = range(election.manifest.server_count)
    election.world.run_for(1)
    leader_host = election.world.hosts[election.find_leader()]
    leader_host.pause()
    election.world.run_for(3)
    leader_host.resume()
    unblock_links = election.world.block_links(servers, servers)
    election.world.run_for(30)
    unblock_links()
    assert wait_for_entry(election, ClusterAborted, 40) - opened_s > 30 + 15


def test_a_successor_saves_the_cluster_of_a_coordinator_that_ignores_it(election):
    starts = record_messages(election, StartCluster)
    election.world.message_filters.append(
        lambda sender, _, message: (
            not isinstance(message, ForwardRequest) or message.is_roster or sender != starts[0][1]
        )
    )
    for trustee in election.trustees:
        trustee.crash()
    wait_for_receipts(election, add_members(election, 20), 19)
    assert list_entries(election, ClusterReassigned)
