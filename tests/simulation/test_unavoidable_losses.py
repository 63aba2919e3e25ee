"""The timely voters who still stay uncounted.

See journal/bugs/k1-exposed-voters.md and its links.
"""

import pytest

from ruvera.election.entries import ClusterOpened, encode_entry
from ruvera.ledger.state import ElectionState
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.timing import ROOT_TURN_S
from ruvera.protocol.frames import Deal, Release, Roster
from tests.simulation.device_network import DeviceNetwork
from tests.simulation.outages import end_outage, start_outage
from tests.simulation.test_last_roster import bar_coordinator
from tests.simulation.test_lobby_rules import send_hello
from tests.simulation.test_ticket_claims import add_waiting_voters
from tests.support.ledgers import add_signature


def expect_loss(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def list_uncounted_voters(election, devices):
    """Run until the grace has ended, and return the voters of `devices` without a receipt."""
    election.wait_until(lambda: election.get_state().grace_ended_index, 900, "end of the grace")
    voters = [device.row.voter_index for device in devices]
    return [voter for voter in voters if election.get_state().get_receipt_index(voter) is None]


def add_voters(election, voter_count, **options):
    return election.add_devices(voter_count, rtt_ms=70, vote_again_after_s=2, **options)


@pytest.fixture
def network(election, monkeypatch):
    return DeviceNetwork(election, monkeypatch)


@expect_loss("K1: the survivors of a cluster that cannot finish or dissolve need companions")
@pytest.mark.parametrize("frame_type", [Roster, Release])
def test_survivors_of_a_cluster_that_lost_nine_of_twenty_are_counted(election, network, frame_type):
    election.schedule_close(5)
    devices = add_voters(election, 20)
    network.disconnect_devices(devices[:9], 1000, frame_type)
    assert list_uncounted_voters(election, devices[9:]) == []


@expect_loss("K2: fewer than ten voters arrive after the last cluster")
@pytest.mark.parametrize("pause_s", [30, 300])
def test_five_voters_after_a_pause_in_the_traffic_are_counted(election, pause_s):
    election.schedule_close(pause_s + 70)
    add_voters(election, 12)
    election.world.run_for(pause_s)
    assert list_uncounted_voters(election, add_voters(election, 5)) == []


@expect_loss("K3: the last roster's wait for a late member is bounded")
def test_member_who_is_offline_for_a_minute_in_the_last_cluster_is_counted(election, network):
    election.schedule_close(5)
    devices = add_voters(election, 12)
    network.disconnect_devices(devices[:1], 60, Deal)
    assert list_uncounted_voters(election, devices) == []


@expect_loss("K3: with over an hour and 500 members left, a roster waits only 2.5 s")
def test_member_who_is_offline_for_five_seconds_early_in_the_election_is_counted(election, network):
    devices = election.add_devices(12, rtt_ms=70)
    network.disconnect_devices(devices[:1], 5, Deal)
    election.wait_for_devices(devices)
    assert devices[0].has_receipt


@expect_loss("K88: no waiting cast may expire in the hold for those that have just expired")
def test_casts_that_expire_one_after_another_at_the_end_of_an_outage_are_counted(election):
    election.schedule_close(75)
    election.world.run_for(2)
    start_outage(election, "kill")
    for _ in range(19):
        election.world.run_for(3)
        add_voters(election, 1)
    election.world.run_for(225)
    end_outage(election)
    assert list_uncounted_voters(election, election.devices) == []


@pytest.mark.parametrize(
    "grace_s", [20, pytest.param(10, marks=expect_loss("K95: no time is left for a second roster"))]
)
def test_members_who_bar_every_coordinator_are_counted_in_a_short_grace(election):
    for index in range(5):
        bar_coordinator(election, index, voter_index=index)
    election.schedule_close(5)
    assert list_uncounted_voters(election, add_voters(election, 15)) == []


@expect_loss("K30: no server can check a wait that lies within an outage")
def test_wait_that_is_overstated_after_a_long_outage_strands_nobody(election):
    election.schedule_close(320)
    election.world.run_for(2)
    start_outage(election, "kill")
    election.world.run_for(255)
    end_outage(election)
    add_voters(election, 14)
    election.world.run_for(30)
    send_hello(election, 100, earlier_wait_ms=262_000)
    election.world.run_for(15)
    assert list_uncounted_voters(election, add_voters(election, 3)) == []


@expect_loss("K30: accomplices who form the reserve and leave are like any voters who leave")
def test_voters_after_a_reserve_that_has_left_are_counted(election):
    election.schedule_close(30)
    add_voters(election, 20)
    election.world.run_for(2)
    accomplices = add_voters(election, 12)
    election.world.run_for(5)
    election.silence_devices(accomplices)
    assert list_uncounted_voters(election, add_voters(election, 3)) == []


@pytest.mark.parametrize(
    "grace_s", [300, pytest.param(30, marks=expect_loss("K30: no time is left to test a report"))]
)
def test_voter_with_two_false_reports_is_counted_in_the_last_cluster(election, monkeypatch):
    monkeypatch.setattr(ElectionState, "get_report_count", lambda _, voter: 2 * (voter == 0))
    election.schedule_close(5)
    assert list_uncounted_voters(election, add_voters(election, 15)) == []


@pytest.mark.parametrize("delay_s", [0.3, 0.05])
def test_members_of_a_roster_that_another_has_overtaken_are_counted(election, delay_s):
    election.schedule_close(5)
    tickets = add_waiting_voters(election, 30)
    for coordinator, members in ((1, tickets[:20]), (2, tickets[10:])):
        # Without a claim, as for a roster that is delayed after its claim.
        message = StartCluster(election.rng.randbytes(32), members, False, may_cancel=False)
        election.world.hosts[0].runtime.send(coordinator, message)
        election.world.run_for(delay_s)
    assert list_uncounted_voters(election, election.devices) == []


@pytest.mark.parametrize(
    "needs_proof",
    [True, pytest.param(False, marks=expect_loss("K22: later clusters need no proof"))],
)
def test_voters_of_an_invented_cluster_are_counted(election, monkeypatch, needs_proof):
    if not needs_proof:
        monkeypatch.setattr("ruvera.ledger.state.PROVED_BALLOT_COUNT", 0)
    opening = ClusterOpened(bytes(32), 0, tuple(range(12)), ())
    payload = encode_entry(add_signature(election.configuration, opening, 0))
    election.world.hosts[0].program.context.replica.submit(payload)
    election.schedule_close(5)
    assert list_uncounted_voters(election, add_voters(election, 12)) == []


@pytest.mark.parametrize(
    "grace_s", [300, pytest.param(30, marks=expect_loss("K23: no root seats anyone in the grace"))]
)
def test_last_voters_are_counted_although_one_root_forms_no_roster(election, monkeypatch):
    election.schedule_close(5)
    devices = add_voters(election, 15)
    election.world.run_for(6)
    with monkeypatch.context() as patch:
        patch.setattr(Lobby, "_seat_voters", lambda *_: None)
        election.world.run_for(ROOT_TURN_S)
    assert list_uncounted_voters(election, devices) == []
