"""Sends one frame to several servers at once, each on its own connection."""

import asyncio
from collections.abc import AsyncGenerator, Iterable

from ruvera.client.failover import cancel_tasks
from ruvera.client.transport import Connector
from ruvera.election.manifest import ServerInfo


async def iterate_replies(
    servers: Iterable[ServerInfo], connector: Connector, frame: bytes, timeout_s: float
) -> AsyncGenerator[tuple[ServerInfo, bytes], None]:
    """Yield the first reply to `frame` of each server that answers within `timeout_s`."""

    async def fetch_reply(server: ServerInfo) -> tuple[ServerInfo, bytes] | None:
        try:
            async with asyncio.timeout(timeout_s):
                connection = await connector(server)
                try:
                    await connection.send(frame)
                    return server, await connection.receive()
                finally:
                    await connection.close()
        except OSError:
            return None

    tasks = [asyncio.ensure_future(fetch_reply(server)) for server in servers]
    try:
        while tasks:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            task = next(task for task in tasks if task.done())
            tasks.remove(task)
            if reply := task.result():
                yield reply
    finally:
        await cancel_tasks(list(tasks), None)
