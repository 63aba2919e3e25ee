"""The erasure code of evidence: a segment of consecutive subtotals becomes a fragment a server.

The code is ISA-L's systematic Reed-Solomon code with a Cauchy matrix, so any `threshold` distinct
fragments restore a segment. Its field has 256 elements. With more servers than that, several store
the same fragment, and the threshold shrinks by that factor.

A Merkle root covers each fragment's threshold and data, so a fragment verifies by itself.
"""

from collections.abc import Collection, Sequence
from functools import lru_cache
from math import ceil
from typing import TYPE_CHECKING, NamedTuple

from ruvera.crypto.merkle import MerkleTree, hash_leaf, verify_inclusion
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.evidence import Evidence
from ruvera.serialization import Decoder, Index, Record, encode

if TYPE_CHECKING:
    from pyeclib.ec_iface import ECDriver

MAX_FRAGMENT_COUNT = 256
_LENGTH_SIZE = 4


class Fragment(Record, frozen=True):
    """One of a segment's fragments, with the `proof` of its inclusion under the root."""

    index: Index
    threshold: Index
    data: bytes
    proof: bytes


class Encoding(NamedTuple):
    """All `fragments` of a segment, by index."""

    root: bytes
    fragments: list[Fragment]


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
        # The library's header has its version, which must not affect the root.
        blocks = [item[-size:] for item in _create_driver(threshold, count).encode(segment)[:count]]
        tree = MerkleTree(_hash_fragment(threshold, block) for block in blocks)
        fragments = [
            Fragment(index, threshold, block, tree.prove_inclusion(index, count))
            for index, block in enumerate(blocks)
        ]
        return Encoding(tree.get_root(count), fragments)

    def verify_fragment(self, fragment: Fragment, root: bytes) -> None:
        """Raise VerificationError unless `fragment` is under `root`."""
        if not fragment.data or not 1 <= fragment.threshold <= self.fragment_count:
            raise VerificationError(
                f"a fragment needs data and a threshold from 1 to {self.fragment_count}"
            )
        leaf_hash = _hash_fragment(fragment.threshold, fragment.data)
        verify_inclusion(leaf_hash, fragment.index, self.fragment_count, fragment.proof, root)

    def decode_segment(self, fragments: Collection[Fragment]) -> list[Evidence]:
        """Return the evidence in verified `fragments`, or raise VerificationError."""
        shapes = {(item.threshold, len(item.data)) for item in fragments}
        if len(shapes) != 1:
            raise VerificationError(f"the fragments have {len(shapes)} shapes; expected 1")
        [(threshold, size)] = shapes
        blocks = sorted({item.index: item.data for item in fragments}.items())[:threshold]
        if len(blocks) < threshold:
            raise VerificationError(f"{len(blocks)} fragments are fewer than {threshold}")
        driver = _create_driver(threshold, self.fragment_count)
        # The library's headers depend only on the sizes.
        templates = driver.encode(bytes(size * threshold))
        segment = driver.decode([templates[index][:-size] + block for index, block in blocks])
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


def _hash_fragment(threshold: int, data: bytes) -> bytes:
    return hash_leaf(threshold.to_bytes(2) + data)


@lru_cache(maxsize=8)
def _create_driver(threshold: int, fragment_count: int) -> "ECDriver":
    # Trustees and auditors import this module on systems that lack the library.
    from pyeclib.ec_iface import ECDriver

    return ECDriver(k=threshold, m=max(1, fragment_count - threshold), ec_type="isa_l_rs_cauchy")
