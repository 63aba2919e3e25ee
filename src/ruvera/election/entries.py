"""The entries of the ledger, their verdicts and their encoding."""

from enum import StrEnum
from typing import Annotated, Any

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import Dealing
from ruvera.election.amendments import Amended
from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.cluster import CLUSTER_SIZE_LIMIT, DissolveProof
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Signature, encode

ENTRY_VERSION = 2
COMMITMENT_DIGEST_SIZE = 32

VoterIndexes = Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]
UnixMs = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]
Statements = tuple[ServerSignature, ...]


class TermStarted(Record, frozen=True, tag="term_started"):
    """The first entry of each leader."""

    term: Index
    leader: Index


class Rejoined(Record, frozen=True, tag="rejoined"):
    """The start of a new incarnation of `server`, which signs the nonce that it replaces."""

    server: Index
    nonce: bytes
    previous_nonce: bytes = b""
    signature: bytes = b""


class Recovered(Record, frozen=True, tag="recovered"):
    """A majority's operators resumed the ledger in `term`. `index` is this entry's own."""

    term: Index
    index: Index
    statements: Statements


class KeyDealt(Record, frozen=True, tag="key_dealt"):
    """One server's signed contribution to the election key."""

    dealer: Index
    dealing: Dealing
    signature: Signature


class DealerAccused(Record, frozen=True, tag="dealer_accused"):
    """A complaint that lets anyone decrypt the invalid share that `dealer` gave `accuser`."""

    accuser: Index
    dealer: Index
    complaint: bytes


class KeyShareConfirmed(Record, frozen=True, tag="key_share_confirmed"):
    """A proof that `server` holds its share of the key of the current dealer set."""

    server: Index
    proof: bytes


class ElectionOpened(Record, frozen=True, tag="election_opened"):
    """Fixes the dealer set and publishes its key. The signers have waited for complaints."""

    election_key: bytes
    statements: Statements = ()


class ClusterOpened(Record, frozen=True, tag="cluster_opened"):
    """Reserves the free voters among `voter_indexes`. The verdict lists the others.

    `lobby` formed the roster; None means the coordinator. Only the leader always verifies the
    coordinator's `signature`. The other servers do so if the cluster is slow or aborted.
    """

    cluster_id: Bytes32
    coordinator: Index
    voter_indexes: VoterIndexes
    holders: tuple[Index, ...]
    lobby: Index | None = None
    signature: bytes = b""


class ClusterReassigned(Record, frozen=True, tag="cluster_reassigned"):
    """Names the successor of the coordinator of `epoch - 1`. The leader signs it."""

    cluster_id: Bytes32
    coordinator: Index
    epoch: Index
    signature: bytes = b""


class Subtotal(Record, frozen=True):
    """The encrypted sum of the ballots of `voter_indexes`."""

    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    commitment_digests: bytes
    ciphertexts: bytes
    draft_digest: Bytes32

    def get_commitment_digest(self, voter_index: int) -> bytes:
        """Return the digest of the ballot commitment of `voter_index`, who must be a member."""
        offset = self.voter_indexes.index(voter_index) * COMMITMENT_DIGEST_SIZE
        return self.commitment_digests[offset : offset + COMMITMENT_DIGEST_SIZE]


class SubtotalCommitted(Record, frozen=True, tag="subtotal_committed"):
    """Counts a subtotal. `wall_time_s`, the coordinator's Unix time, only feeds the turnout.

    With the subtotal's `draft_digest`, `completion_digest` identifies the attested evidence.
    Version 1 entries have none.
    """

    subtotal: Subtotal
    holders: tuple[Index, ...]
    attestations: tuple[ServerSignature, ...]
    wall_time_s: int
    completion_digest: Bytes32 | None = None


class RosterRecorded(Record, frozen=True, tag="roster_recorded"):
    """The encoded Roster frame of an open cluster, which proves that `voter_indexes` joined."""

    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    roster: bytes


class AbortRequested(Record, frozen=True, tag="abort_requested"):
    """The coordinator's or the leader's request to abort a cluster without a dissolve proof."""

    cluster_id: Bytes32
    requester: Index
    absent_voters: VoterIndexes = ()
    reported_voters: VoterIndexes = ()
    signature: bytes = b""


class ClusterAborted(Record, frozen=True, tag="cluster_aborted"):
    """Frees a cluster's voters.

    Without a valid `dissolve_proof` it exposes them, and needs `statements` that it has stalled.
    """

    cluster_id: Bytes32
    dissolve_proof: DissolveProof | None
    absent_voters: VoterIndexes
    reported_voters: VoterIndexes
    statements: Statements = ()


