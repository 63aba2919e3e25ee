"""The follower: merges a proved leader's rounds into the log, in order, and acknowledges them."""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from ruvera.consensus.authentication import (
    compute_content_digest,
    verify_append,
    verify_view_signatures,
)
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.endorsement import has_valid_mac, is_endorsed
from ruvera.consensus.errors import SupersededError
from ruvera.consensus.log import NO_VERDICT
from ruvera.consensus.messages import (
    AcknowledgementBatch,
    Append,
    CommitProofRequest,
    LogRecord,
    RejoinRequest,
    ViewRequest,
)
from ruvera.consensus.payloads import read_started_term, verify_round_size
from ruvera.election.checkpoint import Checkpoint, verify_checkpoint
from ruvera.errors import VerificationError

MAX_BUFFERED_ROUNDS = 64
PEAK_DECAY_FACTOR = 0.98


class RoundContent(NamedTuple):
    """The content `digest` of an authentic Append, and whether a MAC proved its endorsements."""

    digest: bytes
    has_valid_mac: bool


class _Round(NamedTuple):
    """An Append with a verified certificate, and the server to send the reply to."""

    sender: int
    append: Append
    is_endorsed: bool


class Follower:
    """Rounds take different relays and so arrive out of order; early ones are buffered."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self.reset_term_state()

    def reset_term_state(self) -> None:
        """Drop what was known of the previous term's leader."""
        self.leader_size = 0
        self.leader_committed_size = 0
        self._latest_round_s = -inf
        self._buffer: dict[tuple[int, int, int], _Round] = {}
        self._verified_certificate: Checkpoint | None = None

    def verify_message(self, append: Append) -> RoundContent:
        """Require a well-formed `append` of its term's owner."""
        context = self._context
        digest = compute_content_digest(context.manifest, append.certificate, append.payloads)
        content = RoundContent(digest, has_valid_mac(context, append, digest))
        if not content.has_valid_mac:
            verify_append(context.manifest, append, digest)
        verify_round_size(append.payloads)
        lists = append.live_servers, append.lagging_servers, append.surge_endorsers
        if lists != (context.live_servers, context.lagging_servers, context.surge_endorsers):
            for servers in lists:
                self._verify_server_list(servers)
        if len(append.surge_endorsers) > 2 * context.manifest.fault_limit + 1:
            raise VerificationError("a round may name at most 2f + 1 surge_endorsers")
        return content

    def handle_append(self, sender: int, append: Append, content: RoundContent) -> None:
        """Handle a verified round that `sender`, the leader or a relay, delivered."""
        context = self._context
        if not self._accept_leader(sender, append):
            return
        try:
            item = _Round(sender, append, self._verify_content(append, content))
        except VerificationError as error:
            context.suspect_leader(f"its round has an invalid certificate or endorsement: {error}")
            return
        if append.sent_at_s > self._latest_round_s:  # A replay is no sign of life.
            self._latest_round_s = append.sent_at_s
            context.record_leader_contact()
            context.live_servers = append.live_servers
            if append.payloads or append.committed_size >= append.size:
                context.batch_entry_count = len(append.payloads)
            context.peak_round_entry_count = max(
                len(append.payloads), PEAK_DECAY_FACTOR * context.peak_round_entry_count
            )
            context.lagging_servers = append.lagging_servers
            context.surge_endorsers = append.surge_endorsers
            context.is_quorum_stalled = append.is_quorum_stalled
        self.leader_size = max(self.leader_size, append.size)
        self.leader_committed_size = max(self.leader_committed_size, append.committed_size)
        self._buffer[append.previous_size, append.size, append.round_number] = item
        if len(self._buffer) > 2:
            self._discard_heartbeats()
        if len(self._buffer) > MAX_BUFFERED_ROUNDS:
            del self._buffer[min(self._buffer)]
        self.apply_buffered_rounds()

    def find_gap_end(self, first_index: int) -> tuple[int, bytes] | None:
        """Return the first size after `first_index` whose root the leader signed, and that root."""
        ends = [
            (append.previous_size, append.previous_root) for _, append, _ in self._buffer.values()
        ]
        return min((end for end in ends if end[0] > first_index), default=None)

    def merge_records(
        self,
        first_index: int,
        is_connected: bool,
        records: Sequence[LogRecord],
        is_prevalidated: bool = False,
    ) -> bool:
        """Merge an authentic slice of the leader's log, and return whether that was possible.

        `is_connected` says whether this log equals the leader's up to `first_index`.
        """
        context, log = self._context, self._context.log
        if log.is_backlogged or not self._is_following():
            return False
        if not is_connected:
            if first_index <= context.matched_size:
                self._handle_conflict()
            return False
        known_count = log.count_known_records(first_index, records) if first_index < log.size else 0
        if known_count < len(records):
            if first_index + known_count < context.matched_size:
                self._handle_conflict()
                return False
            if max(read_started_term(record.payload) for record in records) > context.term:
                context.suspect_leader("its log starts a later term than its own")
                return False
            log.truncate(first_index + known_count)
            log.append_records(records[known_count:], is_prevalidated)
            if log.incarnations.is_superseded(context.server_index, context.nonce):
                raise SupersededError(context.manifest.servers[context.server_index].name)
        context.matched_size = max(context.matched_size, first_index + len(records))
        return True

    def apply_buffered_rounds(self) -> None:
        """Merge and answer each buffered round that connects to the log, and then commit."""
        context, log = self._context, self._context.log
        for key in sorted(self._buffer):
            sender, append, is_prevalidated = self._buffer[key]
            records = [LogRecord(append.term, payload, NO_VERDICT) for payload in append.payloads]
            is_connected = log.has_prefix(append.previous_size, append.previous_root)
            if not self.merge_records(append.previous_size, is_connected, records, is_prevalidated):
                break
            del self._buffer[key]
            if append.certificate is not None:
                context.adopt_certificate(append.certificate)
            if context.server_index not in append.passive_servers or context.deferred_payloads:
                self._send_reply(sender, append)
            context.apply_commits()

    def _discard_heartbeats(self) -> None:
        """Keep only the first buffered heartbeat, which may end a running fetch, and the last.

        After a pause, each of the others would cost a fetch, and the leader an acknowledgement.
        """
        keys = sorted(key for key, item in self._buffer.items() if not item.append.payloads)
        for key in keys[1:-1]:
            del self._buffer[key]

    def _is_following(self) -> bool:
        context = self._context
        is_ignored = context.suspicions.is_ignored(context.term_owner)
        return context.safety.view is not None and not is_ignored

    def _accept_leader(self, sender: int, append: Append) -> bool:
        """Return whether to follow the signer of `append`, and enter its term if it is proved."""
        context, view = self._context, append.view
        leader = append.term % context.manifest.server_count
        # A round in this server's own name is from another of its processes.
        if leader == context.server_index or context.suspicions.is_ignored(leader):
            return False
        if append.term < context.term:
            context.runtime.send(leader, AcknowledgementBatch(context.term, ()))
            return False
        if append.term == context.term and context.safety.view is not None:
            return True
        # Another peer could replay all rounds of a past term to a server that has restarted.
        has_voted = view is not None and any(
            (vote.server, vote.nonce) == (context.server_index, context.nonce)
            for vote in view.votes
        )
        if view is None or (sender != leader and not has_voted):
            context.runtime.send(leader, ViewRequest(append.term))
            return False
        verify_view_signatures(context.manifest, view)
        if view.term != append.term or not context.accept_view(view):
            raise VerificationError(f"the votes for term {append.term} do not support its base")
        return True

    def _verify_content(self, append: Append, content: RoundContent) -> bool:
        """Verify the certificate of `append`, and return whether endorsers have checked it all."""
        manifest, certificate = self._context.manifest, append.certificate
        is_prevalidated = content.has_valid_mac or is_endorsed(manifest, append, content.digest)
        if certificate is not None:
            if certificate.term != append.term:
                raise VerificationError(f"its term is {certificate.term}, expected {append.term}")
            if not is_prevalidated and certificate != self._verified_certificate:
                verify_checkpoint(manifest, certificate)
            self._verified_certificate = certificate
        return is_prevalidated

    def _verify_server_list(self, servers: tuple[int, ...]) -> None:
        all_servers = range(self._context.manifest.server_count)
        if list(servers) != sorted(set(servers).intersection(all_servers)):
            raise VerificationError("a round's server indexes must be valid, distinct and sorted")

    def _handle_conflict(self) -> None:
        context = self._context
        self._buffer.clear()
        context.runtime.send(context.term_owner, CommitProofRequest(context.log.committed_size))
        context.suspect_leader("its log contradicts a commit or its own earlier round")

    def _send_reply(self, sender: int, append: Append) -> None:
        context = self._context
        latest_nonce = context.log.get_nonce(context.server_index, context.log.size)
        if latest_nonce == context.nonce:
            context.acknowledge_append(sender, append)
        elif signature := context.sign_rejoin(latest_nonce):
            request = RejoinRequest(context.nonce, latest_nonce, signature)
            context.runtime.send(context.term_owner, request)
