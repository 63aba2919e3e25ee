"""Messages between replicas. Each may be lost, delayed, duplicated, reordered or false."""

from typing import Annotated

from msgspec import Meta

from ruvera.election.checkpoint import Checkpoint, ProvenEntry, QuorumKind
from ruvera.serialization import Bytes32, Index, Record, Signature, Term

NONCE_SIZE = 16
MAC_SIZE = 16
# Each round carries one for every server.
ROUND_MAC_SIZE = 12
MAX_FETCH_BYTES = 1024 * 1024

Nonce = Annotated[bytes, Meta(max_length=NONCE_SIZE)]


class LogRecord(Record, frozen=True):
    """One entry of the log, as stored and as sent during catch-up."""

    term: Term
    payload: bytes
    verdict: bytes


class Lock(Record, frozen=True):
    """The first `size` entries of a log, which `certificate` proves to be prepared in `term`."""

    term: Term
    size: Index
    root: Bytes32
    certificate: Checkpoint | None

    @property
    def rank(self) -> tuple[int, int]:
        """The key by which one lock is higher than another."""
        return self.term, self.size


class Vote(Record, frozen=True):
    """One process's vote, with the rank of its lock. `signature` also covers a term and a kind."""

    server: Index
    nonce: Nonce
    lock_term: Term
    lock_size: Index
    has_data: bool
    signature: bytes = b""

    @property
    def rank(self) -> tuple[int, int]:
        """The rank of the voter's lock."""
        return self.lock_term, self.lock_size


class View(Record, frozen=True):
    """The votes that elected the leader of `term`, and the log that it extends."""

    term: Term
    kind: QuorumKind
    base: Lock
    votes: tuple[Vote, ...]


class VoterStatus(Record, frozen=True):
    """What a candidate must know of a server to count it toward a quorum."""

    term: Term
    lock_term: Term
    lock_size: Index
    nonce: Nonce
    is_member: bool
    has_data: bool
    has_leader: bool
    has_cold_start_delay_elapsed: bool
    has_recovery_consent: bool
    has_slow_disk: bool = False
    # An election that needs this server's vote is in progress, and a new one would only restart it.
    is_storing_vote: bool = False
    # It lacks an offered lock, and until then votes in no cold start or recovery.
    is_fetching_lock: bool = False
    # Its data directory was rolled back or is another server's, so `has_data` is false.
    has_old_data: bool = False
    is_initialized_late: bool = False
    # Its log has the close that it signed, a mirror has restored its recorded commit, or its
    # operator consents to discard unavailable commits.
    may_recover_without_data: bool = False

    @property
    def rank(self) -> tuple[int, int]:
        """The rank of the server's lock."""
        return self.lock_term, self.lock_size

    @property
    def is_collecting_locks(self) -> bool:
        """Whether the server consents to a recovery, and may still learn of a higher lock."""
        return self.has_recovery_consent and not self.has_cold_start_delay_elapsed


class PreVoteRequest(Record, frozen=True, tag="ledger.pre_vote"):
    """Asks for a server's status, and changes no term."""

    request_id: int
    status: VoterStatus


class VoteRequest(Record, frozen=True, tag="ledger.vote"):
    """Asks for a vote in `status.term`. `voter_nonce` is the receiver's in the candidate's base."""

    request_id: int
    status: VoterStatus
    kind: QuorumKind
    voter_nonce: Nonce


class VoteReply(Record, frozen=True, tag="ledger.vote_reply"):
    """Answers a PreVoteRequest, or grants a VoteRequest with `vote`.

    The other two signatures are for the entries with which a cold start or a recovery begins.
    """

    request_id: int
    status: VoterStatus
    vote: Vote | None = None
    rejoin_signature: Signature | None = None
    recovery_signature: Signature | None = None


class TermEcho(Record, frozen=True, tag="ledger.term_echo"):
    """A candidate has asked the sender, or an honest peer of it, for the distant `term`."""

    term: Term


class ViewRequest(Record, frozen=True, tag="ledger.view"):
    """Asks the leader of `term` for a heartbeat with its View."""

    term: Term


class Submit(Record, frozen=True, tag="ledger.submit"):
    """Forwards an entry to the leader, or to a batcher."""

    payload: bytes


class IgnoredEntry(Record, frozen=True, tag="ledger.ignored_entry"):
    """Asks the receiver to submit an entry that the leader has ignored."""

    payload: bytes


