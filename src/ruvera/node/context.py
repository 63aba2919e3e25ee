"""The dependencies that every service of a tally server shares."""

from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

from ruvera.consensus.replica import Replica
from ruvera.crypto.group import Point
from ruvera.election.electorate import Electorate
from ruvera.election.entries import (
    Entry,
    SubtotalCommitted,
    decode_entry,
    decode_verdict,
    get_attested_entry,
)
from ruvera.election.identity import ServerIdentity
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.ledger.machine import ElectionMachine
from ruvera.ledger.state import ElectionState
from ruvera.node.connectivity import ConnectivityMonitor
from ruvera.node.liveness import LivenessMonitor
from ruvera.node.reserve_prover import ReserveProver
from ruvera.node.server_loads import ServerLoads
from ruvera.protocol.frames import Join, JoinHeader
from ruvera.protocol.join import verify_header
from ruvera.runtime import Runtime, Storage

MAX_VERIFIED_HEADER_COUNT = 1024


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
    liveness: LivenessMonitor
    connectivity: ConnectivityMonitor
    reserve: ReserveProver
    # The latest joins that this server verified as a gateway, and need not verify as an attester.
    verified_joins: OrderedDict[Join, Point] = field(default_factory=OrderedDict)
    # The numbers of the exclusive deposits that may be lost. Only DepositCopier modifies it.
    missing_reserve_numbers: set[int] = field(default_factory=set)
    # The join ID of the latest headers whose signature this server verified, with the key.
    _join_ids: OrderedDict[tuple[JoinHeader, bytes], bytes] = field(default_factory=OrderedDict)

    @property
    def state(self) -> ElectionState:
        """The election state after the committed entries."""
        return self.machine.committed

    @property
    def loads(self) -> ServerLoads:
        """The CPU load of the servers."""
        return self.liveness.loads

    @property
    def electorate(self) -> Electorate:
        """The voters' keys after the committed amendments."""
        return Electorate(self.roll, self.state.amendments)

    @property
    def is_voting_live(self) -> bool:
        """Whether the ledger is live, and voting waits for neither a recovery nor the officer."""
        return self.replica.is_live and not self.state.is_voting_paused

    @property
    def may_count_ballots(self) -> bool:
        """Whether the ledger cannot have lost the revocation of an open cluster's member."""
        return not self.state.is_voting_paused and not self.state.is_officer_waived

    def count_usable_reserve(self) -> int:
        """Return the exclusive deposits of unreserved voters, without those that may be lost.

        A mirror can restore the entries of deposits whose shares no disk has. The ledger counts
        them until the trustees report them as unusable, which may be after the close.
        """
        pending = self.state.deposits.pending
        missing_count = sum(
            pending.get_deposit(x) is not None for x in self.missing_reserve_numbers
        )
        return max(0, pending.unreserved_exclusive_count - missing_count)

    def verify_header(self, header: JoinHeader, voter_key: bytes) -> bytes:
        """Verify that `voter_key` signed `header`, and return the join ID.

        A server that is the join's gateway, lobby, coordinator or attester does so only once.
        """
        if (join_id := self._join_ids.get((header, voter_key))) is None:
            join_id = verify_header(self.manifest, header, voter_key)
            self.add_verified_header(header, voter_key, join_id)
        return join_id

    def add_verified_header(self, header: JoinHeader, voter_key: bytes, join_id: bytes) -> None:
        """Record that a process of this server has verified the signature of `header`."""
        self._join_ids[header, voter_key] = join_id
        if len(self._join_ids) > MAX_VERIFIED_HEADER_COUNT:
            self._join_ids.popitem(last=False)

    def select_verified_joins(self, joins: Iterable[Join]) -> dict[Join, Point]:
        """Return the part of `verified_joins` that a job for `joins` needs."""
        return {join: point for join in joins if (point := self.verified_joins.get(join))}

    def read_subtotal_entry(self, ledger_index: int | None) -> SubtotalCommitted | None:
        """Return the entry at `ledger_index` if it is a committed and accepted subtotal."""
        entry = self._read_accepted_entry(ledger_index)
        return entry if isinstance(entry, SubtotalCommitted) else None

    def read_attested_entry(self, ledger_index: int | None) -> SubtotalCommitted | None:
        """Like `read_subtotal_entry`, but also return the subtotal that a PagePrepared stores."""
        return get_attested_entry(self._read_accepted_entry(ledger_index))

    def _read_accepted_entry(self, ledger_index: int | None) -> Entry | None:
        if ledger_index is None or ledger_index >= self.replica.committed_size:
            return None
        ((payload, verdict),) = self.replica.read_entries(ledger_index, 1)
        return decode_entry(payload) if decode_verdict(verdict).is_accepted else None
