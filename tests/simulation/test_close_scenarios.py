"""Faults shortly before close, when a voter of a failed cluster has little time to retry."""

import pytest
from msgspec.structs import replace

from ruvera.election.manifest import DEFAULT_GRACE_S
from ruvera.node.lobby.messages import StartCluster
from ruvera.protocol.frames import ClusterReply, Complaint, Proposal
from ruvera.protocol.member import Member
from ruvera.protocol.outcome import Outcome
from ruvera.serialization import Record, encode
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.election import RESERVE_SIZE, SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)
from tests.simulation.harness.gateways import limit_capacity
from tests.simulation.harness.outages import end_outage, start_outage
from tests.simulation.harness.scenarios import assert_counted


@pytest.fixture
def grace_s():
    """These faults last for minutes after the closing time."""
    return DEFAULT_GRACE_S


@pytest.mark.parametrize("pause_s", [2, 3, 4, 6])
@pytest.mark.parametrize("role", ["lobby", "coordinator"])
def test_resumed_server_starts_no_cluster_from_stale_tickets(
    election: SimulatedElection, caplog: pytest.LogCaptureFixture, role: str, pause_s: float
) -> None:
    world, paused_servers = election.world, []

    def pause_server(sender: int, receiver: int, message: Record) -> bool:
        if isinstance(message, StartCluster) and not paused_servers:
            host = world.hosts[sender if role == "lobby" else receiver]
            paused_servers.append(host.index)
            world.schedule(1 if role == "lobby" else 0, host.pause)
            world.schedule(pause_s + (role == "lobby"), host.resume)
        return True

    world.message_filters.append(pause_server)
    election.schedule_close(delay_s=14)
    wait_for_receipts(election, election.add_devices(160, spread_s=11))
    assert election.list_exposed_voters() == []
    assert "invalid frame" not in caplog.text
    finish_election(election)


def test_eight_dealers_of_invalid_shares_do_not_exhaust_the_grace(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=5)
    election.add_devices(8, behavior="bad_shares")
    wait_for_receipts_or_deposits(election, election.add_devices(24))
    finish_election(election)


@pytest.mark.parametrize("close_delay_s", [12, 600])
def test_slow_members_and_the_members_of_a_dissolved_cluster_are_counted(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, close_delay_s: float
) -> None:
    confirm_set, cluster_ids = Member.confirm_set, []

    def dissolve_first_cluster(member: Member, proposal: Proposal) -> ClusterReply:
        cluster_ids.append(proposal.cluster_id)
        if proposal.cluster_id == cluster_ids[0]:
            return member.dissolve_cluster()
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", dissolve_first_cluster)
    election.schedule_close(close_delay_s)
    devices = election.add_devices(2, rtt_ms=3000)
    election.world.run_for(8)
    wait_for_receipts_or_deposits(election, devices + election.add_devices(22), timeout_s=60)
    assert cluster_ids
    finish_election(election)


def test_survivors_of_a_stalled_cluster_are_counted_in_a_set(election: SimulatedElection) -> None:
    election.add_devices(9, vanish_at=6 / 8, rtt_ms=70)  # They never release.
    survivors = election.add_devices(11, rtt_ms=70)
    election.wait_until(lambda: election.get_state().open_clusters, 30, "open cluster")
    election.schedule_close(delay_s=4)
    later_devices = election.add_devices(48, reading_s=40)
    assert_counted(election, survivors + later_devices)
    assert set(range(9, 20)) <= set(election.list_set_voters())


@pytest.mark.parametrize(("return_after_s", "expected_count"), [(25, 20), (None, 11)])
def test_stalled_last_cluster_loses_only_the_members_who_never_return(
    election: SimulatedElection, return_after_s: float | None, expected_count: int
) -> None:
    election.schedule_close(delay_s=3)
    election.add_devices(9, vanish_at=6 / 8, return_after_s=return_after_s, rtt_ms=70)
    election.add_devices(11, rtt_ms=70)
    election.wait_for_devices(election.devices)
    finish_election(election)
    assert election.get_state().ballot_count == RESERVE_SIZE + expected_count


