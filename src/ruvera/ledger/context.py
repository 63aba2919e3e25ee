"""The state that the roles of one replica share."""

import logging
from collections.abc import Callable
from math import inf

from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, compute_checkpoint_digest
from ruvera.election.manifest import Manifest
from ruvera.ledger.clock import ActiveClock
from ruvera.ledger.log import Log, StateMachine
from ruvera.ledger.messages import Acknowledgement, AcknowledgementBatch, Append
from ruvera.ledger.store import LedgerStore, Metadata
from ruvera.runtime import Runtime, Storage

logger = logging.getLogger(__name__)

NONCE_SIZE = 16


class ReplicaContext:
    """One incarnation of a server: its term, its membership and its log.

    Only server `term % server_count` may lead a term. A term therefore has one leader even if
    servers forget their votes, and concurrent candidates never split the votes of one term.
    """

    def __init__(
        self,
        runtime: Runtime,
        storage: Storage,
        manifest: Manifest,
        signing_key: SigningKey,
        machine: StateMachine,
    ) -> None:
        self.runtime = runtime
        self.manifest = manifest
        self.server_index = runtime.server_index
        self.peers = tuple(i for i in range(manifest.server_count) if i != self.server_index)
        self.clock = ActiveClock(runtime)
        self.store = LedgerStore(storage)
        self.log = Log(self.store, machine)
        self.nonce = runtime.rng.randbytes(NONCE_SIZE)
        metadata = self.store.read_metadata(manifest)
        self.term = metadata.term
        self.has_data = metadata.has_data
        # Whether this incarnation durably holds its own committed Rejoined entry.
        self.is_member = False
        # Whether this incarnation, not yet a member, took part in the cold start of `term`.
        self.is_cold_start_voter = False
        # The length of the prefix that is known to equal the log of `term`'s leader.
        self.matched_size = 0
        self.live_servers: tuple[int, ...] = ()
        self.lagging_servers: tuple[int, ...] = ()
        # The time on `clock` of the last Append, of any term, that this server sent or accepted.
        self.last_append_s = -inf
        # The same event on the runtime's clock, which includes this process's pauses.
        self.last_append_monotonic_s = -inf
        self.has_leader = False
        # The number of entries in the latest round, as a measure of the ledger's load.
        self.round_entry_count = 0
        # Submitted payloads that leave with the next acknowledgement.
        self.deferred_payloads: list[bytes] = []
        self.term_listeners: list[Callable[[], None]] = []
        self._signing_key = signing_key
        self._is_rejoin_committed = False

    @property
    def term_owner(self) -> int:
        """The only server that may lead the current term."""
        return self.term % self.manifest.server_count

    def get_region(self, server: int) -> int:
        """Return the region of `server`."""
        return self.manifest.servers[server].region

    def observe_term(self, term: int) -> None:
        """Advance to `term` if it is later than the current one."""
        if term <= self.term:
            return
        self.term = term
        self.has_leader = self.is_cold_start_voter = False
        self.matched_size = self.log.committed_size
        self._write_metadata()
        for listener in self.term_listeners:
            listener()

    def record_leader_contact(self) -> None:
        """Record that this server sent or accepted an Append of the current term."""
        self.has_leader = True
        self.last_append_s = self.clock.get_time_s()
        self.last_append_monotonic_s = self.runtime.get_monotonic_s()

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every earlier write is durable, unless the term has changed."""
        term = self.term
        self.store.call_when_durable(lambda: callback() if self.term == term else None)

    def acknowledge_append(self, receiver: int, append: Append) -> None:
        """After fsync, send `receiver` this server's signature at the size that `append` names."""
        self.call_when_durable(lambda: self._send_acknowledgement(receiver, append))

    def commit(self, checkpoint: Checkpoint) -> None:
        """Commit up to `checkpoint`, and become a member if it covers this incarnation."""
        self.log.commit(checkpoint)
        incarnations = self.log.incarnations
        if (
            not self._is_rejoin_committed
            and incarnations.is_current(self.server_index, self.nonce)
            and incarnations.get_rejoin_index(self.server_index) < checkpoint.size
        ):
            self._is_rejoin_committed = self.has_data = True
            self._write_metadata()
            self.store.call_when_durable(self._become_member)

    def _become_member(self) -> None:
        self.is_member = True
        logger.info("rejoined in term %d with %d entries", self.term, self.log.committed_size)

    def _send_acknowledgement(self, receiver: int, append: Append) -> None:
        size, signature = append.size, b""
        if size > self.log.committed_size:
            root = self.log.get_root(size)
            digest = compute_checkpoint_digest(self.manifest.digest, self.term, size, root)
            signature = self._signing_key.sign(digest)
        item = Acknowledgement(
            self.server_index, self.nonce, self.is_member, append.sent_at_s, size, signature
        )
        payloads, self.deferred_payloads = tuple(self.deferred_payloads), []
        self.runtime.send(receiver, AcknowledgementBatch(self.term, (item,), payloads))

    def _write_metadata(self) -> None:
        self.store.write_metadata(Metadata(self.manifest.digest, self.term, self.has_data))
