"""Routes to a server that the leader lists as lagging. Times are virtual."""

from collections import Counter

import pytest

from ruvera.consensus.replica import Replica
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.liveness import Pong
from ruvera.node.lobby.messages import StartCluster, WithdrawTicket
from ruvera.node.routing import Envelope
from ruvera.serialization import encode
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.gateways import restrict_gateways
from tests.simulation.harness.observers import record_messages


def list_followers(election):
    return [host.index for host in election.world.hosts if host.index != election.find_leader()]


def send_withdrawals(election, sender, receiver):
    """Send 10 routable messages a second for 10 s, and probe the link throughout."""
    context = election.world.hosts[sender].program.context
    for _ in range(100):
        context.liveness.probe_server(receiver)
        context.runtime.send(receiver, WithdrawTicket(0, bytes(32)))
        election.world.run_for(0.1)


@pytest.mark.parametrize("grace_s", [45])
def test_last_cluster_counts_a_gateway_with_a_broken_link_to_its_lagging_coordinator(election):
    world, starts = election.world, record_messages(election, StartCluster)
    requests = record_messages(election, ForwardRequest)
    election.schedule_close(delay_s=14)
    world.run_for(1)
    for host in world.hosts:
        host.extra_fsync_s = 1.0
    world.run_for(5)
    with restrict_gateways(election, list_followers(election)):
        devices = election.add_devices(30, rtt_ms=40)
        world.run_until(lambda: starts, 60, 0.001)
    _, coordinator, start = starts[0]
    counts = Counter(ticket.gateway for ticket in start.tickets)
    gateway = min(set(counts) - {coordinator}, key=counts.get)
    assert election.find_leader() not in (gateway, coordinator)
    # The roster still crosses the link, but the deals do not.
    world.run_until(lambda: gateway in {item[1] for item in requests}, 5, 0.001)
    world.block_links([gateway], [coordinator])
    world.block_links([coordinator], [gateway])
    wait_for_receipts(election, devices)
    world.heal_partitions()
    finish_election(election)


def test_broken_link_to_a_lagging_server_is_bypassed_without_the_leader(election, monkeypatch):
    sender, receiver, *relays = list_followers(election)
    monkeypatch.setattr(Replica, "lagging_servers", (receiver,))
    election.world.block_links([sender], [receiver])
    envelopes = record_messages(election, Envelope)
    send_withdrawals(election, sender, receiver)
    hops = {(source, target) for source, target, item in envelopes if item.destination == receiver}
    first_hops = {(sender, server) for server in (receiver, *relays)}
    assert hops == first_hops | {(relay, receiver) for relay in relays}


def test_messages_to_an_overloaded_server_stay_on_the_direct_link(election, monkeypatch):
    world, (sender, receiver, *_) = election.world, list_followers(election)
    monkeypatch.setattr(Replica, "lagging_servers", (receiver,))
    runtime = world.hosts[sender].runtime

    def delay_pong(source, target, message):
        if (source, target) != (receiver, sender) or not isinstance(message, Pong):
            return True
        runtime.schedule(2.5, runtime.handle_message, receiver, "pong", encode(message))
        return False

    world.message_filters.append(delay_pong)
    envelopes = record_messages(election, Envelope)
    send_withdrawals(election, sender, receiver)
    assert {target for _, target, item in envelopes if item.destination == receiver} == {receiver}


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="K280: the random relay may also have a broken link to the lagging destination",
)
def test_messages_to_a_lagging_server_avoid_a_relay_with_a_broken_link(election, monkeypatch):
    sender, receiver, disconnected_relay, connected_relay = list_followers(election)
    monkeypatch.setattr(Replica, "lagging_servers", (receiver,))
    election.world.block_links([sender, disconnected_relay], [receiver])
    # Both servers detect their broken links before the deliveries are counted.
    send_withdrawals(election, disconnected_relay, receiver)
    send_withdrawals(election, sender, receiver)
    envelopes, origins = record_messages(election, Envelope), []
    handlers = election.world.hosts[receiver].program.context.runtime._handlers
    monkeypatch.setitem(handlers, WithdrawTicket, lambda origin, _: origins.append(origin))
    send_withdrawals(election, sender, receiver)
    election.world.run_for(5)
    assert origins and (connected_relay, receiver) in {item[:2] for item in envelopes}
    if len(origins) < 100:
        pytest.fail(f"{len(origins)} of 100 messages arrived, although a working relay exists")