class RejoinRequest(Record, frozen=True, tag="ledger.rejoin"):
    """Asks for the sender's Rejoined entry with these fields."""

    nonce: Nonce
    previous_nonce: Nonce
    signature: Signature


class Superseded(Record, frozen=True, tag="ledger.superseded"):
    """The receiver's committed Rejoined entry. It is sent to each of that server's processes."""

    nonce: Nonce
    previous_nonce: Nonce
    signature: Signature


class Append(Record, frozen=True, tag="ledger.append"):
    """One round of replication, signed by the leader. Without payloads, a heartbeat.

    A `round_number` above 0 asks for a signature that prepares `size` and commits what
    `certificate` has prepared. `passive_servers` judge this round, but write and acknowledge it
    only together with a later one. `is_quorum_stalled` says that `live_servers` are no quorum only
    because of servers that wait for their disks. `surge_endorsers` take no other role if possible.

    `macs` spare the receiver the checks of `signature` and `endorsements`; see `PeerKeys`.
    """

    term: Term
    sent_at_s: float
    previous_size: Annotated[int, Meta(ge=0, lt=2**30)]  # So that `size` is an Index too.
    previous_root: Bytes32
    payloads: tuple[bytes, ...]
    round_number: Index
    committed_size: Index
    live_servers: tuple[Index, ...]
    lagging_servers: tuple[Index, ...]
    view: View | None = None
    certificate: Checkpoint | None = None
    endorsements: bytes | None = None
    passive_servers: tuple[Index, ...] = ()
    is_quorum_stalled: bool = False
    surge_endorsers: tuple[Index, ...] = ()
    signature: bytes = b""
    macs: bytes = b""

    @property
    def size(self) -> int:
        """The log size that followers sign."""
        return self.previous_size + len(self.payloads)


class SignaturePreview(Record, frozen=True, tag="ledger.preview"):
    """The signatures that the leader has so far, for an endorser to verify while it waits."""

    certificate: Checkpoint


class PayloadPreview(Record, frozen=True, tag="ledger.payload_preview"):
    """Queued `payloads` for an endorser to check early, numbered from `first_number` on."""

    first_number: Annotated[int, Meta(ge=0)]
    payloads: tuple[bytes, ...]


class EndorsementRequest(Record, frozen=True, tag="ledger.endorse"):
    """Asks the receiver to check the leader's next round. An int names a previewed payload."""

    certificate: Checkpoint | None
    payloads: tuple[bytes | int, ...]


class Endorsement(Record, frozen=True, tag="ledger.endorsement"):
    """The sender's signature and MACs on the content `digest` of an EndorsementRequest."""

    digest: Bytes32
    signature: Signature
    macs: bytes = b""


class Acknowledgement(Record, frozen=True):
    """`server` durably stores the leader's log up to the Append that was sent at `sent_at_s`.

    `signature` is for the certificate of `round_number`. `mac` authenticates all fields to the
    leader, so that a relay cannot change them.
    """

    server: Index
    nonce: Nonce
    is_ready: bool
    has_slow_disk: bool
    sent_at_s: float
    round_number: Index
    signature: Signature | None
    mac: Annotated[bytes, Meta(max_length=MAC_SIZE)] = b""


class AcknowledgementBatch(Record, frozen=True, tag="ledger.acknowledge"):
    """Acknowledgements for the leader of `term`, sent to it or to a relay.

    Under heavy load it also carries submitted `payloads`, which saves the leader a message each.
    Without `items`, it is a batcher's, or tells the leader of an earlier term that the sender
    cannot follow it.
    """

    term: Term
    items: tuple[Acknowledgement, ...]
    payloads: tuple[bytes, ...] = ()


class WritePending(Record, frozen=True, tag="ledger.write_pending"):
    """Tells the leader of `term` that the sender runs, and that its next reply waits for fsync.

    `is_ready` says that the sender is caught up, and that its disk has not stalled.
    """

    term: Term
    nonce: Nonce
    is_ready: bool


class RelayGroup(Record, frozen=True):
    """Followers that get one round from `relay`, which is one of `servers`."""

    relay: Index
    servers: tuple[Index, ...]
    expected_reply_count: Index


class RelayRequest(Record, frozen=True, tag="ledger.relay"):
    """Asks the relay of `group` to pass `message` to it, and to the relays of `other_groups`."""

    group: RelayGroup
    other_groups: tuple[RelayGroup, ...]
    message: Append


