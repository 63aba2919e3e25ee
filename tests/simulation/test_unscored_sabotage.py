"""A server that ignores the tickets or rosters that it receives, which leaves no ledger entry."""

import pytest

from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from tests.simulation.test_unavoidable_losses import expect_loss

SABOTEUR = 4
# This many dissolves suspend a coordinator.
SABOTAGE_COUNT = 4


@expect_loss("K32: a dropped ticket or roster looks like a lost message")
@pytest.mark.parametrize("message_type", [SubmitTickets, StartCluster])
def test_server_that_keeps_dropping_tickets_or_rosters_is_suspended(election, message_type):
    delayed_batches = set()  # Each is identified by the number of devices so far.

    def filter_message(_sender, receiver, message):
        if receiver != SABOTEUR or not isinstance(message, message_type):
            return True
        delayed_batches.add(len(election.devices))
        return False

    election.world.message_filters.append(filter_message)
    for _ in range(80):
        election.wait_for_devices(election.add_devices(12, rtt_ms=70))
        if len(delayed_batches) == SABOTAGE_COUNT or election.get_state().suspended_servers:
            break
    else:
        pytest.fail(f"server {SABOTEUR} delayed only {len(delayed_batches)} batches")
    assert election.get_state().suspended_servers == {SABOTEUR}
