"""Submits an amendment until a majority has signed its commit."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from itertools import cycle
from random import SystemRandom

from ruvera.client.api import ApiClient, ApiError, UnreachableError
from ruvera.client.electorate_queries import fetch_amendments
from ruvera.election.amendments import Amended, AmendmentLog, AmendmentRejection
from ruvera.errors import RuveraError, VerificationError

ATTEMPT_TIMEOUT_S = 3.0
# A read asks each server once. This ends its wait for a silent one, so that the servers that have
# returned meanwhile are asked again.
READ_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 0.05
RETRY_DELAY_S = 0.2
FINAL_REJECTIONS: dict[str, str] = {
    AmendmentRejection.GRACE_ENDED: "the grace has ended or the election is cancelled, so no "
    "amendment is possible",
    AmendmentRejection.NOT_LATER: "voting already closes at that time or later, and the closing "
    "time can never be brought forward",
    AmendmentRejection.NOT_NEXT_INDEX: "another member has the voter index, or the roll is full",
    AmendmentRejection.WRONG_PREDECESSOR: "the ledger has another last amendment of this member",
    AmendmentRejection.ALREADY_A_MEMBER: "the member was already added",
    AmendmentRejection.NOT_A_MEMBER: "the member was removed",
    AmendmentRejection.ALREADY_REVOKED: "the code is already revoked, or the member votes by post",
    AmendmentRejection.VOTER_COUNTED: "the member's ballot is already counted, and it stands",
    AmendmentRejection.VOTER_DEPOSITED: "the member has deposited a ballot, which waits to be "
    "counted and cannot be withdrawn",
}


class AmendmentRejectedError(RuveraError):
    """The ledger will never accept the amendment. `has_voted_member`: because of a ballot."""

    def __init__(self, message: str, rejection: str | None = None) -> None:
        super().__init__(message)
        self.has_voted_member = rejection in (
            AmendmentRejection.VOTER_COUNTED,
            AmendmentRejection.VOTER_DEPOSITED,
        )


class AmendmentSubmission:
    """One change, which `sign(log)` expresses as the next amendment after `log`.

    It is signed again if another amendment commits first, which voids the earlier signature. So
    what `sign` has checked in `log` still holds at the commit. An InputError of `sign` ends the
    submission. `is_accepted` tells whether a server has taken the amendment.
    """

    def __init__(
        self,
        log: AmendmentLog,
        sign: Callable[[AmendmentLog], Amended],
        update_log: Callable[[ApiClient, AmendmentLog], Awaitable[None]] = fetch_amendments,
    ) -> None:
        self.is_accepted = False
        self._log = log
        self._sign = sign
        self._update_log = update_log
        self._amendment: Amended | None = None
        self._rejecting_servers: defaultdict[str, set[int]] = defaultdict(set)

    async def wait_for_commit(self, timeout_s: float, on_delay: Callable[[str], None]) -> Amended:
        """Try the servers in turn. Return the committed amendment, or raise RuveraError.

        Calls `on_delay(cause)` once if the commit takes longer than one attempt may.
        """
        loop, cause = asyncio.get_running_loop(), "too few servers have answered"
        deadline_s, server_count = loop.time() + timeout_s, self._log.manifest.server_count
        server_indexes = cycle(SystemRandom().sample(range(server_count), server_count))
        report_timer = loop.call_later(ATTEMPT_TIMEOUT_S, lambda: on_delay(cause))
        try:
            while True:
                server_index = next(server_indexes)
                try:
                    return await self._submit_to_server(server_index)
                except (ApiError, UnreachableError, VerificationError, TimeoutError) as error:
                    cause = self._classify_failure(server_index, error)
                if loop.time() >= deadline_s:
                    raise RuveraError(
                        f"the amendment is not confirmed after {timeout_s:.0f} s: {cause}. It may "
                        "still take effect; repeating the command is safe"
                    )
                await asyncio.sleep(RETRY_DELAY_S)
        finally:
            report_timer.cancel()

    async def _submit_to_server(self, server_index: int) -> Amended:
        """Submit to one server for ATTEMPT_TIMEOUT_S, and read the outcome from any servers."""
        log, manifest, deadline_s = self._log, self._log.manifest, None
        loop = asyncio.get_running_loop()
        started_s = loop.time()
        async with (
            ApiClient(manifest, None, READ_TIMEOUT_S) as api,
            ApiClient(manifest, server_index) as server_api,
        ):
            while True:
                await self._update_log(api, log)
                if self._amendment is None or self._is_void(self._amendment):
                    self._amendment = self._sign(log)
                    self._rejecting_servers.clear()
                if self._is_committed(self._amendment):
                    return self._amendment
                # A rejection waits for a read barrier too, which takes long on slow disks.
                read_duration_s = min(loop.time() - started_s, READ_TIMEOUT_S)
                deadline_s = deadline_s or loop.time() + max(ATTEMPT_TIMEOUT_S, read_duration_s)
                async with asyncio.timeout_at(deadline_s):
                    await server_api.fetch_json("/v1/amendments", object, self._amendment)
                self.is_accepted = True
                await asyncio.sleep(POLL_INTERVAL_S)

    def _is_void(self, amendment: Amended) -> bool:
        return amendment.sequence < self._log.next_sequence and not self._is_committed(amendment)

    def _is_committed(self, amendment: Amended) -> bool:
        return amendment in self._log.entries[amendment.sequence - 1 : amendment.sequence]

    def _classify_failure(self, server_index: int, error: Exception) -> str:
        """Return the cause of `error`. Raise once f + 1 servers, so an honest one, reject."""
        code = error.code if isinstance(error, ApiError) else None
        if code in FINAL_REJECTIONS:
            self._rejecting_servers[code].add(server_index)
            if len(self._rejecting_servers[code]) > self._log.manifest.fault_limit:
                raise AmendmentRejectedError(FINAL_REJECTIONS[code], code) from error
        if code == AmendmentRejection.VOTER_RESERVED:
            return "a ballot under the present code is being counted"
        return str(error) or "the ledger did not commit it"
