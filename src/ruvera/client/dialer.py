"""A device's attempts to reach any gateway, at the times that its retry policy allows."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

from ruvera.client.failover import UnreachableError, cancel_tasks, wait_for_first
from ruvera.client.retry_policy import RetryPolicy
from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT, Connection, Connector
from ruvera.election.manifest import ServerInfo

CONNECT_TIMEOUT_S = 20.0


class Gateway(NamedTuple):
    """An open connection, and the round trip time of its handshakes."""

    server: ServerInfo
    connection: Connection
    round_trip_s: float


class Dialer:
    """A slow attempt is not cancelled by the next one, since the slow link may be the device's."""

    def __init__(self, connector: Connector, policy: RetryPolicy) -> None:
        self._connector = connector
        self._policy = policy
        self._loop = asyncio.get_running_loop()
        self._cast_started: asyncio.Future[None] = self._loop.create_future()

    def start_cast(self) -> None:
        """Give the cast its own budget, and end the delay that earlier failures caused."""
        self._policy.record_progress()
        self._cast_started.cancel()

    async def connect(self, servers: Iterator[ServerInfo]) -> Gateway:
        """Return the first connection that one of the endless `servers` accepts."""
        attempts: list[asyncio.Future[Gateway]] = []
        try:
            for server in servers:
                attempts.append(asyncio.ensure_future(self._open_connection(server)))
                if (winner := await self._wait_for_winner(attempts)) is not None:
                    # `winner` stays in `attempts` across this await, so a cancellation closes it.
                    await cancel_tasks(attempts, close_gateway, winner)
                    attempts.clear()
                    self._policy.record_connection()
                    return winner.result()
        finally:
            await cancel_tasks(attempts, close_gateway)
        raise UnreachableError("`servers` has ended")

    async def _wait_for_winner(
        self, attempts: list[asyncio.Future[Gateway]]
    ) -> asyncio.Future[Gateway] | None:
        """Return an attempt that has succeeded, or None when the next one is due.

        Only the latest attempt sets that time, since each earlier one has had its successor.
        """
        policy, latest, start_s = self._policy, attempts[-1], self._loop.time()
        self._cast_started = self._loop.create_future()
        due_s = start_s + policy.compute_hedge_delay_s()
        while (delay_s := due_s - self._loop.time()) > 0:
            await wait_for_first([*attempts, self._cast_started], delay_s)
            finished = [attempt for attempt in attempts if attempt.done()]
            for attempt in finished:
                if not isinstance(error := attempt.exception(), OSError):
                    return attempt
                attempts.remove(attempt)
                if attempt is latest:
                    due_s = start_s + self._record_error(error)
            if self._cast_started.done():
                self._cast_started = self._loop.create_future()
                due_s = min(due_s, start_s + policy.compute_hedge_delay_s())
            elif not finished:
                break
        if not latest.done():
            policy.record_hedge()
        return None

    def _record_error(self, error: OSError) -> float:
        """Any other error shows that no server was reached, so the attempt caused no load."""
        if isinstance(error, ConnectionResetError | BrokenPipeError | TimeoutError):
            return self._policy.record_unanswered_failure()
        return self._policy.record_failure()

    async def _open_connection(self, server: ServerInfo) -> Gateway:
        start_s = self._loop.time()
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            connection = await self._connector(server)
        return Gateway(server, connection, (self._loop.time() - start_s) / CONNECT_ROUND_TRIP_COUNT)


async def close_gateway(gateway: Gateway) -> None:
    """Release the connection of `gateway`."""
    await gateway.connection.close()
