"""A mirror with keys, which checks deposits, confirms sets and releases their partial sums.

It trusts no server. `deposit_copy` verifies each deposit, and `decisions` has the rules. Like the
mirror, it uses only its event loop's clock, `network`, `storage` and `rng`.
"""

import asyncio
from contextlib import suppress
from random import Random

from ruvera.consensus.startup.trustee_offers import TrusteeSignature
from ruvera.election.entries import Entry, Verdict
from ruvera.election.manifest import Manifest
from ruvera.election.roll import Roll
from ruvera.election.trustee_identity import TrusteeIdentity
from ruvera.ledger.overdue_trustees import OverdueTrustees
from ruvera.ledger.state import ElectionState
from ruvera.runtime import Storage
from ruvera.trustee.confirmed_sets import ConfirmedSets
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.decisions import Decisions
from ruvera.trustee.deposit_copy import DepositCopy, erase_stored_shares
from ruvera.trustee.deposit_upload import upload_deposits_forever
from ruvera.trustee.key_holder import KeyEnvironment, KeyHolder
from ruvera.trustee.keys import find_trustee_index
from ruvera.trustee.ledger_copy import LedgerCopy, Prevalidator, skip_prevalidation
from ruvera.trustee.mirror import Mirror
from ruvera.trustee.network import TrusteeNetwork
from ruvera.trustee.status import TrusteeStatus
from ruvera.trustee.submitter import INITIAL_RETRY_DELAY_S, Submitter

# Checks that become possible within this time share one entry.
MIN_STEP_INTERVAL_S = 0.1


class Trustee:
    """It is its mirror's listener. `get_status` is available once `is_loaded`.

    It needs `key_environment` if the trustees hold a part of the election key.
    """

    def __init__(
        self,
        manifest: Manifest,
        roll: Roll,
        identity: TrusteeIdentity,
        storage: Storage,
        network: TrusteeNetwork,
        rng: Random,
        key_environment: KeyEnvironment | None = None,
        prevalidate: Prevalidator = skip_prevalidation,
    ) -> None:
        index = find_trustee_index(manifest, identity)
        self.mirror = Mirror(manifest, storage, network, rng, [self], self._sign_offer, prevalidate)
        self._context = TrusteeContext(manifest, roll, identity, index, storage, network, rng)
        self._key_holder = (
            KeyHolder(self._context, self.mirror, key_environment) if key_environment else None
        )
        self._sets = ConfirmedSets(storage)
        self._step_needed = asyncio.Event()
        self._branch_task: asyncio.Task[None] | None = None

    @property
    def is_loaded(self) -> bool:
        """Whether the stored ledger has been replayed."""
        return self.mirror.is_loaded

    async def run_forever(self) -> None:
        """Work until cancelled."""
        async with asyncio.TaskGroup() as self._tasks:
            if self._key_holder is not None:
                self._tasks.create_task(self._key_holder.run_forever())
            await self.mirror.run_forever()

    def handle_load(self, ledger: LedgerCopy) -> None:
        """Forget all that was derived from the previous branch. The confirmed sets stay."""
        if self._branch_task is not None:
            self._branch_task.cancel()
        copy = DepositCopy(self._context, ledger.state, self._step_needed.set)
        self._decisions = Decisions(self._context, ledger, copy, self._sets)
        self._overdue_trustees = OverdueTrustees()
        self._branch_task = self._tasks.create_task(
            self._serve_branch(ledger.state, copy, self._decisions)
        )

    def handle_entry(self, index: int, entry: Entry, verdict: Verdict) -> None:
        """Schedule a step."""
        self._step_needed.set()

    def get_status(self) -> TrusteeStatus:
        """Return what this trustee has done, and what is waiting."""
        state = self.mirror.ledger.state
        pending, open_sets = state.deposits.pending, state.deposits.open_sets.values()
        return TrusteeStatus(
            pending_deposit_count=len(pending),
            checked_deposit_count=len(pending) - pending.count_unchecked(self._context.index),
            open_set_count=state.deposits.open_set_count,
            confirmed_set_count=len(self._sets.durable_ids),
            refused_set_count=sum(map(self._decisions.is_set_refused, open_sets)),
            awaited_trustees=tuple(self._overdue_trustees.list_names(state)),
            has_grace_ended=state.grace_ended_index is not None,
            is_complete=state.is_finished if self._key_holder else state.closed_index is not None,
            mirror=self.mirror.get_status(),
            key=self._key_holder.get_status() if self._key_holder else None,
            is_awaiting_paper=state.is_awaiting_paper,
            is_cancelled=state.cancellation_reason is not None,
        )

    def _sign_offer(self, digest: bytes) -> TrusteeSignature:
        context = self._context
        return TrusteeSignature(context.index, context.identity.signing_key.sign(digest))

    async def _serve_branch(
        self, state: ElectionState, copy: DepositCopy, decisions: Decisions
    ) -> None:
        submitter = Submitter(self._context, decisions)
        async with asyncio.TaskGroup() as tasks:
            background_tasks = [
                tasks.create_task(copy.fetch_forever()),
                tasks.create_task(upload_deposits_forever(self._context, state)),
            ]
            while not state.is_finished:
                self._step_needed.clear()
                self._overdue_trustees.observe_state(state, asyncio.get_running_loop().time())
                # While it catches up, most of the state's deposits and sets have long ended.
                if self.mirror.is_current:
                    copy.replace_deposits(state.deposits.iterate_waiting())
                    decisions.record_sets(self._step_needed.set)
                    for entry in submitter.iterate_due_entries(state.recovery_digest):
                        tasks.create_task(submitter.submit_entry(entry))
                await asyncio.sleep(MIN_STEP_INTERVAL_S)
                with suppress(TimeoutError):
                    async with asyncio.timeout(INITIAL_RETRY_DELAY_S - MIN_STEP_INTERVAL_S):
                        await self._step_needed.wait()
            for task in background_tasks:
                task.cancel()
        copy.replace_deposits(())
        erase_stored_shares(self._context.storage)
