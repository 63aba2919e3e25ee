"""The entries of the ledger, their verdicts and their encoding."""

from enum import StrEnum
from typing import Annotated, Any, get_args

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import Dealing
from ruvera.election.amendments import Amended, VotingResumed
from ruvera.election.checkpoint import ServerSignature, verify_server_signature
from ruvera.election.cluster import CLUSTER_SIZE_LIMIT, DissolveProof
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Signature, Term, encode

ENTRY_VERSION = 3
# The entries of consensus keep this version under every manifest.
CONSENSUS_ENTRY_VERSION = 2
# Only a Version4Entry has this version. It changes no other rule, so it supersedes no version.
EXPOSURE_ENTRY_VERSION = 4

VoterIndexes = Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]
UnixMs = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]
Statements = tuple[ServerSignature, ...]


class TermStarted(Record, frozen=True, tag="term_started"):
    """The first entry of each leader."""

    term: Term
    leader: Index


class Rejoined(Record, frozen=True, tag="rejoined"):
    """The start of a new incarnation of `server`, which signs the nonce that it replaces."""

    server: Index
    nonce: bytes
    previous_nonce: bytes = b""
    signature: bytes = b""


class Recovered(Record, frozen=True, tag="recovered"):
    """A quorum's operators resumed the ledger in `term`. `index` is this entry's own.

    `nonce` covers the voters' processes, so it differs between recoveries from the same backups.
    """

    term: Term
    index: Index
    statements: Statements
    nonce: bytes = b""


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

    `lobby` formed the roster; None means the coordinator, who signs the entry.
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
        digest_size = len(self.commitment_digests) // len(self.voter_indexes)
        offset = self.voter_indexes.index(voter_index) * digest_size
        return self.commitment_digests[offset : offset + digest_size]


class SubtotalCommitted(Record, frozen=True, tag="subtotal_committed"):
    """Counts a subtotal. `wall_time_s`, the coordinator's Unix time, only feeds the turnout.

    With the subtotal's `draft_digest`, `completion_digest` identifies the attested evidence.
    `prefix_digest` names the election key and the amendments under which it was verified.
    Only older versions lack these two.
    """

    subtotal: Subtotal
    holders: tuple[Index, ...]
    attestations: tuple[ServerSignature, ...]
    wall_time_s: int
    completion_digest: Bytes32 | None = None
    prefix_digest: Bytes32 | None = None


class RosterRecorded(Record, frozen=True, tag="roster_recorded"):
    """Only in version 2: an encoded Roster frame, which proves that `voter_indexes` joined."""

    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    roster: bytes


class ExposureProved(Record, frozen=True, tag="exposure_proved"):
    """Proves that `voter_indexes` joined the cluster, and that its sum has no other ballot.

    They are the members of the encoded Roster frame or, with an encoded Certificate, of its set.
    """

    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    roster: bytes
    certificate: bytes


class AbortRequested(Record, frozen=True, tag="abort_requested"):
    """The coordinator's or the leader's request to abort a cluster without a dissolve proof."""

    cluster_id: Bytes32
    requester: Index
    absent_voters: VoterIndexes = ()
    reported_voters: VoterIndexes = ()
    signature: bytes = b""


class ClusterAborted(Record, frozen=True, tag="cluster_aborted"):
    """Frees a cluster's voters.

    Without a valid `dissolve_proof` it needs `statements` that it has stalled.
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


class OfficerWaived(Record, frozen=True, tag="officer_waived"):
    """A quorum's statements that the grace may pass although the officer has not resumed voting."""

    recovery_digest: Bytes32
    statements: Statements = ()


class ClosePrepared(Record, frozen=True, tag="close_prepared"):
    """Only in version 2: the first of two rounds of statements on the closing `root`."""

    term: Index
    root: Bytes32
    statements: Statements = ()


class ElectionClosed(Record, frozen=True, tag="election_closed"):
    """A quorum's statements on the closing `root`. Each server signs only one root.

    Only version 2 uses `term`. Version 1 has no `root` either, and aborts every open cluster.
    """

    statements: Statements = ()
    term: Index = 0
    root: Bytes32 = bytes(32)


