"""The current incarnation of each server, according to the Rejoined entries of a log."""

from contextlib import suppress

from ruvera.consensus.payloads import decode_consensus_entry
from ruvera.crypto.hashing import hash_fields
from ruvera.election.checkpoint import verify_server_signature
from ruvera.election.entries import Rejoined
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError


def compute_rejoin_digest(
    manifest: Manifest, server: int, nonce: bytes, previous_nonce: bytes
) -> bytes:
    """Return the message that the process with `nonce` signs to replace its predecessor."""
    return hash_fields("rejoin", manifest.digest, server, nonce, previous_nonce)


class Incarnations:
    """Like a Raft configuration change, a Rejoined entry takes effect when it is appended.

    An invalid one has no effect. That includes the unsigned ones of release 0.2.0, whose
    processes ended with the upgrade.
    """

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._history: dict[int, list[tuple[int, bytes]]] = {}

    def verify_entry(self, entry: Rejoined) -> None:
        """Require that `entry` replaces the current nonce, and that its server signed it."""
        if entry.previous_nonce != self.get_nonce(entry.server):
            raise VerificationError(f"Rejoined of server {entry.server} names an outdated nonce")
        digest = compute_rejoin_digest(
            self._manifest, entry.server, entry.nonce, entry.previous_nonce
        )
        verify_server_signature(self._manifest, entry.server, digest, entry.signature)

    def record_entry(self, index: int, payload: bytes) -> None:
        """Track the entry at `index` if it is a valid Rejoined."""
        entry = decode_consensus_entry(payload)
        if isinstance(entry, Rejoined):
            with suppress(VerificationError):
                self.verify_entry(entry)
                self._history.setdefault(entry.server, []).append((index, entry.nonce))

    def truncate(self, size: int) -> None:
        """Drop the entries from index `size` on."""
        for history in self._history.values():
            while history and history[-1][0] >= size:
                history.pop()

    def get_nonce(self, server: int) -> bytes:
        """Return the nonce of the last Rejoined entry of `server`, or an empty one."""
        history = self._history.get(server)
        return history[-1][1] if history else b""

    def is_current(self, server: int, nonce: bytes) -> bool:
        """Return whether the last Rejoined entry of `server` has `nonce`."""
        return bool(nonce) and self.get_nonce(server) == nonce

    def is_superseded(self, server: int, nonce: bytes) -> bool:
        """Return whether a Rejoined entry of `server` has replaced `nonce`."""
        return any(item == nonce for _, item in self._history.get(server, [])[:-1])

    def get_rejoin_index(self, server: int) -> int:
        """Return the index of the last Rejoined entry of `server`, or -1."""
        history = self._history.get(server)
        return history[-1][0] if history else -1
