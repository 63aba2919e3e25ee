"""The ledger entry that commits to the erasure coding of evidence."""

from typing import Annotated

import msgspec

from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import ServerSignature
from ruvera.serialization import Bytes32, Index, Record, encode

MAX_SEGMENT_SUBTOTAL_COUNT = 256


class SegmentEncoded(Record, frozen=True, tag="segment_encoded"):
    """The Merkle `root` of the fragments of the evidence of consecutive subtotals.

    The first accepted subtotal has ordinal 0, and a recovery may reassign ordinals. Each server
    but the `absent_servers` stores a fragment. Each attester has computed `root` itself.

    A segment with lost evidence cannot be encoded again. With `is_replacement`, this one takes over
    a part of it, and no attester could fetch the subtotals that border on that part.
    """

    recovery_digest: bytes
    first_ordinal: Index
    subtotal_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SEGMENT_SUBTOTAL_COUNT)]
    absent_servers: tuple[Index, ...]
    root: Bytes32
    attestations: tuple[ServerSignature, ...] = ()
    is_replacement: bool = False

    @property
    def ordinals(self) -> range:
        """The ordinals of the segment's subtotals."""
        return range(self.first_ordinal, self.first_ordinal + self.subtotal_count)


def compute_segment_digest(manifest_digest: bytes, entry: SegmentEncoded) -> bytes:
    """Return the message of an attestation: all the other fields."""
    unsigned_entry = msgspec.structs.replace(entry, attestations=())
    return hash_fields("segment", manifest_digest, encode(unsigned_entry))
