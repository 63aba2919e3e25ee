"""The state that the roles of one replica share, and the writes that its safety rules require."""

import logging
from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from ruvera.consensus.authentication import PeerKeys, compute_vote_digest
from ruvera.consensus.clock import ActiveClock
from ruvera.consensus.disk_monitor import DiskMonitor
from ruvera.consensus.log import Log, StateMachine
from ruvera.consensus.messages import (
    NONCE_SIZE,
    Acknowledgement,
    AcknowledgementBatch,
    Append,
    ProvedCommit,
    View,
    Vote,
    WritePending,
)
from ruvera.consensus.quorum import COLD_START_DELAY_S
from ruvera.consensus.rejoin import compute_rejoin_digest
from ruvera.consensus.safety import Prefix, Safety
from ruvera.consensus.startup.mode import StartupEvent, StartupMode, get_next_mode
from ruvera.consensus.store import LedgerStore, Metadata
from ruvera.consensus.suspicion import Suspicions
from ruvera.crypto.merkle import EMPTY_ROOT
from ruvera.crypto.signing import SigningKey
from ruvera.election.checkpoint import Checkpoint, QuorumKind, compute_checkpoint_digest
from ruvera.election.closing_record import KeyDirectoryStore
from ruvera.election.manifest import Manifest
from ruvera.runtime import Runtime, Storage

logger = logging.getLogger(__name__)

# A recovery takes COLD_START_DELAY_S, so none fits into a shorter gap between two rounds.
MAX_CONTACT_GAP_S = COLD_START_DELAY_S / 2
# A paused leader lists its old followers as live for 1.5 s, and they believe a round for 1.5 s.
STALE_REPORT_DURATION_S = 3.0


