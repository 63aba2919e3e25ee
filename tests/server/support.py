"""Helpers for tests that open loopback sockets."""

import asyncio
import re
import ssl
from collections.abc import Callable, Iterator, Sequence
from contextlib import AsyncExitStack, ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from ruvera.client.state_store import MemoryStateStore
from ruvera.client.voter import VoterClient
from ruvera.election.identity import save_identity
from ruvera.election.receipt import Receipt
from ruvera.node.lifecycle.clock import EXTENSION_WINDOW_S
from ruvera.server.peer_transport import PeerTransport
from ruvera.server.process import ServerOptions, load_configuration, start_components
from ruvera.server.storage import initialize_data_directory
from ruvera.simulator.processes import reserve_port
from ruvera.trustee.keys import save_trustee_keys
from tests.end_to_end.commands import start_ruvera
from tests.end_to_end.deposits import RESERVE_SIZE, deposit_ballot
from tests.support.elections import HOST, create_test_election

TIMEOUT_S = 60
VOTER_COUNT = 30


async def wait_until(condition: Callable[[], object]) -> None:
    """Poll `condition` until it is true."""
    async with asyncio.timeout(TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.01)


async def wait_for_disconnect(reader, writer):
    await asyncio.wait_for(asyncio.gather(reader.read(), return_exceptions=True), TIMEOUT_S)
    writer.transport.abort()


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class Response(NamedTuple):
    status: int
    headers: dict
    body: bytes

    @property
    def document(self):
        return msgspec.json.decode(self.body)

    @property
    def error(self):
        return self.status, self.document["error"]


class Deployment:
    """The directories of an election, whose servers can run on the test's event loop."""

    def __init__(self, directory: Path, server_count: int, trustee_count: int = 4) -> None:
        self._directory = directory
        self._reservations = [reserve_port(HOST) for _ in range(2 * server_count)]
        ports = [item.getsockname()[1] for item in self._reservations]
        self.election = create_test_election(
            server_count,
            VOTER_COUNT,
            ports=list(zip(ports[::2], ports[1::2], strict=True)),
            trustee_count=trustee_count,
        )
        self.election.write(directory / "election")
        self.manifest = self.election.manifest
        self.options = [
            ServerOptions(
                directory / "election",
                directory / f"keys-{index}",
                directory / f"data-{index}",
                HOST,
            )
            for index in range(server_count)
        ]
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        for identity, options in zip(self.election.identities, self.options, strict=True):
            save_identity(identity, options.key_directory)
            self.tls_context.load_verify_locations(cadata=identity.certificate)
        connector = aiohttp.TCPConnector(ssl=self.tls_context, force_close=True)
        self.session = aiohttp.ClientSession(connector=connector)
        self._resources = [AsyncExitStack() for _ in range(server_count)]

    async def start_server(self, index: int) -> None:
        options = self.options[index]
        configuration = load_configuration(options)
        await start_components(self._resources[index], options, configuration, PeerTransport)

    async def stop_server(self, index: int) -> None:
        await self._resources[index].aclose()

    async def open_election(self) -> None:
        for index, options in enumerate(self.options):
            initialize_data_directory(options.data_directory, self.manifest)
            await self.start_server(index)
        for index in range(len(self.options)):
            await self.wait_for_status("/v1/election-key", index)
            await self.wait_for_status("/readyz", index)

    async def cast_ballots(self, choices: Sequence[int]) -> list[Receipt]:
        """Cast for the first members. Return the receipts of all but the last RESERVE_SIZE."""
        votes = list(zip(self.election.credentials, choices, strict=False))
        await asyncio.gather(
            *(deposit_ballot(self.manifest, *vote) for vote in votes[-RESERVE_SIZE:])
        )
        casts = (
            VoterClient(self.manifest, None, item, MemoryStateStore()).cast(choice)
            for item, choice in votes[:-RESERVE_SIZE]
        )
        receipts = [result.receipt for result in await asyncio.gather(*casts)]
        assert all(receipts)
        return receipts

    @contextmanager
    def run_trustees(self) -> Iterator[None]:
        """Run the fewest trustees that can count the reserve, as processes."""
        with ExitStack() as stack:
            for index in range(self.manifest.trustee_threshold):
                name, keys = (
                    self.manifest.trustees[index].name,
                    self.election.trustee_identities[index],
                )
                save_trustee_keys(name, self._directory / name, keys)
                arguments = f"trustee run --election election --keys {name} --data {name}-data"
                stack.enter_context(start_ruvera(self._directory, arguments))
            yield

    async def close(self) -> None:
        await self.session.close()
        for resources in self._resources:
            await resources.aclose()
        for reservation in self._reservations:
            reservation.close()

    def build_url(self, path: str, index: int = 0) -> str:
        return f"https://{HOST}:{self.manifest.servers[index].port}{path}"

    async def open_stream(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        port = self.manifest.servers[0].port
        return await asyncio.open_connection(HOST, port, ssl=self.tls_context)

    async def send_request(self, path: str, index: int = 0, method: str = "GET") -> Response:
        async with self.session.request(method, self.build_url(path, index)) as response:
            return Response(response.status, dict(response.headers), await response.read())

    async def wait_for_result(self, index: int) -> Response:
        """Wait for TIMEOUT_S, plus the wait for an extension that the server's status announces.

        A step of the clocks can record a pause, after which the close awaits an extension.
        """
        async with asyncio.timeout(TIMEOUT_S) as timeout:
            deadline_s = timeout.when()
            while (response := await self.send_request("/v1/result", index)).status != 200:
                status = await self.send_request("/v1/status", index)
                if match := re.search(rb"the close waits another (\d+) s", status.body):
                    delay_s = min(int(match[1]), EXTENSION_WINDOW_S)
                    timeout.reschedule(max(timeout.when(), deadline_s + delay_s))
                await asyncio.sleep(0.05)
        return response

    async def wait_for_status(self, path: str, index: int = 0, status: int = 200) -> Response:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                try:
                    if (response := await self.send_request(path, index)).status == status:
                        return response
                except aiohttp.ClientConnectionError:
                    pass
                await asyncio.sleep(0.05)
