"""Messages to and from a lobby, and the reasons that it reports."""

from enum import Enum
from typing import Annotated

from ruvera.election.cluster import CLUSTER_SIZE_LIMIT
from ruvera.protocol.frames import Join
from ruvera.serialization import Bytes32, Index, Record


class LobbyWaitReason(Enum):
    """Why a lobby does not seat all of its voters."""

    TOO_FEW_VOTERS = "too_few_voters"
    LEDGER_DOWN = "ledger_down"


class Ticket(Record, frozen=True):
    """A join that waits for a seat. It expires unless its gateway sends it again.

    The servers measure `waited_ms`. The device states `earlier_wait_ms`, which precedes it.
    `is_silent` means that the device's answer to a heartbeat is late. `sent_at_s` is the
    gateway's Unix time, and `needs_claim` means that another lobby may have the join.
    """

    join: Join
    join_id: Bytes32
    gateway: Index
    response_time_ms: Index
    waited_ms: Index
    earlier_wait_ms: Index = 0
    is_silent: bool = False
    sent_at_s: float = 0.0
    needs_claim: bool = False

    @property
    def voter_index(self) -> int:
        """The voter of the join."""
        return self.join.header.voter_index


class SubmitTickets(Record, frozen=True, tag="submit_tickets"):
    """Adds tickets to the receiver's lobby."""

    tickets: tuple[Ticket, ...]


class WithdrawTicket(Record, frozen=True, tag="withdraw_ticket"):
    """Removes the ticket of a device that has left."""

    voter_index: Index
    join_id: Bytes32


class RequestExclusiveDeposit(Record, frozen=True, tag="request_exclusive_deposit"):
    """Answers a ticket: its gateway should request an exclusive deposit from the device."""

    voter_index: Index
    join_id: Bytes32


class TicketsDiscarded(Record, frozen=True, tag="tickets_discarded"):
    """Says that the sender's lobby has discarded every ticket so far, and accepts them again."""


class StartCluster(Record, frozen=True, tag="start_cluster"):
    """Makes the receiver the coordinator of `tickets`.

    `needs_claim` means that too many joins may have left or have another seat. The coordinator
    then claims the tickets, as it does when the lobby's Unix time `sent_at_s` is old. It adds
    `reserve_proof`, which its standby needs too.
    """

    nonce: Bytes32
    tickets: Annotated[tuple[Ticket, ...], CLUSTER_SIZE_LIMIT]
    sent_at_s: float = 0.0
    needs_claim: bool = False
    reserve_proof: bytes = b""


class ClaimTickets(Record, frozen=True, tag="claim_tickets"):
    """Asks a gateway to lock the tickets of `join_ids` for the roster with `nonce`."""

    nonce: Bytes32
    join_ids: Annotated[tuple[Bytes32, ...], CLUSTER_SIZE_LIMIT]


class ClaimReply(Record, frozen=True, tag="claim_reply"):
    """Names the claimed joins that have left the gateway, have a seat or are locked."""

    nonce: Bytes32
    refused_join_ids: Annotated[tuple[Bytes32, ...], CLUSTER_SIZE_LIMIT]


class ReleaseTickets(Record, frozen=True, tag="release_tickets"):
    """Releases the locks of a cancelled roster."""

    nonce: Bytes32
    join_ids: Annotated[tuple[Bytes32, ...], CLUSTER_SIZE_LIMIT]


class CancelRoster(Record, frozen=True, tag="cancel_roster"):
    """Returns a roster to its lobby, since the claims of `refused_voters` failed."""

    nonce: Bytes32
    refused_voters: Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]
