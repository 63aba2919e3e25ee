"""Retransmission of a ledger entry that its sender polls for."""

from ruvera.node.context import NodeContext

INITIAL_RETRY_TIMEOUT_S = 1.0
MAX_RETRY_TIMEOUT_S = 4.0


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
