"""Keeps the ledger's opening and its close in the key directory, for a recovery from older logs.

A server signs no log without the close that it has signed, and pages pin the election key. So a
recovery must restore both, even if every data directory that held them is lost.
"""

import logging
from itertools import accumulate

from ruvera.consensus.branches import is_accepted_close
from ruvera.consensus.log import Log
from ruvera.consensus.messages import LogRecord
from ruvera.crypto.merkle import extract_inclusion_proof, verify_multiproof
from ruvera.election.checkpoint import Checkpoint, ProvenEntry, hash_ledger_leaf, verify_checkpoint
from ruvera.election.closing_record import SegmentKind, SegmentSource
from ruvera.election.manifest import Manifest
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Decoder, Index, Record

logger = logging.getLogger(__name__)

MAX_SEGMENT_ENTRIES = 4096
MAX_SEGMENT_BYTES = 4 * 1024 * 1024


class LedgerSegment(Record, frozen=True):
    """The last `records` under `checkpoint`. A log of `required_size` commits does not need it."""

    required_size: Index
    checkpoint: Checkpoint
    records: tuple[LogRecord, ...]
    proof: bytes

    @property
    def first_index(self) -> int:
        """The ledger index of the first record."""
        return self.checkpoint.size - len(self.records)

    def list_leaf_hashes(self) -> list[bytes]:
        """Return the Merkle leaf of each record."""
        return [hash_ledger_leaf(record.payload, record.verdict) for record in self.records]

    def prove_close(self) -> ProvenEntry | None:
        """Return the close or cancellation among `records`, if any, with its inclusion proof."""
        for index, item in enumerate(self.records, self.first_index):
            if is_accepted_close(item.payload, item.verdict):
                leaves = dict(enumerate(self.list_leaf_hashes(), self.first_index))
                proof = extract_inclusion_proof(leaves, self.checkpoint.size, self.proof, index)
                return ProvenEntry(index, item.payload, item.verdict, proof, self.checkpoint)
        return None

    def extends_log(self, log: Log) -> bool:
        """Return whether `log` has every earlier entry, and no contradicting commit."""
        index, size, root = self.first_index, self.checkpoint.size, self.checkpoint.root
        return (
            index <= log.size
            and index + log.count_known_records(index, self.records) >= log.committed_size
            and log.tree.verify_slice(index, self.list_leaf_hashes(), size, self.proof, root)
            == index
        )


def build_segment(
    log: Log, checkpoint: Checkpoint, required_size: int, min_index: int = 0
) -> LedgerSegment:
    """Return the last entries under `checkpoint` from `min_index` on, within the limits."""
    size = checkpoint.size
    records = log.read_records(max(size - MAX_SEGMENT_ENTRIES, min_index), size)
    byte_counts = accumulate(len(item.payload) + len(item.verdict) for item in reversed(records))
    record_count = sum(byte_count <= MAX_SEGMENT_BYTES for byte_count in byte_counts)
    proof = log.tree.prove_slice(size - record_count, size, size)
    return LedgerSegment(required_size, checkpoint, tuple(records[-record_count:]), proof)


def load_segment(
    source: SegmentSource, manifest: Manifest, kind: SegmentKind
) -> LedgerSegment | None:
    """Return the verified segment of `kind`, or None if it is missing or damaged."""
    try:
        if (data := source.read_segment(kind)) is None:
            return None
        segment = Decoder[LedgerSegment](LedgerSegment, "ledger segment").decode(data)
        verify_checkpoint(manifest, segment.checkpoint)
        leaves = dict(enumerate(segment.list_leaf_hashes(), segment.first_index))
        verify_multiproof(leaves, segment.checkpoint.size, segment.proof, segment.checkpoint.root)
    except (InputError, VerificationError) as error:
        logger.error("ignoring the ledger's %s in the key directory: %s", kind, error)
        return None
    return segment


def load_close_proof(source: SegmentSource, manifest: Manifest) -> ProvenEntry | None:
    """Return the committed close or cancellation in the segments of `source`, if any."""
    for kind in (SegmentKind.RESULT, SegmentKind.CLOSE):
        if (segment := load_segment(source, manifest, kind)) and (close := segment.prove_close()):
            return close
    return None
