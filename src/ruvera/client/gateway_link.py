"""A device's connection to one gateway at a time, with failure detection and failover."""

import asyncio
import logging
from collections.abc import Iterator
from itertools import chain, islice
from math import inf
from random import Random
from typing import Any

from ruvera.client.dialer import Dialer, Gateway, close_gateway
from ruvera.client.failover import cancel_tasks
from ruvera.client.retry_policy import RetryPolicy
from ruvera.client.transport import Connector
from ruvera.election.manifest import ServerInfo
from ruvera.protocol.frames import WaitReason

logger = logging.getLogger(__name__)

# The next connection's handshakes add two round trips. See journal/decisions/gateway-failover.md.
FRAME_SLACK_S = 0.15
MAX_FRAME_SLACK_S = 12.0
# Slower devices set the p99 when a gateway is paused. They are 7% of all, so they can afford a
# spare handshake at each cast, and give an immediate answer no slack.
SLOW_ROUND_TRIP_S = 0.25
# Heartbeats prove nothing, so a cast without progress for this long changes its gateway.
PROGRESS_TIMEOUT_S = 45.0
# An honest gateway proves a deposit within 3 s, or 4 s while a region fails.
# During an outage, it may hold a cast for 10 s before it sends a retry-after.
MIN_PROGRESS_TIMEOUT_S = 12.0
# Under overload, each change costs a handshake.
QUEUED_PROGRESS_TIMEOUT_S = 200.0
QUEUED_TIMEOUT_FACTOR = 3.0
MAX_QUEUED_EXPONENT = 3
# Open pages outnumber casts twentyfold. When a region fails, their handshakes must not come first.
MAX_IDLE_RECONNECT_DELAY_S = 2.0
# The range after a busy gateway. It begins after the casts' failover, and a cast ends the wait.
BUSY_IDLE_RECONNECT_DELAYS_S = (3.0, 20.0)


def compute_progress_timeout_s(grace_s: float, has_deposit_proof: bool) -> float:
    """Return a timeout with which a stalling gateway uses up only a third of a short grace."""
    if has_deposit_proof:
        return PROGRESS_TIMEOUT_S
    return min(PROGRESS_TIMEOUT_S, max(MIN_PROGRESS_TIMEOUT_S, grace_s / 3))


def compute_queued_timeout_s(remaining_s: float, progress_timeout_s: float) -> float:
    """Return a timeout with which a false queue uses up only a third of `remaining_s`."""
    return max(progress_timeout_s, min(QUEUED_PROGRESS_TIMEOUT_S, remaining_s / 3))


