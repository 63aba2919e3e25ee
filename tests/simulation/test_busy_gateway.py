"""A busy gateway keeps its devices through an outage that load can explain, and in no other."""

import pytest

from ruvera.consensus.liveness import FailureDetector
from ruvera.node.gateway.availability import BUSY_OUTAGE_TOLERANCE_S
from tests.simulation.harness.gateways import RawDevice, create_open, limit_capacity
from tests.simulation.harness.loads import set_loads
from tests.simulation.harness.scenarios import select_follower


def connect_devices(election, monkeypatch, server):
    """Return an open page, an admitted cast and a queued cast on `server`."""
    devices = [
        RawDevice(election, server, frame)
        for frame in (create_open(election, 0), election.create_hello(1))
    ]
    limit_capacity(election, monkeypatch, voters_per_s=0)
    return [*devices, RawDevice(election, server, election.create_hello(2))]


def omit_server(monkeypatch, server):
    """Make the leader omit `server` from the live servers, as it does if that one lags."""
    list_live_servers = FailureDetector.list_live_servers
    monkeypatch.setattr(
        FailureDetector,
        "list_live_servers",
        lambda *arguments: tuple(x for x in list_live_servers(*arguments) if x != server),
    )


@pytest.mark.parametrize(("cpu_share", "release_s"), [(0.1, 1.5), (1.0, BUSY_OUTAGE_TOLERANCE_S)])
def test_omitted_gateway_keeps_its_devices_longer_if_it_is_busy(
    election, monkeypatch, cpu_share, release_s
):
    host = select_follower(election)
    set_loads(election, {host.index: cpu_share})
    monkeypatch.setattr(host.program.gateway._scheduler._balancer, "query_peer", lambda: None)
    monkeypatch.setattr(host.program.gateway.load, "select_referral", lambda: None)
    devices = connect_devices(election, monkeypatch, host.index)
    omit_server(monkeypatch, host.index)
    election.world.run_for(release_s - 0.5)
    assert not any(device.is_redirected for device in devices)
    election.world.run_for(1.5)
    assert all(device.is_redirected for device in devices)


@pytest.mark.parametrize("has_one_region", [False, True])
def test_busy_gateway_that_is_cut_off_releases_its_devices_within_three_seconds(
    election, monkeypatch, has_one_region
):
    host = select_follower(election)
    if has_one_region:
        connectivity = host.program.context.connectivity
        connectivity._regions = [host.region] * len(election.world.hosts)
    set_loads(election, dict.fromkeys(range(len(election.world.hosts)), 1.0))
    devices = connect_devices(election, monkeypatch, host.index)
    election.world.isolate_servers(x.index for x in election.world.hosts if x.region == host.region)
    election.world.run_for(3.1)
    assert all(device.is_redirected for device in devices)
