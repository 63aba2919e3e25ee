"""No ballot enters the ledger outside the voting period, whatever a device or its gateway does."""

import pytest
from msgspec import structs

from ruvera.election.entries import ClusterOpened
from ruvera.node.coordinator.messages import AttestJoins, JoinsAttested
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.protocol import frames
from tests.simulation.harness.election import SimulatedElection, step_wall_clocks
from tests.simulation.harness.gateways import RawDevice
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.scenarios import add_voters
from tests.support.deposit_ballots import create_test_deposit


def set_clocks_before_opening(election):
    now_s = election.world.hosts[0].get_wall_time_s()
    step_wall_clocks(election.world, election.manifest.opens_at_s - now_s - 3600)
    election.world.run_for(10)
    assert {node.clock.period for node in election.list_honest_nodes()} == {
        frames.Period.BEFORE_OPENING
    }


def test_hello_that_claims_a_seat_is_refused(election):
    set_clocks_before_opening(election)
    hello = structs.replace(
        election.create_hello(0), cluster_id=bytes(32), deposit_kind=frames.DepositKind.EXCLUSIVE
    )
    device = RawDevice(election, 1, hello)
    election.world.run_for(5)
    assert device.received == [frames.Refused(frames.RefusalReason.NOT_OPEN)]


@pytest.mark.parametrize("is_held", [False, True])
def test_gateway_keeps_no_deposit_for_the_opening(election, monkeypatch, is_held):
    """K881: an unavailable gateway kept it, and recorded it at the opening."""
    deposit = create_test_deposit(election.configuration, election.fetch_election_key(), 0)
    set_clocks_before_opening(election)
    gateway = election.world.hosts[1].program.gateway
    monkeypatch.setattr(gateway._availability, "is_available", lambda: False)
    monkeypatch.setattr(gateway._availability, "should_hold_arrival", lambda _: is_held)
    device = RawDevice(election, 1, election.create_hello(0))
    assert device.is_redirected != is_held
    device.send_frame(deposit)
    assert device.is_redirected and not gateway._driver.backlog._is_connected


@pytest.mark.parametrize("time", ["early", "timely", "late"])
@pytest.mark.parametrize(
    ("request_type", "reply_type"), [(StoreDeposits, UploadAttested), (AttestJoins, JoinsAttested)]
)
def test_server_attests_ballots_only_in_the_voting_period(request_type, reply_type, time):
    with SimulatedElection(0, 5) as election:
        requests = record_messages(election, request_type)
        election.wait_until_open()
        add_voters(election, 20)
        election.wait_until(lambda: list_entries(election, ClusterOpened), 10, "a cluster")
        election.world.run_for(10)
        if time == "early":
            set_clocks_before_opening(election)
        elif time == "late":
            for node in election.list_honest_nodes():
                node.clock.get_remaining_grace_s = lambda: 0
        replies = record_messages(election, reply_type)
        election.world.hosts[4].runtime.broadcast(range(4), requests[0][-1])
        election.world.run_for(2)
        assert len(replies) == (4 if time == "timely" else 0)
