"""Extends a mirror's copy with certified entries from any server.

If a quorum's commit contradicts the copy, their recoveries decide:

- It has all of the copy's recoveries, and more. The mirror keeps what they dropped, and follows.
- It has the copy's recovery digest. The mirror stops until a recovery, and reports the fork.
- Otherwise it is a retired branch, or the servers have lost a recovery. The mirror reports its own
  checkpoint, and follows a new recovery once the servers have retired that checkpoint.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from random import Random

from ruvera.client.failover import UnreachableError
from ruvera.consensus.branches import CommitVerifier
from ruvera.consensus.mirror_slices import LedgerSlice, get_history, verify_ledger_slice
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import VerificationError
from ruvera.trustee.ledger_copy import CommittedEntry, DroppedBranch, LedgerCopy, RuleViolationError
from ruvera.trustee.network import MirrorNetwork, ServerRotation

logger = logging.getLogger(__name__)

# Each response has a checkpoint, with 103 signatures to verify if there are 200 servers.
MIN_POLL_INTERVAL_S = 0.2
RETRY_DELAY_S = 1.0
REPORT_INTERVAL_S = 5.0
FORK_SEARCH_TIMEOUT_S = 120.0


class LedgerFollower:
    """Calls `on_commit` with the entries of each commit, once they are durable."""

    def __init__(
        self,
        manifest: Manifest,
        copy: LedgerCopy,
        network: MirrorNetwork,
        rng: Random,
        on_commit: Callable[[Sequence[CommittedEntry]], None],
    ) -> None:
        # Why the last poll did not show the copy to be a prefix of a server's ledger.
        self.failure: str | None = "no server has answered yet"
        # Whether the last slice ended before its server's commit.
        self.is_catching_up = False
        self._copy = copy
        self._network = network
        self._on_commit = on_commit
        self._verifier = CommitVerifier(manifest)
        self._rotation = ServerRotation(manifest, rng)
        self._report_needed = asyncio.Event()
        self._retired_checkpoint: Checkpoint | None = None

    async def follow_branch(self) -> None:
        """Extend the copy, and return once a recovery has dropped some of its entries."""
        loop = asyncio.get_running_loop()
        while True:
            next_poll_s = loop.time() + MIN_POLL_INTERVAL_S
            try:
                request = partial(self._fetch_slice, self._copy.log.size)
                server, item = await self._rotation.run_request(
                    self._rotation.list_servers(), request
                )
                log = self._copy.log
                if item.count_shared_entries(log) >= min(item.end_index, log.size):
                    await self._extend_copy(item)
                elif await self._resolve_conflict(server, item):
                    return
                self.is_catching_up = item.end_index < item.commit.checkpoint.size
                if self.failure is None and self.is_catching_up:
                    continue
            except (UnreachableError, RuleViolationError) as error:
                self.failure, next_poll_s = str(error), loop.time() + RETRY_DELAY_S
            await asyncio.sleep(next_poll_s - loop.time())

    async def report_conflicts(self) -> None:
        """Submit the checkpoints of each conflict. A healthy ledger ignores them."""
        while True:
            if self._copy.metadata.contradiction is None:
                await self._report_needed.wait()
            self._report_needed.clear()
            for checkpoint in filter(
                None, (self._copy.metadata.contradiction, self._copy.log.checkpoint)
            ):
                with suppress(OSError):
                    status = await self._network.report_checkpoint(checkpoint)
                    if status is CheckpointStatus.RETIRED:
                        self._retired_checkpoint = checkpoint
            await asyncio.sleep(REPORT_INTERVAL_S)

    async def _fetch_slice(self, start: int, server: ServerInfo) -> LedgerSlice:
        item = await self._network.fetch_slice(server, start)
        verify_ledger_slice(self._verifier, item)
        if item.first_index != min(start, item.commit.checkpoint.size - 1):
            raise VerificationError(f"its slice starts at {item.first_index}, expected {start}")
        return item

    async def _extend_copy(self, item: LedgerSlice) -> None:
        copy = self._copy
        if copy.metadata.contradiction is not None:
            if not copy.history < get_history(item.commit):
                return
            copy.set_contradiction(None)
        if item.end_index > copy.log.committed_size:
            self._on_commit(await copy.append_slice(item))
        self.failure = None

    async def _resolve_conflict(self, server: ServerInfo, item: LedgerSlice) -> bool:
        """Return whether a recovery has dropped entries of the copy."""
        copy, log, other = self._copy, self._copy.log, item.commit.checkpoint
        own, history = log.checkpoint, get_history(item.commit)
        self._rotation.penalize_server(server)
        self.failure = f"the checkpoint of server {server.name} contradicts this copy"
        is_retired = other.recovery_digest in copy.state.retired_digests
        is_replaced = copy.history <= history or own == self._retired_checkpoint
        if own is None or (log.size > own.size and not is_retired):
            log.truncate(log.committed_size)  # The conflict may lie among those entries.
        elif history - copy.history and is_replaced and not is_retired:
            with suppress(OSError, VerificationError):
                branch = DroppedBranch(await self._find_fork(server, item), own)
                logger.warning(
                    "a recovery has dropped entries %d to %d, which this mirror keeps",
                    branch.first_index,
                    own.size - 1,
                )
                await copy.drop_entries(branch)
                return True
        else:
            if other.recovery_digest == own.recovery_digest and not copy.metadata.contradiction:
                copy.set_contradiction(other)
            self._report_needed.set()
        return False

    async def _find_fork(self, server: ServerInfo, item: LedgerSlice) -> int:
        """Return the first index at which the log differs from the ledger of `server`."""
        min_index, max_index = 0, self._copy.log.size - 1
        async with asyncio.timeout(FORK_SEARCH_TIMEOUT_S):
            for _ in range(max_index.bit_length() + 2):
                shared_size = item.count_shared_entries(self._copy.log)
                min_index = max(min_index, shared_size)
                if shared_size < item.end_index:
                    max_index = min(max_index, max(shared_size, item.first_index - 1))
                if min_index == max_index:
                    return min_index
                item = await self._fetch_slice((min_index + max_index + 1) // 2, server)
        raise VerificationError("its slices are of different ledgers")
