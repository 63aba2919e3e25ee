"""Verifies the evidence that a trustee's mirror holds, in ledger order, from the opening on."""

import asyncio
import hmac
from bisect import bisect
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.crypto.hashing import hash_fields
from ruvera.election.amendments import AmendmentLog
from ruvera.errors import VerificationError
from ruvera.ledger.evidence_check import (
    EvidenceBatch,
    SubtotalEvidence,
    build_subtotal_evidence,
    generate_batches,
)
from ruvera.protocol.evidence import encode_evidence
from ruvera.runtime import Put, Table
from ruvera.serialization import Decoder, Index, Record, encode
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.mirror import Mirror

POLL_INTERVAL_S = 0.25
_PROGRESS_KEY = b"trustee/verified-evidence"


class BatchRunner(NamedTuple):
    """`run_batch` is `verify_batch` off the event loop. `max_count` calls may overlap."""

    run_batch: Callable[[EvidenceBatch], Awaitable[int]]
    max_count: int


class _Progress(Record, frozen=True):
    """The verified leading subtotals. `tag` binds them to their ledger and to this trustee."""

    subtotal_count: Index = 0
    ballot_count: Index = 0
    tag: bytes = b""


_decode_progress = Decoder[_Progress](_Progress, "progress of the verification").decode


class EvidenceVerifier:
    """Serves the branch that the loaded `mirror` has now. `error` names the first invalid item."""

    def __init__(self, context: TrusteeContext, mirror: Mirror, runner: BatchRunner) -> None:
        self.ledger = mirror.ledger
        self.error: str | None = None
        self._context = context
        self._mirror = mirror
        self._runner = runner
        self._amendments = AmendmentLog(context.manifest)
        self._progress = self._read_progress()
        self._next_ordinal = self._progress.subtotal_count

    @property
    def ballot_count(self) -> int:
        """The ballots of the verified subtotals."""
        return self._progress.ballot_count

    @property
    def is_complete(self) -> bool:
        """Whether every subtotal that `ledger` has now is verified."""
        return self._progress.subtotal_count == len(self.ledger.state.subtotal_indexes)

    async def verify_forever(self) -> None:
        """Return after an `error`, or once a recovery has replaced `ledger`."""
        # Each batch, with the number of subtotals up to its end.
        pending: deque[tuple[asyncio.Task[int], int]] = deque()
        try:
            while self._mirror.ledger is self.ledger:
                if len(pending) < self._runner.max_count and (batch := self._read_batch()):
                    task = asyncio.ensure_future(self._runner.run_batch(batch))
                    pending.append((task, self._next_ordinal))
                    await asyncio.sleep(0)
                elif pending:
                    task, subtotal_count = pending.popleft()
                    self._write_progress(subtotal_count, self.ballot_count + await task)
                else:
                    await asyncio.sleep(POLL_INTERVAL_S)
        except VerificationError as error:
            self.error = str(error)
        finally:
            for task, _ in pending:
                task.cancel()
            await asyncio.gather(*(task for task, _ in pending), return_exceptions=True)

    def _read_batch(self) -> EvidenceBatch | None:
        # A mirror is not current while it catches up, or drops entries.
        if not self._mirror.is_current:
            return None
        return next(generate_batches(self._amendments, self._iterate_evidence()), None)

    def _iterate_evidence(self) -> Iterator[SubtotalEvidence]:
        """Yield each next stored subtotal, after appending the amendments that precede it."""
        state, amendments = self.ledger.state, self._amendments
        while self._next_ordinal < len(state.subtotal_indexes):
            index = state.subtotal_indexes[self._next_ordinal]
            entry = self.ledger.read_subtotal_entry(index)
            if (parts := read_subtotal_evidence(self._context.storage, entry)) is None:
                if self._mirror.get_status().missing_evidence_count:
                    return
                raise VerificationError(
                    f"the stored evidence of ledger entry {index} is corrupt; restart this program"
                )
            amendment_count = bisect(state.amendment_indexes, index)
            for amendment in state.amendments.entries[len(amendments.entries) : amendment_count]:
                amendments.append(amendment)
            self._next_ordinal += 1
            evidence = encode_evidence(parts.draft, parts.completion)
            yield build_subtotal_evidence(state, index, entry, evidence)

    def _read_progress(self) -> _Progress:
        """Return the stored progress, unless it is of another branch or another trustee."""
        if (data := self._context.storage.get(Table.CACHE, _PROGRESS_KEY)) is not None:
            item = _decode_progress(data)
            if 0 < item.subtotal_count <= len(self.ledger.state.subtotal_indexes):
                expected_tag = self._compute_tag(item.subtotal_count, item.ballot_count)
                if hmac.compare_digest(item.tag, expected_tag):
                    return item
        return _Progress()

    def _write_progress(self, subtotal_count: int, ballot_count: int) -> None:
        tag = self._compute_tag(subtotal_count, ballot_count)
        self._progress = _Progress(subtotal_count, ballot_count, tag)
        self._context.storage.write([Put(Table.CACHE, _PROGRESS_KEY, encode(self._progress))])

    def _compute_tag(self, subtotal_count: int, ballot_count: int) -> bytes:
        context, ledger = self._context, self.ledger
        root = ledger.log.get_root(ledger.state.subtotal_indexes[subtotal_count - 1] + 1)
        fields = (context.manifest.digest, root, subtotal_count, ballot_count)
        message = hash_fields("verified-evidence", *fields)
        return hmac.digest(context.identity.signing_key.seed, message, "sha256")