class DowntimeReported(Record, frozen=True, tag="downtime_reported"):
    """A period in which `server` saw no live ledger. `sequence` counts its earlier reports."""

    server: Index
    sequence: Index
    started_at_ms: UnixMs
    ended_at_ms: UnixMs
    signature: bytes = b""


class GraceStarted(Record, frozen=True, tag="grace_started"):
    """A majority's statements that `closes_at_ms` has passed. An extension supersedes it."""

    closes_at_ms: UnixMs
    statements: Statements = ()


class GraceEnded(Record, frozen=True, tag="grace_ended"):
    """A majority's statements that `ended_at_ms` has passed. No cluster opens after it."""

    ended_at_ms: UnixMs
    statements: Statements = ()


class ClosePrepared(Record, frozen=True, tag="close_prepared"):
    """The prepare certificate: a closing quorum's statements on the closing `root` in `term`."""

    term: Index
    root: Bytes32
    statements: Statements = ()


class ElectionClosed(Record, frozen=True, tag="election_closed"):
    """The commit certificate: a closing quorum has locked the `root` prepared in `term`.

    In version 1 it has only a majority's clock statements, and aborts every open cluster.
    """

    statements: Statements = ()
    term: Index = 0
    root: Bytes32 = bytes(32)


class DecryptionShared(Record, frozen=True, tag="decryption_shared"):
    """One server's decryption share, with its proof, of the sum of all subtotals."""

    server: Index
    share: bytes


Version1Entry = (
    TermStarted
    | Rejoined
    | KeyDealt
    | DealerAccused
    | KeyShareConfirmed
    | ElectionOpened
    | ClusterOpened
    | ClusterReassigned
    | SubtotalCommitted
    | ClusterAborted
    | ElectionClosed
    | DecryptionShared
)
Entry = (
    Version1Entry
    | Recovered
    | Amended
    | RosterRecorded
    | AbortRequested
    | DowntimeReported
    | GraceStarted
    | GraceEnded
    | ClosePrepared
)
# The entries that carry one server's signature on `compute_entry_digest`.
SignedEntry = ClusterOpened | ClusterReassigned | AbortRequested | DowntimeReported
# The entries that carry several servers' signatures on `compute_statement_digest`.
JointEntry = (
    ElectionOpened | ClusterAborted | GraceStarted | GraceEnded | ClosePrepared | ElectionClosed
)


class Rejection(StrEnum):
    """Why an entry has no effect. The values are hashed into the ledger, so they never change."""

    MALFORMED = "malformed"
    WRONG_PHASE = "wrong_phase"
    DUPLICATE = "duplicate"
    VERIFICATION_FAILED = "verification_failed"
    DEALER_SET_FULL = "dealer_set_full"
    UNKNOWN_DEALER = "unknown_dealer"
    NO_QUORUM = "no_quorum"
    CLUSTER_NOT_OPEN = "cluster_not_open"
    WRONG_EPOCH = "wrong_epoch"
    SET_TOO_SMALL = "set_too_small"
    VOTER_NOT_RESERVED = "voter_not_reserved"
    TOO_FEW_UNEXPOSED = "too_few_unexposed"
    WRONG_TIME = "wrong_time"
    WRONG_ROOT = "wrong_root"
    SUSPENDED = "suspended"
    TOO_MANY_CLUSTERS = "too_many_clusters"


class Verdict(Record, frozen=True):
    """The state machine's decision on one entry.

    `unreserved_voters` applies to ClusterOpened. `is_dissolved` applies to ClusterAborted, and
    is true if its dissolve proof is valid.
    """

    rejection: str | None = None
    unreserved_voters: VoterIndexes = ()
    is_dissolved: bool = False

    @property
    def is_accepted(self) -> bool:
        """Whether the entry took effect."""
        return self.rejection is None


# Version 2 appended fields, with defaults, to these types.
_VERSION_1_FIELD_COUNTS: dict[type[Entry], int] = {
    TermStarted: 2,
    Rejoined: 2,
    ElectionOpened: 1,
    ClusterOpened: 4,
    ClusterReassigned: 3,
    SubtotalCommitted: 4,
    ClusterAborted: 4,
    ElectionClosed: 1,
}
_ENTRY_DECODERS: dict[int, Decoder[Entry]] = {
    1: Decoder(Version1Entry, "ledger entry"),
    2: Decoder(Entry, "ledger entry"),
}
_VERDICT_DECODER: Decoder[Verdict] = Decoder(Verdict, "verdict")


