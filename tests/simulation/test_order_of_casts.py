"""K705: a peer cluster counts no cast that is older than the member's proven deposit."""

import pytest

from ruvera.client.voter import VoterClient
from ruvera.node.coordinator.messages import ForwardReply, JoinsAttested
from ruvera.node.coordinator.round import Round
from ruvera.protocol import frames
from ruvera.protocol.digests import compute_commitment_digest
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts
from tests.simulation.harness.observers import record_frames, record_messages

VOTER_INDEX = 900


@pytest.fixture
def blocked_frames(monkeypatch):
    """Maps a device to the type of its frames that no gateway receives."""
    frame_types, send = {}, DeviceSocket.send

    async def send_unless_blocked(socket, data):
        frame = frames.decode_device_frame(data)
        if not any(
            socket.state_store is device.store and isinstance(frame, frame_type)
            for device, frame_type in frame_types.items()
        ):
            await send(socket, data)

    monkeypatch.setattr(DeviceSocket, "send", send_unless_blocked)
    return frame_types


@pytest.fixture
def proofs(monkeypatch):
    """Maps the ID of each state store to the first proof that its member was shown."""
    proofs_by_store, initialize = {}, VoterClient.__init__

    def initialize_client(client, manifest, key, credential, store, *, on_progress, **options):
        def record_proof(progress):
            if progress.deposit_proof is not None:
                proofs_by_store.setdefault(id(store), progress.deposit_proof)
            on_progress(progress)

        initialize(client, manifest, key, credential, store, on_progress=record_proof, **options)

    monkeypatch.setattr(VoterClient, "__init__", initialize_client)
    return proofs_by_store


def add_cast(election, **options):
    return election.add_devices(1, voter_index=VOTER_INDEX, rtt_ms=70, **options)[0]


def deposit_and_leave(election):
    device = add_cast(election, leave_after_s=3)
    election.wait_for_devices([device])
    return device


def get_counted_digest(election):
    subtotals = (entry.subtotal for entry in election.ledger.subtotals)
    subtotal = next(item for item in subtotals if VOTER_INDEX in item.voter_indexes)
    return subtotal.get_commitment_digest(VOTER_INDEX)


def assert_deposit_counts(election, proofs, later_device):
    assert proofs[id(later_device.store)].is_sole_ballot
    assert not finish_election(election)
    assert get_counted_digest(election) in later_device.commitment_digests


@pytest.mark.parametrize("clock_offset_s", [0, 3600, -3600])
def test_cast_that_was_offline_gets_no_seat(election, blocked_frames, proofs, clock_offset_s):
    earlier_device = add_cast(election, clock_offset_s=clock_offset_s)
    blocked_frames[earlier_device] = object
    election.world.run_for(1)
    later_device = deposit_and_leave(election)
    blocked_frames.clear()
    election.wait_until(lambda: earlier_device.deposit_s, 30, "proof")
    election.world.run_for(5)
    wait_for_receipts(election, election.add_devices(15, rtt_ms=70))
    assert not proofs[id(earlier_device.store)].is_sole_ballot
    assert_deposit_counts(election, proofs, later_device)


@pytest.mark.parametrize("clock_step_s", [0, -25])
def test_reloaded_cast_gets_no_seat(election, proofs, clock_step_s):
    earlier_device = add_cast(election, leave_after_s=1, return_after_s=25)
    election.world.run_for(15)
    later_device = deposit_and_leave(election)
    earlier_device.wall_time_origin_s += clock_step_s
    election.wait_until(lambda: earlier_device.deposit_s, 30, "proof")
    election.world.run_for(5)
    wait_for_receipts(election, election.add_devices(15, rtt_ms=70))
    assert_deposit_counts(election, proofs, later_device)


