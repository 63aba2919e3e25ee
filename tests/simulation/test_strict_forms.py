"""The limits and workloads that other tests have eased. See journal/bugs/k48-weakened-tests.md."""

from contextlib import nullcontext

import pytest

from ruvera.protocol.frames import RetryAfter
from tests.simulation.harness.attack_scenarios import (
    FIRST_LEADER,
    create_election,
    start_steady_traffic,
)
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection
from tests.simulation.harness.mirrors import SimulatedMirror
from tests.simulation.harness.operators import Operators
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import (
    STEPS,
    add_voters,
    assert_counted,
    fail_reservations,
    inject_fault_at_step,
    send_hello,
    withhold_tickets,
)
from tests.support.malicious_server import ServerAttack


def recover_disks_from_before_the_receipts(election, delay_s=0):
    """Return the devices that got their receipts `delay_s` before the loss of the disks."""
    election.wait_until_open()
    snapshots = {host: host.disk.create_snapshot() for host in election.world.hosts}
    devices = election.add_devices(12, rtt_ms=70)
    wait_for_receipts(election, devices)
    election.world.run_for(delay_s)
    for host, snapshot in snapshots.items():
        host.restore_disk(snapshot)
    Operators(election).recover_ledger()
    election.wait_until(lambda: not election.ledger.is_recovering, 120, "recovery")
    return devices


def test_voters_of_a_gateway_that_withholds_their_tickets_are_counted(election):
    election.schedule_close(5)
    devices = withhold_tickets(election, 5)
    add_voters(election, 15, region=1)
    assert_counted(election, devices)


@pytest.mark.parametrize("outage_s", [40, 220])
def test_voters_who_never_dealt_are_told_of_their_deposits_after_an_outage(election, outage_s):
    devices = election.add_devices(5, rtt_ms=70)
    election.world.run_for(5)
    start_outage(election, "kill")
    election.world.run_for(outage_s)
    end_outage(election)
    election.wait_for_devices(devices)
    assert {device.result.reason for device in devices} == {"deposited"}


@pytest.mark.parametrize(("has_mirror", "delay_s"), [(True, 1), (False, 0)])
def test_receipts_outlast_a_recovery_from_older_disks_only_with_a_mirror(has_mirror, delay_s):
    with MaliciousElection(0, 5, [], [], 30) as election:
        with SimulatedMirror(election.world, election.manifest) if has_mirror else nullcontext():
            devices = recover_disks_from_before_the_receipts(election, delay_s)
        assert election.get_state().ballot_count == (len(devices) if has_mirror else 0)


def test_loss_of_the_disks_right_after_the_receipts_drops_nothing_that_a_mirror_has():
    with (
        MaliciousElection(0, 5, [], [], 30) as election,
        SimulatedMirror(election.world, election.manifest) as mirror,
    ):
        recover_disks_from_before_the_receipts(election)
        mirror.wait_until_current(requires_evidence=False)
        assert mirror.mirror.get_status().dropped_entry_count == 0


def test_leader_that_spoils_clusters_makes_nobody_vote_again():
    attacks = (ServerAttack.SEIZE_CLUSTERS, ServerAttack.DISSOLVE_CLUSTERS)
    with create_election(FIRST_LEADER, *attacks) as election:
        assert_counted(election, start_steady_traffic(election, 240))


def test_voters_of_an_outage_are_answered_3_s_after_the_last_return(election):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    election.world.run_for(14)
    election.add_devices(2, rtt_ms=70)
    assert_counted(election, election.devices, timeout_s=3)


@pytest.mark.parametrize("server_count", [8])
def test_devices_that_fail_over_delay_no_answer_beyond_ten_seconds(election):
    election.add_devices(22, rtt_ms=70)
    election.add_devices(8, region=0, rtt_ms=500)
    inject_fault_at_step(election, STEPS[0], lambda index: election.world.hosts[index].pause())
    assert_counted(election, election.devices, timeout_s=10)


@pytest.mark.parametrize("signed_gateway", [1, 0])
def test_hello_of_a_voter_with_an_absence_must_be_signed_for_its_gateway(election, signed_gateway):
    fail_reservations(election, [0], coordinators=[0])
    received_frames = send_hello(election, 1, election.create_hello(0, gateway=signed_gateway))
    election.world.run_for(1)
    assert any(isinstance(frame, RetryAfter) for frame in received_frames) == (signed_gateway != 1)


@pytest.mark.parametrize("fault_limit", [0, 1])
def test_three_of_five_servers_issue_receipts_only_with_a_fault_limit_of_zero(fault_limit):
    """The limit K48: with f = 1, the quorum is four of five."""
    with SimulatedElection(0, 5, fault_limit=fault_limit) as election:
        election.wait_until_open()
        leader = election.find_leader()
        for index in (leader, (leader + 1) % 5):
            election.crash_server(index)
        election.add_devices(20, rtt_ms=70)
        election.world.run_for(60)
        assert {device.has_receipt for device in election.devices} == {fault_limit == 0}
