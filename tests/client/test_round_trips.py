"""The real client needs exactly the round trips that the simulator's link charges."""

import asyncio
from contextlib import suppress
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from ruvera.client.transport import CONNECT_ROUND_TRIP_COUNT, open_websocket
from ruvera.crypto.group import BASE
from ruvera.protocol import frames
from ruvera.protocol.device import Device
from ruvera.protocol.upgrade import MAX_HELLO_BYTES
from ruvera.serialization import encode
from ruvera.simulator.link import DeviceLink
from tests.client.mock_network import VirtualTimeSelector
from tests.server.support import Deployment
from tests.support.elections import HOST, create_test_election

# The gateway can only give this answer after it has decoded the Hello.
REFUSAL = encode(frames.Refused(frames.RefusalReason.WRONG_ELECTION))


class DelayingProxy:
    """A TCP proxy with one logical clock for each end, and a delay of 1 in each direction.

    Unlike real delays, logical clocks give the same count on a busy machine.
    """

    def __init__(self, server_port):
        self._server_port = server_port
        self._clocks = {"client": 2, "server": 1}  # After SYN and SYN-ACK.

    @property
    def round_trip_count(self):
        return self._clocks["client"] / 2

    async def relay_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(HOST, self._server_port)
        await asyncio.gather(
            self._relay_stream(client_reader, server_writer, "client", "server"),
            self._relay_stream(server_reader, client_writer, "server", "client"),
        )

    async def _relay_stream(self, reader, writer, sender, receiver):
        try:
            with suppress(OSError):
                while data := await reader.read(2**16):
                    self._clocks[receiver] = self._clocks[sender] + 1
                    writer.write(data)
        finally:
            writer.close()


@pytest.fixture
def hello():
    """The largest Hello, for an election that the test's server does not run."""
    election = create_test_election(1, 10, 8)
    device = Device(election.manifest, BASE * 7, election.credentials[0], None, Random(0))
    device.cast(1)
    return device.build_hello(20_000)


@pytest.fixture
async def deployment(tmp_path):
    deployment = Deployment(tmp_path, 1)
    await deployment.open_election()
    yield deployment
    await deployment.close()


@pytest.fixture
async def proxy(deployment):
    server = deployment.manifest.servers[0]
    proxy = DelayingProxy(server.port)
    async with await asyncio.start_server(proxy.relay_connection, HOST, 0) as listener:
        proxy.server = replace(server, port=listener.sockets[0].getsockname()[1])
        yield proxy


def test_largest_hello_fits_the_header(hello):
    resumed_hello = replace(frames.decode_device_frame(hello), cluster_id=bytes(32))
    assert len(encode(resumed_hello)) < 3000 < MAX_HELLO_BYTES


async def test_hello_in_the_upgrade_request_is_answered_after_three_round_trips(proxy, hello):
    connection = await open_websocket(proxy.server)
    assert proxy.round_trip_count == CONNECT_ROUND_TRIP_COUNT
    await connection.send(hello)
    assert await connection.receive() == REFUSAL
    assert proxy.round_trip_count == 3
    await connection.close()


async def test_hello_as_the_first_message_is_answered_after_four(deployment, proxy, hello):
    url = f"https://{HOST}:{proxy.server.port}/v1/vote"
    async with deployment.session.ws_connect(url) as websocket:
        await websocket.send_bytes(hello)
        assert await websocket.receive_bytes() == REFUSAL
        assert proxy.round_trip_count == 4


def test_simulated_link_charges_three_round_trips(hello):
    async def exchange_hello():
        server_connection = AsyncMock()
        answers = asyncio.Queue()
        server_connection.send.side_effect = lambda _: answers.put_nowait(REFUSAL)
        server_connection.receive = answers.get
        link = DeviceLink(1.0, None, AsyncMock(return_value=server_connection))
        connection = await link.connect(SimpleNamespace(name="server-0"))
        await connection.send(hello)
        reply = await connection.receive()
        await connection.close()
        return reply

    clock = VirtualTimeSelector()
    loop = asyncio.SelectorEventLoop(clock)
    loop.time = lambda: clock.now_s
    assert loop.run_until_complete(exchange_hello()) == REFUSAL
    loop.close()
    assert clock.now_s == pytest.approx(3)
