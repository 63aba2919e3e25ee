"""A server that ignores the tickets or rosters that it receives, which leaves no ledger entry."""

import pytest

from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from tests.simulation.harness.final_checks import wait_for_receipts_or_deposits
from tests.simulation.harness.scenarios import assert_counted

SABOTEUR = 4
SABOTAGE_COUNT = 4


@pytest.mark.parametrize("message_type", [SubmitTickets, StartCluster])
def test_voters_are_counted_although_a_server_keeps_dropping_tickets_or_rosters(
    election, message_type
):
    delayed_batches = set()  # Each is identified by the number of devices so far.

    def filter_message(_sender, receiver, message):
        if receiver != SABOTEUR or not isinstance(message, message_type):
            return True
        delayed_batches.add(len(election.devices))
        return False

    election.world.message_filters.append(filter_message)
    for _ in range(80):
        wait_for_receipts_or_deposits(election, election.add_devices(12, rtt_ms=70), timeout_s=5)
        election.world.run_for(5)
        if len(delayed_batches) == SABOTAGE_COUNT:
            break
    else:
        pytest.fail(f"server {SABOTEUR} delayed only {len(delayed_batches)} batches")
    assert_counted(election, election.devices)
