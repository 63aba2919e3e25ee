"""Messages between the gateways, lobbies, coordinators and evidence holders."""

from ruvera.protocol.frames import Join
from ruvera.serialization import Bytes32, Index, Record, Signature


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


class ForwardRequest(Record, frozen=True, tag="forward_request"):
    """Asks a gateway to pass `frame` to the devices of `join_ids`."""

    cluster_id: Bytes32
    join_ids: tuple[Bytes32, ...]
    frame: bytes
    is_roster: bool


class ForwardReply(Record, frozen=True, tag="forward_reply"):
    """Passes a device's frame to its coordinator."""

    voter_index: Index
    frame: bytes


class AttachMember(Record, frozen=True, tag="attach_member"):
    """Tells a coordinator that the sender serves a member, and asks for the pending request."""

    cluster_id: Bytes32
    voter_index: Index
    join_id: Bytes32
    has_roster: bool


class AdoptionRequest(Record, frozen=True, tag="adoption_request"):
    """Asks the leader to assign the sender a cluster that a voter names and the ledger lacks."""

    cluster_id: Bytes32
    voter_index: Index


class StoreEvidence(Record, frozen=True, tag="store_evidence"):
    """Asks a holder to store one or both parts of a cluster's evidence."""

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None
    should_attest: bool


class EvidenceStored(Record, frozen=True, tag="evidence_stored"):
    """Acknowledges the fsync of the draft, and of the completion too if `is_complete`."""

    cluster_id: Bytes32
    is_complete: bool
    attestation: Signature | None


class EvidenceRequest(Record, frozen=True, tag="evidence_request"):
    """Asks for the stored evidence of a cluster."""

    cluster_id: Bytes32


class EvidenceResponse(Record, frozen=True, tag="evidence_response"):
    """The parts of a cluster's evidence that the sender has."""

    cluster_id: Bytes32
    draft: bytes | None
    completion: bytes | None
