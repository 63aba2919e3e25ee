"""The claims that hold with f malicious servers, checked at each event of an honest server."""

import logging
from collections import defaultdict
from collections.abc import Collection, Iterable
from hashlib import sha256
from math import inf

from ruvera.consensus.messages import AcknowledgementBatch, Append, RelayRequest, VoteReply
from ruvera.consensus.store import LedgerStore
from ruvera.election import entries
from ruvera.election.entries import Entry, Verdict
from ruvera.election.manifest import Manifest
from ruvera.node.node import TallyNode
from ruvera.serialization import Record
from tests.simulation.harness.device_socket import DeviceSocket, Frame
from tests.simulation.harness.ledger_monitor import (
    LedgerMonitor,
    Recovery,
    _describe_entry,
    has_evidence,
)
from tests.simulation.harness.violations import ViolationError
from tests.simulation.harness.world import Disk, World
from tests.support.malicious_archive import CertifiedBranch

logger = logging.getLogger(__name__)

# The promised 20 s, on a clock that is 2% fast.
MIN_ABORT_AGE_S = 19.5


class TrustMonitor(LedgerMonitor):
    """Adds the rules of trust between servers to the checks of `LedgerMonitor`."""

    def __init__(
        self, world: World[TallyNode], manifest: Manifest, malicious_servers: Collection[int]
    ) -> None:
        super().__init__(world, manifest)
        self._malicious_servers = set(malicious_servers)
        # The digest of each log whose last verdict an honest server has computed.
        self._judged_logs: set[bytes] = set()
        self._voters_by_term: defaultdict[int, set[int]] = defaultdict(set)
        self._commit_times_s: dict[tuple[int, bytes], float] = {}
        self._opening_times_s: dict[bytes, float] = {}
        self._closing_roots: set[bytes] = set()
        # Each server with the signature of each round that it was asked to relay.
        self._relay_requests: set[tuple[int, bytes]] = set()
        # Those that were started on a disk from before a recovery, and may halt for that.
        self.servers_with_dropped_commits: set[int] = set()
        self._dropped_commits: set[tuple[int, tuple[bytes, bytes]]] = set()
        self._surviving_size = 0  # of the longest commit on an honest disk at the last consent
        self._final_size = 0  # of the ledger at the end of the last recovery

    def attach_node(self, node: TallyNode) -> None:
        context = node.context
        if context.runtime.server_index in self._malicious_servers:
            return
        if self._has_dropped_commit(self._world.hosts[context.runtime.server_index].disk):
            self.servers_with_dropped_commits.add(context.runtime.server_index)
        append_payload, submit_payload = context.machine.append, context.replica.submit
        log_digests = [b""]

        def extend_log(index: int, pair: tuple[bytes, bytes], is_computed: bool) -> None:
            log_digests[index + 1 :] = [sha256(log_digests[index] + b"".join(pair)).digest()]
            if is_computed:
                self._judged_logs.add(log_digests[-1])
            elif log_digests[-1] not in self._judged_logs:
                description = f"no honest server computed verdict {index} after the same entries"
                raise ViolationError("verdicts", description)

        def check_append(
            payload: bytes,
            known_verdict: bytes | None = None,
            is_prevalidated: bool = False,
            get_root=None,
        ) -> bytes:
            index = context.machine.size
            # The entries under a restored snapshot were never appended.
            for restored_index in range(len(log_digests) - 1, index):
                [pair] = context.replica.read_entries(restored_index, 1)
                extend_log(restored_index, pair, is_computed=False)
            verdict = append_payload(payload, known_verdict, is_prevalidated, get_root)
            extend_log(index, (payload, verdict), is_computed=known_verdict is None)
            # A payload that does not decode reaches no listener.
            is_committed = index < context.replica._context.log.committed_size
            if is_committed and self._is_replaying_dropped(node, index, (payload, verdict)):
                self.servers_with_dropped_commits.add(context.runtime.server_index)
            return verdict

        def check_submission(payload: bytes) -> None:
            if isinstance(entries.try_decode_entry(payload), entries.DecryptionShared):
                self._check_closing_root(node)
            submit_payload(payload)

        context.machine.append, context.replica.submit = check_append, check_submission
        super().attach_node(node)

    def check_frame(self, socket: DeviceSocket, frame: Frame) -> None:
        is_honest = socket.host.index not in self._malicious_servers
        if is_honest and socket.runtime is socket.host.runtime:
            super().check_frame(socket, frame)

    @property
    def is_recovering(self) -> bool:
        """Whether commits may be dropped."""
        return bool(self.recoveries) and self.recoveries[-1].end_s == inf

    def start_recovery(self) -> None:
        """Follow the log of whichever honest server committed last, until `finish_recovery`."""
        # After an earlier recovery, a disk may hold a branch that was dropped then.
        hosts = [] if self.recoveries else self._world.hosts
        honest_hosts = [host for host in hosts if host.index not in self._malicious_servers]
        checkpoints = [LedgerStore(host.disk).read_latest_checkpoint() for host in honest_hosts]
        self._surviving_size = max((item.size for item in checkpoints if item), default=0)
        if not self.is_recovering:
            self.recoveries.append(Recovery(self._list_ended_clusters(), self._world.now_s))

    def finish_recovery(self, node: TallyNode) -> None:
        """Require from now on that the commits of `node` are final."""
        self._follow_log(node, node.context.state.size)
        self.recoveries[-1].end_s = self._world.now_s
        self._final_size, self._latest_commit_term = len(self._pairs), 0

    def check_certificates(self, branches: Iterable[CertifiedBranch]) -> None:
        """Require that no certificate, withheld or not, commits other entries than the ledger's."""
        for certificate, branch in branches:
            size = min(certificate.size, len(self._pairs))
            follows_recovery = branch.pairs[: self._final_size] == self._pairs[: self._final_size]
            is_binding = follows_recovery and not self.is_recovering
            if is_binding and branch.pairs[:size] != self._pairs[:size]:
                raise ViolationError("P1", f"a commit of term {certificate.term} was dropped")

    def _list_ended_clusters(self) -> set[bytes]:
        aborts = {
            entry.cluster_id
            for _, entry, verdict in self.entries
            if isinstance(entry, entries.ClusterAborted) and verdict.is_accepted
        }
        return aborts | {entry.subtotal.cluster_id for entry in self.subtotals}

    def _follow_log(self, node: TallyNode, size: int) -> None:
        self._dropped_commits.update(enumerate(self._pairs))
        self._pairs = node.context.replica.read_entries(0, size)
        self._dropped_commits.difference_update(enumerate(self._pairs))
        self.entries, self.subtotals = [], []
        for index, (payload, verdict) in enumerate(self._pairs):
            self._record_entry(index, payload, entries.decode_verdict(verdict))
        self.is_closed = node.context.state.closed_index is not None
        self._sizes_at_start = [0] * self._manifest.server_count
        for recovery in self.recoveries:
            recovery.kept_clusters &= self._list_ended_clusters()

    def _check_caught_up(self, server: int, action: str) -> None:
        if not self.is_recovering:
            super()._check_caught_up(server, action)

    def _record_entry(self, index: int, payload: bytes, verdict: Verdict) -> None:
        time_s = self._commit_times_s.setdefault((index, payload), self._world.now_s)
        if (entry := entries.try_decode_entry(payload)) is not None:
            self.entries.append((time_s, entry, verdict))
        if verdict.is_accepted and isinstance(entry, entries.SubtotalCommitted):
            self.subtotals.append(entry)

    def _check_commit(self, node: TallyNode, index: int, entry: Entry, verdict: Verdict) -> None:
        server = node.context.runtime.server_index
        is_excusable = server in self.servers_with_dropped_commits or not self.is_recovering
        if is_excusable and index >= len(self._pairs):
            # The dropped branch on its disk can be longer than the ledger. A snapshot publishes
            # only some entries, so this one can be the first of that branch.
            [pair] = node.context.replica.read_entries(index, 1)
            if self._is_replaying_dropped(node, index, pair):
                self.servers_with_dropped_commits.add(server)
                return
        # A payload that does not decode reaches no listener, so earlier indexes may be new too.
        first_index = min(index, len(self._pairs))
        pairs = node.context.replica.read_entries(first_index, index + 1 - first_index)
        for pair_index, pair in enumerate(pairs, first_index):
            if pair_index == len(self._pairs):
                self._log_entry(pair_index, pair)
                self._check_durable(pair_index, pair)
                self._pairs.append(pair)
                self._latest_commit_term = node.context.replica.term
                self._record_entry(pair_index, pair[0], entries.decode_verdict(pair[1]))
            elif pair != self._pairs[pair_index]:
                if not self.is_recovering and self._is_replaying_dropped(node, pair_index, pair):
                    self.servers_with_dropped_commits.add(server)
                    return
                if not self.is_recovering:
                    raise ViolationError("P1", f"committed entry {pair_index} was replaced")
                if pair_index < self._surviving_size:
                    description = (
                        f"a recovery dropped entry {pair_index} of an honest server's disk"
                    )
                    raise ViolationError("P1", description)
                self._follow_log(node, pair_index + 1)
        if verdict.is_accepted:
            self._check_accepted_entry(node, entry)

    def _has_dropped_commit(self, disk: Disk) -> bool:
        """Return whether a recovery has dropped the last entry that `disk` has as committed.

        A snapshot may cover every such entry, and publish none of them.
        """
        store = LedgerStore(disk)
        if not self._dropped_commits or not (checkpoint := store.read_latest_checkpoint()):
            return False
        index = checkpoint.size - 1
        pairs = [(record.payload, record.verdict) for record in store.read_records(index, 1)]
        is_dropped = any((index, pair) in self._dropped_commits for pair in pairs)
        return is_dropped and pairs != self._pairs[index : index + 1]

    def _is_replaying_dropped(self, node: TallyNode, index: int, pair: tuple[bytes, bytes]) -> bool:
        """Return whether `node` is loading a commit that a finished recovery has dropped."""
        return (index, pair) in self._dropped_commits and node.context.replica.is_replaying

    def _log_entry(self, index: int, pair: tuple[bytes, bytes]) -> None:
        if logger.isEnabledFor(logging.INFO):
            description = _describe_entry(entries.try_decode_entry(pair[0]))
            logger.info("entry %d: %s %s", index, description, entries.decode_verdict(pair[1]))

    def _check_accepted_entry(self, node: TallyNode, entry: Entry) -> None:
        now_s, replica = self._world.now_s, node.context.replica._context
        match entry:
            case entries.ElectionOpened():
                servers = node.context.state.confirmed_servers - self._malicious_servers
                if len(servers) < self._majority:
                    raise ViolationError("opening", f"only {servers} have honest key shares")
            case entries.ClusterOpened() | entries.ClusterReassigned():
                self._opening_times_s.setdefault(entry.cluster_id, now_s)
            case entries.ClusterAborted(dissolve_proof=None):
                if (age_s := now_s - self._opening_times_s[entry.cluster_id]) < MIN_ABORT_AGE_S:
                    raise ViolationError("censorship", f"a cluster was aborted after {age_s:.1f} s")
            case entries.SubtotalCommitted():
                self._check_attesters(entry)
            case entries.ElectionClosed():
                self.is_closed = True
                self._check_closing_root(node)
            case entries.Rejoined(server=replica.server_index) if replica.is_ready:
                if not replica.log.incarnations.is_current(entry.server, replica.nonce):
                    raise ViolationError("identity", f"server {entry.server} has two processes")

    def _check_attesters(self, entry: entries.SubtotalCommitted) -> None:
        attesters = {item.server_index for item in entry.attestations} - self._malicious_servers
        disks = [disk for index in attesters for disk in self._world.hosts[index].list_disks()]
        if not any(has_evidence(disk, entry.subtotal.cluster_id) for disk in disks):
            raise ViolationError("attestation", "no honest attester stored a subtotal's evidence")

    def _check_closing_root(self, node: TallyNode) -> None:
        state = node.context.state
        if state.closed_index is None:
            raise ViolationError("P5", "a decryption share left a server before close")
        if len(self._servers_past_close | self._malicious_servers) < self._majority:
            raise ViolationError("P5", f"closed by the clocks of {self._servers_past_close}")
        self._closing_roots.add(state.compute_closing_root())
        if len(self._closing_roots) > 1:
            raise ViolationError("closing", "honest servers decrypt two totals")

    def _check_message(self, sender: int, receiver: int, message: Record) -> bool:
        if isinstance(message, RelayRequest):
            self._relay_requests.add((receiver, message.message.signature))
        if sender in self._malicious_servers:
            return True
        host = self._world.get_endpoint(sender, receiver)
        if host.get_wall_time_s() >= self._manifest.closes_at_s:
            self._servers_past_close.add(sender)
        match message:
            case Append() if self.is_recovering:
                return True
            case Append() if (sender, message.signature) in self._relay_requests:
                return True  # A leader relays its own earlier round if a peer replays the request.
            case VoteReply() if message.vote is not None:
                self._voters_by_term[message.status.term].add(sender)
            case AcknowledgementBatch(term, (item,)) if item.server == sender and item.signature:
                leader = term % self._manifest.server_count
                voters = {leader, *self._malicious_servers, *self._voters_by_term[term]}
                if len(voters) < self._manifest.quorum:
                    raise ViolationError("authority", f"only {voters} elected leader {leader}")
        if host is self._world.hosts[sender]:
            super()._check_message(sender, receiver, message)
        return True

    def _check_payloads(self, payloads: tuple[bytes, ...]) -> None:
        """Honest servers pass on others' payloads, so `attach_node` checks only their own."""
