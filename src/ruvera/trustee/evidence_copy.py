"""Copies the evidence of each committed subtotal and prepared page to a mirror.

Among hundreds of servers, each holds few of the latest subtotals, and a request costs more than its
content. So requests have a minimum interval, and each asks the holder with the most to send. The
faster subtotals commit, the more each request carries.
"""

import asyncio
from collections.abc import Callable, Container
from contextlib import suppress
from functools import partial
from random import Random

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.api.mirror_messages import MAX_EVIDENCE_BATCH_COUNT, ClusterEvidence
from ruvera.client.failover import HEDGE_DELAY_S, UnreachableError
from ruvera.election.limits import compute_holder_count
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import VerificationError
from ruvera.net.concurrency_limit import ConcurrencyLimit
from ruvera.protocol.evidence import has_committed_digests
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.runtime import Storage
from ruvera.trustee.holder_groups import Entries, HolderGroups
from ruvera.trustee.ledger_copy import LedgerCopy, wait_for_callback
from ruvera.trustee.network import MirrorNetwork, ServerRotation

MAX_REQUEST_COUNT = 16
MIN_REQUEST_INTERVAL_S = 0.01
# After this time or its holders' answers, a group no longer delays newer evidence. It is retried on
# all servers, without a timeout.
FIRST_ATTEMPT_TIMEOUT_S = 5.0
RETRY_DELAY_S = 5.0


