"""Observation of every server through the public API, during and after a run."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from random import SystemRandom
from typing import Self, TypeVar

import msgspec

from ruvera.api.responses import StatusResponse
from ruvera.client.api import ApiClient
from ruvera.election.checkpoint import Checkpoint
from ruvera.election.manifest import Manifest
from ruvera.errors import RuveraError
from ruvera.simulator.history import Probe, ServerResult, StoredSubtotal
from ruvera.simulator.report import ResourceSample

T = TypeVar("T")

_REQUEST_TIMEOUT_S = 5
_LEADER_TIMEOUT_S = 0.5
_RETRY_INTERVAL_S = 0.2
_MIN_PROBE_INTERVAL_S = 1.0
_MAX_PROBES_PER_SECOND = 25
_RESTART_PROBE_INTERVAL_S = 0.05
_CPU_METRICS = ("process_cpu_seconds_total", "ruvera_worker_cpu_seconds_total")
_MEMORY_METRICS = ("ruvera_peak_rss_bytes", "ruvera_worker_peak_rss_bytes")


class _QuestionCounts(msgspec.Struct):
    counts: list[int]


class _Counts(msgspec.Struct):
    questions: list[_QuestionCounts]


async def try_request(request: Awaitable[T], timeout_s: float = _REQUEST_TIMEOUT_S) -> T | None:
    """Return the response, or None if the server refuses or is unreachable."""
    with suppress(RuveraError, TimeoutError):
        async with asyncio.timeout(timeout_s):
            return await request
    return None


async def retry_request(
    send_request: Callable[[], Awaitable[T]], timeout_s: float, interval_s: float = 1.0
) -> T:
    """Call `send_request` until it succeeds. After `timeout_s`, raise its last error."""
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with suppress(RuveraError):
            return await send_request()
        await asyncio.sleep(interval_s)
    return await send_request()


async def poll_random_servers(
    manifest: Manifest,
    send_request: Callable[[ApiClient], Awaitable[T]],
    timeout_s: float,
    interval_s: float,
) -> T:
    """Like `retry_request`, with one random server for each attempt.

    With failover, every poll of every shard would reach all servers while none is ready.
    """

    async def query_random_server() -> T:
        server_index = SystemRandom().randrange(manifest.server_count)
        async with ApiClient(manifest, server_index, _REQUEST_TIMEOUT_S) as client:
            return await send_request(client)

    return await retry_request(query_random_server, timeout_s, interval_s)


class Monitor:
    """Collects `probes` for the history checker and `samples` of each server's resource use.

    The counts of a sole single-choice question are flat, unless `nests_counts` is set.
    """

    def __init__(self, manifest: Manifest, *, nests_counts: bool = False) -> None:
        is_single_choice = [question.is_single_choice for question in manifest.questions] == [True]
        self._nests_counts = nests_counts or not is_single_choice
        self.probes: list[Probe] = []
        self.samples: list[list[ResourceSample]] = [[] for _ in manifest.servers]
        self._manifest = manifest
        self._indexes = range(manifest.server_count)
        self._probe_interval_s = max(
            _MIN_PROBE_INTERVAL_S, manifest.server_count / _MAX_PROBES_PER_SECOND
        )
        self._retry_interval_s = min(1.0, _RETRY_INTERVAL_S * self._probe_interval_s)
        self._max_ledger_size = 0
        self._required_sizes = [0] * manifest.server_count
        self._stack = AsyncExitStack()

    async def __aenter__(self) -> Self:
        self._clients = [
            await self._stack.enter_async_context(ApiClient(self._manifest, server_index=index))
            for index in self._indexes
        ]
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._stack.aclose()

    def get_elapsed_s(self) -> float:
        """Return the seconds since the opening time."""
        return time.time() - self._manifest.opens_at_s

    async def wait_until_open(self, timeout_s: float) -> float:
        """Wait until every server has the election key and sees all servers live.

        Return the seconds since the first answer of any server: the key generation time.
        """
        deadline_s = time.monotonic() + timeout_s
        first_answer_s = None
        pending = list(self._indexes)
        while True:
            statuses = dict(zip(pending, await self._fetch_statuses(pending), strict=True))
            if first_answer_s is None and any(statuses.values()):
                first_answer_s = time.monotonic()
            pending = [index for index, status in statuses.items() if not _is_open(status)]
            if first_answer_s is not None and not pending:
                return time.monotonic() - first_answer_s
            if time.monotonic() > deadline_s:
                status = statuses[pending[0]]
                raise RuveraError(
                    f"{len(pending)} servers are not open after {timeout_s:.0f} s; server "
                    f"{pending[0]}: {'; '.join(status.blockers) if status else 'unreachable'}"
                )
            await asyncio.sleep(self._retry_interval_s)

    async def find_leader(self, candidate_indexes: list[int]) -> int | None:
        """Return the leader of the latest term that the servers at `candidate_indexes` know."""
        statuses = await self._fetch_statuses(candidate_indexes, _LEADER_TIMEOUT_S)
        leaders = [
            (status.term, status.leader_index)
            for status in statuses
            if status and status.leader_index is not None
        ]
        return max(leaders)[1] if leaders else None

    async def probe_continuously(self) -> None:
        """Probe every server at staggered times, until cancelled."""
        await asyncio.gather(*map(self._probe_periodically, self._indexes))

    async def probe_restart(self, server_index: int) -> None:
        """Probe a starting server at short intervals, to record its first answer."""
        self._required_sizes[server_index] = self._max_ledger_size
        while (await self._probe_server(server_index)).ledger_size is None:
            await asyncio.sleep(_RESTART_PROBE_INTERVAL_S * self._probe_interval_s)

    async def sample_all(self) -> None:
        """Record the resource use of every reachable server."""
        await asyncio.gather(*map(self._sample_server, self._indexes))

    async def wait_for_results(self, timeout_s: float) -> list[ServerResult]:
        """Return each server's result, with `counts` None if it has none after `timeout_s`."""

        async def wait_for_result(server_index: int) -> ServerResult:
            with suppress(RuveraError):
                body = await retry_request(
                    lambda: self._clients[server_index].get_bytes("/v1/result"),
                    timeout_s,
                    self._retry_interval_s,
                )
                counts = [item.counts for item in msgspec.json.decode(body, type=_Counts).questions]
                return ServerResult(server_index, [*(counts if self._nests_counts else counts[0])])
            return ServerResult(server_index, None)

        return await asyncio.gather(*map(wait_for_result, self._indexes))

    async def fetch_subtotals(self, results: list[ServerResult]) -> list[StoredSubtotal]:
        """Return all stored subtotals, from a server that has a result if there is one."""
        index = next((result.server for result in results if result.counts is not None), None)

        async def fetch_pages() -> list[StoredSubtotal]:
            async with ApiClient(self._manifest, server_index=index) as client:
                return [
                    StoredSubtotal(item.cluster_id, item.voter_indexes, item.commitments, item.kind)
                    async for item in client.iterate_subtotals()
                ]

        return await retry_request(fetch_pages, timeout_s=30)

    async def fetch_uncounted_count(self, results: list[ServerResult]) -> int:
        """Return how many deposits the closed ledger leaves uncounted, or 0 without a result."""
        index = next((result.server for result in results if result.counts is not None), None)
        if index is None:
            return 0

        async def fetch_count() -> int:
            if (deposits := (await self._clients[index].get_status()).deposits) is None:
                raise RuveraError(f"the status of server {index} has no deposits")
            return deposits.uncounted_count

        return await retry_request(fetch_count, timeout_s=30)

    async def _fetch_statuses(
        self, indexes: list[int], timeout_s: float = _REQUEST_TIMEOUT_S
    ) -> list[StatusResponse | None]:
        return await asyncio.gather(
            *(try_request(self._clients[index].get_status(), timeout_s) for index in indexes)
        )

    async def _probe_periodically(self, server_index: int) -> None:
        await asyncio.sleep(self._probe_interval_s * server_index / len(self._indexes))
        while True:
            await self._probe_server(server_index)
            await self._sample_server(server_index)
            await asyncio.sleep(self._probe_interval_s)

    async def _probe_server(self, server_index: int) -> Probe:
        client = self._clients[server_index]
        required_size = self._required_sizes[server_index]
        result_body = await try_request(client.get_bytes("/v1/result"))
        body = await try_request(client.get_bytes("/v1/checkpoint"))
        checkpoint = None if body is None else msgspec.json.decode(body, type=Checkpoint)
        probe = Probe(
            server=server_index,
            time_s=self.get_elapsed_s(),
            shows_counts=result_body is not None,
            ledger_size=checkpoint.size if checkpoint else None,
            ledger_root=checkpoint.root.hex() if checkpoint else None,
            required_ledger_size=required_size,
        )
        if checkpoint is not None:
            self._max_ledger_size = max(self._max_ledger_size, checkpoint.size)
            sizes = self._required_sizes
            sizes[server_index] = max(sizes[server_index], checkpoint.size)
        if checkpoint is not None or probe.shows_counts:
            self.probes.append(probe)
        return probe

    async def _sample_server(self, server_index: int) -> None:
        body = await try_request(self._clients[server_index].get_bytes("/metrics"))
        if body is None:
            return
        metrics = dict(line.split(" ", 1) for line in body.decode().splitlines())
        cpu_s = sum(float(metrics[name]) for name in _CPU_METRICS)
        rss_bytes = sum(float(metrics[name]) for name in _MEMORY_METRICS)
        self.samples[server_index].append(
            ResourceSample(
                time_s=round(self.get_elapsed_s(), 2),
                cpu_s=round(cpu_s, 3),
                peak_rss_mb=round(rss_bytes / 1e6),
                is_leader=float(metrics["ruvera_leader"]) > 0,
            )
        )


def _is_open(status: StatusResponse | None) -> bool:
    return (
        status is not None
        and status.phase not in (None, "key_generation")
        and status.live_server_count == status.server_count
    )