class DecryptionShared(Record, frozen=True, tag="decryption_shared"):
    """One server's decryption share, with its proof, of the sum of all subtotals."""

    server: Index
    share: bytes


# Only a leader creates these.
ConsensusEntry = TermStarted | Rejoined | Recovered
_CommonEntry = (
    KeyDealt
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
_AddedInVersion2 = Amended | AbortRequested | DowntimeReported | GraceStarted | GraceEnded
Version1Entry = TermStarted | Rejoined | _CommonEntry
Version2Entry = ConsensusEntry | _CommonEntry | _AddedInVersion2 | RosterRecorded | ClosePrepared
Version3Entry = _CommonEntry | _AddedInVersion2 | VotingResumed | OfficerWaived
Version4Entry = ExposureProved | KeyShareConfirmed
Entry = Version2Entry | Version3Entry | Version4Entry
# The entries that carry one server's signature on `compute_entry_digest`.
SignedEntry = ClusterOpened | ClusterReassigned | AbortRequested | DowntimeReported
# The entries that carry several servers' signatures on `compute_statement_digest`.
JointEntry = (
    ElectionOpened
    | ClusterAborted
    | GraceStarted
    | GraceEnded
    | OfficerWaived
    | ClosePrepared
    | ElectionClosed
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
    WRONG_PREFIX = "wrong_prefix"
    AWAITING_OFFICER = "awaiting_officer"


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


# By version, the types to which a later version appended fields with defaults.
_FIELD_COUNTS: dict[int, dict[type[Entry], int]] = {
    1: {
        TermStarted: 2,
        Rejoined: 2,
        ElectionOpened: 1,
        ClusterOpened: 4,
        ClusterReassigned: 3,
        SubtotalCommitted: 4,
        ClusterAborted: 4,
        ElectionClosed: 1,
    },
    2: {SubtotalCommitted: 5, Recovered: 3},
    3: {},
    4: {},
}
_ENTRY_DECODERS: dict[int, Decoder[Entry]] = {
    1: Decoder(Version1Entry, "ledger entry"),
    2: Decoder(Version2Entry, "ledger entry"),
    3: Decoder(Version3Entry | Recovered, "ledger entry"),
    4: Decoder(Version4Entry, "ledger entry"),
}
_CONSENSUS_TYPES = frozenset(get_args(ConsensusEntry))
_ARRAY_DECODER: Decoder[list[msgspec.Raw]] = Decoder(list[msgspec.Raw], "ledger entry")
_VERDICT_DECODER: Decoder[Verdict] = Decoder(Verdict, "verdict")


def get_entry_version(payload: bytes) -> int:
    """Return the version byte of `payload`, or 0 if it is empty."""
    return payload[0] if payload else 0


def get_entry_fields(entry: Entry, version: int) -> dict[str, Any]:
    """Return the fields that `entry` has in `version`, in their encoded order."""
    field_count = _FIELD_COUNTS[version].get(type(entry))
    return {name: getattr(entry, name) for name in entry.__struct_fields__[:field_count]}


def encode_entry(entry: Entry, version: int | None = None) -> bytes:
    """Return the payload of `entry`: the byte `version`, by default its latest, and MessagePack."""
    if version is None and isinstance(entry, Version4Entry):
        version = EXPOSURE_ENTRY_VERSION
    elif version is None:
        has_nonce = isinstance(entry, Recovered) and bool(entry.nonce)
        is_version_2 = isinstance(entry, ConsensusEntry) and not has_nonce
        version = CONSENSUS_ENTRY_VERSION if is_version_2 else ENTRY_VERSION
    values = get_entry_fields(entry, version).values()
    return bytes([version]) + encode([entry.__struct_config__.tag, *values])


def decode_entry(payload: bytes) -> Entry:
    """Return the entry in `payload`, or raise VerificationError."""
    version = get_entry_version(payload)
    if version not in _ENTRY_DECODERS:
        raise VerificationError(
            f"unsupported ledger entry version {version}; expected 1 to {max(_ENTRY_DECODERS)}"
        )
    entry = _ENTRY_DECODERS[version].decode(payload[1:])
    if version < ENTRY_VERSION or type(entry) in _CONSENSUS_TYPES:
        _verify_encoding(entry, version, payload)
    return entry


def _verify_encoding(entry: Entry, version: int, payload: bytes) -> None:
    # Replicas recognize the entries that only a leader may create by their first bytes.
    if isinstance(entry, ConsensusEntry) and payload != encode_entry(entry, version):
        raise VerificationError(f"{type(entry).__name__} entry is not canonically encoded")
    if version < ENTRY_VERSION and isinstance(entry, SubtotalCommitted):
        _tag, *fields = _ARRAY_DECODER.decode(payload[1:])
        if len(fields) > _FIELD_COUNTS[2][SubtotalCommitted]:
            raise VerificationError(f"a subtotal of version {version} has no prefix_digest")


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


def is_from_before_its_version(payload: bytes, verdict: bytes) -> bool:
    """Return whether `verdict` is that of a release that did not know the version of `payload`."""
    is_newest = get_entry_version(payload) == EXPOSURE_ENTRY_VERSION
    return is_newest and verdict == encode_verdict(Verdict(Rejection.MALFORMED))


def compute_completion_digest(completion: bytes) -> bytes:
    """Return the digest by which an entry names the encoded completion of its evidence."""
    return hash_fields("completion", completion)


def compute_subtotal_digest(
    manifest_digest: bytes, subtotal: Subtotal, completion_digest: bytes, prefix_digest: bytes
) -> bytes:
    """Return the message that a server signs after it verified and stored the evidence."""
    domain = _select_domain("subtotal", ENTRY_VERSION)
    return hash_fields(domain, manifest_digest, encode(subtotal), completion_digest, prefix_digest)


def compute_dealing_digest(
    manifest_digest: bytes, dealer: int, dealing: Dealing, version: int = ENTRY_VERSION
) -> bytes:
    """Return the message that `dealer` signs to publish `dealing`."""
    return hash_fields(
        _select_domain("key-dealing", version), manifest_digest, dealer, encode(dealing)
    )


def compute_key_context(manifest_digest: bytes, server_index: int) -> bytes:
    """Return the context that binds a dealing or a key proof to one election and one server."""
    return hash_fields("key-context", manifest_digest, server_index)


def compute_recovery_digest(manifest_digest: bytes, term: int, index: int) -> bytes:
    """Return the message that a server signs in a recovery that its operator has authorized."""
    return hash_fields("recovery", manifest_digest, term, index)


def compute_entry_digest(
    manifest_digest: bytes, entry: SignedEntry, version: int = ENTRY_VERSION
) -> bytes:
    """Return the message that `entry.signature` signs: all the other fields."""
    unsigned_entry = msgspec.structs.replace(entry, signature=b"")
    return hash_fields(_select_domain("entry", version), manifest_digest, encode(unsigned_entry))


def verify_signed_entry(manifest: Manifest, entry: SignedEntry, signer: int, version: int) -> None:
    """Raise VerificationError unless the server `signer` signed `entry`."""
    digest = compute_entry_digest(manifest.digest, entry, version)
    verify_server_signature(manifest, signer, digest, entry.signature)


def compute_statement_digest(
    manifest_digest: bytes, entry: JointEntry, version: int = ENTRY_VERSION
) -> bytes:
    """Return the message that each of `entry.statements` signs: all the other fields."""
    unsigned_entry = msgspec.structs.replace(entry, statements=())
    return hash_fields(
        _select_domain("statement", version), manifest_digest, encode(unsigned_entry)
    )


def _select_domain(name: str, version: int) -> str:
    """Return the hash domain of a signature, so that none is valid under newer rules."""
    return name if version < ENTRY_VERSION else f"{name}-{version}"


def convert_to_ms(time_s: float) -> int:
    """Return `time_s` in the whole milliseconds that entries hold."""
    return round(time_s * 1000)
