"""Copies the evidence of each committed subtotal to a mirror."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from random import Random

from ruvera.api.evidence_batches import read_subtotal_evidence
from ruvera.api.mirror_messages import MAX_EVIDENCE_BATCH_COUNT, ClusterEvidence
from ruvera.client.failover import UnreachableError
from ruvera.election.entries import SubtotalCommitted, decode_entry
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import InvariantError, VerificationError
from ruvera.protocol.evidence import has_committed_digests
from ruvera.protocol.evidence_table import build_evidence_writes
from ruvera.runtime import Storage
from ruvera.trustee.ledger_copy import LedgerCopy, wait_for_callback
from ruvera.trustee.network import MirrorNetwork, ServerRotation

WORKER_COUNT = 4
# After this time, a batch no longer delays newer evidence, and is retried without a timeout.
FIRST_ATTEMPT_TIMEOUT_S = 5.0
RETRY_DELAY_S = 5.0

# By ledger index.
_Entries = dict[int, SubtotalCommitted]


class EvidenceCopy:
    """Checks every stored copy after a start, so a corrupt one is replaced too."""

    def __init__(
        self,
        manifest: Manifest,
        ledger: LedgerCopy,
        storage: Storage,
        network: MirrorNetwork,
        rng: Random,
    ) -> None:
        self._manifest = manifest
        self._ledger = ledger
        self._storage = storage
        self._network = network
        self._rotation = ServerRotation(manifest, rng)
        self._server_indexes = {item.name: index for index, item in enumerate(manifest.servers)}
        self._missing_indexes: set[int] = set()
        # The newest evidence has the fewest copies, so it is fetched first.
        self._new_indexes = asyncio.LifoQueue[int]()
        self._failed_indexes: list[int] = []
        self._subtotal_count = 0

    def count_missing_subtotals(self) -> int:
        """Return for how many subtotals the evidence is not yet known to be durable."""
        unqueued_count = len(self._ledger.state.subtotal_indexes) - self._subtotal_count
        return len(self._missing_indexes) + unqueued_count

    def add_new_subtotals(self) -> None:
        """Queue the subtotals that have been committed since the last call."""
        indexes = self._ledger.state.subtotal_indexes
        for index in indexes[self._subtotal_count :]:
            self._missing_indexes.add(index)
            self._new_indexes.put_nowait(index)
        self._subtotal_count = len(indexes)

    async def fetch_forever(self) -> None:
        """Fetch the queued evidence until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for _ in range(WORKER_COUNT):
                tasks.create_task(self._fetch_new_batches())
            tasks.create_task(self._retry_failed_batches())

    async def _fetch_new_batches(self) -> None:
        queue = self._new_indexes
        while True:
            indexes = [await queue.get()]
            further_count = min(queue.qsize(), MAX_EVIDENCE_BATCH_COUNT - 1)
            indexes += [queue.get_nowait() for _ in range(further_count)]
            await self._fetch_batch(indexes, FIRST_ATTEMPT_TIMEOUT_S)

    async def _retry_failed_batches(self) -> None:
        while True:
            await asyncio.sleep(RETRY_DELAY_S)
            indexes, self._failed_indexes = self._failed_indexes, []
            for start in range(0, len(indexes), MAX_EVIDENCE_BATCH_COUNT):
                await self._fetch_batch(indexes[start : start + MAX_EVIDENCE_BATCH_COUNT], None)

    async def _fetch_batch(self, indexes: list[int], timeout_s: float | None) -> None:
        entries = {index: self._read_entry(index) for index in indexes}
        for index in indexes:
            if read_subtotal_evidence(self._storage, entries[index]) is not None:
                self._missing_indexes.remove(index)
                del entries[index]
        await asyncio.sleep(0)
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s), asyncio.TaskGroup() as tasks:
                for sources, group in self._group_by_holder(dict(entries)):
                    tasks.create_task(self._fetch_group(sources, group))
        self._failed_indexes += filter(self._missing_indexes.__contains__, entries)

    def _group_by_holder(self, entries: _Entries) -> Iterator[tuple[list[ServerInfo], _Entries]]:
        """Move `entries` into groups that the first of their sources holds.

        Among hundreds of servers, each holds so few of a batch that they must be asked at once.
        """
        while entries:
            sources, first_index = self._list_sources(entries), next(iter(entries))
            holder = self._server_indexes[sources[0].name]
            indexes = [i for i in entries if i == first_index or holder in entries[i].holders]
            yield sources, {index: entries.pop(index) for index in indexes}

    async def _fetch_group(self, sources: list[ServerInfo], entries: _Entries) -> None:
        """Ask one server after another for what is still missing of `entries`."""
        with suppress(UnreachableError):
            while entries:
                request = partial(self._fetch_evidence, dict(entries))
                _, items = await self._rotation.run_request(sources, request)
                writes = [
                    write
                    for item in items.values()
                    for write in build_evidence_writes(item.cluster_id, item.draft, item.completion)
                ]
                await wait_for_callback(partial(self._storage.write, writes))
                for index in items:
                    self._missing_indexes.remove(index)
                    del entries[index]
                sources = self._list_sources(entries) if entries else []

    def _read_entry(self, index: int) -> SubtotalCommitted:
        (record,) = self._ledger.log.read_records(index, index + 1)
        if not isinstance(entry := decode_entry(record.payload), SubtotalCommitted):
            raise InvariantError(f"ledger entry {index} is not a subtotal")
        return entry

    def _list_sources(self, entries: _Entries) -> list[ServerInfo]:
        holders = next(iter(entries.values())).holders
        return self._rotation.list_servers({self._manifest.servers[i].name for i in holders})

    async def _fetch_evidence(
        self, entries: _Entries, server: ServerInfo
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
