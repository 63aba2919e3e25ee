"""The frames between a device and its gateway, one binary WebSocket message each."""

from enum import Enum
from typing import Annotated

from msgspec import Meta

from ruvera.crypto.ballot import SealedBallot
from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.cluster import MemberSignature, RosterKeys
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.receipt import Receipt
from ruvera.serialization import Bytes32, Decoder, Index, Record, Signature

PROTOCOL_VERSION = 7

# The largest frame of any manifest is a Proposal for 50 members.
MAX_SERVER_FRAME_BYTES = 1024 * 1024

# A gateway sends its next frame within this time, unless a frame announces a longer one.
DEFAULT_NEXT_FRAME_S = 1.25
# The longest delay after leaving a gateway, unless it asks for a longer one. A device that no
# server answers waits longer: see `ruvera.client.retry_policy`.
MAX_BACKOFF_S = 5.0
# After failed connections, Chromium delays each new WebSocket by up to 5 s more.
MAX_RECONNECT_DELAY_S = MAX_BACKOFF_S + 5.0

Position = Annotated[int, Meta(ge=1, le=MAX_CLUSTER_SIZE)]
Positions = Annotated[tuple[Position, ...], Meta(max_length=MAX_CLUSTER_SIZE)]
Grants = Annotated[tuple[Amended, ...], Meta(max_length=MAX_CLUSTER_SIZE)]
DelayMs = Annotated[int, Meta(ge=0, le=60_000)]
# A Hello names two deposits, and its gateway adds the one that it receives.
DepositDigests = Annotated[tuple[Bytes32, ...], Meta(max_length=3)]
MemberSignatures = Annotated[tuple[MemberSignature, ...], Meta(max_length=MAX_CLUSTER_SIZE)]


class JoinHeader(Record, frozen=True):
    """The part of a join that clustermates see. The voter's roll key signs the other fields.

    `exposure_count` is the number of possibly released sums with an earlier ballot of the voter.
    Unless it is 0, the join is in no roster, and its deposit is a fallback.
    """

    voter_index: Index
    attempt: Index
    signing_key: Bytes32
    exchange_key: Bytes32
    exposure_count: Index
    ballot_digest: Bytes32
    signature: Signature


class Join(Record, frozen=True):
    """One attempt of one voter to take a seat in a cluster."""

    header: JoinHeader
    ballot: SealedBallot


class PublicDeposit(Record, frozen=True):
    """A deposit without its shares. The key of `join` signs the other fields.

    `is_exclusive` states that the device's ballot is never in a peer sum. `commitments` are those
    of the polynomial's coefficients after the constant, whose commitment is the ballot's P - M.
    """

    join: Join
    is_exclusive: bool
    commitments: bytes
    ephemeral_key: bytes
    ephemeral_proof: bytes
    share_digests: bytes
    signature: Signature


class RosterMember(Record, frozen=True):
    """A join header with the key of its voter."""

    header: JoinHeader
    voter_key: Bytes32


# Frames from the gateway.


class Period(Enum):
    """The state of the election clock."""

    BEFORE_OPENING = "before_opening"
    OPEN = "open"
    GRACE = "grace"
    CLOSED = "closed"


class Welcome(Record, frozen=True, kw_only=True, tag="welcome"):
    """The answer to Open.

    `period` and `time_until_close_ms`, which is negative after the closing time, are the gateway's
    unproven statements. `voter_key` is None for an index without a key, and is otherwise proven by
    `roll_proof` or the officer's `grants`. `extension` is the officer's latest signed extension.
    `opening_entry` is ElectionOpened. `grace_entry` is GraceEnded or ElectionClosed once the voter
    can no longer be counted, and before that the GraceStarted of the grace.

    A busy gateway sets `busy_next_frame_ms`. It then does not answer the Hello at once, and this
    time replaces DEFAULT_NEXT_FRAME_S for that attempt.

    `deposit_entry` is that of a Deposited frame, while the voter's deposit awaits its subtotal.
    `reserve_certificate` is that of a ReserveCertified frame, if the gateway has one.
    """

    next_frame_ms: DelayMs
    period: Period
    time_until_close_ms: int
    voter_key: Bytes32 | None
    roll_proof: bytes = b""
    grants: Grants = ()
    extension: Amended | None = None
    opening_entry: ProvenEntry | None = None
    grace_entry: ProvenEntry | None = None
    receipt: Receipt | None = None
    busy_next_frame_ms: DelayMs = 0
    deposit_entry: ProvenEntry | None = None
    reserve_certificate: bytes = b""


