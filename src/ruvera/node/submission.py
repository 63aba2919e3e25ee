"""Signing and retransmission of the ledger entries that a server submits."""

from typing import TypeVar

from msgspec.structs import replace

from ruvera.election.entries import SignedEntry, compute_entry_digest
from ruvera.node import timing
from ruvera.node.context import NodeContext

INITIAL_RETRY_TIMEOUT_S = timing.PEER_TIMEOUT_S
MAX_RETRY_TIMEOUT_S = 4 * timing.PEER_TIMEOUT_S

SignedEntryT = TypeVar("SignedEntryT", bound=SignedEntry)


def sign_entry(context: NodeContext, entry: SignedEntryT) -> SignedEntryT:
    """Return `entry` with this server's signature."""
    digest = compute_entry_digest(context.manifest.digest, entry)
    return replace(entry, signature=context.identity.signing_key.sign(digest))


class RetryingSubmitter:
    """Rate-limits a caller that submits one payload on every tick until it sees the effect."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._last_attempt: tuple[bytes, int] | None = None
        self._timeout_s = INITIAL_RETRY_TIMEOUT_S
        self._retry_at_s = 0.0

    def submit_if_due(self, payload: bytes) -> None:
        """Submit `payload` to a known leader if it or the term is new, or after a timeout."""
        replica = self._context.replica
        if replica.leader_index is None:
            return
        now_s = self._context.runtime.get_monotonic_s()
        attempt = (payload, replica.term)
        if attempt != self._last_attempt:
            self._timeout_s = INITIAL_RETRY_TIMEOUT_S
        elif now_s >= self._retry_at_s:
            self._timeout_s = min(2 * self._timeout_s, MAX_RETRY_TIMEOUT_S)
        else:
            return
        self._last_attempt = attempt
        self._retry_at_s = now_s + self._timeout_s
        replica.submit(payload)