def get_entry_version(payload: bytes) -> int:
    """Return the version byte of `payload`, or 0 if it is empty."""
    return int.from_bytes(payload[:1])


def get_entry_fields(entry: Entry, version: int) -> dict[str, Any]:
    """Return the fields that `entry` has in `version`, in their encoded order."""
    field_count = _VERSION_1_FIELD_COUNTS.get(type(entry)) if version == 1 else None
    return {name: getattr(entry, name) for name in entry.__struct_fields__[:field_count]}


def encode_entry(entry: Entry, version: int = ENTRY_VERSION) -> bytes:
    """Return the payload of `entry`: one version byte, then MessagePack."""
    values = get_entry_fields(entry, version).values()
    return bytes([version]) + encode([entry.__struct_config__.tag, *values])


def decode_entry(payload: bytes) -> Entry:
    """Return the entry in `payload`, or raise VerificationError."""
    version = get_entry_version(payload)
    if version not in _ENTRY_DECODERS:
        raise VerificationError(
            f"unsupported ledger entry version {version}; expected 1 to {ENTRY_VERSION}"
        )
    entry = _ENTRY_DECODERS[version].decode(payload[1:])
    # Replicas recognize the entries that only a leader may create by their first bytes.
    is_leader_entry = isinstance(entry, (TermStarted, Rejoined, Recovered))
    if is_leader_entry and payload != encode_entry(entry, version):
        raise VerificationError(f"{type(entry).__name__} entry is not canonically encoded")
    return entry


def try_decode_entry(payload: bytes) -> Entry | None:
    """Return the entry in `payload`, or None for a malformed one, which a ledger may hold."""
    try:
        return decode_entry(payload)
    except VerificationError:
        return None


def encode_verdict(verdict: Verdict) -> bytes:
    """Return the canonical encoding of `verdict`."""
    return encode(verdict)


def decode_verdict(data: bytes) -> Verdict:
    """Return the verdict in `data`, or raise VerificationError."""
    return _VERDICT_DECODER.decode(data)


def compute_completion_digest(completion: bytes) -> bytes:
    """Return the digest by which an entry names the encoded completion of its evidence."""
    return hash_fields("completion", completion)


def compute_subtotal_digest(
    manifest_digest: bytes, subtotal: Subtotal, completion_digest: bytes | None = None
) -> bytes:
    """Return the message that a server signs after it verified and stored the evidence."""
    optional_fields = () if completion_digest is None else (completion_digest,)
    return hash_fields("subtotal", manifest_digest, encode(subtotal), *optional_fields)


def compute_dealing_digest(manifest_digest: bytes, dealer: int, dealing: Dealing) -> bytes:
    """Return the message that `dealer` signs to publish `dealing`."""
    return hash_fields("key-dealing", manifest_digest, dealer, encode(dealing))


def compute_key_context(manifest_digest: bytes, server_index: int) -> bytes:
    """Return the context that binds a dealing or a key proof to one election and one server."""
    return hash_fields("key-context", manifest_digest, server_index)


def compute_recovery_digest(manifest_digest: bytes, term: int, index: int) -> bytes:
    """Return the message that a server signs in a recovery that its operator has authorized."""
    return hash_fields("recovery", manifest_digest, term, index)


def compute_entry_digest(manifest_digest: bytes, entry: SignedEntry) -> bytes:
    """Return the message that `entry.signature` signs: all the other fields."""
    unsigned_entry = msgspec.structs.replace(entry, signature=b"")
    return hash_fields("entry", manifest_digest, encode(unsigned_entry))


def verify_signed_entry(manifest: Manifest, entry: SignedEntry, signer: int) -> None:
    """Raise VerificationError unless the server `signer` signed `entry`."""
    digest = compute_entry_digest(manifest.digest, entry)
    verify_server_signature(manifest, signer, digest, entry.signature)


def is_signed_by_coordinator(manifest: Manifest, entry: ClusterOpened) -> bool:
    """Return whether `entry` has the signature of the coordinator that it names."""
    try:
        verify_signed_entry(manifest, entry, entry.coordinator)
    except VerificationError:
        return False
    return True


def compute_statement_digest(manifest_digest: bytes, entry: JointEntry) -> bytes:
    """Return the message that each of `entry.statements` signs: all the other fields."""
    unsigned_entry = msgspec.structs.replace(entry, statements=())
    return hash_fields("statement", manifest_digest, encode(unsigned_entry))


def convert_to_ms(time_s: float) -> int:
    """Return `time_s` in the whole milliseconds that entries hold."""
    return round(time_s * 1000)
