"""Steps and checks that several scenario tests share."""

from collections.abc import Callable
from concurrent.futures import Future
from random import Random

import pytest
from msgspec.structs import replace

from ruvera.client import state_writer
from ruvera.client.state_store import MemoryStateStore
from ruvera.consensus.startup.recovery import record_recovery_consent
from ruvera.election.credentials import generate_credential
from ruvera.election.entries import ClusterAborted, ClusterOpened, encode_entry
from ruvera.node.coordinator.messages import ForwardReply, ForwardRequest
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.gateway.cast_deposit import CastDeposit
from ruvera.node.lobby.lobby import Lobby
from ruvera.node.lobby.messages import StartCluster, SubmitTickets
from ruvera.protocol import frames
from ruvera.protocol.frames import Present, Waiting, decode_device_frame, decode_server_frame
from ruvera.serialization import Record, encode
from tests.simulation.harness import misbehaviors
from tests.simulation.harness.device_socket import DeviceSocket
from tests.simulation.harness.election import SimulatedElection
from tests.simulation.harness.event_loop import VirtualEventLoop
from tests.simulation.harness.final_checks import finish_election, wait_for_receipts_or_deposits
from tests.simulation.harness.observers import record_messages
from tests.simulation.harness.outages import end_outage
from tests.support.amendments import sign_next_amendment
from tests.support.elections import ELECTION_ID
from tests.support.ledgers import add_signature, create_dissolve_proof, create_resumption

# A close within this time is awaited, since devices may have been scheduled to cast before it.
MAX_UNSKIPPED_PERIOD_S = 330
# Faults and attacks may pause the grace.
FAULTY_RESULT_TIMEOUT_S = 300
QUORUM = 5  # of eight servers
BEFORE_DEAL, BEFORE_CONFIRM, BEFORE_RELEASE = 2 / 8, 3 / 8, 5 / 8


def wait_for_cluster(election):
    """Return the ID and the coordinator of the first open cluster."""
    election.world.run_until(lambda: election.get_state().open_clusters, 10, poll_interval_s=0.005)
    [(cluster_id, cluster)] = election.get_state().open_clusters.items()
    return cluster_id, cluster.coordinator


def is_certificate(request):
    return isinstance(frames.decode_server_frame(request.frame), frames.Certificate)


def deliver_only_some_certificates(election, count):
    """Run until a coordinator has sent its 20 certificates, of which only `count` arrive."""
    certificates = []

    def should_drop(request):
        if not is_certificate(request):
            return False
        certificates.append(request)
        return count < len(certificates) <= 20

    record_messages(election, ForwardRequest, should_drop)
    election.wait_until(lambda: len(certificates) >= 20, 10, "certificates")
    election.world.run_for(0.2)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class MissedConditionError(Exception):
    """The one condition that a test is expected to miss. A failed assertion still fails it."""


def expect_missed_condition(reason):
    return pytest.mark.xfail(strict=True, raises=MissedConditionError, reason=reason)


def assert_counted(election, devices, timeout_s=300, absent_voters=()):
    """Require a receipt or a deposit within `timeout_s`, and that the result has each deposit.

    Unless all have receipts, this ends every server fault and finishes the election, which must
    count every other timely voter except `absent_voters`.
    """
    wait_for_receipts_or_deposits(election, devices, timeout_s)
    devices = [item for item in devices if item.row.behavior == "honest"]
    if voters := [
        item.row.voter_index for item in devices if item.deposit_s and not item.has_receipt
    ]:
        end_outage(election)
        remaining_s = election.close_s - election.world.now_s
        if 0 < remaining_s < MAX_UNSKIPPED_PERIOD_S:
            election.world.run_for(remaining_s)
        finish_election(election, FAULTY_RESULT_TIMEOUT_S, absent_voters)
        state = election.get_state()
        assert [voter for voter in voters if state.get_receipt_index(voter) is None] == []


def add_voters(election, voter_count, **options):
    return election.add_devices(voter_count, rtt_ms=70, vote_again_after_s=2, **options)


def join_lobby(election, voter_index, earlier_wait_ms=0):
    """Join on a connection that answers only heartbeats, and return its socket."""
    hello = replace(election.create_hello(voter_index), earlier_wait_ms=earlier_wait_ms)

    def answer_heartbeat(socket, frame):
        if isinstance(frame, Waiting) and frame.is_reply_required:
            election.world.schedule(0, socket.deliver_to_server, encode(Present()))

    socket = DeviceSocket(election.world.hosts[1], answer_heartbeat)
    socket.deliver_to_server(encode(hello))
    return socket


