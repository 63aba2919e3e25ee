"""The current incarnation of each server, according to the Rejoined entries of a log."""

from ruvera.election.entries import Rejoined, TermStarted, decode_entry, encode_entry
from ruvera.serialization import encode

# Comparing prefixes avoids decoding every payload a second time.
_REJOINED_PREFIX = encode_entry(Rejoined(0, b"")).removesuffix(encode(0) + 3 * encode(b""))
_TERM_STARTED_PREFIX = encode_entry(TermStarted(0, 0)).removesuffix(encode(0) + encode(0))


def is_consensus_entry(payload: bytes) -> bool:
    """Return whether `payload` has a type that only a leader may create."""
    return payload.startswith((_REJOINED_PREFIX, _TERM_STARTED_PREFIX))


class Incarnations:
    """Like a Raft configuration change, a Rejoined entry takes effect when it is appended."""

    def __init__(self) -> None:
        self._history: dict[int, list[tuple[int, bytes]]] = {}

    def record_entry(self, index: int, payload: bytes) -> None:
        """Track the entry at `index` if it is a Rejoined."""
        if payload.startswith(_REJOINED_PREFIX):
            entry = decode_entry(payload)
            if isinstance(entry, Rejoined):
                self._history.setdefault(entry.server, []).append((index, entry.nonce))

    def truncate(self, size: int) -> None:
        """Drop the entries from index `size` on."""
        for history in self._history.values():
            while history and history[-1][0] >= size:
                history.pop()

    def is_current(self, server: int, nonce: bytes) -> bool:
        """Return whether the last Rejoined entry of `server` has `nonce`."""
        history = self._history.get(server)
        return history[-1][1] == nonce if history else False

    def get_rejoin_index(self, server: int) -> int:
        """Return the index of the last Rejoined entry of `server`, or -1."""
        history = self._history.get(server)
        return history[-1][0] if history else -1
