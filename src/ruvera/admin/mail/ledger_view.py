"""A recent view of who may get a code, which a mailing updates for as long as it runs."""

import asyncio
import time
from math import inf

from ruvera.admin.amendment_history import AmendmentHistory
from ruvera.admin.codes_file import CodesFile
from ruvera.admin.helpdesk import NonVoterFilter
from ruvera.api.officer_responses import PastRecovery
from ruvera.client.api import ApiClient
from ruvera.client.decisions import fetch_decision_status
from ruvera.client.electorate_queries import fetch_amendments, fetch_voted_flags
from ruvera.client.resumption import fetch_awaited_recovery
from ruvera.election.amendments import AmendmentLog
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError
from ruvera.text.time_format import format_time, load_time_zone

MAX_AMENDMENTS_AGE_S = 1.0
# The flags take one request for 32,768 members, and an old flag costs only a needless reminder.
MAX_FLAGS_AGE_S = 60.0


class LedgerView:
    """The amendments, the non-voters and the recoveries, as f + 1 servers report them."""

    def __init__(self, manifest: Manifest, codes: CodesFile, history: AmendmentHistory) -> None:
        self.log = AmendmentLog(manifest)
        self.voted_flags = b""
        self.non_voters = NonVoterFilter(codes, self.log, self.voted_flags)
        self.recoveries: tuple[PastRecovery, ...] | None = None
        self.cancellation_reason = ""
        self._codes = codes
        self._history = history
        self._lock = asyncio.Lock()
        self._amendments_time_s = self._flags_time_s = -inf

    async def refresh_view(self, api: ApiClient) -> None:
        """Fetch what is too old, or raise RuveraError if no code may be sent now."""
        min_time_s = time.monotonic() - MAX_AMENDMENTS_AGE_S
        async with self._lock:
            if self._amendments_time_s < min_time_s:
                await self._fetch_view(api)
        if time.time() >= self.log.closes_at_s:
            time_zone = load_time_zone(self.log.manifest.time_zone)
            raise RuveraError(f"voting closed at {format_time(self.log.closes_at_s, time_zone)}")

    async def _fetch_view(self, api: ApiClient) -> None:
        if self.recoveries is None:
            self.recoveries = await fetch_complete_amendments(api, self.log, self._history)
        if self._flags_time_s < time.monotonic() - MAX_FLAGS_AGE_S:
            if (await fetch_decision_status(api)).cancellation_reason is not None:
                raise RuveraError(
                    "the election is cancelled; `ruvera mail send cancellation` tells the members"
                )
            self.voted_flags = await fetch_voted_flags(api, self.log.index_count)
            self._flags_time_s = time.monotonic()
        start_time_s = time.monotonic()
        if await _fetch_recoveries(api) != self.recoveries:
            raise RuveraError("a recovery has happened meanwhile; repeat the command")
        await fetch_amendments(api, self.log)
        self.non_voters = NonVoterFilter(self._codes, self.log, self.voted_flags)
        self._amendments_time_s = start_time_s


class CancelledLedgerView(LedgerView):
    """The view of a cancelled election, which no later entry changes. Nobody counts as a voter."""

    async def refresh_view(self, api: ApiClient) -> None:
        """Fetch the view once, or raise RuveraError if the election is not cancelled."""
        if self.cancellation_reason:
            return
        if (reason := (await fetch_decision_status(api)).cancellation_reason) is None:
            raise RuveraError("the election is not cancelled; see `ruvera status`")
        await fetch_amendments(api, self.log)
        self.non_voters = NonVoterFilter(self._codes, self.log, b"")
        self.cancellation_reason = reason


async def fetch_complete_amendments(
    api: ApiClient, log: AmendmentLog, history: AmendmentHistory
) -> tuple[PastRecovery, ...]:
    """Fill `log`, and return the recoveries. Raise RuveraError if one may have dropped a change."""
    stored_nonces = {item.nonce for item in history.read_document().amendments}
    recoveries = await _fetch_recoveries(api)
    await fetch_amendments(api, log)
    if stored_nonces - {item.nonce for item in log.entries} - {b""}:
        raise RuveraError(
            f"the ledger lacks amendments of {history.path}, so a withdrawn code could be sent; "
            "run `ruvera amend resume` first"
        )
    return recoveries


async def _fetch_recoveries(api: ApiClient) -> tuple[PastRecovery, ...]:
    recovery = await fetch_awaited_recovery(api)
    if recovery.digest is not None:
        raise RuveraError("a recovery awaits the officer; run `ruvera amend resume` first")
    return recovery.recoveries