class ReplicaContext:
    """One process of a server. Only these methods change `safety`, and they store each change.

    Only server `term % server_count` may lead a term, so concurrent candidates never split the
    votes of one term.
    """

    def __init__(
        self,
        runtime: Runtime,
        storage: Storage,
        manifest: Manifest,
        signing_key: SigningKey,
        machine: StateMachine,
        key_directory: KeyDirectoryStore,
    ) -> None:
        self.runtime = runtime
        self.manifest = manifest
        self.signing_key = signing_key
        self.machine = machine
        self.peer_keys = PeerKeys(manifest, signing_key, runtime.server_index)
        self.server_index = runtime.server_index
        self.peers = tuple(i for i in range(manifest.server_count) if i != self.server_index)
        self.clock = ActiveClock(runtime)
        self.store = LedgerStore(storage)
        self._metadata = metadata = self.store.read_metadata(manifest)
        self.provenance = self.store.read_provenance()
        self.missing_commit = self.store.read_missing_commit()
        self.log = Log(manifest, self.store, machine, self.server_index)
        self.disk_monitor = DiskMonitor(
            self.store, self.clock, self._write_probe, self._announce_pending_write
        )
        self.suspicions = Suspicions(self.clock, manifest.fault_limit)
        self.nonce = runtime.rng.randbytes(NONCE_SIZE)
        self.safety = Safety(
            manifest,
            self.server_index,
            self.nonce,
            term=max(metadata.term, key_directory.read_record().voted_term),
            lock=self.log.lock,
            has_data=metadata.has_data,
            has_recovery_consent=metadata.has_recovery_consent,
            may_discard_commits=self.store.read_discard_consent(),
            is_initialized_late=self.provenance.is_initialized_late,
        )
        self.key_directory = key_directory
        self._update_required_prefix()
        self.term = self.safety.term
        self.mode = StartupMode.REPLAYING
        # The length of the prefix that is known to equal the log of `term`'s leader.
        self.matched_size = 0
        self.live_servers: tuple[int, ...] = ()
        self.lagging_servers: tuple[int, ...] = ()
        self.surge_endorsers: tuple[int, ...] = ()
        self.is_quorum_stalled = False
        # The time on `clock` of the last Append, of any term, that this server sent or accepted.
        self.last_append_s = -inf
        # The same event on the runtime's clock, which includes this process's pauses.
        self.last_append_monotonic_s = -inf
        self._last_append_term: int | None = None
        # The term of the last Append before those of `_last_append_term`.
        self._previous_append_term = 0
        # Until this time on `clock`, `live_servers` may date from before a recovery.
        self.stale_reports_expire_at_s = -inf
        self.has_leader = False
        # The number of entries in the latest batch, or 0 once all are committed.
        self.batch_entry_count = 0
        # The maximum of `batch_entry_count`, which decays with each round.
        self.peak_round_entry_count = 0.0
        # Submitted payloads that leave with the next acknowledgement.
        self.deferred_payloads: list[bytes] = []
        # Whether the last acknowledgement went to a relay.
        self.is_relayed = False
        # The CPU load that a server reports.
        self.get_load: Callable[[int], float] = lambda _server: 0.0
        self.term_listeners: list[Callable[[], None]] = []

    @property
    def is_ready(self) -> bool:
        """Whether this process is a member, and has stored and applied the commit that says so."""
        return self.mode is StartupMode.READY

    @property
    def term_owner(self) -> int:
        """The only server that may lead the current term."""
        return self.term % self.manifest.server_count

    @property
    def has_signed_close(self) -> bool:
        """Whether this server has signed a close, and its log holds that."""
        close = self.safety.required_prefix
        return close is not None and self.log.has_prefix(*close)

    def get_region(self, server: int) -> int:
        """Return the region of `server`."""
        return self.manifest.servers[server].region

    def advance_mode(self, event: StartupEvent) -> None:
        """Apply the transition of `event` to `mode`."""
        self.mode = get_next_mode(self.mode, event)

    def finish_replay(self) -> None:
        """Start to run on the log that has been loaded."""
        if self.log.checkpoint is not None:
            self.adopt_certificate(self.log.checkpoint)
        self._detect_rollback()
        self.matched_size = self.log.committed_size
        if self.safety.has_recovery_consent:
            self.advance_mode(StartupEvent.REPLAYED_WITH_CONSENT)
        else:
            self.advance_mode(StartupEvent.REPLAYED)

    def set_missing_commit(self, commit: ProvedCommit | None) -> None:
        """Store which proved `commit` this server lacks, so that no restart ends its wait."""
        self.safety.lacks_proved_commit = commit is not None
        if commit != self.missing_commit:
            self.missing_commit = commit
            self.store.write_missing_commit(commit)
            self.store.flush_writes()

    def enter_term(self, term: int) -> None:
        """Advance to `term` if it is later than the current one."""
        self.safety.enter_term(term)
        self._store_changes()

    def cast_vote(
        self, term: int, kind: QuorumKind, is_candidate_intact: bool = False
    ) -> Vote | None:
        """Enter `term` and sign a vote, which must be sent only after `persist_vote`."""
        vote = self.safety.cast_vote(term, kind, is_candidate_intact)
        if vote is None:
            return None
        self._store_changes()
        digest = compute_vote_digest(self.manifest, term, kind, vote)
        return replace(vote, signature=self.signing_key.sign(digest))

    def persist_vote(self, on_durable: Callable[[], None]) -> None:
        """Store the vote just cast in both directories at once, and then call `on_durable`.

        It is not called if the term has changed, or if another process has voted in it.
        """
        term, finish_write = self.term, self.disk_monitor.start_vote_write()
        results: list[bool] = []

        def record_result(is_stored: bool) -> None:
            results.append(is_stored)
            if len(results) == 2:
                finish_write()
                if all(results) and self.term == term:
                    on_durable()

        self.key_directory.update_record_later(lambda record: record.cast_vote(term), record_result)
        self.store.call_when_durable(lambda: record_result(True))

    def accept_view(self, view: View) -> bool:
        """Return whether to follow the leader of `view`, whose signatures are verified."""
        if view.kind is not QuorumKind.MEMBERS:
            self._update_required_prefix()
        is_accepted = self.safety.accept_view(view)
        self._store_changes()
        return is_accepted

    def adopt_certificate(self, certificate: Checkpoint) -> None:
        """Lock the verified `certificate`. `apply_commits` then applies what it commits."""
        was_member = self.safety.is_member
        self.safety.adopt_certificate(certificate, self.log)
        self._store_changes()
        if self.safety.is_member and not was_member:
            self.advance_mode(StartupEvent.REJOIN_COMMITTED)
            self.provenance = replace(
                self.provenance, has_old_data=False, is_initialized_late=False
            )
            self.store.write_provenance(self.provenance)
            self.store.call_when_durable(self._become_ready)

    def apply_commits(self) -> None:
        """Pass the newly committed entries to the state machine."""
        if self.safety.checkpoint is not None:
            self.log.commit(self.safety.checkpoint)
            self.matched_size = max(self.matched_size, self.log.committed_size)

    def record_leader_contact(self) -> None:
        """Record that this server sent or accepted an Append of the current term."""
        now_s, monotonic_s = self.clock.get_time_s(), self.runtime.get_monotonic_s()
        if self._last_append_term is not None:
            gap_s = monotonic_s - self.last_append_monotonic_s
            if self.term != self._last_append_term:
                self._previous_append_term = self._last_append_term
                # A new leader's round is old only if it waited while this process was paused.
                gap_s -= now_s - self.last_append_s
            if gap_s > MAX_CONTACT_GAP_S:
                self.stale_reports_expire_at_s = now_s + STALE_REPORT_DURATION_S
        self.has_leader, self._last_append_term = True, self.term
        self.last_append_s, self.last_append_monotonic_s = now_s, monotonic_s

    @property
    def has_recent_commit(self) -> bool:
        """Whether the current leader or the previous one has committed anything here.

        Servers that a quorum needs can elect and acknowledge each leader, and yet sign no round.
        """
        checkpoint = self.log.checkpoint
        return (checkpoint.term if checkpoint else 0) >= self._previous_append_term

    def suspect_leader(self, reason: str) -> None:
        """Stop following the owner of the current term, and refuse it votes, for a while."""
        if self.term_owner != self.server_index:
            logger.warning("server %d is suspected as the leader: %s", self.term_owner, reason)
            self.suspicions.add_server(self.term_owner)
            self.has_leader = False

    def sign_rejoin(self, previous_nonce: bytes) -> bytes | None:
        """Sign this process's Rejoined entry, unless it needs none."""
        if not self.safety.may_rejoin(previous_nonce):
            return None
        digest = compute_rejoin_digest(self.manifest, self.server_index, self.nonce, previous_nonce)
        return self.signing_key.sign(digest)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Run `callback` once every earlier write is durable, unless the term has changed."""
        term = self.term
        self.store.call_when_durable(lambda: callback() if self.term == term else None)

    def acknowledge_append(self, receiver: int, append: Append) -> None:
        """After fsync, acknowledge the merged `append`, and sign its round if that is safe."""
        statement, self.is_relayed = None, receiver != self.term_owner
        if append.round_number:
            prefix = Prefix(append.size, self.log.get_root(append.size))
            statement = self.safety.sign_round(prefix, append.certificate, self.log)
        self.call_when_durable(lambda: self._send_acknowledgement(receiver, append, statement))

    def _detect_rollback(self) -> None:
        """Compare the replayed log with the commit in the key directory, and store the result."""
        record, old, had_data = (
            self.key_directory.read_record(),
            self.provenance,
            self.safety.has_data,
        )
        commit = Prefix(record.committed_size, record.committed_root)
        missing_root = None if self.log.has_prefix(*commit) else commit.root
        if commit.root == old.missing_root:
            commit = Prefix(0, EMPTY_ROOT)
        owner = self.server_index if old.server is None else old.server
        self.safety.detect_rollback(commit, owner, self.log)
        self.provenance = replace(old, server=self.server_index, missing_root=missing_root)
        if had_data and not self.safety.has_data:
            logger.warning(
                "the data directory is a backup or a copy: it has %d entries of server %d, and "
                "this server had committed %d; it does not count in a cold start",
                self.log.size,
                owner,
                record.committed_size,
            )
            self.provenance = replace(self.provenance, has_old_data=True)
        if self.provenance != old:
            self.store.write_provenance(self.provenance)
            self._store_changes()

    def _update_required_prefix(self) -> None:
        """Another process with the same key directory may have signed a close since the start."""
        if (checkpoint := self.key_directory.read_record().certificate) is not None:
            self.safety.required_prefix = Prefix(checkpoint.size, checkpoint.root)

    def _become_ready(self) -> None:
        self.advance_mode(StartupEvent.REJOIN_STORED)
        logger.info("rejoined in term %d with %d entries", self.term, self.log.committed_size)

    def _send_acknowledgement(
        self, receiver: int, append: Append, statement: Checkpoint | None
    ) -> None:
        digest = statement and compute_checkpoint_digest(self.manifest.digest, statement)
        item = Acknowledgement(
            server=self.server_index,
            nonce=self.nonce,
            is_ready=self.is_ready,
            has_slow_disk=self.disk_monitor.is_slow,
            sent_at_s=append.sent_at_s,
            round_number=append.round_number,
            signature=self.signing_key.sign(digest) if digest else None,
        )
        item = replace(item, mac=self.peer_keys.compute_mac(self.term_owner, self.term, item))
        payloads, self.deferred_payloads = tuple(self.deferred_payloads), []
        self.runtime.send(receiver, AcknowledgementBatch(self.term, (item,), payloads))

    def _store_changes(self) -> None:
        safety = self.safety
        if safety.lock is not self.log.lock:
            self.log.set_lock(safety.lock)
        metadata = Metadata(
            self.manifest.digest, safety.term, safety.has_data, safety.has_recovery_consent
        )
        if metadata != self._metadata:
            self._metadata = metadata
            self.store.write_metadata(metadata)
        if safety.term != self.term:
            self.term, self.has_leader, self.batch_entry_count = safety.term, False, 0
            self.matched_size = self.log.committed_size
            for listener in self.term_listeners:
                listener()

    def _announce_pending_write(self) -> None:
        if self.has_leader:
            is_ready = self.is_ready and not self.disk_monitor.is_stalled
            self.runtime.send(self.term_owner, WritePending(self.term, self.nonce, is_ready))

    def _write_probe(self) -> None:
        self.store.write_metadata(self._metadata)
        self.store.flush_writes()
