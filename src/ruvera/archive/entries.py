"""Ledger entries of versions 1 to 4, and their lines in a record."""

from typing import Any

import msgspec

from ruvera.archive.amendments import StoredAmendment
from ruvera.election import entries, record_lines
from ruvera.election.amendments import VotingResumed
from ruvera.election.checkpoint import hash_ledger_leaf
from ruvera.election.cluster import DissolveProof
from ruvera.election.entries import (
    Statements,
    UnixMs,
    Verdict,
    VoterIndexes,
    encode_verdict,
)
from ruvera.election.limits import MAX_CLUSTER_SIZE
from ruvera.election.record_lines import RAW_ENTRY_TYPE, convert_to_json
from ruvera.errors import VerificationError
from ruvera.serialization import Bytes32, Decoder, Index, Record, Term, encode

MALFORMED = Verdict("malformed")


class Rejoined(Record, frozen=True, tag="rejoined"):
    server: Index
    nonce: bytes
    previous_nonce: bytes = b""
    signature: bytes = b""


class Recovered(Record, frozen=True, tag="recovered"):
    term: Term
    index: Index
    statements: Statements
    nonce: bytes = b""


class ElectionOpened(Record, frozen=True, tag="election_opened"):
    election_key: bytes
    statements: Statements = ()


class ClusterOpened(Record, frozen=True, tag="cluster_opened"):
    cluster_id: Bytes32
    coordinator: Index
    voter_indexes: VoterIndexes
    holders: tuple[Index, ...]
    lobby: Index | None = None
    signature: bytes = b""


class SubtotalCommitted(Record, frozen=True, tag="subtotal_committed"):
    subtotal: entries.Subtotal
    holders: tuple[Index, ...]
    attestations: Statements
    wall_time_s: int
    completion_digest: Bytes32 | None = None
    prefix_digest: Bytes32 | None = None

    def __post_init__(self) -> None:
        if len(self.subtotal.voter_indexes) > MAX_CLUSTER_SIZE:
            raise ValueError(f"a subtotal has more than {MAX_CLUSTER_SIZE} voters")


class RosterRecorded(Record, frozen=True, tag="roster_recorded"):
    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    roster: bytes


class ExposureProved(Record, frozen=True, tag="exposure_proved"):
    cluster_id: Bytes32
    voter_indexes: VoterIndexes
    roster: bytes
    certificate: bytes


class AbortRequested(Record, frozen=True, tag="abort_requested"):
    cluster_id: Bytes32
    requester: Index
    absent_voters: VoterIndexes = ()
    reported_voters: VoterIndexes = ()
    signature: bytes = b""


class ClusterAborted(Record, frozen=True, tag="cluster_aborted"):
    cluster_id: Bytes32
    dissolve_proof: DissolveProof | None
    absent_voters: VoterIndexes
    reported_voters: VoterIndexes
    statements: Statements = ()


class DowntimeReported(Record, frozen=True, tag="downtime_reported"):
    server: Index
    sequence: Index
    started_at_ms: UnixMs
    ended_at_ms: UnixMs
    signature: bytes = b""


class GraceStarted(Record, frozen=True, tag="grace_started"):
    closes_at_ms: UnixMs
    statements: Statements = ()


class GraceEnded(Record, frozen=True, tag="grace_ended"):
    ended_at_ms: UnixMs
    statements: Statements = ()


class ClosePrepared(Record, frozen=True, tag="close_prepared"):
    term: Index
    root: Bytes32
    statements: Statements = ()


class ElectionClosed(Record, frozen=True, tag="election_closed"):
    statements: Statements = ()
    term: Index = 0
    root: Bytes32 = bytes(32)


