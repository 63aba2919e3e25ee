"""A cluster whose deals are all late is not dissolved, since a second one only adds load (K570)."""

import pytest

from ruvera.election.entries import ClusterAborted
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol import frames
from tests.simulation.harness.final_checks import wait_for_receipts
from tests.simulation.harness.observers import list_entries, list_roster_sizes, record_frames


def delay_deals(election, delays_s):
    """Have the gateways forward their first deals after `delays_s`. Return the unused delays."""
    remaining_delays_s, delayed_frames = list(delays_s), set()

    def should_deliver(sender, receiver, message):
        if not isinstance(message, ForwardReply) or message.frame in delayed_frames:
            return True
        if not remaining_delays_s:
            return True
        assert isinstance(frames.decode_device_frame(message.frame), frames.Deal | frames.Dissolve)
        delayed_frames.add(message.frame)
        send = election.world.hosts[sender].runtime.send
        election.world.schedule(remaining_delays_s.pop(0), send, receiver, message)
        return False

    election.world.message_filters.append(should_deliver)
    return remaining_delays_s


@pytest.mark.parametrize(
    "delays_s",
    [[2.0] * 20, [1.0 + 0.15 * index for index in range(20)]],
    ids=["simultaneous", "spread"],
)
def test_cluster_with_late_deals_commits(election, delays_s):
    remaining_delays_s = delay_deals(election, delays_s)
    wait_for_receipts(election, election.add_devices(20, rtt_ms=70.0, reading_s=5), 20)
    assert remaining_delays_s == []
    assert list_roster_sizes(election) == [20]
    assert list_entries(election, ClusterAborted) == []


def test_cluster_with_prompt_deals_below_its_quorum_still_dissolves_after_two_seconds(election):
    delay_deals(election, [0.0] * 14 + [30.0] * 6)
    rosters = record_frames(election, frames.Roster)
    election.add_devices(20, rtt_ms=70.0, reading_s=5)
    election.wait_until(lambda: rosters, 10, "roster")
    election.wait_until(lambda: list_entries(election, ClusterAborted), 2.5, "dissolve")