def reload_page(election, voter_index, duration_s):
    """Join anew every 2 s, without stating the earlier wait, and leave for 0.2 s in between."""
    for _ in range(duration_s // 2):
        socket = join_lobby(election, voter_index)
        election.world.run_for(1.8)
        socket._session.handle_disconnect()
        election.world.run_for(0.2)


def add_steady_traffic(election, voter_count, interval_s, **columns):
    devices = []
    for _ in range(voter_count):
        devices += election.add_devices(1, rtt_ms=70, **columns)
        election.world.run_for(interval_s)
    return devices


def reserve_voters(election, voters, coordinator=0):
    """Open a cluster of `voters` that has no roster, with attestations as for replayed joins."""
    opening = ClusterOpened(election.rng.randbytes(32), coordinator, tuple(voters), ())
    payload = encode_entry(add_signature(election.configuration, opening, coordinator))
    election.world.hosts[coordinator].program.context.replica.submit(payload)
    election.world.run_for(1)


def fail_reservations(election, voters, coordinators=(0, 1)):
    """For each of `coordinators`, open and dissolve a cluster that names `voters` as absent."""
    replica = election.list_honest_nodes()[0].context.replica
    for coordinator in coordinators:
        cluster_id, proof = create_dissolve_proof(election.manifest, 10, 10, election.rng)
        opening = ClusterOpened(cluster_id, coordinator, tuple(voters), ())
        replica.submit(encode_entry(add_signature(election.configuration, opening, coordinator)))
        replica.submit(encode_entry(ClusterAborted(cluster_id, proof, tuple(voters))))
        election.world.run_for(1)
    assert all(map(election.get_state().deposits.has_failed_reservation, voters))


def withhold_tickets(election, voter_count):
    """Return new devices whose gateway, server 2, submits no ticket."""
    election.world.message_filters.append(
        lambda sender, _, message: sender != 2 or not isinstance(message, SubmitTickets)
    )
    return add_voters(election, voter_count, region=2)


def get_root(election):
    return election.list_honest_nodes()[0].placement.get_root_lobby()


def add_waiting_voters(election, voter_count):
    """Return the tickets of `voter_count` voters, whom no lobby has seated for over 1 s."""
    submissions = record_messages(election, SubmitTickets, lambda _: True)
    election.add_devices(voter_count, rtt_ms=70)
    election.world.run_for(1.5)
    election.world.message_filters.pop()
    tickets = {item.voter_index: item for *_, message in submissions for item in message.tickets}
    return tuple(tickets[voter_index] for voter_index in range(voter_count))


# Each step is the nth message with a label, which the coordinator sends or is about to receive.
STEPS = [
    ("start", 1),
    ("roster", 1),
    ("deal", 15),
    ("proposal", 1),
    ("confirm", 15),
    ("certificate", 1),
    ("release", 10),
    ("evidence", 1),
    ("evidence", 3),
]


def label_message(sender: int, receiver: int, message: Record) -> tuple[str, int] | None:
    """Return the label of a message of the cluster protocol, and its coordinator."""
    match message:
        case StartCluster():
            return "start", receiver
        case ForwardRequest():
            return decode_server_frame(message.frame).__struct_config__.tag, sender
        case ForwardReply():
            return decode_device_frame(message.frame).__struct_config__.tag, receiver
        case EvidenceStored(is_complete=True):
            return "evidence", receiver
    return None


def inject_fault_at_step(
    election: SimulatedElection, step: tuple[str, int], inject_fault: Callable[[int], None]
) -> int:
    """Run until `step`, call `inject_fault(coordinator)`, and return the coordinator.

    The messages that the coordinator sends in the same instant are lost, so only some members
    get a roster, a proposal or a certificate.
    """
    world, (label, remaining_count) = election.world, step
    fault: tuple[int, float] | None = None

    def observe_message(sender: int, receiver: int, message: Record) -> bool:
        nonlocal remaining_count, fault
        if fault is not None:
            return fault != (sender, world.now_s)
        labeled = label_message(sender, receiver, message)
        if labeled and labeled[0] == label and not (remaining_count := remaining_count - 1):
            fault = labeled[1], world.now_s
            world.schedule(0, inject_fault, labeled[1])
        return True

    world.message_filters.append(observe_message)
    election.wait_until(lambda: fault, 30, f"step {step}")
    return fault[0]


class SlowStore(MemoryStateStore):
    """Each write takes `write_time_s` of virtual time. It replaces the writer's threads."""

    def __init__(self, world, monkeypatch, write_time_s):
        super().__init__()
        self._world, self._write_time_s = world, write_time_s
        self._last_end_s = self._busy_time_s = 0.0
        monkeypatch.setattr(state_writer, "start_daemon_thread", self._start_write)
        monkeypatch.setattr(state_writer, "monotonic", lambda: self._busy_time_s)
        monkeypatch.setattr(VirtualEventLoop, "call_soon_threadsafe", VirtualEventLoop.call_soon)
        monkeypatch.setattr(VirtualEventLoop, "is_closed", lambda _: False)

    def save(self, state):
        self._busy_time_s += self._write_time_s
        super().save(state)

    def _start_write(self, _name, function):
        future = Future()
        future.set_running_or_notify_cancel()
        self._last_end_s = max(self._last_end_s, self._world.now_s) + self._write_time_s
        self._world.schedule_at(self._last_end_s, lambda: future.set_result(function()))
        return future


def recover_from_backups(election, backups):
    for host, backup in zip(election.world.hosts, backups, strict=True):
        election.crash_server(host.index)
        host.restore_disk(backup)
        record_recovery_consent(host.disk, election.manifest, are_trustees_waived=True)
    election.ledger.start_recovery()
    for host in election.world.hosts:
        host.start()
    election.wait_until_open(timeout_s=60)
    node = election.list_honest_nodes()[0]
    election.ledger.finish_recovery(node)
    node.context.replica.submit(encode_entry(create_resumption(node.context.state)))


def recover_quorum(election):
    for host in election.world.hosts:
        election.crash_server(host.index)
    for host in election.world.hosts[:QUORUM]:
        record_recovery_consent(host.disk, election.manifest, are_trustees_waived=True)
        host.start()
    election.wait_until(lambda: election.get_state().recoveries, 60, "recovery")


NEW_PUBLIC_KEY = generate_credential(0, Random(0)).derive_signing_key(ELECTION_ID).public_key


def submit_amendment(election, kind, **fields):
    amendment = sign_next_amendment(election.get_state().amendments, kind, **fields)
    election.world.list_programs()[0].context.replica.submit(encode_entry(amendment))


def select_follower(election):
    """Return a host that neither leads nor shares its region."""
    return election.world.hosts[2 if election.find_leader() == 3 else 3]


def send_hello(election, gateway, hello):
    """Send `hello` on a connection that answers only heartbeats, and return its frames."""
    received_frames = []

    def answer_heartbeat(socket, frame):
        received_frames.append(frame)
        if isinstance(frame, Waiting) and frame.is_reply_required:
            election.world.schedule(0, socket.deliver_to_server, encode(Present()))

    DeviceSocket(election.world.hosts[gateway], answer_heartbeat).deliver_to_server(encode(hello))
    return received_frames


def add_second_devices(election, voters, **columns):
    return [election.add_devices(1, voter_index=voter, **columns)[0] for voter in sorted(voters)]


def list_summed_sets(election):
    clusters = election.privacy.clusters.values()
    return [cluster.certified_voters for cluster in clusters if cluster.is_sum_available]


def expose_next_cluster(election, start_devices):
    """Abort the cluster of `start_devices()` after its releases, and let its devices vanish."""
    abort_count = election.get_state().abort_count
    election.world.conditions.max_fsync_s = 0.1
    misbehaviors.abort_released_cluster(election)
    devices = start_devices()
    election.wait_until(lambda: election.get_state().abort_count > abort_count, 60, "abort")
    election.silence_devices(devices)
    election.world.run_for(15)


def seat_exposed_voters(monkeypatch):
    """Let gateways, lobbies and coordinators seat the voters whom the ledger has as exposed."""
    monkeypatch.setattr(CastDeposit, "may_take_seat", lambda *_: True)
    monkeypatch.setattr(Lobby, "_list_unavailable_voters", lambda *_: [])
    monkeypatch.setattr(
        "ruvera.node.coordinator.coordinator.compute_confirmation_quorum", lambda _: 0
    )
