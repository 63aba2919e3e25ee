"""What consensus must know of payloads: their limits, and the entries that it creates itself."""

from collections.abc import Iterable

from ruvera.election.entries import Entry, Recovered, Rejoined, TermStarted, try_decode_entry
from ruvera.errors import VerificationError
from ruvera.serialization import encode

# Nine encrypted paper ballots of the largest layout have 263 KiB.
MAX_PAYLOAD_BYTES = 272 * 1024
# A leader ends a batch with the first payload that reaches this size.
MAX_BATCH_BYTES = 256 * 1024
MAX_BATCH_ENTRIES = 8192

# Comparing tags avoids decoding every payload a second time. The version byte and the array
# header precede the tag.
_TAG_OFFSET = 2
_CONSENSUS_TAGS = tuple(
    encode(entry_type.__struct_config__.tag) for entry_type in (TermStarted, Rejoined, Recovered)
)


def has_consensus_tag(payload: bytes) -> bool:
    """Return whether `payload` begins like an entry that only a leader may create."""
    return payload.startswith(_CONSENSUS_TAGS, _TAG_OFFSET)


def decode_consensus_entry(payload: bytes) -> Entry | None:
    """Return the entry in `payload` if it is well formed and only a leader may create it."""
    return try_decode_entry(payload) if has_consensus_tag(payload) else None


def read_started_term(payload: bytes) -> int:
    """Return the term that `payload` starts, or 0 if it is no TermStarted."""
    if not has_consensus_tag(payload):
        return 0
    entry = try_decode_entry(payload)
    return entry.term if isinstance(entry, TermStarted) else 0


def is_submittable(payload: bytes) -> bool:
    """Return whether any server may submit `payload`."""
    return len(payload) <= MAX_PAYLOAD_BYTES and not has_consensus_tag(payload)


def verify_payload_sizes(payloads: Iterable[bytes]) -> None:
    """Require that each of `payloads` fits the frames and files that must later hold it."""
    if (size := max(map(len, payloads), default=0)) > MAX_PAYLOAD_BYTES:
        raise VerificationError(
            f"ledger entry of {size} bytes exceeds the limit of {MAX_PAYLOAD_BYTES}"
        )


def verify_submission(payload: bytes) -> None:
    """Require that a server may submit `payload`."""
    verify_payload_sizes([payload])
    if not is_submittable(payload):
        raise VerificationError("TermStarted, Rejoined and Recovered entries cannot be submitted")


def verify_round_size(payloads: tuple[bytes, ...]) -> None:
    """Require that `payloads` are at most a full batch and the consensus entries of all servers."""
    verify_payload_sizes(payloads)
    byte_count = sum(map(len, payloads))
    if len(payloads) > 2 * MAX_BATCH_ENTRIES or byte_count > 4 * MAX_BATCH_BYTES:
        raise VerificationError(
            f"round of {len(payloads)} entries and {byte_count} bytes exceeds the limits"
        )
