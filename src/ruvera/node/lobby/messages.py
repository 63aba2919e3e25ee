"""Messages to and from a lobby, and the reasons that it reports."""

from enum import Enum
from typing import Annotated

from ruvera.election.cluster import CLUSTER_SIZE_LIMIT
from ruvera.protocol.frames import Join, PresenceProof
from ruvera.serialization import Bytes32, Index, Record


class LobbyWaitReason(Enum):
    """Why a lobby does not seat all of its voters."""

    TOO_FEW_VOTERS = "too_few_voters"
    TOO_FEW_UNEXPOSED = "too_few_unexposed"
    RECENT_ARRIVAL = "recent_arrival"
    BEFORE_CLOSE = "before_close"
    OPEN_CLUSTER = "open_cluster"
    SILENT_DEVICES = "silent_devices"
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
    presence: PresenceProof | None = None
    sent_at_s: float = 0.0
    needs_claim: bool = False

    @property
    def voter_index(self) -> int:
        """The voter of the join."""
        return self.join.header.voter_index


class SubmitTickets(Record, frozen=True, tag="submit_tickets"):
    """Adds tickets to the receiver's lobby.

    A lobby states how long each has waited in it, and the rest of its hold.
    """

    tickets: tuple[Ticket, ...]
    lobby_waits_ms: tuple[Index, ...] = ()
    hold_ms: Index = 0


class HandOverLapses(Record, frozen=True, tag="hand_over_lapses"):
    """Tells the next root how much longer to wait for each voter who has left the sender's lobby.

    `hold_ms` is how long the waiting voters have already been held for such voters.
    """

    voter_indexes: tuple[Index, ...]
    remaining_ms: tuple[Index, ...]
    hold_ms: Index


class WaitsMeasured(Record, frozen=True, tag="waits_measured"):
    """Tells every server how long the oldest voters have waited in the root lobby."""

    voter_indexes: Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]
    waits_ms: Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]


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


class CompanionsWaiting(Record, frozen=True, tag="companions_waiting"):
    """Says that the root lobby has companions for the stalled members, or can wait no longer."""


class OldCastSeated(Record, frozen=True, tag="old_cast_seated"):
    """Tells the root lobby that the cast of a cluster's member is LAST_ABORT_AGE_S old."""


class StartCluster(Record, frozen=True, tag="start_cluster"):
    """Makes the receiver the coordinator of `tickets`.

    `is_last` means that no further roster is expected, so an excluded member would be stranded.
    `needs_claim` means that too many joins may have left or have another seat. If `may_cancel`, the
    coordinator then claims the tickets, as it does when the lobby's Unix time `sent_at_s` is old.
    A last roster waits `deal_timeout_ms` for a late member. If `may_retry`, the time left suffices
    to dissolve it for a member whom the coordinator cannot reserve. Otherwise that is possible only
    within `retry_timeout_ms`.
    """

    nonce: Bytes32
    tickets: Annotated[tuple[Ticket, ...], CLUSTER_SIZE_LIMIT]
    is_last: bool
    sent_at_s: float = 0.0
    may_cancel: bool = True
    needs_claim: bool = False
    deal_timeout_ms: Index = 0
    may_retry: bool = False
    retry_timeout_ms: Index = 0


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
