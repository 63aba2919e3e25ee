"""Resolves a fork, in which two majorities have signed different logs.

Two majorities may share only a malicious server, and `ruvera recover` may omit the only copies
of an entry. In both cases the verified checkpoint of the highest rank wins.
"""

import logging
from collections.abc import Callable

from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.errors import ForkError
from ruvera.consensus.log import get_rank
from ruvera.consensus.messages import ForkNotice, ForkProof
from ruvera.election.checkpoint import verify_checkpoint

logger = logging.getLogger(__name__)


class ForkResolver:
    """`on_contradicted` is called when a checkpoint shows that this server must not lead."""

    def __init__(self, context: ReplicaContext, on_contradicted: Callable[[], None]) -> None:
        self._context = context
        self._on_contradicted = on_contradicted

    def handle_conflict(self) -> None:
        """React to a leader whose log contradicts committed entries or its own earlier rounds."""
        context, log = self._context, self._context.log
        verified = context.verify_latest_checkpoint()
        if log.checkpoint and log.checkpoint is not verified and log.checkpoint.term < context.term:
            # An earlier leader announced a checkpoint that no majority had signed.
            self._restart_from(verified.size if verified else 0)
            return
        if verified is not None:
            # Otherwise each server of the losing branch learns of it only by being elected.
            context.runtime.broadcast(context.peers, ForkNotice(verified))
        context.suspect_leader("its log contradicts a checkpoint or its own earlier round")

    def handle_notice(self, sender: int, notice: ForkNotice) -> None:
        """Prove this server's checkpoint to `sender`, or ask for the proof of a higher one."""
        context, log, other = self._context, self._context.log, notice.checkpoint
        own = context.verify_latest_checkpoint()
        if get_rank(other) > get_rank(own):
            if log.contradicts(other) and get_rank(other) > get_rank(log.rival_checkpoint):
                verify_checkpoint(context.manifest, other)
                logger.error("this log lacks the checkpoint of size %d", other.size)
                log.record_rival(other)
                self._on_contradicted()
            if own is not None:
                context.runtime.send(sender, ForkNotice(own))
        elif own is not None and get_rank(own) > get_rank(other):
            index = min(other.size, own.size - 1)
            proof = log.tree.prove_slice(index, index + 1, own.size)
            context.runtime.send(sender, ForkProof(own, index, log.tree.get_leaf(index), proof))

    def handle_proof(self, _sender: int, message: ForkProof) -> None:
        """Give up the committed entries that a checkpoint of higher rank contradicts."""
        context, log = self._context, self._context.log
        other, index = message.checkpoint, message.index
        own = context.verify_latest_checkpoint()
        if get_rank(other) <= get_rank(own) or index > log.committed_size:
            return
        shared_size = log.tree.verify_slice(
            index, [message.leaf_hash], other.size, message.proof, other.root
        )
        has_other_leaf = (
            index < log.committed_size and log.tree.get_leaf(index) != message.leaf_hash
        )
        if shared_size < index or has_other_leaf:
            verify_checkpoint(context.manifest, other)
            log.record_rival(other)
            self._restart_from(shared_size)

    def _restart_from(self, size: int) -> None:
        # Every service has acted on the committed entries, so only a new process can undo them.
        # The entries stay on disk until a leader's log replaces them.
        context = self._context
        error = ForkError(size, context.log.committed_size)

        def stop_process() -> None:
            raise error

        context.is_running = False
        context.log.discard_stored_checkpoints(size)
        context.store.call_when_durable(stop_process)
