"""The processes of each server, according to the Rejoined entries of a log."""

from bisect import bisect_left
from collections.abc import Iterable

from ruvera.consensus.messages import Vote
from ruvera.consensus.safety import is_valid_rejoin
from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import verify_server_signature, verify_server_signatures
from ruvera.election.entries import Entry, Recovered, Rejoined, compute_recovery_digest
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


def compute_rejoin_digest(
    manifest: Manifest, server: int, nonce: bytes, previous_nonce: bytes
) -> bytes:
    """Return the message that the process with `nonce` signs to replace its predecessor."""
    return hash_fields("rejoin", manifest.digest, server, nonce, previous_nonce)


def compute_recovery_nonce(votes: Iterable[Vote]) -> bytes:
    """Return the nonce of a Recovered entry. A server signs only a view that has its own vote."""
    return hash_fields("recovery-nonce", *(vote.nonce for vote in votes))


def is_recorded_recovery(manifest: Manifest, entry: Entry | None, index: int) -> bool:
    """Return whether `entry` is a Recovered that a quorum signed for `index`."""
    if not isinstance(entry, Recovered) or entry.index != index:
        return False
    digest = compute_recovery_digest(manifest.digest, entry.term, index)
    try:
        verify_server_signatures(manifest, digest, entry.statements, manifest.quorum)
    except VerificationError:
        return False
    return True


class Incarnations:
    """An invalid Rejoined entry has no effect."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        # By server: the ledger index and the nonce of each valid entry.
        self._indexes: dict[int, list[int]] = {}
        self._nonces: dict[int, list[bytes]] = {}
        self._all_indexes: list[int] = []

    def is_valid_entry(self, entry: Rejoined) -> bool:
        """Return whether `entry` may be its server's next, and is signed by it."""
        server, nonce, previous_nonce = entry.server, entry.nonce, entry.previous_nonce
        if not is_valid_rejoin(self._nonces.get(server, []), nonce, previous_nonce):
            return False
        digest = compute_rejoin_digest(self._manifest, server, nonce, previous_nonce)
        try:
            verify_server_signature(self._manifest, server, digest, entry.signature)
        except VerificationError:
            return False
        return True

    def record_entry(self, index: int, entry: Entry | None) -> None:
        """Track the entry at `index` if it is a valid Rejoined."""
        if isinstance(entry, Rejoined) and self.is_valid_entry(entry):
            self._indexes.setdefault(entry.server, []).append(index)
            self._nonces.setdefault(entry.server, []).append(entry.nonce)
            self._all_indexes.append(index)

    def truncate(self, size: int) -> None:
        """Drop the entries from index `size` on."""
        del self._all_indexes[bisect_left(self._all_indexes, size) :]
        for server, indexes in self._indexes.items():
            count = bisect_left(indexes, size)
            del indexes[count:], self._nonces[server][count:]

    def get_nonce(self, server: int, size: int) -> bytes:
        """Return the latest nonce of `server` in the first `size` entries, or an empty one."""
        count = bisect_left(self._indexes.get(server, ()), size)
        return self._nonces[server][count - 1] if count else b""

    def find_last_change(self, size: int) -> int:
        """Return the length of the shortest prefix with the nonces of the first `size` entries."""
        count = bisect_left(self._all_indexes, size)
        return self._all_indexes[count - 1] + 1 if count else 0

    def is_current(self, server: int, nonce: bytes) -> bool:
        """Return whether the last Rejoined entry of `server` has `nonce`."""
        return self._nonces.get(server, [])[-1:] == [nonce]

    def find_successor_index(self, server: int, nonce: bytes) -> int | None:
        """Return the index of the Rejoined entry of `server` that replaced `nonce`, if any."""
        if not self.is_superseded(server, nonce):
            return None
        return self._indexes[server][self._nonces[server].index(nonce) + 1]

    def is_superseded(self, server: int, nonce: bytes) -> bool:
        """Return whether a Rejoined entry of `server` has replaced `nonce`."""
        return nonce in self._nonces.get(server, [])[:-1]
