"""The voter client: it runs one Device over the network until the cast has a result."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass
from itertools import islice
from random import Random, SystemRandom
from typing import NamedTuple

from ruvera.client.failover import (
    Backoff,
    UnreachableError,
    iterate_servers,
    run_hedged,
)
from ruvera.client.state_store import StateStore
from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT, Connection, Connector, open_websocket
from ruvera.crypto.group import Point
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest, ServerInfo
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.device import Device, Stage, Step
from ruvera.protocol.outcome import CastResult

logger = logging.getLogger(__name__)

CAST_TIMEOUT_S = 285.0
CONNECT_TIMEOUT_S = 20.0
MAX_CONCURRENT_CONNECTS = 8
DEAL_COMPUTE_TIME_S = 0.02
FRAME_SLACK_S = 0.75
MAX_FRAME_SLACK_S = 12.0
READ_GRACE_S = 0.05

DeviceFactory = Callable[[Manifest, Point, Credential, bytes | None, Random], Device]


@dataclass(frozen=True, slots=True)
class CastProgress:
    """The state of a cast. `server` is the gateway, or None until one accepts the device."""

    stage: Stage
    server: ServerInfo | None


class _Gateway(NamedTuple):
    server: ServerInfo
    connection: Connection
    round_trip_s: float


class VoterClient:
    """Casts the ballot of one voter. `election_key` comes from `ApiClient.get_election_key`.

    The client prefers servers of the region index `region`. Each instance has its own
    connection, so one process can run many at once.
    """

    def __init__(
        self,
        manifest: Manifest,
        election_key: Point,
        credential: Credential,
        store: StateStore,
        *,
        region: int | None = None,
        connector: Connector = open_websocket,
        device_class: DeviceFactory = Device,
        rng: Random | None = None,
        on_progress: Callable[[CastProgress], None] | None = None,
    ) -> None:
        self._manifest = manifest
        self._store = store
        self._region = region
        self._connector = connector
        self._rng = rng or SystemRandom()
        self._on_progress = on_progress
        self._progress: CastProgress | None = None
        self._result: CastResult | None = None
        self._backoff = Backoff(self._rng)
        self._frame_slack_s = FRAME_SLACK_S
        self._cast_start_s = 0.0
        self._cast_lock = asyncio.Lock()
        self.device = device_class(manifest, election_key, credential, store.load(), self._rng)

    async def cast(self, choice: int | None) -> CastResult:
        """Vote for the option index `choice`, or resume the stored cast if it is None.

        Returns within CAST_TIMEOUT_S. The ballot is saved only if the result has a receipt.
        After a cancellation or a crash, a client with the same store can resume.
        """
        async with self._cast_lock:
            self._backoff.reset()
            step = self._apply_step(self.device.cast(choice))
            servers = iterate_servers(self._manifest, self._region, self._rng)
            self._cast_start_s = asyncio.get_running_loop().time()
            while self._result is None:
                try:
                    async with asyncio.timeout_at(self._cast_start_s + CAST_TIMEOUT_S):
                        if step.retry_after_s is not None:
                            await asyncio.sleep(self._backoff.record_failure(step.retry_after_s))
                        step = await self._run_connection(servers)
                except TimeoutError:
                    # The deadline may pass while the connection closes, after the result.
                    if self._result is None:
                        self._apply_step(self.device.give_up())
            return self._result

    async def _run_connection(self, servers: Iterator[ServerInfo]) -> Step:
        """Use one gateway. Return a step with either a result or `retry_after_s`."""
        self._report_progress(None)
        try:
            gateway = await run_hedged(
                islice(servers, MAX_CONCURRENT_CONNECTS),
                self._connect_gateway,
                lambda unused: unused.connection.close(),
                self._backoff.record_connect_error,
            )
        except UnreachableError as error:
            logger.info("%s", error)
            self._backoff.skip_immediate_retries()
            return Step(retry_after_s=0)
        try:
            return await self._exchange_frames(gateway)
        except TimeoutError:
            # On a link with low bandwidth, a fixed slack would interrupt the same frame forever.
            self._frame_slack_s = min(2 * self._frame_slack_s, MAX_FRAME_SLACK_S)
            logger.info("server %s sent no frame in time", gateway.server.name)
        except OSError as error:
            logger.info("connection to server %s was lost: %s", gateway.server.name, error)
        except VerificationError as error:
            logger.warning("server %s sent an invalid frame: %r", gateway.server.name, str(error))
        finally:
            await gateway.connection.close()
        return Step(retry_after_s=0)

    async def _connect_gateway(self, server: ServerInfo) -> _Gateway:
        loop = asyncio.get_running_loop()
        start_s = loop.time()
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            connection = await self._connector(server)
        return _Gateway(server, connection, (loop.time() - start_s) / CONNECT_ROUND_TRIP_COUNT)

    async def _exchange_frames(self, gateway: _Gateway) -> Step:
        response_time_ms = round(1000 * (gateway.round_trip_s + DEAL_COMPUTE_TIME_S))
        earlier_wait_ms = round(1000 * (asyncio.get_running_loop().time() - self._cast_start_s))
        step = Step(frames=(self.device.build_hello(response_time_ms, earlier_wait_ms),))
        async with asyncio.timeout(None) as timeout:
            with closing(_FrameTimer(timeout)) as timer:
                while step.result is None and step.retry_after_s is None:
                    slack_s = self._frame_slack_s + 2 * gateway.round_trip_s
                    timer.set_timeout(step.next_frame_s + slack_s)
                    for frame in step.frames:
                        await gateway.connection.send(frame)
                    frame = await gateway.connection.receive()
                    step = self._handle_frame(gateway.server, frame)
        return step

    def _handle_frame(self, server: ServerInfo, frame: bytes) -> Step:
        previous_stage = self.device.stage
        step = self._apply_step(self.device.handle_frame(frame))
        if self.device.stage is not previous_stage:
            self._backoff.reset()
        if step.result is None and step.retry_after_s is None:
            self._report_progress(server)
        return step

    def _apply_step(self, step: Step) -> Step:
        if step.state is not None:
            try:
                self._store.save(step.state)
            except OSError as error:
                # Failing over instead would send frames that the stored state does not cover.
                raise RuveraError(f"cannot save the device state: {error}") from error
        self._result = step.result
        return step

    def _report_progress(self, server: ServerInfo | None) -> None:
        if self._on_progress is None:
            return
        progress = CastProgress(self.device.stage, server)
        if progress != self._progress:
            self._progress = progress
            self._on_progress(progress)


class _FrameTimer:
    """Expires `timeout` when a frame is overdue. Postponing the deadline creates no timer."""

    def __init__(self, timeout: asyncio.Timeout) -> None:
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._handle: asyncio.TimerHandle | None = None
        self._deadline_s = self._check_time_s = math.inf

    def set_timeout(self, timeout_s: float) -> None:
        """Move the deadline to `timeout_s` from now."""
        self._deadline_s = self._loop.time() + timeout_s
        if self._deadline_s < self._check_time_s:
            self._timeout.reschedule(None)
            self._schedule_check()

    def close(self) -> None:
        """Cancel the pending check of the deadline."""
        if self._handle is not None:
            self._handle.cancel()

    def _schedule_check(self) -> None:
        self.close()
        self._check_time_s = self._deadline_s
        self._handle = self._loop.call_at(self._check_time_s, self._check_deadline)

    def _check_deadline(self) -> None:
        if self._deadline_s > self._check_time_s:
            self._schedule_check()
            return
        # After this process was paused, the timer is due while the frame waits in the socket.
        # Expiring in two phases lets the event loop read it first.
        self._check_time_s = math.inf
        self._timeout.reschedule(self._loop.time() + READ_GRACE_S)
