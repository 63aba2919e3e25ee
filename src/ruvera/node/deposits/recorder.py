"""Takes a gateway's verified deposits to their holders, and to the ledger, and proves them.

It ends the work on a deposit only because of the committed ledger: an entry has recorded or skipped
it, no entry could, or the holders refuse it until the reserve is complete. The gateway's backlog
keeps the deposit meanwhile.

One refused deposit fails its batch. So exclusive deposits have their own, and wait for no other.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from math import inf

from ruvera.election.checkpoint import ProvenEntry
from ruvera.election.deposit_entries import (
    ConflictReason,
    DepositsRecorded,
    DepositSummary,
    compute_deposits_digest,
)
from ruvera.election.entries import Entry, Verdict, encode_entry
from ruvera.ledger.rules.deposits import find_deposit_conflict
from ruvera.node.context import NodeContext
from ruvera.node.deposits.copier import DepositCopier
from ruvera.node.deposits.entry_ages import EntryAges
from ruvera.node.deposits.holder import BATCH_INTERVAL_S, compute_max_batch_size
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.deposits.upload import Holders, Upload
from ruvera.node.deposits.verification import get_election_key, is_fallback_refused
from ruvera.node.lobby.placement import Placement
from ruvera.node.submission import RetryingSubmitter
from ruvera.node.timing import DEVICE_TIMEOUT_S, PEER_TIMEOUT_S, TICK_INTERVAL_S
from ruvera.protocol.frames import Deposit, ListedDeposit
from ruvera.runtime import ConditionalTimer

# Twice the usual reply time of a holder in another region.
UPLOAD_TIMEOUT_S = 0.4 * PEER_TIMEOUT_S
# A retry to holders that are only slow adds to their load, so the timeout follows the last upload.
MAX_UPLOAD_TIMEOUT_S = 4 * PEER_TIMEOUT_S
# Malicious servers of a bare quorum can withhold their attestations while the grace runs.
DEGRADATION_TIMEOUT_S = 2 * PEER_TIMEOUT_S
# An older batch loses its obsolete deposits, since one of them can make holders refuse them all.
BATCH_TIMEOUT_S = 2 * DEVICE_TIMEOUT_S
# With fewer batches in progress, a deposit waits for no other.
MIN_BATCH_COUNT_TO_WAIT = 2
# A slower ledger or slower holders then get larger batches instead of more.
MAX_OPEN_BATCH_COUNT = 4


@dataclass(slots=True)
class _Batch:
    deposits: dict[DepositSummary, Deposit]
    upload: Upload
    submitter: RetryingSubmitter
    started_s: float
    is_exclusive: bool
    payload: bytes | None = None
    has_seen_outage: bool = False


class DepositRecorder:
    """Finishes a deposit even if its device has left."""

    def __init__(self, context: NodeContext, placement: Placement, copier: DepositCopier) -> None:
        self.entry_ages = EntryAges(context)
        self._context = context
        self._placement = placement
        self._copier = copier
        self._listeners: list[Callable[[list[int]], None]] = []
        self._max_batch_size = compute_max_batch_size(context.manifest)
        self._voters: set[int] = set()
        self._exclusive_voters: set[int] = set()
        # By `is_exclusive`, in the order of their priority.
        self._queues: dict[bool, dict[DepositSummary, Deposit]] = {True: {}, False: {}}
        self._batches: dict[bytes, _Batch] = {}
        self._last_batch_s = -inf
        self._upload_duration_s = 0.0
        self._timer = ConditionalTimer(
            context.runtime, TICK_INTERVAL_S, self._handle_tick, lambda: bool(self._voters)
        )
        context.machine.subscribe(self._handle_entry, DepositsRecorded)

    def __len__(self) -> int:
        return len(self._voters)

    @property
    def is_delayed(self) -> bool:
        """Whether a batch has been in progress for PEER_TIMEOUT_S."""
        batch, now_s = (
            next(iter(self._batches.values()), None),
            self._context.runtime.get_monotonic_s(),
        )
        return batch is not None and now_s - batch.started_s >= PEER_TIMEOUT_S

    @property
    def exclusive_count(self) -> int:
        """The number of exclusive deposits in progress."""
        return len(self._exclusive_voters)

    @property
    def capacity(self) -> int:
        """The number of deposits that fill MAX_OPEN_BATCH_COUNT batches, and the next one."""
        return (MAX_OPEN_BATCH_COUNT + 1) * self._max_batch_size

    @property
    def is_saturated(self) -> bool:
        """Whether the deposits in progress have reached `capacity`."""
        return len(self._voters) >= self.capacity

    @property
    def is_voting_over(self) -> bool:
        """Whether the ledger takes no deposit. This server's count of the grace may end sooner."""
        state = self._context.state
        has_ended = state.grace_ended_index is not None or state.closed_index is not None
        return has_ended or state.is_finished

    def subscribe(self, listener: Callable[[list[int]], None]) -> None:
        """Call `listener` with the voters whose deposits are no longer in progress, or found."""
        self._copier.subscribe(listener)
        self._listeners.append(listener)

    def has_voter(self, voter_index: int) -> bool:
        """Return whether a deposit of the voter is in progress."""
        return voter_index in self._voters

    def get_proof_index(self, voter_index: int) -> int | None:
        """Return the ledger index that proves the voter's deposit, unless its shares may be lost.

        Without a proof, a device sends its deposit again, and so restores them.
        """
        deposit = self._context.state.deposits.get_deposit(voter_index)
        if deposit is None or self._copier.may_be_lost(deposit):
            return None
        return deposit.ledger_index

    def prove_deposit(self, voter_index: int) -> ProvenEntry | None:
        """Return the entry at `get_proof_index`, if any."""
        index = self.get_proof_index(voter_index)
        return None if index is None else self._context.replica.prove_entry(index)

    def get_listed_deposit(self, voter_index: int) -> ListedDeposit | None:
        """Return the voter's deposit in the ledger, whether or not its shares are found."""
        deposit = self._context.state.deposits.get_deposit(voter_index)
        if deposit is None:
            return None
        index = deposit.ledger_index
        age_ms = 0 if index is None else self.entry_ages.get_min_age_ms(index)
        return ListedDeposit(deposit.digest, age_ms)

    def add_deposit(self, deposit: Deposit, summary: DepositSummary) -> None:
        """Record `deposit`, unless another deposit of its voter is in progress."""
        if summary.voter_index not in self._voters:
            self._voters.add(summary.voter_index)
            if summary.is_exclusive:
                self._exclusive_voters.add(summary.voter_index)
            self._queues[summary.is_exclusive][summary] = deposit
            self._timer.start()
            self._start_due_batches()

    def withdraw_fallback(self, voter_index: int) -> None:
        """End the work on the voter's fallback unless it is attested, since an upgrade follows."""
        if voter_index not in self._voters or voter_index in self._exclusive_voters:
            return
        for digest, batch in list(self._batches.items()):
            if batch.payload is None and any(x.voter_index == voter_index for x in batch.deposits):
                self._queues[False] = self._batches.pop(digest).deposits | self._queues[False]
        for summary in [x for x in self._queues[False] if x.voter_index == voter_index]:
            del self._queues[False][summary]
            self._voters.remove(voter_index)

    def handle_attestation(self, sender: int, message: UploadAttested) -> None:
        """Count `message` if it is for one of the batches."""
        if batch := self._batches.get(message.digest):
            batch.upload.handle_attestation(sender, message)

    def _start_due_batches(self) -> None:
        if self._context.state.is_voting_paused or self.is_voting_over:
            return
        for is_exclusive, queue in self._queues.items():
            while queue and self._is_batch_due(is_exclusive):
                self._last_batch_s = self._context.runtime.get_monotonic_s()
                self._start_batch(tuple(islice(queue, self._max_batch_size)))

    def _is_batch_due(self, is_exclusive: bool) -> bool:
        open_count = sum(x.is_exclusive or not is_exclusive for x in self._batches.values())
        return open_count < MAX_OPEN_BATCH_COUNT and (
            open_count < MIN_BATCH_COUNT_TO_WAIT
            or len(self._queues[is_exclusive]) >= self._max_batch_size
            or self._context.runtime.get_monotonic_s() - self._last_batch_s >= BATCH_INTERVAL_S
        )

    def _start_batch(self, summaries: tuple[DepositSummary, ...]) -> None:
        context = self._context
        election_key = get_election_key(context).encode()
        digest = compute_deposits_digest(context.manifest.digest, election_key, summaries)
        is_exclusive = summaries[0].is_exclusive
        deposits = {summary: self._queues[is_exclusive].pop(summary) for summary in summaries}
        upload = Upload(
            context,
            self._placement,
            StoreDeposits(tuple(deposits.values())),
            digest,
            partial(self._submit_batch, digest, election_key),
            min(max(UPLOAD_TIMEOUT_S, 2 * self._upload_duration_s), MAX_UPLOAD_TIMEOUT_S),
            has_spares=not context.replica.lagging_servers or not self._placement.is_surging(),
            degradation_timeout_s=context.loads.extend_timeout_s(DEGRADATION_TIMEOUT_S),
        )
        now_s = context.runtime.get_monotonic_s()
        self._batches[digest] = _Batch(
            deposits, upload, RetryingSubmitter(context), now_s, is_exclusive
        )

    def _submit_batch(self, digest: bytes, election_key: bytes, holders: Holders) -> None:
        batch = self._batches[digest]
        self._upload_duration_s = self._context.runtime.get_monotonic_s() - batch.started_s
        batch.payload = encode_entry(
            DepositsRecorded(tuple(batch.deposits), election_key, *holders)
        )
        batch.submitter.submit_if_due(batch.payload)

    def _handle_tick(self) -> None:
        now_s = self._context.runtime.get_monotonic_s()
        if self.is_voting_over:
            self._queues, self._batches = {True: {}, False: {}}, {}
            self._finish_deposits(list(self._voters))
        for digest, batch in list(self._batches.items()):
            is_overdue = now_s - batch.started_s >= BATCH_TIMEOUT_S
            if (is_overdue and self._is_batch_obsolete(batch)) or self._is_batch_refused(batch):
                self._requeue_batch(digest)
            elif batch.payload is None:
                self._retry_upload(batch)
            else:
                batch.submitter.submit_if_due(batch.payload)
        self._start_due_batches()

    def _retry_upload(self, batch: _Batch) -> None:
        """An outage stops the grace but not the backoff, which could then outlast the grace."""
        if not self._context.replica.is_live:
            batch.has_seen_outage = True
        elif batch.has_seen_outage and self._context.state.grace_started_index is not None:
            batch.has_seen_outage = False
            batch.upload.skip_backoff()
        batch.upload.retry_if_due()

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        if self._batches and isinstance(entry, DepositsRecorded):
            manifest_digest = self._context.manifest.digest
            digest = compute_deposits_digest(manifest_digest, entry.election_key, entry.deposits)
            batch = self._batches.get(digest)
            # A holder could otherwise end the batch with a copy that has invalid attestations.
            if batch is None or batch.payload != encode_entry(entry):
                return
            if verdict.is_accepted:
                self._finish_deposits([x.voter_index for x in self._batches.pop(digest).deposits])
            else:
                self._requeue_batch(digest)

    def _is_batch_refused(self, batch: _Batch) -> bool:
        return batch.payload is None and any(
            is_fallback_refused(self._context, item.public) for item in batch.deposits.values()
        )

    def _is_batch_obsolete(self, batch: _Batch) -> bool:
        """Return whether `batch` has only obsolete deposits, or one and no attestations yet."""
        quantifier = any if batch.payload is None else all
        return quantifier(map(self._is_deposit_obsolete, batch.deposits))

    def _is_deposit_obsolete(self, summary: DepositSummary) -> bool:
        """Return whether the ledger has a deposit of the voter, or will never record `summary`."""
        if not self._context.is_voting_live:
            return False  # This ledger may be stale, or lack a grant that the officer will restore.
        conflict = find_deposit_conflict(self._context.state, summary)
        if conflict is None or conflict.reason is ConflictReason.RESERVED:
            return False
        is_listed = conflict.reason is ConflictReason.HAS_DEPOSIT
        return not is_listed or self.get_proof_index(summary.voter_index) is not None

    def _requeue_batch(self, digest: bytes) -> None:
        """Have the next batches take the deposits that can be recorded, before all others."""
        batch = self._batches.pop(digest)
        kept = {
            summary: deposit
            for summary, deposit in batch.deposits.items()
            if not self._is_deposit_obsolete(summary)
            and not is_fallback_refused(self._context, deposit.public)
        }
        self._queues[batch.is_exclusive] = kept | self._queues[batch.is_exclusive]
        self._finish_deposits([item.voter_index for item in batch.deposits if item not in kept])

    def _finish_deposits(self, voters: list[int]) -> None:
        self._voters.difference_update(voters)
        self._exclusive_voters.difference_update(voters)
        for listener in self._listeners:
            listener(voters)
