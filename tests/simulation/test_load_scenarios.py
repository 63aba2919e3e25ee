"""The local clusters of busy gateways. Times are virtual."""

from itertools import repeat

import pytest

from ruvera.client import voter
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.node.lobby import placement
from ruvera.node.lobby.traffic import RATE_WINDOW_S
from ruvera.node.server_loads import ServerLoads
from ruvera.serialization import Record
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.final_checks import (
    finish_election,
    wait_for_receipts,
    wait_for_receipts_or_deposits,
)


@pytest.fixture
def local_clusters(monkeypatch: pytest.MonkeyPatch) -> None:
    """Let a test election use local clusters, at a far lower total rate."""
    monkeypatch.setattr(placement, "ROOT_TICKET_RATE", 0)


def record_forwarded_voters(election: SimulatedElection) -> set[int]:
    """Return a set that receives each voter whose frame is forwarded to another server."""
    voters = set()

    def record_reply(sender: int, receiver: int, message: Record) -> bool:
        if isinstance(message, ForwardReply) and sender != receiver:
            voters.add(message.voter_index)
        return True

    election.world.message_filters.append(record_reply)
    return voters


@pytest.mark.usefixtures("local_clusters")
@pytest.mark.parametrize("grace_s", [15])
@pytest.mark.parametrize("voter_count", [301, 314])
@pytest.mark.parametrize("server_count", [9])
def test_busy_gateway_forwards_no_frame_and_strands_no_remainder(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, voter_count: int
) -> None:
    monkeypatch.setattr(voter, "iterate_servers", lambda *_: repeat(election.manifest.servers[6]))
    forwarded_voters = record_forwarded_voters(election)
    for _ in range(voter_count):
        election.add_devices(1, rtt_ms=40)
        election.world.run_for(0.01)
    election.schedule_close(delay_s=6)
    wait_for_receipts_or_deposits(election, election.devices, timeout_s=12)
    # The gateway reaches LOCAL_TICKET_RATE at voter 140. The last 36 may be the remainder.
    assert forwarded_voters.isdisjoint(range(145, voter_count - 36))
    monkeypatch.undo()  # The receipt of a set needs other servers' agreement.
    finish_election(election)


@pytest.mark.usefixtures("local_clusters")
@pytest.mark.parametrize("close_delay_s", [1, 6])
@pytest.mark.parametrize("server_count", [9])
def test_surge_strands_no_voter(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, close_delay_s: float
) -> None:
    monkeypatch.setattr(placement.Placement, "is_surging", lambda _: True)
    forwarded_voters = record_forwarded_voters(election)
    for region in (1, 2):
        election.add_devices(250, spread_s=4, region=region, rtt_ms=70)
        election.add_devices(8, spread_s=4, region=region, vanish_at=0.25)
    election.schedule_close(delay_s=4 + close_delay_s)
    wait_for_receipts(election, [item for item in election.devices if not item.row.vanish_at])
    assert len(forwarded_voters) < 250
    finish_election(election)


@pytest.mark.usefixtures("local_clusters")
def test_gateway_is_no_longer_local_once_its_tickets_stop(election: SimulatedElection) -> None:
    roles = election.world.hosts[1].program.placement
    for _ in range(200):
        roles.select_lobby()
    assert roles.is_local
    election.world.run_for(3)
    assert not roles.is_local


@pytest.mark.parametrize(
    ("is_surging", "ticket_rate", "expected"),
    [(False, 70, True), (False, 69, False), (True, 19, True), (True, 18, False)],
)
@pytest.mark.parametrize("server_count", [8, 12])
def test_gateway_is_local_from_a_ticket_rate_that_is_lower_in_a_surge(
    election: SimulatedElection,
    monkeypatch: pytest.MonkeyPatch,
    is_surging: bool,
    ticket_rate: int,
    expected: bool,
) -> None:
    monkeypatch.setattr(placement.Placement, "is_surging", lambda _: is_surging)
    roles = election.world.hosts[1].program.placement
    for _ in range(round(ticket_rate * RATE_WINDOW_S / 2)):
        roles.select_lobby()
    assert roles.is_local is expected


@pytest.mark.parametrize("server_count", [36])
def test_surge_outlasts_a_fall_of_the_cluster_rate_only_while_the_servers_are_busy(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch
) -> None:
    roles = election.world.hosts[1].program.placement
    steps = [(5, True, False), (30, True, True), (5, True, True), (5, False, False)]
    for cluster_rate, is_busy, expected in [*steps, steps[0]]:
        roles.traffic.get_regional_cluster_rate = lambda rate=cluster_rate: rate
        monkeypatch.setattr(ServerLoads, "is_busy", is_busy)
        assert roles.is_surging() is expected


@pytest.mark.parametrize("server_count", [16])
@pytest.mark.parametrize(("is_surging", "expected"), [(False, [0, 1, 2, 3]), (True, [2, 2, 3, 3])])
def test_busiest_region_attests_for_no_other_region_in_a_surge(
    election: SimulatedElection,
    monkeypatch: pytest.MonkeyPatch,
    is_surging: bool,
    expected: list[int],
) -> None:
    monkeypatch.setattr(placement, "ROOT_TICKET_RATE", 0)  # Region 0 coordinates its own voters.
    roles = election.world.hosts[1].program.placement
    wait_for_receipts(election, election.add_devices(60, spread_s=1, region=0))
    roles.is_surging = lambda: is_surging
    assert sorted(holder % 4 for holder in roles.select_holders(4, [1])) == expected
