"""Messages between replicas. Each may be lost, delayed, duplicated or reordered."""

from ruvera.election.checkpoint import Checkpoint
from ruvera.serialization import Index, Record


class LogRecord(Record, frozen=True):
    """One entry of the log, as stored and as sent during catch-up."""

    term: Index
    payload: bytes
    verdict: bytes


class VoterStatus(Record, frozen=True):
    """What a candidate must know of a server to count it toward a quorum."""

    term: Index
    last_term: Index
    size: Index
    nonce: bytes
    is_member: bool
    has_data: bool
    has_leader: bool
    has_cold_start_delay_elapsed: bool

    @property
    def log_position(self) -> tuple[int, int]:
        """The key by which one log is more advanced than another."""
        return self.last_term, self.size


class PreVoteRequest(Record, frozen=True, tag="ledger.pre_vote"):
    """Asks for a server's status, and changes no term."""

    request_id: int
    status: VoterStatus


class VoteRequest(Record, frozen=True, tag="ledger.vote"):
    """Asks for a vote in `status.term`. Only members vote, unless `is_cold_start`."""

    request_id: int
    status: VoterStatus
    is_cold_start: bool


class VoteReply(Record, frozen=True, tag="ledger.vote_reply"):
    """Answers a PreVoteRequest, or grants a VoteRequest."""

    request_id: int
    status: VoterStatus


class Submit(Record, frozen=True, tag="ledger.submit"):
    """Forwards an entry to the leader."""

    payload: bytes


class RejoinRequest(Record, frozen=True, tag="ledger.rejoin"):
    """Asks for a Rejoined entry, after the sender matched `size` entries of `term`'s leader."""

    term: Index
    size: Index
    nonce: bytes


class Append(Record, frozen=True, tag="ledger.append"):
    """One round of replication, the same for all followers. Without payloads, a heartbeat."""

    term: Index
    sent_at_s: float
    previous_size: Index
    previous_term: Index
    payloads: tuple[bytes, ...]
    committed_size: Index
    live_servers: tuple[Index, ...]
    lagging_servers: tuple[Index, ...]

    @property
    def size(self) -> int:
        """The log size that followers sign."""
        return self.previous_size + len(self.payloads)


class Commit(Record, frozen=True, tag="ledger.commit"):
    """Announces a new checkpoint."""

    checkpoint: Checkpoint


class Acknowledgement(Record, frozen=True):
    """`server` durably stores the leader's first `size` entries.

    `signature` is empty if the server already has a checkpoint that covers `size`.
    """

    server: Index
    nonce: bytes
    is_member: bool
    sent_at_s: float
    size: Index
    signature: bytes


class AcknowledgementBatch(Record, frozen=True, tag="ledger.acknowledge"):
    """Acknowledgements for the leader of `term`, sent to it or to a relay.

    Under heavy load it also carries submitted `payloads`, which saves the leader a message each.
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
    """Asks any server for the log of `term`'s leader, from `first_index` to `end_index`."""

    term: Index
    first_index: Index
    end_index: Index
    committed_size: Index


class FetchReply(Record, frozen=True, tag="ledger.fetch_reply"):
    """A slice of the log of `term`'s leader, and the last checkpoint that ends within it."""

    term: Index
    first_index: Index
    previous_term: Index
    records: tuple[LogRecord, ...]
    committed_size: Index
    checkpoint: Checkpoint | None
