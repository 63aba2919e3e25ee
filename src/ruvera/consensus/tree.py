"""The log's Merkle tree, with proofs for slices of consecutive entries."""

from collections.abc import Iterable, Sequence

from ruvera.crypto.hashing import DIGEST_SIZE
from ruvera.crypto.merkle import MerkleTree, iterate_proof_nodes, verify_multiproof

# A round asks for the roots of the sizes of the last few rounds, several times.
MAX_CACHED_ROOTS = 16


class LogTree(MerkleTree):
    """A slice's proof holds the subtree roots of everything before it, and so also the prefix."""

    def __init__(self, leaf_hashes: Iterable[bytes] = ()) -> None:
        super().__init__(leaf_hashes)
        self._roots_by_size: dict[int, bytes] = {}

    def get_root(self, size: int) -> bytes:
        """Return the root of the tree of the first `size` leaves."""
        roots = self._roots_by_size
        if size not in roots:
            roots[size] = super().get_root(size)
            if len(roots) > MAX_CACHED_ROOTS:
                del roots[next(iter(roots))]
        return roots[size]

    def truncate(self, size: int) -> None:
        """Keep only the first `size` leaves."""
        super().truncate(size)
        self._roots_by_size.clear()

    def get_leaf(self, index: int) -> bytes:
        """Return the leaf hash at `index`."""
        return self.get_subtree_root(0, index, self.size)

    def prove_slice(self, first_index: int, end_index: int, size: int) -> bytes:
        """Return the proof of the leaves from `first_index` to `end_index` under `size` leaves."""
        nodes = iterate_proof_nodes(range(first_index, end_index), size)
        return b"".join([self.get_subtree_root(*node, size) for node in nodes])

    def verify_slice(
        self, first_index: int, leaf_hashes: Sequence[bytes], size: int, proof: bytes, root: bytes
    ) -> int:
        """Verify a slice of another tree. Return a number of leading leaves that both trees share.

        That number is `first_index` exactly if the slice connects to this tree.
        """
        leaves = dict(enumerate(leaf_hashes, first_index))
        verify_multiproof(leaves, size, proof, root)
        shared_size = first_index
        for position, (height, node_index) in enumerate(iterate_proof_nodes(leaves, size)):
            start_index, end_index = node_index << height, (node_index + 1) << height
            node = proof[position * DIGEST_SIZE : (position + 1) * DIGEST_SIZE]
            if end_index <= first_index and (
                end_index > self.size
                or node != self.get_subtree_root(height, node_index, self.size)
            ):
                shared_size = min(shared_size, start_index)
        return shared_size
