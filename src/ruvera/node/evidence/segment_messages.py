"""Messages between the encoders, checkers and holders of segments."""

from ruvera.election.segment_entries import SegmentEncoded
from ruvera.protocol.evidence import Evidence
from ruvera.protocol.fragments import Fragment
from ruvera.serialization import Bytes32, Index, Record, Signature


class CheckSegment(Record, frozen=True, tag="check_segment"):
    """Asks for an attestation that `entry` has the root of `evidence`."""

    entry: SegmentEncoded
    evidence: tuple[Evidence, ...]


class SegmentChecked(Record, frozen=True, tag="segment_checked"):
    """The sender's attestation of the entry with `root`."""

    root: Bytes32
    attestation: Signature


class FragmentRequest(Record, frozen=True, tag="fragment_request"):
    """Asks for the fragment `index` of a segment, or with None for the receiver's own."""

    first_ordinal: Index
    root: Bytes32
    index: Index | None


class FragmentResponse(Record, frozen=True, tag="fragment_response"):
    """The answer to `request`, without a `fragment` if the sender lacks it."""

    request: FragmentRequest
    fragment: Fragment | None
