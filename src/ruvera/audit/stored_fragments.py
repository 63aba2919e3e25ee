"""Restores evidence from the fragments in stopped servers' storage."""

from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache

from ruvera.election.entries import SubtotalCommitted, compute_completion_digest
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.protocol.evidence import Evidence, compute_draft_digest
from ruvera.protocol.fragment_table import iterate_fragment_roots, read_fragment
from ruvera.protocol.fragments import ErasureCode
from ruvera.runtime import Storage


@dataclass(frozen=True)
class _Source:
    """The key of the caches, which last for one export."""

    manifest: Manifest
    storages: tuple[Storage, ...]


def find_coded_evidence(
    manifest: Manifest, storages: tuple[Storage, ...], entry: SubtotalCommitted
) -> Evidence | None:
    """Return the evidence with the digests of `entry`, if `storages` have enough fragments."""
    source = _Source(manifest, storages)
    digests = entry.subtotal.draft_digest + entry.completion_digest
    if (location := _index_segments(source).get(digests)) is None:
        return None
    root, offset = location
    return _decode_segment(source, root)[offset]


@lru_cache(maxsize=1)
def _index_segments(source: _Source) -> dict[bytes, tuple[bytes, int]]:
    """Return the root and offset of all evidence by its digests, whichever ledger branch has it."""
    roots = {root for storage in source.storages for root in iterate_fragment_roots(storage)}
    return {
        compute_draft_digest(item.draft) + compute_completion_digest(item.completion): (
            root,
            offset,
        )
        for root in roots
        for offset, item in enumerate(_decode_segment(source, root))
    }


@lru_cache(maxsize=1)
def _decode_segment(source: _Source, root: bytes) -> list[Evidence]:
    code = ErasureCode(source.manifest)
    with suppress(VerificationError):
        fragments = (read_fragment(storage, code, root) for storage in source.storages)
        return code.decode_segment(list(filter(None, fragments)))
    return []
