"""Prints a server's CPU time and TCP segments for the connection of one cast, without its logic.

Each session answers a frame at once, with frames of the sizes of a yes/no ballot on 200 servers.
Linux only. Run from the repository root: python -m benchmarks.connection_cost
"""

import asyncio
import multiprocessing
import os
import socket
import struct
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import uvloop

from ruvera.client.transport import open_websocket
from ruvera.node.gateway.gateway import Gateway
from ruvera.server.garbage_collection import reduce_collection_pauses
from tests.server.support import Deployment

# Open and Welcome, Hello and roster, deal and proposal, and so on up to the receipt.
FRAME_SIZES = ((40, 270), (700, 14_000), (1_600, 3_500), (450, 1_200), (120, 7_500))
THINK_TIME_S = 0.1
WARM_UP_COUNT = 300
# The fields tcpi_segs_out and tcpi_segs_in of Linux's struct tcp_info.
_SEGMENT_COUNTS = struct.Struct("136xII")


class ScriptedSession:
    """Answers each frame with the next one of FRAME_SIZES."""

    is_seated = True

    def __init__(self, connection) -> None:
        self._connection, self._frame_count = connection, 0

    def handle_frame(self, _data: bytes) -> None:
        self._connection.send(bytes(FRAME_SIZES[self._frame_count][1]))
        self._frame_count += 1
        if self._frame_count == len(FRAME_SIZES):
            self._connection.close()

    def handle_disconnect(self) -> None:
        pass


async def run_device(server) -> int:
    """Return the number of segments of one connection, with its final reset."""
    connection = await open_websocket(server)
    for index, (size, _) in enumerate(FRAME_SIZES):
        if index:
            await asyncio.sleep(THINK_TIME_S)
        await connection.send(bytes(size))
        await connection.receive()
    tcp_socket = connection._transport.get_extra_info("socket")
    data = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SEGMENT_COUNTS.size)
    await connection.close()
    return sum(_SEGMENT_COUNTS.unpack(data)) + 1


async def run_devices(server, count: int, rate: float) -> float:
    """Return the mean number of segments of `count` connections, of which `rate` start a second."""
    start_s, tasks = time.monotonic(), []
    for index in range(count):
        await asyncio.sleep(start_s + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(run_device(server)))
    return sum(await asyncio.gather(*tasks)) / count


def run_client(server, count: int, rate: float, cores: list[int]) -> float:
    os.sched_setaffinity(0, cores)
    return uvloop.run(run_devices(server, count, rate))


async def measure_server(directory: Path, count: int, rate: float) -> None:
    Gateway.open_session = lambda _gateway, connection: ScriptedSession(connection)
    # These devices never connect again, so a stall of the machine must not refuse one.
    deployment = Deployment(directory, 1)
    server_core, *client_cores = sorted(os.sched_getaffinity(0))
    client_cores = client_cores or [server_core]
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        os.sched_setaffinity(0, [server_core])
        await deployment.start_server(0)
        reduce_collection_pauses()
        for connection_count in (WARM_UP_COUNT, count):
            arguments = (deployment.manifest.servers[0], connection_count, rate, client_cores)
            start_s = time.process_time()
            segment_count = await asyncio.to_thread(pool.apply, run_client, arguments)
        cpu_s = time.process_time() - start_s
    await deployment.close()
    click.echo(f"a connection: {1e6 * cpu_s / count:.0f} us, {segment_count:.1f} segments")


@click.command(help=__doc__)
@click.option("--count", default=1500, show_default=True)
@click.option("--rate", default=250.0, show_default=True, help="Connections a second.")
def main(count: int, rate: float) -> None:
    with TemporaryDirectory() as directory:
        uvloop.run(measure_server(Path(directory), count, rate))


if __name__ == "__main__":
    main()
