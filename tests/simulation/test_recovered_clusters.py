"""A recovery aborts each open cluster, which may have a member whose revocation it dropped."""

import pytest

from ruvera.election.entries import encode_entry
from ruvera.node.context import NodeContext
from ruvera.node.coordinator.messages import ForwardReply
from ruvera.protocol.frames import Confirm, Deal, Release, decode_device_frame
from tests.simulation.harness.observers import record_frames, record_messages
from tests.simulation.harness.scenarios import assert_counted, recover_quorum
from tests.support.ledgers import create_resumption

pytestmark = [
    pytest.mark.parametrize("server_count", [8]),
]


def recover_with_open_cluster(election, frame_type):
    """Return the devices of a cluster whose `frame_type` replies were lost before a recovery."""

    def should_drop(reply):
        is_match = isinstance(decode_device_frame(reply.frame), frame_type)
        return is_match and not election.get_state().recoveries

    record_messages(election, ForwardReply, should_drop)
    replies = record_frames(election, frame_type)
    devices = election.add_devices(12, rtt_ms=70)
    election.wait_until(lambda: len(replies) >= 12, 30, "replies")
    election.world.run_for(1)
    recover_quorum(election)
    return devices


def resume_voting(election):
    replica = election.world.hosts[0].program.context.replica
    replica.submit(encode_entry(create_resumption(election.get_state())))


@pytest.mark.parametrize("frame_type", [Deal, Confirm, Release])
def test_members_of_an_open_cluster_are_counted_only_after_the_officer_resumes(
    election, frame_type
):
    devices = recover_with_open_cluster(election, frame_type)
    election.world.run_for(5)
    term = election.get_state().term
    election.world.run_for(200)
    assert election.get_state().term == term
    assert election.get_state().ballot_count == 0
    assert election.get_state().is_free(0)
    resume_voting(election)
    assert_counted(election, devices)


def test_released_cluster_is_aborted_so_that_the_officer_can_restore_amendments(election):
    recover_with_open_cluster(election, Release)
    election.world.run_for(5)
    assert election.get_state().is_free(0)
    assert len(election.list_exposed_voters()) == 12


def test_coordinator_that_does_not_wait_for_the_officer_counts_nothing(election, monkeypatch):
    may_count_ballots = NodeContext.may_count_ballots.fget

    def is_allowed_or_coordinator(context):
        coordinators = {item.coordinator for item in context.state.open_clusters.values()}
        return may_count_ballots(context) or context.runtime.server_index in coordinators

    monkeypatch.setattr(NodeContext, "may_count_ballots", property(is_allowed_or_coordinator))
    recover_with_open_cluster(election, Release)
    election.world.run_for(40)
    assert election.get_state().ballot_count == 0
