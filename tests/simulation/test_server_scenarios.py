"""Server faults at chosen steps. Times are virtual."""

from contextlib import suppress

import pytest

from ruvera.consensus.messages import Submit
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.lobby.lobby import MIN_ROSTER_SIZE
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import Record
from tests.simulation.harness.election import RESERVE_SIZE, VOTING_PERIOD_S, SimulatedElection
from tests.simulation.harness.final_checks import (
    check_evidence,
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.ledger_monitor import has_evidence
from tests.simulation.harness.scenarios import (
    STEPS,
    inject_fault_at_step,
)


@pytest.mark.parametrize("step", STEPS, ids=str)
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_thirty_voters_are_counted_unexposed_when_their_coordinator_fails(
    election: SimulatedElection, action: str, step: tuple[str, int]
) -> None:
    hosts = election.world.hosts
    actions = {"kill": election.crash_server, "pause": lambda index: hosts[index].pause()}
    devices = election.add_devices(30)
    coordinator = hosts[inject_fault_at_step(election, step, actions[action])]
    deadline_s = election.world.now_s + 30
    wait_for_receipts_or_deposits(election, devices, timeout_s=30)
    remaining_s = deadline_s - election.world.now_s
    election.wait_until(lambda: election.get_state().ballot_count, remaining_s, "peer subtotal")
    with suppress(TimeoutError):
        election.world.run_until(
            lambda: all(item.has_receipt for item in devices), deadline_s - election.world.now_s
        )
    waiting_count = sum(not item.has_receipt for item in devices)
    coordinator.resume()
    coordinator.start()
    finish_election(election)
    # Too few members may have a paused coordinator's roster to dissolve it. A set counts them.
    assert (action, step[0]) == ("pause", "roster") or election.list_exposed_voters() == []
    assert waiting_count <= 10


@pytest.mark.parametrize("step", STEPS[:3], ids=str)
@pytest.mark.parametrize("server_count", [8])
def test_devices_that_fail_over_are_answered_within_ten_seconds(
    election: SimulatedElection, step: tuple[str, int]
) -> None:
    hosts = election.world.hosts
    devices = election.add_devices(22, rtt_ms=70) + election.add_devices(8, region=0, rtt_ms=500)
    coordinator = hosts[inject_fault_at_step(election, step, lambda index: hosts[index].pause())]
    wait_for_receipts_or_deposits(election, devices, timeout_s=10)
    coordinator.resume()
    finish_election(election)


@pytest.mark.parametrize("is_opened", [True, False])
def test_thirty_voters_are_counted_unexposed_when_only_one_gateway_got_their_roster(
    election: SimulatedElection, is_opened: bool
) -> None:
    world, leader = election.world, election.find_leader()
    gateway = next(index for index in (1, 2) if index != leader)
    coordinators: list[int] = []

    def filter_message(sender: int, receiver: int, message: Record) -> bool:
        if isinstance(message, StartCluster) and not coordinators:
            coordinators.append(receiver)
            world.schedule(0.05, election.crash_server, receiver)
        if sender not in coordinators:
            return True
        if isinstance(message, ForwardRequest):
            return receiver == gateway
        return is_opened or not isinstance(message, Submit)

    world.message_filters.append(filter_message)
    devices = election.add_devices(6, region=gateway) + election.add_devices(24, region=3)
    world.run_for(30)  # Includes the abort of an undissolved cluster after 20 s.
    wait_for_receipts_or_deposits(election, devices, timeout_s=0)
    assert sum(not device.has_receipt for device in devices) < MIN_ROSTER_SIZE
    assert not election.get_state().open_clusters
    assert election.list_exposed_voters() == []
    world.message_filters.remove(filter_message)
    world.hosts[coordinators[0]].start()
    finish_election(election)


def test_stalled_cluster_is_aborted_early_while_other_voters_arrive(election):
    election.add_devices(12, vanish_at=5 / 8, rtt_ms=70)  # They confirm but never release.
    survivors = election.add_devices(12, rtt_ms=70)
    election.wait_until(lambda: election.get_state().open_clusters, 30, "open cluster")
    election.add_devices(200, spread_s=25, rtt_ms=70)
    wait_for_receipts_or_deposits(election, survivors, timeout_s=35)
    finish_election(election)


@pytest.mark.parametrize("step", [("roster", 1), ("confirm", 15), ("certificate", 1)], ids=str)
def test_voters_are_answered_within_thirty_seconds_of_a_cold_start(
    election: SimulatedElection, step: tuple[str, int]
) -> None:
    def cut_power(_coordinator: int) -> None:
        for host in election.world.hosts:
            election.crash_server(host.index, is_power_loss=True)

    devices = election.add_devices(30)
    inject_fault_at_step(election, step, cut_power)
    election.world.run_for(10)
    for host in election.world.hosts:
        host.start()
    wait_for_receipts_or_deposits(election, devices, timeout_s=30)
    assert election.list_exposed_voters() == []
    finish_election(election)


@pytest.mark.parametrize("step", [("deal", 15), ("release", 10)], ids=str)
def test_voters_are_told_to_vote_again_during_six_minutes_without_a_majority(
    election: SimulatedElection, step: tuple[str, int]
) -> None:
    def split_network(_coordinator: int) -> None:
        election.world.isolate_servers([0, 1])
        election.world.isolate_servers([2, 3])

    devices = election.add_devices(20)
    inject_fault_at_step(election, step, split_network)
    election.world.run_for(360)
    assert {device.result.outcome for device in devices} == {Outcome.VOTE_AGAIN}
    assert max(device.finish_s - device.row.arrival_s for device in devices) <= 300
    election.world.heal_partitions()
    new_devices = election.add_devices(40)
    election.wait_until(lambda: any(item.has_receipt for item in new_devices), 10, "receipt")
    election.cast_again(devices)
    wait_for_receipts_or_deposits(election, election.devices)
    finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + 60


@pytest.mark.parametrize("step", [("deal", 15), ("deal", 25), ("certificate", 1)], ids=str)
@pytest.mark.parametrize("server_count", [9])
def test_voters_fail_over_when_the_region_of_the_leader_is_partitioned(
    election: SimulatedElection, step: tuple[str, int]
) -> None:
    world = election.world
    region = world.hosts[election.find_leader()].region
    servers = [host.index for host in world.hosts if host.region == region]
    devices = election.add_devices(60, spread_s=1, region=region)
    inject_fault_at_step(election, step, lambda _: world.isolate_servers(servers))
    wait_for_receipts_or_deposits(election, devices, timeout_s=30)
    assert election.list_exposed_voters() == []
    world.heal_partitions()
    finish_election(election)


@pytest.mark.parametrize(("before_close_s", "is_leader"), [(0.1, True), (2, True), (0.1, False)])
@pytest.mark.parametrize("action", ["kill", "pause", "partition"])
def test_voters_admitted_before_close_get_receipts_when_their_gateway_fails_across_close(
    election: SimulatedElection, action: str, before_close_s: float, is_leader: bool
) -> None:
    world, leader = election.world, election.find_leader()
    gateway = world.hosts[leader if is_leader else 2 + (leader == 2)]
    actions = {
        "kill": lambda: election.crash_server(gateway.index),
        "pause": gateway.pause,
        "partition": lambda: world.isolate_servers([gateway.index]),
    }
    election.schedule_close(delay_s=30)
    world.run_for(14)
    devices = election.add_devices(5, region=gateway.region) + election.add_devices(12)
    world.schedule_at(election.close_s - before_close_s, actions[action])
    wait_for_receipts(election, devices)
    gateway.start()
    gateway.resume()
    world.heal_partitions()
    finish_election(election)


def test_many_waiting_devices_reconnect_slowly_during_an_outage(
    election: SimulatedElection,
) -> None:
    world = election.world
    world.isolate_servers([0, 1])
    world.isolate_servers([2, 3])
    devices = election.add_devices(400, spread_s=10)
    world.run_for(70)
    connection_count = len(election.sockets)
    world.run_for(20)
    assert len(election.sockets) - connection_count < 2 * len(devices)
    world.heal_partitions()
    election.wait_until(lambda: any(item.has_receipt for item in devices), 10, "receipt")


@pytest.mark.parametrize("offset_s", [-2 * VOTING_PERIOD_S, 2 * VOTING_PERIOD_S])
def test_minority_of_wrong_clocks_refuses_no_voter(
    election: SimulatedElection, offset_s: float
) -> None:
    leader = election.find_leader()
    for index in (leader, leader - 1):
        election.world.hosts[index].clock_offset_s = offset_s
    election.world.run_for(30)
    wait_for_receipts_or_deposits(election, election.add_devices(30), timeout_s=20)
    finish_election(election)


def test_minority_of_wrong_clocks_admits_no_voter_before_opening(
    election: SimulatedElection,
) -> None:
    for host in election.world.hosts[:3]:
        host.clock_offset_s = -3600
    election.world.run_for(5)
    devices = election.add_devices(30)
    election.wait_for_devices(devices, timeout_s=60)
    assert {device.result.reason for device in devices} == {"not_open"}


def test_wiped_holders_recover_the_evidence_and_their_key_shares(
    election: SimulatedElection,
) -> None:
    wait_for_receipts(election, election.add_devices(20))
    [entry] = election.ledger.subtotals
    others = [host.index for host in election.world.hosts if host.index not in entry.holders]

    def has_restored_deposits() -> bool:
        return all(node.deposits.copier.is_restored for node in election.list_honest_nodes())

    for minority in (entry.holders[:2], entry.holders[2:], others):
        for index in minority:
            election.world.hosts[index].wipe_disk()
            election.world.hosts[index].start()
        election.wait_until_open()
        check_evidence(election, entry)
        election.wait_until(has_restored_deposits, 30, "deposits")
    finish_election(election)


def test_wiped_holder_is_restored_only_once_its_evidence_is_durable(
    election: SimulatedElection,
) -> None:
    wait_for_receipts(election, election.add_devices(20))
    [entry] = election.ledger.subtotals
    host = election.world.hosts[entry.holders[0]]
    host.wipe_disk()
    host.start()
    node = host.program
    assert node is not None
    election.world.run_until(lambda: node.evidence_repair.is_restored, 20, poll_interval_s=0.001)
    assert has_evidence(host.disk, entry.subtotal.cluster_id)
    finish_election(election)


def test_evidence_of_a_holder_that_stays_down_is_copied_to_another_server(
    election: SimulatedElection,
) -> None:
    wait_for_receipts(election, election.add_devices(20))
    [entry], hosts = election.ledger.subtotals, election.world.hosts

    def count_copies() -> int:
        disks = [host.disk for host in hosts if host.is_running]
        return sum(has_evidence(disk, entry.subtotal.cluster_id) for disk in disks)

    election.crash_server(entry.holders[0])
    assert count_copies() == 2
    election.wait_until(lambda: count_copies() == 3, 120, "third copy of the evidence")
    hosts[entry.holders[0]].start()
    finish_election(election)
