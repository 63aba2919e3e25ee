"""Deployments with more servers than the load needs, in which a few take the devices and roles."""

import pytest

from ruvera.client import voter
from ruvera.election import primaries
from ruvera.election.entries import ClusterOpened
from ruvera.node.lobby import placement
from tests.simulation.election import SimulatedElection

SERVER_COUNT = 24


@pytest.fixture
def election(monkeypatch):
    """Six servers in each region, four of which are primaries since 3f + 1 is 13."""
    monkeypatch.setattr(primaries, "PRIMARY_COUNT", 1)
    with SimulatedElection(1, SERVER_COUNT) as election:
        election.wait_until_open()
        yield election


def list_primaries(election):
    nodes = enumerate(election.list_honest_nodes())
    return {index for index, node in nodes if node.placement.is_preferred_gateway()}


def cast_ballots(election, count, **options):
    """Return the gateways, and the coordinators and holders, of `count` new ballots."""
    workers, socket_count = set(), len(election.sockets)
    election.list_honest_nodes()[-1].context.machine.subscribe(
        lambda _, entry, __: workers.update(entry.holders), ClusterOpened
    )
    devices = election.add_devices(count, 1, rtt_ms=50, **options)
    election.wait_for_devices(devices)
    assert all(device.has_receipt for device in devices)
    sockets = election.sockets[socket_count:]
    return {socket.host.index for socket in sockets if socket.hello}, workers


def list_spares(election):
    nodes = enumerate(election.list_honest_nodes())
    return {index for index, node in nodes if node.placement.is_spare()}


def test_primaries_take_all_devices_and_roles_and_change_with_the_turn(election):
    first_primaries, spares = list_primaries(election), list_spares(election)
    assert len(first_primaries) == 16 and len(spares) >= 7
    gateways, workers = cast_ballots(election, 100)
    assert gateways <= first_primaries and workers.isdisjoint(spares)
    assert len(election.sockets) == 100
    election.world.wall_time_origin_s += primaries.PRIMARY_TURN_S
    election.wait_until(lambda: spares <= list_primaries(election), 60, "the next turn begins")
    election.world.run_for(5)
    gateways, _ = cast_ballots(election, 40)
    assert gateways <= list_primaries(election)


def test_full_primaries_pass_devices_to_the_other_servers_of_their_region(election, monkeypatch):
    monkeypatch.setattr(placement, "MAX_PRIMARY_VOTER_RATE", 2.0)
    gateways, _ = cast_ballots(election, 60, region=2)
    assert gateways == set(range(2, SERVER_COUNT, 4))


def test_all_servers_take_roles_under_heavy_load(election, monkeypatch):
    monkeypatch.setattr(placement, "MAX_MEAN_PRIMARY_VOTER_RATE", 0.1)
    spares, max_rate = list_spares(election), placement.MAX_PRIMARY_VOTER_RATE
    _, workers = cast_ballots(election, 100)
    assert workers & spares
    assert election.list_honest_nodes()[2].placement.get_max_primary_voter_rate() < max_rate


def test_other_servers_take_over_from_failed_primaries(election):
    failed_servers = list_primaries(election) & set(range(2, SERVER_COUNT, 4))
    for server in failed_servers:
        election.crash_server(server)
    election.world.run_for(3)
    region = [host.program for host in election.world.hosts[2::4] if host.program]
    assert [node.placement.is_spare() for node in region] == [False, False]
    cast_ballots(election, 40, region=2)


def test_leader_keeps_no_open_pages_during_its_turn_as_a_primary(election):
    leader = election.find_leader()
    while leader not in list_primaries(election):
        election.world.wall_time_origin_s += primaries.PRIMARY_TURN_S
        election.world.run_for(5)
    gateways, _ = cast_ballots(election, 40, region=leader % 4, reading_s=2)
    assert gateways.isdisjoint(list_spares(election))
    assert {bool(item.hello) for item in election.sockets if item.host.index == leader} == {False}


def test_spare_server_is_idle_with_an_open_page_but_not_with_a_cast(election, monkeypatch):
    spare = max(list_spares(election))
    servers = election.manifest.servers[spare], None
    monkeypatch.setattr(voter, "select_first_gateways", lambda *_: servers)
    node = election.world.hosts[spare].program
    election.add_devices(1, reading_s=2)
    election.world.run_for(1.5)
    assert node.gateway.idle_count == 1 and node.context.replica._context.was_idle
    election.world.run_for(2)
    assert not node.context.replica._context.was_idle


def test_small_deployment_has_no_spare_servers_and_refuses_no_connection():
    with SimulatedElection(1, 8) as election:
        election.wait_until_open()
        assert not list_spares(election)
        limit = election.list_honest_nodes()[1].gateway.overflow_limit
        assert all(limit.admit_connection() for _ in range(1000))
