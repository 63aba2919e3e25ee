"""Messages of honest parties that arrive late, which no server may log as invalid."""

import pytest

from ruvera.election.entries import ClusterReassigned, SubtotalCommitted
from ruvera.node.coordinator.confirming import Confirming
from ruvera.node.coordinator.messages import ForwardRequest
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.protocol import frames
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.observers import list_entries, record_messages
from tests.simulation.harness.scenarios import wait_for_cluster

pytestmark = pytest.mark.parametrize("server_count", [8])


def test_successor_ignores_a_late_confirmation_of_its_predecessors_set(
    election, monkeypatch, caplog
):
    proposals, delayed_frames, deliver_to_server = [], [], DeviceSocket.deliver_to_server

    def is_later_proposal_of_predecessor(sender, receiver, message):
        if sender != coordinator or not isinstance(message, ForwardRequest):
            return False
        if not isinstance(frames.decode_server_frame(message.frame), frames.Proposal):
            return False
        if receiver != coordinator:
            proposals.append(message)
        return proposals != [message]

    def delay_frames_from_first_confirmation(socket, data):
        is_first = not delayed_frames and isinstance(
            frames.decode_device_frame(data), frames.Confirm
        )
        if is_first or (delayed_frames and delayed_frames[0][0] is socket):
            delayed_frames.append((socket, data))
        else:
            deliver_to_server(socket, data)

    election.add_devices(20, rtt_ms=400)
    cluster_id, coordinator = wait_for_cluster(election)
    election.world.message_filters.append(
        lambda *arguments: not is_later_proposal_of_predecessor(*arguments)
    )
    monkeypatch.setattr(DeviceSocket, "deliver_to_server", delay_frames_from_first_confirmation)
    election.wait_until(lambda: delayed_frames, 5, "confirmation")
    election.crash_server(coordinator)
    election.wait_until(lambda: list_entries(election, ClusterReassigned), 5, "successor")
    successor = list_entries(election, ClusterReassigned)[0].coordinator
    rounds = election.world.hosts[successor].program.coordinator.rounds
    election.wait_until(
        lambda: cluster_id in rounds and isinstance(rounds[cluster_id].stage, Confirming),
        5,
        "second set",
    )
    deliver_to_server(*delayed_frames[0])
    election.wait_until(lambda: election.get_state().ballot_count == 19, 5, "subtotal")
    assert not election.world.rejected_messages
    assert "dropped a" not in caplog.text


def test_coordinator_ignores_an_acknowledgement_after_its_cluster_has_ended(election):
    acknowledgements = record_messages(election, EvidenceStored)
    election.add_devices(20, rtt_ms=70)
    cluster_id, coordinator = wait_for_cluster(election)
    host = election.world.hosts[coordinator]

    def repeat_own_acknowledgement(*_):
        """A retry causes a second one. The round exists until the coordinator's next tick."""
        assert cluster_id in host.program.coordinator.rounds
        own_messages = [message for sender, _, message in acknowledgements if sender == coordinator]
        host.runtime.send(coordinator, own_messages[-1])

    host.program.context.machine.subscribe(repeat_own_acknowledgement, SubtotalCommitted)
    election.wait_until(lambda: not host.program.coordinator.rounds, 5, "end of the round")
    assert election.get_state().ballot_count == 20
    assert not election.world.rejected_messages
