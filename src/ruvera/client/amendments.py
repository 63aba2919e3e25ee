"""Reads the committed amendments, and submits a new one until a majority has signed its commit."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from itertools import cycle
from random import SystemRandom

from ruvera.client.api import ApiClient, ApiError
from ruvera.election.amendments import Amended, AmendmentLog, AmendmentRejection, verify_amendment
from ruvera.election.receipt import verify_proven_entry
from ruvera.errors import RuveraError, VerificationError
from ruvera.server.officer_api_types import VOTERS_PER_PAGE, AmendmentPage, VotedPage

ATTEMPT_TIMEOUT_S = 3.0
POLL_INTERVAL_S = 0.05
RETRY_DELAY_S = 0.2
_FINAL_REJECTIONS: dict[str, str] = {
    AmendmentRejection.GRACE_ENDED: "the grace has ended, so no amendment is possible",
    AmendmentRejection.NOT_LATER: "voting already closes at that time or later, and the closing "
    "time can never be brought forward",
    AmendmentRejection.NOT_NEXT_INDEX: "the roll is full",
    AmendmentRejection.NOT_A_MEMBER: "the member was removed",
    AmendmentRejection.ALREADY_REVOKED: "the code is already revoked",
    AmendmentRejection.VOTER_COUNTED: "the member's ballot is already counted, and it stands",
}


class AmendmentRejectedError(RuveraError):
    """The ledger will never accept the amendment."""


async def fetch_amendments(api: ApiClient, log: AmendmentLog) -> None:
    """Append the committed amendments that `log` lacks, or raise VerificationError."""
    while True:
        page = await api.fetch_json(f"/v1/amendments?start={len(log.entries)}", AmendmentPage)
        if not page.amendments:
            return
        for sequence, amendment in enumerate(page.amendments, log.next_sequence):
            verify_amendment(log.manifest, amendment)
            if amendment.sequence != sequence:
                raise VerificationError(f"got amendment {amendment.sequence}, expected {sequence}")
        proven_entry = page.last_entry and verify_proven_entry(log.manifest, page.last_entry)
        if proven_entry != page.amendments[-1]:
            raise VerificationError(f"the commit of amendment {sequence} is not proved")
        for amendment in page.amendments:
            log.append(amendment)


async def fetch_voted_flags(api: ApiClient, index_count: int) -> bytes:
    """Return one byte for each of `index_count` voters: 1 if a server reports it as counted."""
    flags = b""
    for start in range(0, index_count, VOTERS_PER_PAGE):
        page = await api.fetch_json(f"/v1/voted?start={start}", VotedPage)
        expected_count = min(VOTERS_PER_PAGE, index_count - start)
        if len(page.flags) < expected_count:
            raise VerificationError(f"got {len(page.flags)} voters, expected {expected_count}")
        flags += page.flags[:expected_count]
    return flags


class AmendmentSubmission:
    """One change, which `sign(log)` expresses as the next amendment after `log`.

    It is signed again if another amendment commits first, which voids the earlier signature.
    """

    def __init__(self, log: AmendmentLog, sign: Callable[[AmendmentLog], Amended]) -> None:
        self._log = log
        self._sign = sign
        self._amendment: Amended | None = None
        self._rejecting_servers: defaultdict[str, set[int]] = defaultdict(set)

    async def wait_for_commit(self, timeout_s: float, on_delay: Callable[[str], None]) -> Amended:
        """Try the servers in turn. Return the committed amendment, or raise RuveraError.

        Calls `on_delay(cause)` once if the commit takes longer than one attempt may.
        """
        manifest, get_time_s = self._log.manifest, asyncio.get_running_loop().time
        started_s, has_reported = get_time_s(), False
        servers = cycle(SystemRandom().sample(range(manifest.server_count), manifest.server_count))
        while True:
            server_index = next(servers)
            try:
                async with (
                    ApiClient(manifest, server_index) as api,
                    asyncio.timeout(ATTEMPT_TIMEOUT_S),
                ):
                    return await self._submit_to_server(api)
            except (RuveraError, TimeoutError) as error:
                cause = self._classify_failure(server_index, error)
            if get_time_s() - started_s >= timeout_s:
                raise RuveraError(
                    f"the amendment is not confirmed after {timeout_s:g} s: {cause}. It may still "
                    "take effect; repeating the command is safe"
                )
            if get_time_s() - started_s >= ATTEMPT_TIMEOUT_S and not has_reported:
                has_reported = True
                on_delay(cause)
            await asyncio.sleep(RETRY_DELAY_S)

    async def _submit_to_server(self, api: ApiClient) -> Amended:
        log = self._log
        while True:
            await fetch_amendments(api, log)
            if self._amendment is None or not self._is_committed(self._amendment):
                self._amendment = self._sign(log)
            if self._is_committed(self._amendment):
                return self._amendment
            await api.fetch_json("/v1/amendments", object, self._amendment)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _is_committed(self, amendment: Amended) -> bool:
        return amendment in self._log.entries[amendment.sequence - 1 : amendment.sequence]

    def _classify_failure(self, server_index: int, error: Exception) -> str:
        """Return the cause of `error`. Raise once f + 1 servers, so an honest one, reject."""
        code = error.code if isinstance(error, ApiError) else None
        if code in _FINAL_REJECTIONS:
            self._rejecting_servers[code].add(server_index)
            if len(self._rejecting_servers[code]) > self._log.manifest.fault_limit:
                raise AmendmentRejectedError(_FINAL_REJECTIONS[code]) from error
        if code == AmendmentRejection.VOTER_RESERVED:
            return "a ballot under the present code is being counted"
        return str(error) or "the ledger did not commit it"