@pytest.mark.parametrize("outage_s", [15, 90])
@pytest.mark.parametrize("action", ["kill", "pause", "partition", "power_loss"])
def test_outage_across_close_refuses_only_late_voters(
    election: SimulatedElection, action: str, outage_s: float
) -> None:
    election.schedule_close(delay_s=12)
    devices = election.add_devices(60, spread_s=3, rtt_ms=70)
    election.world.run_for(4)
    start_outage(election, action)
    if action != "power_loss":
        devices += election.add_devices(20, region=3)  # Server 3 runs, but is unavailable.
    election.world.run_for(8)
    late_devices = election.add_devices(20, spread_s=outage_s)
    election.world.run_for(outage_s - 8)
    end_outage(election)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)
    assert {device.result.outcome for device in late_devices} == {Outcome.CLOSED}


def test_voters_who_waited_long_before_an_outage_across_close_are_admitted(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=40)
    devices = election.add_devices(12, rtt_ms=70)
    election.world.run_for(5)
    start_outage(election, "power_loss")
    election.world.run_for(50)
    end_outage(election)
    wait_for_receipts(election, devices)
    finish_election(election)


def test_voters_who_arrived_without_a_majority_are_admitted_after_a_power_loss(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=10)
    start_outage(election, "kill")
    devices = election.add_devices(100, spread_s=8, region=3, rtt_ms=70)
    election.world.run_for(9)
    start_outage(election, "power_loss")
    election.world.run_for(5)
    end_outage(election)
    wait_for_receipts(election, devices)
    finish_election(election)


@pytest.mark.parametrize("after_close_s", [-2, 20])
def test_devices_in_their_longest_backoff_are_counted_after_close(
    election: SimulatedElection, after_close_s: float
) -> None:
    election.schedule_close(delay_s=90)
    start_outage(election, "partition")
    devices = election.add_devices(300, spread_s=10)
    election.world.run_for(90 + after_close_s)
    end_outage(election)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)


def test_voters_queued_under_overload_get_receipts_after_close(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch
) -> None:
    election.schedule_close(delay_s=20)
    devices = election.add_devices(12)
    election.world.run_for(3)
    limit_capacity(election, monkeypatch, voters_per_s=0)
    election.world.schedule_at(election.close_s, monkeypatch.undo)
    wait_for_receipts(election, devices + election.add_devices(8))
    finish_election(election)


@pytest.mark.parametrize("rtt_ms", [1200, 3000])
@pytest.mark.parametrize("region", [0, 2])
def test_slow_device_whose_gateway_fails_at_the_close_is_counted(
    election: SimulatedElection, region: int, rtt_ms: float
) -> None:
    election.schedule_close(delay_s=11)
    devices = election.add_devices(1, region=region, rtt_ms=rtt_ms)
    election.world.run_for(10)
    [gateway] = [socket.host for socket in election.sockets if socket.hello]
    devices += election.add_devices(12, region=3, rtt_ms=70)
    gateway.pause()
    wait_for_receipts_or_deposits(election, devices)
    gateway.resume()
    finish_election(election)


def test_server_failure_admits_no_voter_five_seconds_after_close(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=5)
    devices = election.add_devices(20)
    election.world.run_for(5)
    election.crash_server(2)
    election.world.run_for(5)
    late_devices = election.add_devices(12, rtt_ms=20)
    wait_for_receipts(election, devices)
    election.world.hosts[2].start()
    finish_election(election)
    assert {device.result.outcome for device in late_devices} == {Outcome.CLOSED}


@pytest.mark.parametrize("grace_s", [120])
def test_election_closes_although_each_leader_is_killed(election: SimulatedElection) -> None:
    election.schedule_close(delay_s=1)
    while election.get_state().closed_index is None:
        assert election.world.now_s < election.close_s + 230
        leader = election.find_leader()
        election.crash_server(leader)
        election.world.run_for(1)
        election.world.hosts[leader].start()
        election.world.run_for(5)
    finish_election(election)


