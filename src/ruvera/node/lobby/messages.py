"""Messages to and from a lobby."""

from ruvera.protocol.frames import Join
from ruvera.serialization import Bytes32, Index, Record


class Ticket(Record, frozen=True):
    """A verified join that waits for a seat. It expires unless its gateway sends it again.

    The servers measure `waited_ms`. The device reports `earlier_wait_ms`, which precedes it.
    """

    join: Join
    join_id: Bytes32
    gateway: Index
    response_time_ms: Index
    waited_ms: Index
    earlier_wait_ms: Index = 0


class SubmitTickets(Record, frozen=True, tag="submit_tickets"):
    """Adds tickets to the receiver's lobby."""

    tickets: tuple[Ticket, ...]


class WithdrawTicket(Record, frozen=True, tag="withdraw_ticket"):
    """Removes the ticket of a device that has left."""

    voter_index: Index
    join_id: Bytes32


class ExpectVoters(Record, frozen=True, tag="expect_voters"):
    """Names voters whose tickets the sender expects. It replaces the sender's previous one."""

    voter_indexes: tuple[Index, ...]


class ExtendDrain(Record, frozen=True, tag="extend_drain"):
    """Tells the leader that the sender's lobby may still seal a cluster."""


class StartCluster(Record, frozen=True, tag="start_cluster"):
    """Makes the receiver the coordinator of `tickets`. `is_last` means nobody else is waiting."""

    nonce: Bytes32
    tickets: tuple[Ticket, ...]
    is_last: bool
