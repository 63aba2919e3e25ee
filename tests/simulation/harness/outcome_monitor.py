"""Judges every outcome that a voter was told, not only each device's last one."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from ruvera.client.state_store import StateStore
from ruvera.election.entries import SubtotalCommitted
from ruvera.protocol import frames
from ruvera.protocol.outcome import CastResult
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import World


class Deal(NamedTuple):
    """A device's ballot entered a cluster."""

    time_s: float
    voter_index: int
    cluster_id: bytes


class OutcomeMonitor:
    """A device is identified by its state store."""

    def __init__(self, world: World) -> None:
        self.deals: list[Deal] = []
        self._world = world
        self._dealt_clusters: defaultdict[int, set[bytes]] = defaultdict(set)
        # By voter index and cluster ID: why and when the voter was told "not saved".
        self._denials: dict[tuple[int, bytes], tuple[str, float]] = {}

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        """Record each deal."""
        if isinstance(frame, frames.Deal):
            voter_index = socket.hello.join.header.voter_index
            self._dealt_clusters[id(socket.state_store)].add(frame.cluster_id)
            self.deals.append(Deal(self._world.now_s, voter_index, frame.cluster_id))

    def record_result(self, voter_index: int, store: StateStore, result: CastResult) -> None:
        """Record that "not saved" denies each ballot that the device has dealt so far."""
        if "not saved" in result.message:
            for cluster_id in self._dealt_clusters[id(store)]:
                self._denials.setdefault(
                    (voter_index, cluster_id), (result.reason, self._world.now_s)
                )

    def check_denials(
        self,
        entries: Iterable[SubtotalCommitted],
        is_reversible: Callable[[int, bytes, float], bool],
    ) -> None:
        """Require that `entries` has no denied ballot, unless its denial `is_reversible`."""
        for subtotal in (entry.subtotal for entry in entries):
            for voter in subtotal.voter_indexes:
                reason, time_s = self._denials.get((voter, subtotal.cluster_id), ("", 0))
                if reason and not is_reversible(voter, subtotal.cluster_id, time_s):
                    raise ViolationError("outcome", f"counted voter {voter} was told {reason!r}")
