"""Checks the signatures of a mirror's new entries on its other cores.

In a surge they take half of its CPU time, which a trustee needs for deposits.
"""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from functools import lru_cache, partial

from ruvera.election.manifest import Manifest, decode_manifest, encode_manifest
from ruvera.election.parallel import get_core_count
from ruvera.ledger.rules.admissibility import is_admissible
from ruvera.trustee.ledger_copy import Prevalidator, skip_prevalidation
from ruvera.trustee.verification_workers import VerificationWorkers

# The rest of a mirror's work limits it to about this many.
MAX_PROCESS_COUNT = 3
# A task with fewer entries saves little, so a small election starts no process.
MIN_TASK_ENTRY_COUNT = 64

_decode_manifest_cached = lru_cache(maxsize=1)(decode_manifest)


@contextmanager
def open_prevalidator(manifest: Manifest) -> Iterator[Prevalidator]:
    """Yield a Prevalidator, whose processes end with the context."""
    process_count = min(get_core_count() - 1, MAX_PROCESS_COUNT)
    if not process_count:
        yield skip_prevalidation
        return

    async def prevalidate_payloads(payloads: Sequence[bytes]) -> bool:
        count = min(len(payloads) // MIN_TASK_ENTRY_COUNT, process_count)
        tasks = (workers.run_batch(payloads[offset::count]) for offset in range(count))
        return count > 0 and all(await asyncio.gather(*tasks))

    function = partial(_are_admissible, encode_manifest(manifest))
    with closing(VerificationWorkers(function, process_count)) as workers:
        yield prevalidate_payloads


def _are_admissible(manifest_data: bytes, payloads: Sequence[bytes]) -> bool:
    manifest = _decode_manifest_cached(manifest_data)
    return all(is_admissible(manifest, payload) for payload in payloads)
