"""Messages between gateways and coordinators."""

from typing import Annotated

from ruvera.election.cluster import CLUSTER_SIZE_LIMIT
from ruvera.protocol.frames import DepositDigests, JoinHeader
from ruvera.serialization import Bytes32, Index, Record, Signature


class ForwardRequest(Record, frozen=True, tag="forward_request"):
    """Asks a gateway to pass `frame` to the devices of `join_ids`."""

    cluster_id: Bytes32
    join_ids: tuple[Bytes32, ...]
    frame: bytes
    is_roster: bool


class ForwardReply(Record, frozen=True, tag="forward_reply"):
    """Passes a device's frame to its coordinator.

    `deposit_digests` name the deposits that the device's cast has made or follows.
    """

    voter_index: Index
    frame: bytes
    deposit_digests: DepositDigests = ()


class AttachMember(Record, frozen=True, tag="attach_member"):
    """Tells a coordinator that the sender serves a member, and asks for the pending request.

    `header` and `gateway_signature` are from the member's Hello, and prove that claim.
    """

    cluster_id: Bytes32
    voter_index: Index
    join_id: Bytes32
    has_roster: bool
    header: JoinHeader | None = None
    gateway_signature: bytes = b""


class AdoptionRequest(Record, frozen=True, tag="adoption_request"):
    """Asks the leader to assign the sender a cluster that a voter names and the ledger lacks."""

    cluster_id: Bytes32
    voter_index: Index


class RosterRequest(Record, frozen=True, tag="roster_request"):
    """Asks for a RosterCopy. A server without one does not answer."""

    cluster_id: Bytes32


class RosterCopy(Record, frozen=True, tag="roster_copy"):
    """The encoded Roster frame of a cluster."""

    cluster_id: Bytes32
    frame: bytes


class StandbyRoster(Record, frozen=True, tag="standby_roster"):
    """Gives a cluster's first successor its encoded StartCluster."""

    cluster_id: Bytes32
    start: bytes


class AttestJoins(Record, frozen=True, tag="attest_joins"):
    """Asks for an attestation that the current keys of `voter_indexes` signed their `headers`."""

    nonce: Bytes32
    headers: Annotated[tuple[JoinHeader, ...], CLUSTER_SIZE_LIMIT]
    voter_indexes: Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]


class JoinsAttested(Record, frozen=True, tag="joins_attested"):
    """The sender's attestation for the ClusterOpened of `cluster_id`."""

    cluster_id: Bytes32
    signature: Signature
