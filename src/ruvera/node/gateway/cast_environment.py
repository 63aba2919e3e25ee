"""The views of a server that all casts of its gateway share."""

from dataclasses import dataclass

from ruvera.node.context import NodeContext
from ruvera.node.deposits.recorder import DepositRecorder
from ruvera.node.gateway.availability import Availability
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.live_clock import LiveClock
from ruvera.node.lobby.placement import Placement


@dataclass(frozen=True, slots=True)
class CastEnvironment:
    """A cast sends nothing through these. It returns actions instead."""

    context: NodeContext
    placement: Placement
    clock: ElectionClock
    live_clock: LiveClock
    availability: Availability
    recorder: DepositRecorder
