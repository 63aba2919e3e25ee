"""The worker processes in which a mirror or a trustee verifies."""

import asyncio
import logging
import os
from collections.abc import Callable
from concurrent.futures import BrokenExecutor
from functools import lru_cache, partial
from pathlib import Path
from typing import Generic, TypeVar

from ruvera.election.manifest import Manifest, decode_manifest, encode_manifest
from ruvera.election.parallel import create_executor, shut_down_executor, submit_task
from ruvera.election.roll import Roll
from ruvera.election.verified_roll import open_verified_roll
from ruvera.ledger.evidence_check import EvidenceBatch, verify_batch

logger = logging.getLogger(__name__)

BatchT = TypeVar("BatchT")
ResultT = TypeVar("ResultT")

# On a shared core, the main process then gets three quarters for the ledger and the deposits.
EVIDENCE_NICENESS = 5
RESTART_DELAY_S = 5.0


class VerificationWorkers(Generic[BatchT, ResultT]):
    """Starts up to `process_count` processes on demand. A killed one costs only time."""

    def __init__(
        self, function: Callable[[BatchT], ResultT], process_count: int, niceness: int = 0
    ) -> None:
        self._function = function
        self._create_executor = partial(create_executor, process_count, partial(os.nice, niceness))
        self._executor = self._create_executor()

    async def run_batch(self, batch: BatchT) -> ResultT:
        """Return `function(batch)`, or raise its exception."""
        while True:
            executor = self._executor
            try:
                return await asyncio.wrap_future(submit_task(executor, self._function, batch))
            except BrokenExecutor:
                if executor is self._executor:
                    logger.warning("a worker process was killed, possibly for lack of memory")
                    self._executor = self._create_executor()
            await asyncio.sleep(RESTART_DELAY_S)

    def close(self) -> None:
        """Wait for the running batches, and end the processes."""
        shut_down_executor(self._executor)


def create_batch_function(
    manifest: Manifest, election_directory: Path, key_directory: Path
) -> Callable[[EvidenceBatch], int]:
    """Return a picklable `verify_batch`, which verifies the roll once in each process."""
    return partial(_verify_batch, encode_manifest(manifest), election_directory, key_directory)


def _verify_batch(
    manifest_data: bytes, election_directory: Path, key_directory: Path, batch: EvidenceBatch
) -> int:
    return verify_batch(*_load_election(manifest_data, election_directory, key_directory), batch)


@lru_cache(maxsize=1)
def _load_election(
    manifest_data: bytes, election_directory: Path, key_directory: Path
) -> tuple[Manifest, Roll]:
    manifest = decode_manifest(manifest_data)
    return manifest, open_verified_roll(manifest, election_directory, key_directory)