class Roster(Record, frozen=True, tag="roster"):
    """The members of a cluster in position order. A multiproof or a grant proves each key.

    A device deals only with a valid `reserve_proof` of the members' joins.
    """

    nonce: Bytes32
    members: Annotated[tuple[RosterMember, ...], Meta(max_length=MAX_CLUSTER_SIZE)]
    roll_proof: bytes
    grants: Grants = ()
    reserve_proof: bytes = b""


class Proposal(Record, frozen=True, tag="proposal"):
    """The proposed set, its encrypted shares for the receiver, and its summed commitments."""

    cluster_id: Bytes32
    positions: Positions
    shares: bytes
    commitments: bytes


class Certificate(Record, frozen=True, tag="certificate"):
    """A quorum of confirmations of one set, with each signer's MAC for the receiver, if any.

    `permits` are packed signatures of servers whose ledgers allow the release of the set's sum.
    """

    cluster_id: Bytes32
    positions: Positions
    signatures: MemberSignatures
    macs: bytes = b""
    permits: bytes = b""


class Poll(Record, frozen=True, tag="poll"):
    """A successor's request for the device's Progress."""

    cluster_id: Bytes32


class DissolveRequest(Record, frozen=True, tag="dissolve_request"):
    """A request for the device's Dissolve."""

    cluster_id: Bytes32


class Excluded(Record, frozen=True, tag="excluded"):
    """The ledger entry that ended the cluster without the voter."""

    cluster_id: Bytes32
    entry: ProvenEntry
    certificate: Certificate | None


class Counted(Record, frozen=True, tag="counted"):
    """The receipt of the voter's counted ballot, whichever device cast it."""

    receipt: Receipt


class ListedDeposit(Record, frozen=True):
    """The voter's deposit in the gateway's ledger, which has had it for at least `age_ms`."""

    digest: Bytes32
    age_ms: Index


class ReserveCertified(Record, frozen=True, tag="reserve_certified"):
    """The answer to a Hello with `needs_reserve_certificate`, once the ledger has a reserve."""

    certificate: bytes


class OverloadProven(Record, frozen=True, tag="overload_proven"):
    """Lets a queued device keep its gateway for longer. `join_keys` has its join."""

    join_keys: bytes
    proof: bytes


class DepositRequest(Record, frozen=True, tag="deposit_request"):
    """A request for a Deposit before the device's timer, or for the upgrade of its fallback.

    The gateway lacks the shares of `listed_deposit`, so a device that has it sends that one.
    """

    is_exclusive: bool
    listed_deposit: ListedDeposit | None = None


class Deposited(Record, frozen=True, tag="deposited"):
    """The entry that recorded the voter's deposit, whichever device made it. It is no receipt.

    The gateway's ledger has had the entry for at least `age_ms`.
    """

    entry: ProvenEntry
    age_ms: Index = 0


class RefusalReason(Enum):
    """Why a cast ends without a receipt. The device itself derives TOO_LATE from a Welcome."""

    UNSUPPORTED_VERSION = "unsupported_version"
    WRONG_ELECTION = "wrong_election"
    MALFORMED_FRAME = "malformed_frame"
    WRONG_CODE = "wrong_code"
    POSTAL = "postal"
    INVALID_BALLOT = "invalid_ballot"
    NOT_OPEN = "not_open"
    CLOSED = "closed"
    TOO_LATE = "too_late"
    CANCELLED = "cancelled"


class Refused(Record, frozen=True, tag="refused"):
    """A final refusal.

    CLOSED states that the voter is not counted and that no open cluster reserves the voter. It
    needs `entry`, which is GraceEnded or ElectionClosed. CANCELLED needs the ElectionCancelled.
    """

    reason: RefusalReason
    entry: ProvenEntry | None = None


class RetryAfter(Record, frozen=True, tag="retry_after"):
    """This server cannot serve the device. The delay is 0 if another server may do so at once.

    `server_index` names a server with a shorter queue, which the device tries first.
    """

    delay_ms: DelayMs
    server_index: Index | None = None


class WaitReason(Enum):
    """What a device waits for: the cast, admission, a seat, its cluster or set, or the ledger."""

    IDLE = "idle"
    QUEUED = "queued"
    LOBBY = "lobby"
    CLUSTER = "cluster"
    OUTAGE = "outage"
    SET = "set"


class Waiting(Record, frozen=True, tag="waiting"):
    """A heartbeat. A device answers with Present if `is_reply_required`.

    Until the next Hello, `default_next_frame_ms` replaces DEFAULT_NEXT_FRAME_S.
    """

    next_frame_ms: DelayMs
    is_reply_required: bool
    reason: WaitReason = WaitReason.LOBBY
    default_next_frame_ms: DelayMs = int(1000 * DEFAULT_NEXT_FRAME_S)


