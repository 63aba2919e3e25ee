"""Faults shortly before close, when a voter of a failed cluster has little time to retry."""

import pytest

from ruvera.election.entries import ClusterAborted
from ruvera.node.messages import StartCluster
from ruvera.serialization import Record
from tests.simulation.election import SimulatedElection
from tests.simulation.final_checks import finish_election, wait_for_receipts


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


def test_eight_dealers_of_invalid_shares_do_not_exhaust_the_drain(
    election: SimulatedElection,
) -> None:
    election.schedule_close(delay_s=5)
    election.add_devices(8, behavior="bad_shares")
    wait_for_receipts(election, election.add_devices(24))
    aborts = [item for _, item, _ in election.ledger.entries if isinstance(item, ClusterAborted)]
    assert len(aborts[0].reported_voters) > 1
    finish_election(election)
