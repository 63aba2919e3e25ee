"""A keyless copy of the ledger and the evidence outside the tally servers.

It uses only its event loop's clock, `network`, `storage` and `rng`, so the deterministic
simulation runs it unchanged. See docs/mirror-guide.md.
"""

import asyncio
from collections.abc import Sequence
from random import Random
from typing import Protocol

from msgspec import Struct

from ruvera.election.entries import Entry, Verdict
from ruvera.election.manifest import Manifest
from ruvera.runtime import Storage
from ruvera.trustee.evidence_copy import EvidenceCopy
from ruvera.trustee.ledger_copy import CommittedEntry, LedgerCopy, Prevalidator, skip_prevalidation
from ruvera.trustee.ledger_follower import LedgerFollower
from ruvera.trustee.network import MirrorNetwork
from ruvera.trustee.server_repair import OfferSigner, ServerRepair


class MirrorListener(Protocol):
    """Reacts to the ledger. Its methods must not block, and an exception stops the mirror."""

    def handle_load(self, ledger: LedgerCopy) -> None:
        """Start from `ledger.state`: after each start, and after a recovery dropped entries.

        `ledger` replaces the previous one. Its entries are not passed to `handle_entry`.
        """

    def handle_entry(self, index: int, entry: Entry, verdict: Verdict) -> None:
        """Take the next committed and durable entry. The state includes its whole commit."""


class MirrorStatus(Struct, frozen=True):
    """What a mirror holds. `problem` says why it does not follow the ledger."""

    ledger_size: int
    ledger_root: str | None
    ballot_count: int
    subtotal_count: int
    missing_evidence_count: int
    has_result: bool
    dropped_entry_count: int
    reachable_server_count: int
    is_stopped: bool
    problem: str | None


class Mirror:
    """`ledger` and `get_status` are available once `is_loaded`. Trustees have `sign_offer`."""

    def __init__(
        self,
        manifest: Manifest,
        storage: Storage,
        network: MirrorNetwork,
        rng: Random,
        listeners: Sequence[MirrorListener] = (),
        sign_offer: OfferSigner | None = None,
        prevalidate: Prevalidator = skip_prevalidation,
    ) -> None:
        self.is_loaded = False
        self._manifest = manifest
        self._storage = storage
        self._network = network
        self._rng = rng
        self._listeners = listeners
        self._sign_offer = sign_offer
        self._prevalidate = prevalidate

    @property
    def is_current(self) -> bool:
        """Whether the copy has the last commit of a server, and knows of no contradiction."""
        return (
            self.is_loaded
            and self._follower.failure is None
            and not self._follower.is_catching_up
            and self.ledger.metadata.contradiction is None
        )

    async def run_forever(self) -> None:
        """Follow and repair the servers until cancelled."""
        while True:
            await self._load_branch()
            async with asyncio.TaskGroup() as group:
                tasks = [
                    group.create_task(self._follower.report_conflicts()),
                    group.create_task(self._evidence.fetch_forever()),
                    group.create_task(self._repair.serve_forever()),
                ]
                await self._follower.follow_branch()
                for task in tasks:
                    task.cancel()

    def get_status(self) -> MirrorStatus:
        """Return what this mirror holds."""
        state, checkpoint = self.ledger.state, self.ledger.log.checkpoint
        metadata, problem = self.ledger.metadata, self._follower.failure
        if (other := metadata.contradiction) is not None:
            problem = (
                f"a quorum has signed a checkpoint of {other.size} entries that contradicts this "
                "copy, without a recovery. Keep this directory, and tell the operators and the "
                "officer. The mirror reports the fork, and follows again after a recovery"
            )
        return MirrorStatus(
            ledger_size=state.size,
            ledger_root=checkpoint.root.hex() if checkpoint else None,
            ballot_count=state.ballot_count,
            subtotal_count=len(state.subtotal_indexes) + len(state.deposits.prepared_pages),
            missing_evidence_count=self._evidence.count_missing_subtotals(),
            has_result=state.counts is not None,
            dropped_entry_count=sum(
                item.checkpoint.size - item.first_index for item in metadata.dropped_branches
            ),
            reachable_server_count=len(self._repair.reachable_servers),
            is_stopped=other is not None,
            problem=problem,
        )

    async def _load_branch(self) -> None:
        manifest, storage, network, rng = self._manifest, self._storage, self._network, self._rng
        self.is_loaded = False
        self.ledger = ledger = LedgerCopy(manifest, storage, rng, self._prevalidate)
        await ledger.load_log()
        self._follower = LedgerFollower(manifest, ledger, network, rng, self._handle_commit)
        self._repair = ServerRepair(manifest, ledger, storage, network, self._sign_offer)
        self._evidence = EvidenceCopy(
            manifest,
            ledger,
            storage,
            network,
            rng,
            self._repair.reachable_servers,
            lambda: self._follower.is_catching_up and self._follower.failure is None,
        )
        self._evidence.add_new_subtotals()
        self.is_loaded = True
        for listener in self._listeners:
            listener.handle_load(ledger)

    def _handle_commit(self, entries: Sequence[CommittedEntry]) -> None:
        self._evidence.add_new_subtotals()
        for item in entries:
            for listener in self._listeners:
                listener.handle_entry(*item)
