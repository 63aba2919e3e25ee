"""A holder's side of deposits: it verifies, stores and attests what a gateway sends."""

import logging
from collections import defaultdict
from functools import partial
from math import ceil

from ruvera.election.deposit_entries import DepositsRecorded, compute_deposits_digest
from ruvera.election.entries import Entry, Verdict
from ruvera.election.limits import MAX_DEPOSIT_BATCH_SIZE, compute_max_deposit_rate
from ruvera.election.manifest import Manifest
from ruvera.errors import VerificationError
from ruvera.node.context import NodeContext
from ruvera.node.deposits.deposit_table import DepositTable
from ruvera.node.deposits.messages import StoreDeposits, UploadAttested
from ruvera.node.deposits.verification import (
    build_summary,
    create_deposits_job,
    get_election_key,
    is_fallback_refused,
    is_unexposed_fallback,
)
from ruvera.node.lifecycle.clock import ElectionClock
from ruvera.node.reserve_prover import MAX_COMMIT_AGE_S
from ruvera.node.timing import CAST_DEADLINE_S, PEER_TIMEOUT_S
from ruvera.protocol.deposit import VerifiedDeposit, verify_deposit_shares
from ruvera.protocol.frames import Deposit

logger = logging.getLogger(__name__)

BATCH_INTERVAL_S = PEER_TIMEOUT_S / 4
# An attested deposit is kept until the result, since its entry may commit at any time. So each
# sender may store only this many full batches in QUOTA_WINDOW_S that no entry names.
MAX_UNRECORDED_BATCH_COUNT = 100
QUOTA_WINDOW_S = CAST_DEADLINE_S


def compute_max_batch_size(manifest: Manifest) -> int:
    """Return the limit of one StoreDeposits, which bounds its bytes and its verification time."""
    return min(MAX_DEPOSIT_BATCH_SIZE, ceil(compute_max_deposit_rate(manifest) * BATCH_INTERVAL_S))


class DepositHolder:
    """Attests deposits only after their fsync, and an unexposed fallback only beside a reserve.

    The device of such a fallback may have had a replayed certificate. So the attestations, of which
    one is honest, are its reserve proof, and need the same recent ledger.
    """

    def __init__(self, context: NodeContext, table: DepositTable, clock: ElectionClock) -> None:
        self._clock = clock
        self._context = context
        self._table = table
        self._max_batch_size = compute_max_batch_size(context.manifest)
        # By sender: when each unrecorded deposit arrived, by its digest, oldest first.
        self._arrival_times_s: defaultdict[int, dict[bytes, float]] = defaultdict(dict)
        # By sender. A repetition of such a message needs no second job.
        self._verifying: set[tuple[int, StoreDeposits]] = set()
        context.runtime.subscribe(StoreDeposits, self._handle_store)
        context.machine.subscribe(self._handle_entry, DepositsRecorded)

    def _handle_store(self, sender: int, message: StoreDeposits) -> None:
        context = self._context
        if not 0 < len(message.deposits) <= self._max_batch_size:
            raise VerificationError(
                f"a batch has {len(message.deposits)} deposits, expected 1 to "
                f"{self._max_batch_size}"
            )
        if not context.replica.is_ready or (sender, message) in self._verifying:
            return
        if not self._clock.may_attest_ballots():
            return  # At the opening, an honest sender whose clock is ahead repeats its batch.
        self._verify_quota(sender)
        if self._is_refused(message):
            return  # The sender repeats its batch, since this ledger may only lag.
        for deposit in message.deposits:
            verify_deposit_shares(context.manifest, deposit)
        job = create_deposits_job(context, [deposit.public for deposit in message.deposits])
        self._verifying.add((sender, message))

        def handle_confirmation(is_confirmed: bool) -> None:
            if is_confirmed and not self._is_refused(message):
                context.runtime.run_job(job, partial(self._handle_result, sender, message))
            else:
                self._verifying.remove((sender, message))

        if any(is_unexposed_fallback(deposit.public) for deposit in message.deposits):
            context.replica.confirm_commits(MAX_COMMIT_AGE_S, handle_confirmation)
        else:
            handle_confirmation(True)

    def _is_refused(self, message: StoreDeposits) -> bool:
        return any(is_fallback_refused(self._context, item.public) for item in message.deposits)

    def _handle_result(
        self, sender: int, message: StoreDeposits, result: list[VerifiedDeposit] | VerificationError
    ) -> None:
        self._verifying.remove((sender, message))
        try:
            if isinstance(result, VerificationError):
                raise result
            self._verify_quota(sender)
            # The table is erased after the grace, and must then get no further share.
            if self._context.state.grace_ended_index is None:
                self._store_deposits(sender, message, result)
        except VerificationError as error:
            logger.warning("dropped deposits from server %d: %s", sender, error)

    def _store_deposits(
        self, sender: int, message: StoreDeposits, verified: list[VerifiedDeposit]
    ) -> None:
        context = self._context
        summaries = [build_summary(context, deposit) for deposit in verified]
        deposits: dict[bytes, Deposit] = {}
        for summary, deposit in zip(summaries, message.deposits, strict=True):
            deposits[summary.digest] = deposit
            recorded = context.state.deposits.get_deposit(summary.voter_index)
            if recorded is None or recorded.digest != summary.digest:
                now_s = context.runtime.get_monotonic_s()
                self._arrival_times_s[sender].setdefault(summary.digest, now_s)
        election_key = get_election_key(context).encode()
        digest = compute_deposits_digest(context.manifest.digest, election_key, summaries)
        reply = UploadAttested(digest, context.identity.signing_key.sign(digest))
        self._table.write_deposits(deposits, partial(context.runtime.send, sender, reply))

    def _verify_quota(self, sender: int) -> None:
        times_s = self._arrival_times_s[sender]
        window_start_s = self._context.runtime.get_monotonic_s() - QUOTA_WINDOW_S
        while times_s and times_s[oldest := next(iter(times_s))] < window_start_s:
            del times_s[oldest]
        if len(times_s) >= MAX_UNRECORDED_BATCH_COUNT * self._max_batch_size:
            raise VerificationError(
                f"the ledger has not recorded {len(times_s)} of its deposits "
                f"from the last {QUOTA_WINDOW_S:.0f} s"
            )

    def _handle_entry(self, _index: int, entry: Entry, verdict: Verdict) -> None:
        """A skipped deposit also frees its quota: a peer cluster has often counted its voter."""
        if isinstance(entry, DepositsRecorded) and verdict.is_accepted:
            for times_s in filter(None, self._arrival_times_s.values()):
                for summary in entry.deposits:
                    times_s.pop(summary.digest, None)
