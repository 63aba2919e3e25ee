"""The erasure code of evidence: a segment of consecutive subtotals becomes a fragment a server.

The code is ISA-L's systematic Reed-Solomon code with a Cauchy matrix, so any `threshold` distinct
fragments restore a segment. Its field has 256 elements. With more servers than that, several store
the same fragment, and the threshold shrinks by that factor.

A Merkle root covers each fragment's threshold and data, so a fragment verifies by itself.

Near a bare quorum, the fragments together are 100 times their segment. The code works on each byte
offset separately, so it then runs in stripes, and a fragment is computed again when it is needed.
"""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from hashlib import sha256
from itertools import chain
from math import ceil
from typing import TYPE_CHECKING, NamedTuple

from ruvera.crypto.merkle import LEAF_PREFIX, MerkleTree, hash_leaf, verify_inclusion
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.evidence import Evidence
from ruvera.serialization import Decoder, Index, Record, encode

if TYPE_CHECKING:
    from pyeclib.ec_iface import ECDriver

MAX_FRAGMENT_COUNT = 256
# Of all fragments together.
MAX_STRIPE_BYTES = 16 * 2**20
_LENGTH_SIZE = 4
_FIELD_SIZE = 256


class Fragment(Record, frozen=True):
    """One of a segment's fragments, with the `proof` of its inclusion under the root."""

    index: Index
    threshold: Index
    data: bytes
    proof: bytes


class SegmentFragments:
    """The `count` fragments of a segment with the equal `parts`, by index.

    `byte_count` is the memory that it retains.
    """

    def __init__(self, parts: list[bytes], count: int) -> None:
        self._threshold, self._count = len(parts), count
        hashes = [sha256(LEAF_PREFIX + len(parts).to_bytes(2)) for _ in range(count)]
        self._blocks = parts
        for stripe in _iterate_stripes(parts, count):
            blocks = _encode_parts(stripe, count)
            for leaf_hash, block in zip(hashes, blocks, strict=True):
                leaf_hash.update(block)
            if len(stripe[0]) == len(parts[0]):
                self._blocks = blocks
        self._tree = MerkleTree(leaf_hash.digest() for leaf_hash in hashes)
        self.root = self._tree.get_root(count)
        self.byte_count = sum(map(len, self._blocks))

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, index: int) -> Fragment:
        proof = self._tree.prove_inclusion(index, self._count)
        data = self._blocks[index] if index < len(self._blocks) else self._compute_block(index)
        return Fragment(index, self._threshold, data, proof)

    def _compute_block(self, index: int) -> bytes:
        """The library computes only all blocks at once, so this sums the products of one."""
        tables, total = _compute_product_tables(self._threshold, self._count)[index], 0
        for offset, part in zip(range(0, len(tables), _FIELD_SIZE), self._blocks, strict=True):
            total ^= int.from_bytes(part.translate(tables[offset : offset + _FIELD_SIZE]))
        return total.to_bytes(len(self._blocks[0]))


class Encoding(NamedTuple):
    """All `fragments` of a segment, under their Merkle `root`."""

    root: bytes
    fragments: SegmentFragments


decode_fragment = Decoder[Fragment](Fragment, "fragment").decode
_decode_evidence_list = Decoder[list[Evidence]](list[Evidence], "segment").decode