class EvidenceCopy:
    """Checks every stored copy after a start, so a corrupt one is replaced too.

    It starts no request while `is_ledger_behind()`, since they would share the link and the CPU.
    """

    def __init__(
        self,
        manifest: Manifest,
        ledger: LedgerCopy,
        storage: Storage,
        network: MirrorNetwork,
        rng: Random,
        reachable_names: Container[str],
        is_ledger_behind: Callable[[], bool],
    ) -> None:
        self._manifest = manifest
        self._ledger = ledger
        self._storage = storage
        self._network = network
        self._reachable_names = reachable_names
        self._is_ledger_behind = is_ledger_behind
        self._rotation = ServerRotation(manifest, rng)
        self._server_indexes = {item.name: index for index, item in enumerate(manifest.servers)}
        self._holder_count = compute_holder_count(manifest)
        # With this many subtotals in a HolderGroups, the average server holds half a batch.
        sharing_count = manifest.server_count // (2 * self._holder_count)
        self._max_grouped_count = MAX_EVIDENCE_BATCH_COUNT * max(1, sharing_count)
        self._missing_indexes: set[int] = set()
        # A stack: the newest evidence has the fewest copies, so it is fetched first.
        self._new_indexes: list[int] = []
        self._failed_indexes: list[int] = []
        self._subtotal_count = 0
        self._page_indexes: set[int] = set()  # The ledger indexes of the queued prepared pages.
        self._request_limit = ConcurrencyLimit(MAX_REQUEST_COUNT)
        self._request_count = 0
        self._state_changed = asyncio.Event()

    def count_missing_subtotals(self) -> int:
        """Return for how many subtotals the evidence is not yet known to be durable."""
        unqueued_count = len(self._ledger.state.subtotal_indexes) - self._subtotal_count
        return (
            len(self._missing_indexes)
            + unqueued_count
            + len(self._get_page_indexes() - self._page_indexes)
        )

    def add_new_subtotals(self) -> None:
        """Queue the subtotals and pages that have been committed since the last call."""
        indexes = list(self._ledger.state.subtotal_indexes[self._subtotal_count :])
        self._subtotal_count += len(indexes)
        page_indexes = self._get_page_indexes()
        indexes += sorted(page_indexes - self._page_indexes)
        # These pages are dropped, or are now among the subtotals.
        self._missing_indexes -= self._page_indexes - page_indexes
        self._page_indexes = page_indexes
        self._missing_indexes.update(indexes)
        self._new_indexes += indexes
        self._state_changed.set()

    async def fetch_forever(self) -> None:
        """Fetch the queued evidence until cancelled."""
        groups = HolderGroups()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._retry_failed_subtotals())
            while True:
                self._state_changed.clear()
                await self._wait_for_ledger()
                has_read_entries = self._read_missing_entries(self._new_indexes, groups)
                if groups and self._request_count < self._request_limit.count:
                    self._request_count += 1
                    tasks.create_task(self._fetch_new_group(groups, *self._pop_group(groups)))
                    await asyncio.sleep(MIN_REQUEST_INTERVAL_S)
                else:
                    await (asyncio.sleep(0) if has_read_entries else self._state_changed.wait())

    def _get_page_indexes(self) -> set[int]:
        return {page.ledger_index for page in self._ledger.state.deposits.prepared_pages.values()}

    async def _fetch_new_group(
        self, groups: HolderGroups, sources: list[ServerInfo], entries: Entries
    ) -> None:
        loop = asyncio.get_running_loop()
        # One hedge shows a failed server, and not yet a congested link.
        due_s = loop.time() + 2 * HEDGE_DELAY_S
        sources = sources[: self._holder_count]
        await self._fetch_group(groups, sources, entries, FIRST_ATTEMPT_TIMEOUT_S)
        self._request_limit.record_download(loop.time() <= due_s)
        self._request_count -= 1
        self._state_changed.set()

    async def _retry_failed_subtotals(self) -> None:
        groups = HolderGroups()
        while True:
            await asyncio.sleep(RETRY_DELAY_S)
            indexes, self._failed_indexes = self._failed_indexes, []
            while indexes or groups:
                await self._wait_for_ledger()
                if self._read_missing_entries(indexes, groups):
                    await asyncio.sleep(0)
                    continue
                async with asyncio.TaskGroup() as tasks:
                    for _ in range(self._request_limit.count):
                        if groups:
                            tasks.create_task(self._fetch_group(groups, *self._pop_group(groups)))

    async def _wait_for_ledger(self) -> None:
        while self._is_ledger_behind():
            await asyncio.sleep(MIN_REQUEST_INTERVAL_S)

    def _read_missing_entries(self, indexes: list[int], groups: HolderGroups) -> bool:
        """Pop up to one batch of `indexes` into `groups`. Return False if none fits."""
        count = min(len(indexes), MAX_EVIDENCE_BATCH_COUNT, self._max_grouped_count - len(groups))
        for _ in range(count):
            if (index := indexes.pop()) not in self._missing_indexes:
                continue
            entry = self._ledger.read_subtotal_entry(index)
            if read_subtotal_evidence(self._storage, entry) is None:
                groups.add_entries({index: entry})
            else:
                self._missing_indexes.remove(index)
        return count > 0

    def _pop_group(self, groups: HolderGroups) -> tuple[list[ServerInfo], Entries]:
        """Return all servers in the order in which to ask them, and a group that the first has."""
        names = {self._manifest.servers[i].name for i in groups.get_first_entry().holders}
        names = {name for name in names if name in self._reachable_names} or names
        sources = self._rotation.list_servers(names)
        sources[: len(names)] = sorted(
            sources[: len(names)],
            key=lambda item: (item.name in names) * -groups.count_entries(self._get_index(item)),
        )
        return sources, groups.pop_group(self._get_index(sources[0]))

    def _get_index(self, server: ServerInfo) -> int:
        return self._server_indexes[server.name]

    async def _fetch_group(
        self,
        groups: HolderGroups,
        sources: list[ServerInfo],
        entries: Entries,
        timeout_s: float | None = None,
    ) -> None:
        """Ask `sources` in turn until one sends the first of `entries`. Requeue what remains."""
        first_index = next(iter(entries))
        with suppress(TimeoutError, UnreachableError):
            async with asyncio.timeout(timeout_s):
                while first_index in entries:
                    request = partial(self._fetch_evidence, dict(entries))
                    server, items = await self._rotation.run_request(sources, request)
                    await self._store_evidence(items)
                    entries = {index: entries[index] for index in entries if index not in items}
                    sources = [item for item in sources if item is not server]
        if first_index in entries:
            self._failed_indexes += entries
        else:
            groups.add_entries(entries)

    async def _store_evidence(self, items: dict[int, ClusterEvidence]) -> None:
        writes = [
            write
            for item in items.values()
            for write in build_evidence_writes(item.cluster_id, item.draft, item.completion)
        ]
        await wait_for_callback(partial(self._storage.write, writes))
        self._missing_indexes.difference_update(items)

    async def _fetch_evidence(
        self, entries: Entries, server: ServerInfo
    ) -> dict[int, ClusterEvidence] | None:
        """Return the verified copies of `server` by ledger index, or None if it has none."""
        indexes = {entry.subtotal.cluster_id: index for index, entry in entries.items()}
        items = {}
        for item in await self._network.fetch_evidence(server, list(entries)):
            index = indexes.get(item.cluster_id)
            if index is None or not has_committed_digests(
                entries[index], item.draft, item.completion
            ):
                raise VerificationError("its evidence does not have the digests in the ledger")
            items[index] = item
        return items or None
