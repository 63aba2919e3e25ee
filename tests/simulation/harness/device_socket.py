"""The simulated connection between a voter client and a gateway."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

from ruvera.client.state_store import StateStore
from ruvera.node.node import TallyNode
from ruvera.protocol import frames
from tests.simulation.harness.world import Host

Frame = frames.DeviceFrame | frames.ServerFrame


class _ServerEndpoint(NamedTuple):
    send: Callable[[bytes], None]
    close: Callable[[], None]


class DeviceSocket:
    """The client's `Connection`. It adds no delay, because the simulator's `DeviceLink` does.

    `on_frame` observes the frames of both directions, including those that are never delivered.
    """

    def __init__(
        self, host: Host[TallyNode], on_frame: Callable[["DeviceSocket", Frame], None]
    ) -> None:
        if host.runtime is None or host.program is None:
            raise ConnectionRefusedError(f"server {host.index} is down")
        self.host = host
        self.runtime = host.runtime
        self.hello: frames.Hello | None = None
        self.state_store: StateStore | None = None  # identifies the device
        self.is_silent = False  # whether the device has lost its network
        self._on_frame = on_frame
        self._received: asyncio.Queue[bytes | None] = asyncio.Queue()
        endpoint = _ServerEndpoint(self.send_to_device, self.close_server_side)
        self._session = host.program.gateway.open_session(endpoint)

    async def send(self, frame: bytes) -> None:
        if not self.is_silent:
            self.host.world.schedule(0, self.deliver_to_server, frame)

    async def receive(self) -> bytes:
        frame = await self._received.get()
        if frame is None:
            raise ConnectionResetError(f"server {self.host.index} closed the connection")
        return frame

    async def close(self) -> None:
        if not self.is_silent:
            self.runtime.schedule(0, self._session.handle_disconnect)

    def send_to_device(self, data: bytes) -> None:
        """Queue the encoded frame `data` for the client."""
        self._on_frame(self, frames.decode_server_frame(data))
        self._received.put_nowait(data)

    def close_server_side(self) -> None:
        """Make `receive` fail after the queued frames."""
        self._received.put_nowait(None)

    def deliver_to_server(self, data: bytes) -> None:
        """Pass the encoded frame `data` to the gateway."""
        frame = frames.decode_device_frame(data)
        if isinstance(frame, frames.Hello):
            self.hello = frame
        self._on_frame(self, frame)
        self.runtime.execute(self._session.handle_frame, (data,))
