"""Keeps a recent commit in the key directory, which exposes a rolled-back data directory."""

from math import inf

from ruvera.consensus.branches import CommitVerifier, prove_commit
from ruvera.consensus.context import ReplicaContext
from ruvera.consensus.messages import ProvedCommit
from ruvera.consensus.startup.segments import build_segment
from ruvera.election.closing_record import DAMAGED_RECORD_REMEDY, SegmentKind
from ruvera.errors import InputError, VerificationError
from ruvera.serialization import Decoder, encode

# A rollback that loses only the commits of this last interval is not detected.
RECORD_INTERVAL_S = 1.0


def read_recorded_commit(context: ReplicaContext) -> ProvedCommit | None:
    """Return the commit in the key directory, if any."""
    data = context.key_directory.read_record().commit_proof
    if not data:
        return None
    try:
        commit = Decoder[ProvedCommit](ProvedCommit, "commit_proof").decode(data)
        CommitVerifier(context.manifest).verify_commit(commit)
    except VerificationError as error:
        raise InputError(
            f"election-{context.manifest.digest.hex()}.json in the key directory: {error}. "
            f"{DAMAGED_RECORD_REMEDY}"
        ) from error
    return commit


class CommitRecorder:
    """No vote, signature or receipt waits for these writes."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._recorded_size = 0
        self._next_write_s = -inf
        self.load_close()

    def load_close(self) -> None:
        """If this server has signed a close, keep each later commit, so no recovery drops it."""
        self._close = self._context.key_directory.read_record().certificate

    def handle_tick(self) -> None:
        """Record the latest commit, once the data directory durably holds its entries."""
        context, checkpoint = self._context, self._context.log.checkpoint
        now_s = context.clock.get_time_s()
        # Until this process has rejoined, its commits may be older than the recorded one.
        if not context.is_ready or checkpoint is None:
            return
        is_due = self._next_write_s < inf if self._close else now_s >= self._next_write_s
        if checkpoint.size == self._recorded_size or not is_due:
            return
        self._recorded_size, self._next_write_s = checkpoint.size, inf
        proof = encode(prove_commit(context.log, context.server_index))
        if self._close is not None and checkpoint.size > self._close.size:
            segment = build_segment(context.log, checkpoint, checkpoint.size, self._close.size)
            context.key_directory.write_segment_later(SegmentKind.RESULT, encode(segment))

        def finish_write(_is_stored: bool) -> None:
            self._next_write_s = now_s + RECORD_INTERVAL_S

        context.store.call_after_next_flush(
            lambda: context.key_directory.update_record_later(
                lambda record: record.record_commit(checkpoint, proof), finish_write
            )
        )