class DeclineRequest(Record, frozen=True, tag="decline_request"):
    """A request for a Dissolve of the roster with `keys`, to a device that has dealt in another."""

    keys: RosterKeys


# Frames from the device.


class Open(Record, frozen=True, tag="open"):
    """The first frame of a connection that precedes the cast, or that lacks the election key.

    `voter_key` is the public key of the device's code. It shows the gateway whether the device will
    read the Welcome as a refusal. With `has_election_key`, the Welcome has no `opening_entry`.
    """

    version: Index
    manifest_digest: Bytes32
    voter_index: Index
    voter_key: bytes = b""
    has_election_key: bool = False


class DepositKind(Enum):
    """The kind of the deposit that a device has sent."""

    EXCLUSIVE = "exclusive"
    FALLBACK = "fallback"


class Hello(Record, frozen=True, tag="hello"):
    """The first frame of an attempt on a connection. `cluster_id` is set once the device has dealt.

    `earlier_wait_ms` is the duration of the cast so far, across reloads and dissolves, and
    `seated_ms` the time since the deal. Unless its Welcome says otherwise, a gateway answers the
    first Hello after an Open at once, so that the device detects a dead connection.

    The join's key makes `gateway_signature` for one gateway, so no other accepts it in a replay.

    `deposit_kind` is EXCLUSIVE if the device has ever sent such a deposit, and so never deals.
    Otherwise it is FALLBACK if this cast has sent a deposit.

    `deposit_digests` name this cast's deposit, and one that preceded the cast. While the ledger
    has any other deposit of the voter, that is the later choice, and the cast gets no seat.

    With `needs_reserve_certificate`, a deposit that precedes ReserveCertified is exclusive.
    """

    version: Index
    manifest_digest: Bytes32
    join: Join
    cluster_id: Bytes32 | None
    response_time_ms: Index
    earlier_wait_ms: Index = 0
    seated_ms: Index = 0
    gateway_signature: bytes = b""
    deposit_kind: DepositKind | None = None
    deposit_digests: Annotated[tuple[Bytes32, ...], Meta(max_length=2)] = ()
    needs_reserve_certificate: bool = False


class Deposit(Record, frozen=True, tag="deposit"):
    """One encrypted share for each trustee. It follows the device's timer, or a DepositRequest.

    A device that has dealt makes it from a new join, which no Hello names.
    """

    public: PublicDeposit
    shares: bytes


class Deal(Record, frozen=True, tag="deal"):
    """A threshold of coefficient commitments, and one encrypted share for each position."""

    cluster_id: Bytes32
    commitments: bytes
    shares: bytes
    signature: Signature


class Confirm(Record, frozen=True, tag="confirm"):
    """The device's signature on the proposed set, and a MAC of the set for each position."""

    cluster_id: Bytes32
    signature: Signature
    macs: bytes


class Release(Record, frozen=True, tag="release"):
    """The device's partial sum, which the members' sealed pads hide."""

    cluster_id: Bytes32
    partial_sum: bytes


class Complaint(Record, frozen=True, tag="complaint"):
    """A share is invalid, or the device's partial sum does not match the summed commitments."""

    cluster_id: Bytes32


class Progress(Record, frozen=True, tag="progress"):
    """What the device has confirmed and released, and the signatures on which it released."""

    cluster_id: Bytes32
    member_count: Position
    confirmation: Signature | None
    has_released: bool
    certificate_signatures: MemberSignatures = ()


class Dissolve(Record, frozen=True, tag="dissolve"):
    """The statement "I have not released and never will", with the keys that verify it."""

    cluster_id: Bytes32
    keys: RosterKeys
    signature: MemberSignature


class Present(Record, frozen=True, tag="present"):
    """The answer to a heartbeat."""


ClusterRequest = Proposal | Certificate | Poll | DissolveRequest | Excluded
ServerFrame = (
    Welcome
    | Roster
    | ClusterRequest
    | Counted
    | Refused
    | RetryAfter
    | Waiting
    | DeclineRequest
    | DepositRequest
    | Deposited
    | ReserveCertified
    | OverloadProven
)
ClusterReply = Deal | Confirm | Release | Complaint | Progress | Dissolve
DeviceFrame = Open | Hello | ClusterReply | Present | Deposit

decode_server_frame = Decoder[ServerFrame](ServerFrame, "server frame").decode
decode_device_frame = Decoder[DeviceFrame](DeviceFrame, "device frame").decode
