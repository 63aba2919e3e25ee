"""A mock gateway that answers an Open and a Hello."""

import asyncio
from math import inf

from ruvera.protocol import frames
from ruvera.serialization import encode
from tests.client.mock_network import NEVER_S, MockConnection

ROUND_TRIP_S = 0.07


class MockGateway(MockConnection):
    """Answers Open with `welcome` and Hello with `replies`, and is silent after `dead_after_s`."""

    def __init__(self, welcome, replies, dead_after_s=inf):
        super().__init__([], ROUND_TRIP_S)
        self._replies = {frames.Open: [(0, welcome)], frames.Hello: replies, frames.Deposit: []}
        self._dead_after_s = dead_after_s
        self._frames = asyncio.Queue()

    async def send(self, frame):
        await super().send(frame)
        for delay_s, reply in self._replies[type(self.sent[-1])]:
            loop = asyncio.get_running_loop()
            loop.call_later(ROUND_TRIP_S + delay_s, self._frames.put_nowait, reply)

    async def receive(self):
        try:
            async with asyncio.timeout(44):
                frame = await self._frames.get()
        except TimeoutError:
            frame = frames.Waiting(45_000, False, frames.WaitReason.IDLE)
        if asyncio.get_running_loop().time() > self._dead_after_s:
            await asyncio.sleep(NEVER_S)
        if isinstance(frame, Exception):
            raise frame
        return encode(frame)
