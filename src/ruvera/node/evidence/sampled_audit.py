"""Background verification of a private random sample of the committed subtotals."""

import logging
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.errors import InputError, InvariantError
from ruvera.ledger.state import Phase
from ruvera.node.context import NodeContext
from ruvera.node.evidence.forgery import Finding, classify_evidence
from ruvera.runtime import Put, Storage, Table
from ruvera.serialization import Decoder, Index, Record, encode

logger = logging.getLogger(__name__)

SAMPLE_PROBABILITY = 0.05
MAX_CPU_FRACTION = 0.05
POLL_INTERVAL_S = 0.25
# The audit pauses above this rate, twice the planned peak, and while its own timer runs late.
BURST_SUBTOTALS_PER_S = 55
MAX_TIMER_LAG_S = 0.05
BURST_PAUSE_S = 1.0
RETRY_DELAY_S = 30.0
MAX_ATTEMPT_COUNT = 5
MAX_RETRY_QUEUE_SIZE = 256
MAX_CONCURRENT_FETCH_COUNT = 2
SAVE_INTERVAL_S = 30.0
PROGRESS_VERSION = 1
PROGRESS_KEY = b"sampled-audit"


class EvidenceSource(Protocol):
    """The part of the evidence store that the audit uses."""

    def fetch(self, entry: SubtotalCommitted, callback: Callable[[bytes | None], None], /) -> None:
        """Call `callback` once with the evidence of `entry`, or with None if it is unreachable."""


class AuditProgress(Record, frozen=True):
    """What the audit keeps across restarts. `forged_index` is a ledger index."""

    version: int
    visited_count: Index
    forged_index: Index | None


class _Sample(NamedTuple):
    ledger_index: int
    attempt_count: int = 1
    due_at_s: float = 0.0


class SampledAudit:
    """Verifies each subtotal with SAMPLE_PROBABILITY, and records the first proven forgery.

    The backlog is a cursor into the ledger, so it needs no memory. Decryption never waits for it.
    """

    def __init__(self, context: NodeContext, evidence: EvidenceSource) -> None:
        self._context = context
        self._evidence = evidence
        progress = _load_progress(context.storage)
        self._visited_count = progress.visited_count
        self._forged_index = progress.forged_index
        self._retry_queue: deque[_Sample] = deque(maxlen=MAX_RETRY_QUEUE_SIZE)
        self._fetch_count = 0
        self._polled_at_s = self._saved_at_s = self._resume_at_s = context.runtime.get_monotonic_s()
        self._polled_subtotal_count = 0
        self.verified_count = 0

    @property
    def has_found_forgery(self) -> bool:
        """Whether this server must withhold its decryption share."""
        return self._forged_index is not None

    def start(self) -> None:
        """Audit until the result is known or a forgery is found."""
        self._context.runtime.call_later(POLL_INTERVAL_S, self._poll_ledger)

    def describe_blocker(self) -> str | None:
        """Return the forgery for which this server withholds its share, or None."""
        if self._forged_index is None:
            return None
        return (
            f"the subtotal in ledger entry {self._forged_index} is forged, so this server "
            "withholds its decryption share; run `ruvera export --without-result` and "
            "`ruvera verify`"
        )

    def _poll_ledger(self) -> None:
        context = self._context
        if context.state.phase is Phase.DECRYPTED or self.has_found_forgery:
            return
        context.runtime.call_later(POLL_INTERVAL_S, self._poll_ledger)
        now_s = context.runtime.get_monotonic_s()
        if self._detect_burst(now_s):
            self._resume_at_s = max(self._resume_at_s, now_s + BURST_PAUSE_S)
        if now_s < self._resume_at_s or not context.replica.is_live:
            return
        if self._fetch_count < MAX_CONCURRENT_FETCH_COUNT:
            sample = self._select_sample(now_s)
            if sample is not None:
                self._fetch_evidence(sample)

    def _detect_burst(self, now_s: float) -> bool:
        """Return whether the election or this server was overloaded since the previous call."""
        subtotal_count = len(self._context.state.subtotal_indexes)
        added_count = subtotal_count - self._polled_subtotal_count
        elapsed_s = now_s - self._polled_at_s
        self._polled_subtotal_count, self._polled_at_s = subtotal_count, now_s
        is_timer_late = elapsed_s > POLL_INTERVAL_S + MAX_TIMER_LAG_S
        return is_timer_late or added_count > BURST_SUBTOTALS_PER_S * elapsed_s

    def _select_sample(self, now_s: float) -> _Sample | None:
        indexes = self._context.state.subtotal_indexes
        while self._visited_count < len(indexes):
            self._visited_count += 1
            if self._context.runtime.rng.random() < SAMPLE_PROBABILITY:
                return _Sample(indexes[self._visited_count - 1])
        if self._retry_queue and self._retry_queue[0].due_at_s <= now_s:
            return self._retry_queue.popleft()
        return None

    def _fetch_evidence(self, sample: _Sample) -> None:
        [(payload, _)] = self._context.replica.read_entries(sample.ledger_index, 1)
        entry = decode_entry(payload)
        if not isinstance(entry, SubtotalCommitted):
            raise InvariantError(f"ledger entry {sample.ledger_index} is not a subtotal")
        self._fetch_count += 1
        self._evidence.fetch(entry, partial(self._handle_evidence, sample, entry))

    def _handle_evidence(
        self, sample: _Sample, entry: SubtotalCommitted, evidence: bytes | None
    ) -> None:
        context = self._context
        self._fetch_count -= 1
        start_s = context.runtime.get_monotonic_s()
        finding = Finding.INCONCLUSIVE
        if evidence is not None and context.state.election_key is not None:
            finding = classify_evidence(
                context.manifest, context.state.election_key, entry.subtotal, evidence, context.roll
            )
        now_s = context.runtime.get_monotonic_s()
        self._resume_at_s = max(self._resume_at_s, start_s) + (now_s - start_s) / MAX_CPU_FRACTION
        self._record_finding(sample, finding, now_s)
        if finding is Finding.FORGED or now_s - self._saved_at_s >= SAVE_INTERVAL_S:
            self._saved_at_s = now_s
            progress = AuditProgress(PROGRESS_VERSION, self._visited_count, self._forged_index)
            context.storage.write([Put(Table.METADATA, PROGRESS_KEY, encode(progress))])

    def _record_finding(self, sample: _Sample, finding: Finding, now_s: float) -> None:
        if finding is Finding.VALID:
            self.verified_count += 1
        elif finding is Finding.FORGED:
            self._forged_index = sample.ledger_index
            logger.error("%s", self.describe_blocker())
        elif sample.attempt_count < MAX_ATTEMPT_COUNT:
            retry = _Sample(sample.ledger_index, sample.attempt_count + 1, now_s + RETRY_DELAY_S)
            self._retry_queue.append(retry)
        else:
            logger.warning(
                "no valid copy of the evidence of ledger entry %d was reachable in %d attempts",
                sample.ledger_index,
                sample.attempt_count,
            )


def _load_progress(storage: Storage) -> AuditProgress:
    data = storage.get(Table.METADATA, PROGRESS_KEY)
    if data is None:
        return AuditProgress(PROGRESS_VERSION, 0, None)
    progress = Decoder[AuditProgress](AuditProgress, "audit progress").decode(data)
    if progress.version != PROGRESS_VERSION:
        raise InputError(
            f"unsupported audit progress version {progress.version}; expected {PROGRESS_VERSION}"
        )
    return progress
