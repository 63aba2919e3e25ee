"""The entries of the ledger, their verdicts and their encoding."""

from enum import StrEnum
from typing import Annotated

from ruvera.crypto.hashing import hash_fields
from ruvera.crypto.threshold import Dealing
from ruvera.election.checkpoint import ServerSignature
from ruvera.election.cluster import CLUSTER_SIZE_LIMIT, DissolveProof
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Signature, encode

ENTRY_VERSION = 1
COMMITMENT_DIGEST_SIZE = 32

VoterIndexes = Annotated[tuple[Index, ...], CLUSTER_SIZE_LIMIT]


class TermStarted(Record, frozen=True, tag="term_started"):
    """The first entry of each leader."""

    term: Index
    leader: Index


class Rejoined(Record, frozen=True, tag="rejoined"):
    """The start of a new incarnation of `server`."""

    server: Index
    nonce: bytes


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
    """Fixes the dealer set and publishes its key."""

    election_key: bytes


class ClusterOpened(Record, frozen=True, tag="cluster_opened"):
    """Reserves the free voters among `voter_indexes`. The verdict lists the others."""

    cluster_id: Bytes32
    coordinator: Index
    voter_indexes: VoterIndexes
    holders: tuple[Index, ...]


class ClusterReassigned(Record, frozen=True, tag="cluster_reassigned"):
    """Names the successor of the coordinator of `epoch - 1`."""

    cluster_id: Bytes32
    coordinator: Index
    epoch: Index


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


class SubtotalCommitted(Record, frozen=True, tag="subtotal_committed", omit_defaults=True):
    """Counts a subtotal. `wall_time_s`, the coordinator's Unix time, only feeds the turnout.

    With the subtotal's `draft_digest`, `completion_digest` identifies the attested evidence.
    Version 1 entries have none.
    """

    subtotal: Subtotal
    holders: tuple[Index, ...]
    attestations: tuple[ServerSignature, ...]
    wall_time_s: int
    completion_digest: Bytes32 | None = None


class ClusterAborted(Record, frozen=True, tag="cluster_aborted"):
    """Frees a cluster's voters, and marks them exposed unless `dissolve_proof` is valid."""

    cluster_id: Bytes32
    dissolve_proof: DissolveProof | None
    absent_voters: VoterIndexes
    reported_voters: VoterIndexes


class ElectionClosed(Record, frozen=True, tag="election_closed"):
    """A majority's signatures on the close digest. Aborts every open cluster."""

    statements: tuple[ServerSignature, ...]


class DecryptionShared(Record, frozen=True, tag="decryption_shared"):
    """One server's decryption share, with its proof, of the sum of all subtotals."""

    server: Index
    share: bytes


Entry = (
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


_VERSION_PREFIX = bytes([ENTRY_VERSION])
_ENTRY_DECODER: Decoder[Entry] = Decoder(Entry, "ledger entry")
_VERDICT_DECODER: Decoder[Verdict] = Decoder(Verdict, "verdict")


def encode_entry(entry: Entry) -> bytes:
    """Return the payload of `entry`: one version byte, then MessagePack."""
    return _VERSION_PREFIX + encode(entry)


def decode_entry(payload: bytes) -> Entry:
    """Return the entry in `payload`, or raise VerificationError."""
    if payload and payload[0] != ENTRY_VERSION:
        raise VerificationError(
            f"unsupported ledger entry version {payload[0]}; expected {ENTRY_VERSION}"
        )
    return _ENTRY_DECODER.decode(payload[1:])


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


def compute_close_digest(manifest_digest: bytes) -> bytes:
    """Return the message that a server signs once its clock has passed the closing time."""
    return hash_fields("close", manifest_digest)