ConsensusEntry = entries.TermStarted | Rejoined | Recovered
_CommonEntry = (
    entries.KeyDealt
    | entries.DealerAccused
    | entries.KeyShareConfirmed
    | ElectionOpened
    | ClusterOpened
    | entries.ClusterReassigned
    | SubtotalCommitted
    | ClusterAborted
    | ElectionClosed
    | entries.DecryptionShared
)
_AddedInVersion2 = StoredAmendment | AbortRequested | DowntimeReported | GraceStarted | GraceEnded
_Version1Entry = entries.TermStarted | Rejoined | _CommonEntry
_Version2Entry = ConsensusEntry | _CommonEntry | _AddedInVersion2 | RosterRecorded | ClosePrepared
_Version3Entry = _CommonEntry | _AddedInVersion2 | VotingResumed | entries.OfficerWaived | Recovered
_Version4Entry = ExposureProved | entries.KeyShareConfirmed
Entry = _Version2Entry | _Version3Entry | _Version4Entry

_DECODERS = {
    bytes([version]): Decoder[Entry](entry_type, "ledger entry")
    for version, entry_type in enumerate(
        (_Version1Entry, _Version2Entry, _Version3Entry, _Version4Entry), 1
    )
}
_decode_array = Decoder[list[msgspec.Raw]](list[msgspec.Raw], "ledger entry").decode
# By version and type, the number of fields before those that a later version appended.
_FIELD_COUNTS: dict[tuple[int, type[Entry]], int] = {
    (1, Rejoined): 2,
    (1, ElectionOpened): 1,
    (1, ClusterOpened): 4,
    (1, entries.ClusterReassigned): 3,
    (1, SubtotalCommitted): 4,
    (1, ClusterAborted): 4,
    (1, ElectionClosed): 1,
    (2, SubtotalCommitted): 5,
    (2, Recovered): 3,
}


class LedgerLine(record_lines.LedgerLine, frozen=True):
    """`version` is the entry's, which records up to release 0.2.0 omit."""

    version: int = 1


def decode_entry(payload: bytes, verdict: bytes = b"") -> Entry | None:
    """Return the entry in `payload`, or None if it is malformed.

    Releases before 0.5.0 could not decode version 4, and their recorded `verdict` stands.
    """
    decoder = _DECODERS.get(payload[:1])
    if decoder is None or (payload[0] == 4 and verdict == encode_verdict(MALFORMED)):
        return None
    try:
        entry = decoder.decode(payload[1:])
    except VerificationError:
        return None
    if isinstance(entry, ConsensusEntry) and payload != _encode_entry(entry, payload[0]):
        return None
    if isinstance(entry, SubtotalCommitted) and payload[0] < 3:
        _tag, *fields = _decode_array(payload[1:])
        return entry if len(fields) <= _FIELD_COUNTS[2, SubtotalCommitted] else None
    return entry


def build_ledger_line(index: int, payload: bytes, verdict: bytes) -> LedgerLine:
    """Return the readable form of the encoded entry and verdict at `index`."""
    entry_type, fields, version = RAW_ENTRY_TYPE, {"payload": payload}, 1
    entry = decode_entry(payload, verdict)
    if entry is not None and _encode_entry(entry, payload[0]) == payload:
        entry_type, version = str(entry.__struct_config__.tag), payload[0]
        fields = _get_fields(entry, version)
    return LedgerLine(
        index,
        entry_type,
        {name: convert_to_json(value) for name, value in fields.items()},
        record_lines.convert_verdict_to_json(verdict),
        hash_ledger_leaf(payload, verdict).hex(),
        version,
    )


def restore_ledger_entry(line: LedgerLine) -> tuple[bytes, bytes]:
    """Return the encoded entry and verdict of `line`, or raise VerificationError."""
    payload, verdict = record_lines.encode_line_fields(line, line.version)
    if build_ledger_line(line.index, payload, verdict) != line:
        raise VerificationError("its fields do not match its type or its leaf_hash")
    return payload, verdict


def _get_fields(entry: Entry, version: int) -> dict[str, Any]:
    names = entry.__struct_fields__[: _FIELD_COUNTS.get((version, type(entry)))]
    return {name: getattr(entry, name) for name in names}


def _encode_entry(entry: Entry, version: int) -> bytes:
    values = _get_fields(entry, version).values()
    return bytes([version]) + encode([entry.__struct_config__.tag, *values])
