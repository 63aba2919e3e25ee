"""The dependencies that every service of a tally server shares."""

from dataclasses import dataclass

from ruvera.election.identity import ServerIdentity
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.replica import Replica
from ruvera.ledger.state import ElectionState
from ruvera.runtime import Runtime, Storage


@dataclass(frozen=True, slots=True)
class NodeContext:
    """One server's configuration, I/O interfaces and view of the ledger."""

    runtime: Runtime
    storage: Storage
    manifest: Manifest
    roll: Roll
    identity: ServerIdentity
    replica: Replica
    machine: ElectionMachine

    @property
    def state(self) -> ElectionState:
        """The election state after the committed entries."""
        return self.machine.committed
