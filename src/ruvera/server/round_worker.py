"""Prototype: the rounds that this server starts run in a worker process, with unchanged stages.

The worker has the signing key, the roll, and a view of the ledger that the server sends with each
batch of events. It has no amendments, and a takeover still runs in the server.
"""

import asyncio
import pickle
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import uvloop

from ruvera.crypto.group import Point
from ruvera.crypto.signing import SigningKey
from ruvera.election.amendments import AmendmentLog
from ruvera.election.electorate import Electorate
from ruvera.election.manifest import decode_manifest, encode_manifest
from ruvera.election.roll import Roll
from ruvera.errors import VerificationError
from ruvera.node.coordinator.coordinator import Coordinator
from ruvera.node.coordinator.dealing import CollectingDeals
from ruvera.node.coordinator.messages import (
    AttachMember,
    ForwardReply,
    JoinsAttested,
    StandbyRoster,
)
from ruvera.node.coordinator.round import Round, RoundStage
from ruvera.node.evidence.messages import EvidenceStored
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.messages import StartCluster
from ruvera.node.routing import RoutedMessage
from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.protocol.collectors import DealCollector
from ruvera.protocol.frames import decode_device_frame
from ruvera.runtime import call_periodically, execute_job
from ruvera.serialization import Decoder, Record, encode
from ruvera.server.fatal import call_or_abort
from ruvera.server.garbage_collection import reduce_collection_pauses
from ruvera.server.worker_frames import FrameSplitter, build_frame
from ruvera.server.worker_setup import connect_to_server, read_frame
from ruvera.server.worker_supervisor import Worker, WorkerSupervisor, start_module

_decode_message = Decoder[Any](RoutedMessage, "message").decode


class RoundWorker(Worker):
    """Replaces the handlers of `coordinator` for the clusters in `cluster_ids`."""

    is_report_due = False

    def __init__(self, coordinator: Coordinator) -> None:
        super().__init__()
        self.cluster_ids: set[bytes] = set()
        self._coordinator, self._context = coordinator, coordinator._context
        self._events: list[tuple[Any, ...]] = []
        coordinator.delegate = self
        call_periodically(self._context.runtime, TICK_INTERVAL_S, self._handle_tick)

    def start_process(self, stdin: socket.socket) -> subprocess.Popen[bytes]:
        return start_module("ruvera.server.round_worker", stdin)

    def start_round(self, cluster_id: bytes, lobby: int, message: StartCluster) -> None:
        """Run the round of `message` in the worker."""
        context, placement = self._context, self._coordinator._placement
        self.cluster_ids.add(cluster_id)
        points = [context.verified_joins.get(ticket.join) for ticket in message.tickets]
        roles = (
            placement.select_first_holders(8),
            placement.select_nearest_servers(8, ()),
            placement.traffic.is_heavy(),
            placement.is_surging(),
            context.reserve.proof,
            context.state.election_key,
        )
        encodings = [point and point.encode() for point in points]
        self.add_event("start_round", lobby, encode(message), encodings, roles)

    def forward_message(self, sender: int, message: Record) -> None:
        """Pass a peer's `message` to the worker."""
        self.add_event("handle_message", sender, encode(message))

    def add_event(self, *event: object) -> None:
        """Call a method of RoundRunner after this loop iteration."""
        if not self._events:
            asyncio.get_running_loop().call_soon(self._send_events)
        self._events.append(event)

    def handle_frame(self, payload: bytes) -> None:
        self.cpu_s, outputs = pickle.loads(payload)
        for receiver, data in outputs:
            if receiver is None:
                self._context.replica.submit(data)
            else:
                self._context.runtime.send(receiver, _decode_message(data))

    def release_work(self, is_failure: bool) -> None:
        self.cluster_ids.clear()
        self._coordinator._may_have_orphans = True

    def _handle_tick(self) -> None:
        ended = [item for item in self.cluster_ids if not self._coordinator._is_responsible(item)]
        self.cluster_ids.difference_update(ended)
        self.add_event("handle_tick", ended)

    def _send_events(self) -> None:
        replica, (events, self._events) = self._context.replica, (self._events, [])
        view = (replica.is_live, replica.live_servers, replica.leader_index, replica.term)
        self.send_frame(build_frame(pickle.dumps((view, events))))


class RoundWorkerPool(WorkerSupervisor[RoundWorker]):
    """Keeps one RoundWorker running."""

    def start_worker(self, coordinator: Coordinator, election_directory: Path) -> None:
        """Start the worker of `coordinator`."""
        context = coordinator._context
        seed, index = context.identity.signing_key.seed, context.runtime.server_index
        settings = (encode_manifest(context.manifest), election_directory, seed, index)
        frame = build_frame(pickle.dumps(settings))
        self._supervise_workers(partial(RoundWorker, coordinator), frame, 1)


