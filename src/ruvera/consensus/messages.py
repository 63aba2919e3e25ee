"""Messages between replicas. Each may be lost, delayed, duplicated, reordered or false."""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from ruvera.election.checkpoint import Checkpoint
from ruvera.serialization import Bytes32, Index, Record, Signature

NONCE_SIZE = 16
MAC_SIZE = 16

Nonce = Annotated[bytes, Meta(max_length=NONCE_SIZE)]


class LogRecord(Record, frozen=True):
    """One entry of the log, as stored and as sent during catch-up."""

    term: Index
    payload: bytes
    verdict: bytes


class ElectionKind(IntEnum):
    """Which servers may vote, and how many must. The values are signed."""

    MEMBERS = 0
    COLD_START = 1
    RECOVERY = 2


class VoterStatus(Record, frozen=True):
    """What a candidate must know of a server to count it toward a quorum."""

    term: Index
    last_term: Index
    size: Index
    nonce: Nonce
    is_member: bool
    has_data: bool
    has_leader: bool
    has_cold_start_delay_elapsed: bool
    has_recovery_consent: bool

    @property
    def log_position(self) -> tuple[int, int]:
        """The key by which one log is more advanced than another."""
        return self.last_term, self.size


class PreVoteRequest(Record, frozen=True, tag="ledger.pre_vote"):
    """Asks for a server's status, and changes no term."""

    request_id: int
    status: VoterStatus


class VoteRequest(Record, frozen=True, tag="ledger.vote"):
    """Asks for a vote in `status.term`. `voter_nonce` is the receiver's in the candidate's log."""

    request_id: int
    status: VoterStatus
    kind: ElectionKind
    voter_nonce: Nonce


class Vote(Record, frozen=True):
    """A voter's signatures: on the term, and on the entries with which the term begins."""

    signature: Signature
    rejoin_signature: Signature | None
    recovery_signature: Signature | None


class VoteReply(Record, frozen=True, tag="ledger.vote_reply"):
    """Answers a PreVoteRequest, or grants a VoteRequest with `vote`.

    `checkpoint` proves that the candidate's log lacks committed entries.
    """

    request_id: int
    status: VoterStatus
    vote: Vote | None = None
    checkpoint: Checkpoint | None = None


class Authority(Record, frozen=True):
    """The packed signatures of the votes that elected a leader."""

    kind: ElectionKind
    signatures: bytes


class AuthorityRequest(Record, frozen=True, tag="ledger.authority"):
    """Asks the leader of `term` for a heartbeat with its Authority."""

    term: Index


class Submit(Record, frozen=True, tag="ledger.submit"):
    """Forwards an entry to the leader."""

    payload: bytes


class Complaint(Record, frozen=True, tag="ledger.complaint"):
    """Asks the receiver to submit an entry that the leader has ignored."""

    payload: bytes


class RejoinRequest(Record, frozen=True, tag="ledger.rejoin"):
    """Asks for the sender's Rejoined entry with these fields."""

    nonce: Nonce
    previous_nonce: Nonce
    signature: Signature


class Append(Record, frozen=True, tag="ledger.append"):
    """One round of replication, signed by the leader. Without payloads, a heartbeat.

    `checkpoint` replaces the Commit of an earlier round. `passive_servers` judge this round, but
    write and acknowledge it only together with a later one.
    """

    term: Index
    sent_at_s: float
    previous_size: Annotated[int, Meta(ge=0, lt=2**30)]  # So that `size` is an Index too.
    previous_root: Bytes32
    payloads: tuple[bytes, ...]
    committed_size: Index
    live_servers: tuple[Index, ...]
    lagging_servers: tuple[Index, ...]
    authority: Authority | None = None
    checkpoint: Checkpoint | None = None
    passive_servers: tuple[Index, ...] = ()
    signature: bytes = b""

    @property
    def size(self) -> int:
        """The log size that followers sign."""
        return self.previous_size + len(self.payloads)


class Commit(Record, frozen=True, tag="ledger.commit"):
    """Announces a new checkpoint, signed by the leader."""

    checkpoint: Checkpoint
    signature: bytes = b""

    @property
    def term(self) -> int:
        """The term of the leader that assembled the checkpoint."""
        return self.checkpoint.term


class Acknowledgement(Record, frozen=True):
    """`server` durably stores the leader's first `size` entries.

    `signature` is absent if the leader already had a checkpoint of `size`. `mac` authenticates
    all fields to the leader, so that a relay cannot change them.
    """

    server: Index
    nonce: Nonce
    is_member: bool
    has_slow_disk: bool
    sent_at_s: float
    size: Index
    signature: Signature | None
    mac: Annotated[bytes, Meta(max_length=MAC_SIZE)] = b""


class AcknowledgementBatch(Record, frozen=True, tag="ledger.acknowledge"):
    """Acknowledgements for the leader of `term`, sent to it or to a relay.

    Under heavy load it also carries submitted `payloads`, which saves the leader a message each.
    Without `items`, it tells the leader of an earlier term that the sender cannot follow it.
    """

    term: Index
    items: tuple[Acknowledgement, ...]
    payloads: tuple[bytes, ...] = ()


class RelayGroup(Record, frozen=True):
    """Followers that get one round from `relay`, which is one of `servers`."""

    relay: Index
    servers: tuple[Index, ...]
    expected_reply_count: Index


class RelayRequest(Record, frozen=True, tag="ledger.relay"):
    """Asks the relay of `group` to pass `message` to it, and to the relays of `other_groups`."""

    group: RelayGroup
    other_groups: tuple[RelayGroup, ...]
    message: Append | Commit


class FetchRequest(Record, frozen=True, tag="ledger.fetch"):
    """Asks any server for the log of `term`'s leader, from `first_index` to `end_index`.

    The sender knows the leader's root at size `end_index`.
    """

    term: Index
    first_index: Index
    end_index: Index
    committed_size: Index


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


class ForkNotice(Record, frozen=True, tag="ledger.fork_notice"):
    """The sender's latest verified checkpoint, which the receiver's log may contradict."""

    checkpoint: Checkpoint


class ForkProof(Record, frozen=True, tag="ledger.fork_proof"):
    """Answers a ForkNotice with a checkpoint of higher rank, and one leaf's proof under it."""

    checkpoint: Checkpoint
    index: Index
    leaf_hash: Bytes32
    proof: bytes
