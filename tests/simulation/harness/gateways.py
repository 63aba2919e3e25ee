"""Control of the simulated gateways' capacity and reachability, and raw connections to them."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

import pytest

from ruvera.node.gateway.cast import Cast
from ruvera.node.gateway.cast_scheduler import CastScheduler
from ruvera.node.gateway.gateway import Gateway
from ruvera.protocol import frames
from ruvera.protocol.reserve_proof import Claim, pack_join_keys
from ruvera.serialization import encode
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.election import SimulatedElection


class RawDevice:
    """A connection without a client. `received` holds the gateway's frames."""

    def __init__(self, election: SimulatedElection, server: int, *first_frames: Frame) -> None:
        self.received: list[Frame] = []
        self.answers_heartbeats = True
        self._world = election.world
        self._socket = DeviceSocket(election.world.hosts[server], self._observe_frame)
        for frame in first_frames:
            self.send_frame(frame)

    @property
    def is_redirected(self) -> bool:
        """Whether the gateway ended the session with RetryAfter."""
        return any(isinstance(frame, frames.RetryAfter) for frame in self.received)

    def send_frame(self, frame: Frame) -> None:
        """Deliver `frame` without delay."""
        self._socket.deliver_to_server(encode(frame))

    def _observe_frame(self, _socket: DeviceSocket, frame: Frame) -> None:
        if isinstance(frame, frames.ServerFrame):
            self.received.append(frame)
        if self.answers_heartbeats and getattr(frame, "is_reply_required", False):
            self._world.schedule(0, self.send_frame, frames.Present())


def create_open(election: SimulatedElection, voter_index: int) -> frames.Open:
    """Return the Open frame of `voter_index`."""
    roll = election.configuration.roll
    voter_key = roll.get_public_key(voter_index) if voter_index < roll.size else bytes(32)
    return frames.Open(frames.PROTOCOL_VERSION, election.manifest.digest, voter_index, voter_key)


def limit_capacity(
    election: SimulatedElection, monkeypatch: pytest.MonkeyPatch, voters_per_s: float
) -> None:
    """Let each running gateway admit its share of `voters_per_s`. Virtual time has no CPU limit."""
    world = election.world

    def limit_gateway(gateway: Gateway) -> None:
        next_admission_s = 0.0 if voters_per_s else float("inf")

        def admit_cast(cast: Cast) -> None:
            nonlocal next_admission_s
            if voters_per_s:
                interval_s = len(world.hosts) / voters_per_s
                next_admission_s = max(next_admission_s, world.now_s - interval_s) + interval_s
            CastScheduler._admit_cast(gateway._scheduler, cast)

        monkeypatch.setattr(gateway._scheduler, "_admit_cast", admit_cast)
        monkeypatch.setattr(
            gateway.load.limit, "admits_voter", lambda _: world.now_s >= next_admission_s
        )

    for node in world.list_programs():
        limit_gateway(node.gateway)


@contextmanager
def restrict_gateways(election: SimulatedElection, servers: Iterable[int]) -> Iterator[None]:
    """Drop the devices' new connections to all but `servers` for the duration of the context."""
    election.unreachable_servers = set(range(len(election.world.hosts))) - set(servers)
    yield
    election.unreachable_servers = set()


def collect_overload_proofs(election, server, hello):
    """Return the frames that `server` can build for `hello` within 3 s."""
    node, proofs = election.world.hosts[server].program, []
    join_keys, select_servers = (
        pack_join_keys([hello.join.header]),
        node.placement.select_nearest_servers,
    )
    node.context.reserve.collect_proof(join_keys, select_servers, proofs.append, Claim.OVERLOAD)
    election.world.run_for(3)
    return [frames.OverloadProven(join_keys, proof) for proof in proofs]
