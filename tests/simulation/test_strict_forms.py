"""The limits and workloads that other tests have eased. See journal/bugs/k48-weakened-tests.md."""

from contextlib import nullcontext

import pytest
from tests.simulation.test_excuses import recover_disks_from_before_the_receipts, withhold_tickets

from ruvera.protocol.frames import RetryAfter
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import wait_for_receipts
from tests.simulation.malicious_election import MaliciousElection
from tests.simulation.mirrors import SimulatedMirror
from tests.simulation.outages import end_outage, start_outage
from tests.simulation.test_malicious_servers import (
    FIRST_LEADER,
    create_election,
    start_steady_traffic,
)
from tests.simulation.test_replayed_joins import VOTER, send_hello
from tests.simulation.test_server_scenarios import STEPS, inject_fault_at_step
from tests.simulation.test_unavoidable_losses import add_voters, expect_loss, list_uncounted_voters
from tests.support.malicious_server import ServerAttack


def check_receipts_after(election, duration_s):
    election.world.run_for(duration_s)
    assert all(device.has_receipt for device in election.devices)


@expect_loss("K43, K49: a device cannot tell that its gateway withholds its ticket")
def test_voters_of_a_gateway_that_withholds_their_tickets_are_counted(election):
    election.schedule_close(5)
    devices = withhold_tickets(election, 5)
    add_voters(election, 15, region=1)
    assert list_uncounted_voters(election, devices) == []


@pytest.mark.parametrize("outage_s", [40, 220])
def test_voters_who_never_dealt_are_told_not_saved_after_an_outage(election, outage_s):
    devices = election.add_devices(5, rtt_ms=70)
    election.world.run_for(5)
    start_outage(election, "kill")
    election.world.run_for(outage_s)
    end_outage(election)
    election.wait_for_devices(devices)
    assert {device.result.reason for device in devices} == {"too_few_voters"}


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
        wait_for_receipts(election, start_steady_traffic(election, 240))


@expect_loss("K48: the reserve waits four times the last gap between arrivals")
def test_voters_of_an_outage_have_receipts_30_s_after_the_last_return(election):
    start_outage(election, "power_loss")
    election.add_devices(20, rtt_ms=70)
    election.world.run_for(10)
    end_outage(election)
    election.wait_until_open()
    election.world.run_for(14)
    election.add_devices(2, rtt_ms=70)
    check_receipts_after(election, 30)


@expect_loss("K48: the failover takes just over 10 s, and the hold after a fault adds 13 s")
@pytest.mark.parametrize("server_count", [8])
def test_devices_that_fail_over_do_not_delay_receipts_beyond_ten_seconds(election):
    election.add_devices(22, rtt_ms=70)
    election.add_devices(8, region=0, rtt_ms=500)
    inject_fault_at_step(election, STEPS[0], lambda index: election.world.hosts[index].pause())
    check_receipts_after(election, 10)


@pytest.mark.parametrize("signed_gateway", [1, 0])
def test_hello_of_a_voter_with_an_absence_must_be_signed_for_its_gateway(election, signed_gateway):
    election.world.hosts[1].program.context.state._absences.counts[VOTER] = 1
    received_frames = send_hello(election, 1, election.create_hello(VOTER, gateway=signed_gateway))
    election.world.run_for(1)
    assert any(isinstance(frame, RetryAfter) for frame in received_frames) == (signed_gateway != 1)


@pytest.mark.parametrize(
    "fault_limit", [0, pytest.param(1, marks=expect_loss("K48: the quorum is four of five"))]
)
def test_three_of_five_servers_issue_receipts(fault_limit):
    with SimulatedElection(0, 5, fault_limit=fault_limit) as election:
        election.wait_until_open()
        leader = election.find_leader()
        for index in (leader, (leader + 1) % 5):
            election.crash_server(index)
        election.add_devices(20, rtt_ms=70)
        check_receipts_after(election, 60)