class RoundRunner:
    """The worker's rounds. It is also their runtime."""

    get_monotonic_s, get_wall_time_s = staticmethod(time.monotonic), staticmethod(time.time)

    def __init__(self, connection: socket.socket) -> None:
        data, directory, seed, self.server_index = pickle.loads(read_frame(connection))
        manifest = decode_manifest(data)
        amendments, self._verified_joins = AmendmentLog(manifest), {}
        self._connection, self._splitter = connection, FrameSplitter()
        self._loop = asyncio.get_running_loop()
        self._outputs: list[tuple[int | None, bytes]] = []
        self._rounds: dict[bytes, Round] = {}
        self._context: Any = SimpleNamespace(
            runtime=self,
            manifest=manifest,
            identity=SimpleNamespace(signing_key=SigningKey(seed)),
            electorate=Electorate(Roll.open(directory), amendments),
            state=SimpleNamespace(open_clusters={}, amendments=amendments),
            replica=SimpleNamespace(lagging_servers=(), submit=partial(self._add_output, None)),
            reserve=SimpleNamespace(),
            liveness=SimpleNamespace(probe_server=lambda _: None),
            loads=SimpleNamespace(extend_timeout_s=lambda timeout_s: timeout_s),
            may_count_ballots=True,
            select_verified_joins=lambda joins: {
                join: point for join in joins if (point := self._verified_joins.pop(join, None))
            },
        )
        self._clock = LiveClock(self._context)
        self._loop.add_reader(connection.fileno(), call_or_abort, self._read_events)
        connection.setblocking(True)
        self._write_outputs()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_s + 0.001, call_or_abort, callback)

    def run_job(self, job: Callable[[], object], on_result: Callable[[Any], None]) -> None:
        self._loop.call_soon(call_or_abort, lambda: on_result(execute_job(job)))

    def send(self, receiver: int, message: Record) -> None:
        self._add_output(receiver, encode(message))

    def broadcast(self, receivers: Iterable[int], message: Record) -> None:
        for receiver in receivers:
            self.send(receiver, message)

    def start_round(self, lobby: int, data: bytes, points: list[Any], roles: Any) -> None:
        context, message = self._context, _decode_message(data)
        holders, nearest, is_heavy, is_surging, *values = roles
        context.reserve.proof, context.state.election_key = values
        placement: Any = SimpleNamespace(
            traffic=SimpleNamespace(is_heavy=lambda: is_heavy),
            is_surging=lambda: is_surging,
            select_first_holders=lambda count: holders[:count],
            select_nearest_servers=partial(_select_servers, nearest),
            select_holders=partial(_select_servers, holders),
        )
        joins = [ticket.join for ticket in message.tickets]
        for join, point in zip(joins, points, strict=True):
            self._verified_joins[join] = point and Point.decode(point)
        deals = DealCollector(context.manifest, message.nonce, joins)
        cluster_id = deals.cluster.cluster_id
        cluster_round = Round(context, placement, self._clock, None, cluster_id, message.tickets)
        self._rounds[cluster_id] = cluster_round
        stage = CollectingDeals(cluster_round, lobby, message, deals)
        self.broadcast(stage.standbys, StandbyRoster(cluster_id, data))
        cluster_round.enter_stage(stage)

    def handle_opening(self, cluster_id: bytes, cluster: object) -> None:
        self._context.state.open_clusters[cluster_id] = cluster
        self._rounds[cluster_id].stage.advance()

    def handle_message(self, sender: int, data: bytes) -> None:
        message = _decode_message(data)
        reply: Any = isinstance(message, ForwardReply) and decode_device_frame(message.frame)
        cluster_round = self._rounds[(reply or message).cluster_id]
        if reply:
            cluster_round.handle_reply(sender, message.voter_index, reply)
        elif isinstance(message, AttachMember):
            cluster_round.attach_member(sender, message)
        elif isinstance(message, EvidenceStored) and cluster_round.replication is not None:
            cluster_round.replication.handle_acknowledgement(sender, message)
        elif isinstance(message, JoinsAttested):
            if isinstance(stage := cluster_round.stage, CollectingDeals) and stage.attestations:
                stage.attestations.add_attestation(sender, message.signature)
        if not reply:
            cluster_round.stage.advance()

    def handle_tick(self, ended_ids: list[bytes]) -> None:
        for cluster_id in ended_ids:
            cluster_round = self._rounds.pop(cluster_id)
            cluster_round.stage = RoundStage(cluster_round)
            self._context.state.open_clusters.pop(cluster_id, None)
        for cluster_round in self._rounds.values():
            cluster_round.check_timers()

    def _read_events(self) -> None:
        replica = self._context.replica
        if not (data := self._connection.recv(2**18)):
            self._loop.stop()
        for payload in self._splitter.split_frames(data):
            view, events = pickle.loads(payload)
            replica.is_live, replica.live_servers, replica.leader_index, replica.term = view
            for name, *arguments in events:
                try:
                    getattr(self, name)(*arguments)
                except VerificationError as error:
                    print(error, flush=True)

    def _add_output(self, receiver: int | None, data: bytes) -> None:
        if not self._outputs:
            self._loop.call_soon(self._write_outputs)
        self._outputs.append((receiver, data))

    def _write_outputs(self) -> None:
        outputs, self._outputs = self._outputs, []
        self._connection.sendall(build_frame(pickle.dumps((time.process_time(), outputs))))


def _select_servers(servers: list[int], count: int, excluded: Iterable[int]) -> list[int]:
    return [server for server in servers if server not in excluded][:count]


async def _run_rounds(connection: socket.socket) -> None:
    runner = RoundRunner(connection)
    reduce_collection_pauses()
    await asyncio.Event().wait()
    del runner


if __name__ == "__main__":
    uvloop.run(_run_rounds(connect_to_server()))
