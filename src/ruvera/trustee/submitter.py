"""Submits a trustee's entries to one server after another, until the ledger shows their effect."""

import asyncio
from collections.abc import Hashable, Iterator
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from ruvera.client.failover import UnreachableError
from ruvera.election.deposit_entries import (
    MAX_CHECK_COUNT,
    DepositsChecked,
    TrusteeEntry,
    TrusteeSubmission,
    sign_trustee_entry,
)
from ruvera.election.entries import Entry, encode_entry
from ruvera.election.manifest import ServerInfo
from ruvera.ledger.pending_deposits import Check
from ruvera.trustee.context import TrusteeContext
from ruvera.trustee.decisions import Decisions
from ruvera.trustee.network import ServerRotation

INITIAL_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 4.0
# All servers refuse an entry that has already committed, so one attempt asks only these many.
SERVERS_PER_ATTEMPT = 3
MAX_UNCOMMITTED_VOID_COUNT = 8


class _Retry(NamedTuple):
    due_s: float
    delay_s: float


async def submit_entry(context: TrusteeContext, rotation: ServerRotation, entry: Entry) -> None:
    """Make one attempt to have one of the next servers of `rotation` accept `entry`."""
    payload = encode_entry(entry)

    async def send_payload(server: ServerInfo) -> bool | None:
        reply = await context.network.submit_entry(server, payload)
        return True if reply.refusal is None else None

    with suppress(UnreachableError):
        await rotation.run_request(rotation.list_servers()[:SERVERS_PER_ATTEMPT], send_payload)


class Submitter:
    """Serves one branch of the ledger."""

    def __init__(self, context: TrusteeContext, decisions: Decisions) -> None:
        self._context = context
        self._decisions = decisions
        self._rotation = ServerRotation(context.manifest, context.rng)
        # Keyed by each uncommitted entry, and by the number and the check of each deposit.
        self._retries: dict[Hashable, _Retry] = {}

    def iterate_due_entries(self, recovery_digest: bytes) -> Iterator[TrusteeSubmission]:
        """Yield the signed entries to submit now, and schedule their repetition."""
        context, decisions = self._context, self._decisions
        checks = list(islice(decisions.iterate_checks(), MAX_CHECK_COUNT))
        voids = list(islice(decisions.iterate_voids(), MAX_UNCOMMITTED_VOID_COUNT))
        set_entries: list[TrusteeEntry] = [
            *decisions.list_restorations(),
            *decisions.iterate_set_entries(),
        ]
        due_keys = self._select_due_keys([*checks, *voids, *set_entries])
        entries = [entry for entry in set_entries if entry in due_keys]
        if due_checks := [item for item in checks if item in due_keys]:
            exclusive, fallback, unusable = (
                tuple(number for number, check in due_checks if check is kind)
                for kind in (Check.EXCLUSIVE, Check.FALLBACK, Check.UNUSABLE)
            )
            entries.append(
                DepositsChecked(context.index, recovery_digest, exclusive, fallback, unusable)
            )
        for entry in entries:
            yield sign_trustee_entry(context.manifest, context.identity.signing_key, entry)
        yield from (entry for entry in voids if entry in due_keys)

    async def submit_entry(self, entry: TrusteeSubmission) -> None:
        """Make one attempt to have a server accept `entry`."""
        await submit_entry(self._context, self._rotation, entry)

    def _select_due_keys(self, keys: list[Hashable]) -> set[Hashable]:
        """Return those of `keys` that are new or overdue, and forget all but `keys`."""
        now_s, first_attempt = asyncio.get_running_loop().time(), _Retry(0, INITIAL_RETRY_DELAY_S)
        due_keys = {
            key for key in keys if key not in self._retries or self._retries[key].due_s <= now_s
        }
        self._retries = {key: self._retries.get(key, first_attempt) for key in keys}
        for key in due_keys:
            delay_s = self._retries[key].delay_s
            self._retries[key] = _Retry(now_s + delay_s, min(2 * delay_s, MAX_RETRY_DELAY_S))
        return due_keys