def test_cast_that_dealt_before_its_reservation_is_left_out(election, blocked_frames, proofs):
    """The other members' own fallbacks precede the reservation too, and they stay in the set."""
    record_messages(election, JoinsAttested, should_drop=lambda _: True)
    deals = record_frames(election, frames.Deal)
    earlier_device, others = add_cast(election), election.add_devices(19, rtt_ms=70)
    blocked_frames[earlier_device] = frames.Deposit
    election.wait_until(lambda: len(deals) == 20, 5, "deals")
    later_device = deposit_and_leave(election)
    assert all(device.deposit_s for device in others)
    assert not election.get_state().open_clusters
    election.world.message_filters.pop()
    wait_for_receipts(election, others, timeout_s=5)
    assert election.ledger.subtotals[0].subtotal.cluster_id == deals[0].cluster_id
    assert_deposit_counts(election, proofs, later_device)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K930: only the coordinator orders casts"
)
def test_malicious_coordinator_counts_no_older_cast(election, blocked_frames, proofs, monkeypatch):
    monkeypatch.setattr(Round, "is_cast_superseded", lambda *_: False)
    record_messages(election, JoinsAttested, should_drop=lambda _: True)
    deals = record_frames(election, frames.Deal)
    earlier_device, _ = add_cast(election), election.add_devices(19, rtt_ms=70)
    blocked_frames[earlier_device] = frames.Deposit
    election.wait_until(lambda: len(deals) == 20, 5, "deals")
    later_device = deposit_and_leave(election)
    assert proofs[id(later_device.store)].is_sole_ballot
    election.world.message_filters.pop()
    election.world.run_for(5)
    assert not finish_election(election)
    if get_counted_digest(election) not in later_device.commitment_digests:
        pytest.fail("the older cast has replaced the proven deposit")


def test_reserved_cast_finishes_and_the_later_proof_says_so(election, blocked_frames, proofs):
    def is_deal(reply):
        return isinstance(frames.decode_device_frame(reply.frame), frames.Deal)

    record_messages(election, ForwardReply, should_drop=is_deal)
    earlier_device, _ = add_cast(election), election.add_devices(19, rtt_ms=70)
    blocked_frames[earlier_device] = frames.Deposit
    election.wait_until(lambda: election.get_state().open_clusters, 5, "reservation")
    later_device = deposit_and_leave(election)
    election.world.message_filters.pop()
    wait_for_receipts(election, [earlier_device], timeout_s=5)
    assert not proofs[id(later_device.store)].is_sole_ballot
    assert get_counted_digest(election) in earlier_device.commitment_digests


@pytest.mark.parametrize("clock_offset_s", [0, 3600, -3600])
@pytest.mark.parametrize("reading_s", [None, 2])
def test_later_cast_of_another_device_is_counted_by_peers(election, clock_offset_s, reading_s):
    deposit_and_leave(election)
    hellos = record_frames(election, frames.Hello)
    later_device = add_cast(election, clock_offset_s=clock_offset_s, reading_s=reading_s)
    election.world.run_for(5)
    commitment = compute_commitment_digest(hellos[0].join.ballot)
    wait_for_receipts(election, [later_device, *election.add_devices(15, rtt_ms=70)], timeout_s=10)
    assert get_counted_digest(election) == commitment


def test_later_cast_is_counted_by_peers_after_a_restart_of_all_servers(election):
    deposit_and_leave(election)
    for host in election.world.hosts:
        election.crash_server(host.index)
        host.start()
    election.wait_until_open()
    election.world.run_for(2)
    later_device = add_cast(election)
    election.world.run_for(5)
    wait_for_receipts(election, [later_device, *election.add_devices(15, rtt_ms=70)], timeout_s=10)
    assert get_counted_digest(election) in later_device.commitment_digests


def test_proof_of_a_repeated_choice_has_the_caveat(election, proofs):
    """K820: another device's cast, made between the two, replaces the reused deposit."""
    first_device = deposit_and_leave(election)
    election.world.run_for(3)
    second_device = add_cast(election)
    election.world.run_for(5)
    assert proofs.pop(id(first_device.store)).is_sole_ballot
    election.cast_again([first_device])
    election.wait_until(lambda: id(first_device.store) in proofs, 10, "second proof")
    election._tasks[first_device].cancel()  # The member leaves.
    election.world.run_for(3)
    wait_for_receipts(election, [second_device, *election.add_devices(15, rtt_ms=70)], timeout_s=10)
    assert get_counted_digest(election) in second_device.commitment_digests
    assert not proofs[id(first_device.store)].is_sole_ballot
