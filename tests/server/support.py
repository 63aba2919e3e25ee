"""Helpers for tests that open loopback sockets."""

import asyncio
from collections.abc import Callable

TIMEOUT_S = 30


async def wait_until(condition: Callable[[], object]) -> None:
    """Poll `condition` until it is true."""
    async with asyncio.timeout(TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.01)
