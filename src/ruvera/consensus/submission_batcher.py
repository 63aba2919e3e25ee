"""In a surge, a few endorsers forward the submissions in batches, which saves the leader messages.

The numbers are in journal/decisions/commit-waits.md.
"""

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import AcknowledgementBatch
from ruvera.election.limits import compute_max_subtotal_bytes

BATCHER_COUNT = 3
# Each batcher sends the leader at most one message in this time, unless a batch is full.
BATCH_DELAY_S = 0.02
MAX_BATCH_PAYLOADS = 32


def select_batcher(context: ReplicaContext, payload: bytes) -> int | None:
    """Return the server that forwards this server's `payload`, or None if there is none."""
    batchers = context.surge_endorsers[:BATCHER_COUNT]
    if not batchers or len(payload) > compute_max_subtotal_bytes(context.manifest):
        return None
    return batchers[context.server_index % len(batchers)]


class SubmissionBatcher:
    """The endorser's side. It does not retry, since each submitter watches its own payloads."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._batch: list[bytes] = []

    def add_payload(self, payload: bytes) -> None:
        """Queue the verified `payload` for the leader, if this server is an endorser of a surge."""
        context, batch = self._context, self._batch
        is_oversized = len(payload) > compute_max_subtotal_bytes(context.manifest)
        if is_oversized or context.server_index not in context.surge_endorsers:
            return
        batch.append(payload)
        if len(batch) >= MAX_BATCH_PAYLOADS:
            self._flush_batch(batch)
        elif len(batch) == 1:
            context.runtime.call_later(BATCH_DELAY_S, lambda: self._flush_batch(batch))

    def _flush_batch(self, batch: list[bytes]) -> None:
        if batch is self._batch:
            self._batch, context = [], self._context
            message = AcknowledgementBatch(context.term, (), tuple(batch))
            context.runtime.send(context.term_owner, message)