class GatewayLink:
    """Keeps `gateway` connected to one of the endless `servers` while the caller is in `receive`.

    When a frame is overdue, the link connects to the next server, and changes to it only if the
    frame has still not arrived. A false suspicion thus costs a handshake and no progress.
    """

    def __init__(
        self,
        servers: Iterator[ServerInfo],
        connector: Connector,
        rng: Random,
        retry_policy: RetryPolicy,
    ) -> None:
        self.gateway: Gateway | None = None
        self.retry_policy = retry_policy
        self.progress_timeout_s = PROGRESS_TIMEOUT_S
        self.queued_timeout_s = QUEUED_PROGRESS_TIMEOUT_S
        # The loop time until which a proven overload replaces that timeout.
        self.proven_until_s = -inf
        self.is_gateway_busy = False
        self._preferred_servers: list[ServerInfo] = []
        self._referring_servers: list[ServerInfo] = []
        self._queueing_servers: set[str] = set()
        self._was_referred = self._is_connect_referred = self._was_queued = False
        self._progress_s = self._progress_deadline_s = inf
        self._servers, self._next_server = servers, next(servers)
        self._candidates: list[ServerInfo] = []
        self._last_region: int | None = None
        self._dialer = Dialer(connector, self.retry_policy)
        self._rng = rng
        self._loop = asyncio.get_running_loop()
        self._frame_slack_s = FRAME_SLACK_S
        self._is_timeout_routine = False
        self._connect_at_s = self._loop.time()
        self._connect_task: asyncio.Task[Gateway] | None = None
        self._receive_task: asyncio.Task[bytes] | None = None
        self._interrupt: asyncio.Future[None] = self._loop.create_future()

    def record_progress(self, is_idle: bool = False) -> None:
        """Restart the timeout for the next step on this gateway, or stop it if `is_idle`."""
        self._progress_s, self._was_queued = inf if is_idle else self._loop.time(), False

    def prefer_server(self, server: ServerInfo | None) -> None:
        """Try `server` next, unless the gateway that names it was itself named by another.

        If neither `server` nor the next one answers, the device may reach only this gateway, and
        returns to it.
        """
        self._preferred_servers = [server] if server and not self._was_referred else []
        self._referring_servers = [self.gateway.server] if self.gateway else []

    def expect_frame(self, delay_s: float, reason: WaitReason | None = None) -> None:
        """Start a failover unless the gateway sends a frame within `delay_s`."""
        if self.gateway is not None:
            if reason is WaitReason.LOBBY:
                self.retry_policy.record_progress()  # The gateway has admitted the cast.
            if reason in (WaitReason.QUEUED, WaitReason.SET):  # Neither is faster elsewhere.
                self._was_queued = True
                if not self._was_referred:
                    self._queueing_servers.add(self.gateway.server.name)
            timeout_s = (
                self._get_queued_timeout_s() if self._was_queued else self.progress_timeout_s
            )
            self._progress_deadline_s = self._progress_s + timeout_s
            if self._was_queued:
                self._progress_deadline_s = max(self._progress_deadline_s, self.proven_until_s)
            # On a slow link, even an immediate answer takes longer than the slack.
            self._is_timeout_routine = delay_s == 0 and self.gateway.round_trip_s > FRAME_SLACK_S
            if delay_s > 0 or self.gateway.round_trip_s <= SLOW_ROUND_TRIP_S:
                delay_s += self._frame_slack_s
            self._connect_at_s = min(self._loop.time() + delay_s, self._progress_deadline_s)

    def interrupt(self) -> None:
        """Make `receive` return, and forget the delays that earlier failures caused."""
        self._dialer.start_cast()
        self.record_progress()
        self._frame_slack_s = FRAME_SLACK_S
        if self.gateway is None:
            self._connect_at_s = self._loop.time()
        self._interrupt.cancel()

    def wake(self) -> None:
        """Make `receive` return, without a change of any timeout."""
        self._interrupt.cancel()

    async def send(self, frame: bytes) -> None:
        """Send `frame` if there is a gateway. A failure disconnects it."""
        if self.gateway is not None:
            try:
                await self.gateway.connection.send(frame)
            except OSError as error:
                await self.disconnect(f"sending failed: {error}")

    async def receive(self) -> bytes | None:
        """Return the next frame, or None after `interrupt` or a change of `gateway`."""
        while True:
            await self._wait_for_event()
            is_stalled = self._loop.time() >= self._progress_deadline_s
            if self._receive_task is not None and self._receive_task.done():
                task, self._receive_task = self._receive_task, None
                try:
                    frame = task.result()
                except OSError as error:
                    await self.disconnect(f"the connection was lost: {error}")
                    return None
                if not is_stalled:
                    await self._cancel_connect()
                    return frame
                if not self._start_connect().done():
                    return frame
            if self._connect_task is not None and self._connect_task.done():
                await self._close_gateway("no frame arrived in time")
                self.gateway, self._connect_task = self._connect_task.result(), None
                self._last_region = self.gateway.server.region
                self._was_referred = self._is_connect_referred
                self._restore_hedges(self.gateway.server)
                return None
            if self._interrupt.done():
                self._interrupt = self._loop.create_future()
                return None
            is_late = (
                not self._is_timeout_routine and self._connect_at_s < self._progress_deadline_s
            )
            if self.gateway is not None and is_late:
                # With low bandwidth, a fixed slack would interrupt the same frame forever.
                self._frame_slack_s = min(2 * self._frame_slack_s, MAX_FRAME_SLACK_S)
            self._start_connect()

    async def disconnect(self, reason: str, retry_after_s: float = 0.0) -> None:
        """Leave the gateway, and connect to the next after the backoff or `retry_after_s`.

        An idle link also waits for a random time, unless its gateway has named the next server.
        """
        delay_s = self.retry_policy.record_failure(retry_after_s)
        if self.gateway is not None and self._progress_s == inf and not self._preferred_servers:
            range_s = (
                BUSY_IDLE_RECONNECT_DELAYS_S
                if self.is_gateway_busy
                else (0, MAX_IDLE_RECONNECT_DELAY_S)
            )
            delay_s = max(delay_s, self._rng.uniform(*range_s))
        self._connect_at_s = self._loop.time() + delay_s
        await self._close_gateway(reason)

    async def aclose(self) -> None:
        """Release every connection and task."""
        await self._cancel_connect()
        await self._close_gateway("the client is done")

    def _get_queued_timeout_s(self) -> float:
        """Each further gateway that states a queue makes a real overload more likely.

        A gateway that another has named does not count, since it may be that one's accomplice.
        """
        exponent = min(max(len(self._queueing_servers) - 1, 0), MAX_QUEUED_EXPONENT)
        timeout_s = QUEUED_TIMEOUT_FACTOR**exponent * self.queued_timeout_s
        return min(timeout_s, QUEUED_PROGRESS_TIMEOUT_S)

    def _start_connect(self) -> asyncio.Task[Gateway]:
        if self._connect_task is None:
            self._candidates = self._preferred_servers.copy()
            servers = others = self._iterate_candidates()
            if preferred := self._preferred_servers:
                servers = chain(preferred, islice(others, 1), self._referring_servers, others)
            self._is_connect_referred, self._preferred_servers = bool(self._preferred_servers), []
            self._connect_task = asyncio.create_task(self._dialer.connect(servers))
        return self._connect_task

    def _iterate_candidates(self) -> Iterator[ServerInfo]:
        """Yield the next servers, the first from another region than the last gateway's.

        Abandoned failovers advance the order too, and may have brought it back to that region.
        """
        avoided_region = self._last_region
        while True:
            server, self._next_server = self._next_server, next(self._servers)
            if server.region != avoided_region or self._next_server.region == avoided_region:
                avoided_region = None
                self._candidates.append(server)
                yield server

    def _restore_hedges(self, winner: ServerInfo) -> None:
        """Put the candidates after `winner` back in the order, or a slow link always skips them."""
        if winner not in self._candidates:
            return
        if hedges := self._candidates[self._candidates.index(winner) + 1 :]:
            self._servers = chain(hedges[1:], [self._next_server], self._servers)
            self._next_server = hedges[0]

    async def _wait_for_event(self) -> None:
        if self.gateway is not None and self._receive_task is None:
            self._receive_task = asyncio.create_task(self.gateway.connection.receive())
        events: list[asyncio.Future[Any]] = [
            event for event in (self._receive_task, self._connect_task, self._interrupt) if event
        ]
        timeout_s = None if self._connect_task else self._connect_at_s - self._loop.time()
        await asyncio.wait(events, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)

    async def _cancel_connect(self) -> None:
        if self._connect_task is not None:
            await cancel_tasks([self._connect_task], close_gateway)
            self._connect_task = None

    async def _close_gateway(self, reason: str) -> None:
        self._progress_s = self._progress_deadline_s = inf
        if self._receive_task is not None:
            await cancel_tasks([self._receive_task], None)
            self._receive_task = None
        if (gateway := self.gateway) is not None:
            logger.info("leaving server %s: %s", gateway.server.name, reason)
            self.gateway = None
            await gateway.connection.close()
