"""Server selection and hedged requests."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain, count, islice
from random import Random
from typing import Any, TypeVar

from ruvera.client.progress import MIN_BYTES_PER_S, observe_progress
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import RuveraError

T = TypeVar("T")

HEDGE_DELAY_S = 1.0
HEDGE_DELAY_FACTOR = 2.5
MAX_HEDGE_DELAY_S = 5.0
# A request with its TLS handshake spans about this many iterations of the event loop.
REQUEST_ITERATION_COUNT = 10
_MAX_EXPONENT = 16


class UnreachableError(RuveraError):
    """Every server that was tried failed to answer."""


def iterate_servers(manifest: Manifest, region: int | None, rng: Random) -> Iterator[ServerInfo]:
    """Yield servers forever, the first from `region` and each next one from another region.

    Failures are correlated within a region, so its other servers are the worst second choice.
    """
    servers_by_region: dict[int, list[ServerInfo]] = {}
    for server in manifest.servers:
        servers_by_region.setdefault(server.region, []).append(server)
    if region is None or region not in servers_by_region:
        region = rng.choice(manifest.servers).region
    first_group = servers_by_region.pop(region)
    groups = [first_group, *rng.sample(list(servers_by_region.values()), len(servers_by_region))]
    for index in count(rng.getrandbits(32)):
        for servers in groups:
            yield servers[index % len(servers)]


@dataclass(slots=True)
class _Download:
    """`byte_count` is what the request to `server` has received in the current wait."""

    server: ServerInfo
    byte_count: int = 0

    def add_bytes(self, byte_count: int) -> None:
        self.byte_count += byte_count


async def run_hedged(
    servers: Iterable[ServerInfo],
    request: Callable[[ServerInfo], Awaitable[T]],
    discard: Callable[[T], Awaitable[None]] | None = None,
    batch_factor: int = 1,
) -> T:
    """Return the first result of `request` on any of `servers`, or raise UnreachableError.

    The next request starts after a growing hedge delay, or as soon as one raises OSError. A slow
    request is not cancelled by its hedge, since the slow link may be the client's own. `discard`
    releases each result that is not returned. Each hedge starts `batch_factor` times as many
    requests as the previous one.

    While a body arrives, the hedge delay grows without a limit. A hedge then only tests whether the
    server or the client's link is slow, and is cancelled unless it is much faster.
    """
    downloads: dict[asyncio.Future[T], _Download] = {}
    body_delay_s = HEDGE_DELAY_S
    remaining_servers = iter(servers)
    tasks: list[asyncio.Future[T]] = []
    last_failure = "no server is left to try"
    hedge_delay_s, hedge_count, batch_size = HEDGE_DELAY_S, 0, 1
    loop = asyncio.get_running_loop()
    try:
        while (batch := list(islice(remaining_servers, batch_size))) or tasks:
            downloads = {task: downloads[task] for task in tasks}
            for download in map(_Download, batch):
                with observe_progress(download.add_bytes):
                    tasks.append(asyncio.ensure_future(request(download.server)))
                downloads[tasks[-1]] = download
            if await _wait_for_bytes(tasks, downloads, hedge_delay_s):
                redundant_tasks = _list_redundant_tasks(downloads)
                redundant_servers = [downloads[task].server for task in redundant_tasks]
                remaining_servers = chain(remaining_servers, redundant_servers)
                tasks = [task for task in tasks if task not in redundant_tasks]
                await cancel_tasks(redundant_tasks, discard)
                body_delay_s *= HEDGE_DELAY_FACTOR
                due_s = loop.time() + body_delay_s
                while (delay_s := min(due_s - loop.time(), MAX_HEDGE_DELAY_S)) > 0:
                    if not await _wait_for_bytes(tasks, downloads, delay_s):
                        break
            batch_size = 1
            if not any(task.done() for task in tasks):
                hedge_delay_s = min(hedge_delay_s * HEDGE_DELAY_FACTOR, MAX_HEDGE_DELAY_S)
                hedge_count = min(hedge_count + 1, _MAX_EXPONENT)
                batch_size = batch_factor**hedge_count
            while finished := next((task for task in tasks if task.done()), None):
                try:
                    result = finished.result()
                except OSError as error:
                    tasks.remove(finished)
                    last_failure = str(error) or type(error).__name__
                    continue
                # `finished` stays in `tasks` across this await, so a cancellation discards it.
                await cancel_tasks(tasks, discard, finished)
                tasks.clear()
                return result
    finally:
        await cancel_tasks(tasks, discard)
    raise UnreachableError(f"no server is available; last failure: {last_failure}")


async def _wait_for_bytes(
    tasks: list[asyncio.Future[T]], downloads: dict[asyncio.Future[T], _Download], timeout_s: float
) -> bool:
    """Wait as `wait_for_first`. Return whether no task is done, but a body has been arriving."""
    for download in downloads.values():
        download.byte_count = 0
    await wait_for_first(tasks, timeout_s)
    has_bytes = any(item.byte_count > MIN_BYTES_PER_S * timeout_s for item in downloads.values())
    return has_bytes and not any(task.done() for task in tasks)


def _list_redundant_tasks(downloads: dict[asyncio.Future[T], _Download]) -> list[asyncio.Future[T]]:
    """Return the receiving tasks that follow the oldest one whose rate is near the highest."""
    tasks = [task for task, download in downloads.items() if download.byte_count]
    min_count = max(downloads[task].byte_count for task in tasks) / HEDGE_DELAY_FACTOR
    kept_task = next(task for task in tasks if downloads[task].byte_count >= min_count)
    return tasks[tasks.index(kept_task) + 1 :]


async def wait_for_first(tasks: list[asyncio.Future[Any]], timeout_s: float) -> None:
    """Wait until one of `tasks` is done, for `timeout_s`, or longer if the event loop lags.

    A late timer shows that this process is the slow party, and a hedge would only add to its load.
    """
    loop = asyncio.get_running_loop()
    due_s = loop.time() + timeout_s
    done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    if not done:
        extension_s = min(REQUEST_ITERATION_COUNT * (loop.time() - due_s), MAX_HEDGE_DELAY_S)
        await asyncio.wait(tasks, timeout=extension_s, return_when=asyncio.FIRST_COMPLETED)


async def cancel_tasks(
    tasks: list[asyncio.Future[T]],
    discard: Callable[[T], Awaitable[None]] | None,
    retained_task: asyncio.Future[T] | None = None,
) -> None:
    """Cancel and remove each of `tasks` but `retained_task`, and discard its result if any."""
    cancelled_tasks = [task for task in tasks if task is not retained_task]
    if not cancelled_tasks:
        return
    for task in cancelled_tasks:
        task.cancel()
    await asyncio.wait(cancelled_tasks)
    for task in cancelled_tasks:
        tasks.remove(task)
        if not task.cancelled() and task.exception() is None and discard is not None:
            await discard(task.result())
