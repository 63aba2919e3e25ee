"""The state that the roles of one replica share."""

import logging
from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from ruvera.consensus.authentication import PeerKeys
from ruvera.consensus.clock import ActiveClock
from ruvera.consensus.disk_monitor import DiskMonitor
from ruvera.consensus.incarnations import compute_rejoin_digest
from ruvera.consensus.log import Log, StateMachine, get_rank
from ruvera.consensus.messages import (
    NONCE_SIZE,
    Acknowledgement,
    AcknowledgementBatch,
    Append,
    ElectionKind,
)
from ruvera.consensus.store import LedgerStore, Metadata
from ruvera.consensus.suspicion import Suspicions
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, compute_checkpoint_digest, is_valid_checkpoint
from ruvera.election.manifest import Manifest
from ruvera.runtime import Runtime, Storage

logger = logging.getLogger(__name__)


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
        self.signing_key = signing_key
        self.peer_keys = PeerKeys(manifest, signing_key)
        self.server_index = runtime.server_index
        self.peers = tuple(i for i in range(manifest.server_count) if i != self.server_index)
        self.clock = ActiveClock(runtime)
        self.store = LedgerStore(storage)
        self.log = Log(manifest, self.store, machine)
        self.disk_monitor = DiskMonitor(self.store, self.clock, self._write_metadata)
        self.suspicions = Suspicions(self.clock, manifest.fault_limit)
        # False until the stored log is loaded, and again once the process is about to stop.
        self.is_running = False
        self.nonce = runtime.rng.randbytes(NONCE_SIZE)
        metadata = self.store.read_metadata(manifest)
        self.term = metadata.term
        self.has_data = metadata.has_data
        self.has_recovery_consent = metadata.has_recovery_consent
        # Whether this incarnation durably holds its own committed Rejoined entry.
        self.is_member = False
        # The kind of election in which this incarnation voted for the leader of `term`.
        self.vote_kind: ElectionKind | None = None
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
        # The maximum of `round_entry_count`, which decays with each round.
        self.peak_round_entry_count = 0.0
        # Submitted payloads that leave with the next acknowledgement.
        self.deferred_payloads: list[bytes] = []
        self.term_listeners: list[Callable[[], None]] = []
        self._invalid_checkpoint: Checkpoint | None = None
        self._is_rejoin_committed = False

    @property
    def term_owner(self) -> int:
        """The only server that may lead the current term."""
        return self.term % self.manifest.server_count

    @property
    def may_acknowledge(self) -> bool:
        """Whether this is a member, or a voter in the cold start or recovery of this term."""
        return self.is_member or self.vote_kind in (ElectionKind.COLD_START, ElectionKind.RECOVERY)

    def get_region(self, server: int) -> int:
        """Return the region of `server`."""
        return self.manifest.servers[server].region

    def observe_term(self, term: int) -> None:
        """Advance to `term` if it is later than the current one."""
        if term <= self.term:
            return
        self.term = term
        self.has_leader, self.vote_kind = False, None
        self.matched_size = self.log.committed_size
        self._write_metadata()
        for listener in self.term_listeners:
            listener()

    def record_leader_contact(self) -> None:
        """Record that this server sent or accepted an Append of the current term."""
        self.has_leader = True
        self.last_append_s = self.clock.get_time_s()
        self.last_append_monotonic_s = self.runtime.get_monotonic_s()

    def suspect_leader(self, reason: str) -> None:
        """Stop following the owner of the current term, and refuse it votes, for a while."""
        if self.term_owner != self.server_index:
            logger.warning("server %d is suspected as the leader: %s", self.term_owner, reason)
            self.suspicions.add_server(self.term_owner)
            self.has_leader = False

    def check_announced_checkpoint(self, checkpoint: Checkpoint) -> bool:
        """Return whether a majority signed `checkpoint`, and suspect its leader otherwise."""
        if checkpoint is self._invalid_checkpoint:
            return False
        if is_valid_checkpoint(self.manifest, checkpoint):
            return True
        self._invalid_checkpoint = checkpoint
        if checkpoint.term % self.manifest.server_count == self.term_owner:
            self.suspect_leader(f"no majority signed its checkpoint of size {checkpoint.size}")
        return False

    def verify_latest_checkpoint(self) -> Checkpoint | None:
        """Verify the current checkpoint if necessary, and return the latest valid one."""
        log = self.log
        is_verified = log.checkpoint is log.verified_checkpoint
        if log.checkpoint and not is_verified and self.check_announced_checkpoint(log.checkpoint):
            log.mark_verified(log.checkpoint)
        return log.verified_checkpoint

    def sign_rejoin(self, previous_nonce: bytes) -> bytes | None:
        """Sign this incarnation's Rejoined entry, unless it has one. It never rejoins twice."""
        if self._is_rejoin_committed or previous_nonce == self.nonce:
            return None
        digest = compute_rejoin_digest(self.manifest, self.server_index, self.nonce, previous_nonce)
        return self.signing_key.sign(digest)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every earlier write is durable, unless the term has changed."""
        term = self.term
        self.store.call_when_durable(lambda: callback() if self.term == term else None)

    def acknowledge_append(self, receiver: int, append: Append) -> None:
        """After fsync, send `receiver` this server's signature at the size that `append` names."""
        self.call_when_durable(lambda: self._send_acknowledgement(receiver, append))

    def commit(self, checkpoint: Checkpoint, *, is_verified: bool) -> None:
        """Commit up to `checkpoint`, and become a member if it covers this incarnation."""
        if self.log.is_on_losing_branch and get_rank(checkpoint) < get_rank(
            self.log.rival_checkpoint
        ):
            return
        self.log.commit(checkpoint, is_verified=is_verified)
        incarnations = self.log.incarnations
        if (
            not self._is_rejoin_committed
            and incarnations.is_current(self.server_index, self.nonce)
            and incarnations.get_rejoin_index(self.server_index) < checkpoint.size
        ):
            self._is_rejoin_committed = self.has_data = True
            self.has_recovery_consent = False
            self._write_metadata()
            self.store.call_when_durable(self._become_member)

    def _become_member(self) -> None:
        self.is_member = True
        logger.info("rejoined in term %d with %d entries", self.term, self.log.committed_size)

    def _send_acknowledgement(self, receiver: int, append: Append) -> None:
        size, signature = append.size, None
        # As in Raft, entries of earlier terms commit only under an entry of the current one.
        if size > append.committed_size and self.log.get_last_term(size) == self.term:
            root = self.log.get_root(size)
            digest = compute_checkpoint_digest(self.manifest.digest, self.term, size, root)
            signature = self.signing_key.sign(digest)
        item = Acknowledgement(
            server=self.server_index,
            nonce=self.nonce,
            is_member=self.is_member,
            has_slow_disk=self.disk_monitor.is_slow,
            sent_at_s=append.sent_at_s,
            size=size,
            signature=signature,
        )
        item = replace(item, mac=self.peer_keys.compute_mac(self.term_owner, self.term, item))
        payloads, self.deferred_payloads = tuple(self.deferred_payloads), []
        self.runtime.send(receiver, AcknowledgementBatch(self.term, (item,), payloads))

    def _write_metadata(self) -> None:
        self.store.write_metadata(
            Metadata(self.manifest.digest, self.term, self.has_data, self.has_recovery_consent)
        )