@pytest.mark.parametrize(
    ("fault", "lobby_clock_offset_s"),
    [("power_loss", 0), ("wiped_lobby", 0), ("wiped_lobby", -200)],
)
@pytest.mark.parametrize("grace_s", [150])
def test_restart_in_the_grace_neither_prolongs_it_nor_refuses_the_remainder(
    election: SimulatedElection, fault: str, lobby_clock_offset_s: float
) -> None:
    world = election.world
    world.hosts[0].clock_offset_s = lobby_clock_offset_s
    election.schedule_close(delay_s=10)
    devices = election.add_devices(20, rtt_ms=70)
    world.run_for(9)
    for fault_index in range(30):
        if fault_index == 10:
            if fault == "power_loss":
                start_outage(election, fault)
            else:
                election.crash_server(0)
                world.hosts[0].wipe_disk()
            end_outage(election)
            world.run_for(5)
        follower = 3 if election.find_leader() == 4 else 4
        election.crash_server(follower)
        world.run_for(2.5)
        world.hosts[follower].start()
        world.run_for(3.5)
    assert election.get_state().closed_index is not None
    wait_for_receipts(election, devices)
    finish_election(election)


def test_long_outage_and_a_cold_start_across_close_refuse_no_voter(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=60)
    start_outage(election, "kill")
    devices = election.add_devices(70, spread_s=20)
    election.world.run_for(69)
    start_outage(election, "power_loss")
    election.world.run_for(1)
    end_outage(election)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)


def test_slow_clocks_of_a_minority_admit_no_late_voter(election: SimulatedElection) -> None:
    for host in election.world.hosts[:2]:
        host.clock_offset_s = -200
    election.schedule_close(delay_s=5)
    devices = election.add_devices(12)
    election.world.run_for(6)
    late_devices = election.add_devices(30)
    wait_for_receipts(election, devices)
    finish_election(election)
    assert {device.result.outcome for device in late_devices} == {Outcome.CLOSED}


def test_voters_are_counted_despite_false_complaints(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch
) -> None:
    confirm_set = Member.confirm_set

    def complain_falsely(member: Member, proposal: Proposal) -> ClusterReply:
        if member.seat.position == proposal.positions[0]:
            return Complaint(proposal.cluster_id)
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", complain_falsely)
    election.schedule_close(delay_s=5)
    election.add_devices(3, vanish_at=2 / 8)  # Without spare members, one complaint dissolves.
    devices = election.add_devices(15)
    wait_for_receipts_or_deposits(election, devices)
    finish_election(election)


def test_voters_are_counted_beside_fifteen_invalid_dealers_at_the_close(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch
) -> None:
    confirm_set = Member.confirm_set

    def complain_of_dealers(member: Member, proposal: Proposal) -> ClusterReply:
        roster = election.privacy.clusters[proposal.cluster_id].roster
        if any(item.header.voter_index < 15 for item in roster.members):
            return Complaint(proposal.cluster_id)
        return confirm_set(member, proposal)

    monkeypatch.setattr(Member, "confirm_set", complain_of_dealers)
    election.schedule_close(delay_s=5)
    election.add_devices(15, behavior="bad_shares")
    assert_counted(election, election.add_devices(36), timeout_s=10)


@pytest.mark.parametrize("grace_s", [60])
def test_voter_who_invents_clusters_delays_neither_receipts_nor_close_without_bound(
    election: SimulatedElection,
) -> None:
    hello = election.create_hello(-1, response_time_ms=60_000)

    def send_hello() -> None:
        socket = DeviceSocket(election.rng.choice(election.world.hosts), lambda *_: None)
        socket.deliver_to_server(encode(replace(hello, cluster_id=election.rng.randbytes(32))))

    for delay_s in range(200):
        election.world.schedule(delay_s, send_hello)
    election.schedule_close(delay_s=5)
    wait_for_receipts(election, election.add_devices(12), timeout_s=5 + 50)
    election.wait_until(
        lambda: election.get_state().counts, election.close_s + 153 - election.world.now_s, "result"
    )


@pytest.mark.parametrize(("dropout_count", "malicious_count"), [(9, 0), (30, 3)])
@pytest.mark.parametrize("grace_s", [20])
def test_ordinary_traffic_has_its_result_within_thirty_seconds(
    election: SimulatedElection, dropout_count: int, malicious_count: int
) -> None:
    election.schedule_close(delay_s=8)
    for index in range(dropout_count):
        election.add_devices(1, spread_s=6, vanish_at=index % 8 / 8)
    election.add_devices(malicious_count, spread_s=6, behavior="bad_shares")
    devices = election.add_devices(300 - dropout_count - malicious_count, spread_s=6)
    election.wait_until(lambda: election.get_state().counts, 8 + 30, "result")
    wait_for_receipts(election, devices)
    finish_election(election)