# A round waits for each of these in turn, so they leave without waiting for the event loop.
URGENT_MESSAGE_TYPES = frozenset(
    {EndorsementRequest, Endorsement, RelayRequest, Append, AcknowledgementBatch}
)


class FetchRequest(Record, frozen=True, tag="ledger.fetch"):
    """Asks any server for the entries from `first_index` on of the log with `end_root`.

    That is the root at size `end_index` of the leader's log, or of an offered lock.
    """

    first_index: Index
    end_index: Index
    end_root: Bytes32
    committed_size: Index
    max_bytes: Annotated[int, Meta(ge=1, le=MAX_FETCH_BYTES)] = MAX_FETCH_BYTES


class FetchProbe(Record, frozen=True, tag="ledger.fetch_probe"):
    """Follows the FetchRequest of `requested_at_s`, if any, so its echo follows the reply."""

    requested_at_s: float | None
    is_echo: bool = False


class VerdictProof(Record, frozen=True):
    """A Merkle proof that a slice, with its verdicts, is under `checkpoint`."""

    checkpoint: Checkpoint
    proof: bytes


class FetchReply(Record, frozen=True, tag="ledger.fetch_reply"):
    """The first `records` of `request`, with their Merkle proof under the leader's root.

    `checkpoint` is the last one that ends within them.
    """

    request: FetchRequest
    records: tuple[LogRecord, ...] = ()
    proof: bytes = b""
    verdict_proof: VerdictProof | None = None
    checkpoint: Checkpoint | None = None


class ProvedRecovery(Record, frozen=True):
    """A Recovered entry, with the proof of its inclusion in a commit."""

    index: Index
    payload: bytes
    verdict: bytes
    proof: bytes


class ProvedCommit(Record, frozen=True):
    """The latest commit of the server `holder`. Until it has replayed, `recoveries` is None."""

    holder: Index
    checkpoint: Checkpoint
    recoveries: tuple[ProvedRecovery, ...] | None

    @property
    def rank(self) -> tuple[int, int]:
        """The key by which one commit is later than another with the same recoveries."""
        return self.checkpoint.term, self.checkpoint.size

    @property
    def history(self) -> frozenset[bytes] | None:
        """The payloads of `recoveries`."""
        return None if self.recoveries is None else frozenset(r.payload for r in self.recoveries)


class CopySummary(Record, frozen=True):
    """Accompanies a commit. `close` is its close or cancellation; `ballot_count` is a claim."""

    ballot_count: Index = 0
    close: ProvenEntry | None = None


class OfferSent(Record, frozen=True, tag="ledger.offer_sent"):
    """Follows the LockOffer with `digest`, so a receiver that lacks that offer has lost it."""

    digest: Bytes32
    sent_at_s: float


class LockRequest(Record, frozen=True, tag="ledger.lock_request"):
    """Asks for a LockOffer beyond the sender's log, other than the one with `offer_digest`."""

    lock_term: Term
    lock_size: Index
    committed_size: Index
    recovery_count: Index = 0
    offer_digest: bytes = b""
    lost_offer: OfferSent | None = None
    # The sender consents to a recovery or lacks a mirrored commit, and must see every copy.
    requires_offer: bool = False


class LockOffer(Record, frozen=True, tag="ledger.lock_offer"):
    """The sender serves `lock` and `commit` once it has replayed.

    It lacks `missing_commit`, which a peer has offered, and `lost_commit`, which it once had.
    `kept_commit` is the prefix of `commit` that its operator has named.
    If `summary.close` has another checkpoint than `commit`, only its key directory has that close.
    """

    lock: Lock | None
    commit: ProvedCommit | None = None
    missing_commit: ProvedCommit | None = None
    is_replaying: bool = False
    lost_commit: ProvedCommit | None = None
    summary: CopySummary = CopySummary()
    kept_commit: ProvedCommit | None = None


class CommitProofRequest(Record, frozen=True, tag="ledger.commit_proof_request"):
    """Asks a leader whose log contradicts the sender's for a CommitProof."""

    committed_size: Index


class CommitProof(Record, frozen=True, tag="ledger.commit_proof"):
    """The sender's latest checkpoint, and one leaf's proof under it."""

    checkpoint: Checkpoint
    index: Index
    leaf_hash: Bytes32
    proof: bytes
    recoveries: tuple[ProvedRecovery, ...] = ()
    has_rejoined: bool = True
