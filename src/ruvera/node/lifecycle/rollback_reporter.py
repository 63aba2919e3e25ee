"""Turns the checkpoints that anyone presents into RollbackReported entries."""

import logging
from collections.abc import Callable

from msgspec.structs import astuple

from ruvera.election.checkpoint import Checkpoint, CheckpointStatus, verify_checkpoint
from ruvera.election.entries import RollbackReported, encode_entry
from ruvera.ledger.rollbacks import classify_checkpoint, find_closed_root
from ruvera.node.context import NodeContext
from ruvera.node.lifecycle.statements import TICK_INTERVAL_S
from ruvera.node.submission import RetryingSubmitter
from ruvera.runtime import ConditionalTimer

logger = logging.getLogger(__name__)


class RollbackReporter:
    """Submits only what the ledger will accept, so no caller can fill it."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._submitter = RetryingSubmitter(context)
        # By recovery digest. A quorum has signed each, so there is one for each real recovery.
        self._pending: dict[bytes, Checkpoint] = {}
        self._timer = ConditionalTimer(
            context.runtime, TICK_INTERVAL_S, self._submit_next, lambda: bool(self._pending)
        )

    def classify_checkpoint(self, checkpoint: Checkpoint) -> CheckpointStatus:
        """Compare the unverified `checkpoint` with this server's committed entries."""
        return classify_checkpoint(self._context.state, checkpoint, self._context.replica.get_root)

    def find_closed_root(self, size: int) -> bytes:
        """Return `find_closed_root` for the first `size` of this server's committed entries."""
        return find_closed_root(self._context.state, size, self._context.replica.get_root)

    def report_checkpoint(
        self, checkpoint: Checkpoint, on_done: Callable[[CheckpointStatus | None], None]
    ) -> None:
        """Report `checkpoint` until that commits, if it contradicts every commit made so far.

        `on_done` gets its status, or None if no quorum confirms this server's ledger. Raises
        VerificationError unless a quorum signed `checkpoint`.
        """
        verify_checkpoint(self._context.manifest, checkpoint)

        def finish_barrier(is_current: bool) -> None:
            status = self.classify_checkpoint(checkpoint) if is_current else None
            is_new = checkpoint.recovery_digest not in self._pending
            if status is CheckpointStatus.CONTRADICTING and is_new:
                logger.error("a checkpoint of %d entries proves a rollback", checkpoint.size)
                self._pending[checkpoint.recovery_digest] = checkpoint
                self._timer.start()
                self._submit_next()
            on_done(status)

        self._context.replica.call_after_read_barrier(finish_barrier)

    def _submit_next(self) -> None:
        for digest, checkpoint in list(self._pending.items()):
            if self.classify_checkpoint(checkpoint) is CheckpointStatus.CONTRADICTING:
                self._submitter.submit_if_due(encode_entry(RollbackReported(*astuple(checkpoint))))
                return
            del self._pending[digest]
