"""A gateway relays everything but its voters' deals. Times are virtual."""

import pytest

from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.malicious_election import MaliciousElection

MALICIOUS_SERVER = 3


@pytest.mark.parametrize("victim_count", [1, 20], ids=["subtotal", "dissolved_cluster"])
def test_voter_leaves_a_gateway_that_drops_its_deals(victim_count):
    with MaliciousElection(0, 5, [MALICIOUS_SERVER], ()) as election:
        election.wait_until_open()
        attacker, dropped_deals = election.attackers[MALICIOUS_SERVER], []
        broadcast = attacker.broadcast

        def drop_deal(receivers, message):
            is_reply = isinstance(message, ForwardReply)
            if is_reply and isinstance(frames.decode_device_frame(message.frame), frames.Deal):
                dropped_deals.append(message)
            else:
                broadcast(receivers, message)

        attacker.broadcast = drop_deal
        victims = election.add_devices(victim_count, region=MALICIOUS_SERVER)
        election.add_devices(180, spread_s=90, region=2)
        wait_for_receipts(election, victims, timeout_s=90)
        assert len({message.frame for message in dropped_deals}) == victim_count
