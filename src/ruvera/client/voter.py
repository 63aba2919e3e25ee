"""The voter client: it runs one Device over the network, from before the cast to its result."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass
from itertools import islice
from math import ceil
from random import Random, SystemRandom
from typing import Self

from ruvera.client.dialer import Gateway
from ruvera.client.failover import HEDGE_DELAY_S, cancel_tasks, iterate_servers
from ruvera.client.fan_out import iterate_replies
from ruvera.client.gateway_link import (
    GatewayLink,
    compute_progress_timeout_s,
    compute_queued_timeout_s,
)
from ruvera.client.retry_policy import RetryPolicy
from ruvera.client.rollback import commit_report
from ruvera.client.state_store import StateStore, load_state
from ruvera.client.state_writer import StateWriter
from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT, Connector, open_websocket
from ruvera.crypto.group import Point
from ruvera.election.ballot_layout import Choice
from ruvera.election.checkpoint import Checkpoint, CheckpointStatus
from ruvera.election.credentials import Credential
from ruvera.election.manifest import Manifest, ServerInfo, validate_manifest_version
from ruvera.election.receipt import Receipt
from ruvera.errors import RuveraError, VerificationError
from ruvera.protocol.cast_clock import CAST_TIMEOUT_S, MIN_CLOCK_STEP_S
from ruvera.protocol.depositor import DepositProof
from ruvera.protocol.device import Device
from ruvera.protocol.device_step import Stage, Step
from ruvera.protocol.frames import WaitReason
from ruvera.protocol.outcome import (
    CastResult,
    build_result,
)
from ruvera.protocol.welcome import BallotStatus

logger = logging.getLogger(__name__)

DEAL_COMPUTE_TIME_S = 0.02
# An abandoned ballot releases its connection after this time. A later cast opens a new one.
IDLE_TIMEOUT_S = 1800.0
# An earlier receipt needs f further servers. The surplus covers a failed region.
LOOK_UP_FACTOR = 1.5
# For the servers' confirmation of a stored receipt.
RECEIPT_CHECK_TIMEOUT_S = 30.0
# No cluster waits longer for a device, so a slower write counts as failed.
WRITE_TIMEOUT_S = 10.0
# With CAST_TIMEOUT_S, this stays under 5 minutes.
LAST_WRITE_TIMEOUT_S = 10.0
# The event loop rounds its timers to milliseconds.
TIMER_SLACK_S = 0.002

DeviceFactory = Callable[[Manifest, Point | None, Credential, bytes | None, Random], Device]
Reporter = Callable[[Manifest, Checkpoint], Awaitable[CheckpointStatus | None]]


@dataclass(frozen=True, slots=True)
class CastProgress:
    """The state of a cast. `server` is the gateway, or None until one accepts the device.

    Once there is a `deposit_proof`, the member may leave. The ballot is saved only with a receipt.
    The proof returns to None if a gateway lacks the deposit, and the member must then stay.
    """

    stage: Stage
    server: ServerInfo | None
    is_queued: bool = False
    deposit_proof: DepositProof | None = None


async def _receive_frame(link: GatewayLink, timeout_s: float | None) -> bytes | None:
    """Like `link.receive`, but also return None after `timeout_s`."""
    if timeout_s is None:
        return await link.receive()
    timer = asyncio.get_running_loop().call_later(timeout_s, link.wake)
    try:
        return await link.receive()
    finally:
        timer.cancel()


class VoterClient:
    """Casts the ballot of one voter. Without `election_key`, it verifies the key of its gateway.

    The client prefers servers of the region index `region`. Each instance has its own
    connection, so one process can run many at once. As a context manager it calls `open` and
    `close`. If a server contradicts the stored receipt, `reporter` gets that receipt's checkpoint.
    """

    def __init__(
        self,
        manifest: Manifest,
        election_key: Point | None,
        credential: Credential,
        store: StateStore,
        *,
        region: int | None = None,
        connector: Connector = open_websocket,
        reporter: Reporter = commit_report,
        device_class: DeviceFactory = Device,
        rng: Random | None = None,
        on_progress: Callable[[CastProgress], None] | None = None,
        wall_clock: Callable[[], float] = time.time,
    ) -> None:
        validate_manifest_version(manifest)
        self._manifest = manifest
        self._writer = StateWriter(store)
        self._has_failed_write = False
        self._region = region
        self._connector = connector
        self._rng = rng or SystemRandom()
        self._on_progress = on_progress
        self._progress: CastProgress | None = None
        self._result: CastResult | None = None
        self._link: GatewayLink | None = None
        self._task: asyncio.Task[None] | None = None
        self._clock_timer: asyncio.TimerHandle | None = None
        self._status_event = asyncio.Event()
        self._invalid_frame_servers: set[str] = set()
        self._cast_lock = asyncio.Lock()
        self.device = device_class(manifest, election_key, credential, load_state(store), self._rng)
        self.device.wall_clock = wall_clock
        self._reporter = reporter
        self._unreported_receipt = self.device.stored_receipt
        self._reports: list[asyncio.Future[None]] = []

    async def __aenter__(self) -> Self:
        await self.open()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def open(self) -> None:
        """Start to connect and to prepare the ballot in the background, and return at once."""
        if not self._is_running():
            self.device.timer_clock = asyncio.get_running_loop().time
            self._apply_step(self.device.open())
            self._start_task()

    async def wait_for_status(self) -> BallotStatus:
        """Call `open`, and return whether the voter can cast. This waits through an outage."""
        await self.open()
        while self.device.status is None:
            if not self._is_running():
                raise RuveraError("the client stopped before a server answered")
            self._status_event.clear()
            await self._status_event.wait()
        return self.device.status

    async def cast(self, choice: Choice | None) -> CastResult:
        """Vote for `choice`, or resume the stored cast if it is None.

        `choice` has each question's selected option indexes, or is one index for one question.
        Returns within 5 minutes of the cast's start, even if the store stalls, with the connection
        closed. The ballot is saved only if the result has a receipt. After a cancellation or a
        crash, a client with the same store can resume.
        """
        async with self._cast_lock:
            if self._task is not None and self._task.cancelling():
                await self._stop_task()
            # A write that failed before this cast is repeated by it.
            with suppress(RuveraError):
                self._is_running()
            if self._task is None:
                self.device.open()
            self.device.timer_clock = asyncio.get_running_loop().time
            self._schedule_clock_check()
            try:
                step = self._apply_step(self.device.cast(choice))
                self._result = step.result
                if step.retry_after_s is not None:
                    await self._stop_task()
                elif self._link is not None:
                    self._link.interrupt()
                timeout_s = CAST_TIMEOUT_S - self.device.get_cast_duration_s()
                if self.device.stage is Stage.SAVED:
                    timeout_s = RECEIPT_CHECK_TIMEOUT_S
                with suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        while self._result is None:
                            await self._start_task()
                # The deadline may pass while the connection closes, after the result.
                return self._result or self._finish_cast()
            finally:
                if self._clock_timer is not None:
                    self._clock_timer.cancel()
                self._apply_step(Step(self.device.update_cast_time()))
                await self.close()

    def _schedule_clock_check(self) -> None:
        """Store each step of the wall clock, since the process may be killed without a gateway."""

        def check_clock() -> None:
            self._apply_step(Step(self.device.update_cast_time()))
            self._schedule_clock_check()

        self._clock_timer = asyncio.get_running_loop().call_later(MIN_CLOCK_STEP_S, check_clock)

    async def close(self) -> None:
        """Release the connection. This cancels a running cast, which can be resumed."""
        await self._stop_task()
        reports, self._reports = self._reports, []
        await self._writer.finish_writes(LAST_WRITE_TIMEOUT_S)
        await asyncio.gather(*reports)

    async def _stop_task(self) -> None:
        if (task := self._task) is not None:
            # A second cancellation would interrupt the release of the task's connections.
            await (asyncio.wait([task]) if task.cancelling() else cancel_tasks([task], None))
            if self._task is task:
                self._task = None

    def _is_running(self) -> bool:
        """Return whether the background task runs. Raise, once, the error that has ended it."""
        if (task := self._task) is not None and task.done():
            self._task = None
            if not task.cancelled():
                task.result()
        return self._task is not None

    def _start_task(self) -> asyncio.Task[None]:
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run_device())
            self._task.add_done_callback(lambda _: self._status_event.set())
        return self._task

    async def _run_device(self) -> None:
        """Exchange frames with one gateway after another, until the device has a result."""
        # The preferred region's only server may be the one that made an earlier cast fail.
        region = None if self.device.has_failed_cast else self._region
        servers = iterate_servers(self._manifest, region, self._rng)
        idle_deadline_s = asyncio.get_running_loop().time() + IDLE_TIMEOUT_S
        policy = RetryPolicy(
            len(self._manifest.servers), HEDGE_DELAY_S, self._get_remaining_s, self._rng.random
        )
        async with aclosing(GatewayLink(servers, self._connector, self._rng, policy)) as link:
            self._link = link
            while True:
                await self._wait_until_durable()
                self._report_progress(None)
                if link.gateway is None:
                    await link.receive()
                elif await self._exchange_frames(link, link.gateway, idle_deadline_s):
                    return

    def _get_remaining_s(self) -> float:
        """Return the time until the grace or the cast ends."""
        duration_s = self.device.get_cast_duration_s() if self.device.is_casting else 0.0
        return min(self.device.get_min_time_until_grace_end_s(), CAST_TIMEOUT_S - duration_s)

    async def _exchange_frames(
        self, link: GatewayLink, gateway: Gateway, idle_deadline_s: float
    ) -> bool:
        """Use `gateway` until `link` leaves it. Return whether the client is done."""
        device, loop = self.device, asyncio.get_running_loop()
        device.gateway_name = gateway.server.name
        await self._wait_until_durable()
        has_sent_hello, has_answered = device.can_build_hello, False
        link.record_progress()
        link.expect_frame(device.start_hello_timer(is_after_open=False))
        await link.send(self._build_hello(gateway) if has_sent_hello else device.build_open())
        while link.gateway is gateway:
            await self._wait_until_durable()
            if device.status and not device.is_casting and loop.time() > idle_deadline_s:
                return True
            if has_answered and not has_sent_hello and device.can_build_hello:
                has_sent_hello = True
                link.record_progress()
                link.expect_frame(device.start_hello_timer(is_after_open=True))
                await link.send(self._build_hello(gateway))
            elif (delay_s := device.get_deposit_delay_s()) is not None and delay_s < TIMER_SLACK_S:
                if not await self._send_deposit(link, self._apply_step(device.send_deposit())):
                    await link.disconnect("the state of the deposit is not stored")
            elif (frame := await _receive_frame(link, delay_s)) is not None:
                has_answered = True
                if await self._handle_frame(link, gateway, frame):
                    return True
        return False

    async def _send_deposit(self, link: GatewayLink, step: Step) -> bool:
        """Send the deposit in `step`, if any, and return False if its write has failed."""
        is_durable = not step.frames or await self._wait_until_durable()
        for frame in step.frames:
            await link.send(frame)
        return is_durable

    async def _wait_until_durable(self) -> bool:
        """Return whether the frames of the latest step may be sent.

        A failed or stalled write limits the device to a deposit, which needs no stored state.
        """
        if self._has_failed_write:
            return True
        try:
            await self._writer.wait_until_durable(WRITE_TIMEOUT_S)
        except RuveraError as error:
            logger.warning("%s; this ballot is deposited without a stored state", error)
            self._has_failed_write = True
            self.device.stop_dealing()
            return False
        return True

    def _build_hello(self, gateway: Gateway) -> bytes:
        """Return a Hello that states the time of a deal, including the write that precedes it."""
        response_time_s = gateway.round_trip_s + DEAL_COMPUTE_TIME_S + self._writer.write_time_s
        return self.device.build_hello(round(1000 * response_time_s))

    async def _handle_frame(self, link: GatewayLink, gateway: Gateway, frame: bytes) -> bool:
        """Perform the device's reaction to `frame`. Return whether it has a result."""
        previous_stage, server = self.device.stage, gateway.server
        try:
            step = self._apply_step(self.device.handle_frame(frame))
        except VerificationError as error:
            logger.warning("server %s sent an invalid frame: %r", server.name, str(error))
            # One gateway must not cost the join its seat. Through two, a peer is sending the frame.
            self._invalid_frame_servers.add(server.name)
            if len(self._invalid_frame_servers) >= 2:
                self._invalid_frame_servers.clear()
                self._apply_step(self.device.replace_join())
            await link.disconnect("a frame failed verification")
            return False
        if step.needs_agreement:
            step = await self._seek_agreement(gateway, frame) or step
        self._report_contradicted_receipt()
        self._status_event.set()
        if step.result is not None:
            # A cast may have started during the look-up.
            self._result = step.result if self._cast_lock.locked() else None
            return True
        if step.retry_after_s is not None:
            await self._send_deposit(link, step)
            link.prefer_server(step.next_server)
            await link.disconnect("it cannot serve the device", step.retry_after_s)
            return False
        if not await self._wait_until_durable():
            await link.disconnect("the state of the reply is not stored")
            return False
        if self.device.stage is not previous_stage:
            link.retry_policy.record_progress()
            link.record_progress()
        if self.device.status is not None and not self.device.is_casting:
            link.record_progress(is_idle=True)
        self._report_progress(server, step.wait_reason is WaitReason.QUEUED)
        link.progress_timeout_s = compute_progress_timeout_s(
            self._manifest.grace_s, self.device.deposit_proof is not None
        )
        link.is_gateway_busy = self.device.is_gateway_busy
        link.queued_timeout_s = compute_queued_timeout_s(
            self.device.get_time_until_grace_end_s(), link.progress_timeout_s
        )
        link.proven_until_s = asyncio.get_running_loop().time() + self.device.get_proven_wait_s()
        link.expect_frame(step.next_frame_s, step.wait_reason)
        for reply in step.frames:
            await link.send(reply)
        return False

    def _report_contradicted_receipt(self) -> None:
        """Report unless the first answer confirms it. The servers know if the gateway only lags."""
        receipt, self._unreported_receipt = self._unreported_receipt, None
        counted = None if self.device.status is None else self.device.status.receipt
        if receipt and (counted is None or counted.entry.payload != receipt.entry.payload):
            self._reports.append(asyncio.ensure_future(self._report_receipt(receipt)))

    async def _report_receipt(self, receipt: Receipt) -> None:
        if await self._reporter(self._manifest, receipt.entry.checkpoint) is None:
            self._unreported_receipt = receipt  # The next frame starts another attempt.

    async def _seek_agreement(self, gateway: Gateway, frame: bytes) -> Step | None:
        """Ask other servers at once. Return the device's step if enough agree with `frame`."""
        previous_proof = self.device.deposit_proof
        servers = iterate_servers(self._manifest, None, self._rng)
        others = (server for server in servers if server != gateway.server)
        server_count = ceil(LOOK_UP_FACTOR * self._manifest.fault_limit)
        replies = iterate_replies(
            dict.fromkeys(islice(others, server_count)),
            self._connector,
            self.device.build_open(),
            HEDGE_DELAY_S + (CONNECT_ROUND_TRIP_COUNT + 1) * gateway.round_trip_s,
        )
        async with aclosing(replies):
            async for server, reply in replies:
                self.device.gateway_name = server.name
                with suppress(VerificationError):
                    if (step := self._apply_step(self.device.handle_look_up(reply))).result:
                        return step
                    if self.device.deposit_proof not in (None, previous_proof):
                        self.device.gateway_name = gateway.server.name
                        return self._apply_step(self.device.handle_frame(frame))
        return None

    def _finish_cast(self) -> CastResult:
        return self._apply_step(self.device.end_cast()).result or build_result("no_receipt")

    def _apply_step(self, step: Step) -> Step:
        """Start to persist the state of `step`. Await the write before sending any frame."""
        if step.state is not None:
            self._writer.start_write(step.state)
        return step

    def _report_progress(self, server: ServerInfo | None, is_queued: bool = False) -> None:
        if not self._on_progress or not self.device.is_casting or self.device.stage is Stage.SAVED:
            return
        progress = CastProgress(self.device.stage, server, is_queued, self.device.deposit_proof)
        if progress != self._progress:
            self._progress = progress
            self._on_progress(progress)