class ErasureCode:
    """The code for the servers of one manifest."""

    def __init__(self, manifest: Manifest) -> None:
        self._honest_count = manifest.quorum - manifest.fault_limit
        self._servers_per_fragment = ceil(manifest.server_count / MAX_FRAGMENT_COUNT)
        self.fragment_count = ceil(manifest.server_count / self._servers_per_fragment)

    def get_fragment_index(self, server: int) -> int:
        """Return the index of the fragment that `server` stores."""
        return server % self.fragment_count

    def compute_threshold(self, absent_count: int) -> int:
        """Return the distinct fragments on any quorum's honest servers, of which some have none."""
        return ceil((self._honest_count - absent_count) / self._servers_per_fragment)

    def encode_segment(self, evidence: Sequence[Evidence], absent_count: int) -> Encoding:
        """Return the fragments of `evidence`. At most `n - Q` servers may be absent."""
        threshold, count = self.compute_threshold(absent_count), self.fragment_count
        content = encode(evidence)
        size = ceil((_LENGTH_SIZE + len(content)) / threshold)
        segment = (len(content).to_bytes(_LENGTH_SIZE) + content).ljust(size * threshold, b"\0")
        parts = [segment[offset : offset + size] for offset in range(0, len(segment), size)]
        fragments = SegmentFragments(parts, count)
        return Encoding(fragments.root, fragments)

    def verify_fragment(self, fragment: Fragment, root: bytes) -> None:
        """Raise VerificationError unless `fragment` is under `root`."""
        if not fragment.data or not 1 <= fragment.threshold <= self.fragment_count:
            raise VerificationError(
                f"a fragment needs data and a threshold from 1 to {self.fragment_count}"
            )
        leaf_hash = hash_leaf(fragment.threshold.to_bytes(2) + fragment.data)
        verify_inclusion(leaf_hash, fragment.index, self.fragment_count, fragment.proof, root)

    def decode_segment(self, fragments: Collection[Fragment]) -> list[Evidence]:
        """Return the evidence in verified `fragments`, or raise VerificationError."""
        shapes = {(item.threshold, len(item.data)) for item in fragments}
        if len(shapes) != 1:
            raise VerificationError(f"the fragments have {len(shapes)} shapes; expected 1")
        [(threshold, _)] = shapes
        blocks = sorted({item.index: item.data for item in fragments}.items())[:threshold]
        if len(blocks) < threshold:
            raise VerificationError(f"{len(blocks)} fragments are fewer than {threshold}")
        indexes, count = [index for index, _ in blocks], self.fragment_count
        stripes = _iterate_stripes([block for _, block in blocks], count)
        decoded_stripes = [_decode_parts(indexes, stripe, count) for stripe in stripes]
        segment = b"".join(chain.from_iterable(zip(*decoded_stripes, strict=True)))
        length = int.from_bytes(segment[:_LENGTH_SIZE])
        return _decode_evidence_list(segment[_LENGTH_SIZE : _LENGTH_SIZE + length])


def check_erasure_coding() -> None:
    """Raise RuveraError unless the library for erasure coding is installed."""
    try:
        _create_driver(1, 2)
    except ImportError as error:
        raise RuveraError(
            f"a server needs the package pyeclib, and so Linux; reinstall Ruvera with pip ({error})"
        ) from error


def _iterate_stripes(blocks: list[bytes], fragment_count: int) -> Iterator[list[bytes]]:
    width = MAX_STRIPE_BYTES // fragment_count
    for offset in range(0, len(blocks[0]), width):
        yield [block[offset : offset + width] for block in blocks]


def _encode_parts(parts: list[bytes], count: int) -> list[bytes]:
    # The library's header has its version, which must not affect the root.
    items = _create_driver(len(parts), count).encode(b"".join(parts))
    return [item[-len(parts[0]) :] for item in items[:count]]


def _decode_parts(indexes: list[int], blocks: list[bytes], count: int) -> list[bytes]:
    driver, size = _create_driver(len(blocks), count), len(blocks[0])
    # The library's headers depend only on the sizes.
    headers = [item[:-size] for item in driver.encode(bytes(size * len(blocks)))]
    data = driver.decode([headers[i] + block for i, block in zip(indexes, blocks, strict=True)])
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


@lru_cache(maxsize=1)
def _compute_product_tables(threshold: int, count: int) -> list[bytes]:
    """Return for each fragment the products of each part's coefficient with every byte value."""
    size, values = threshold * _FIELD_SIZE, bytes(range(_FIELD_SIZE))
    offsets = range(0, size, _FIELD_SIZE)
    return _encode_parts([(bytes(offset) + values).ljust(size, b"\0") for offset in offsets], count)


@lru_cache(maxsize=8)
def _create_driver(threshold: int, fragment_count: int) -> "ECDriver":
    # Trustees and auditors import this module on systems that lack the library.
    from pyeclib.ec_iface import ECDriver

    return ECDriver(k=threshold, m=max(1, fragment_count - threshold), ec_type="isa_l_rs_cauchy")
