"""Scenario steps that leave deposits on gateways."""

from ruvera.node.lobby.messages import SubmitTickets
from tests.simulation.harness.election import RESERVE_SIZE
from tests.simulation.harness.gateways import limit_capacity, restrict_gateways
from tests.simulation.harness.observers import record_messages


def add_leaving_devices(election, count, gateways):
    """Return members who find no cluster, send their deposits to `gateways`, and leave."""
    record_messages(election, SubmitTickets, should_drop=lambda _: True)
    with restrict_gateways(election, gateways):
        devices = election.add_devices(count, spread_s=1, rtt_ms=70, leave_after_s=12)
        election.wait_for_devices(devices)
    return devices


def list_unrecorded_voters(election, devices):
    voters = (device.row.voter_index for device in devices)
    return [voter for voter in voters if not election.get_state().has_deposit(voter)]


def select_gateway(election):
    return (election.find_leader() + 1) % len(election.world.hosts)


def hold_deposits(election, monkeypatch, count, gateways):
    """Return members whose deposits wait on congested `gateways`."""
    limit_capacity(election, monkeypatch, voters_per_s=0)
    for node in election.list_honest_nodes():
        node.gateway.load.event_loop_lag_s = 0.1
        monkeypatch.setattr(node.gateway._scheduler._balancer, "query_peer", lambda: None)
    devices = add_leaving_devices(election, count, gateways)
    election.world.run_for(25)
    assert len(list_unrecorded_voters(election, devices)) == count
    return devices


def assert_all_counted(election, devices):
    election.wait_until(lambda: election.get_state().counts, 500, "result")
    assert election.get_state().ballot_count == RESERVE_SIZE + len(devices)
